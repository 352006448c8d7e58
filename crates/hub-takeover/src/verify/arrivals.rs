//! The commits that `verify` has imported since a repository's switch, and that have no branch yet.

use std::collections::BTreeMap;

use futures::TryStreamExt;
use tessera_catalog::{Catalog, Commit, CommitId, LateCommit};
use tessera_metadata::{MAX_OPERATIONS, Metadata, Transaction};
use tessera_store::RepositoryId;

use crate::Result;

pub(super) struct Arrivals {
    repository: RepositoryId,
    commits: BTreeMap<CommitId, Commit>,
}

#[tessera_runtime::boxed]
impl Arrivals {
    pub(super) async fn read(
        catalog: &Catalog,
        metadata: &Metadata,
        repository: RepositoryId,
    ) -> Result<Self> {
        let (mut marks, mut commits) =
            (metadata.scan_all(repository.key::<LateCommit>()), BTreeMap::new());
        while let Some((key, mark)) = marks.try_next().await? {
            let id = CommitId(*key.suffix().last_chunk().expect("the key ends with an id"));
            if mark.value == LateCommit::Imported {
                commits.extend(catalog.commit_by_id(repository, id).await?.map(|it| (id, it)));
            }
        }
        Ok(Self { repository, commits })
    }

    pub(super) fn has(&self, commit: CommitId) -> bool {
        self.commits.contains_key(&commit)
    }

    /// Whether a squashed repository's late `head` is, or was built on, a commit that no ref reaches any more.
    pub(super) async fn follows_squashed(&self, catalog: &Catalog, head: CommitId) -> Result<bool> {
        if !catalog.was_squashed(self.repository).await? {
            return Ok(false);
        }
        let late = take_reached(&mut self.commits.clone(), vec![head]);
        let refs = catalog.refs(self.repository).await?;
        let bases = late.into_iter().flat_map(|it| it.1).chain([head]);
        'bases: for base in bases.filter(|it| !self.has(*it)) {
            for (_, ours) in &refs {
                if catalog.reaches(self.repository, ours.commit, base).await? {
                    continue 'bases;
                }
            }
            return Ok(true);
        }
        Ok(false)
    }

    /// These heads have been given refs, so their histories are ours from now on.
    pub(super) async fn unmark(mut self, metadata: &Metadata, heads: Vec<CommitId>) -> Result<()> {
        for some in take_reached(&mut self.commits, heads).chunks(MAX_OPERATIONS / 2) {
            let mut transaction = Transaction::new(self.repository.partition());
            some.iter().for_each(|it| transaction.delete(&LateCommit::key(self.repository, it.0)));
            metadata.commit(transaction).await.map(drop)?;
        }
        Ok(())
    }
}

/// Removes the commits that these heads reach, and returns each with those that it points to.
pub(super) fn take_reached(
    commits: &mut BTreeMap<CommitId, Commit>,
    mut heads: Vec<CommitId>,
) -> Vec<(CommitId, Vec<CommitId>)> {
    let mut taken = Vec::new();
    while let Some(id) = heads.pop() {
        if let Some(commit) = commits.remove(&id) {
            let ancestors = Vec::from_iter(commit.ancestors());
            heads.extend(&ancestors);
            taken.push((id, ancestors));
        }
    }
    taken
}
