//! What a repository's refs reach. It may hold more: failed commits, deleted branches, and uploads
//! that were never committed.

use std::collections::{BTreeMap, BTreeSet};

use futures::TryStreamExt;
use tessera_chunking::Sha256;
use tessera_metadata::Key;
use tessera_store::RepositoryId;

use crate::{Catalog, Commit, CommitId, Head, RefName, Result, TreeId};

impl Catalog {
    /// The keys of the commits that these refs reach, for [`Self::copy_history`], and their files.
    pub async fn reached(
        &self,
        repository: RepositoryId,
        refs: &[(RefName, Head)],
    ) -> Result<(Vec<Key<Commit>>, BTreeSet<Sha256>)> {
        let (mut commits, mut files, mut seen) = (Vec::new(), BTreeSet::new(), BTreeSet::new());
        for (id, (_, tree)) in self.reached_commits(repository, refs).await? {
            commits.push(Commit::key(repository, id));
            let tree = self.tree(repository, tree);
            tree.visit_unseen(&mut seen, usize::MAX, |_, file| _ = files.insert(file.sha256))
                .await?;
        }
        Ok((commits, files))
    }

    /// Each commit that these refs reach, with its tree and the first of them that reaches it.
    ///
    /// The commits are scanned, since to follow their parents would take a round trip for each.
    pub(crate) async fn reached_commits<'a>(
        &self,
        repository: RepositoryId,
        refs: &'a [(RefName, Head)],
    ) -> Result<BTreeMap<CommitId, (&'a RefName, TreeId)>> {
        let commits = self.metadata.scan_all(repository.key::<Commit>()).map_ok(|(key, commit)| {
            (Commit::id_in(&key), (commit.value.tree, Vec::from_iter(commit.value.ancestors())))
        });
        let mut unreached: BTreeMap<_, _> = commits.try_collect().await?;
        let mut reached = BTreeMap::new();
        for (name, head) in refs {
            let mut to_visit = vec![head.commit];
            while let Some(id) = to_visit.pop() {
                if let Some((tree, ancestors)) = unreached.remove(&id) {
                    reached.insert(id, (name, tree));
                    to_visit.extend(ancestors);
                }
            }
        }
        Ok(reached)
    }
}
