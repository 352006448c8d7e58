//! The titles of a branch's latest commits, among which a gateway seeks an earlier try of a new one.
//!
//! Each commit leads to those before, so a walk takes a round trip for each. But a commit's title, arrival
//! and parents never change, so a node reads each once, and passes none that arrived too long ago to matter.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tessera_runtime::{Timestamp, charge};
use tessera_store::RepositoryId;

use crate::{Arrival, Catalog, Commit, CommitId, Head, Result};

/// A history of up to this many commits is read by one scan.
const SHORT_HISTORY: usize = 32;
/// A commit whose title and links take more is not remembered.
const REMEMBERED_BYTES: usize = 320;

/// What is remembered of a commit.
#[derive(Debug)]
pub struct RecentCommit {
    /// Its id.
    pub id: CommitId,
    /// The commit before it.
    pub parent: Option<CommitId>,
    /// Its summary.
    pub title: String,
    /// The date that it bears.
    pub date: Timestamp,
    arrived_at: Option<Timestamp>,
    /// Its [ancestors](Commit::ancestors), or the head that it has squashed.
    earlier: Box<[CommitId]>,
    height: u64,
}

#[tessera_runtime::boxed]
impl Catalog {
    /// Up to `limit` commits from `head` down, the nearest first, as far as they arrived `within` this time and
    /// come after `known`. `None` if one of them has no record.
    pub async fn recent_commits(
        &self,
        (repository, head): (RepositoryId, CommitId),
        within: Duration,
        known: Option<CommitId>,
        limit: usize,
    ) -> Result<Option<Vec<Arc<RecentCommit>>>> {
        let (mut found, mut may_scan) = (Vec::<Arc<RecentCommit>>::new(), true);
        let (mut seen, mut upgraded_at) = (BTreeSet::from_iter(known), None);
        let mut next = VecDeque::from_iter(seen.insert(head).then_some(head));
        while let Some(id) = next.pop_front().filter(|_| found.len() < limit) {
            let remembered = || self.memory.recent_commits.get(&(repository, id));
            let is_short =
                found.last().is_some_and(|it| (2..SHORT_HISTORY as u64).contains(&it.height));
            if remembered().is_none() && is_short && std::mem::take(&mut may_scan) {
                self.scan_commits(repository).await?;
            }
            let commit = match remembered() {
                None => (self.commit_by_id(repository, id).await?)
                    .map(|it| self.remember_commit(repository, id, it)),
                remembered => remembered,
            };
            let Some(commit) = commit else { return Ok(None) };
            let arrived_at = match commit.arrived_at.or(upgraded_at) {
                Some(at) => at,
                None => *upgraded_at.insert(self.upgraded_at().await?),
            };
            if arrived_at.age() < within {
                charge(commit.title.len()).await;
                next.extend(commit.earlier.iter().filter(|it| seen.insert(**it)).take(limit));
                found.push(commit);
            }
        }
        Ok(Some(found))
    }

    /// Spares [`Self::recent_commits`] a round trip, if the history of `head` is short.
    pub async fn learn_short_history(&self, repository: RepositoryId, head: Head) -> Result<()> {
        let is_known = self.memory.recent_commits.contains_key(&(repository, head.commit));
        if !is_known && head.height < SHORT_HISTORY as u64 {
            self.scan_commits(repository).await?;
        }
        Ok(())
    }

    async fn scan_commits(&self, repository: RepositoryId) -> Result<()> {
        for (key, it) in
            self.metadata.scan(&repository.key::<Commit>(), None, SHORT_HISTORY).await?
        {
            charge(it.value.title.len() + it.value.message.len()).await;
            self.remember_commit(repository, Commit::id_in(&key), it.value);
        }
        Ok(())
    }

    fn remember_commit(
        &self,
        repository: RepositoryId,
        id: CommitId,
        commit: Commit,
    ) -> Arc<RecentCommit> {
        let earlier = match commit.arrival {
            Arrival::Squash(replaced) => Box::from([replaced]),
            _ => Box::from_iter(commit.ancestors()),
        };
        let arrived_at = commit.arrived_at();
        let Commit { parent, title, date, height, .. } = commit;
        let commit =
            Arc::new(RecentCommit { id, parent, title, date, arrived_at, earlier, height });
        if commit.title.len() + size_of_val(&*commit.earlier) <= REMEMBERED_BYTES {
            self.memory.recent_commits.insert((repository, id), commit.clone());
        }
        commit
    }
}
