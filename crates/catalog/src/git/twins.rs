//! Gives git a commit for one whose id is not git's: one that an earlier release made, or a hub without git.
//!
//! Invariant (fresh): a commit has one twin, which never changes. It is stored on condition that the commit has
//! neither a twin nor its own objects.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tessera_metadata::{Key, Record, Transaction};
use tessera_runtime::charge;
use tessera_store::{RepositoryId, Unrooted};

use super::Stored;
use super::draft::InGit;
use super::recent::Tip;
use super::refs::READS_AT_ONCE;
use crate::{
    Catalog, Commit, CommitId, Edit, Error, GitId, GitRef, RefName, Result, TagObject, TreeId,
};

const READ_AT_ONCE: usize = 200;
const COMMIT_BYTES: usize = 256;

/// Git's id for the commit in its key. A [`TagObject`] leads back, so the API takes either id.
#[derive(Serialize, Deserialize)]
pub(crate) struct GitTwin(GitId);

impl Record for GitTwin {
    const TABLE: &'static str = tessera_metadata::table!("git-twin", WithRepository(Rebuilt));
}

impl GitTwin {
    fn key(repository: RepositoryId, commit: CommitId) -> Key<Self> {
        repository.key().with(commit.0)
    }

    /// Those of a commit's twin and of its own object. Git knows the commit if it has either.
    pub(crate) fn keys(repository: RepositoryId, commit: CommitId) -> (Key<Self>, Key<Stored>) {
        (Self::key(repository, commit), Stored::key(repository, commit.into()))
    }
}

#[tessera_runtime::boxed]
impl Catalog {
    /// Git's id for each of these commits, unless it has no objects.
    pub async fn git_ids(
        &self,
        repository: RepositoryId,
        commits: &[CommitId],
    ) -> Result<Vec<Option<GitId>>> {
        let distinct = Vec::from_iter(BTreeSet::from_iter(commits.iter().copied()));
        let reads = distinct.chunks(READ_AT_ONCE).map(|some| async move {
            let keys = some.iter().map(|&id| GitTwin::keys(repository, id));
            let found = some.iter().zip(self.metadata.get_together(Vec::from_iter(keys)).await?);
            let ids = found
                .map(|(&id, (twin, own))| twin.map(|it| it.value.0).or(own.map(|_| id.into())));
            Result::<_>::Ok(Vec::from_iter(ids))
        });
        let ids = stream::iter(Vec::from_iter(reads))
            .buffered(READS_AT_ONCE)
            .boxed()
            .try_concat()
            .await?;
        Ok(commits.iter().map(|id| ids[distinct.partition_point(|it| it < id)]).collect())
    }

    /// Whether these digits begin a commit's id, or that of its twin.
    pub async fn is_id_of(
        &self,
        repository: RepositoryId,
        commit: CommitId,
        digits: &str,
    ) -> Result<bool> {
        let digits = digits.to_ascii_lowercase();
        if commit.to_string().starts_with(&digits) {
            return Ok(true);
        }
        let twin = self.metadata.get(&GitTwin::key(repository, commit)).await?;
        Ok(twin.is_some_and(|it| it.value.0.to_string().starts_with(&digits)))
    }

    /// The catalog's commit for each of git's.
    pub async fn commits_of_git(
        &self,
        repository: RepositoryId,
        ids: &[GitId],
    ) -> Result<Vec<Option<(CommitId, Commit)>>> {
        let mut commits = Vec::with_capacity(ids.len());
        for some in ids.chunks(READ_AT_ONCE) {
            let keys = some.iter().map(|&id| {
                (Commit::key(repository, id.into()), TagObject::key(repository, id.into()))
            });
            for (&id, found) in
                some.iter().zip(self.metadata.get_together(Vec::from_iter(keys)).await?)
            {
                commits.push(match found {
                    (Some(own), _) => Some((id.into(), own.value)),
                    (None, Some(twin)) => {
                        let id = twin.value.commit;
                        self.commit_by_id(repository, id).await?.map(|commit| (id, commit))
                    }
                    (None, None) => None,
                });
            }
        }
        Ok(commits)
    }

    /// Gives a twin to each commit without objects in the history of a ref, oldest first. What a call that is
    /// broken off has stored is not made again.
    pub async fn make_twins(&self, repository: RepositoryId, mut of: GitRef) -> Result<GitRef> {
        let head = of.head.commit;
        let (mut next, mut seen, mut lacking) =
            (vec![head], BTreeSet::from([head]), BTreeSet::new());
        while let Some(id) = next.pop() {
            if self.git_ids(repository, &[id]).await?[0].is_none() {
                charge(COMMIT_BYTES).await;
                let commit = self.stored_commit(repository, id).await?;
                next.extend(commit.ancestors().filter(|it| seen.insert(*it)));
                lacking.insert((commit.height, id));
            }
        }
        let mut made = BTreeMap::new();
        for (_, id) in lacking {
            self.make_twin(repository, id, &mut made).await?;
        }
        if let RefName::Branch(branch) = &of.name {
            // It says that the head has no objects, and then the next commit would have none either.
            let mut transaction = Transaction::new(repository.partition());
            transaction.delete(&Tip::key(repository, branch));
            self.commit_while_alive(repository, transaction).await?;
        }
        of.commit = self.git_ids(repository, &[head]).await?[0].ok_or(Error::BrokenHistory)?;
        Ok(of)
    }

    async fn make_twin(
        &self,
        repository: RepositoryId,
        id: CommitId,
        made: &mut BTreeMap<CommitId, InGit>,
    ) -> Result<()> {
        let commit = self.stored_commit(repository, id).await?;
        let (mut parents, mut seen) = (Vec::new(), BTreeSet::new());
        for parent in Vec::from_iter(commit.ancestors().filter(|it| seen.insert(*it))) {
            parents.push(match made.get(&parent) {
                Some(twin) => *twin,
                None => self.in_git(repository, parent, None).await?.ok_or(Error::BrokenHistory)?,
            });
        }
        let before = match commit.parent {
            Some(parent) => self.stored_commit(repository, parent).await?.tree,
            None => TreeId::default(),
        };
        let (files, mut edit) = (self.tree(repository, commit.tree), Edit::default());
        let lost = self.tree(repository, before);
        lost.visit_gained(commit.tree, |path, _| edit.delete(path.to_owned())).await?;
        files.visit_gained(before, |path, file| edit.put(path.to_owned(), *file)).await?;
        let base = (repository, parents.first().map(|it| it.tree));
        let (draft, _) =
            self.draft_nearest_trees(base, (&edit, &files), &Unrooted::default()).await?;
        let (mut transaction, key) = (draft.rest.clone(), GitTwin::key(repository, id));
        let parents = Vec::from_iter(parents.iter().map(|it| it.id));
        let twin = draft.put_commit(&mut transaction, repository, (&commit, &parents), id);
        self.store.require_alive(&mut transaction, repository);
        transaction.require(&key, None);
        transaction.require(&Stored::key(repository, id.into()), None);
        transaction.put(&key, &GitTwin(twin));
        transaction.put(
            &TagObject::key(repository, twin.into()),
            &TagObject { commit: id, tags: Vec::new() },
        );
        let outcome = self.metadata.commit(transaction).await;
        if outcome.map_err(tessera_metadata::Error::repeatable)?.is_committed() {
            made.insert(id, InGit { id: twin, tree: draft.tree() });
            draft.remember(self, repository);
        } else if self.git_ids(repository, &[id]).await?[0].is_none() {
            return Err(tessera_store::Error::Retired.into());
        }
        Ok(())
    }
}
