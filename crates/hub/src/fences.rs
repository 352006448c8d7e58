//! Makes a purge conditional on the search that came before it (`models/twins.pml`, `prune.pml`).
//!
//! Invariant (saved): a commit rewrites [`FileAdded`] in its own transaction, and so does a new branch or
//! tag. A purge reads those records, then searches, and is made only if they have not changed.
//! In a bucket, each change of a key rewrites its file's [`Count`], which serves in their place.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::TryFutureExt;
use tessera_catalog::{Error as CatalogError, FileAdded};
use tessera_chunking::Sha256;
use tessera_metadata::Version;
use tessera_runtime::fault;
use tessera_store::{Count, Counted, FileId, PurgeKind, Purged, Queue, RepositoryId, Store};

use crate::{Result, hold};

/// A purge searches again for this long while commits keep overtaking it.
pub(crate) const LONGEST_RACING: Duration = Duration::from_secs(120);

/// The versions of [`FileAdded`] for some file sizes, read before a search. A purge is conditional on them.
pub(crate) struct Fences {
    repository: RepositoryId,
    versions: BTreeMap<Option<u64>, Option<Version>>,
    /// In a bucket, those of the files' counts.
    counts: BTreeMap<Sha256, Option<Version>>,
}

#[tessera_runtime::boxed]
impl Fences {
    pub(crate) async fn read(
        store: &Store,
        repository: RepositoryId,
        sizes: BTreeSet<u64>,
    ) -> Result<Self> {
        let any_size = (!sizes.is_empty()).then_some(None);
        let sizes = Vec::from_iter(any_size.into_iter().chain(sizes.into_iter().map(Some)));
        let keys = Vec::from_iter(sizes.iter().map(|it| FileAdded::key(repository, *it)));
        let found = hold(|| store.metadata().get_many(&keys).err_into::<CatalogError>()).await?;
        let versions = found.into_iter().map(|found| Some(found?.version));
        let versions = sizes.into_iter().zip(versions).collect();
        Ok(Self { repository, versions, counts: BTreeMap::new() })
    }

    /// Those for these files, with their sizes, in a repository that may be a bucket's.
    pub(crate) async fn of_files(
        store: &Store,
        repository: RepositoryId,
        files: &BTreeMap<Sha256, u64>,
    ) -> Result<Self> {
        let mut fences = Self::read(store, repository, files.values().copied().collect()).await?;
        let (metadata, counted) = (store.metadata(), repository.key::<Counted>());
        if !files.is_empty()
            && hold(|| metadata.get(&counted).err_into::<CatalogError>()).await?.is_some()
        {
            let keys = Vec::from_iter(
                files.keys().map(|&sha256| Count::key(FileId { repository, sha256 })),
            );
            let found = hold(|| metadata.get_many(&keys).err_into::<CatalogError>()).await?;
            let versions = found.into_iter().map(|found| Some(found?.version));
            fences.counts = files.keys().copied().zip(versions).collect();
        }
        Ok(fences)
    }

    /// Purges at most [`Purged::AT_ONCE`] files of those sizes, unless the search is out of date.
    /// Returns whether it did.
    pub(crate) async fn purge(
        &self,
        store: &Store,
        (batch, kind): (&[(Sha256, u64)], PurgeKind),
        queue: &Queue,
    ) -> Result<bool> {
        assert!(batch.len() <= Purged::AT_ONCE, "one transaction has room for no more");
        let (files, sizes): (Vec<Sha256>, BTreeSet<u64>) = batch.iter().copied().unzip();
        if !self.counts.is_empty() {
            let repository = self.repository;
            let fence = |&sha256| (Count::key(FileId { repository, sha256 }), self.counts[&sha256]);
            let fences = Vec::from_iter(files.iter().map(fence));
            return Ok(store.purge_behind(repository, (&files, kind), &fences, queue).await?);
        }
        let sizes = sizes.into_iter().map(Some).chain([None]);
        let fences = sizes.map(|it| (FileAdded::key(self.repository, it), self.versions[&it]));
        let fences = Vec::from_iter(fences.filter(|_| !fault::planted("BUG_PURGE_UNFENCED")));
        Ok(store.purge_behind(self.repository, (&files, kind), &fences, queue).await?)
    }
}
