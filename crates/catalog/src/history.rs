//! Commits as they are stored, and walking through them.
//!
//! A commit's *history* is the commit and all its ancestors, in the order in which clients see
//! them. For a commit with one parent, that is the commit and then its parent's history. The API
//! makes no other kind. A merge is imported or pushed, and records the order that the legacy hub or git
//! gives. `journal/real-hubs.md` says why that order is stored and not worked out.

use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use tessera_metadata::{Key, Record, Transaction};
use tessera_runtime::{Timestamp, charge};
use tessera_store::RepositoryId;

use crate::{Arrival, Catalog, CommitId, Error, Head, Result, TreeId};

/// One version of a repository. A commit never changes, except that `migrate verify` may correct
/// the order in [`Self::merge`], or the tree of a commit that the legacy hub had listed wrongly.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commit {
    /// The commit after it in its history. That is one of its parents, but a merge has others, so
    /// use [`Self::ancestors`] to walk the graph.
    pub parent: Option<CommitId>,
    /// How many ancestors it has.
    pub height: u64,
    /// Its files.
    pub tree: TreeId,
    /// The summary.
    pub title: String,
    /// The description.
    pub message: String,
    /// Users' names.
    pub authors: Vec<String>,
    /// When it was made, as its maker says. Decisions go by [`Self::arrival`].
    pub date: Timestamp,
    /// Its history, if that is not simply itself and then its parent's.
    pub merge: Option<Merge>,
    /// How and when it came here.
    pub arrival: Arrival,
}

/// What follows a merge in its history: the commits of each run, and then the history of `rest`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Merge {
    /// The commits that come before the merged lines of history have joined.
    pub runs: Vec<Run>,
    /// The commit whose own history is all that remains, unless the runs leave nothing.
    pub rest: Option<CommitId>,
}

/// Commits in a row, each the [`Commit::parent`] of the one before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    /// The first of them.
    pub newest: CommitId,
    /// How many there are.
    pub length: u64,
}

/// A place in a history, written `COMMIT`, `COMMIT:SKIP` or `COMMIT:SKIP:NEXT`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HistoryCursor {
    /// Whose history it is.
    pub commit: CommitId,
    /// How many of its commits come before this place.
    pub skip: u64,
    /// The commit at this place. It only spares a walk from the start of its run.
    pub next: Option<CommitId>,
}

impl From<CommitId> for HistoryCursor {
    fn from(commit: CommitId) -> Self {
        Self { commit, skip: 0, next: None }
    }
}

impl fmt::Display for HistoryCursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self { commit, skip: 0, .. } => write!(formatter, "{commit}"),
            Self { commit, skip, next: None } => write!(formatter, "{commit}:{skip}"),
            Self { commit, skip, next: Some(next) } => write!(formatter, "{commit}:{skip}:{next}"),
        }
    }
}

impl FromStr for HistoryCursor {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let mut parts = text.splitn(3, ':');
        let mut parse = || {
            let commit = parts.next()?.parse().ok()?;
            let skip = parts.next().map_or(Some(0), |skip| skip.parse::<u32>().ok())?.into();
            Some(Self { commit, skip, next: parts.next().map(str::parse).transpose().ok()? })
        };
        parse().ok_or(Error::InvalidCursor)
    }
}

impl Record for Commit {
    const TABLE: &'static str = tessera_metadata::table!("commit", WithRepository(Rebuilt));
}

impl Commit {
    /// The title of the empty commit that an undelete of files makes. A prune does not count those.
    pub const OF_AN_UNDELETE: &str = "Bring purged files back";

    /// Where a commit's record is.
    pub fn key(repository: RepositoryId, id: CommitId) -> Key<Self> {
        repository.key().with(id.0)
    }

    /// The id of the commit that has this key.
    pub fn id_in(key: &Key<Self>) -> CommitId {
        CommitId(*key.suffix().last_chunk().expect("a commit's key ends with its id"))
    }

    /// Charges the request for keeping this commit's text, and returns the length of that text.
    async fn charge_for_page(&self) -> usize {
        let text_bytes = self.title.len() + self.message.len();
        charge(2 * text_bytes).await;
        text_bytes
    }

    /// What a ref to this commit holds.
    pub fn head(&self, id: CommitId) -> Head {
        let date = match self.arrival {
            // Zero would say that it is unknown.
            Arrival::Pushed(at) => self.date.min(at).max(Timestamp(1)),
            _ => self.date,
        };
        Head { commit: id, height: self.height, tree: self.tree, date }
    }

    /// Some of its ancestors, from which all the others can be reached in the same way.
    pub fn ancestors(&self) -> impl Iterator<Item = CommitId> + '_ {
        let merged = self
            .merge
            .iter()
            .flat_map(|merge| merge.runs.iter().map(|run| run.newest).chain(merge.rest));
        self.parent.into_iter().chain(merged)
    }

    /// Makes `transaction` store this commit. It adds no condition.
    pub fn put(
        &self,
        transaction: &mut Transaction,
        repository: RepositoryId,
        id: CommitId,
    ) -> Head {
        transaction.put(&Self::key(repository, id), self);
        self.head(id)
    }
}

#[tessera_runtime::boxed]
impl Catalog {
    /// One commit, whether or not a ref reaches it.
    pub async fn commit_by_id(
        &self,
        repository: RepositoryId,
        id: CommitId,
    ) -> Result<Option<Commit>> {
        Ok(self.metadata.get(&Commit::key(repository, id)).await?.map(|found| found.value))
    }

    /// Up to `limit` commits of a history, and the place after them if there are more.
    pub async fn history(
        &self,
        repository: RepositoryId,
        from: HistoryCursor,
        limit: usize,
    ) -> Result<(Vec<(CommitId, Commit)>, Option<HistoryCursor>)> {
        self.history_within(repository, from, limit, usize::MAX).await
    }

    /// The same, but the page also ends once its titles and messages come to `text_bytes`.
    pub async fn history_within(
        &self,
        repository: RepositoryId,
        from: HistoryCursor,
        limit: usize,
        text_bytes: usize,
    ) -> Result<(Vec<(CommitId, Commit)>, Option<HistoryCursor>)> {
        let (mut page, mut place, mut room) = (Vec::new(), Some(from), text_bytes);
        while page.len() < limit
            && room > 0
            && let Some(HistoryCursor { commit, skip, mut next }) = place
        {
            let found = self.stored_commit(repository, commit).await?;
            let Merge { runs, rest } =
                found.merge.clone().unwrap_or(Merge { runs: Vec::new(), rest: found.parent });
            if skip == 0 {
                room = room.saturating_sub(found.charge_for_page().await);
                page.push((commit, found));
                next = None;
            }
            let mut end = 1;
            for Run { newest, length } in runs {
                let start = end;
                end += length;
                if skip >= end {
                    continue;
                }
                let (mut id, first) = next.take().map_or((newest, start), |next| (next, skip));
                for position in first..end {
                    if page.len() == limit || room == 0 {
                        let place = HistoryCursor { commit, skip: position, next: Some(id) };
                        return Ok((page, Some(place)));
                    }
                    let merged = self.stored_commit(repository, id).await?;
                    let parent = merged.parent.unwrap_or(id);
                    if position >= skip {
                        room = room.saturating_sub(merged.charge_for_page().await);
                        page.push((id, merged));
                    }
                    id = parent;
                }
            }
            place =
                rest.map(|commit| HistoryCursor { commit, skip: skip.saturating_sub(end), next });
        }
        Ok((page, place))
    }

    /// Whether `commit` is `head` or one of its ancestors. This reads only the commits that have
    /// more ancestors than `commit` has, and their parents.
    pub async fn reaches(
        &self,
        repository: RepositoryId,
        head: CommitId,
        commit: CommitId,
    ) -> Result<bool> {
        let Some(sought) = self.commit_by_id(repository, commit).await? else { return Ok(false) };
        let (mut to_visit, mut seen) = (vec![head], BTreeSet::from([head]));
        while !seen.contains(&commit)
            && let Some(id) = to_visit.pop()
        {
            let found = self.stored_commit(repository, id).await?;
            if found.height > sought.height {
                to_visit.extend(found.ancestors().filter(|ancestor| seen.insert(*ancestor)));
            }
        }
        Ok(seen.contains(&commit))
    }

    pub(crate) async fn stored_commit(
        &self,
        repository: RepositoryId,
        id: CommitId,
    ) -> Result<Commit> {
        self.commit_by_id(repository, id).await?.ok_or(Error::BrokenHistory)
    }
}
