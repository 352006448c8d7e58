//! People purge for good on the word of `lfs-files`, so all that it says is true.

use anyhow::Result;
use lab_cluster::Lie;
use lab_driver::{Content, Protocol};
use serde_json::Value;

use crate::world::{
    BOB, Setup, WEIGHTS, World, ensure_file, first_large_file, status, texts, weights,
};

const ID: &str = "ada/model";

/// Changes the legacy hub's lists of large files.
fn listed_as(edit: impl Fn(&mut Vec<Value>) + Send + Sync + 'static) -> Lie {
    let is_the_list = |_: &_, path: &str| path.ends_with("/lfs-files");
    Lie::edit(is_the_list, move |files| edit(files.as_array_mut().expect("a list")))
}

#[tokio::test]
async fn a_file_has_its_ref_before_the_switch_whether_or_not_the_hub_names_it() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    let model = world.old_model(ID).await?;
    model.create_branch("a-side", "main").await?;
    model.push(Protocol::WholeFile, "a-side", "other.bin", weights(1)).await?;
    let mut files = model.large_files().await?;
    files.sort_by_key(|file| file["filename"] != WEIGHTS);
    assert_eq!(texts(&files.into(), "ref"), ["main", "a-side"]);

    let _named = liar.tell(listed_as(|all| all.iter_mut().for_each(|it| it["ref"] = "v1".into())));
    assert_eq!(texts(&model.large_files().await?.into(), "ref"), ["v1", "v1"]);
    Ok(())
}

#[tokio::test]
async fn pages_have_each_file_once_in_whatever_order_the_hub_lists_them() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    let model = world.old_model(ID).await?;
    for seed in 1..5 {
        model.push(Protocol::WholeFile, "main", WEIGHTS, weights(seed)).await?;
    }
    let all = model.large_files().await?;
    let _reversed = liar.tell(listed_as(|all| all.reverse()));
    assert_eq!(model.client().list(&model.api("lfs-files?limit=2")).await?, all);
    Ok(())
}

#[tokio::test]
async fn a_file_keeps_its_date_through_the_switch_and_in_a_duplicate() -> Result<()> {
    const LONG_AGO: &str = "2020-02-02T00:00:00.000Z";
    let (world, liar) = World::with_liar(Setup::default()).await?;
    let (model, copy) = (world.old_model(ID).await?, world.model("ada/copy"));
    let _old = liar.tell(listed_as(|all| all[0]["pushedAt"] = LONG_AGO.into()));
    let before = model.large_files().await?;
    assert_eq!(before[0]["pushedAt"], LONG_AGO);
    world.switch_all().await?;
    assert_eq!(model.large_files().await?, before);
    model.duplicate(copy.id()).await?;
    assert_eq!(copy.large_files().await?, before);

    model.purge(&first_large_file(&model).await?).await?;
    model.push(Protocol::WholeFile, "main", WEIGHTS, weights(0)).await?;
    world.migrate(&["verify"]).await?;
    assert_ne!(model.large_files().await?[0]["pushedAt"], LONG_AGO);
    Ok(())
}

#[tokio::test]
async fn a_reader_cannot_find_a_file_that_no_ref_reaches() -> Result<()> {
    let world = World::start().await?;
    let model = world.old_model(ID).await?;
    model.create_branch("mistake", "main").await?;
    model.push(Protocol::WholeFile, "mistake", "secret.bin", weights(1)).await?;
    model.delete_branch("mistake").await?;
    let uncommitted = Content::from(weights(2));
    model.upload(Protocol::WholeFile, "main", &uncommitted.pointer().await, &uncommitted).await?;
    let bob = model.client().token(BOB);
    for _ in ["before the switch", "after it"] {
        assert_eq!(status(bob.anonymous().model(ID).large_files().await), 401);
        assert_eq!(status(bob.model(ID).large_files().await), 403);
        assert_eq!(model.large_files().await?.len(), 3);
        world.switch_all().await?;
    }

    bob.model(ID).duplicate("bob/fork").await?;
    assert_eq!(texts(&bob.model("bob/fork").large_files().await?.into(), "filename"), [WEIGHTS]);
    ensure_file(&bob.model("bob/fork"), "main", WEIGHTS, &weights(0)).await
}

#[tokio::test]
async fn a_file_that_only_a_tag_or_an_older_version_has_is_not_called_abandoned() -> Result<()> {
    let world = World::start().await?;
    let model = world.old_model(ID).await?;
    for (branch, seed) in [("release", 1), ("mistake", 2)] {
        model.create_branch(branch, "main").await?;
        model.push(Protocol::WholeFile, branch, &format!("{branch}.bin"), weights(seed)).await?;
    }
    model.create_tag("v1", "release").await?;
    model.delete_branch("release").await?;
    model.delete_branch("mistake").await?;
    for seed in [3, 4] {
        model.push(Protocol::WholeFile, "main", WEIGHTS, weights(seed)).await?;
    }
    for _ in ["before the switch", "after it"] {
        let files = model.large_files().await?;
        let mut refs: Vec<_> = files.iter().map(|file| file["ref"].as_str()).collect();
        refs.sort_unstable();
        assert_eq!(refs, [None, Some("main"), Some("main"), Some("v1"), Some("v1")]);
        world.switch_all().await?;
    }
    Ok(())
}
