//! Stores the catalog's commits for those that git has pushed.
//!
//! Invariant (saved): a commit is stored after its tree and its ancestors. It changes no ref.

use std::collections::BTreeMap;

use tessera_metadata::Transaction;
use tessera_store::RepositoryId;

use crate::tree::is_half_full;
use crate::{BlobId, Catalog, Commit, CommitId, Edit, PointerLength, Result, TreeId};

const COMMITS_TOGETHER: usize = 64;
const CHANGES_TOGETHER: usize = 5000;

/// A commit from git.
pub struct PushedCommit {
    /// Its id.
    pub id: CommitId,
    /// The record, which has yet to get its tree.
    pub commit: Commit,
    /// The commit whose files `edit` changes.
    pub base: Option<CommitId>,
    /// What it changes.
    pub edit: Edit,
}

#[tessera_runtime::boxed]
impl Catalog {
    /// Stores the lengths of some unusual `pointers`, and then `commits`, each of which comes after its parents.
    /// Safe to repeat.
    pub async fn store_pushed_commits(
        &self,
        repository: RepositoryId,
        pointers: &BTreeMap<BlobId, u64>,
        mut commits: &[PushedCommit],
    ) -> Result<()> {
        let mut batch = Transaction::new(repository.partition());
        for (pointer, length) in pointers {
            batch.put(&PointerLength::key(repository, *pointer), &PointerLength(*length));
            self.flush_if(is_half_full(&batch), repository, &mut batch).await?;
        }
        self.flush_if(!batch.is_empty(), repository, &mut batch).await?;
        let mut trees = BTreeMap::new();
        while !commits.is_empty() {
            let (mut tree, mut changes, mut count) =
                (self.tree(repository, TreeId::default()), 0, 0);
            while count < commits.len().min(COMMITS_TOGETHER) && changes < CHANGES_TOGETHER {
                let PushedCommit { id, base, edit, .. } = &commits[count];
                tree.turn_to(match base {
                    Some(base) if trees.contains_key(base) => trees[base],
                    Some(base) => self.stored_commit(repository, *base).await?.tree,
                    None => TreeId::default(),
                });
                tree.apply(edit).await?;
                trees.insert(*id, tree.id());
                (changes, count) = (changes + edit.changes().count(), count + 1);
            }
            batch = tree.save().await?;
            for PushedCommit { id, commit, edit, .. } in
                commits.split_off(..count).expect("there are so many")
            {
                self.index_paths(&mut batch, repository, *id, None, edit).await?;
                Commit { tree: trees[id], ..commit.clone() }.put(&mut batch, repository, *id);
                self.flush_if(is_half_full(&batch), repository, &mut batch).await?;
            }
            self.flush_if(!batch.is_empty(), repository, &mut batch).await?;
        }
        Ok(())
    }
}
