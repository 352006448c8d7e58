//! What an operator can ask for, and is told.

use std::time::Duration;

use anyhow::{Result, ensure};
use lab_driver::{Content, Protocol};
use lab_scenarios::eventually;
use lab_scenarios::files::{MIB, next_checkpoint, noise};
use serde_json::json;

use crate::world::{Setup, WEIGHTS, World, counted, ensure_file, texts, weights, write_note};

#[tokio::test]
async fn only_what_is_selected_moves_and_only_as_far_as_it_is_told() -> Result<()> {
    let world = World::start().await?;
    let ids = ["ada/one", "ada/two", "lab/three"];
    for id in ids {
        world.old_model(id).await?;
    }
    let counts = async |legacy: u64, converting: u64, switched: u64| {
        let status = world.gateway.operator.status().await?;
        let expected = json!({ "legacy": legacy, "converting": converting, "switched": switched });
        ensure!(status["repositories"] == expected, "{status}");
        Ok(())
    };
    counts(3, 0, 0).await?;
    ensure!(world.migrate(&["wait"]).await.is_err() && world.migrate(&["verify"]).await.is_err());

    world.migrate(&["start", "--account=ada", "--no-switch"]).await?;
    world.wait().await?;
    counts(1, 2, 0).await?;
    ensure!(
        world.stage("ada/one").await? == "converted" && world.stage("lab/three").await? == "legacy"
    );
    // The legacy hub still has everything, so the operator could still back out.
    world.model("ada/one").push(Protocol::Xet, "main", WEIGHTS, weights(1)).await?;
    ensure_file(&world.direct("ada/one"), "main", WEIGHTS, &weights(1)).await?;

    world.migrate(&["start", "--repository=models/ada/one"]).await?;
    world.migrate(&["wait", "--repository=models/ada/one"]).await?;
    world.model("ada/born-here").create(false).await?;
    counts(1, 1, 2).await?;
    ensure!(world.direct("ada/born-here").info("main").await.is_err());
    ensure!(
        world
            .model("lab/three")
            .create(false)
            .await
            .is_err_and(|error| error.status() == Some(409))
    );
    ensure!(world.migrate(&["verify"]).await.is_err());
    ensure!(
        world.migrate(&["verify", "--repository=ada/one"]).await?["legacy_can_be_turned_off"]
            == false
    );

    world.switch_all().await?;
    counts(0, 0, 4).await?;
    ensure_file(&world.model("ada/one"), "main", WEIGHTS, &weights(1)).await
}

#[tokio::test]
async fn a_missing_or_corrupt_file_blocks_only_its_own_repository_and_is_named() -> Result<()> {
    let mut world = World::start().await?;
    let healthy = world.old_model("ada/healthy").await?;
    let mut damaged = Vec::new();
    for (seed, id) in [(1, "ada/corrupt"), (2, "ada/missing")] {
        world.old_model(id).await?;
        let pushed =
            world.direct(id).push(Protocol::WholeFile, "main", "bad.bin", weights(seed)).await?;
        damaged.push((
            world.legacy.data().join("objects").join(&pushed.pointer.sha256),
            pushed.pointer.sha256,
        ));
    }
    std::fs::write(&damaged[0].0, weights(9))?;
    std::fs::remove_file(&damaged[1].0)?;
    ensure!(world.model("ada/corrupt").pull(Protocol::WholeFile, "main", "bad.bin").await.is_err());

    world.migrate(&["start"]).await?;
    eventually("both are blocked, and the third has switched", async || {
        let status = world.migrate(&["status"]).await?;
        Ok(status["repositories"]["blocked"] == 2 && status["repositories"]["switched"] == 1)
    })
    .await?;
    for (id, (_, sha256)) in ["ada/corrupt", "ada/missing"].into_iter().zip(&damaged) {
        let status = world.migrate(&["status", id]).await?;
        let reason = status["waiting_for"][0].to_string();
        ensure!(
            status["authority"] == "legacy"
                && reason.contains("bad.bin")
                && reason.contains(sha256),
            "{status}"
        );
        write_note(&world.model(id), "still working").await?;
    }
    ensure!(
        world.migrate(&["wait", "--timeout=1s"]).await.is_err()
            && world.migrate(&["verify"]).await.is_err()
    );

    // One is uploaded again by its owner, and the other is given up.
    world.model("ada/corrupt").push(Protocol::WholeFile, "main", "bad.bin", weights(1)).await?;
    world.model("ada/missing").purge(&damaged[1].1).await?;
    world.switch_all().await?;
    world.turn_off().await?;
    ensure_file(&world.model("ada/corrupt"), "main", "bad.bin", &weights(1)).await?;
    ensure_file(&healthy, "main", WEIGHTS, &weights(0)).await
}

#[tokio::test]
async fn verify_reads_the_bytes_back() -> Result<()> {
    let mut world = World::start().await?;
    world.old_model("ada/model").await?;
    world.switch_all().await?;
    for folder in std::fs::read_dir(world.gateway.data().join("objects"))? {
        let folder = folder?.path();
        if folder.is_dir() && folder.file_name().is_some_and(|name| name.len() == 2) {
            std::fs::remove_dir_all(folder)?;
        }
    }
    world.worker.process.restart().await?;
    let refusal = world.migrate(&["verify"]).await.expect_err("the packs are gone");
    ensure!(format!("{refusal:#}").contains(WEIGHTS), "{refusal:#}");
    Ok(())
}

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
    let world = World::with(Setup { nodes: &["--migration-jobs=1"], ..Setup::default() }).await?;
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
        ensure_file(&hot, "main", "step-0.bin", &oldest).await?;
        Ok(counted(&world.gateway, "relayed_bytes").await? == before)
    })
    .await?;
    for id in ["ada/busy", "ada/hot"] {
        let status = world.migrate(&["status", id]).await?;
        ensure!(status["left_bytes"].as_u64() >= Some(16 * MIB as u64), "{status}");
    }
    Ok(())
}

#[tokio::test]
async fn a_plan_foresees_the_saving_and_changes_nothing() -> Result<()> {
    let world = World::start().await?;
    world.direct("ada/model").create(false).await?;
    // Versions are ordered by dates in whole seconds, so these share the same bytes in any order.
    let shared = noise(1, 6 * MIB);
    for version in 0..5 {
        let bytes = [&shared[..], &noise(2 + version, 2 * MIB)].concat();
        world.direct("ada/model").push(Protocol::WholeFile, "main", WEIGHTS, bytes).await?;
    }
    let plan = world.migrate(&["plan", "--rate=1MB/s"]).await?;
    ensure!(
        plan["repositories"] == 1 && plan["bytes"] == 40 * MIB && plan["seconds"] == 42,
        "{plan}"
    );
    ensure!(world.migrate(&["status"]).await?["phase"] == "not_started");

    world.switch_all().await?;
    let stored = world.gateway.operator.status().await?["stored_bytes"].as_f64().unwrap_or(0.0);
    let foreseen = plan["stored_bytes"].as_f64().unwrap_or(0.0);
    ensure!(
        (0.75..1.25).contains(&(foreseen / stored)),
        "{foreseen} foreseen, and {stored} stored"
    );
    Ok(())
}
