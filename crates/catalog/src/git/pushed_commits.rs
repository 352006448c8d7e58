//! Stores the catalog's commits for those that git has pushed.
//!
//! Invariant (saved): a commit is stored after its tree and its ancestors. It changes no ref.

use std::collections::BTreeMap;

use tessera_metadata::Transaction;
use tessera_runtime::Timestamp;
use tessera_store::RepositoryId;

use crate::paths::index_entries;
use crate::tree::{Node, is_half_full};
use crate::{Arrival, BlobId, Catalog, Commit, CommitId, Edit, PointerLength, Result, TreeId};

/// Of a few kilobytes each.
const NODES_TOGETHER: usize = 2000;

/// A commit from git.
pub struct PushedCommit {
    /// Its id.
    pub id: CommitId,
    /// The record, which has yet to get its tree and its arrival.
    pub commit: Commit,
    /// The commit whose files `edit` changes.
    pub base: Option<CommitId>,
    /// What it changes.
    pub edit: Edit,
}

#[tessera_runtime::boxed]
impl Catalog {
    /// Stores the trees of `commits`, each of which comes after its parents, and returns their ids. Safe to repeat.
    pub async fn store_pushed_trees(
        &self,
        repository: RepositoryId,
        commits: &[PushedCommit],
    ) -> Result<BTreeMap<CommitId, TreeId>> {
        let (mut trees, mut left) = (BTreeMap::new(), commits.iter());
        while left.len() > 0 {
            let (mut tree, mut index) = (self.tree(repository, TreeId::default()), BTreeMap::new());
            while tree.drafts.len() < NODES_TOGETHER
                && let Some(PushedCommit { id, base, edit, .. }) = left.next()
            {
                tree.turn_to(match base {
                    Some(base) if trees.contains_key(base) => trees[base],
                    Some(base) => self.stored_commit(repository, *base).await?.tree,
                    None => TreeId::default(),
                });
                tree.apply(edit).await?;
                trees.insert(*id, tree.id());
                index.extend(index_entries(repository, *id, None, edit));
                tokio::task::coop::consume_budget().await;
            }
            let nodes = tree.drafts.iter().map(|(id, node)| (Node::key(repository, *id), &**node));
            let nodes = self.put_in_any_order(repository, nodes.collect());
            tokio::try_join!(biased; nodes, self.put_in_any_order(repository, index))?;
            tree.drafts.into_iter().for_each(|(id, node)| self.memory.nodes.insert(id, node));
        }
        Ok(trees)
    }

    /// Stores the lengths of some unusual `pointers`, and then `commits` with those `trees`. Safe to repeat.
    pub async fn store_pushed_commits(
        &self,
        repository: RepositoryId,
        pointers: &BTreeMap<BlobId, u64>,
        (commits, trees): (&[PushedCommit], &BTreeMap<CommitId, TreeId>),
    ) -> Result<()> {
        let mut batch = Transaction::new(repository.partition());
        for (pointer, length) in pointers {
            batch.put(&PointerLength::key(repository, *pointer), &PointerLength(*length));
            self.flush_if(is_half_full(&batch), repository, &mut batch).await?;
        }
        let arrival = self.recordable(Arrival::Pushed(Timestamp::now())).await?;
        for PushedCommit { id, commit, .. } in commits {
            Commit { tree: trees[id], arrival, ..commit.clone() }.put(&mut batch, repository, *id);
            self.flush_if(is_half_full(&batch), repository, &mut batch).await?;
        }
        self.flush_if(!batch.is_empty(), repository, &mut batch).await
    }
}
