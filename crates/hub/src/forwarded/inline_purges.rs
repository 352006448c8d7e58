//! Finds which of the legacy hub's inline files have been purged, or would be.
//!
//! A purge names a SHA-256, and hides every file with those bytes. The legacy hub lists an inline
//! file only by git's id, so its SHA-256 is learnt by reading it. That is done once for each file,
//! and only in a repository that has a purge.

use std::collections::{BTreeMap, BTreeSet};

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use tessera_catalog::{
    BlobId, CommitId, DEFAULT_BRANCH, Error as CatalogError, PathGroups, RefName, Repository, Twin,
    Twins,
};
use tessera_chunking::Sha256;
use tessera_legacy::{self as legacy, Folder, fits_a_url};
use tessera_runtime::fault;
use tessera_store::{Purges, RepositoryId};

use super::There;
use super::cached::get_or_read;
use crate::twins::Sizes;
use crate::{Error, Hub, Result};

const READS_AT_ONCE: usize = 8;

impl Hub {
    /// Whether anything has ever been purged from a repository.
    pub(super) async fn has_purges(&self, repository: RepositoryId) -> Result<bool> {
        let purges = self.store.metadata().get(&repository.key::<Purges>()).await;
        Ok(purges.map_err(CatalogError::from)?.is_some())
    }

    /// Those of a commit's `inline` files that were purged, and those of its `large` ones. All tombstones
    /// are read together, after the inline files, which may take long.
    pub(super) async fn purged_in(
        &self,
        (repository, commit): (&Repository, CommitId),
        mut inline: Vec<(String, BlobId)>,
        large: &[Sha256],
    ) -> Result<(BTreeSet<BlobId>, BTreeSet<Sha256>)> {
        // Such a file cannot be read, and that must not keep its neighbours from being listed.
        inline.retain(|(path, _)| fits_a_url(path));
        if inline.is_empty() {
            let purged = self.store.purged(repository.id, large).await?;
            return Ok((BTreeSet::new(), those_of(large, &purged)));
        }
        if !self.has_purges(repository.id).await? {
            return Ok(Default::default());
        }
        let blobs: Vec<_> = inline.iter().map(|(_, blob)| *blob).collect();
        fault::gate("read-before-inline-hashes").await;
        let hashes = self.inline_hashes(repository, commit, inline).await?;
        self.confirm_if_purged(repository, &hashes).await?;
        let all = [&hashes, large].concat();
        let mut purged = self.store.purged(repository.id, &all).await?;
        if let Some(migration) = self.migration().filter(|_| purged[..hashes.len()].contains(&true))
        {
            // This may be the very commit that brings them back.
            migration.settle_returns(repository, &hashes).boxed().await?;
            purged = self.store.purged(repository.id, &all).await?;
        }
        let (of_inline, of_large) = purged.split_at(hashes.len());
        Ok((those_of(&blobs, of_inline), those_of(large, of_large)))
    }

    async fn inline_hashes(
        &self,
        repository: &Repository,
        commit: CommitId,
        files: Vec<(String, BlobId)>,
    ) -> Result<Vec<Sha256>> {
        let forwarding = self.forwarding.as_ref().expect("only forwarded reads come here");
        let legacy = forwarding.migration.legacy();
        let hash = |(path, blob): (String, BlobId)| async move {
            let read = || async {
                let content = legacy.read_inline(&repository.name, commit, &path).await?;
                match BlobId::of(&content) == blob {
                    true => Ok(Sha256::of(&content)),
                    false => Err(Error::DamagedOnLegacy(path.clone())),
                }
            };
            get_or_read(&forwarding.inline_hashes, &blob, read).await
        };
        stream::iter(files).map(hash).buffered(READS_AT_ONCE).boxed().try_collect().await
    }
}

impl There<'_> {
    /// Those of these files that the legacy hub has as objects.
    pub(crate) async fn sizes(self, files: &[Sha256]) -> Result<Sizes> {
        let sizes = files.iter().zip(self.legacy().sizes(&self.repository.name, files).await?);
        Ok(sizes.filter_map(|(sha256, size)| Some((*sha256, size?))).collect())
    }

    /// Like the catalog's. Only an inline file that is as long as one of the objects is read.
    pub(crate) async fn find_only_inline(self, objects: &Sizes) -> Result<Twins> {
        let sizes = BTreeSet::from_iter(objects.values().copied());
        let (default, refs) =
            futures::try_join!(self.revision(DEFAULT_BRANCH), self.clone().refs())?;
        let mut relied_on = None::<PathGroups>;
        for (name, head) in refs {
            let RefName::Branch(_) = name else { continue };
            let theirs = legacy::Repository { commit: Some(head), ..default.clone() };
            let (mut large, mut inline) = (BTreeMap::new(), Vec::new());
            let listing = self.listing(&theirs, Folder::EVERYTHING).await?;
            for (path, file) in listing.iter() {
                let Some(file) = file else { continue };
                large.extend(file.sha256.map(|sha256| (sha256, path)));
                if file.sha256.is_none() && sizes.contains(&file.size) && fits_a_url(path) {
                    inline.push((path.clone(), file.blob));
                }
            }
            let hashes = self.hub.inline_hashes(&self.repository, head, inline.clone()).await?;
            let is_a_twin =
                |sha256: &Sha256| objects.contains_key(sha256) && !large.contains_key(sha256);
            if let Some(at) = hashes.iter().position(is_a_twin) {
                let (sha256, (path, _)) = (hashes[at], inline.swap_remove(at));
                return Ok(Twins::Alone(Twin { sha256, branch: name, path }));
            }
            for sha256 in hashes.iter().filter(|sha256| objects.contains_key(sha256)) {
                relied_on.get_or_insert_default().add_with_folders(large[sha256]);
            }
        }
        Ok(relied_on.map_or(Twins::None, Twins::BesideObjects))
    }
}

fn those_of<T: Copy + Ord>(files: &[T], are_purged: &[bool]) -> BTreeSet<T> {
    files.iter().zip(are_purged).filter_map(|(file, is)| is.then_some(*file)).collect()
}
