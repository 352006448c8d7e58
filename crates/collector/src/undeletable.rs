//! Keeps a sweep from taking the chunks of a file that can still be undeleted, and keeps the way back
//! open until that sweep. Otherwise the cap would hold back only chunks that nothing leads to.
//!
//! A run condemns by a mark that is older than the newest uploads. So a live file's chunks can be
//! condemned, and their grace can be over before the file has been purged. Leaving a pack out of a
//! note is always safe (`models/gc.pml`).

use std::collections::{BTreeMap, BTreeSet};

use futures::TryStreamExt;
use tessera_chunking::Hash;
use tessera_formats::ChunkSet;
use tessera_metadata::{Key, Partition, Versioned};
use tessera_runtime::Timestamp;
use tessera_store::{Manifest, PackRecord, Remains, RepositoryId, Root};
use tokio::sync::OnceCell;

use crate::Result;
use crate::manifest::{Needs, needs_of};
use crate::marks::Marker;
use crate::partitions::RECORDS_AT_ONCE;
use crate::protocol::Noted;
use crate::references::repository_of;
use crate::run::{Run, share_of};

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
        let cap = (&noted, &OnceCell::new());
        self.each_partition(self.own_partitions(), |it| self.mark_remains(it, &marker, cap))
            .await?;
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

    /// Whether the cap will hold some of the noted packs back.
    async fn exceeds_the_cap(&self, noted: &Noted) -> Result<bool> {
        let mut bytes = 0;
        for packs in noted.0.values().flat_map(|packs| packs.chunks(RECORDS_AT_ONCE)) {
            let keys =
                Vec::from_iter(packs.iter().map(|it| PackRecord::key(self.metadata(), &it.0)));
            for Versioned { value: it, .. } in
                self.metadata().get_many(&keys).await?.iter().flatten()
            {
                bytes += share_of(it, &it.condemned) * it.copies().count() as u64;
            }
            if bytes > self.cap_bytes() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Expired remains spare only their manifest, in a capped run. It is so small that it would fit
    /// in what is left of any cap, and nothing would then lead to the chunks that are held back.
    async fn mark_remains(
        &self,
        partition: Partition,
        marker: &Marker,
        (noted, is_capped): (&Noted, &OnceCell<bool>),
    ) -> Result<()> {
        let is_over = |at: Timestamp| at.age() >= self.options.grace;
        let mut deleted = self.uncleared(partition).await?;
        deleted.retain(|(_, retired)| !retired.is_fence && is_over(retired.at));
        let expired = &BTreeSet::from_iter(deleted.into_iter().map(|(id, _)| id));
        let all = self.metadata().scan_all(Key::<Remains>::new(partition)).err_into();
        let mark = |(key, Versioned { value: remains, .. }): (_, Versioned<Remains>)| async move {
            let has_expired =
                remains.purged_at.is_some_and(is_over) || expired.contains(&repository_of(&key));
            let only = match remains.root.manifest {
                _ if !has_expired => None,
                Manifest::Paged(pack)
                    if *is_capped.get_or_try_init(|| self.exceeds_the_cap(noted)).await? =>
                {
                    Some(pack)
                }
                _ => return Ok(()),
            };
            let _turn = self.turn_for_a_record().await;
            let Some(mut needs) = self.needs_of_removed(&remains.root).await? else {
                return Ok(());
            };
            if let Some(pack) = only {
                let manifest = needs.chunks.remove_entry(&pack);
                // With no other chunks, the manifest is in a cell that does not answer.
                if !needs.chunks.is_empty() && !self.will_sweep_any(&needs.chunks).await? {
                    return Ok(());
                }
                needs.chunks = BTreeMap::from_iter(manifest);
            }
            marker.add(self.store, needs).await
        };
        all.try_for_each_concurrent(RECORDS_AT_ONCE, mark).await
    }

    /// Whether a deleted repository has a file whose chunks are still to be condemned or swept.
    pub(crate) async fn has_files_to_sweep(&self, deleted: RepositoryId) -> Result<bool> {
        let mut roots = self.metadata().scan_all(deleted.key::<Root>());
        while let Some((_, root)) = roots.try_next().await? {
            if !matches!(root.value.manifest, Manifest::Embedded(_)) {
                return Ok(true);
            }
        }
        let mut all = self.metadata().scan_all(deleted.key::<Remains>());
        while let Some((_, remains)) = all.try_next().await? {
            if self.awaits_a_sweep(&remains.value.root).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether a removed file has condemned chunks that a later sweep will take. A chunk's grace ends
    /// later than its file's, and the cap may then hold it back.
    pub(crate) async fn awaits_a_sweep(&self, root: &Root) -> Result<bool> {
        if self.options.grace.is_zero() {
            return Ok(false);
        }
        match self.needs_of_removed(root).await? {
            Some(needs) => self.will_sweep_any(&needs.chunks).await,
            None => Ok(false),
        }
    }

    async fn will_sweep_any(&self, chunks: &BTreeMap<Hash, ChunkSet>) -> Result<bool> {
        let keys = Vec::from_iter(chunks.keys().map(|it| PackRecord::key(self.metadata(), it)));
        let records = self.metadata().get_many(&keys).await?;
        self.effort.add_records(keys.len() as u64);
        Ok(chunks.values().zip(records).any(|(needed, record)| {
            record.is_some_and(|Versioned { value: record, .. }| {
                !record.damaged
                    && !record.condemned.intersection(needed).is_empty()
                    && (!self.is_due(&record) || self.will_be_worth_sweeping(&record))
            })
        }))
    }

    /// What a removed file needs, unless its manifest is gone or damaged. While that manifest's cell fails, it is
    /// known to need only the manifest itself.
    async fn needs_of_removed(&self, root: &Root) -> Result<Option<Needs>> {
        match (needs_of(self.store, &root.manifest, self.throttle).await, &root.manifest) {
            // To purge a file whose manifest cannot be read is how an operator gets runs going again.
            (Err(error), Manifest::Paged(pack)) if error.as_failure_of_cell().is_some() => {
                let record = self.metadata().get(&PackRecord::key(self.metadata(), pack)).await?;
                let chunks = record.map(|it| [(*pack, it.value.present)].into());
                Ok(chunks.map(|chunks| Needs { chunks, ..Needs::default() }))
            }
            (needs, _) => Ok(needs?.ok()),
        }
    }
}
