//! Scheduled backups of the metadata into the cells, made by one worker at a time.
//!
//! Invariant: a backup is removed only in favour of later ones, each of which was read back whole
//! and is of a store that owned its cell and had lost no writes.
//!
//! A worker publishes its backup and then gives up the lease; its successor takes the lease and then
//! removes what is unpublished. So a worker that gave the lease up itself knows that its backup
//! stands, and only such a worker removes older ones.

mod archive;

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessera_jobs::{Lease, has_passed};
use tessera_metadata::{Error as MetadataError, Key, Metadata, Partition, Record, backup};
use tessera_runtime::{Timestamp, fault, random};
use tokio::time::sleep;

pub use self::archive::{Backup, BackupArchive, BackupId};
use crate::Result;

/// How long a node runs before it first looks, so that a start or an upgrade has settled.
const FIRST_LOOK: Duration = Duration::from_secs(600);
/// A lease lasts for one interval, within these bounds.
const SHORTEST_LEASE: Duration = Duration::from_secs(10);
const LONGEST_LEASE: Duration = Duration::from_secs(600);
const RETRY_AFTER: Duration = Duration::from_secs(3600);
const PIPE_BYTES: usize = 1 << 20;

/// When backups are made, and of what.
#[derive(Clone, Debug)]
pub struct BackupSettings {
    /// The time from one to the next. With zero, this worker makes none.
    pub interval: Duration,
    /// How many are kept.
    pub keep: usize,
    /// The tables to copy last, as [`backup::create`] explains.
    pub copied_last: Vec<&'static str>,
    /// The tables that whoever can read a cell must not see.
    pub left_out: Vec<&'static str>,
}

/// How scheduled backups are going.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct BackupStatus {
    /// The latest that succeeded.
    pub newest: Option<Backup>,
    /// Why the latest attempt failed, if it did.
    pub error: Option<String>,
}

/// The latest attempt. While it runs, this record is its worker's lease.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Attempt {
    number: u64,
    is_running: bool,
    written_at: Timestamp,
    status: BackupStatus,
}

impl Record for Attempt {
    const TABLE: &'static str = "backup-attempt";
}

impl Attempt {
    fn key() -> Key<Self> {
        Key::new(Partition(0))
    }

    /// How long it is until the next attempt, unless that is due.
    fn time_to_next(&self, interval: Duration) -> Option<Duration> {
        let pause = match (self.is_running, &self.status.error) {
            (true, _) => interval.clamp(SHORTEST_LEASE, LONGEST_LEASE),
            (false, Some(_)) => interval.min(RETRY_AFTER),
            (false, None) => interval,
        };
        (!has_passed(self.written_at, pause)).then(|| pause.saturating_sub(self.written_at.age()))
    }
}

impl BackupStatus {
    /// What the store has recorded.
    pub async fn read(metadata: &Metadata) -> Result<Self> {
        Ok(metadata.get(&Attempt::key()).await?.map(|it| it.value.status).unwrap_or_default())
    }
}

/// A worker's part in scheduled backups.
pub struct Backups {
    /// What is backed up.
    pub metadata: Metadata,
    /// Where to.
    pub archive: BackupArchive,
    /// When.
    pub settings: BackupSettings,
}

impl Backups {
    /// Makes backups until it is dropped. Between two, it asks the engines nothing.
    pub async fn keep_making(self) {
        let interval = self.settings.interval;
        let mut pause = interval.min(FIRST_LOOK);
        while !interval.is_zero() {
            // Every worker waits for the same moment, and one of them is enough.
            sleep(pause + pause.min(FIRST_LOOK).mul_f64(random::<f64>() / 10.0)).await;
            pause = self.make_if_due().await.unwrap_or_else(|error| {
                tracing::warn!(%error, "a scheduled backup has failed, and will be tried again");
                interval.min(FIRST_LOOK)
            });
        }
    }

    /// Makes a backup if one is due. Returns how long to wait before looking again.
    pub async fn make_if_due(&self) -> Result<Duration> {
        let interval = self.settings.interval;
        let seen = self.metadata.get(&Attempt::key()).await?;
        if let Some(pause) = seen.as_ref().and_then(|it| it.value.time_to_next(interval)) {
            return Ok(pause);
        }
        let (last, version) = seen.map(|it| (it.value, it.version)).unzip();
        let Attempt { number, status, .. } = last.unwrap_or_default();
        let id = BackupId { epoch: self.archive.0.owner().epoch, number: number + 1 };
        let attempt = |is_running, status| Attempt {
            number: id.number,
            is_running,
            written_at: Timestamp::now(),
            status,
        };

        let term = interval.clamp(SHORTEST_LEASE, LONGEST_LEASE);
        let mut lease = Lease::new(&self.metadata, Attempt::key(), version, term);
        let work = async { Ok::<_, crate::Error>(self.make(id, status.newest).await) };
        match lease.hold(|| attempt(true, status.clone()), work).await? {
            None => {}
            Some(Ok(backup)) => {
                fault::gate("backup-before-publishing").await;
                self.archive.publish(&backup).await?;
                let done = BackupStatus { newest: Some(backup), error: None };
                if lease.write(&attempt(false, done)).await? {
                    tracing::info!(%id, backup.records, backup.bytes, "the metadata was backed up");
                    self.withdraw_older(id).await?;
                } else {
                    self.archive.withdraw(&backup).await?;
                }
                self.tidy(id).await;
            }
            Some(Err(error)) => {
                self.tidy(id).await;
                let failed = BackupStatus { error: Some(error.to_string()), ..status };
                lease.write(&attempt(false, failed)).await?;
                return Err(error);
            }
        }
        Ok(Duration::ZERO)
    }

    /// Writes a backup's parts, and proves them and the store. It avoids the cell of the `last`, so
    /// that the loss of a cell leaves one of the two.
    async fn make(&self, id: BackupId, last: Option<Backup>) -> Result<Backup> {
        self.tidy(id).await;
        let BackupSettings { copied_last, left_out, .. } = &self.settings;
        let (engine, objects) = (self.metadata.clone().into_engine(), &self.archive.0);
        let elsewhere = objects.choose_cell_apart_from(last.map(|last| last.cell));
        let cell =
            elsewhere.filter(|it| !objects.is_outrun(*it)).unwrap_or_else(|| objects.choose_cell());
        let (file, pipe) = tokio::io::duplex(PIPE_BYTES);
        let copy = async { Ok(backup::create_without(engine, copied_last, left_out, file).await?) };
        let (bytes, contents) = futures::try_join!(self.archive.write(cell, id, pipe), copy)?;

        let backup =
            Backup { id, cell, date: contents.label.date, records: contents.records, bytes };
        if backup::verify(self.archive.read(&backup)).await? != contents {
            let cause = "it does not read back as it was written".into();
            return Err(MetadataError::UnusableBackup { cause }.into());
        }
        self.metadata.confirm_current().await?;
        self.archive.0.confirm_cell(cell).await?;
        Ok(backup)
    }

    /// Withdraws the backups before `newest` that there is no need to keep.
    async fn withdraw_older(&self, newest: BackupId) -> Result<()> {
        // Until a restore is released, the operator may want another backup of the store before it.
        let first_epoch = if self.metadata.hold().await?.is_some() { newest.epoch } else { 0 };
        let mut older = Vec::new();
        for cell in self.archive.0.cells() {
            // Without a cell's list, more are kept.
            older.extend(self.archive.list(cell).await.unwrap_or_default());
        }
        older.retain(|backup| backup.id < newest && backup.id.epoch >= first_epoch);
        older.sort_by_key(|backup| backup.id);
        for backup in older.iter().rev().skip(self.settings.keep.saturating_sub(1)) {
            if let Err(error) = self.archive.withdraw(backup).await {
                tracing::warn!(%backup.id, %error, "an old backup was not removed");
            }
        }
        Ok(())
    }

    async fn tidy(&self, last: BackupId) {
        for cell in self.archive.0.cells() {
            if let Err(error) = self.archive.tidy(cell, last).await {
                tracing::warn!(cell = cell.0, %error, "parts of old backups were not removed");
            }
        }
    }
}
