//! A sweep with survivors (`models/compaction.pml`).
//!
//! Invariant (reachable): the survivors are durable under a new key before the record is swapped,
//! and the swap is conditional on the noted version. They keep their numbers, so no manifest
//! changes, and a reader who finds the old object gone reloads the record.

use bytes::Bytes;
use tessera_chunking::Hash;
use tessera_formats::{ChunkSet, Entry, Pack, Table};
use tessera_metadata::Versioned;
use tessera_runtime::{ErrorKind, background, fault};
use tessera_store::{PackRecord, Published};

use crate::Result;
use crate::run::Run;
use crate::steps::or_nothing;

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
        let object = or_nothing(self.store.objects().get_whole(&record.object).await)?;
        let survivors = record.present.difference(&dead);
        let Some(compacted) = background(move || rewrite(pack, &object, &survivors)).await else {
            // This does nothing if another collector merely got here first.
            return Ok(self.store.report_damage(&pack, &record.object).await?);
        };

        self.throttle.admit(compacted.table.object_bytes()).await;
        let staged = match self.store.stage(&compacted).await {
            // A full store needs the other sweeps all the more.
            Err(error) if error.kind() == ErrorKind::Full => return Ok(()),
            staged => staged?,
        };
        fault::gate("gc-before-swap").await;
        if self.store.publish(&staged, Some(&noted)).await? == Published::Yes {
            self.count_compacted(record, staged.record.object_bytes);
        } else {
            self.store.discard(&pack, &staged.record.object).await?;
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
