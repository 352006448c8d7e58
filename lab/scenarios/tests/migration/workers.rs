//! How workers share the copying: in what order, at what rate, and after a crash.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use lab_cluster::Node;
use lab_driver::{Content, Protocol};
use lab_scenarios::eventually;
use lab_scenarios::files::{MIB, next_checkpoint, noise};
use tokio::time::timeout;

use crate::git::rename;
use crate::world::{Setup, WEIGHTS, World, counted, ensure_file, texts};

/// With this a short range is relayed, and does not have its gateway read and store the whole file.
const ONLY_RELAYING: &str = "--legacy-check-size=0B";

/// Pushes versions of a checkpoint straight to the legacy hub, and returns the last.
async fn push_chain(
    world: &World,
    id: &str,
    path: &str,
    seed: u64,
    versions: u64,
) -> Result<Vec<u8>> {
    let mut bytes = noise(seed, 8 * MIB);
    for version in 0..versions {
        bytes = next_checkpoint(&bytes, seed * 100 + version);
        world.direct(id).push(Protocol::WholeFile, "main", path, Content::from(&bytes[..])).await?;
    }
    Ok(bytes)
}

#[tokio::test]
async fn a_worker_resumes_after_a_crash_without_redoing_finished_files() -> Result<()> {
    let mut world =
        World::with(Setup { nodes: &["--migration-lease=2s"], ..Setup::default() }).await?;
    world.direct("ada/model").create(false).await?;
    let last = push_chain(&world, "ada/model", WEIGHTS, 1, 6).await?;
    world.migrate(&["start", "--rate=8MB/s"]).await?;
    let left = async || {
        anyhow::Ok(
            world.migrate(&["status", "ada/model"]).await?["left_bytes"].as_u64().unwrap_or(0),
        )
    };
    eventually("some files are done", async || Ok((1..36 * MIB as u64).contains(&left().await?)))
        .await?;
    world.migrate(&["pause"]).await?;
    let left = left().await?;

    world.worker.process.restart().await?;
    world.migrate(&["rate", "unlimited"]).await?;
    world.migrate(&["resume"]).await?;
    world.wait().await?;
    ensure!(counted(&world.worker, "copied_bytes").await? <= left);
    world.turn_off().await?;
    ensure_file(&world.model("ada/model"), "main", WEIGHTS, &last).await
}

#[tokio::test]
async fn one_repository_is_shared_between_workers_and_all_keep_to_one_limit() -> Result<()> {
    let world = World::with(Setup { nodes: &["--migration-jobs=1"], ..Setup::default() }).await?;
    world.direct("ada/model").create(false).await?;
    for shard in 1..=2 {
        push_chain(&world, "ada/model", &format!("model-{shard}-of-2.bin"), shard, 5).await?;
    }
    let other = world.another_worker().await?;
    let copied = async || {
        anyhow::Ok([
            counted(&world.worker, "copied_bytes").await?,
            counted(&other, "copied_bytes").await?,
        ])
    };
    let began = std::time::Instant::now();
    world.migrate(&["start", "--rate=1MB/s"]).await?;
    eventually("both have copied", async || {
        Ok(copied().await?.iter().all(|bytes| *bytes > 4_000_000))
    })
    .await?;
    // A piece is counted before it is paid for, and each worker holds at most one.
    let (bytes, allowed) =
        (copied().await?.iter().sum::<u64>(), began.elapsed().as_secs_f64() * 1e6 + 2e6);
    ensure!(bytes as f64 <= allowed, "{bytes} bytes were copied, and {allowed} allowed");

    world.migrate(&["pause"]).await?;
    world.migrate(&["rate", "unlimited"]).await?;
    eventually("copying stops", async || {
        let before = copied().await?;
        tokio::time::sleep(Duration::from_secs(1)).await;
        Ok(copied().await? == before)
    })
    .await?;
    ensure!(world.stage("ada/model").await? == "converting");
    world.migrate(&["resume"]).await?;
    world.wait().await
}

#[tokio::test]
async fn a_rename_during_a_copy_leaves_no_job_to_wait_for() -> Result<()> {
    let world = World::with(Setup { legacy: &["--git"], ..Setup::default() }).await?;
    world.direct("ada/old").create(false).await?;
    push_chain(&world, "ada/old", WEIGHTS, 1, 4).await?;
    world.migrate(&["start", "--rate=100kB/s"]).await?;
    eventually("its files are being copied", async || {
        Ok(counted(&world.worker, "copied_bytes").await? > 0)
    })
    .await?;
    ensure!(rename(world.model("ada/old").client(), "ada/old", "ada/new").await == 200);
    world.migrate(&["rate", "unlimited"]).await?;
    world.wait().await?;
    ensure!(world.stage("ada/new").await? == "switched");
    Ok(())
}

#[tokio::test]
async fn a_small_account_does_not_wait_for_a_large_one() -> Result<()> {
    let world = World::with(Setup { nodes: &["--migration-jobs=2"], ..Setup::default() }).await?;
    for number in 0..100 {
        let direct = world.direct(&format!("ada/model-{number}"));
        direct.create(false).await?;
        direct.push(Protocol::WholeFile, "main", WEIGHTS, noise(number, 100_000)).await?;
    }
    // It is the newest, and the last in the alphabet.
    world.direct("lab/small").create(false).await?;
    world.migrate(&["start", "--rate=100kB/s"]).await?;
    world.migrate(&["wait", "--account=lab"]).await?;
    let status = world.migrate(&["status", "--account=ada"]).await?;
    ensure!(texts(&status["accounts"], "account") == ["ada"]);
    ensure!(status["accounts"][0]["switched"].as_u64() < Some(20), "{status}");
    Ok(())
}

#[tokio::test]
async fn a_file_that_is_being_pulled_moves_first_even_when_every_worker_is_busy() -> Result<()> {
    let nodes = &["--migration-jobs=1", ONLY_RELAYING];
    let world = World::with(Setup { nodes, ..Setup::default() }).await?;
    for id in ["ada/busy", "ada/hot"] {
        world.direct(id).create(false).await?;
    }
    world
        .direct("ada/busy")
        .push(Protocol::WholeFile, "main", WEIGHTS, noise(9, 100 * MIB))
        .await?;
    let (hot, oldest) = (world.model("ada/hot"), noise(1, 4 * MIB));
    world.direct("ada/hot").push(Protocol::WholeFile, "main", "step-0.bin", &oldest[..]).await?;
    push_chain(&world, "ada/hot", "step-1.bin", 2, 3).await?;
    world.migrate(&["start", "--rate=1MB/s", "--repository=ada/busy"]).await?;
    eventually(
        "the worker is busy",
        async || Ok(counted(&world.worker, "copied_bytes").await? > 0),
    )
    .await?;

    // The first version is the last that its strand would come to.
    world.migrate(&["start", "--repository=ada/hot"]).await?;
    eventually("a pull spares the legacy hub", async || {
        let before = counted(&world.gateway, "relayed_bytes").await?;
        let range =
            hot.pull_range(Protocol::WholeFile, "main", "step-0.bin", 0..MIB as u64).await?;
        ensure!(range == oldest[..MIB]);
        Ok(counted(&world.gateway, "relayed_bytes").await? == before)
    })
    .await?;
    ensure_file(&hot, "main", "step-0.bin", &oldest).await?;
    ensure!(counted(&world.gateway, "copied_bytes").await? == 0, "no worker had moved it");
    for id in ["ada/busy", "ada/hot"] {
        let status = world.migrate(&["status", id]).await?;
        ensure!(status["left_bytes"].as_u64() >= Some(16 * MIB as u64), "{status}");
    }
    Ok(())
}

#[tokio::test]
async fn a_purge_does_not_wait_behind_the_repositories_that_are_being_pulled() -> Result<()> {
    let nodes = &["--migration-jobs=1", ONLY_RELAYING];
    let world = World::with(Setup { nodes, ..Setup::default() }).await?;
    let pulled = ["ada/one", "ada/two"];
    for (seed, id) in (0..).zip(pulled) {
        world.direct(id).create(false).await?;
        world.direct(id).push(Protocol::WholeFile, "main", WEIGHTS, noise(seed, 40 * MIB)).await?;
    }
    world.direct("ada/leaky").create(false).await?;
    let secret = world.direct("ada/leaky");
    let secret = secret.push(Protocol::WholeFile, "main", "secret", noise(9, 5000)).await?.pointer;
    world
        .migrate(&["start", "--rate=500KB/s", "--repository=ada/one", "--repository=ada/two"])
        .await?;
    // They get the worker's slot and its spare, for minutes.
    for id in pulled {
        let is_queued = async || Ok(world.migrate(&["status", id]).await?["left_bytes"] != 0);
        eventually("its file is queued", is_queued).await?;
    }
    let before = counted(&world.worker, "copied_bytes").await?;
    eventually("the worker has copied for a while", async || {
        for id in pulled {
            world.model(id).pull_range(Protocol::WholeFile, "main", WEIGHTS, 0..10).await?;
        }
        Ok(counted(&world.worker, "copied_bytes").await? > before + 2 * MIB as u64)
    })
    .await?;

    world.migrate(&["start", "--repository=ada/leaky"]).await?;
    Ok(world.model("ada/leaky").purge(&secret.sha256).await?)
}

#[tokio::test]
async fn workers_whose_clocks_are_hours_apart_let_each_other_finish() -> Result<()> {
    let setup = Setup { legacy: &["--delay=100ms"], ..Setup::default() };
    let world = World::with(setup).await?;
    let ids = Vec::from_iter((0..24).map(|number| format!("ada/{number}")));
    try_join_all(ids.iter().map(async |id| world.direct(id).create(false).await)).await?;
    world.switch_all().await?;
    let options = Node::options().legacy(&world.legacy.url).beside(&world.gateway);
    let _early = options.clone().clock("+2h")?.start().await?;
    let _late = options.clock("-2h")?.start().await?;

    let verified = timeout(Duration::from_secs(120), world.migrate(&["verify"])).await;
    verified.context("verify did not end")?.map(drop)
}

#[tokio::test]
async fn a_job_that_has_outlived_several_workers_is_taken_while_users_pull() -> Result<()> {
    let nodes = &["--migration-lease=4s", ONLY_RELAYING];
    let mut world = World::with(Setup { nodes, ..Setup::default() }).await?;
    let direct = world.direct("ada/hot");
    direct.create(false).await?;
    direct.push(Protocol::WholeFile, "main", WEIGHTS, noise(1, 32 * MIB)).await?;
    world.migrate(&["start", "--rate=200kB/s"]).await?;
    let url = format!("{}/ada/hot/resolve/main/{WEIGHTS}", world.gateway.url);
    let client = reqwest::Client::new();
    for turn in 1..=4 {
        eventually(&format!("worker {turn} has taken the job"), async || {
            client.get(&url).header("range", "bytes=0-9").send().await?.bytes().await?;
            Ok(counted(&world.worker, "copied_bytes").await? > 0)
        })
        .await?;
        world.worker.process.restart().await?;
    }
    Ok(())
}
