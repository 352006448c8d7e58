//! Has a round read for itself what earlier rounds had read, before it releases the legacy hub.
//!
//! A disk can decay without changing any fingerprint (`file_reader.rs`), so only a read shows it.
//! This comes last, so that a round which fails for another reason stays cheap.
//!
//! Invariant (kept): unless the operator trusts earlier reads, a round lets nodes go without the
//! legacy hub only if every file was read in it. So it notices all damage that was there when it began.

use futures::TryStreamExt;
use tessera_metadata::Key;

use super::verdict::{Reread, Verdict};
use crate::control::Control;
use crate::work::{QUEUED_AT_ONCE, Task};
use crate::{Migration, Result};

impl Migration {
    /// Whether workers have yet to finish the latest round.
    pub(super) async fn is_round_going_on(&self, control: &Control) -> Result<bool> {
        let queues = self.metadata.partitions().map(Key::new).collect();
        Ok(control.rounds_listed < control.rounds_asked
            || self.any_job(queues, |job| matches!(job.task, Task::Verify { .. })).await?)
    }

    /// Queues again each repository whose verdict rests on earlier reads. It is safe to repeat.
    pub(super) async fn begin_last_reading(&self, round: u64) -> Result<()> {
        self.amend_round(round, |record| record.reread = Reread::All).await?;
        for partition in self.metadata.partitions() {
            let (mut verdicts, mut names) =
                (self.metadata.scan_all(Key::<Verdict>::new(partition)), Vec::new());
            while let Some((key, found)) = verdicts.try_next().await? {
                if found.value.round == round && found.value.read_earlier.files > 0 {
                    names.push(String::from_utf8_lossy(key.suffix()).parse()?);
                }
            }
            for names in names.chunks(QUEUED_AT_ONCE) {
                self.queue_comparisons(names.to_vec(), round).await?;
            }
        }
        Ok(())
    }
}
