//! What a repository's refs reach. It may hold more: failed commits, deleted branches, and uploads
//! that were never committed.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;

use futures::TryStreamExt;
use tessera_chunking::Sha256;
use tessera_metadata::Key;
use tessera_store::RepositoryId;

use crate::tree::NodeId;
use crate::{Catalog, Commit, CommitId, File, Head, RefName, Result, TreeId};

/// What some refs of a repository have reached.
#[derive(Clone, Default)]
pub struct Reached {
    /// The files of those commits.
    pub files: BTreeSet<Sha256>,
    /// Those of them that may be pointers, and have not been read.
    pub(crate) short: BTreeSet<Sha256>,
    commits: BTreeSet<CommitId>,
    nodes: BTreeSet<NodeId>,
}

impl Reached {
    pub(crate) fn has_commit(&self, id: CommitId) -> bool {
        self.commits.contains(&id)
    }

    /// About how much memory it takes.
    pub(crate) fn bytes(&self) -> usize {
        (self.files.len() + self.short.len() + self.commits.len() + self.nodes.len())
            * 3
            * size_of::<Sha256>()
            / 2
    }

    /// The keys of the commits, for [`Catalog::copy_history`].
    pub fn commits(&self, repository: RepositoryId) -> Vec<Key<Commit>> {
        self.commits.iter().map(|id| Commit::key(repository, *id)).collect()
    }
}

#[tessera_runtime::boxed]
impl Catalog {
    /// Adds what these refs reach, and also returns the files that are new. It reads nothing twice.
    pub(crate) async fn reach(
        &self,
        repository: RepositoryId,
        refs: &[(RefName, Head)],
        mut reached: Reached,
    ) -> Result<(Reached, Vec<Sha256>)> {
        let Reached { files, short, commits, nodes } = &mut reached;
        let (mut trees, mut new) = (Vec::new(), Vec::new());
        if commits.is_empty() {
            for (id, (_, tree)) in self.reached_commits(repository, refs).await? {
                commits.insert(id);
                trees.push(tree);
            }
        } else {
            let mut to_visit = Vec::from_iter(refs.iter().map(|(_, head)| head.commit));
            while let Some(id) = to_visit.pop() {
                if !commits.contains(&id)
                    && let Some(commit) = self.commit_by_id(repository, id).await?
                {
                    commits.insert(id);
                    trees.push(commit.tree);
                    to_visit.extend(commit.ancestors());
                }
            }
        }
        for tree in trees {
            let add = |_: &str, file: &File| {
                new.extend(files.insert(file.sha256).then_some(file.sha256));
                short.extend(file.may_be_a_pointer().then_some(file.sha256));
            };
            self.tree(repository, tree).visit_unseen(nodes, usize::MAX, add).await?;
        }
        Ok((reached, new))
    }

    /// The same with the large files that inline pointers name, since a clone asks for those.
    pub async fn reach_through_pointers(
        &self,
        repository: RepositoryId,
        refs: &[(RefName, Head)],
        reached: Reached,
    ) -> Result<(Reached, Vec<Sha256>)> {
        let (mut reached, mut new) = self.reach(repository, refs, reached).await?;
        let large = self.pointed_to_by_inline(repository, take(&mut reached.short)).await?;
        new.extend(large.into_iter().filter(|it| reached.files.insert(*it)));
        Ok((reached, new))
    }

    /// Each commit that these refs reach, with its tree and the first of them that reaches it.
    pub(crate) async fn reached_commits<'a>(
        &self,
        repository: RepositoryId,
        refs: &'a [(RefName, Head)],
    ) -> Result<BTreeMap<CommitId, (&'a RefName, TreeId)>> {
        let starts = Vec::from_iter(refs.iter().map(|(name, head)| (name, head.commit)));
        self.reached_from(repository, starts).await
    }

    /// The same from any commits, each with a label.
    pub(crate) async fn reached_from<L: Copy>(
        &self,
        repository: RepositoryId,
        starts: Vec<(L, CommitId)>,
    ) -> Result<BTreeMap<CommitId, (L, TreeId)>> {
        Ok(self.graph(repository).await?.take_reached(starts))
    }

    /// The commits are scanned, since to follow their parents would take a round trip for each.
    async fn graph(&self, repository: RepositoryId) -> Result<Graph> {
        let commits = self.metadata.scan_all(repository.key::<Commit>()).map_ok(|(key, commit)| {
            (Commit::id_in(&key), (commit.value.tree, Vec::from_iter(commit.value.ancestors())))
        });
        Ok(Graph(commits.try_collect().await?))
    }
}

/// Commits, each with its tree and its [ancestors](Commit::ancestors).
struct Graph(BTreeMap<CommitId, (TreeId, Vec<CommitId>)>);

impl Graph {
    /// Takes out the commits that `starts` reach, each with the label of the first that does.
    fn take_reached<L: Copy>(
        &mut self,
        starts: impl IntoIterator<Item = (L, CommitId)>,
    ) -> BTreeMap<CommitId, (L, TreeId)> {
        let mut reached = BTreeMap::new();
        for (label, start) in starts {
            let mut to_visit = vec![start];
            while let Some(id) = to_visit.pop() {
                if let Some((tree, ancestors)) = self.0.remove(&id) {
                    reached.insert(id, (label, tree));
                    to_visit.extend(ancestors);
                }
            }
        }
        reached
    }
}
