//! The dry run: marks, and counts what a real run would condemn and sweep. It changes no record.

use std::collections::{BTreeSet, HashSet};

use futures::TryStreamExt;
use tessera_metadata::Key;
use tessera_store::{PackRecord, RepositoryId, UploadId};

use crate::Result;
use crate::marks::{Marker, Marks};
use crate::references::{Reference, repository_of};
use crate::run::{Run, share_of};
use crate::steps::pack_of;

/// What a real run would have removed before its mark, and a dry run has left standing.
#[derive(Default)]
pub(crate) struct Spared {
    pub(crate) repositories: BTreeSet<RepositoryId>,
    pub(crate) uploads: HashSet<(RepositoryId, UploadId)>,
}

impl Spared {
    pub(crate) fn includes<R: Reference>(&self, key: &Key<R>) -> bool {
        let repository = repository_of(key);
        self.repositories.contains(&repository)
            || R::upload(key).is_some_and(|upload| self.uploads.contains(&(repository, upload)))
    }
}

#[tessera_runtime::boxed]
impl Run<'_> {
    pub(crate) async fn forecast(&self) -> Result<Marks> {
        let marker = Marker::new(self.id, self.settings.marked_packs);
        self.mark_stretch(self.own_partitions(), &marker).await?;
        let finished = marker.finish();
        let marks = &finished;
        self.report.lock().mark = marks.cost;

        self.each_partition(self.own_partitions(), |partition| async move {
            let marked = marks.load(self.store.objects(), partition).await?;
            let mut records = self.metadata().scan_all(Key::<PackRecord>::new(partition));
            while let Some((key, record)) = records.try_next().await? {
                let record = record.value;
                let unmarked = marked.unmarked(&pack_of(&key), &record.present);
                self.count_condemned(&record, &unmarked.difference(&record.condemned));
                let dead = match self.options.grace.is_zero() {
                    true => unmarked,
                    false if self.is_due(&record) => unmarked.intersection(&record.condemned),
                    false => continue,
                };
                if dead.is_empty()
                    || !self.is_worth_sweeping(&record, &dead)
                    || !self.may_delete(share_of(&record, &dead))
                {
                    continue;
                }
                if dead == record.present {
                    self.report.lock().swept_packs += 1;
                } else {
                    let rewritten = record.object_bytes - share_of(&record, &dead);
                    self.count_compacted(rewritten * record.copies().count() as u64);
                }
                for copy in record.copies() {
                    match dead == record.present || self.options.grace.is_zero() {
                        true => self.count_deleted(copy.cell, record.object_bytes),
                        false => self.report.lock().trash_bytes += record.object_bytes,
                    }
                }
            }
            Ok(())
        })
        .await?;
        Ok(finished)
    }
}
