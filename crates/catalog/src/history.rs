//! Commits as they are stored, and walking through them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};
use tessera_chunking::Sha256;
use tessera_metadata::{Key, Record, Transaction};
use tessera_runtime::Timestamp;
use tessera_store::RepositoryId;

use crate::{Catalog, CommitId, Error, Head, RefName, Result, TreeId};

/// One version of a repository. History is linear, and a commit never changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commit {
    /// The commit before it.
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
    /// When it was made.
    pub date: Timestamp,
}

impl Record for Commit {
    const TABLE: &'static str = "commit";
}

impl Commit {
    /// Where a commit's record is.
    pub fn key(repository: RepositoryId, id: CommitId) -> Key<Self> {
        repository.key().with(id.0)
    }

    /// What a ref to this commit holds.
    pub fn head(&self, id: CommitId) -> Head {
        Head { commit: id, height: self.height, tree: self.tree, date: self.date }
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

impl Catalog {
    /// One commit, whether or not a ref reaches it.
    pub async fn commit_by_id(
        &self,
        repository: RepositoryId,
        id: CommitId,
    ) -> Result<Option<Commit>> {
        Ok(self.metadata.get(&Commit::key(repository, id)).await?.map(|found| found.value))
    }

    /// Up to `limit` commits, from `newest` backwards.
    pub async fn history(
        &self,
        repository: RepositoryId,
        newest: CommitId,
        limit: usize,
    ) -> Result<Vec<(CommitId, Commit)>> {
        let (mut history, mut next) = (Vec::new(), Some(newest));
        while history.len() < limit
            && let Some(id) = next
        {
            let commit = self.commit_by_id(repository, id).await?.ok_or(Error::BrokenHistory)?;
            next = commit.parent;
            history.push((id, commit));
        }
        Ok(history)
    }

    /// A path for each of these files, if any version that a ref reaches has one, with that ref.
    ///
    /// The newest versions are tried first, and `main` before other refs. Trees share most of their
    /// nodes and each is visited once, so at worst this costs what the repository has stored.
    pub async fn paths_of(
        &self,
        repository: RepositoryId,
        files: &[Sha256],
    ) -> Result<BTreeMap<Sha256, (RefName, String)>> {
        let mut wanted: BTreeSet<Sha256> = files.iter().copied().collect();
        let mut refs = self.refs(repository).await?;
        refs.sort_by_key(|(name, _)| *name != RefName::main());
        let mut to_visit: VecDeque<_> =
            refs.iter().map(|(name, head)| (name, head.commit)).collect();
        let (mut seen_commits, mut seen_nodes) = (BTreeSet::new(), BTreeSet::new());
        let mut paths = BTreeMap::new();
        while !wanted.is_empty()
            && let Some((name, id)) = to_visit.pop_front()
        {
            if !seen_commits.insert(id) {
                continue;
            }
            let commit = self.commit_by_id(repository, id).await?.ok_or(Error::BrokenHistory)?;
            let tree = self.tree(repository, commit.tree);
            tree.visit_unseen(&mut seen_nodes, |path, file| {
                if wanted.remove(&file.sha256) {
                    paths.insert(file.sha256, (name.clone(), path.to_owned()));
                }
            })
            .await?;
            to_visit.extend(commit.parent.map(|parent| (name, parent)));
        }
        Ok(paths)
    }
}
