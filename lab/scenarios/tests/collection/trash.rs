//! What was replaced, or looks stray, waits in the trash, and a check can take it out again.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use lab_cluster::{Node, NodeOptions};
use lab_driver::{Protocol, Repository};
use lab_scenarios::ensure_file;
use lab_scenarios::files::{MIB, noise};
use serde_json::Value;
use tessera_metadata::{Key, Metadata, SqliteEngine};
use tessera_store::PackRecord;

use crate::{PATH, Site, ensure_caught, flip_bit, push_scattered};

const ONLY_COPY_DELETED: &str = "the only sound copy was deleted";

async fn collect_with_grace(site: &Site, grace: &str) -> Result<Value> {
    site.node.operator.json(&["gc", "run", "--grace", grace]).await
}

/// A file whose pack has just been compacted, and that pack's old and new objects.
async fn compacted(site: &mut Site) -> Result<(Repository, Vec<u8>, PathBuf, PathBuf)> {
    let bytes = noise(1, 4 * MIB);
    let (model, pointer) = site.model_with("model", &bytes).await?;
    let old = site.only_object()?;
    model.push(Protocol::WholeFile, "main", PATH, &bytes[..2 * MIB]).await?;
    model.purge(&pointer.sha256).await?;
    collect_with_grace(site, "1d").await?;

    // A grace of a millisecond is over for the condemned chunks, and would soon be for the trash.
    // So the node is stopped once the record has moved.
    let before = site.node.objects()?;
    let gate = site.node.gates.close("gc-before-delete")?;
    tokio::select! {
        report = collect_with_grace(site, "1ms") => panic!("{report:?}"),
        reached = gate.reached() => reached?,
    }
    let new = site.node.objects()?.into_iter().find(|object| !before.contains(object));
    site.node.process.kill();
    gate.open();
    site.node.process.restart().await?;
    Ok((model, bytes[..2 * MIB].to_vec(), old, new.context("nothing was compacted")?.0))
}

#[tokio::test]
async fn a_replaced_object_waits_out_the_grace() -> Result<()> {
    let mut site = Site::start().await?;
    let (model, bytes, old, _) = compacted(&mut site).await?;
    let report = collect_with_grace(&site, "1d").await?;
    assert_eq!(report["trash_bytes"], fs::metadata(&old)?.len());
    assert_eq!(report["strays"], 0);

    let report = site.collect().await?;
    ensure!(report["trash_bytes"] == 0 && !fs::exists(&old)?, "{report}");
    ensure_file(&model, "main", PATH, &bytes).await
}

/// The new object of a compacted pack is lost or rots, and a collection with no grace follows.
async fn harm_the_replacement(is_lost: bool, options: NodeOptions) -> Result<()> {
    let mut site = Site::with(options).await?;
    let (model, bytes, old, new) = compacted(&mut site).await?;
    match is_lost {
        true => fs::remove_file(&new)?,
        false => flip_bit(&new, 50)?,
    }
    site.collect().await?;
    ensure!(fs::exists(&old)?, ONLY_COPY_DELETED);

    let command: &[_] = if is_lost { &["check"] } else { &["check", "--read-data"] };
    assert_eq!(site.node.operator.json(command).await?["recovered_packs"], 1);
    ensure_file(&model, "main", PATH, &bytes).await?;
    assert_eq!(site.collect().await?["trash_bytes"], 0);
    site.check().await
}

#[tokio::test]
async fn the_trash_outlasts_any_grace_while_its_replacement_is_lost_or_damaged() -> Result<()> {
    harm_the_replacement(true, Node::options()).await?;
    harm_the_replacement(false, Node::options()).await?;
    let planted = Node::options().plant("BUG_DELETE_UNREAD");
    ensure_caught(harm_the_replacement(false, planted).await, ONLY_COPY_DELETED)
}

#[tokio::test]
async fn an_object_that_was_stored_again_waits_out_the_grace() -> Result<()> {
    let site = Site::start().await?;
    let bytes = noise(1, MIB);
    let (model, _) = site.model_with("model", &bytes).await?;
    let old = site.only_object()?;
    flip_bit(&old, 50)?;
    model.push(Protocol::WholeFile, "main", PATH, &bytes[..]).await?;
    assert_eq!(collect_with_grace(&site, "1d").await?["trash_bytes"], fs::metadata(&old)?.len());
    site.collect().await?;
    assert_ne!(site.only_object()?, old);
    site.check().await
}

#[tokio::test]
async fn a_stray_waits_out_the_grace() -> Result<()> {
    let site = Site::start().await?;
    site.model_with("model", &noise(1, MIB)).await?;
    let object = site.only_object()?;
    let mut name = object.clone().into_os_string();
    name.push("0");
    let bytes = fs::copy(&object, &name)?;

    for strays in [1, 0] {
        let report = collect_with_grace(&site, "1d").await?;
        assert_eq!((&report["strays"], &report["trash_bytes"]), (&strays.into(), &bytes.into()));
    }
    assert_eq!(site.collect().await?["freed_bytes"], bytes);
    assert_eq!(site.only_object()?, object);
    Ok(())
}

/// Removes every pack record, as the next mistake in a restore or in an engine might.
async fn lose_pack_records(site: &Site) -> Result<()> {
    let engine = SqliteEngine::open(site.node.data().join("metadata.sqlite"))?;
    let metadata = Metadata::new(std::sync::Arc::new(engine), 16);
    for partition in metadata.partitions() {
        metadata.delete_all(Key::<PackRecord>::new(partition)).await?;
    }
    Ok(())
}

/// A file's packs lose their records, and a collection with no grace follows.
async fn make_strays_of_a_file(has_manifest: bool, options: NodeOptions) -> Result<()> {
    let mut site = Site::with(options).await?;
    let (model, mut bytes) = (site.model("model").await?, noise(1, MIB));
    match has_manifest {
        true => bytes = push_scattered(&model, 1).await?.1,
        false => drop(model.push(Protocol::WholeFile, "main", PATH, &bytes[..]).await?),
    }
    let before = site.node.objects()?;
    lose_pack_records(&site).await?;
    site.exit_code(&["gc", "run", "--grace", "0s"]).await?;
    ensure!(site.node.objects()? == before, ONLY_COPY_DELETED);

    assert_eq!(site.node.operator.json(&["check"]).await?["recovered_packs"], before.len());
    site.collect().await?;
    assert_eq!(site.node.objects()?.len(), before.len());
    site.node.process.restart().await?;
    ensure_file(&model, "main", PATH, &bytes).await
}

#[tokio::test]
async fn a_stray_that_a_file_needs_is_never_deleted_and_a_check_links_it_again() -> Result<()> {
    make_strays_of_a_file(false, Node::options()).await?;
    make_strays_of_a_file(true, Node::options()).await?;
    let planted = Node::options().plant("BUG_TRASH_IGNORES_MARKS");
    ensure_caught(make_strays_of_a_file(false, planted).await, ONLY_COPY_DELETED)
}
