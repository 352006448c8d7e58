//! Keeps a sweep from taking the chunks of a file that can still be undeleted.
//!
//! A run condemns by a mark that is older than the newest uploads. So a live file's chunks can be
//! condemned, and their grace can be over before the file has been purged. Leaving a pack out of a
//! note is always safe (`models/gc.pml`).

use futures::TryStreamExt;
use tessera_metadata::{Key, Partition, Versioned};
use tessera_store::{PackRecord, Remains};

use crate::Result;
use crate::manifest::needs_of;
use crate::marks::Marker;
use crate::partitions::RECORDS_AT_ONCE;
use crate::protocol::Noted;
use crate::run::Run;

#[tessera_runtime::boxed]
impl Run<'_> {
    /// Takes out of the note each pack with a condemned chunk that remains need. Call it after the
    /// mark: a file gets its remains before it loses its root, so it is met as one or the other.
    pub(crate) async fn spare_undeletable(&self, noted: Noted) -> Result<Noted> {
        if self.options.grace.is_zero() || noted.0.is_empty() {
            return Ok(noted);
        }
        self.tracker.begin("finding what can be undeleted");
        let marker = Marker::new(self.id, self.settings.marked_packs);
        self.each_partition(self.own_partitions(), |it| self.mark_remains(it, &marker)).await?;
        let (marks, noted) = (&marker.finish(), &noted);
        let spare = |partition| async move {
            let Some(packs) = noted.0.get(&partition) else { return Ok(()) };
            let (needed, mut left) =
                (marks.load(self.store.objects(), partition).await?, Vec::new());
            for &(pack, version) in packs.iter() {
                let (needed, key) = (needed.of(&pack), PackRecord::key(self.metadata(), &pack));
                let record =
                    if needed.is_empty() { None } else { self.metadata().get(&key).await? };
                if record.is_none_or(|it| it.value.condemned.intersection(&needed).is_empty()) {
                    left.push((pack, version));
                }
            }
            self.progress.lock().noted.0.insert(partition, left.into());
            Ok(())
        };
        self.each_partition(self.own_partitions(), spare).await?;
        Ok(self.progress.lock().noted.clone())
    }

    async fn mark_remains(&self, partition: Partition, marker: &Marker) -> Result<()> {
        let all = self.metadata().scan_all(Key::<Remains>::new(partition)).err_into();
        let mark = |(_, Versioned { value: remains, .. }): (_, Versioned<Remains>)| async move {
            // Those of a deleted repository have no date, and were cleared if its grace was over.
            if remains.purged_at.is_some_and(|at| at.age() >= self.options.grace) {
                return Ok(());
            }
            let _turn = self.turn_for_a_record().await;
            match needs_of(self.store, &remains.root.manifest, self.throttle).await {
                Ok(Ok(needs)) => marker.add(self.store, needs).await,
                Err(error) if error.as_failure_of_cell().is_none() => Err(error),
                // To purge a file whose manifest cannot be read is how an operator gets runs going again.
                Ok(Err(_)) | Err(_) => Ok(()),
            }
        };
        all.try_for_each_concurrent(RECORDS_AT_ONCE, mark).await
    }
}
