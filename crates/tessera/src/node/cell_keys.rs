//! Reads the cells' keys from the configuration file again, so that they can change without a restart.

use std::time::Duration;

use anyhow::{Context, Result, anyhow};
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
    for section in file::cells(settings)?.iter().filter(|it| it.is_bucket()) {
        match objects.reload_keys(section) {
            Some((_, Ok(false))) => {}
            Some((Cell(cell), Ok(true))) => tracing::info!(cell, "reloaded a cell's keys"),
            Some((Cell(cell), Err(error))) => outcome = Err(error).context(format!("cell {cell}")),
            None => {
                outcome = outcome.and(Err(anyhow!(
                    "no open cell has the `bucket` and `endpoint` of the section for {}; restart the \
                     node before you revoke an old key",
                    section.bucket
                )));
            }
        }
    }
    outcome
}
