//! The encrypted copies of legacy tokens: when they go.

use std::sync::Arc;

use anyhow::{Result, ensure};
use lab_scenarios::eventually;
use serde::{Deserialize, Serialize};
use tessera_metadata::{Key, Metadata, Record, SqliteEngine};

use crate::attachment::restart_with;
use crate::rights::{ensure_readable, secret};
use crate::world::World;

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
