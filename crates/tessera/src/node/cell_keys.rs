//! Reads the cells' keys from the configuration file again, so that they can change without a restart.

use std::time::Duration;

use anyhow::{Context, Result};
use tessera_objects::{Cell, NoDeleting, Objects};
use tokio::time::sleep;

use crate::settings::{Settings, file};

const INTERVAL: Duration = Duration::from_secs(2);

pub(super) async fn keep_reloading(settings: Settings, objects: Objects<NoDeleting>) {
    let mut last_problem = None;
    loop {
        sleep(INTERVAL).await;
        let problem = reload(&settings, &objects).err().map(|error| format!("{error:#}"));
        if let Some(problem) = problem.as_ref().filter(|_| problem != last_problem) {
            tracing::error!("keeping the cells' old keys: {problem}");
        }
        last_problem = problem;
    }
}

fn reload(settings: &Settings, objects: &Objects<NoDeleting>) -> Result<()> {
    let mut outcome = Ok(());
    for (Cell(cell), change) in objects.reload_keys(&file::cells(settings)?) {
        match change {
            Ok(()) => tracing::info!(cell, "reloaded a cell's keys"),
            refused => outcome = refused.with_context(|| format!("cell {cell}")),
        }
    }
    outcome
}
