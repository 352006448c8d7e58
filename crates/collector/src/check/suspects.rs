//! Each collection looks again at packs that are marked as damaged.
//!
//! The mark says only that a pack could not be read at some time. Its cell may have been failing,
//! so the mark must go away by itself, and sooner than the next scrub.

use std::collections::BTreeSet;

use tessera_chunking::Hash;
use tessera_store::PackRecord;

use super::{Check, Depth};
use crate::Result;
use crate::partitions::RECORDS_AT_ONCE;
use crate::resume::Step;
use crate::run::Run;
use crate::steps::patiently;

/// Each is read whole, so this is at most 256 GiB in a run. `tessera check` has no such limit.
const MOST_SUSPECTS: usize = 4096;

#[tessera_runtime::boxed]
impl Run<'_> {
    pub(crate) fn note_if_damaged(&self, pack: Hash, record: &PackRecord) {
        let suspects = &mut self.progress.lock().suspects;
        if record.damaged && suspects.len() < MOST_SUSPECTS {
            suspects.insert(pack);
        }
    }

    /// Marks as sound those that can be read now, and repairs others from the trash if it can.
    pub(crate) async fn check_suspects(&self) -> Result<()> {
        let suspects = self.progress.lock().suspects.clone();
        self.read_suspects(&suspects).await?;
        let keys = Vec::from_iter(suspects.iter().map(|it| PackRecord::key(self.metadata(), it)));
        let read = || async { Ok(self.metadata().get_many(&keys).await?) };
        let records = patiently(self.settings, read).await?;
        let is_any_sound = records.iter().flatten().any(|record| !record.value.damaged);
        if is_any_sound && self.failed_cells.lock().is_empty() {
            // The list of damaged files may name some that are whole again.
            self.tracker.begin("listing damaged files");
            Check::new(self.collector, self.throttle).all_roots().await?;
        }
        Ok(())
    }

    pub(crate) async fn read_suspects(&self, suspects: &BTreeSet<Hash>) -> Result<()> {
        let check = &Check::new(self.collector, self.throttle);
        let key = |pack: Hash| PackRecord::key(self.metadata(), &pack);
        let look_again = |pack| async move {
            let Some(record) = self.metadata().get(&key(pack)).await? else { return Ok(()) };
            let judge = || check.pack(pack, record.clone(), Depth::Data);
            self.in_cell(self.cell_to_read(&record.value), judge).await.map(drop)
        };
        let suspects = suspects.iter().map(|pack| (key(*pack).partition(), *pack)).collect();
        self.step_over(Step::CheckSuspects, suspects, RECORDS_AT_ONCE, look_again).await
    }
}
