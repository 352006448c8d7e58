//! Drops hints that lead nowhere, and rebuilds those that were lost. Either only affects space.

use std::collections::{BTreeMap, BTreeSet};

use futures::TryStreamExt;
use futures::stream::TryChunksError;
use quick_cache::sync::Cache;
use tessera_metadata::{Key, MAX_OPERATIONS, Partition, Transaction, Versioned};
use tessera_runtime::{ErrorKind, Throttle};
use tessera_store::{FileId, Hint, Recent, RepositoryId, Root};

use crate::resume::Step;
use crate::run::Run;
use crate::steps::{REQUEST_BYTES, patiently};
use crate::{Collector, Result};

/// A large file has thousands of hints, spread over every partition.
const REMEMBERED_FILES: usize = 4 << 20;
const REPOSITORIES_AT_ONCE: usize = 8;

/// A pack's table is about this much smaller than its chunks.
const BYTES_PER_TABLE_BYTE: u64 = 1024;

#[tessera_runtime::boxed]
impl Run<'_> {
    /// Removes files that have gone from all hints, if this run found that any had.
    pub(crate) async fn forget_missing_files(&self) -> Result<()> {
        let report = self.report.lock().clone();
        if report.swept_packs + report.compacted_packs + report.cleared_repositories == 0 {
            return Ok(());
        }
        self.trim_all_hints(report.mark.references as usize).await?;
        let affected = self.progress.lock().lost_hints.clone();
        self.pass_all_hints_on(&affected).await
    }

    pub(crate) async fn pass_all_hints_on(&self, affected: &BTreeSet<RepositoryId>) -> Result<()> {
        let affected = affected.iter().map(|it| (it.partition(), *it)).collect();
        let pass_on = |repository| self.pass_hints_on(repository);
        self.step_over(Step::PassHintsOn, affected, REPOSITORIES_AT_ONCE, pass_on).await
    }

    /// It remembers that about so many `files` have roots.
    pub(crate) async fn trim_all_hints(&self, files: usize) -> Result<()> {
        let standing = Cache::new(REMEMBERED_FILES.min(files + 1024));
        self.step(Step::TrimHints, |partition| self.trim_hints(partition, &standing)).await
    }

    /// A file writes no hints for the chunks that it inherits. So when the file that wrote them has
    /// gone, the repository's recent files take them over, the newest first.
    async fn pass_hints_on(&self, repository: RepositoryId) -> Result<()> {
        let Some(recent) = self.metadata().get(&repository.key::<Recent>()).await? else {
            return Ok(());
        };
        for &(file, size) in recent.value.files() {
            if let Some(root) = self.store.root(repository, &file.sha256).await? {
                self.throttle.admit(REQUEST_BYTES + size / BYTES_PER_TABLE_BYTE).await;
                self.effort.add_requests(1, size / BYTES_PER_TABLE_BYTE);
                // A file that cannot be read is for the scrub to report.
                self.store.take_over_hints(file, &root).await.ok();
            }
        }
        Ok(())
    }

    async fn trim_hints(
        &self,
        partition: Partition,
        standing: &Cache<Key<Root>, ()>,
    ) -> Result<()> {
        let hints = self.metadata().scan_all(Key::<Hint>::new(partition));
        let mut pages = hints.try_chunks(MAX_OPERATIONS);
        while let Some(page) = pages.try_next().await.map_err(|TryChunksError(_, error)| error)? {
            let places = page.iter().flat_map(|(_, hint)| hint.value.oldest_first());
            let missing = self.missing(places.map(|(file, _)| file).collect(), standing).await?;
            self.effort.add_records(page.len() as u64);
            self.progress.lock().lost_hints.extend(missing.iter().map(|file| file.repository));
            let (mut transaction, mut dropped) = (Transaction::new(partition), 0);
            for (key, Versioned { value: mut hint, version }) in page {
                let before = hint.clone();
                hint.retain(|(file, _)| !missing.contains(file));
                if hint == before {
                    continue;
                }
                transaction.require(&key, Some(version));
                if hint == Hint::default() {
                    transaction.delete(&key);
                    dropped += 1;
                } else {
                    transaction.put(&key, &hint);
                }
            }
            if !transaction.is_empty() && self.metadata().commit(transaction).await?.is_committed()
            {
                self.report.lock().dropped_hints += dropped;
            }
        }
        Ok(())
    }

    /// Those of `files` that have no root. Only a root's presence is remembered, since an upload
    /// may be about to make one.
    async fn missing(
        &self,
        files: BTreeSet<FileId>,
        standing: &Cache<Key<Root>, ()>,
    ) -> Result<BTreeSet<FileId>> {
        let keyed = files.into_iter().map(|file| (Root::key(file.repository, &file.sha256), file));
        let unknown: BTreeMap<_, _> =
            keyed.filter(|(key, _)| !standing.contains_key(key)).collect();
        let roots = self.metadata().get_many(&unknown.keys().cloned().collect::<Vec<_>>()).await?;
        let mut missing = BTreeSet::new();
        for ((key, file), root) in unknown.into_iter().zip(roots) {
            match root {
                Some(_) => standing.insert(key, ()),
                None => drop(missing.insert(file)),
            }
        }
        Ok(missing)
    }
}

#[tessera_runtime::boxed]
impl Collector {
    /// Writes the hints of every sound file anew, from tables alone. Returns how many files that was.
    pub async fn rebuild_hints(&self, throttle: &Throttle) -> Result<u64> {
        let mut files = 0;
        for partition in self.store.metadata().partitions() {
            files +=
                patiently(&self.settings, || self.rebuild_hints_in(partition, throttle)).await?;
        }
        Ok(files)
    }

    async fn rebuild_hints_in(&self, partition: Partition, throttle: &Throttle) -> Result<u64> {
        let mut roots = self.store.metadata().scan_all(Key::<Root>::new(partition));
        let mut files = 0;
        while let Some((key, root)) = roots.try_next().await? {
            let (repository, sha256) = Root::identify(&key);
            throttle.admit(REQUEST_BYTES + root.value.size / BYTES_PER_TABLE_BYTE).await;
            match self.store.rebuild_hints(FileId { repository, sha256 }, &root.value).await {
                Ok(()) => files += 1,
                Err(tessera_store::Error::Gone { .. }) => {}
                Err(error) if error.kind() == ErrorKind::Corrupt => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(files)
    }
}
