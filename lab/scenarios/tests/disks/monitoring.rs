//! What the status and the metrics show of own disks, as the runbooks go by them.

use anyhow::{Result, ensure};
use lab_cluster::{DiskServers, Node};
use lab_scenarios::eventually;

use super::cells::{NO_CACHE, ensure_files, model_at, push};

async fn until(node: &Node, metric: &str, is_right: impl Fn(u64) -> bool) -> Result<()> {
    eventually(metric, async || Ok(is_right(node.operator.counter(metric).await?))).await
}

/// Runbook: TesseraDisksShort
/// Runbook: TesseraDisksEndangered
#[tokio::test]
async fn lost_machines_show_until_others_have_taken_their_place() -> Result<()> {
    let mut disks = DiskServers::start(4).await?;
    let node = disks.node().args(NO_CACHE).args(&["--repair-after", "3s"]).start().await?;
    model_at(&node).create(false).await?;
    push(&model_at(&node), 0).await?;
    until(&node, "tessera_disks_up", |it| it == 4).await?;
    until(&node, "tessera_disks_missing_places", |it| it == 0).await?;
    let status = node.operator.run(&["status"]).await?;
    ensure!(status.contains("4 of 4 up") && status.contains("none is short"), "{status}");

    disks.servers[..3].iter_mut().for_each(|it| it.kill());
    until(&node, "tessera_disks_endangered_volumes", |it| it > 0).await?;
    until(&node, "tessera_disks_missing_places", |it| it >= 2).await?;
    ensure!(node.operator.run(&["status"]).await?.contains("SHORT OF COPIES"));
    ensure!(node.operator.run(&["disks", "list"]).await?.contains("TOO FEW"));
    ensure!(node.operator.status().await?["disks"]["short_of_copies"] != 0);

    for server in &mut disks.servers[..2] {
        server.restart().await?;
    }
    until(&node, "tessera_disks_endangered_volumes", |it| it == 0).await?;
    until(&node, "tessera_disks_short_volumes", |it| it == 0).await?;
    ensure!(node.operator.counter("tessera_disks_silent").await? == 1);
    node.operator.run(&["disks", "give-up", "disk-2"]).await?;
    until(&node, "tessera_disks_silent", |it| it == 0).await?;
    until(&node, "tessera_disks_missing_places", |it| it == 0).await?;
    ensure_files(&model_at(&node), 0..1).await
}

/// Runbook: TesseraDisksFilling
#[tokio::test]
async fn a_new_machine_adds_to_the_free_space() -> Result<()> {
    let mut disks = DiskServers::start(3).await?;
    let node = disks.node().start().await?;
    until(&node, "tessera_disks_up", |it| it == 3).await?;
    let size = node.operator.counter("tessera_disks_size_bytes").await?;
    ensure!((1..=size).contains(&node.operator.counter("tessera_disks_free_bytes").await?));
    disks.add().await?;
    until(&node, "tessera_disks_size_bytes", |it| it == size / 3 * 4).await
}
