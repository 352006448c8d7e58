//! The operator's commands, given while any node may be dead or frozen.

use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use lab_cluster::{ADMIN_TOKEN, Operator};
use serde_json::Value;
use tokio::time::{sleep, timeout};

use crate::stage::Stage;

/// For one command, at a node that may be frozen.
const COMMAND_PATIENCE: Duration = Duration::from_secs(5);
/// For all the copying that a change calls for.
pub(super) const COPYING_PATIENCE: Duration = Duration::from_secs(180);
const PAUSE: Duration = Duration::from_millis(200);

/// Repeats `tessera COMMAND` until it succeeds, and its answer `is_done`. Returns that answer.
pub(super) async fn until(
    stage: &Stage,
    command: &[&str],
    is_done: impl Fn(&Value) -> bool,
) -> Result<Value> {
    let mut last = Err(anyhow!("it was not tried"));
    let repeat = async {
        while !last.as_ref().is_ok_and(&is_done) {
            sleep(PAUSE).await;
            last = try_each_node(stage, command).await;
        }
    };
    let outcome = timeout(COPYING_PATIENCE, repeat).await;
    outcome.with_context(|| format!("`tessera {}` ended at {last:?}", command.join(" ")))?;
    last
}

pub(super) async fn try_each_node(stage: &Stage, command: &[&str]) -> Result<Value> {
    let mut failure = anyhow!("no node answered");
    for admin_url in stage.admin_urls.iter().cloned() {
        let operator = Operator { admin_url, token: ADMIN_TOKEN.into() };
        match timeout(COMMAND_PATIENCE, operator.json(command)).await {
            Ok(Ok(answer)) => return Ok(answer),
            Ok(Err(error)) => failure = error,
            Err(_) => {}
        }
    }
    Err(failure)
}
