//! Gives a store the records that release 020d30f wrote for a purge before the switch.
//!
//! No request writes them now. The stored fixture of that release has a few, and this puts them
//! wherever a scenario needs one.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use lab_cluster::Node;
use lab_driver::Repository;
use serde::{Deserialize, Serialize};
use tessera_catalog::{BlobId, Catalog, CommitId, EarlyPurge};
use tessera_chunking::Sha256;
use tessera_metadata::{Key, Metadata, Record, SqliteEngine};
use tessera_objects::Objects;
use tessera_store::{RepositoryId, Store};

#[derive(Serialize, Deserialize)]
struct PurgedIn(Vec<RepositoryId>);

impl Record for PurgedIn {
    const TABLE: &'static str = "migration-purged-in";
}

#[derive(Serialize, Deserialize)]
struct PurgedHash;

impl Record for PurgedHash {
    const TABLE: &'static str = "migration-purged-hash";
    const REPEATABLE: bool = true;
}

#[derive(Serialize, Deserialize)]
struct ExpectedReturn(
    String,
    Option<CommitId>,
    Option<Sha256>,
    String,
    BlobId,
    Sha256,
    Option<CommitId>,
);

impl Record for ExpectedReturn {
    const TABLE: &'static str = "expected-return";
}

/// Purges one file of a repository that has not switched.
pub async fn purge_as_of_old(node: &Node, model: &Repository, sha256: &str) -> Result<()> {
    purge_all_as_of_old(node, model, &[sha256.to_owned()]).await
}

/// The same for many.
pub async fn purge_all_as_of_old(node: &Node, model: &Repository, files: &[String]) -> Result<()> {
    // Like a purge, this makes the name's record agree with the legacy hub.
    model.large_files().await?;
    let (store, ours) = open(node, model).await?;
    let metadata = store.metadata();
    ensure!(!ours.authority.is_switched(), "it can be purged by a request");

    let mut early = EarlyPurge(None);
    if node.operator.json(&["migrate", "status"]).await?["phase"] == "not_started" {
        let refs = model.refs().await?;
        let refs = ["branches", "tags"].iter().filter_map(|kind| refs[kind].as_array()).flatten();
        let heads = refs.filter_map(|it| it["targetCommit"].as_str()).map(str::parse);
        early.0 = Some(heads.collect::<Result<_, _>>()?);
    }
    let files: Vec<Sha256> = files.iter().map(|it| it.parse()).collect::<Result<_, _>>()?;
    let legacy_id = Sha256::of(ours.authority.legacy_id().context("no legacy id")?.as_bytes());
    store.purge(ours.id, &files).await?;
    let notes = files.iter().map(async |file| {
        metadata.put(&key_of(metadata, file), &PurgedHash).await?;
        metadata.put(&EarlyPurge::key(ours.id, file), &early).await?;
        metadata.put(&key_of(metadata, &legacy_id).with(file.0), &PurgedIn(vec![ours.id])).await
    });
    futures::future::try_join_all(notes).await?;
    // A gateway trusts for so long what it has read.
    tokio::time::sleep(Duration::from_secs(1)).await;
    Ok(())
}

/// Leaves the note of a commit that carries a purged file, as a gateway did that then died.
pub async fn expect_return_as_of_old(node: &Node, model: &Repository, file: &[u8]) -> Result<()> {
    let ((store, ours), sha256) = (open(node, model).await?, Sha256::of(file));
    let mark = CommitId::random();
    let note = ExpectedReturn(
        "main".into(),
        None,
        None,
        "copy".into(),
        BlobId::of(file),
        sha256,
        Some(mark),
    );
    Ok(store.metadata().put(&ours.id.key().with(mark.0).with(sha256.0), &note).await?)
}

async fn open(node: &Node, model: &Repository) -> Result<(Store, tessera_catalog::Repository)> {
    let engine = SqliteEngine::open(node.data().join("metadata.sqlite"))?;
    let metadata = Metadata::open(Arc::new(engine), 16).await?.0;
    let store = Store::new(metadata, Objects::in_memory(), Default::default());
    let ours = Catalog::new(store.clone()).lookup(&model.id().parse()?).await?;
    Ok((store, ours.context("no record")?))
}

fn key_of<R: Record>(metadata: &Metadata, hash: &Sha256) -> Key<R> {
    Key::new(metadata.partition_of(&hash.0)).with(hash.0)
}
