//! The dry run: marks, and counts what a real run would condemn and sweep. It changes no record.

use futures::TryStreamExt;
use tessera_metadata::Key;
use tessera_store::PackRecord;

use crate::Result;
use crate::marks::{Marker, Marks};
use crate::run::{Run, share_of};
use crate::steps::pack_of;

impl Run<'_> {
    pub(crate) async fn forecast(&self) -> Result<Marks> {
        let deleted = self.map_partitions(|partition| self.uncleared(partition)).await?;
        let deleted = deleted.into_iter().flatten().map(|(repository, _)| repository).collect();
        let marker = Marker::new(self.id, self.settings.marked_packs).ignoring(deleted);
        self.mark_stretch(0..self.metadata().partitions().len() as u16, &marker).await?;
        let finished = marker.finish();
        let marks = &finished;
        self.report.lock().mark = marks.cost;

        self.each_partition(|partition| async move {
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
                    self.count_compacted(record.object_bytes - share_of(&record, &dead));
                }
                let mut report = self.report.lock();
                match dead == record.present || self.options.grace.is_zero() {
                    true => report.deleted_bytes += record.object_bytes,
                    false => report.trash_bytes += record.object_bytes,
                }
            }
            Ok(())
        })
        .await?;
        Ok(finished)
    }
}
