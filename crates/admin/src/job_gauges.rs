//! How the store's latest collection and backup ended, and how its own disks are, as metrics.
//!
//! Any node may do the next one, so these come from the records and never from a node's own runs.

use std::time::Duration;

use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use tessera_collector::BackupStatus;
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout};

use crate::Admin;
use crate::disk_gauges::DiskGauges;

/// A scrape matters most while the metadata store is down. It then shows what was last read.
const PATIENCE: Duration = Duration::from_secs(1);
/// However often a node is scraped, it leaves this long between two looks.
const REST: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct JobGauges {
    held_back_bytes: Gauge,
    newest_backup: Gauge,
    disks: DiskGauges,
    looked_at: Mutex<Option<Instant>>,
}

impl JobGauges {
    pub(crate) fn new(registry: &mut Registry) -> Self {
        let new = Self { disks: DiskGauges::new(registry), ..Self::default() };
        let help = "Garbage that the store's last collection left because of its cap";
        registry.register("gc_held_back_bytes", help, new.held_back_bytes.clone());
        let help = "When the store's newest scheduled backup began, or 0 if there is none";
        registry.register("backup_newest_timestamp_seconds", help, new.newest_backup.clone());
        new
    }
}

#[tessera_runtime::boxed]
impl Admin {
    pub(crate) async fn update_job_gauges(&self) {
        let gauges = &self.0.job_gauges;
        let mut looked_at = gauges.looked_at.lock().await;
        if looked_at.is_some_and(|at| at.elapsed() < REST) {
            return;
        }
        let disks = async { if self.is_spokesman() { self.own_disks().await } else { Ok(None) } };
        let (run, backups, disks) = tokio::join!(
            timeout(PATIENCE, self.collector.last_run()),
            timeout(PATIENCE, BackupStatus::read(self.store.metadata())),
            timeout(PATIENCE, disks)
        );
        if let Ok(Ok(disks)) = disks {
            gauges.disks.show(disks.as_ref());
        }
        if let Ok(Ok(run)) = run {
            gauges.held_back_bytes.set(run.map_or(0, |run| run.report.held_back_bytes as i64));
        }
        if let Ok(Ok(BackupStatus { newest, .. })) = backups {
            gauges.newest_backup.set(newest.map_or(0, |backup| backup.date.0 as i64 / 1000));
        }
        *looked_at = Some(Instant::now());
    }
}
