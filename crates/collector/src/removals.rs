//! Copies purges and deletions to the [file log](FileEvent) before their chunks are swept, so that a
//! restore of an earlier backup can tell those files from ones that are lost.
//!
//! A request logs its own removal, but its node may die first, and a key's last file has no entry. Clocks
//! choose which records are new. If one is passed over, a restore asks the operator about that file.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use tessera_metadata::{Key, Partition, Record};
use tessera_runtime::Timestamp;
use tessera_store::{Dropped, FileEvent, FileId, PurgeKind, Purged, Retired};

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
        let mut events = Vec::new();
        let mut purges = self.metadata().scan_table::<Purged>();
        while let Some((key, purged)) = purges.try_next().await? {
            let file = FileId { repository: repository_of(&key), sha256: Purged::file_in(&key) };
            let Purged { at, kind } = purged.value;
            let event =
                if kind == PurgeKind::Prune { FileEvent::Pruned } else { FileEvent::Purged };
            events.extend(is_new(at).then_some(event(file, at)));
        }
        let mut drops = self.metadata().scan_table::<Dropped>();
        while let Some((_, dropped)) = drops.try_next().await? {
            let Dropped { file, at } = dropped.value;
            events.extend(is_new(at).then_some(FileEvent::Purged(file, at)));
        }
        let mut deletions = self.metadata().scan_table::<Retired>();
        while let Some((key, retired)) = deletions.try_next().await? {
            let Retired { at, heir, is_fence, was_a_copy, .. } = retired.value;
            let id = repository_of(&key);
            let event = heir.map_or(FileEvent::Deleted(id), |heir| FileEvent::Renamed(id, heir));
            // A restore would purge a copy's files, and so keep them from being copied again.
            events.extend((is_new(at) && !was_a_copy && !is_fence).then_some(event));
        }
        Ok(events)
    }
}
