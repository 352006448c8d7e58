//! The encrypted copies of legacy tokens: what else they serve for, and when they go.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use lab_driver::Content;
use lab_scenarios::eventually;
use serde::{Deserialize, Serialize};
use tessera_accounts::{SealedToken, Signer, TokenId};
use tessera_chunking::Sha256;
use tessera_metadata::{Key, Metadata, Record, SqliteEngine};
use tessera_runtime::Timestamp;
use tessera_store::RepositoryId;

use crate::attachment::restart_with;
use crate::rights::{ensure_readable, secret};
use crate::world::{Setup, World, weights};

/// Stands for a kept token, of which these tests read nothing.
#[derive(Serialize, Deserialize)]
struct Kept;

impl Record for Kept {
    const TABLE: &'static str = "migration-untried-token";
}

pub(crate) async fn metadata_of(world: &World) -> Result<Metadata> {
    metadata_at(&world.gateway).await
}

pub(crate) async fn metadata_at(node: &lab_cluster::Node) -> Result<Metadata> {
    let engine = SqliteEngine::open(node.data().join("metadata.sqlite"))?;
    Ok(Metadata::open(Arc::new(engine), 16).await?.0)
}

/// The same upload URL as version 0.1 would have signed it, without the token's text.
fn as_of_old(signer: &Signer, url: &str) -> Result<String> {
    let (base, ticket) = url.rsplit_once('/').context("no ticket")?;
    let (ticket, _): ((RepositoryId, TokenId, Sha256, u64), SealedToken) =
        signer.verify("upload", ticket)?;
    let expires = Timestamp::now() + Duration::from_secs(3600);
    Ok(format!("{base}/{}", signer.sign("upload", &ticket, expires)))
}

#[tokio::test]
async fn an_upload_url_of_version_0_1_works_or_else_can_be_retried() -> Result<()> {
    let mut world =
        World::with(Setup { nodes: &["--legacy-token-lifetime=1h"], ..Setup::default() }).await?;
    secret(&world, "ada/one").await?;
    let metadata = metadata_of(&world).await?;
    let pointer = Content::from(weights(1)).pointer().await;
    let actions = world.model("ada/one").batch_upload(&pointer).await?.context("not asked for")?;
    let url = as_of_old(&Signer::open(&metadata).await?, actions.upload_url())?;
    let http = reqwest::Client::builder().tls_certs_only([]).no_proxy().build()?;

    // An upgrade is a restart, at which the node forgets the hub's yes.
    world.gateway.process.restart().await?;
    assert_eq!(http.put(&url).body(weights(1)).send().await?.status(), 200);
    for partition in metadata.partitions() {
        metadata.delete_all(Key::<Kept>::new(partition)).await?;
    }
    world.gateway.process.restart().await?;
    assert_eq!(http.put(&url).body(weights(1)).send().await?.status(), 503);
    Ok(())
}

#[tokio::test]
async fn they_outlast_verify_and_are_deleted_once_a_node_goes_without_the_hub() -> Result<()> {
    let mut world = World::start().await?;
    secret(&world, "ada/one").await?;
    let metadata = metadata_of(&world).await?;
    let is_any_kept = async || {
        let scan = async |each| metadata.scan(&Key::<Kept>::new(each), None, 1).await;
        let found = futures::future::try_join_all(metadata.partitions().map(scan)).await?;
        anyhow::Ok(found.iter().any(|page| !page.is_empty()))
    };
    world.switch_all().await?;
    world.turn_off().await?;
    ensure!(is_any_kept().await?, "a second verify could not ask about them");
    restart_with(&mut world.gateway, None).await?;
    eventually("they are deleted", async || Ok(!is_any_kept().await?)).await?;
    ensure_readable(&world.model("ada/one")).await
}
