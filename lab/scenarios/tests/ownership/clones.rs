//! Copies of an embedded store that the file system cannot tell from the original.

use std::fs;

use anyhow::{Context, Result, ensure};
use lab_s3::{Fault, S3, Verb};
use lab_scenarios::eventually;
use lab_scenarios::files::{MIB, noise};
use tessera_metadata::engine::{Change, Engine};
use tessera_metadata::{Partition, SqliteEngine, Version};

use crate::{COLLECT, Site, ensure_file, push, refused};

const DIVERGED: &str = "another copy of this metadata store";

/// Makes the store forget which file it lives in, as under version 0.1, so that a copy may start.
async fn forget_location(site: &Site) -> Result<()> {
    let engine = SqliteEngine::open(site.path("metadata.sqlite"))?;
    let found = engine.scan(Partition(0), "cells".into().."cellt".into(), 2).await?;
    ensure!(found.len() == 1, "the list of cells is one record");
    let writes = vec![(found[0].0.clone(), None)];
    let change = Change { version: Version::random(), conditions: vec![], writes };
    Ok(engine.commit(Partition(0), change).await.map(drop)?)
}

#[tokio::test]
async fn two_clones_that_both_run_delete_nothing_until_one_takes_over() -> Result<()> {
    let cell = S3::start().await?;
    let (original, ours, theirs) = (Site::new(&[&cell])?, noise(2, MIB), noise(3, MIB));
    let mut node = original.start().await?;
    push(&node, "old.bin", &noise(1, MIB)).await?;
    node.process.kill();
    forget_location(&original).await?;
    let clone = original.copy(&[&cell])?;

    // Both start before either has recorded a commit in the cell.
    cell.misbehave(|it| {
        let is_checkpoint = it.verb == Verb::Put && it.key.ends_with("/sqlite");
        is_checkpoint.then_some(Fault::Unavailable)
    });
    let (first, second) = tokio::try_join!(original.start(), clone.start())?;
    push(&first, "ours.bin", &ours).await?;
    push(&second, "theirs.bin", &theirs).await?;
    cell.behave();
    let is_marked = || cell.edit(|all| all.keys().any(|key| key.ends_with("/diverged")));
    let noticed = eventually("one notices the other", async || Ok(is_marked())).await;

    let collections = [first.operator.run(COLLECT).await, second.operator.run(COLLECT).await];
    ensure_file(&second, "theirs.bin", &theirs).await.context("the clone's file is lost")?;
    noticed?;
    for (node, collection) in [&first, &second].into_iter().zip(collections) {
        refused(collection, DIVERGED)?;
        let health = reqwest::get(format!("{}/health/cluster", node.operator.admin_url)).await?;
        ensure!(!health.status().is_success() && health.text().await?.contains(DIVERGED));
    }

    drop((first, second));
    original.run(&["take-over"]).await?;
    original.run(&["release"]).await?;
    let node = original.start().await?;
    node.operator.run(COLLECT).await?;
    ensure_file(&node, "ours.bin", &ours).await?;
    clone.refuses_to_start("taken over").await
}

/// The file in which a directory of objects keeps the store's latest checkpoint.
fn checkpoint_file(site: &Site) -> std::path::PathBuf {
    site.path(&format!("objects/markers/progress/{:020}/sqlite", 0))
}

#[tokio::test]
async fn old_metadata_files_beside_a_newer_directory_of_objects_are_refused() -> Result<()> {
    let (site, bytes) = (Site::new(&[])?, noise(1, MIB));
    let mut node = site.start().await?;
    push(&node, "old.bin", &bytes).await?;
    node.process.kill();
    let (old, mut node) = (site.copy(&[])?, site.start().await?);
    let checkpoint = || fs::read(checkpoint_file(&site)).ok();
    let before = checkpoint();
    push(&node, "new.bin", &noise(2, MIB)).await?;
    let witnessed = eventually("a checkpoint", async || Ok(checkpoint() != before)).await;
    node.process.kill();
    for name in ["", "-wal", "-shm", "-tally"].map(|end| format!("metadata.sqlite{end}")) {
        fs::write(site.path(&name), fs::read(old.path(&name)).unwrap_or_default())?;
    }
    site.refuses_to_start("its disk is an old one").await?;
    witnessed?;

    site.run(&["take-over"]).await?;
    let node = site.start().await?;
    refused(node.operator.run(COLLECT).await, "release the hold")?;
    ensure_file(&node, "old.bin", &bytes).await
}

#[tokio::test]
async fn a_damaged_checkpoint_in_a_directory_stops_neither_a_start_nor_a_collection() -> Result<()>
{
    let site = Site::new(&[])?;
    let mut node = site.start().await?;
    push(&node, "file.bin", &noise(1, MIB)).await?;
    eventually("a checkpoint", async || Ok(checkpoint_file(&site).exists())).await?;
    node.process.kill();
    fs::write(checkpoint_file(&site), "damaged")?;
    site.start().await?.operator.run(COLLECT).await.map(drop)
}
