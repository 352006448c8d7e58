//! Compares a pack's record with its objects, and makes the record say what was found.

use std::sync::atomic::Ordering::Relaxed;

use tessera_chunking::Hash;
use tessera_copies::Copies;
use tessera_formats::{ChunkSet, Table};
use tessera_metadata::Versioned;
use tessera_objects::ObjectKey;
use tessera_runtime::Reserve;
use tessera_store::PackRecord;

use super::{Check, Depth};
use crate::steps::REQUEST_BYTES;
use crate::{Error, Result};

#[tessera_runtime::boxed]
impl Check<'_> {
    /// Whether a pack is damaged, even after a repair with what the trash holds of it.
    pub(super) async fn pack(
        &self,
        pack: Hash,
        record: Versioned<PackRecord>,
        depth: Depth,
    ) -> Result<bool> {
        if record.value.is_misplaced(&self.collector.store.objects().layout()) {
            // A node whose layout was old may have published it without saying so.
            self.collector.store.backlog().add(pack);
        }
        let is_damaged = self.judge(pack, record, depth).await?;
        if is_damaged && self.recover(&pack, &ChunkSet::new()).await? {
            let record = self.metadata().get(&PackRecord::key(self.metadata(), &pack)).await?;
            return Ok(record.is_some_and(|record| record.value.damaged));
        }
        Ok(is_damaged)
    }

    /// Records what is lost of a damaged pack, as the most that the operator may then give up.
    pub(super) async fn show_loss(&self, pack: Hash) -> Result<()> {
        if let Some(record) = self.metadata().get(&PackRecord::key(self.metadata(), &pack)).await? {
            let lost = self.lost_chunks(pack, &record).await?;
            let copies = Copies::new(self.collector.store.clone());
            // A store that is full can still be checked.
            Reserve::open_to(Box::pin(copies.show_loss(pack, &record.value, lost))).await?;
        }
        Ok(())
    }

    /// Whether a pack is damaged. One that has come back, with its disk, is marked sound again.
    async fn judge(
        &self,
        pack: Hash,
        mut record: Versioned<PackRecord>,
        depth: Depth,
    ) -> Result<bool> {
        let key = PackRecord::key(self.metadata(), &pack);
        loop {
            let looks_sound = depth == Depth::Structure
                && !record.value.damaged
                && self.has_structure(pack, &record.value).await;
            let damaged = !looks_sound && !self.lost_chunks(pack, &record).await?.is_empty();
            if damaged == record.value.damaged {
                return Ok(damaged);
            }
            if !damaged {
                self.collector.store.forget_shown_loss(&pack).await?;
            }
            let mut judged = record.value.clone();
            judged.damaged = damaged;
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

    async fn has_structure(&self, pack: Hash, record: &PackRecord) -> bool {
        let layout = self.collector.store.objects().layout();
        let copies = record.copies().filter(|copy| !layout.of(copy.cell).is_gone());
        let looks = copies.map(|copy| self.copy_has_structure(pack, record, copy));
        let verdicts = futures::future::join_all(looks).await;
        !verdicts.is_empty() && !verdicts.contains(&false)
    }

    async fn copy_has_structure(&self, pack: Hash, record: &PackRecord, copy: &ObjectKey) -> bool {
        self.throttle.admit(REQUEST_BYTES + u64::from(record.table_bytes)).await;
        self.effort.add_requests(2, record.table_bytes.into());
        let objects = self.collector.store.objects();
        let (front, end) = futures::join!(
            objects.get(copy, 0..record.table_bytes.into()),
            objects.get(copy, record.object_bytes - 1..record.object_bytes),
        );
        // After any failure the caller reads the whole object, and that decides.
        let table = front.ok().and_then(|front| Table::of_pack(pack, &front));
        end.is_ok() && table.is_some_and(|table| table.present().contains_all(&record.present))
    }

    /// The chunks that a record promises and none of its objects can supply.
    #[expect(clippy::disallowed_methods, reason = "only this check shares it, and polls it all")]
    pub(super) async fn lost_chunks(
        &self,
        pack: Hash,
        record: &Versioned<PackRecord>,
    ) -> Result<ChunkSet> {
        let read = async {
            let _memory = self.memory.acquire().await.expect("it is never closed");
            let object_bytes = record.value.object_bytes * record.value.copies().count() as u64;
            self.throttle.admit(REQUEST_BYTES.max(object_bytes)).await;
            self.effort.add_requests(1, object_bytes);
            self.collector.metrics.verified_bytes.inc_by(object_bytes);
            let unread = self.collector.store.read_copies(&pack, &record.value).await?;
            let failed = (unread.damaged_copies + unread.silent_copies) as u64;
            self.failed_copies
                .fetch_add(if unread.chunks.is_empty() { failed } else { 0 }, Relaxed);
            Ok(unread.chunks)
        };
        self.lost.get_or_insert_async(&(pack, record.version), read).await
    }

    /// Puts back what the trash and the strays hold of a pack. Returns whether any chunk came back.
    pub(super) async fn recover(&self, pack: &Hash, needed: &ChunkSet) -> Result<bool> {
        let _memory = self.memory.acquire().await.expect("it is never closed");
        match self.collector.store.recover(pack, needed).await.map_err(Error::from) {
            // A store that cannot be written to can still be checked.
            Err(error) if error.as_failure_of_cell().is_some() => {
                tracing::warn!(%pack, %error, "a pack could not be recovered");
                Ok(false)
            }
            recovered => recovered
                .inspect(|&came_back| _ = self.recovered.fetch_add(came_back.into(), Relaxed)),
        }
    }
}
