//! Purges in a repository that has not switched. The legacy hub knows nothing of them.
//!
//! Invariant (kept): a purge holds in every copy of its repository, and in no other that has had
//! its name (`identity.rs`). It is made in the copies that are set aside too, and a copy that the
//! hub shows under a new id inherits it.
//!
//! Invariant (kept): a file that was pushed to the hub directly after its purge is not dropped
//! silently. Before `migrate start`, a purge records where the hub's refs stood. A later commit that
//! holds the file, and did not pass through a gateway, blocks the switch: the hub does not show
//! whether its author pushed the file again or only left it alone. The file is not simply brought
//! back, because it may be a leaked secret. A push that makes no commit leaves no trace at all, so
//! `verify` also names every file that was purged before the start.

use std::collections::{BTreeMap, BTreeSet};

use futures::TryStreamExt;
use tessera_catalog::{
    Commit, CommitId, EarlyPurge, Error as CatalogError, ForwardedCommit, RefName, Repository,
    RepositoryRecord, SentCommit, TagObject,
};
use tessera_chunking::Sha256;
use tessera_legacy as legacy;
use tessera_metadata::Transaction;
use tessera_runtime::Timestamp;
use tessera_store::{Purged, RepositoryId};

use crate::authority::is_legacy;
use crate::purge_index::PurgeIndex;
use crate::set_aside::Former;
use crate::{Migration, Obstacle, OldCopies, Reason, Result};

/// A purge records at most this many heads. Leaving one out can only block a switch needlessly.
const MAX_HEADS: usize = 256;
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

impl Migration {
    /// Records where the hub's refs stand, if direct pushes may follow. Call it before a purge.
    pub async fn prepare_to_purge(&self, repository: &Repository, files: &[Sha256]) -> Result<()> {
        let mut early = EarlyPurge(None);
        if self.current_control().await?.started.is_none() {
            early = EarlyPurge(Some(self.heads_so_far(repository).await?));
        }
        self.note_purged_hashes(files).await?;
        // After the start, a purge comes after every direct push, and so settles the matter.
        self.write_early_purges(repository.id, files.iter().map(|it| (*it, Some(early.clone()))))
            .await
    }

    /// Commits that reach all that has been pushed until now, with the default branch's head first.
    async fn heads_so_far(&self, repository: &Repository) -> Result<Vec<CommitId>> {
        // The head comes by another route than the refs, so one stale answer does not hide it.
        let described = self.legacy.repository(&repository.name).await?.commit;
        let mut refs = self.legacy_refs(&repository.name).await?;
        if refs.is_empty() && described.is_some() {
            return Err(legacy::Error::Unknown { reason: "it lists no refs".to_owned() }.into());
        }
        refs.sort_by_key(|(name, _)| !matches!(name, RefName::Branch(_)));
        // A deletion is recorded before it is sent, so these include every ref that the list lacks.
        let changes = self.ref_changes(repository.id, None).await?;
        let deleted = changes.iter().filter(|it| !it.creates).filter_map(|it| it.commit);
        let heads = described.into_iter().chain(refs.into_iter().map(|it| it.1)).chain(deleted);
        let mut seen = BTreeSet::new();
        Ok(heads.filter(|head| seen.insert(*head)).take(MAX_HEADS).collect())
    }

    /// Returns the other copies of a repository, ready for the same purge. Call it after the purge
    /// in this one: a copy that is adopted any later inherits that.
    pub async fn prepare_other_copies(
        &self,
        purged: &Repository,
        files: &[Sha256],
    ) -> Result<BTreeSet<RepositoryId>> {
        let copies = self.other_copies(purged).await?;
        for copy in &copies {
            let keys: Vec<_> = files.iter().map(|file| EarlyPurge::key(purged.id, file)).collect();
            let early = self.metadata.get_many(&keys).await?;
            let early = early.into_iter().map(|found| found.map(|found| found.value));
            self.write_early_purges(*copy, files.iter().copied().zip(early)).await?;
        }
        Ok(copies)
    }

    async fn other_copies(&self, purged: &Repository) -> Result<BTreeSet<RepositoryId>> {
        let (holder, aside) = self.copies_named(&purged.name).await?;
        let holder = holder.filter(is_legacy).map(|it| it.record);
        let mut copies = BTreeSet::new();
        for other in aside.into_iter().map(|it| it.record).chain(holder) {
            if other.id != purged.id
                && self.are_one_repository(&purged.name, [&purged.record, &other]).await?
            {
                copies.insert(other.id);
            }
        }
        Ok(copies)
    }

    /// Makes a purge hold under any name that the legacy hub gives the repository later. Call it
    /// after the purge, which has also been made in `old_copies`. It fails if the hub has renamed
    /// the repository already.
    pub async fn index_purge(
        &self,
        purged: &Repository,
        old_copies: &[RepositoryId],
        files: &[Sha256],
    ) -> Result<()> {
        if purged.is_rescued {
            return self.index_salvaged_purge(purged, files).await;
        }
        let Some(legacy_id) = purged.authority.legacy_id() else { return Ok(()) };
        // The first look keeps someone who owns only the old name from purging under the new one.
        self.require_not_renamed(purged).await?;
        let holders = [&[purged.id], old_copies].concat();
        PurgeIndex::of(&self.store, legacy_id).add(&holders, files).await?;
        self.require_not_renamed(purged).await
    }

    /// Fails if the legacy hub says that this has become an old name.
    pub async fn require_not_renamed(&self, repository: &Repository) -> Result<()> {
        if is_legacy(repository) && self.aliases.learn(&repository.name).await?.is_some() {
            return Err(CatalogError::RepositoryNotFound(repository.name.clone()).into());
        }
        Ok(())
    }

    /// Copies the purges of a copy that is set aside to `heir`, if that is the same repository.
    /// `adoption` is made to conflict with any purge that is missed.
    pub(crate) async fn inherit_purges(
        &self,
        aside: &Former,
        heir: &RepositoryRecord,
        adoption: &mut Transaction,
    ) -> Result<()> {
        self.store.witness_roots(aside.record.id, &[]).await?.require(adoption);
        let purges = self.purges_in(aside.record.id).await?;
        if purges.is_empty() || !self.are_one_repository(&aside.name, [&aside.record, heir]).await?
        {
            return Ok(());
        }
        let files: Vec<_> = purges.iter().map(|(sha256, ..)| *sha256).collect();
        self.write_early_purges(heir.id, purges.into_iter().map(|(file, _, early)| (file, early)))
            .await?;
        Ok(self.store.purge(heir.id, &files).await?)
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
        if groups.is_empty() {
            return Ok(Vec::new());
        }
        let commits = self.metadata.scan_all(repository.key::<Commit>());
        let commits = commits.map_ok(|(key, found)| (Commit::id_in(&key), found.value));
        let commits: BTreeMap<CommitId, Commit> = commits.try_collect().await?;
        let on_refs = self.pushed_to_refs(repository, &commits).await?;

        let mut found = BTreeMap::new();
        for (mut before, mut files) in groups {
            if let Before::Heads(heads) = &mut before {
                self.peel(repository, heads).await?;
            }
            let blame = match before {
                Before::Heads(_) => "was pushed to the legacy hub directly",
                Before::Date(_) => "was forwarded by version 0.1 or else pushed directly",
            };
            let mut later = later_commits(&commits, &before);
            later.retain(|id| on_refs.contains(id));
            for id in self.not_forwarded(ours, &commits, later).await? {
                if files.is_empty() {
                    break;
                }
                let tree = self.catalog.tree(repository, commits[&id].tree);
                for (path, file) in tree.files("", "", usize::MAX).await? {
                    if files.remove(&file.sha256) {
                        found.insert(file.sha256, (path, id, blame));
                    }
                }
            }
        }
        let obstacle = |(sha256, (path, commit, blame))| {
            let detail = format!(
                "commit {commit} {blame} after {sha256} had been purged here, and has that file at \
                 {path}. Upload it through a gateway to keep it, or purge it again"
            );
            Obstacle::new(Reason::PushedAfterPurge, detail)
        };
        Ok(found.into_iter().map(obstacle).collect())
    }

    /// The files that were purged while direct pushes were still possible, and still are purged.
    pub(crate) async fn early_purges(&self, repository: RepositoryId) -> Result<Vec<Sha256>> {
        let started = self.current_control().await?.started.unwrap_or_else(Timestamp::now);
        let purges = self.purges_in(repository).await?.into_iter();
        let early = purges.filter_map(|(sha256, at, record)| {
            Before::a_purge(record, at, started).map(|_| sha256)
        });
        Ok(early.collect())
    }

    /// The commits that someone has put on a ref. A ref that was created through a gateway is not
    /// blamed for the history that it was created with.
    async fn pushed_to_refs(
        &self,
        repository: RepositoryId,
        commits: &BTreeMap<CommitId, Commit>,
    ) -> Result<BTreeSet<CommitId>> {
        let mut refs = BTreeMap::<RefName, (Vec<CommitId>, Vec<CommitId>)>::new();
        for (name, head) in self.imported_refs(repository).await? {
            refs.entry(name).or_default().0.push(head.commit);
        }
        for change in self.ref_changes(repository, None).await? {
            let (heads, starts) = refs.entry(change.name).or_default();
            if change.creates { starts } else { heads }.extend(change.commit);
        }
        let (mut pushed, mut never_created) = (BTreeSet::new(), Vec::new());
        for (mut heads, starts) in refs.into_values() {
            heads.retain(|head| !starts.contains(head));
            if starts.is_empty() || heads.is_empty() {
                never_created.extend(heads);
            } else {
                pushed.extend(&reached(commits, heads) - &reached(commits, starts));
            }
        }
        pushed.extend(reached(commits, never_created));
        Ok(pushed)
    }

    /// Those of `suspects` that no gateway has forwarded. A gateway records a commit in the copy
    /// that had the name at the time, which is another one if the hub gave a false id or a new name.
    async fn not_forwarded(
        &self,
        ours: &Repository,
        commits: &BTreeMap<CommitId, Commit>,
        mut suspects: Vec<CommitId>,
    ) -> Result<Vec<CommitId>> {
        let mut copies = self.other_copies(ours).await?;
        copies.extend(OldCopies::new(&self.store, &self.catalog).of(ours).await?);
        copies.insert(ours.id);
        let mut unanswered = Vec::<SentCommit>::new();
        for copy in copies {
            // These are read first, because one transaction replaces such a record with a mark.
            let sent = self.metadata.scan_all(copy.key()).map_ok(|(_, sent)| sent.value);
            unanswered.extend(sent.try_collect::<Vec<SentCommit>>().await?);
            let keys: Vec<_> = suspects.iter().map(|id| ForwardedCommit::key(copy, *id)).collect();
            let mut marks = self.metadata.get_many(&keys).await?.into_iter();
            suspects.retain(|_| marks.next().flatten().is_none());
        }
        // A gateway that never got the answer to a commit could not mark it.
        for sent in unanswered {
            let made = suspects.iter().position(|id| SentCommit::of(&commits[id].title) == sent);
            if let Some(at) = made {
                suspects.remove(at);
            }
        }
        Ok(suspects)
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
