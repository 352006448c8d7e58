//! Refuses a purge that would also delete a current file which the user's listing did not show.
//!
//! A purge goes by content, and `lfs-files` gives each object one path. So a purge is refused if the
//! head of a branch, or a tag, has the same bytes at another path, or if a branch has them inline.
//! That goes for the present listing, and for the last one that the purge's token was given. Nor may any
//! commit, branch or tag have named the bytes since that one.
//!
//! Invariant (saved): an object is purged behind [`Fences`] that were read before the search. And a file
//! that was no object, and so needed no search, is purged only if it still is none.

use std::collections::{BTreeMap, BTreeSet};

use futures::TryFutureExt;
use tessera_catalog::{Digest, Error as CatalogError, SinceListing, Twin};
use tessera_chunking::Sha256;
use tessera_store::{PurgeKind, Purged, Queue, RepositoryId};
use tokio::time::Instant;

use crate::fences::{Fences, LONGEST_RACING};
use crate::{Error, Hub, Result, hold};

const ROOTS_AT_ONCE: usize = 1000;

/// Objects and their sizes.
type Sizes = BTreeMap<Sha256, u64>;

/// Objects whose bytes a search found in no other file, with the fences that were read before that search.
pub(crate) struct Unshared {
    pub(crate) objects: Sizes,
    /// How far that search has come from its token's listing.
    pub(crate) since: SinceListing,
    fences: Fences,
}

/// How far a purge has come, which decides what becomes of it if it finds shared bytes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    /// It has taken nothing, and is refused.
    Untouched,
    /// It has taken some objects. It counts as earlier than a commit that carried those bytes, and
    /// so leaves those. A commit that only named them cannot have come later, so it then stops.
    Begun,
    /// These objects were uploaded after it began. It counts as earlier than that, and leaves them.
    AtLateUploads,
}

#[tessera_runtime::boxed]
impl Hub {
    /// Refuses the purge of `files` if any is an object whose bytes another file has.
    pub(crate) async fn refuse_if_shared(
        &self,
        repository: RepositoryId,
        files: &[Sha256],
        since: SinceListing,
    ) -> Result<Unshared> {
        let mut objects = Sizes::new();
        for batch in files.chunks(ROOTS_AT_ONCE) {
            let roots = batch.iter().zip(hold(|| self.store.roots(repository, batch)).await?);
            objects.extend(
                roots.filter_map(|(it, root)| Some((*it, root.filter(|it| !it.inline)?.size))),
            );
        }
        self.search_other_paths(repository, objects, since, Stage::Untouched).await
    }

    /// Purges objects in which [`Self::refuse_if_shared`] found no shared bytes.
    pub(crate) async fn purge_unshared(
        &self,
        repository: RepositoryId,
        objects: Unshared,
    ) -> Result<()> {
        self.purge_objects(repository, objects, Stage::Untouched).await
    }

    /// Purges the files that [`Self::refuse_if_shared`] had no need to search for.
    pub(crate) async fn purge_unsearched(
        &self,
        repository: RepositoryId,
        files: &[Sha256],
        token: Digest,
    ) -> Result<()> {
        let mut objects = Sizes::new();
        for batch in Vec::from_iter(BTreeSet::from_iter(files.to_vec())).chunks(Purged::AT_ONCE) {
            let purge =
                || self.store.purge_except(repository, batch, |root| !root.inline).err_into();
            let left = self.past_lifted_fences(repository, purge).await?;
            objects.extend(left.into_iter().map(|(sha256, root)| (sha256, root.size)));
        }
        let objects = self
            .search_other_paths(repository, objects, SinceListing::of(token), Stage::AtLateUploads)
            .await?;
        self.purge_objects(repository, objects, Stage::AtLateUploads).await
    }

    async fn purge_objects(
        &self,
        repository: RepositoryId,
        mut left: Unshared,
        mut stage: Stage,
    ) -> Result<()> {
        let (began, mut queue) = (Instant::now(), Queue::default());
        while !left.objects.is_empty() {
            let batch = left.objects.iter().take(Purged::AT_ONCE);
            let batch = Vec::from_iter(batch.map(|(sha256, size)| (*sha256, *size)));
            let purge =
                || left.fences.purge(&self.store, (&batch, PurgeKind::ByHash), &queue).err_into();
            if self.past_lifted_fences(repository, purge).await? {
                batch.iter().for_each(|(sha256, _)| _ = left.objects.remove(sha256));
                (stage, queue) = (stage.max(Stage::Begun), Queue::default());
            } else if began.elapsed() < LONGEST_RACING {
                left = self.search_other_paths(repository, left.objects, left.since, stage).await?;
            } else {
                return Err(CatalogError::Contended.into());
            }
        }
        Ok(())
    }

    async fn search_other_paths(
        &self,
        repository: RepositoryId,
        mut objects: Sizes,
        since: SinceListing,
        stage: Stage,
    ) -> Result<Unshared> {
        let fences = Fences::of_files(&self.store, repository, &objects).await?;
        if objects.is_empty() {
            return Ok(Unshared { objects, since, fences });
        }
        // A file with the bytes of an object that has been purged already is gone too.
        let hashes = Vec::from_iter(objects.keys().copied());
        let purged = hold(|| self.store.purged(repository, &hashes)).await?;
        let live =
            hashes.into_iter().zip(purged).filter_map(|(it, purged)| (!purged).then_some(it));
        let live = BTreeSet::from_iter(live);
        let search = || async {
            let mut since = since.clone();
            let twins = self.catalog.find_twins(repository, &live, &mut since).await?;
            Ok::<_, Error>((twins, since))
        };
        let (twins, since) = hold(search).await?;
        for Twin { sha256, reference, path, is_inline, is_listed_now } in twins {
            match stage {
                Stage::Untouched if is_listed_now => {
                    return Err(Error::MovedSinceListed { reference, path, sha256 });
                }
                Stage::Untouched => return Err(Error::SharesBytes { reference, path, sha256 }),
                Stage::Begun if !is_inline => return Err(Error::PurgeStopped { reference, path }),
                Stage::Begun | Stage::AtLateUploads => _ = objects.remove(&sha256),
            }
        }
        Ok(Unshared { objects, since, fences })
    }
}
