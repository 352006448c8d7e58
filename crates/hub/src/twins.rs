//! Keeps the purge of an object from taking an inline file with the same bytes: its twin.
//!
//! A purge goes by content. So one of an object that a branch seems not to use is refused, if that
//! branch has the same bytes inline.
//!
//! Invariant (saved): a commit rewrites [`InlineAdded`] before it is acknowledged, and a purge is made
//! only if that has not changed since it searched the branches.
//! A new branch rewrites that record too. And a file that was no object, and so needed no search, is
//! purged only if it still is none. A purge that has passed a twin because its branch has the object
//! too searches again after any commit.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tessera_catalog::{Error as CatalogError, InlineAdded, Twin, Twins};
use tessera_chunking::Sha256;
use tessera_metadata::{Key, Version};
use tessera_store::{Purged, Queue, RepositoryId, Root};
use tokio::time::Instant;

use crate::{Error, Hub, MAX_INLINE_BYTES, Result, hold};

const ROOTS_AT_ONCE: usize = 1000;
/// A purge searches again for this long while commits keep overtaking it.
const LONGEST_RACING: Duration = Duration::from_secs(120);

/// Objects and their sizes.
type Sizes = BTreeMap<Sha256, u64>;

/// Objects that are small enough to have twins, and had none at these versions of [`InlineAdded`].
pub(crate) struct WithoutTwins {
    pub(crate) objects: Sizes,
    versions: BTreeMap<Option<u64>, Option<Version>>,
    /// The fences against commits, if a branch has one of them both inline and as a large file.
    commits: Vec<(Key<InlineAdded>, Option<Version>)>,
}

/// What becomes of a purge that meets a twin.
#[derive(Clone, Copy, PartialEq)]
enum OnTwin {
    Refuse,
    /// It counts as earlier than a commit or an upload that brought those bytes back. So it must once
    /// it has taken anything.
    LeaveOut,
}

impl Hub {
    /// Refuses the purge of `files` if any is an object with a twin.
    pub(crate) async fn spare_twins(
        &self,
        repository: RepositoryId,
        files: &[Sha256],
    ) -> Result<WithoutTwins> {
        let mut objects = Sizes::new();
        for batch in files.chunks(ROOTS_AT_ONCE) {
            let roots = batch.iter().zip(hold(|| self.store.roots(repository, batch)).await?);
            objects.extend(
                roots.filter_map(|(it, root)| Some((*it, root.filter(|it| !it.inline)?.size))),
            );
        }
        objects.retain(|_, size| *size <= MAX_INLINE_BYTES as u64);
        self.search_for_twins(repository, objects, OnTwin::Refuse).await
    }

    /// Purges objects in which [`Self::spare_twins`] found nothing to spare.
    pub(crate) async fn purge_without_twins(
        &self,
        repository: RepositoryId,
        objects: WithoutTwins,
    ) -> Result<()> {
        self.purge_objects(repository, objects, OnTwin::Refuse).await
    }

    /// Purges the files that [`Self::spare_twins`] had no need to search for. If one has been uploaded
    /// since and has a twin, the purge counts as earlier than that upload, and so leaves it.
    pub(crate) async fn purge_unsearched(
        &self,
        repository: RepositoryId,
        files: &[Sha256],
    ) -> Result<()> {
        let may_have_twin = |root: &Root| !root.inline && root.size <= MAX_INLINE_BYTES as u64;
        let left = self.store.purge_except(repository, files, may_have_twin).await?;
        let objects = left.into_iter().map(|(sha256, root)| (sha256, root.size)).collect();
        let objects = self.search_for_twins(repository, objects, OnTwin::LeaveOut).await?;
        self.purge_objects(repository, objects, OnTwin::LeaveOut).await
    }

    async fn purge_objects(
        &self,
        repository: RepositoryId,
        mut left: WithoutTwins,
        mut on_twin: OnTwin,
    ) -> Result<()> {
        let (began, mut queue) = (Instant::now(), Queue::default());
        while !left.objects.is_empty() {
            // An object takes as much of the transaction as four fences do.
            let room = Purged::AT_ONCE - left.commits.len() / 4;
            let (batch, sizes): (Vec<Sha256>, BTreeSet<u64>) =
                left.objects.iter().take(room).unzip();
            let fences = sizes.into_iter().map(Some).chain([None]);
            let fences = fences.map(|it| (InlineAdded::key(repository, it), left.versions[&it]));
            let fences = fences.chain(left.commits.clone());
            if self.store.purge_behind(repository, &batch, &Vec::from_iter(fences), &queue).await? {
                batch.iter().for_each(|sha256| _ = left.objects.remove(sha256));
                (on_twin, queue) = (OnTwin::LeaveOut, Queue::default());
            } else if began.elapsed() < LONGEST_RACING {
                left = self.search_for_twins(repository, left.objects, on_twin).await?;
            } else {
                return Err(CatalogError::Contended.into());
            }
        }
        Ok(())
    }

    async fn search_for_twins(
        &self,
        repository: RepositoryId,
        mut objects: Sizes,
        on_twin: OnTwin,
    ) -> Result<WithoutTwins> {
        if objects.is_empty() {
            return Ok(WithoutTwins { objects, versions: BTreeMap::new(), commits: Vec::new() });
        }
        let sizes = BTreeSet::from_iter(objects.values().copied().map(Some).chain([None]));
        let commits = vec![InlineAdded::key_of_commits(repository)];
        let fences = sizes.iter().map(|it| InlineAdded::key(repository, *it));
        let fences = Vec::from_iter(commits.iter().cloned().chain(fences));
        let read =
            || async { self.store.metadata().get_many(&fences).await.map_err(CatalogError::from) };
        let mut versions = hold(read).await?.into_iter().map(|found| Some(found?.version));
        let commits = Vec::from_iter(commits.into_iter().zip(&mut versions));
        let versions = sizes.into_iter().zip(versions).collect();
        // The twin of an object that has been purged already is gone too.
        let hashes = Vec::from_iter(objects.keys().copied());
        let purged = hold(|| self.store.purged(repository, &hashes)).await?;
        let live = objects.clone().into_iter().zip(purged).filter(|(_, purged)| !purged);
        let mut live: Sizes = live.map(|(object, _)| object).collect();
        while !live.is_empty() {
            let hashes = BTreeSet::from_iter(live.keys().copied());
            let Twin { sha256, branch, path } =
                match hold(|| self.catalog.find_only_inline(repository, &hashes)).await? {
                    Twins::None => break,
                    Twins::BesideObjects => return Ok(WithoutTwins { objects, versions, commits }),
                    Twins::Alone(twin) => twin,
                };
            if on_twin == OnTwin::Refuse {
                return Err(Error::InUseInline { branch: branch.short().to_owned(), path });
            }
            live.remove(&sha256);
            objects.remove(&sha256);
        }
        Ok(WithoutTwins { objects, versions, commits: Vec::new() })
    }
}
