//! Reads the cells' keys from the configuration file again, so that they can change without a restart.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tessera_objects::{S3Bucket, S3Settings};
use tokio::time::sleep;

use crate::settings::file;

const INTERVAL: Duration = Duration::from_secs(2);

pub(super) async fn keep_reloading(config: PathBuf, buckets: BTreeMap<usize, Arc<S3Bucket>>) {
    let mut last_problem = None;
    loop {
        sleep(INTERVAL).await;
        let problem = reload(&config, &buckets).err().map(|error| format!("{error:#}"));
        if let Some(problem) = problem.as_ref().filter(|_| problem != last_problem) {
            tracing::error!("keeping the cells' old keys: {problem}");
        }
        last_problem = problem;
    }
}

fn reload(config: &Path, buckets: &BTreeMap<usize, Arc<S3Bucket>>) -> Result<()> {
    let cells: Vec<S3Settings> = file::section(Some(config), "cells")?.unwrap_or_default();
    for (cell, settings) in cells.iter().enumerate().filter(|(_, settings)| !settings.retired) {
        if buckets.get(&cell).map(|bucket| bucket.reload_keys(settings)).transpose()? == Some(true)
        {
            tracing::info!(cell, "reloaded a cell's keys");
        }
    }
    Ok(())
}
