//! Purges as version 0.1 made them, which left nothing but a tombstone, in repositories that are renamed.

use std::sync::Arc;

use anyhow::Result;
use lab_driver::Protocol;
use lab_legacy_hub::Quirks;
use lab_scenarios::old_purges::purge_as_of_old;
use serde::{Deserialize, Serialize};
use tessera_metadata::{Key, Metadata, Record, SqliteEngine};

use crate::real_hub::{ID, Site, redirect};
use crate::world::{WEIGHTS, ensure_file, first_large_file, weights};

#[derive(Serialize, Deserialize)]
struct PurgedIn(Vec<[u8; 16]>);

impl Record for PurgedIn {
    const TABLE: &'static str = "migration-purged-in";
}

#[derive(Serialize, Deserialize)]
struct EarlyPurge;

impl Record for EarlyPurge {
    const TABLE: &'static str = "early-purge";
}

#[derive(Serialize, Deserialize)]
struct KnownAs;

impl Record for KnownAs {
    const TABLE: &'static str = "migration-known-as";
}

async fn purged_as_of_old() -> Result<(Site, Metadata)> {
    let (site, git) = Site::start(Quirks::real_hub()).await?;
    git.commit("main").date(1000).large(WEIGHTS, &weights(0)).make()?;
    purge_as_of_old(&site.node, &site.model, &first_large_file(&site.model).await?).await?;
    let engine = SqliteEngine::open(site.node.data().join("metadata.sqlite"))?;
    let metadata = Metadata::open(Arc::new(engine), 16).await?.0;
    forget_what_is_new(&metadata).await?;
    Ok((site, metadata))
}

async fn forget_what_is_new(metadata: &Metadata) -> Result<()> {
    for partition in metadata.partitions() {
        metadata.delete_all(Key::<PurgedIn>::new(partition)).await?;
        metadata.delete_all(Key::<EarlyPurge>::new(partition)).await?;
        metadata.delete_all(Key::<KnownAs>::new(partition)).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_purge_that_an_upload_has_ended_under_version_0_1_stays_ended() -> Result<()> {
    let (mut site, metadata) = purged_as_of_old().await?;
    site.hub.rename(ID, "ada/second")?;
    site.ada.model("ada/second").push(Protocol::WholeFile, "main", "again", weights(0)).await?;
    forget_what_is_new(&metadata).await?;
    site.hub.rename("ada/second", "ada/third")?;
    redirect(&site.ada, reqwest::Method::GET, &format!("/api/models/{ID}")).await?;
    site.before_and_after(async |site| {
        ensure_file(&site.ada.model("ada/third"), "main", "again", &weights(0)).await
    })
    .await
}
