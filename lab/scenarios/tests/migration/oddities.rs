//! Legacy hubs and operators that do not behave as ours usually do.

use anyhow::{Result, ensure};
use lab_driver::{Client, Edit, Protocol};

use crate::world::{ADA, BOB, Setup, WEIGHTS, World, ensure_file, texts, weights};

const ID: &str = "ada/model";

#[tokio::test]
async fn a_repository_with_no_commit_takes_its_first_before_or_after_the_switch() -> Result<()> {
    let mut world = World::with(Setup { legacy: &["--born-empty"], ..Setup::default() }).await?;
    let (early, late) = (world.model("ada/early"), world.model("ada/late"));
    for model in [&early, &late] {
        model.create(false).await?;
        ensure!(model.info("main").await?["sha"].is_null());
    }
    early.push(Protocol::WholeFile, "main", WEIGHTS, weights(0)).await?;
    world.switch_all().await?;
    world.turn_off().await?;
    ensure!(late.info("main").await?["sha"].is_null());
    late.push(Protocol::WholeFile, "main", WEIGHTS, weights(0)).await?;
    for (model, commits) in [(&early, 2), (&late, 1)] {
        ensure_file(model, "main", WEIGHTS, &weights(0)).await?;
        ensure!(model.commits("main").await?.len() == commits);
    }
    let first = early.commits("main").await?.remove(1);
    ensure!(early.tree(first["id"].as_str().unwrap_or_default()).await?.is_empty());
    Ok(())
}

#[tokio::test]
async fn a_first_commit_that_is_refused_leaves_its_repository_empty() -> Result<()> {
    let world = World::with(Setup { legacy: &["--born-empty"], ..Setup::default() }).await?;
    let model = world.model("ada/empty");
    model.create(false).await?;
    let refusal =
        model.commit("main", &[Edit::Inline("a", b"a"), Edit::Delete("b")]).await.unwrap_err();
    ensure!(refusal.status() == Some(404), "{refusal}");
    ensure!(model.info("main").await?["sha"].is_null());
    Ok(())
}

#[tokio::test]
async fn a_repository_made_private_behind_our_back_before_the_start_stays_private() -> Result<()> {
    let mut world = World::start().await?;
    world.old_model(ID).await?;
    let outsider = Client::new(&world.gateway.url).token(BOB).model(ID);
    outsider.info("main").await?;
    // No route that we rely on does this, but a real hub has a page of settings.
    world.legacy.process.kill();
    let journal = world.legacy.data().join("journal.ndjson");
    let hidden =
        std::fs::read_to_string(&journal)?.replace("\"private\":false", "\"private\":true");
    std::fs::write(journal, hidden)?;
    world.legacy.process.restart().await?;

    world.switch_all().await?;
    ensure!(outsider.info("main").await.is_err_and(|error| error.status() == Some(404)));
    ensure_file(&world.model(ID), "main", WEIGHTS, &weights(0)).await
}

#[tokio::test]
async fn a_hub_that_is_turned_off_unverified_holds_up_no_listing_and_no_stale_token() -> Result<()>
{
    let mut world = World::start().await?;
    world.old_model(ID).await?;
    world.switch_all().await?;
    world.legacy.process.kill();

    let client = Client::new(&world.gateway.url);
    ensure!(texts(&client.token(ADA).get("/api/models").await?, "id") == [ID]);
    client.token("hf_forgotten").model(ID).resolve("main", WEIGHTS).await?;
    Ok(())
}

#[tokio::test]
async fn a_purged_file_that_comes_back_inline_can_be_read_by_both_protocols() -> Result<()> {
    let world = World::start().await?;
    let model = world.model(ID);
    world.switch_all().await?;
    model.create(false).await?;
    let pushed = model.push(Protocol::WholeFile, "main", WEIGHTS, weights(0)).await?;
    model.purge(&pushed.pointer.sha256).await?;
    model.commit("main", &[Edit::Inline("copy", &weights(0))]).await?;
    ensure_file(&model, "main", WEIGHTS, &weights(0)).await
}
