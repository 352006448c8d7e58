//! Copies of an embedded store that the file system cannot tell from the original.

use std::fs;

use anyhow::{Context, Result, ensure};
use lab_cluster::{ADMIN_TOKEN, Node};
use lab_driver::{Content, Protocol};
use lab_s3::{Fault, S3, Verb};
use lab_scenarios::eventually;
use lab_scenarios::files::{MIB, noise};
use tessera_metadata::engine::{Change, Engine};
use tessera_metadata::{Partition, SqliteEngine, Version};

use crate::{COLLECT, Site, ensure_file, model_at, push, refused};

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

/// Two running copies of a store that holds `old.bin`. The cell takes no checkpoint, so for as long
/// as the test likes, neither is noticed through one.
struct Clones {
    cell: S3,
    sites: [Site; 2],
    nodes: [Node; 2],
    /// The SHA-256 of `old.bin`.
    old: String,
}

impl Clones {
    async fn start() -> Result<Self> {
        let cell = S3::start().await?;
        let original = Site::new(&[&cell])?;
        let old = push(&original.start().await?, "old.bin", &noise(1, MIB)).await?;
        forget_location(&original).await?;
        let clone = original.copy(&[&cell])?;
        cell.misbehave(|it| {
            let is_checkpoint = it.verb == Verb::Put && it.key.ends_with("/sqlite");
            is_checkpoint.then_some(Fault::Unavailable)
        });
        let nodes = tokio::try_join!(original.start(), clone.start())?.into();
        Ok(Self { cell, sites: [original, clone], nodes, old })
    }

    /// Runs `work` on the original while the clone is frozen. A running clone might see the
    /// original's notice at any moment, and stop it halfway.
    async fn on_the_original<T>(
        &mut self,
        work: impl AsyncFnOnce(&Node) -> Result<T>,
    ) -> Result<T> {
        let [original, clone] = &mut self.nodes;
        clone.process.pause()?;
        let outcome = work(original).await;
        clone.process.resume().and(outcome)
    }

    /// Follows the runbook, keeping the original. Returns its node.
    async fn keep_the_original(self) -> Result<(S3, Site, Node)> {
        let Self { cell, sites: [original, clone], nodes, .. } = self;
        cell.behave();
        for node in &nodes {
            let health = format!("{}/health/cluster", node.operator.admin_url);
            let is_stopped = async || {
                let health = reqwest::get(&health).await?;
                Ok(!health.status().is_success() && health.text().await?.contains(DIVERGED))
            };
            eventually("each notices the other", is_stopped).await?;
            refused(node.operator.run(COLLECT).await, DIVERGED)?;
            ensure!(model_at(node).tree("main").await.is_err(), "it still answers");
        }
        drop(nodes);
        original.refuses_to_start("tessera backup take-over").await?;
        original.run(&["take-over"]).await?;
        original.run(&["release"]).await?;
        let node = original.start().await?;
        node.operator.run(COLLECT).await?;
        clone.refuses_to_start("taken over").await?;
        Ok((cell, original, node))
    }
}

#[tokio::test]
async fn a_clone_deletes_nothing_of_an_upload_that_the_other_has_just_acknowledged() -> Result<()> {
    let (mut clones, bytes) = (Clones::start().await?, noise(2, MIB));
    clones.on_the_original(async |node| push(node, "new.bin", &bytes).await).await?;
    let ([_, clone], packs) = (&clones.nodes, clones.cell.packs());
    refused(clone.operator.run(COLLECT).await, DIVERGED)?;
    ensure!(clones.cell.packs() == packs);

    let (_cell, _site, node) = clones.keep_the_original().await?;
    ensure_file(&node, "new.bin", &bytes).await
}

/// The upload writes no object, so only its notice can show it.
#[tokio::test]
async fn a_clone_sweeps_no_chunk_that_the_other_has_just_reused() -> Result<()> {
    let (mut clones, bytes) = (Clones::start().await?, noise(1, MIB));
    for node in &clones.nodes {
        model_at(node).purge(&clones.old).await?;
    }
    let packs = clones.cell.packs();
    clones.on_the_original(async |node| push(node, "again.bin", &bytes).await).await?;
    let [_, clone] = &clones.nodes;
    ensure!(clones.cell.packs() == packs, "the upload was not deduplicated");
    refused(clone.operator.run(COLLECT).await, DIVERGED)?;
    ensure!(clones.cell.packs() == packs);

    let (_cell, _site, node) = clones.keep_the_original().await?;
    ensure_file(&node, "again.bin", &bytes).await
}

#[tokio::test]
async fn a_clone_acknowledges_no_upload_once_the_other_has_collected() -> Result<()> {
    let mut clones = Clones::start().await?;
    model_at(&clones.nodes[0]).purge(&clones.old).await?;
    clones.on_the_original(async |node| node.operator.run(COLLECT).await).await?;
    let [_, clone] = &clones.nodes;
    // The clone's records still say that it has all these chunks.
    ensure!(push(clone, "again.bin", &noise(1, MIB)).await.is_err(), "it was acknowledged");
    clones.keep_the_original().await.map(drop)
}

#[tokio::test]
async fn a_clone_acknowledges_no_shard_once_the_other_has_collected() -> Result<()> {
    let mut clones = Clones::start().await?;
    model_at(&clones.nodes[0]).purge(&clones.old).await?;
    clones.on_the_original(async |node| node.operator.run(COLLECT).await).await?;
    let (model, content) = (model_at(&clones.nodes[1]), Content::from(noise(2, MIB)));
    let sent = model.upload(Protocol::Xet, "main", &content.pointer().await, &content).await;
    ensure!(sent.is_err(), "it was acknowledged");
    clones.keep_the_original().await.map(drop)
}

#[tokio::test]
async fn the_files_of_a_shard_share_one_notice() -> Result<()> {
    let (cell, folder) = (S3::start().await?, tempfile::tempdir()?);
    let site = Site::new(&[&cell])?;
    let node = site.start().await?;
    push(&node, "first.bin", &noise(0, MIB)).await?;
    for seed in 1..=400 {
        fs::write(folder.path().join(format!("{seed}.bin")), noise(seed, 3000))?;
    }
    let is_notice = |it: &lab_s3::Request| it.verb == Verb::Put && it.key.contains("/notices/");
    let notices = || cell.requests().iter().filter(|(it, _)| is_notice(it)).count();
    let (before, cache) = (notices(), tempfile::tempdir()?);
    let mut push = node.operator.command(&["push", "ada/engine", "--streams=1"])?;
    push.arg(folder.path()).env("XDG_CACHE_HOME", cache.path());
    let pushed =
        push.env("TESSERA_URL", &node.url).env("TESSERA_TOKEN", ADMIN_TOKEN).output().await?;
    ensure!(pushed.status.success(), "{pushed:?}");
    ensure!((1..=2).contains(&(notices() - before)), "{} notices", notices() - before);
    ensure_file(&node, "400.bin", &noise(400, 3000)).await
}

#[tokio::test]
async fn two_clones_that_upload_nothing_stop_each_other_through_their_checkpoints() -> Result<()> {
    Clones::start().await?.keep_the_original().await.map(drop)
}

/// The file in which a directory of objects keeps the store's latest checkpoint.
pub(crate) fn checkpoint_file(site: &Site) -> std::path::PathBuf {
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
async fn a_backup_that_a_damaged_checkpoint_stops_says_what_to_remove() -> Result<()> {
    let cell = S3::start().await?;
    let site = Site::new(&[&cell])?;
    let mut node = site.start().await?;
    push(&node, "file.bin", &noise(1, MIB)).await?;
    let find =
        || cell.edit(|all| all.keys().find(|it| it.starts_with("markers/progress/")).cloned());
    eventually("a checkpoint", async || Ok(find().is_some())).await?;
    node.process.kill();
    let checkpoint = find().context("it has gone")?;
    // A write that the node sent before it died must not mend it.
    cell.misbehave(|it| {
        (it.verb == Verb::Put && it.key.contains("progress")).then_some(Fault::Hold)
    });
    cell.edit(|all| all.insert(checkpoint, "damaged".into()));
    refused(site.back_up().await, "remove the objects markers/progress/").map(drop)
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

#[tokio::test]
async fn old_metadata_that_no_checkpoint_shows_deletes_no_newer_object() -> Result<()> {
    let site = Site::new(&[])?;
    push(&site.start().await?, "old.bin", &noise(1, MIB)).await?;
    let old = site.copy(&[])?;
    push(&site.start().await?, "new.bin", &noise(2, MIB)).await?;
    site.go_back_to(&old)?;
    fs::remove_file(checkpoint_file(&site)).ok();
    fs::remove_dir_all(site.path("objects/markers/imprints")).ok();

    let node = site.start().await?;
    let objects = node.objects()?;
    refused(node.operator.run(COLLECT).await, "newer than the metadata")?;
    ensure!(node.objects()? == objects);
    Ok(())
}

#[tokio::test]
async fn a_collection_leaves_one_notice_although_no_checkpoint_can_be_written() -> Result<()> {
    let cell = S3::start().await?;
    let site = Site::new(&[&cell])?;
    let node = site.start().await?;
    cell.misbehave(|it| {
        (it.verb == Verb::Put && it.key.starts_with("markers/progress/")).then_some(Fault::Hold)
    });
    for seed in 0..8 {
        push(&node, "file.bin", &noise(seed, MIB)).await?;
    }
    node.operator.run(COLLECT).await?;
    let notices = cell.edit(|all| all.keys().filter(|key| key.contains("/notices/")).count());
    ensure!(notices == 1, "{notices} notices are left");
    Ok(())
}
