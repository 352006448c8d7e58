//! The nodes of a tree, and where they are kept.

use std::collections::BTreeMap;
use std::sync::Arc;

use quick_cache::Weighter;
use quick_cache::sync::Cache;
use serde::{Deserialize, Serialize};
use tessera_metadata::{Key, Record};
use tessera_store::RepositoryId;

use super::File;

/// The most files in a leaf, and the most children of a branch. See `journal/trees.md`.
pub(super) const FANOUT: usize = 32;

/// The BLAKE3 hash of a node's encoding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct NodeId(pub(super) [u8; 32]);

/// Never empty, and sorted by path. All leaves of a tree are equally deep.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Node {
    Leaf(Vec<(String, File)>),
    /// Each child, under the last path that it holds.
    Branch(Vec<(String, NodeId)>),
}

impl Record for Node {
    const TABLE: &'static str = tessera_metadata::table!("node", WithRepository);
    const REPEATABLE: bool = true;
}

impl Node {
    pub(crate) fn key(repository: RepositoryId, id: NodeId) -> Key<Self> {
        repository.key().with(id.0)
    }

    pub(super) fn id(&self) -> NodeId {
        NodeId(blake3::hash(&postcard::to_stdvec(self).expect("nodes can be encoded")).into())
    }

    pub(super) fn last_path(&self) -> &str {
        let last = match self {
            Self::Leaf(files) => files.last().map(|(path, _)| path),
            Self::Branch(children) => children.last().map(|(path, _)| path),
        };
        last.map_or("", String::as_str)
    }

    /// At least the size of the node's record, and roughly its size in memory.
    pub(crate) fn weight_bytes(&self) -> usize {
        match self {
            Self::Leaf(files) => files.iter().map(|(path, _)| path.len() + 96).sum(),
            Self::Branch(children) => children.iter().map(|(path, _)| path.len() + 64).sum(),
        }
    }
}

/// Nodes that an edit has made, and that are not yet stored.
pub(crate) type Drafts = BTreeMap<NodeId, Arc<Node>>;

/// A cache of tree nodes. An id is only ever learnt from a repository's own records, so one cache can serve
/// all repositories.
pub(crate) type NodeCache = Cache<NodeId, Arc<Node>, ByWeight>;

#[derive(Clone)]
pub(crate) struct ByWeight;

impl Weighter<NodeId, Arc<Node>> for ByWeight {
    fn weight(&self, _: &NodeId, node: &Arc<Node>) -> u64 {
        node.weight_bytes() as u64 + 64
    }
}
