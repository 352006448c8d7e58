//! What an operator sees while an etcd group has no majority, and how it ends.

use anyhow::{Result, ensure};
use lab_cluster::{ADMIN_TOKEN, Cluster, Options};
use lab_driver::{Client, Protocol};
use lab_s3::S3;
use lab_scenarios::files::{MIB, noise};
use lab_scenarios::{ensure_file, eventually};

use crate::{MEMBERS, ONE_ETCD_GROUP, node_on, until_health_says};

/// Runbook: TesseraMetadataFailing
#[tokio::test]
async fn the_status_counts_the_partitions_that_are_down_until_their_members_are_back() -> Result<()>
{
    let (cluster, cell) =
        (Cluster::temporary(ONE_ETCD_GROUP, Options::default()).await?, S3::start().await?);
    let (node, _config) = node_on(&cluster, &cell).await?;
    let (model, bytes) = (Client::new(&node.url).token(ADMIN_TOKEN).model("ada/m"), noise(1, MIB));
    model.create(false).await?;
    model.push(Protocol::WholeFile, "main", "a.bin", &bytes[..]).await?;

    for member in &MEMBERS[..2] {
        cluster.kill(member).await?;
    }
    until_health_says(&node, "8 of 8 partitions").await?;
    let status = node.operator.command(&["status"])?.output().await?;
    ensure!(format!("{status:?}").contains("8 of 8 partitions"), "{status:?}");

    // The laboratory starts each member with `tessera etcd run`.
    tokio::try_join!(cluster.start(MEMBERS[0]), cluster.start(MEMBERS[1]))?;
    let health = format!("{}/health/cluster", node.operator.admin_url);
    let is_healthy = async || Ok(reqwest::get(&health).await?.status() == 200);
    eventually("the store is healthy", is_healthy).await?;
    ensure_file(&model, "main", "a.bin", &bytes).await
}
