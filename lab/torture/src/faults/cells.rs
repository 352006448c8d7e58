//! What befalls a whole cell.

use std::time::Duration;

use anyhow::{Context, Result};
use lab_cluster::{ADMIN_TOKEN, Cluster, Operator};
use serde_json::Value;
use tokio::time::{sleep, timeout};

use crate::stage::{Member, Role, Stage};

/// For one command, at a node that may be frozen.
const COMMAND_PATIENCE: Duration = Duration::from_secs(5);
/// For all the copying that a change calls for.
const COPYING_PATIENCE: Duration = Duration::from_secs(180);
/// By then every node has heard of a change, and has finished the packs that it was writing.
const SETTLING: Duration = Duration::from_secs(10);
const PAUSE: Duration = Duration::from_millis(200);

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
        try_each_node(stage, &["drain", &cell.to_string(), "--no-wait"]).await;
        sleep(length).await;
        until(stage, &["activate", &cell.to_string()], |_| true).await?;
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
    until(stage, &["weight", number, "0"], |_| true).await?;
    sleep(SETTLING).await;
    until(stage, &["list"], |cells| cells["copies"] == 2 && cells["one_copy_bytes"] == 0).await?;
    stage.destroy(&victims).await?;
    let is_repaired = |cells: &Value| {
        cells["cells"][cell]["lost"] == true && cells["cell_bytes"][cell].as_u64().unwrap_or(0) == 0
    };
    until(stage, &["list"], is_repaired).await?;
    until(stage, &["retire", number, "--no-wait"], |it| it["cells"][cell]["state"] == "retired")
        .await
}

/// Repeats `tessera cell ORDER` until it succeeds, and its answer `is_done`.
async fn until(stage: &Stage, order: &[&str], is_done: impl Fn(&Value) -> bool) -> Result<()> {
    let mut last = None;
    let repeat = async {
        while !last.as_ref().is_some_and(&is_done) {
            sleep(PAUSE).await;
            last = try_each_node(stage, order).await;
        }
    };
    let outcome = timeout(COPYING_PATIENCE, repeat).await;
    outcome.with_context(|| format!("`tessera cell {}` ended at {last:?}", order.join(" ")))
}

async fn try_each_node(stage: &Stage, order: &[&str]) -> Option<Value> {
    for admin_url in stage.admin_urls.iter().cloned() {
        let (operator, command) =
            (Operator { admin_url, token: ADMIN_TOKEN.into() }, [&["cell"], order].concat());
        if let Ok(Ok(cells)) = timeout(COMMAND_PATIENCE, operator.json(&command)).await {
            return Some(cells);
        }
    }
    None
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
