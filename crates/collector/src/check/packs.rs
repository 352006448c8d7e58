//! Compares a pack's record with its object, and makes the record say what was found.

use bytes::Bytes;
use tessera_chunking::Hash;
use tessera_formats::{ChunkSet, Table};
use tessera_metadata::Versioned;
use tessera_runtime::background;
use tessera_store::PackRecord;

use super::{Check, Depth};
use crate::Result;
use crate::steps::{REQUEST_BYTES, or_nothing};

impl Check<'_> {
    /// Whether a pack is damaged. One that has come back, with its disk, is marked sound again.
    pub(super) async fn pack(
        &self,
        pack: Hash,
        mut record: Versioned<PackRecord>,
        depth: Depth,
    ) -> Result<bool> {
        let key = PackRecord::key(self.metadata(), &pack);
        loop {
            let looks_sound = depth == Depth::Structure
                && !record.value.damaged
                && self.has_structure(pack, &record.value).await?;
            let damaged = !looks_sound && !self.lost_chunks(pack, &record).await?.is_empty();
            if damaged == record.value.damaged {
                return Ok(damaged);
            }
            let judged = PackRecord { damaged, ..record.value.clone() };
            if self.metadata().put_if(&key, Some(record.version), &judged).await?.is_committed() {
                let object = &record.value.object;
                match damaged {
                    true => tracing::error!(%pack, %object, "a pack is damaged"),
                    false => tracing::info!(%pack, %object, "a pack that seemed damaged is sound"),
                }
                return Ok(damaged);
            }
            // It may have been compacted or swept while we were reading it.
            let Some(current) = self.metadata().get(&key).await? else { return Ok(false) };
            record = current;
        }
    }

    async fn has_structure(&self, pack: Hash, record: &PackRecord) -> Result<bool> {
        self.throttle.admit(REQUEST_BYTES + u64::from(record.table_bytes)).await;
        let objects = self.collector.store.objects();
        let (front, end) = futures::join!(
            objects.get(&record.object, 0..record.table_bytes.into()),
            objects.get(&record.object, record.object_bytes - 1..record.object_bytes),
        );
        let has_end = !or_nothing(end)?.is_empty();
        let table = Table::of_pack(pack, &or_nothing(front)?);
        Ok(has_end && table.is_some_and(|table| table.present().contains_all(&record.present)))
    }

    /// The chunks that a record promises and its object cannot supply.
    pub(super) async fn lost_chunks(
        &self,
        pack: Hash,
        record: &Versioned<PackRecord>,
    ) -> Result<ChunkSet> {
        let read = async {
            let _memory = self.memory.acquire().await.expect("it is never closed");
            let PackRecord { object, object_bytes, present, .. } = &record.value;
            self.throttle.admit(REQUEST_BYTES.max(*object_bytes)).await;
            let object = or_nothing(self.collector.store.objects().get_whole(object).await)?;
            self.collector.metrics.verified_bytes.inc_by(object.len() as u64);
            Ok(present.difference(&background(move || sound_chunks(pack, &object)).await))
        };
        self.lost.get_or_insert_async(&(pack, record.version), read).await
    }
}

/// The pack's name vouches for its table, and the table's hashes for its chunks.
fn sound_chunks(pack: Hash, object: &Bytes) -> ChunkSet {
    let Some(table) = Table::of_pack(pack, object) else { return ChunkSet::new() };
    let sound = (0..).zip(table.entries()).filter(|(_, entry)| {
        entry.read_from(object).is_some_and(|plain| Hash::of_chunk(&plain) == entry.hash)
    });
    sound.map(|(number, _)| number).collect()
}
