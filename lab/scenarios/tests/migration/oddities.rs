//! Legacy hubs and operators that do not behave as ours usually do.

use anyhow::{Result, ensure};
use lab_cluster::{LegacyHub, Node};
use lab_driver::{Client, Edit, Protocol};
use lab_scenarios::eventually;
use lab_scenarios::files::{MIB, noise};
use tessera_metadata::engine::Engine;
use tessera_metadata::{Partition, SqliteEngine};

use crate::world::{ADA, BOB, Setup, WEIGHTS, World, counted, ensure_file, texts, weights};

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
    for model in [&early, &late] {
        ensure_file(model, "main", WEIGHTS, &weights(0)).await?;
        ensure!(model.commits("main").await?.len() == 1);
    }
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
async fn a_token_that_the_legacy_hub_calls_read_only_gains_no_right_to_write() -> Result<()> {
    let world = World::with(Setup { legacy: &["--readers=ada"], ..Setup::default() }).await?;
    let model = world.old_model(ID).await?;
    let sha256 = texts(&model.large_files().await?.into(), "fileOid").remove(0);
    ensure!(model.purge(&sha256).await.is_err_and(|error| error.status() == Some(403)));
    world.switch_all().await?;
    ensure!(model.delete().await.is_err_and(|error| error.status() == Some(403)));
    ensure_file(&model, "main", WEIGHTS, &weights(0)).await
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
async fn no_range_is_relayed_of_a_file_that_is_known_to_fail_its_hash() -> Result<()> {
    let world = World::start().await?;
    let model = world.old_model(ID).await?;
    let sha256 = texts(&model.large_files().await?.into(), "fileOid").remove(0);
    std::fs::write(world.legacy.data().join("objects").join(sha256), weights(9))?;
    world.migrate(&["start"]).await?;
    eventually("it is blocked", async || {
        Ok(world.migrate(&["status"]).await?["repositories"]["blocked"] == 1)
    })
    .await?;
    for protocol in Protocol::BOTH {
        ensure!(model.pull_range(protocol, "main", WEIGHTS, 100..200).await.is_err(), "{protocol}");
    }
    model.push(Protocol::WholeFile, "main", WEIGHTS, weights(0)).await?;
    ensure!(
        model.pull_range(Protocol::WholeFile, "main", WEIGHTS, 100..200).await?
            == weights(0)[100..200]
    );
    Ok(())
}

#[tokio::test]
async fn no_range_is_relayed_of_a_small_file_whose_damage_nobody_has_seen() -> Result<()> {
    for protocol in Protocol::BOTH {
        let world = World::start().await?;
        let model = world.old_model(ID).await?;
        let sha256 = texts(&model.large_files().await?.into(), "fileOid").remove(0);
        std::fs::write(world.legacy.data().join("objects").join(sha256), weights(9))?;
        ensure!(model.pull_range(protocol, "main", WEIGHTS, 100..200).await.is_err(), "{protocol}");
    }
    Ok(())
}

#[tokio::test]
async fn a_download_that_failed_its_hash_cannot_be_resumed_until_the_file_is_mended() -> Result<()>
{
    let world = World::start().await?;
    let model = world.old_model(ID).await?;
    let sha256 = texts(&model.large_files().await?.into(), "fileOid").remove(0);
    let stored = world.legacy.data().join("objects").join(sha256);
    let resume = || model.pull_range(Protocol::WholeFile, "main", WEIGHTS, 100..200);

    std::fs::write(&stored, weights(9))?;
    ensure!(model.pull(Protocol::WholeFile, "main", WEIGHTS).await.is_err());
    ensure!(resume().await.is_err());
    std::fs::write(&stored, weights(0))?;
    model.pull(Protocol::WholeFile, "main", WEIGHTS).await?;
    ensure!(resume().await? == weights(0)[100..200]);
    Ok(())
}

#[tokio::test]
async fn wait_gives_up_on_blocked_repositories_and_mending_them_leaves_no_mark() -> Result<()> {
    let world = World::start().await?;
    let (mended, deleted) = (world.old_model(ID).await?, world.old_model("ada/other").await?);
    let sha256 = texts(&mended.large_files().await?.into(), "fileOid").remove(0);
    std::fs::write(world.legacy.data().join("objects").join(&sha256), weights(9))?;
    world.migrate(&["start"]).await?;
    let shown = world.migrate(&["wait", "--timeout=4m"]).await.unwrap_err().to_string();
    ensure!(shown.contains("all that is left is blocked") && shown.contains(&sha256), "{shown}");

    let metadata = SqliteEngine::open(world.gateway.data().join("metadata.sqlite"))?;
    let marks = async || {
        let table = || "migration-failed-hash/".into().."migration-failed-hash0".into();
        let scans = (0..16).map(|partition| metadata.scan(Partition(partition), table(), 10));
        anyhow::Ok(futures::future::try_join_all(scans).await?.concat().len())
    };
    ensure!(marks().await? == 2);
    deleted.delete().await?;
    mended.push(Protocol::WholeFile, "main", WEIGHTS, weights(0)).await?;
    world.migrate(&["start"]).await?;
    world.migrate(&["wait", "--timeout=2m"]).await?;
    ensure!(marks().await? == 0);
    Ok(())
}

#[tokio::test]
async fn verify_is_not_fooled_by_a_cache_and_copies_a_lost_file_again() -> Result<()> {
    let legacy = LegacyHub::start_with(&["--user=ada:hf_ada"]).await?;
    let mut node = Node::options().legacy(&legacy.url).start().await?;
    let (direct, model) =
        [&legacy.url, &node.url].map(|url| Client::new(url).token(ADA).model(ID)).into();
    direct.create(false).await?;
    direct.push(Protocol::WholeFile, "main", WEIGHTS, weights(0)).await?;
    node.operator.json(&["migrate", "start"]).await?;
    node.operator.json(&["migrate", "wait"]).await?;
    ensure_file(&model, "main", WEIGHTS, &weights(0)).await?;
    // Packs lie in folders named for the first two digits of their hashes.
    for folder in std::fs::read_dir(node.data().join("objects"))?.flatten() {
        if folder.file_name().len() == 2 {
            for pack in std::fs::read_dir(folder.path())?.flatten() {
                std::fs::remove_file(pack.path())?;
            }
        }
    }

    ensure!(node.operator.json(&["migrate", "verify"]).await.is_err(), "the only copy is gone");
    node.operator.json(&["migrate", "verify"]).await?;
    drop(legacy);
    node.process.restart().await?;
    ensure_file(&model, "main", WEIGHTS, &weights(0)).await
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

#[tokio::test]
async fn no_file_is_blamed_while_a_proxy_answers_for_the_legacy_hub() -> Result<()> {
    let mut world = World::start().await?;
    let model = world.direct(ID);
    model.create(false).await?;
    // So large a file is copied by a job of its own.
    model.push(Protocol::WholeFile, "main", WEIGHTS, noise(0, 17 * MIB)).await?;
    let copying = world.worker.gates.close("worker-before-copy")?;
    world.migrate(&["start"]).await?;
    copying.reached().await?;

    world.legacy.process.kill();
    let listener = tokio::net::TcpListener::bind(world.legacy.address).await?;
    let proxy = axum::Router::new().fallback(async || axum::http::StatusCode::BAD_GATEWAY);
    tokio::spawn(axum::serve(listener, proxy).into_future());
    copying.open();
    eventually("jobs fail", async || Ok(counted(&world.worker, "failed_jobs").await? >= 1)).await?;
    let log = world.worker.process.log();
    ensure!(!log.contains(WEIGHTS), "{log}");
    Ok(())
}
