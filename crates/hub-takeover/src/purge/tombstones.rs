//! Tombstones in a repository that has not switched. The legacy hub knows nothing of them.
//!
//! No request makes one, since a purge waits for the switch. But a store may hold them already.
//!
//! Invariant (kept): such a purge holds in every copy of its repository, and in no other that has had
//! its name (`names/identity.rs`). A copy that the hub shows under a new id inherits it.
//!
//! Invariant (kept): a file that was pushed to the hub after its purge is not dropped silently. A
//! purge from before `migrate start` has a record of where the hub's refs stood. A later commit that
//! holds the file, and is not known to have passed through a gateway, blocks the switch: the hub does
//! not show whether its author pushed the file again or only left it alone. The file is not simply
//! brought back, because it may be a leaked secret. A push that makes no commit leaves no trace at
//! all, so `verify` also names every such file.

use std::collections::{BTreeMap, BTreeSet};

use futures::TryStreamExt;
use tessera_catalog::{
    Commit, CommitId, EarlyPurge, ExpectedReturn, ForwardedCommit, Repository, RepositoryRecord,
    TagObject,
};
use tessera_chunking::Sha256;
use tessera_metadata::{Effects, Transaction};
use tessera_runtime::Timestamp;
use tessera_store::{Purged, RepositoryId};

use super::Tombstones;
use crate::purge::index::PurgeIndex;
use crate::recover::salvage::SalvagedFrom;
use crate::recover::set_aside::Former;
use crate::{Obstacle, Reason, Result};

const FILES_AT_ONCE: usize = 32;

/// How the commits that came before a purge are told from those that came after it.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Before {
    /// These heads reach them.
    Heads(Vec<CommitId>),
    /// Version 0.1 recorded no heads, so for its purges the commits' dates must do.
    Date(Timestamp),
}

impl Before {
    /// `None` if the purge came after the start, so that no direct push can have followed it. The
    /// time of a purge is by one gateway's clock, and is used only if there is no record.
    fn a_purge(record: Option<EarlyPurge>, at: Timestamp, started: Timestamp) -> Option<Self> {
        match record {
            Some(EarlyPurge(heads)) => heads.map(Self::Heads),
            // The hub gives dates in whole seconds.
            None => (at < started).then_some(Self::Date(Timestamp(at.0 - at.0 % 1000))),
        }
    }
}

#[tessera_runtime::boxed]
impl Tombstones {
    /// Makes a purge hold under any name that the legacy hub gives the repository later. Call it
    /// after the purge, which has also been made in `old_copies`.
    pub(crate) async fn index_purge(
        &self,
        purged: &Repository,
        old_copies: &[RepositoryId],
        files: &[Sha256],
    ) -> Result<()> {
        if purged.is_rescued {
            return self.index_salvaged_purge(purged, files).await;
        }
        let Some(legacy_id) = purged.authority.legacy_id() else { return Ok(()) };
        let holders = [&[purged.id], old_copies].concat();
        PurgeIndex::of(&self.store, legacy_id).add(&holders, files).await
    }

    /// Copies the purges of a copy that is set aside to `successor`, if that is the same repository.
    /// `adoption` is made to conflict with any purge that is missed.
    pub(crate) async fn inherit_purges(
        &self,
        aside: &Former,
        successor: &RepositoryRecord,
        adoption: &mut Transaction,
    ) -> Result<()> {
        self.store.witness_roots(aside.record.id, &[]).await?.require(adoption);
        let purges = self.purges_in(aside.record.id).await?;
        if purges.is_empty()
            || !self.are_one_repository(&aside.name, [&aside.record, successor]).await?
        {
            return Ok(());
        }
        let files: Vec<_> = purges.iter().map(|(sha256, ..)| *sha256).collect();
        self.write_early_purges(
            successor.id,
            purges.into_iter().map(|(file, _, early)| (file, early)),
        )
        .await?;
        Ok(Effects::ignoring(self.store.purge(successor.id, &files)).await?)
    }

    /// Where the default branch stood at one of the purges from before the start.
    pub(crate) async fn head_at_a_purge(&self, copy: RepositoryId) -> Result<Option<CommitId>> {
        let purges = self.purges_in(copy).await?;
        Ok(purges.into_iter().find_map(|(_, _, early)| early?.0?.first().copied()))
    }

    /// An obstacle for each file that a commit holds, which was pushed directly after its purge.
    pub(crate) async fn pushed_after_purge(
        &self,
        ours: &Repository,
        started: Timestamp,
    ) -> Result<Vec<Obstacle>> {
        let repository = ours.id;
        let mut groups = BTreeMap::<Before, BTreeSet<Sha256>>::new();
        for (sha256, at, early) in self.purges_in(repository).await? {
            if let Some(before) = Before::a_purge(early, at, started) {
                groups.entry(before).or_default().insert(sha256);
            }
        }
        let mut carried = self.metadata.scan_all(repository.key::<ExpectedReturn>());
        while let Some((_, note)) = carried.try_next().await? {
            let ExpectedReturn { head, sha256, .. } = note.value;
            if self.store.purged(repository, &[sha256]).await?[0] {
                groups.entry(Before::Heads(Vec::from_iter(head))).or_default().insert(sha256);
            }
        }
        if groups.is_empty() {
            return Ok(Vec::new());
        }
        let commits = self.metadata.scan_all(repository.key::<Commit>());
        let commits = commits.map_ok(|(key, found)| (Commit::id_in(&key), found.value));
        let commits: BTreeMap<CommitId, Commit> = commits.try_collect().await?;

        let mut found = BTreeMap::new();
        for (mut before, mut files) in groups {
            if let Before::Heads(heads) = &mut before {
                self.peel(repository, heads).await?;
            }
            let later = later_commits(&commits, &before);
            let keys = Vec::from_iter(later.iter().map(|id| ForwardedCommit::key(repository, *id)));
            let later = later.into_iter().zip(self.metadata.get_many(&keys).await?);
            for (id, _) in later.filter(|(_, forwarded)| forwarded.is_none()) {
                if files.is_empty() {
                    break;
                }
                let tree = self.catalog.tree(repository, commits[&id].tree);
                for (path, file) in tree.files("", "", usize::MAX).await? {
                    if files.remove(&file.sha256) {
                        found.insert(file.sha256, (path, id));
                    }
                }
            }
        }
        let obstacle = |(sha256, (path, commit))| {
            let detail = format!(
                "commit {commit} was made after {sha256} had been purged here, and has that file at \
                 {path}. Upload it through a gateway to keep it"
            );
            Obstacle::new(Reason::PushedAfterPurge, detail)
        };
        Ok(found.into_iter().map(obstacle).collect())
    }

    /// The files that were purged while direct pushes were still possible, and still are purged.
    pub(crate) async fn early_purges(&self, repository: RepositoryId) -> Result<Vec<Sha256>> {
        let started = self.orders.current().await?.started.unwrap_or_else(Timestamp::now);
        let purges = self.purges_in(repository).await?.into_iter();
        let early = purges.filter_map(|(sha256, at, record)| {
            Before::a_purge(record, at, started).map(|_| sha256)
        });
        Ok(early.collect())
    }

    /// Replaces the id of each annotated tag with that of its commit.
    async fn peel(&self, repository: RepositoryId, heads: &mut [CommitId]) -> Result<()> {
        let keys: Vec<_> = heads.iter().map(|id| TagObject::key(repository, *id)).collect();
        for (head, object) in heads.iter_mut().zip(self.metadata.get_many(&keys).await?) {
            *head = object.map_or(*head, |object| object.value.commit);
        }
        Ok(())
    }

    /// Each purged file, when it was purged, and where the refs stood if that was before the start.
    pub(crate) async fn purges_in(
        &self,
        repository: RepositoryId,
    ) -> Result<Vec<(Sha256, Timestamp, Option<EarlyPurge>)>> {
        let tombstones = self.metadata.scan_all(repository.key::<Purged>());
        let tombstones = tombstones.map_ok(|(key, found)| (Purged::file_in(&key), found.value.at));
        let tombstones: Vec<_> = tombstones.try_collect().await?;
        let keys: Vec<_> = tombstones.iter().map(|it| EarlyPurge::key(repository, &it.0)).collect();
        let all = tombstones.into_iter().zip(self.metadata.get_many(&keys).await?);
        Ok(all.map(|((sha256, at), early)| (sha256, at, early.map(|it| it.value))).collect())
    }

    async fn write_early_purges(
        &self,
        repository: RepositoryId,
        records: impl Iterator<Item = (Sha256, Option<EarlyPurge>)>,
    ) -> Result<()> {
        for batch in records.collect::<Vec<_>>().chunks(FILES_AT_ONCE) {
            let mut transaction = Transaction::new(repository.partition());
            self.store.require_alive(&mut transaction, repository);
            for (sha256, early) in batch {
                let key = EarlyPurge::key(repository, sha256);
                match early {
                    Some(early) => transaction.put(&key, early),
                    None => transaction.delete(&key),
                }
            }
            let _deleted_if_it_conflicts = self.metadata.commit(transaction).await?;
        }
        Ok(())
    }

    /// If this repository was salvaged, makes a purge in it hold for the hub's repository too.
    pub(crate) async fn index_salvaged_purge(
        &self,
        purged: &Repository,
        files: &[Sha256],
    ) -> Result<()> {
        let Some(origin) = self.metadata.get(&SalvagedFrom::key(purged.id)).await? else {
            return Ok(());
        };
        let SalvagedFrom { legacy_id, successor } = origin.value;
        Effects::ignoring(self.store.purge(successor, files)).await?;
        PurgeIndex::of(&self.store, &legacy_id).add(&[purged.id, successor], files).await
    }
}

fn later_commits(commits: &BTreeMap<CommitId, Commit>, before: &Before) -> Vec<CommitId> {
    let mut later: BTreeMap<_, _> = commits.iter().collect();
    match before {
        Before::Date(date) => later.retain(|_, commit| commit.date >= *date),
        Before::Heads(heads) => {
            let earlier = reached(commits, heads.clone());
            later.retain(|id, _| !earlier.contains(id));
        }
    }
    later.into_keys().copied().collect()
}

/// Those of `commits` that these heads reach.
fn reached(commits: &BTreeMap<CommitId, Commit>, mut heads: Vec<CommitId>) -> BTreeSet<CommitId> {
    let mut found = BTreeSet::new();
    while let Some(id) = heads.pop() {
        if let Some(commit) = commits.get(&id).filter(|_| found.insert(id)) {
            heads.extend(commit.ancestors());
        }
    }
    found
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_clock_does_not_make_a_purge_after_the_start_an_early_one() {
        let (at, started) = (Timestamp(1_500), Timestamp(9_000));
        assert!(Before::a_purge(Some(EarlyPurge(None)), at, started).is_none());
        assert!(Before::a_purge(None, at, started) == Some(Before::Date(Timestamp(1_000))));
    }
}
