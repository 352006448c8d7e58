//! A sweep with survivors (`models/compaction.pml`).
//!
//! Invariant (reachable): the survivors are durable under a new key, and have been read back from
//! it, before the record is swapped. The swap is conditional on the noted version, and puts the old
//! object in the trash. The survivors keep their numbers, so no manifest changes, and a reader who
//! finds the old object gone reloads the record.

use bytes::Bytes;
use tessera_chunking::Hash;
use tessera_formats::{ChunkSet, Entry, Pack, Table};
use tessera_metadata::Versioned;
use tessera_runtime::{ErrorKind, fault};
use tessera_store::{PackRecord, Published, Trashed};

use crate::run::Run;
use crate::{Error, Result};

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
            let survivors = survivors.clone();
            let rewrite = move |object: &Bytes| rewrite(pack, object, &survivors);
            Ok(self.store.parse_object(&record.object, rewrite).await?)
        };
        let Some(compacted) = self.in_cell(record.object.cell, read).await? else {
            return Ok(());
        };
        let Some(compacted) = compacted else {
            // This does nothing if another collector merely got here first.
            return Ok(self.store.report_damage(&pack, &record.object).await?);
        };

        // It is written, and then read back.
        self.throttle.admit(2 * compacted.table.object_bytes()).await;
        let staged = match self.store.stage(&compacted).await.map_err(Error::from) {
            // A store that is full, or takes no writes, needs the other sweeps all the more.
            Err(error)
                if error.as_failure_of_cell().is_some() || error.kind() == ErrorKind::Full =>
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
        self.count_compacted(staged.record.object_bytes);
        if self.options.grace.is_zero() {
            // Waiting for the end of the run would need room for every survivor twice.
            self.delete_trashed(vec![(survivors.clone(), Trashed::replaced(pack, record))]).await?;
        }
        Ok(())
    }
}

/// `None` if any survivor is damaged.
fn rewrite(pack: Hash, object: &Bytes, survivors: &ChunkSet) -> Option<Pack> {
    let table = Table::of_pack(pack, object)?;
    let stored = |entry: &Entry| object.get(entry.span()).map(|found| object.slice_ref(found));
    Pack::compact(&table, survivors, |entry| stored(entry).unwrap_or_default()).ok()
}
