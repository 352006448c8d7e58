//! What befalls a whole cell.

use std::time::Duration;

use anyhow::{Context, Result};
use lab_cluster::Cluster;
use serde_json::Value;
use tokio::time::sleep;

use super::orders::{try_each_node, until};
use crate::stage::{Member, Role, Stage};

/// By then every node has heard of a change, and has finished the packs that it was writing.
const SETTLING: Duration = Duration::from_secs(10);

/// Kills every S3 gateway of the cell that `member` is in, and starts them again after `length`.
pub(super) async fn black_out(stage: &Stage, member: &Member, length: Duration) -> Result<()> {
    let mut gateways = members(stage, cell_of(stage, member)?)?;
    gateways.retain(|it| it.role == Role::S3Gateway);
    stage.kill(&gateways).await?;
    sleep(length).await;
    stage.revive(&gateways).await
}

/// The store refuses this while it has no cell to spare.
pub(super) async fn drain(stage: &Stage, member: &Member, length: Duration) -> Result<()> {
    let cell = cell_of(stage, member)?;
    if !stage.is_destroyed(member) {
        try_each_node(stage, &["cell", "drain", &cell.to_string(), "--no-wait"]).await.ok();
        sleep(length).await;
        until(stage, &["cell", "activate", &cell.to_string()], |_| true).await?;
    }
    Ok(())
}

/// A pack with one copy is not promised to outlive its cell. So the cell first stops taking new ones.
pub(super) async fn destroy_last(stage: &Stage) -> Result<()> {
    let cell = cluster(stage)?.plan().cells() - 1;
    let (victims, number) = (members(stage, cell)?, &cell.to_string());
    if stage.is_destroyed(victims[0]) {
        return Ok(());
    }
    until(stage, &["cell", "weight", number, "0"], |_| true).await?;
    sleep(SETTLING).await;
    until(stage, &["cell", "list"], |cells| cells["copies"] == 2 && cells["one_copy_bytes"] == 0)
        .await?;
    stage.destroy(&victims).await?;
    let is_repaired = |cells: &Value| {
        cells["cells"][cell]["lost"] == true && cells["cell_bytes"][cell].as_u64().unwrap_or(0) == 0
    };
    until(stage, &["cell", "list"], is_repaired).await?;
    until(stage, &["cell", "retire", number, "--no-wait"], |it| {
        it["cells"][cell]["state"] == "retired"
    })
    .await
    .map(drop)
}

fn cluster(stage: &Stage) -> Result<&Cluster> {
    stage.cluster().context("the store is not a cluster")
}

fn cell_of(stage: &Stage, member: &Member) -> Result<usize> {
    let cluster = cluster(stage)?;
    let mut cells = 0..cluster.plan().cells();
    cells
        .find(|&cell| cluster.daemons_of_cell(cell).contains(&member.name))
        .context("it is in no cell")
}

pub(super) fn members(stage: &Stage, cell: usize) -> Result<Vec<&Member>> {
    let names = cluster(stage)?.daemons_of_cell(cell);
    Ok(stage.members.iter().filter(|member| names.contains(&member.name)).collect())
}
