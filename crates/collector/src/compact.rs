//! Compaction: a sweep of a pack in which some chunks, the *survivors*, are still needed
//! (`models/compaction.pml`).
//!
//! Invariant (reachable): the survivors are durable in as many new objects as the pack had, and have
//! been read back from each, before the record is swapped. The swap is conditional on the noted version,
//! and puts the old objects in the trash.
//!
//! The survivors keep their numbers, so no manifest changes, and a reader who
//! finds the old object gone reloads the record.

use tessera_chunking::Hash;
use tessera_formats::{ChunkSet, Pack};
use tessera_metadata::Versioned;
use tessera_runtime::{ErrorKind, fault};
use tessera_store::{Error as StoreError, PackReader, PackRecord, Published, Staged, Trashed};

use crate::run::Run;
use crate::{Error, Result};

#[tessera_runtime::boxed]
impl Run<'_> {
    pub(crate) async fn compact(
        &self,
        pack: Hash,
        noted: Versioned<PackRecord>,
        dead: ChunkSet,
    ) -> Result<()> {
        let _memory = self.compactions.acquire().await.expect("it is never closed");
        let record = &noted.value;
        self.throttle.admit(record.object_bytes).await;
        let survivors = &record.present.difference(&dead);
        let read = || async {
            let compact = |table, object| PackReader::compact(table, object, survivors.clone());
            Ok(self.store.parse_pack(pack, record, compact).await?)
        };
        let Some(compacted) = self.in_cell(self.cell_to_read(record), read).await? else {
            return Ok(());
        };
        let Some(compacted) = compacted else {
            // A disk sends no object whole that has a bad frame in it, even among the dead chunks.
            // The next run compacts what is saved here, and the damage then leaves the volume.
            if self.store.objects().has_volumes(record.object.cell)
                && self.store.save_what_is_readable(&pack, survivors).await.is_ok()
            {
                return Ok(());
            }
            // This does nothing if another collector merely got here first.
            return Ok(self.store.report_damage(&pack, record).await?);
        };

        // It is written, and then read back.
        self.throttle.admit(2 * compacted.table.object_bytes()).await;
        let staged = match self.stage_like(record, &compacted).await {
            // A store that is full, or takes no writes, needs the other sweeps all the more.
            Err(error)
                if error.as_failure_of_cell().is_some()
                    || error.kind() == ErrorKind::Full
                    || matches!(error, Error::Store(StoreError::NoSpareCell)) =>
            {
                tracing::warn!(%pack, %error, "a compaction is left to a later run");
                return Ok(());
            }
            staged => staged?,
        };
        fault::gate("gc-before-swap").await;
        self.wait_while_paused().await;
        if self.store.publish(&staged, Some(&noted)).await? != Published::Yes {
            self.store.discard(staged).await;
            return Ok(());
        }
        self.count_compacted(staged.record.object_bytes * record.copies().count() as u64);
        if self.options.grace.is_zero() {
            // Waiting for the end of the run would need room for every survivor twice.
            let replaced = Trashed::replaced(pack, record).into_iter();
            self.delete_trashed(replaced.map(|entry| (survivors.clone(), entry)).collect()).await?;
        }
        Ok(())
    }

    /// Writes as many copies of `pack` as `record` has, or none.
    async fn stage_like(&self, record: &PackRecord, pack: &Pack) -> Result<Staged> {
        let mut staged = self.store.stage(pack).await?;
        let like = Some(record).filter(|_| !fault::planted("BUG_COMPACT_ONE_COPY"));
        match self.store.match_copies(&mut staged, pack, like).await {
            Ok(()) => Ok(staged),
            Err(error) => {
                self.store.discard(staged).await;
                Err(error.into())
            }
        }
    }
}
