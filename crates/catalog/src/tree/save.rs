//! Storing a tree's new nodes.
//!
//! Invariant (saved): whatever names a tree is stored with its last nodes or after them. Nodes
//! that nothing names are harmless, and go with their repository.

use tessera_metadata::{MAX_BYTES, MAX_OPERATIONS, Transaction};

use super::{Node, Tree};
use crate::Result;

#[tessera_runtime::boxed]
impl Tree<'_> {
    /// Stores all but the last of the drafts. The transaction that holds those is less than half
    /// full, so that a commit and its ref can join them.
    pub async fn save(&self) -> Result<Transaction> {
        let mut batch = Transaction::new(self.repository.partition());
        for (id, node) in &self.drafts {
            batch.put(&Node::key(self.repository, *id), node);
            self.catalog.memory.nodes.insert(*id, node.clone());
            if is_half_full(&batch) {
                let full =
                    std::mem::replace(&mut batch, Transaction::new(self.repository.partition()));
                self.catalog.commit_while_alive(self.repository, full).await?;
            }
        }
        Ok(batch)
    }
}

pub(crate) fn is_half_full(transaction: &Transaction) -> bool {
    transaction.operations() >= MAX_OPERATIONS / 2 || transaction.bytes() >= MAX_BYTES / 2
}
