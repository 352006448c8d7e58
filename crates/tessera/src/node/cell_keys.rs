//! Reads the cells' keys from the configuration file again, so that they can change without a restart.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tessera_objects::S3Bucket;
use tokio::time::sleep;

use crate::settings::{Settings, file};

const INTERVAL: Duration = Duration::from_secs(2);

pub(super) async fn keep_reloading(settings: Settings, buckets: BTreeMap<usize, Arc<S3Bucket>>) {
    let mut last_problem = None;
    loop {
        sleep(INTERVAL).await;
        let problem = reload(&settings, &buckets).err().map(|error| format!("{error:#}"));
        if let Some(problem) = problem.as_ref().filter(|_| problem != last_problem) {
            tracing::error!("keeping the cells' old keys: {problem}");
        }
        last_problem = problem;
    }
}

fn reload(settings: &Settings, buckets: &BTreeMap<usize, Arc<S3Bucket>>) -> Result<()> {
    let cells = file::cells(settings)?;
    for (cell, settings) in cells.iter().enumerate().filter(|(_, settings)| settings.is_bucket()) {
        if buckets.get(&cell).map(|bucket| bucket.reload_keys(settings)).transpose()? == Some(true)
        {
            tracing::info!(cell, "reloaded a cell's keys");
        }
    }
    Ok(())
}
