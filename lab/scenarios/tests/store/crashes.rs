//! After `kill -9`, everything acknowledged is there, and what was cut short can be done again.

use std::time::Duration;

use anyhow::{Result, bail};
use futures::future::join_all;
use lab_driver::{Edit, Error, Protocol, Repository};
use lab_scenarios::files::{MIB, ensure_same, next_checkpoint, noise};
use lab_scenarios::{ensure_file, eventually};
use parking_lot::Mutex;

use crate::{Scene, assert_refused, file};

#[tokio::test]
async fn a_crash_between_any_two_steps_of_a_push_leaves_the_old_version() -> Result<()> {
    let mut scene = Scene::start().await?;
    let mut current = noise(0, 4 * MIB);
    scene.model.push(Protocol::WholeFile, "main", "weights", current.clone()).await?;
    let steps = ["before-put", "after-put", "after-pin", "after-check", "commit-before-ref"];
    let cases = Protocol::BOTH.into_iter().flat_map(|protocol| steps.map(|step| (protocol, step)));
    for (seed, (protocol, step)) in (1..).zip(cases) {
        let next = next_checkpoint(&current, seed);
        let gate = scene.node.gates.close(step)?;
        tokio::select! {
            outcome = scene.model.push(protocol, "main", "weights", next.clone()) => {
                bail!("{protocol:?} never came to {step}: {outcome:?}")
            }
            reached = gate.reached() => reached?,
        }
        scene.node.process.kill();
        gate.open();
        scene.node.process.restart().await?;
        ensure_file(&scene.model, "main", "weights", &current).await?;

        scene.model.push(protocol, "main", "weights", next.clone()).await?;
        scene.node.process.restart().await?;
        ensure_file(&scene.model, "main", "weights", &next).await?;
        current = next;
    }
    Ok(())
}

/// How far the node said that a file had come.
#[derive(Clone, Copy)]
enum Acknowledged {
    Upload,
    Commit,
}

fn length_of(seed: u64) -> usize {
    [300, 40_000, 600_000][seed as usize % 3]
}

/// Pushes new files until the node dies.
async fn keep_pushing(
    model: &Repository,
    first_seed: u64,
    log: &Mutex<Vec<(u64, Acknowledged)>>,
) -> Error {
    for seed in first_seed.. {
        let (_, content, pointer) = file(seed, length_of(seed)).await;
        let push = async {
            model.upload(Protocol::BOTH[seed as usize % 2], "main", &pointer, &content).await?;
            log.lock().push((seed, Acknowledged::Upload));
            model.commit("main", &[Edit::Large(&seed.to_string(), &pointer)]).await?;
            log.lock().push((seed, Acknowledged::Commit));
            Ok(())
        };
        if let Err(error) = push.await {
            return error;
        }
    }
    unreachable!("the seeds outlast the node")
}

#[tokio::test]
async fn crashes_under_load_lose_nothing_that_was_acknowledged() -> Result<()> {
    let mut scene = Scene::start().await?;
    let log = Mutex::new(Vec::new());
    for round in 0..12 {
        let writers =
            (0..8).map(|writer| keep_pushing(&scene.model, (round * 8 + writer) << 20, &log));
        let enough = log.lock().len() + 16;
        let crash = async {
            let busy =
                eventually("the writers are busy", async || Ok(log.lock().len() >= enough)).await;
            tokio::time::sleep(Duration::from_millis(7 * round)).await;
            scene.node.process.kill();
            busy
        };
        let (errors, busy) = tokio::join!(join_all(writers), crash);
        assert!(errors.iter().all(|error| error.status().is_none()), "{errors:?}");
        busy?;
        scene.node.process.restart().await?;
    }
    for (seed, acknowledged) in log.into_inner() {
        let (bytes, _, pointer) = file(seed, length_of(seed)).await;
        match acknowledged {
            Acknowledged::Commit => {
                ensure_file(&scene.model, "main", &seed.to_string(), &bytes).await?
            }
            Acknowledged::Upload => {
                let found = scene.model.batch_download(&pointer).await?;
                ensure_same(
                    &scene.model.read(Protocol::WholeFile, &found, 0..u64::MAX).await?,
                    &bytes,
                )?;
            }
        }
    }
    Ok(())
}

#[tokio::test]
async fn signed_urls_and_deletions_survive_a_crash() -> Result<()> {
    let mut scene = Scene::start().await?;
    let purged = scene.model.push(Protocol::Xet, "main", "purged", noise(1, MIB)).await?.pointer;
    scene.model.purge(&purged.sha256).await?;
    let (bytes, content, pointer) = file(2, MIB).await;
    let actions = scene.model.batch_upload(&pointer).await?.unwrap();
    scene.node.process.restart().await?;

    assert_refused(scene.model.resolve("main", "purged").await, 404, "EntryNotFound");
    scene.ada.put(&actions, &pointer, &content).await?;
    let found = scene.model.batch_download(&pointer).await?;
    scene.node.process.restart().await?;
    ensure_same(&scene.model.read(Protocol::WholeFile, &found, 0..u64::MAX).await?, &bytes)
}
