//! A repository is made under the name of one that the legacy hub has hidden from the beginning.

use anyhow::{Result, ensure};
use lab_cluster::{ADMIN_TOKEN, Lie};
use lab_driver::{Client, Protocol};
use lab_scenarios::overtake;
use tessera_metadata::{Key, Metadata, SqliteEngine};
use tessera_store::Retired;

use crate::grants::GRANT_ADA;
use crate::world::{
    BOB, NOTE, Setup, WEIGHTS, World, ensure_file, ensure_head, ensure_refused, weights, write_note,
};

const ID: &str = "ada/model";
const RECOVERED: &str = "ada/recovered";

#[tokio::test]
async fn a_shadowed_repository_fails_verify_by_name_until_it_is_recovered() -> Result<()> {
    let (mut world, liar) = World::with_liar(Setup::default()).await?;
    world.old_model("lab/other").await?;
    let (model, direct) = (world.model(ID), world.direct(ID));
    direct.create(true).await?;
    direct.push(Protocol::WholeFile, "main", WEIGHTS, weights(1)).await?;
    direct.create_branch("side", "main").await?;
    let old = write_note(&direct, "old").await?;

    let (denied, unlisted) = (liar.tell(Lie::no_repository(ID)), liar.tell(Lie::unlisted(ID)));
    world.switch_all().await?;
    model.create(false).await?;
    let new = write_note(&model, "new").await?;
    denied.end();
    ensure_refused(world.migrate(&["verify"]).await, &[ID, "shadowed: ", "migrate recover"])?;
    unlisted.end();
    ensure_refused(world.migrate(&["verify"]).await, &[ID, "shadowed: "])?;

    ensure_refused(world.migrate(&["recover", "lab/other", RECOVERED]).await, &["hides no"])?;
    ensure_refused(world.migrate(&["recover", ID, "lab/other"]).await, &["exists"])?;
    world.migrate(&["recover", ID, RECOVERED, GRANT_ADA]).await?;
    ensure!(world.turn_off().await?.is_empty());
    world.gateway.operator.run(&["gc", "run", "--grace=0s"]).await?;
    world.gateway.operator.run(&["check", "--read-data"]).await?;

    let recovered = world.model(RECOVERED);
    ensure_head(&recovered, &old, "old").await?;
    ensure_file(&recovered, "side", WEIGHTS, &weights(1)).await?;
    ensure_head(&model, &new, "new").await?;
    let outsider = Client::new(&world.gateway.url).token(BOB).model(RECOVERED);
    ensure!(outsider.resolve("main", NOTE).await.is_err(), "it became public");
    Ok(())
}

#[tokio::test]
async fn one_stale_list_of_refs_leaves_no_recovered_branch_behind() -> Result<()> {
    let (mut world, liar) = World::with_liar(Setup::default()).await?;
    world.old_model("lab/other").await?;
    let direct = world.direct(ID);
    direct.create(true).await?;
    write_note(&direct, "older").await?;
    let stale = Lie::refs(ID, direct.refs().await?).once();
    let newer = write_note(&direct, "newer").await?;

    let hidden = [Lie::no_repository(ID), Lie::unlisted(ID)].map(|lie| liar.tell(lie));
    world.switch_all().await?;
    world.model(ID).create(false).await?;
    drop(hidden);
    let stale = liar.tell(stale);
    world.migrate(&["recover", ID, RECOVERED, GRANT_ADA]).await?;
    world.turn_off().await?;
    ensure!(stale.times() == 1);
    ensure_head(&world.model(RECOVERED), &newer, "newer").await
}

#[tokio::test]
async fn one_route_that_denies_an_unlisted_repository_does_not_free_its_name() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    world.old_model("lab/other").await?;
    world.old_model(ID).await?;
    let _unlisted = liar.tell(Lie::unlisted(ID));
    world.switch_all().await?;
    let is_summary = |_: &_, path: &str| path == format!("/api/models/{ID}");
    let _denied = liar.tell(Lie::refuse(is_summary, 404, "RepoNotFound"));
    let created = Client::new(&world.gateway.url).token(ADMIN_TOKEN).model(ID).create(false).await;
    ensure!(created.is_err_and(|error| error.status() == Some(409)), "it was shadowed");
    Ok(())
}

#[tokio::test]
async fn a_hub_that_is_emptied_just_after_the_start_frees_no_name_and_fails_verify() -> Result<()> {
    let mut world = World::start().await?;
    let model = world.old_model(ID).await?;
    world.migrate(&["pause"]).await?;
    world.migrate(&["start"]).await?;
    world.restart_hub_empty().await?;
    world.migrate(&["resume"]).await?;
    world.wait().await?;
    ensure!(model.create(false).await.is_err(), "it was shadowed");
    ensure_refused(world.migrate(&["verify"]).await, &[ID, "not-found"])?;

    world.restart_hub_whole().await?;
    world.switch_all().await?;
    world.turn_off().await?;
    ensure_file(&model, "main", WEIGHTS, &weights(0)).await
}

#[tokio::test]
async fn a_new_repository_that_is_deleted_before_it_is_filled_is_no_recovery() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    world.old_model("lab/other").await?;
    world.old_model(ID).await?;
    let lies = (liar.tell(Lie::no_repository(ID)), liar.tell(Lie::unlisted(ID)));
    world.switch_all().await?;
    world.model(ID).create(false).await?;
    drop(lies);

    let (recover, recovered) = (["recover", ID, RECOVERED, GRANT_ADA], world.model(RECOVERED));
    let listing = world.worker.gates.close("worker-before-enrolling")?;
    let deletion = async { Ok(recovered.delete().await?) };
    ensure_refused(overtake(listing, world.migrate(&recover), deletion).await?.0, &["shadowed: "])?;
    ensure_refused(world.migrate(&["verify"]).await, &["shadowed: "])?;

    world.migrate(&recover).await?;
    recovered.delete().await?;
    world.migrate(&["verify"]).await.map(drop)
}

#[tokio::test]
async fn a_recovered_repository_that_a_backup_lacks_is_not_taken_for_deleted() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    world.old_model("lab/other").await?;
    world.old_model(ID).await?;
    let lies = (liar.tell(Lie::no_repository(ID)), liar.tell(Lie::unlisted(ID)));
    world.switch_all().await?;
    world.model(ID).create(false).await?;
    drop(lies);
    world.migrate(&["recover", ID, RECOVERED, GRANT_ADA]).await?;

    // This leaves what a backup has if it copied that partition before the repository was made.
    world.model(RECOVERED).delete().await?;
    let engine = SqliteEngine::open(world.gateway.data().join("metadata.sqlite"))?;
    let metadata = Metadata::new(std::sync::Arc::new(engine), 16);
    for partition in metadata.partitions() {
        metadata.delete_all(Key::<Retired>::new(partition)).await?;
    }
    ensure_refused(world.migrate(&["verify"]).await, &[ID, "shadowed: "])
}

#[tokio::test]
async fn a_late_commit_reaches_a_recovered_repository_that_has_been_renamed() -> Result<()> {
    let (mut world, liar) = World::with_liar(Setup::default()).await?;
    world.old_model("lab/other").await?;
    world.old_model(ID).await?;
    let (denied, unlisted) = (liar.tell(Lie::no_repository(ID)), liar.tell(Lie::unlisted(ID)));
    world.switch_all().await?;
    world.model(ID).create(false).await?;
    denied.end();
    unlisted.end();
    world.migrate(&["recover", ID, RECOVERED, GRANT_ADA]).await?;
    world.migrate(&["verify"]).await?;
    let names = serde_json::json!({ "fromRepo": RECOVERED, "toRepo": "ada/new" });
    world.model(RECOVERED).client().post("/api/repos/move", &names).await?;
    let late = write_note(&world.direct(ID), "late").await?;
    world.turn_off().await?;
    ensure_file(&world.model("ada/new"), &late, NOTE, b"late").await
}
