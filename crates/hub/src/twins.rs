//! Keeps the purge of an object from taking an inline file with the same bytes: its twin.
//!
//! A purge goes by content. So one of an object that a branch seems not to use is refused, if that
//! branch has the same bytes inline.
//!
//! Invariant (saved): a commit rewrites [`InlineAdded`] before it is acknowledged, and a purge is made
//! only if that has not changed since it searched the branches. A forwarded commit lands before it
//! can do that, so it then looks for tombstones. One of the two always sees the other.
//! A new branch rewrites that record too. A forwarded one does so before it is sent, and a search waits
//! for it to land. And a file that was no object, and so needed no search, is purged only if it still is none.
//! A purge that has passed a twin because its branch has the object too searches again after any commit
//! that may have taken that away. A forwarded one is recorded by its paths before it is sent and after it
//! has landed, and in between the purge waits for it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use tessera_accounts::Caller;
use tessera_catalog::{Error as CatalogError, InlineAdded, PathGroups, Repository, Twin, Twins};
use tessera_chunking::Sha256;
use tessera_metadata::{Key, Version};
use tessera_store::{Purged, Queue, Root};
use tokio::time::Instant;

use crate::forwarded::{Forwarding, There};
use crate::{Draft, Error, Hub, MAX_INLINE_BYTES, Result, hold};

const ROOTS_AT_ONCE: usize = 1000;
/// A purge searches again for this long while commits keep overtaking it.
const LONGEST_RACING: Duration = Duration::from_secs(120);

/// Objects and their sizes.
pub(crate) type Sizes = BTreeMap<Sha256, u64>;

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
        caller: &Caller,
        repository: &Repository,
        files: &[Sha256],
    ) -> Result<WithoutTwins> {
        let (mut objects, mut others) = (Sizes::new(), Vec::new());
        for batch in files.chunks(ROOTS_AT_ONCE) {
            let roots = hold(|| self.store.roots(repository.id, batch)).await?;
            for (sha256, root) in batch.iter().zip(roots) {
                match root.filter(|root| !root.inline) {
                    Some(root) => drop(objects.insert(*sha256, root.size)),
                    None => others.push(*sha256),
                }
            }
        }
        if !others.is_empty() && !repository.authority.is_switched() {
            let others = &others;
            let there = |there| There::sizes(there, others);
            let here = |id| async move {
                let roots = others.iter().zip(self.store.roots(id, others).await?);
                let roots =
                    roots.filter_map(|(it, root)| Some((*it, root.filter(|it| !it.inline)?)));
                Ok(roots.map(|(sha256, root)| (sha256, root.size)).collect())
            };
            objects.extend(
                hold(|| self.read_repository(caller, &repository.name, there, here)).await?,
            );
        }
        objects.retain(|_, size| *size <= MAX_INLINE_BYTES as u64);
        self.search_for_twins(caller, repository, objects, OnTwin::Refuse).await
    }

    /// Purges objects in which [`Self::spare_twins`] found nothing to spare.
    pub(crate) async fn purge_without_twins(
        &self,
        caller: &Caller,
        repository: &Repository,
        objects: WithoutTwins,
    ) -> Result<()> {
        self.purge_objects(caller, repository, objects, OnTwin::Refuse).await
    }

    /// Purges the files that [`Self::spare_twins`] had no need to search for. If one has been uploaded
    /// since and has a twin, the purge counts as earlier than that upload, and so leaves it.
    pub(crate) async fn purge_unsearched(
        &self,
        caller: &Caller,
        repository: &Repository,
        files: &[Sha256],
    ) -> Result<()> {
        let may_have_twin = |root: &Root| !root.inline && root.size <= MAX_INLINE_BYTES as u64;
        let left = self.store.purge_except(repository.id, files, may_have_twin).await?;
        let objects = left.into_iter().map(|(sha256, root)| (sha256, root.size)).collect();
        let objects = self.search_for_twins(caller, repository, objects, OnTwin::LeaveOut).await?;
        self.purge_objects(caller, repository, objects, OnTwin::LeaveOut).await
    }

    async fn purge_objects(
        &self,
        caller: &Caller,
        repository: &Repository,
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
            let fences = fences.map(|it| (InlineAdded::key(repository.id, it), left.versions[&it]));
            let fences = fences.chain(left.commits.clone());
            if self
                .store
                .purge_behind(repository.id, &batch, &Vec::from_iter(fences), &queue)
                .await?
            {
                batch.iter().for_each(|sha256| _ = left.objects.remove(sha256));
                (on_twin, queue) = (OnTwin::LeaveOut, Queue::default());
            } else if began.elapsed() < LONGEST_RACING {
                left = self.search_for_twins(caller, repository, left.objects, on_twin).await?;
            } else {
                return Err(CatalogError::Contended.into());
            }
        }
        Ok(())
    }

    /// Brings back those inline `files` of a commit that has just landed on the legacy hub, which a
    /// purge has taken as twins. It would have been refused if it had seen the commit, so it came first.
    pub(crate) async fn bring_back_twins(
        &self,
        forwarding: &Forwarding,
        draft: &mut Draft,
        files: BTreeMap<Sha256, Bytes>,
    ) -> Result<()> {
        let hashes: Vec<_> = files.keys().copied().collect();
        let purged = hold(|| self.store.purged(draft.repository.id, &hashes)).await?;
        for ((sha256, content), _) in files.into_iter().zip(purged).filter(|(_, purged)| *purged) {
            let (legacy, file) = (forwarding.migration.legacy(), [sha256]);
            let object = Sizes::from([(sha256, content.len() as u64)]);
            if hold(|| legacy.sizes(&draft.repository.name, &file)).await?[0].is_some()
                && let Twins::Alone(_) =
                    self.find_twins(&draft.caller, &draft.repository, &object).await?
            {
                draft.purged.insert(sha256, content);
            }
        }
        self.bring_back_purged(draft).await
    }

    async fn search_for_twins(
        &self,
        caller: &Caller,
        repository: &Repository,
        mut objects: Sizes,
        on_twin: OnTwin,
    ) -> Result<WithoutTwins> {
        if objects.is_empty() {
            return Ok(WithoutTwins { objects, versions: BTreeMap::new(), commits: Vec::new() });
        }
        let sizes = BTreeSet::from_iter(objects.values().copied().map(Some).chain([None]));
        let forwarding = self.forwarding_for(Some(repository))?;
        let fences_of = |paths: &PathGroups| {
            let made_here = InlineAdded::key_of_commits(repository.id);
            Vec::from_iter(paths.keys(repository.id).chain([made_here]))
        };
        // Only the search shows which paths matter.
        let commits = fences_of(&forwarding.map(|_| PathGroups::all()).unwrap_or_default());
        let fences = sizes.iter().map(|it| InlineAdded::key(repository.id, *it));
        let fences = Vec::from_iter(commits.iter().cloned().chain(fences));
        let read =
            || async { self.store.metadata().get_many(&fences).await.map_err(CatalogError::from) };
        let mut versions = hold(read).await?.into_iter().map(|found| Some(found?.version));
        let mut commits = Vec::from_iter(commits.into_iter().zip(&mut versions));
        let versions = sizes.into_iter().zip(versions).collect();
        // The twin of an object that has been purged already is gone too.
        let hashes = Vec::from_iter(objects.keys().copied());
        let purged = hold(|| self.store.purged(repository.id, &hashes)).await?;
        let live = objects.clone().into_iter().zip(purged).filter(|(_, purged)| !purged);
        let mut live: Sizes = live.map(|(object, _)| object).collect();
        // A branch that is noted any later changes one of those versions.
        if let Some(forwarding) = forwarding {
            hold(|| forwarding.migration.await_noted_writes(&repository.name)).await?;
        }
        while !live.is_empty() {
            let Twin { sha256, branch, path } =
                match self.find_twins(caller, repository, &live).await? {
                    Twins::None => break,
                    Twins::BesideObjects(paths) => {
                        // Their ends change those versions, so the search is then made again.
                        if let Some(Forwarding { migration, .. }) = forwarding {
                            hold(|| migration.await_commits_to(repository.id, &paths)).await?;
                        }
                        let needed = fences_of(&paths);
                        commits.retain(|(key, _)| needed.contains(key));
                        return Ok(WithoutTwins { objects, versions, commits });
                    }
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

    /// Searches the heads of all branches, on whichever side has authority.
    async fn find_twins(
        &self,
        caller: &Caller,
        repository: &Repository,
        objects: &Sizes,
    ) -> Result<Twins> {
        let hashes = &BTreeSet::from_iter(objects.keys().copied());
        let there = |there| There::find_only_inline(there, objects);
        let here = |id| async move { Ok(self.catalog.find_only_inline(id, hashes).await?) };
        if repository.authority.is_switched() {
            return hold(|| here(repository.id)).await;
        }
        hold(|| self.read_repository(caller, &repository.name, there, here)).await
    }
}
