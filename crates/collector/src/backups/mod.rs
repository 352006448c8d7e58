//! Scheduled backups of the metadata into the cells, made by one worker at a time.
//!
//! Invariant: a backup is removed only in favour of later ones, each of which was read back whole
//! and is of a store that owned its cell and had lost no writes.
//!
//! A worker publishes its backup and then gives up the lease; its successor takes the lease and then
//! removes what is unpublished. So a worker that gave the lease up itself knows that its backup
//! stands, and only such a worker removes older ones.

mod archive;
mod retention;

use std::time::Duration;

use futures::future::join_all;
use futures::{FutureExt, TryFutureExt};
use serde::{Deserialize, Serialize};
use tessera_jobs::{Lease, has_passed};
use tessera_metadata::backup::Redaction;
use tessera_metadata::{Error as MetadataError, Key, Metadata, Partition, Record, backup};
use tessera_objects::{Error as ObjectsError, Layout, Place};
use tessera_runtime::{Timestamp, fault, random};
use tokio::time::{sleep, timeout};

pub use self::archive::{Backup, BackupArchive, BackupId};
use crate::{Error, Result};

/// How long a node runs before it first looks, so that a start or an upgrade has settled.
const FIRST_LOOK: Duration = Duration::from_secs(600);
const LOOK_FOR_RELEASE: Duration = Duration::from_secs(3);
/// A lease lasts for one interval, within these bounds.
const SHORTEST_LEASE: Duration = Duration::from_secs(10);
const LONGEST_LEASE: Duration = Duration::from_secs(600);
const RETRY_AFTER: Duration = Duration::from_secs(3600);
/// A cell that takes longer to answer is tried last, and is not tidied.
const LONGEST_ANSWER: Duration = Duration::from_secs(3);
/// Longer than Ceph takes to route around a frozen daemon.
const FROZEN_AFTER: Duration = Duration::from_secs(12);
const PIPE_BYTES: usize = 1 << 20;

/// When backups are made, and of what.
#[derive(Clone, Debug)]
pub struct BackupSettings {
    /// The time from one to the next. With zero, this worker makes none.
    pub interval: Duration,
    /// How many are kept.
    pub keep: usize,
    /// What whoever can read a cell must not see.
    pub redaction: Redaction,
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
    /// Zero if a takeover found the attempt unfinished.
    written_at: Timestamp,
    status: BackupStatus,
    /// False if a release wrote this that took no credentials out of records.
    redacts: bool,
}

impl Record for Attempt {
    const TABLE: &'static str = tessera_metadata::table!("backup-attempt", First);
}

impl Attempt {
    fn key() -> Key<Self> {
        Key::new(Partition(0))
    }

    fn has_succeeded(&self) -> bool {
        !self.is_running && self.status.error.is_none()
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

/// For a takeover. A scheduled backup holds its own attempt, which no worker of this store is making.
pub(crate) async fn disown_unfinished_backup(metadata: &Metadata) -> Result<()> {
    let last = metadata.get(&Attempt::key()).await?.map(|it| it.value);
    if let Some(last) = last.filter(|it| !it.has_succeeded()) {
        metadata
            .put(&Attempt::key(), &Attempt { written_at: Timestamp::default(), ..last })
            .await?;
    }
    Ok(())
}

#[tessera_runtime::boxed]
impl BackupStatus {
    /// What the store has recorded.
    pub async fn read(metadata: &Metadata) -> Result<Self> {
        Ok(metadata.get(&Attempt::key()).await?.map(|it| it.value.status).unwrap_or_default())
    }
}

/// Why a backup was not made.
enum Failure {
    /// Another cell may do better.
    OfCell(Error),
    OfStore(Error),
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

#[tessera_runtime::boxed]
impl Backups {
    /// Makes backups until it is dropped. Between two, it reads one record, unless the store is on hold.
    pub async fn keep_making(self) {
        let interval = self.settings.interval;
        let mut pause = interval.min(FIRST_LOOK);
        let mut layouts = self.archive.0.layouts();
        let count_gone = |it: &Layout| it.cells.values().filter(|plan| plan.is_gone()).count();
        let mut gone = count_gone(&self.archive.0.layout());
        while !interval.is_zero() {
            // Every worker waits for the same moment, and one of them is enough.
            let wait = pause + pause.min(FIRST_LOOK).mul_f64(random::<f64>() / 10.0);
            tokio::select! {
                biased;
                _ = timeout(wait, layouts.wait_for(|now| count_gone(now) != gone)) => {}
                () = self.until_released() => {}
            }
            gone = count_gone(&self.archive.0.layout());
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
        let mut standing = seen.as_ref().filter(|it| !self.must_replace(&it.value));
        // A store on hold may have been restored by mistake, and its backup would pass for the newest.
        if standing.is_some_and(|it| self.is_inherited(&it.value))
            && self.metadata.hold().await?.is_none()
        {
            standing = None;
        }
        if let Some(pause) = standing.and_then(|it| it.value.time_to_next(interval)) {
            return Ok(pause);
        }
        let (last, version) = seen.map(|it| (it.value, it.version)).unzip();
        let Attempt { number, status, .. } = last.unwrap_or_default();
        let mut id = BackupId { epoch: self.archive.0.owner().epoch, number: number + 1 };
        let attempt = |id: BackupId, is_running, status| Attempt {
            number: id.number,
            is_running,
            written_at: Timestamp::now(),
            status,
            redacts: true,
        };
        let term = interval.clamp(SHORTEST_LEASE, LONGEST_LEASE);
        let mut lease = Lease::new(&self.metadata, Attempt::key(), version, term).with_reserve();
        if !lease.write(&attempt(id, true, status.clone())).await? {
            return Ok(Duration::ZERO);
        }

        let answering = &self.answering_cells().await;
        let mut cells = self.cells_to_try(status.newest, answering).into_iter();
        let error = loop {
            let cell = cells.next().expect("some cell is writable");
            let work = async {
                let made = self.unless_frozen(cell, self.make(id, cell).map(Ok)).await;
                Ok::<_, Error>(made.map_err(Failure::OfCell).flatten())
            };
            let Some(mut made) = lease.hold(|| attempt(id, true, status.clone()), work).await?
            else {
                return Ok(Duration::ZERO);
            };
            if let Ok(backup) = made {
                fault::gate("backup-before-publishing").await;
                let published = self.unless_frozen(cell, self.archive.publish(&backup)).await;
                made = published.map(|()| backup).map_err(Failure::OfCell);
            }
            match made {
                Ok(backup) => {
                    let done = BackupStatus { newest: Some(backup), error: None };
                    if lease.write(&attempt(id, false, done)).await? {
                        tracing::info!(%id, backup.records, backup.bytes, "the metadata was backed up");
                        self.withdraw_older(id, answering).await?;
                    } else {
                        self.archive.withdraw(&backup).await?;
                    }
                    self.tidy(id, answering).await;
                    return Ok(Duration::ZERO);
                }
                Err(Failure::OfCell(error)) if cells.len() > 0 => {
                    tracing::warn!(cell = cell.0, %error, "a backup will be tried in another cell");
                    id.number += 1;
                }
                Err(Failure::OfCell(error) | Failure::OfStore(error)) => break error,
            }
        };
        self.tidy(id, answering).await;
        let failed = BackupStatus { error: Some(error.to_string()), ..status };
        lease.write(&attempt(id, false, failed)).await?;
        Err(error)
    }

    /// Whether the backup that `last` made has gone with its cell, or may hold a cell's key.
    fn must_replace(&self, last: &Attempt) -> bool {
        let (objects, layout) = (&self.archive.0, self.archive.0.layout());
        let is_gone = |it: Backup| {
            layout.of(it.cell.cell()).is_gone() && !objects.places().writable().contains(&it.cell)
        };
        last.has_succeeded()
            && (last.status.newest.is_some_and(is_gone) || !last.redacts && layout.holds_keys())
    }

    /// Whether `last` made its backup before this store took the cells over. A store that had them in
    /// between may have left a later one.
    fn is_inherited(&self, last: &Attempt) -> bool {
        let is_older = |it: Backup| it.id.epoch < self.archive.0.owner().epoch;
        last.written_at == Timestamp::default()
            || last.has_succeeded() && last.status.newest.is_some_and(is_older)
    }

    /// Never ends, unless the store's backup is inherited.
    async fn until_released(&self) {
        let last = self.metadata.get(&Attempt::key()).await.ok().flatten();
        if !last.is_some_and(|it| self.is_inherited(&it.value)) {
            return std::future::pending().await;
        }
        loop {
            sleep(LOOK_FOR_RELEASE).await;
            if matches!(self.metadata.hold().await, Ok(None)) {
                return;
            }
        }
    }

    /// Gives up `work` in a cell that stops answering meanwhile, if there is another.
    async fn unless_frozen<T>(
        &self,
        cell: Place,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let objects = &self.archive.0;
        let frozen = async {
            loop {
                sleep(LONGEST_ANSWER).await;
                if timeout(FROZEN_AFTER, objects.places().recheck(cell)).await.is_err() {
                    return format!("cell {} has stopped answering", cell.0);
                }
            }
        };
        tokio::select! {
            biased;
            done = work => done,
            cause = frozen, if objects.places().all().len() > 1 => Err(ObjectsError::Unavailable { cause }.into()),
        }
    }

    /// All of them, if none is prompt.
    async fn answering_cells(&self) -> Vec<Place> {
        let objects = &self.archive.0;
        let ask = async |cell| {
            let answer = timeout(LONGEST_ANSWER, objects.places().recheck(cell)).await;
            matches!(answer, Ok(Ok(()))).then_some(cell)
        };
        let prompt =
            Vec::from_iter(join_all(objects.places().all().map(ask)).await.into_iter().flatten());
        if prompt.is_empty() { objects.places().all().collect() } else { prompt }
    }

    /// Every writable cell, the best first. That of the `last` backup comes after the others that
    /// answer, so that the loss of a cell leaves one of the two.
    fn cells_to_try(&self, last: Option<Backup>, answering: &[Place]) -> Vec<Place> {
        let (objects, last) = (&self.archive.0, last.map(|last| last.cell));
        let (mut cells, chosen) =
            (objects.places().writable(), objects.places().choose_apart_from(last));
        cells.sort_by_key(|&it| (!answering.contains(&it), Some(it) == last, Some(it) != chosen));
        cells
    }

    /// Writes a backup's parts, and proves them and the store.
    async fn make(&self, id: BackupId, cell: Place) -> Result<Backup, Failure> {
        self.tidy(id, &[cell]).await;
        let of_store = |error: MetadataError| Failure::OfStore(error.into());
        let (file, pipe) = tokio::io::duplex(PIPE_BYTES);
        let engine = self.metadata.clone().into_engine();
        let copy =
            backup::create_redacted(engine, &self.settings.redaction, file).map_err(of_store);
        let write = self.archive.write(cell, id, pipe).map_err(Failure::OfCell);
        let (bytes, contents) = futures::try_join!(write, copy)?;

        let backup =
            Backup { id, cell, date: contents.label.date, records: contents.records, bytes };
        self.read_back(&backup, &contents).await.map_err(Failure::OfCell)?;
        self.metadata.confirm_current().await.map_err(of_store)?;
        self.archive
            .0
            .places()
            .confirm(cell)
            .await
            .map_err(|error| Failure::OfCell(error.into()))?;
        Ok(backup)
    }

    async fn read_back(&self, backup: &Backup, written: &backup::Contents) -> Result<()> {
        if backup::verify(self.archive.read(backup)).await? != *written {
            let cause = "it does not read back as it was written".into();
            return Err(MetadataError::UnusableBackup { cause }.into());
        }
        Ok(())
    }
}
