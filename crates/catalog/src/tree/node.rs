//! The nodes of a tree, where they are kept, and how trees that share them are compared.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use quick_cache::Weighter;
use quick_cache::sync::Cache;
use serde::{Deserialize, Serialize};
use tessera_metadata::{Key, Record};
use tessera_store::RepositoryId;

use super::{File, Tree, at_or_after};
use crate::Result;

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
    const TABLE: &'static str = tessera_metadata::table!("node", WithRepository(Rebuilt));
    const REPEATABLE: bool = true;
}

impl Node {
    pub(crate) fn key(repository: RepositoryId, id: NodeId) -> Key<Self> {
        repository.key().with(id.0)
    }

    pub(crate) fn id(&self) -> NodeId {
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

#[tessera_runtime::boxed]
impl Tree<'_> {
    /// Whether it has these files, or none, at these paths, which are in order.
    ///
    /// `compared` has the nodes that were asked about a range of the same list, and is of use while the
    /// answer is yes. So a commit costs only the nodes in which it differs from the last one.
    pub(crate) async fn has_exactly(
        &self,
        expected: &[(&str, Option<File>)],
        compared: &mut BTreeSet<(NodeId, usize, usize)>,
    ) -> Result<bool> {
        let Some(root) = self.id.0.filter(|_| !self.id.is_of_keys()) else {
            for (path, file) in expected {
                if self.get(path).await? != *file {
                    return Ok(false);
                }
            }
            return Ok(true);
        };
        let mut to_visit = vec![(root, 0, expected.len())];
        while let Some((id, mut start, end)) = to_visit.pop() {
            if start == end || !compared.insert((id, start, end)) {
                continue;
            }
            tokio::task::coop::consume_budget().await;
            match &*self.node(id).await? {
                Node::Leaf(files) => {
                    for (path, file) in &expected[start..end] {
                        let found = at_or_after(files, path).first().filter(|it| it.0 == *path);
                        if found.map(|it| it.1) != *file {
                            return Ok(false);
                        }
                    }
                }
                Node::Branch(children) => {
                    for (last, child) in children {
                        let within = expected[start..end].partition_point(|it| it.0 <= &**last);
                        to_visit.push((*child, start, start + within));
                        start += within;
                    }
                    if expected[start..end].iter().any(|(_, file)| file.is_some()) {
                        return Ok(false);
                    }
                }
            }
        }
        Ok(true)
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
