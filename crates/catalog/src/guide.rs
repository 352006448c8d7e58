//! A guess that lies under a repository's name, so that a node which has not met it resolves a path in two reads.
//!
//! A name leads to a ref, that to a tree's node, and that to a root. The *guide* is a copy of the top node of
//! `main`. It is read with the name, and the next read then brings the ref and the likely root together.
//!
//! Invariant (fresh): no answer rests on a guide. Its node is cached under its own hash, and is used only
//! if a ref leads there. So it may be stale, damaged or missing.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tessera_metadata::{FormatLevel, IfSound, Key, Record, Transaction, Versioned};
use tessera_runtime::fault;
use tessera_store::{FileId, RepositoryId};

use crate::tree::{Node, Peek, TreeId};
use crate::{Catalog, Head, RefName, Repository, RepositoryName, Result};

/// A node with 32 paths of 160 bytes. Each commit to `main` writes this much more at most.
const LARGEST_NODE_BYTES: usize = 8 << 10;

#[derive(Serialize, Deserialize)]
pub(crate) struct Guide {
    repository: RepositoryId,
    top: Node,
}

impl Record for Guide {
    const TABLE: &'static str = tessera_metadata::table!("guide", WithName);
    const REPEATABLE: bool = true;
}

/// What is worth reading together with a ref, going by what this node remembers.
#[derive(Default)]
pub(crate) struct Guess {
    /// The file that the path probably names.
    pub(crate) file: Option<FileId>,
    /// Or else the next node on the way to it.
    pub(crate) node: Option<IfSound<Node>>,
    /// Or else the guide, since no tree that this node has seen has the path.
    pub(crate) guide: Option<IfSound<Guide>>,
}

#[tessera_runtime::boxed]
impl Catalog {
    /// Makes a transaction that moves a ref to `head` renew the guide too, if that ref is `main`, and tell
    /// sorted lists. It must fail if the incarnation has lost its name, or the guide would outlive it.
    pub async fn add_guide(
        &self,
        transaction: &mut Transaction,
        repository: &Repository,
        name: &RefName,
        head: Head,
    ) -> Result<()> {
        if matches!(name, RefName::Branch(_)) && repository.authority.is_switched() {
            self.note_list_change(transaction, &repository.name);
        }
        // An older node would leave a guide behind when it deletes a repository.
        if *name != RefName::main() || !self.metadata.has_format(FormatLevel::FIVE).await? {
            return Ok(());
        }
        let (key, tree) = (self.guide_key(&repository.name), self.tree(repository.id, head.tree));
        match tree.top().await.ok().flatten().filter(|it| it.weight_bytes() <= LARGEST_NODE_BYTES) {
            Some(top) => {
                transaction.put(&key, &Guide { repository: repository.id, top: (*top).clone() })
            }
            None => transaction.delete(&key),
        }
        Ok(())
    }

    /// The id that a name had when this node last read it.
    pub fn likely_id(&self, name: &RepositoryName) -> Option<RepositoryId> {
        self.memory.likely_ids.get(name)
    }

    /// Reads a name and its guide, unless this node has met it. That spares the next read of it a round trip.
    pub async fn meet(&self, name: &RepositoryName) {
        if self.likely_id(name).is_none() {
            // That read will meet any error again.
            self.lookup_with_guide(name, true).await.ok();
        }
    }

    pub(crate) fn guide_key(&self, name: &RepositoryName) -> Key<Guide> {
        Key::new(self.name_key(name).partition()).with(name.to_string())
    }

    /// Like [`Self::lookup`], and follows the name's guide. A download does not wait for a rename.
    pub(crate) async fn lookup_with_guide(
        &self,
        name: &RepositoryName,
        is_a_download: bool,
    ) -> Result<Option<Repository>> {
        let keys = (self.name_key(name), IfSound(self.guide_key(name)));
        let (found, guide) = self.metadata.get_together(keys).await?;
        if let Some(heir) = found.as_ref().and_then(|it| it.value.fenced_for)
            && !(is_a_download && self.is_undecided(heir).await?)
        {
            return self.lookup(name).await;
        }
        self.follow_guide(guide);
        fault::gate("resolve-after-guide").await;
        Ok(self.looked_up(name, found))
    }

    /// An empty `path` stands for the tree as a whole.
    pub(crate) fn guess(
        &self,
        name: &RepositoryName,
        repository: RepositoryId,
        path: &str,
    ) -> Guess {
        let tree = self.memory.likely_trees.get(&repository);
        match tree.map(|tree| self.tree(repository, tree).peek(path)) {
            Some(Peek::Found(file)) => {
                Guess { file: Some(FileId { repository, sha256: file.sha256 }), ..Guess::default() }
            }
            Some(Peek::Unread(id)) => {
                Guess { node: Some(IfSound(Node::key(repository, id))), ..Guess::default() }
            }
            Some(Peek::Absent) if path.is_empty() => Guess::default(),
            Some(Peek::Absent) | None => {
                Guess { guide: Some(IfSound(self.guide_key(name))), ..Guess::default() }
            }
        }
    }

    pub(crate) fn follow_guide(&self, guide: Option<Versioned<Guide>>) {
        if let Some(Guide { repository, top }) = guide.map(|it| it.value) {
            self.memory.likely_trees.insert(repository, self.remember_node(top));
        }
    }

    /// Returns the tree of which it would be the top.
    pub(crate) fn remember_node(&self, node: Node) -> TreeId {
        let id = node.id();
        self.memory.nodes.insert(id, Arc::new(node));
        TreeId(Some(id))
    }
}
