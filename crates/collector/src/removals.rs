//! Copies purges and deletions to the [file log](FileEvent) before their chunks are swept, so that a
//! restore of an earlier backup can tell those files from ones that are lost.
//!
//! A request logs its own removal, but its node may die first, and a key's last file has no entry. Clocks
//! choose which records are new. If one is passed over, a restore asks the operator about that file.
//!
//! Invariant (saved): a removal that was undone is never logged again, since a later epoch would put it
//! after its undoing (`models/undone_removals.pml`).

use std::collections::{HashMap, HashSet};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use tessera_metadata::{Key, Partition, Record, Versioned};
use tessera_runtime::Timestamp;
use tessera_store::{Dropped, FileEvent, FileId, Purged, Retired, Retirement, UndeletedAs};

use crate::Result;
use crate::references::repository_of;
use crate::run::Run;
use crate::steps::patiently;

/// How much older than the last copy a record may look, and still have been written after it.
const SLACK: Duration = Duration::from_secs(600);

/// Says that the purges and deletions before this time are in the log.
#[derive(Serialize, Deserialize)]
struct LoggedUntil(Timestamp);

impl Record for LoggedUntil {
    const TABLE: &'static str = tessera_metadata::table!("logged-until", First);
    const REPEATABLE: bool = true;
}

#[tessera_runtime::boxed]
impl Run<'_> {
    /// If no cell takes the entry, the run goes on, because a full store needs its sweep.
    pub(crate) async fn log_removals(&self) -> Result<()> {
        self.tracker.begin("logging purges");
        let (key, began) = (Key::<LoggedUntil>::new(Partition(0)), Timestamp::now());
        let logged = patiently(self.settings, || async { Ok(self.metadata().get(&key).await?) });
        let until = logged.await?.map(|logged| logged.value.0);
        let events = patiently(self.settings, || self.removals_since(until)).await?;
        for entry in events.chunks(FileEvent::PER_ENTRY) {
            if let Err(error) = self.store.log_file_events(entry).await {
                tracing::warn!(%error, "purges and deletions will be logged later");
                self.has_unlogged_removals.store(true, Relaxed);
                return Ok(());
            }
        }
        // If this is not written, the next run logs the same events again.
        self.metadata().put(&key, &LoggedUntil(began)).await.ok();
        Ok(())
    }

    /// The sweep may have made room for the entry.
    pub(crate) async fn log_removals_if_left(&self) -> Result<()> {
        if self.has_unlogged_removals.load(Relaxed) { self.log_removals().await } else { Ok(()) }
    }

    /// Removes the notes of roots that went with their keys, once the next run would pass them over.
    pub(crate) async fn forget_logged_drops(&self, partition: Partition) -> Result<()> {
        if self.metadata().scan(&Key::<Dropped>::new(partition), None, 1).await?.is_empty() {
            return Ok(());
        }
        let logged = self.metadata().get(&Key::<LoggedUntil>::new(Partition(0))).await?;
        let until = logged.map(|logged| logged.value.0).unwrap_or_default();
        self.drop_if(partition, |dropped: &Dropped| dropped.at + SLACK < until).await
    }

    /// These tables are thin, so a call reads hundreds of partitions, and there is nothing to share.
    async fn removals_since(&self, until: Option<Timestamp>) -> Result<Vec<FileEvent>> {
        let is_new = |at: Timestamp| until.is_none_or(|until| at.age() <= until.age() + SLACK);
        let undeleted = self.metadata().scan_table::<UndeletedAs>();
        let undeleted: HashMap<_, _> =
            undeleted.map_ok(|(key, it)| (repository_of(&key), it.value)).try_collect().await?;
        let (mut events, mut succeeded) = (Vec::new(), HashSet::new());
        let mut deletions = self.metadata().scan_table::<Retired>();
        while let Some((key, Versioned { value: retired, .. })) = deletions.try_next().await? {
            let id = repository_of(&key);
            let retirement = Retirement::of(&retired, undeleted.get(&id));
            let event = match retirement {
                Retirement::Deleted => Some(FileEvent::Deleted(id)),
                Retirement::Renamed(heir) => Some(FileEvent::Renamed(id, heir)),
                // A restore would purge a copy's files, and so keep them from being copied again.
                Retirement::Dropped | Retirement::Fenced(_) | Retirement::Undeleted(_) => None,
            };
            events.extend(event.filter(|_| is_new(retired.at)));
            if matches!(retirement, Retirement::Renamed(_) | Retirement::Undeleted(_))
                && !retired.cleared
            {
                succeeded.insert(id);
            }
        }
        let mut purges = self.metadata().scan_table::<Purged>();
        while let Some((key, purged)) = purges.try_next().await? {
            let file = FileId { repository: repository_of(&key), sha256: Purged::file_in(&key) };
            // The successor has its own tombstone, unless the file has come back there.
            if is_new(purged.value.at) && !succeeded.contains(&file.repository) {
                events.push(FileEvent::of_tombstone(file, purged.value));
            }
        }
        let mut drops = self.metadata().scan_table::<Dropped>();
        while let Some((_, dropped)) = drops.try_next().await? {
            let Dropped { file, at } = dropped.value;
            events.extend(is_new(at).then_some(FileEvent::Purged(file, at)));
        }
        Ok(events)
    }
}
