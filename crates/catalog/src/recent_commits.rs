//! The titles of a branch's latest commits, among which a gateway seeks an earlier try of a new one.
//!
//! Each commit leads to the one before, so a walk takes a round trip for each. But a commit's title, date
//! and parent never change, so a node reads each once, and stops at the first that is too old to matter.

use std::sync::Arc;
use std::time::Duration;

use tessera_runtime::{Timestamp, charge};
use tessera_store::RepositoryId;

use crate::{Catalog, Commit, CommitId, Result};

/// A history of up to this many commits is read by one scan.
const SHORT_HISTORY: usize = 32;
/// A commit with a longer title is not remembered.
const TITLE_BYTES: usize = 256;

/// A commit that is no merge.
#[derive(Debug)]
pub struct RecentCommit {
    /// Its id.
    pub id: CommitId,
    /// The commit before it.
    pub parent: Option<CommitId>,
    /// Its summary.
    pub title: String,
    date: Timestamp,
    height: u64,
}

#[tessera_runtime::boxed]
impl Catalog {
    /// Up to `limit` commits from `head` down, as far as they are `younger_than` this and come after
    /// `known`. `None` if that takes [`Self::history`], since one of them is a merge or has no record.
    pub async fn recent_commits(
        &self,
        (repository, head): (RepositoryId, CommitId),
        younger_than: Duration,
        known: Option<CommitId>,
        limit: usize,
    ) -> Result<Option<Vec<Arc<RecentCommit>>>> {
        let (mut found, mut next, mut may_scan) =
            (Vec::<Arc<RecentCommit>>::new(), Some(head), true);
        while let Some(id) = next.filter(|id| Some(*id) != known && found.len() < limit) {
            let remembered = || self.memory.recent_commits.get(&(repository, id));
            let is_short =
                found.last().is_some_and(|it| (2..SHORT_HISTORY as u64).contains(&it.height));
            if remembered().is_none() && is_short && std::mem::take(&mut may_scan) {
                for (key, it) in
                    self.metadata.scan(&repository.key::<Commit>(), None, SHORT_HISTORY).await?
                {
                    charge(it.value.title.len() + it.value.message.len()).await;
                    self.remember_commit(repository, Commit::id_in(&key), it.value);
                }
            }
            let commit = match remembered() {
                None => (self.commit_by_id(repository, id).await?)
                    .and_then(|it| self.remember_commit(repository, id, it)),
                remembered => remembered,
            };
            let Some(commit) = commit else { return Ok(None) };
            if commit.date.age() >= younger_than {
                break;
            }
            charge(commit.title.len()).await;
            next = found.push_mut(commit).parent;
        }
        Ok(Some(found))
    }

    /// `None` for a merge.
    fn remember_commit(
        &self,
        repository: RepositoryId,
        id: CommitId,
        Commit { parent, title, date, height, merge, .. }: Commit,
    ) -> Option<Arc<RecentCommit>> {
        let commit =
            merge.is_none().then(|| Arc::new(RecentCommit { id, parent, title, date, height }))?;
        if commit.title.len() <= TITLE_BYTES {
            self.memory.recent_commits.insert((repository, id), commit.clone());
        }
        Some(commit)
    }
}
