//! A legacy hub that has really lost a repository, of which Tessera has a copy.

use anyhow::{Context, Result, ensure};
use lab_driver::{Protocol, Repository};
use lab_scenarios::files::{MIB, noise};

use crate::world::{NOTE, WEIGHTS, World, ensure_file, ensure_refused, weights, write_note};

const ID: &str = "ada/model";

async fn legacy_id(model: &Repository) -> Result<String> {
    Ok(model.info("main").await?["_id"].as_str().context("no id")?.to_owned())
}

#[tokio::test]
async fn a_whole_copy_is_served_again_and_the_migration_ends() -> Result<()> {
    let mut world = World::start().await?;
    world.old_model("lab/other").await?;
    let model = world.old_model(ID).await?;
    let id = legacy_id(&model).await?;
    world.migrate(&["start", "--no-switch"]).await?;
    world.wait().await?;
    ensure_refused(world.migrate(&["salvage", ID, &id]).await, &["is not set aside"])?;

    world.direct(ID).delete().await?;
    world.migrate(&["start", "--repository", ID]).await?;
    world.blocked_by("denied").await?;
    world.migrate(&["salvage", ID, &id]).await?;
    write_note(&model, "second").await?;
    world.switch_all().await?;
    world.turn_off().await?;
    world.gateway.operator.run(&["gc", "run", "--grace=0s"]).await?;
    world.gateway.operator.run(&["check", "--read-data"]).await?;
    ensure_file(&model, "main", WEIGHTS, &weights(0)).await?;
    ensure_file(&model, "main", NOTE, b"second").await
}

#[tokio::test]
async fn a_copy_that_lacks_a_file_and_a_commit_is_served_only_if_the_loss_is_accepted() -> Result<()>
{
    let world = World::start().await?;
    let model = world.old_model(ID).await?;
    let (id, large) = (legacy_id(&model).await?, noise(1, 17 * MIB));
    world.direct(ID).push(Protocol::WholeFile, "main", "large.bin", large.clone()).await?;
    let copying = world.worker.gates.close("worker-before-copy")?;
    world.migrate(&["start"]).await?;
    copying.reached().await?;
    let has_refs = async || Ok(world.migrate(&["status", ID]).await?["found_bytes"].is_u64());
    lab_scenarios::eventually("its history is imported", has_refs).await?;
    write_note(&model, "never imported").await?;
    world.direct(ID).delete().await?;

    ensure_refused(world.migrate(&["salvage", ID, &id]).await, &["1 acknowledged commits"])?;
    world.migrate(&["salvage", ID, &id, "--accept-loss"]).await?;
    copying.open();
    world.wait().await?;
    ensure!(model.resolve("main", "large.bin").await.is_err());
    world.gateway.operator.run(&["check", "--read-data"]).await?;
    ensure_file(&model, "main", NOTE, b"first").await?;
    model.push(Protocol::WholeFile, "main", "large.bin", large.clone()).await?;
    ensure_file(&model, "main", "large.bin", &large).await
}

#[tokio::test]
async fn a_copy_with_no_history_keeps_what_was_uploaded_through_a_gateway() -> Result<()> {
    let mut world = World::start().await?;
    let model = world.old_model(ID).await?;
    let id = legacy_id(&model).await?;
    let pushed = model.push(Protocol::WholeFile, "main", WEIGHTS, weights(1)).await?;
    world.restart_hub_empty().await?;

    ensure_refused(world.migrate(&["salvage", ID, &id]).await, &["its whole history"])?;
    world.migrate(&["salvage", ID, &id, "--accept-loss"]).await?;
    model.commit("main", &[lab_driver::Edit::Large(WEIGHTS, &pushed.pointer)]).await?;
    ensure_file(&model, "main", WEIGHTS, &weights(1)).await
}
