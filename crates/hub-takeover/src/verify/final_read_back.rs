//! Makes a round read what it has not read yet, before it releases the legacy hub: the repositories
//! that were made here, and the files that only earlier rounds had read.
//!
//! A disk can decay without changing any fingerprint (`file_reader.rs`), so only a read shows it.
//! This comes last, so that a round which fails for another reason stays cheap.
//!
//! Invariant (kept): unless the operator trusts earlier reads, a round lets nodes go without the
//! legacy hub only if it has read every root of each repository that existed when its comparisons ended,
//! under whatever name that has by then.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use tessera_catalog::RepositoryName;
use tessera_metadata::backup::unless_renamed;
use tessera_metadata::{Key, Partition};
use tessera_migration::Control;
use tessera_store::RepositoryId;

use super::Verifier;
use super::verdict::{Reread, Round, Verdict};
use crate::work::{QUEUED_AT_ONCE, Task};
use crate::{Result, Selection};

/// On a busy store each walk of the catalog finds new repositories. After so many walks only the renamed
/// ones are read: an upload, a copy and an undelete each read back the chunks that they reuse.
const MAX_CATCH_UPS: u32 = 4;

#[tessera_runtime::boxed]
impl Verifier {
    /// Whether workers have yet to finish the latest round.
    pub(super) async fn is_round_going_on(&self, control: &Control) -> Result<bool> {
        Ok(control.rounds_listed < control.rounds_asked
            || self
                .backlog
                .any_job(&Selection::default(), &|job| matches!(job.task, Task::Verify { .. }))
                .await?)
    }

    /// Queues each switched repository that is not among those `read`. Returns whether there may be one.
    pub(super) async fn queue_unread(
        &self,
        round: &Round,
        read: &BTreeSet<RepositoryId>,
    ) -> Result<bool> {
        let partitions = stream::iter(self.metadata.partitions());
        let walks = partitions.map(|each| self.queue_unread_in(each, round, read));
        let walk = walks.buffered(self.queue.partitions_at_once()).boxed().try_collect::<Vec<_>>();
        let Some(found) = unless_renamed(&self.metadata, walk).await? else { return Ok(true) };
        let has_queued = found?.contains(&true);
        if has_queued {
            self.amend_round(round.number, |it| it.catch_ups = round.catch_ups + 1).await?;
        }
        Ok(has_queued)
    }

    /// Whether an incarnation has its files by renames from one that is not among those `read`.
    async fn is_heir_of_unread(
        &self,
        heir: RepositoryId,
        read: &BTreeSet<RepositoryId>,
    ) -> Result<bool> {
        let ids = self.catalog.ids_so_far(heir).await?;
        Ok(ids.len() > 1 && !ids.iter().any(|id| read.contains(id)))
    }

    async fn queue_unread_in(
        &self,
        partition: Partition,
        &Round { number: round, catch_ups, .. }: &Round,
        read: &BTreeSet<RepositoryId>,
    ) -> Result<bool> {
        let mut unread = self.records_in(partition).await?;
        unread.retain(|it| !it.deleted && it.authority.is_switched() && !read.contains(&it.id));
        let mut names = Vec::new();
        for it in unread {
            // A rename's fence can be all that the walk meets of its repository.
            if catch_ups < MAX_CATCH_UPS
                || it.fenced_for.is_some()
                || self.is_heir_of_unread(it.id, read).await?
            {
                names.push(it.name);
            }
        }
        for names in names.chunks(QUEUED_AT_ONCE) {
            for name in names {
                if self.verdict_in(round, name).await?.is_none() {
                    let verdict = Verdict { is_only_here: true, ..Verdict::of_round(round) };
                    self.record_verdict(name.to_string(), verdict).await?;
                }
            }
            self.queue_comparisons(names.to_vec(), round).await?;
        }
        Ok(!names.is_empty())
    }

    pub(super) async fn verdict_in(
        &self,
        round: u64,
        name: &RepositoryName,
    ) -> Result<Option<Verdict>> {
        let found = self.metadata.get(&self.verdict_key(&name.to_string())).await?;
        Ok(found.map(|found| found.value).filter(|verdict| verdict.round == round))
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
