//! Purges in a repository that has not switched. The legacy hub knows nothing of them.
//!
//! Invariant (kept): a purge holds in every copy that its name may yet stand for. It is made in the
//! copies that are set aside too, and a copy that the hub shows under a new id inherits it.
//!
//! Invariant (kept): a file that was pushed to the hub directly after its purge is not dropped
//! silently. Before `migrate start`, a purge records where the hub's refs stood. A later commit that
//! adds the file again blocks the switch. The file is not simply brought back, because that commit
//! may only have moved it, and a purged file may be a leaked secret.

use std::collections::{BTreeMap, BTreeSet};

use futures::TryStreamExt;
use tessera_catalog::{Commit, CommitId, EarlyPurge, Error as CatalogError, RefName, Repository};
use tessera_chunking::Sha256;
use tessera_legacy::{self as legacy, Credential};
use tessera_metadata::Transaction;
use tessera_runtime::Timestamp;
use tessera_store::{Purged, RepositoryId};

use crate::authority::is_legacy;
use crate::purge_index::PurgeIndex;
use crate::set_aside::Former;
use crate::{Migration, Obstacle, Reason, Result};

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

impl Migration {
    /// Records where the hub's refs stand, if direct pushes may follow. Call it before a purge.
    pub async fn prepare_to_purge(&self, repository: &Repository, files: &[Sha256]) -> Result<()> {
        let mut early = None;
        if self.current_control().await?.started.is_none() {
            let mut refs = self.legacy_refs(&repository.name).await?;
            refs.sort_by_key(|(name, _)| *name != RefName::main());
            early = Some(EarlyPurge(refs.into_iter().map(|it| it.1).take(MAX_HEADS).collect()));
        }
        // After the start, a purge comes after every direct push, and so settles the matter.
        self.write_early_purges(repository.id, files.iter().map(|it| (*it, early.clone()))).await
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
        // A copy may move between being set aside and having the name, so both are read until still.
        let mut before = self.catalog.lookup(&purged.name).await?;
        loop {
            let formers = self.formers(&purged.name).await?;
            let now = self.catalog.lookup(&purged.name).await?;
            if now.as_ref().map(|it| it.version) == before.map(|it| it.version) {
                let aside = formers.iter().filter(|it| !it.value.deleted);
                let all =
                    aside.map(|it| it.value.record.id).chain(now.filter(is_legacy).map(|it| it.id));
                return Ok(all.filter(|id| *id != purged.id).collect());
            }
            before = now;
        }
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

    /// Copies the purges of a copy that is set aside to `heir`, unless `theirs` is plainly a
    /// repository that was made again. `adoption` is made to conflict with any purge that is missed.
    pub(crate) async fn inherit_purges(
        &self,
        aside: &Former,
        (heir, theirs): (RepositoryId, &legacy::Repository),
        adoption: &mut Transaction,
    ) -> Result<()> {
        self.store.witness_roots(aside.record.id, &[]).await?.require(adoption);
        let purges = self.purges_in(aside.record.id).await?;
        let head = purges.iter().find_map(|(_, _, early)| early.as_ref()?.0.first().copied());
        if purges.is_empty() || self.was_made_again(aside, theirs, head).await? {
            return Ok(());
        }
        let files: Vec<_> = purges.iter().map(|(sha256, ..)| *sha256).collect();
        self.write_early_purges(heir, purges.into_iter().map(|(file, _, early)| (file, early)))
            .await?;
        Ok(self.store.purge(heir, &files).await?)
    }

    /// A repository that was made again is younger, and lacks a commit that the first one had.
    async fn was_made_again(
        &self,
        aside: &Former,
        theirs: &legacy::Repository,
        old_commit: Option<CommitId>,
    ) -> Result<bool> {
        let is_younger = theirs.created > aside.record.created_at;
        let Some(commit) = old_commit.filter(|_| is_younger) else { return Ok(is_younger) };
        let revision = commit.to_string();
        match self.legacy.commits(&Credential::Operator, &theirs.name, &revision, None).await {
            Ok(_) => Ok(false),
            Err(error) if error.absent() == Some(legacy::Absent::Revision) => Ok(true),
            Err(error) => Err(error.into()),
        }
    }

    /// An obstacle for each file that an imported commit added after an early purge of that file.
    pub(crate) async fn pushed_after_purge(
        &self,
        repository: RepositoryId,
        started: Timestamp,
    ) -> Result<Vec<Obstacle>> {
        let mut groups = BTreeMap::<Before, BTreeSet<Sha256>>::new();
        for (sha256, at, early) in self.purges_in(repository).await? {
            // The hub gives dates in whole seconds.
            let by_date = (at < started).then_some(Before::Date(Timestamp(at.0 - at.0 % 1000)));
            if let Some(before) = early.map(|early| Before::Heads(early.0)).or(by_date) {
                groups.entry(before).or_default().insert(sha256);
            }
        }
        if groups.is_empty() {
            return Ok(Vec::new());
        }
        let commits = self.metadata.scan_all(repository.key::<Commit>());
        let commits = commits.map_ok(|(key, found)| (Commit::id_in(&key), found.value));
        let commits: BTreeMap<CommitId, Commit> = commits.try_collect().await?;

        let mut found = BTreeMap::new();
        for (before, files) in groups {
            for id in later_commits(&commits, &before) {
                for (path, sha256) in self.added(repository, &commits, id, &files).await? {
                    found.entry(sha256).or_insert((path, id));
                }
            }
        }
        let obstacle = |(sha256, (path, commit))| {
            let detail = format!(
                "commit {commit} put {sha256} at {path} on the legacy hub, after that file had been \
                 purged here. Upload it through a gateway to keep it, or purge it again"
            );
            Obstacle::new(Reason::PushedAfterPurge, detail)
        };
        Ok(found.into_iter().map(obstacle).collect())
    }

    /// Where a commit puts any of these files. A commit that changes nothing counts as putting all
    /// that it holds, since that is what pushing a file again to its old path looks like.
    async fn added(
        &self,
        repository: RepositoryId,
        commits: &BTreeMap<CommitId, Commit>,
        id: CommitId,
        files: &BTreeSet<Sha256>,
    ) -> Result<Vec<(String, Sha256)>> {
        let commit = &commits[&id];
        let base = commit.parent.and_then(|parent| commits.get(&parent)).map(|parent| parent.tree);
        let base = base.filter(|base| *base != commit.tree).unwrap_or_default();
        let (base, mut added) = (self.catalog.tree(repository, base), Vec::new());
        let tree = self.catalog.tree(repository, commit.tree);
        for (path, file) in tree.files("", "", usize::MAX).await? {
            if files.contains(&file.sha256) && base.get(&path).await? != Some(file) {
                added.push((path, file.sha256));
            }
        }
        Ok(added)
    }

    /// Each purged file, when it was purged, and where the refs stood if that was before the start.
    async fn purges_in(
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
            let mut to_visit = heads.clone();
            while let Some(id) = to_visit.pop() {
                to_visit.extend(later.remove(&id).into_iter().flat_map(Commit::ancestors));
            }
        }
    }
    later.into_keys().copied().collect()
}
