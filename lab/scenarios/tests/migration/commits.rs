//! A commit that is forwarded does no more harm than one that is made here.

use anyhow::{Result, ensure};
use lab_cluster::Lie;
use lab_driver::{Client, Edit};
use lab_scenarios::overtake;

use crate::world::{NOTE, Setup, World, ensure_file, status, write_note};

const ID: &str = "ada/model";

#[tokio::test]
async fn a_gated_commit_stays_out_of_the_next_repository_of_that_name() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    let is_description = |_: &_, path: &str| path == format!("/api/models/{ID}");
    let gated = liar.tell(Lie::edit(is_description, |it| it["gated"] = "manual".into()));
    let _unlisted = liar.tell(Lie::unlisted(ID));
    let (model, direct) = (world.old_model(ID).await?, world.direct(ID));

    let gate = world.gateway.gates.close("write-before-forward")?;
    let make_again = async {
        direct.delete().await?;
        gated.end();
        Ok(direct.create(false).await?)
    };
    let (commit, ()) = overtake(gate, write_note(&model, "secret"), make_again).await?;
    let anyone = Client::new(&world.legacy.url).model(ID);
    ensure!(anyone.resolve("main", NOTE).await.is_err(), "it was published");
    ensure!(commit.is_err());
    Ok(())
}

#[tokio::test]
async fn a_file_never_takes_the_place_of_a_folder_unless_that_is_deleted() -> Result<()> {
    let world = World::with(Setup { legacy: &["--git"], ..Setup::default() }).await?;
    let (model, put) = (world.old_model(ID).await?, |path| Edit::Inline(path, b"text"));
    model.commit("main", &[put("runs/1/a"), put("runs/b")]).await?;
    for edits in [
        &[put("runs")][..],
        &[put("runs/b/deep/c")],
        &[put("new"), put("new/a")],
        &[Edit::Delete("runs/b"), put("runs")],
        &[put("runs"), Edit::Delete("runs")],
        &[put("runs/b/c"), Edit::DeleteFolder("runs/b")],
    ] {
        assert_eq!(status(model.commit("main", edits).await), 400, "{edits:?}");
    }
    ensure_file(&model, "main", "runs/1/a", b"text").await?;

    model.commit("main", &[Edit::Delete("runs/b"), put("runs/b/c")]).await?;
    model
        .commit("main", &[Edit::Delete("runs/b/c"), Edit::DeleteFolder("runs/1"), put("runs")])
        .await?;
    ensure_file(&model, "main", "runs", b"text").await
}

#[tokio::test]
async fn a_branch_that_the_hub_denies_is_not_taken_to_have_no_folders() -> Result<()> {
    let (world, liar) = World::with_liar(Setup { legacy: &["--git"], ..Setup::default() }).await?;
    let model = world.old_model(ID).await?;
    model.commit("main", &[Edit::Inline("runs/a", b"text")]).await?;
    let deny = || Lie::refuse(|_, path| path.contains("/paths-info/"), 404, "RevisionNotFound");
    let _under_both_its_names = [liar.tell(deny().once()), liar.tell(deny().once())];
    assert_eq!(status(model.commit("main", &[Edit::Inline("runs", b"text")]).await), 400);
    ensure_file(&model, "main", "runs/a", b"text").await
}

/// A known issue, and expected to fail: `journal/bugs/racing_push_deletes_a_folder.md`.
#[tokio::test]
#[should_panic = "the folder was replaced"]
async fn a_file_does_not_take_the_place_of_a_folder_that_is_made_meanwhile() {
    let world = World::with(Setup { legacy: &["--git"], ..Setup::default() }).await.unwrap();
    let (model, direct) = (world.old_model(ID).await.unwrap(), world.direct(ID));
    let gate = world.gateway.gates.close("write-before-forward").unwrap();
    let file = async { anyhow::Ok(model.commit("main", &[Edit::Inline("runs", b"a")]).await?) };
    let folder = async { Ok(direct.commit("main", &[Edit::Inline("runs/a", b"a")]).await?) };
    let _outcomes = overtake(gate, file, folder).await.unwrap();
    assert!(model.resolve("main", "runs/a").await.is_ok(), "the folder was replaced");
}

#[tokio::test]
async fn the_plain_hub_refuses_a_path_that_would_be_both_a_file_and_a_folder() -> Result<()> {
    let world = World::start().await?;
    let (direct, put) = (world.direct(ID), |path| Edit::Inline(path, b"text"));
    direct.create(false).await?;
    direct.commit("main", &[put("a/b")]).await?;
    for edits in [&[put("a")][..], &[put("a/b/c")], &[put("c"), put("c/d")]] {
        assert_eq!(status(direct.commit("main", edits).await), 400, "{edits:?}");
    }
    Ok(())
}
