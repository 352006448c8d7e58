//! The main job's pulls from nginx's memory, which shows what the machine and the load generator allow.

use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use lab_cluster::{Process, free_address};
use lab_data::{Checkpoint, Recipe};
use tokio::time::Instant;

use super::estate::Estate;
use super::load::{REFERENCE_FILE, Share, Substitute, play_reference};
use super::operate::watch;
use super::preference::Preference;
use super::record::Record;
use super::workload::Workload;
use crate::processes::Processes;

/// The file that nginx serves. It is longer than any checkpoint.
pub(super) fn reference() -> Checkpoint {
    Recipe::new(0, 210_000_000).build()
}

/// Starts nginx with the reference file in the kernel's cache, and a process for each core.
pub(super) async fn nginx(folder: &Path, address: SocketAddr) -> Result<Vec<Process>> {
    let file = std::fs::File::create(folder.join(REFERENCE_FILE))?;
    reference().write_to(&file)?;
    file.sync_all()?;
    crate::nginx::start(folder, address, std::thread::available_parallelism()?.get()).await
}

/// One run on this machine.
pub(super) async fn run(mut workload: Workload, time_to_plan: Duration) -> Result<Record> {
    let (estate, folder, address) = (Estate::of(&workload), tempfile::tempdir()?, free_address()?);
    workload.shape.pulls_only = true;
    let workers = nginx(folder.path(), address).await?;
    let daemons = Processes(workers.iter().map(|it| ("nginx".into(), it.pid())).collect());
    let (urls, file) = ([format!("http://{address}")], Arc::new(reference()));
    let (servers, anywhere) = ((&urls[..], Substitute::WebServer, &file), Preference::default());
    let start = Instant::now() + time_to_plan;
    let (played, watched) = tokio::join!(
        play_reference(workload, &estate, servers, (Share::ALL, &anywhere), start),
        watch(workload, &daemons, start),
    );
    played?.merge(watched)
}
