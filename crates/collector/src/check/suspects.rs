//! Each collection looks again at packs that are marked as damaged.
//!
//! The mark says only that a pack could not be read at some time. Its cell may have been failing,
//! so the mark must go away by itself, and sooner than the next scrub.

use tessera_chunking::Hash;
use tessera_store::PackRecord;

use super::{Check, Depth};
use crate::Result;
use crate::run::{RECORDS_AT_ONCE, Run};
use crate::steps::{each, patiently};

/// Each is read whole, so this is at most 256 GiB in a run. `tessera check` has no such limit.
const MOST_SUSPECTS: usize = 4096;

impl Run<'_> {
    pub(crate) fn note_if_damaged(&self, pack: Hash, record: &PackRecord) {
        let suspects = &mut self.progress.lock().suspects;
        if record.damaged && suspects.len() < MOST_SUSPECTS {
            suspects.insert(pack);
        }
    }

    /// Marks as sound those that can be read now, and repairs others from the trash if it can.
    pub(crate) async fn check_suspects(&self) -> Result<()> {
        let check = &Check::new(self.collector, self.throttle);
        let suspects: Vec<_> = self.progress.lock().suspects.iter().copied().collect();
        let suspected = suspects.len();
        let look_again = |pack| async move {
            let key = PackRecord::key(self.metadata(), &pack);
            let record =
                patiently(self.settings, || async { Ok(self.metadata().get(&key).await?) });
            let Some(record) = record.await? else { return Ok(()) };
            let judge = || check.pack(pack, record.clone(), Depth::Data);
            if self.in_cell(self.cell_to_read(&record.value), judge).await? == Some(false) {
                self.progress.lock().suspects.remove(&pack);
            }
            Ok(())
        };
        each(suspects, RECORDS_AT_ONCE, look_again).await?;
        if self.progress.lock().suspects.len() < suspected && self.failed_cells.lock().is_empty() {
            // The list of damaged files may name some that are whole again.
            check.all_roots().await?;
        }
        Ok(())
    }
}
