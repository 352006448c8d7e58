//! Trees: sorted maps from full paths to files, as copy-on-write B-trees of hash-named nodes.
//!
//! An edit writes only the nodes above the files that it changes, and shares the rest with the
//! tree before it. Folders are not stored: a folder is the range of paths that start with it.

mod edit;
mod node;
mod save;

use std::collections::BTreeSet;
use std::mem::take;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tessera_chunking::Sha256;
use tessera_store::RepositoryId;

pub use edit::Edit;
pub(crate) use node::{ByWeight, Drafts, Node, NodeCache, NodeId};
pub(crate) use save::is_half_full;

use crate::keys::KeysView;
use crate::{BlobId, Catalog, Error, Result, keys, lfs_pointer};

/// Names one immutable tree. The default is the empty tree.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TreeId(pub(crate) Option<NodeId>);

impl TreeId {
    /// Stands for the keys of a bucket's repository, as one reader may see them.
    /// No node has a hash that ends in so many zeros.
    pub(crate) fn of_keys(view: KeysView) -> Self {
        let mut id = [0; 32];
        id[..8].copy_from_slice(&view.epoch.to_be_bytes());
        id[8] = view.is_pinned.into();
        Self(Some(NodeId(id)))
    }

    /// Whether it stands for the keys of a bucket, which do change.
    pub fn is_of_keys(self) -> bool {
        self.keys_view().is_some()
    }

    pub(crate) fn keys_view(self) -> Option<KeysView> {
        let NodeId(id) = self.0?;
        let (epoch, rest) = id.split_first_chunk()?;
        let view = KeysView { epoch: u64::from_be_bytes(*epoch), is_pinned: rest[0] == 1 };
        (rest[1..] == [0; 23]).then_some(view)
    }
}

/// What a path names. The bytes are the store's root for `sha256`, inline or not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct File {
    /// The hash of the content.
    pub sha256: Sha256,
    /// Its length in bytes.
    pub size: u64,
    /// Git's id for the content, or for its pointer if `lfs`.
    pub blob: BlobId,
    /// Whether it was uploaded by itself, rather than inline in a commit.
    pub lfs: bool,
}

impl File {
    /// A file that was uploaded by itself.
    pub fn lfs(sha256: Sha256, size: u64) -> Self {
        Self { sha256, size, blob: BlobId::of(lfs_pointer(sha256, size).as_bytes()), lfs: true }
    }

    /// A file that came inline.
    pub fn inline(content: &[u8]) -> Self {
        let size = content.len() as u64;
        Self { sha256: Sha256::of(content), size, blob: BlobId::of(content), lfs: false }
    }
}

/// One line of a folder's listing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    /// The full path, with no `/` at its end.
    pub path: String,
    /// `None` for a folder.
    pub file: Option<File>,
}

impl Entry {
    /// Where it comes in a listing: its path, with a `/` after a folder's.
    pub fn sort_key(&self) -> String {
        format!("{}{}", self.path, if self.file.is_some() { "" } else { "/" })
    }
}

/// What a node's memory alone says of a path.
pub(crate) enum Peek {
    Found(File),
    Absent,
    /// The way to it leads through this node.
    Unread(NodeId),
}

/// A tree, open for reading. It knows nothing of purges: see [`Catalog::file_hashes`].
pub struct Tree<'a> {
    catalog: &'a Catalog,
    repository: RepositoryId,
    id: TreeId,
    pub(crate) drafts: Drafts,
}

impl Catalog {
    /// Opens one of a repository's trees.
    pub fn tree(&self, repository: RepositoryId, id: TreeId) -> Tree<'_> {
        Tree { catalog: self, repository, id, drafts: Drafts::new() }
    }
}

#[tessera_runtime::boxed]
impl Tree<'_> {
    /// Which tree this is.
    pub fn id(&self) -> TreeId {
        self.id
    }

    /// Becomes another tree of the repository, and keeps its drafts, which that may consist of.
    pub fn turn_to(&mut self, id: TreeId) {
        self.id = id;
    }

    /// The file at `path`.
    pub async fn get(&self, path: &str) -> Result<Option<File>> {
        if let Some(view) = self.id.keys_view() {
            return Box::pin(keys::file(self.catalog.keys(self.repository), path, view)).await;
        }
        let found = self.files("", path, 1).await?.pop();
        Ok(found.filter(|(found, _)| found == path).map(|(_, file)| file))
    }

    /// The same, as far as the nodes that lead to it are in memory.
    pub(crate) fn peek(&self, path: &str) -> Peek {
        let mut next = self.top_id();
        while let Some(id) = next {
            match self.catalog.memory.nodes.peek(&id).as_deref() {
                None => return Peek::Unread(id),
                Some(Node::Branch(children)) => {
                    next = at_or_after(children, path).first().map(|(_, child)| *child)
                }
                Some(Node::Leaf(files)) => {
                    let found = at_or_after(files, path).first().filter(|it| it.0 == path);
                    return found.map_or(Peek::Absent, |(_, file)| Peek::Found(*file));
                }
            }
        }
        Peek::Absent
    }

    /// Its first node, unless it is empty or stands for a bucket's keys.
    pub(crate) async fn top(&self) -> Result<Option<Arc<Node>>> {
        let Some(id) = self.top_id() else { return Ok(None) };
        self.node(id).await.map(Some)
    }

    fn top_id(&self) -> Option<NodeId> {
        self.id.0.filter(|_| !self.id.is_of_keys())
    }

    /// Whether any file lies beneath `path`.
    pub async fn is_folder(&self, path: &str) -> Result<bool> {
        Ok(!self.files(&format!("{path}/"), "", 1).await?.is_empty())
    }

    /// The first `limit` files whose paths start with `prefix` and do not sort before `from`.
    pub async fn files(
        &self,
        prefix: &str,
        from: &str,
        limit: usize,
    ) -> Result<Vec<(String, File)>> {
        if let Some(view) = self.id.keys_view() {
            let keys = self.catalog.keys(self.repository);
            return Box::pin(keys::files(keys, (prefix, from), limit, view)).await;
        }
        // A large commit makes many lookups, and all of them may find their nodes in memory.
        tokio::task::coop::consume_budget().await;
        let from = from.max(prefix);
        let mut found = Vec::new();
        let mut to_visit: Vec<NodeId> = self.id.0.into_iter().collect();
        while found.len() < limit
            && let Some(id) = to_visit.pop()
        {
            match &*self.node(id).await? {
                Node::Leaf(files) => {
                    for (path, file) in at_or_after(files, from).iter().take(limit - found.len()) {
                        if !path.starts_with(prefix) {
                            return Ok(found);
                        }
                        found.push((path.clone(), *file));
                    }
                }
                Node::Branch(children) => {
                    let children = at_or_after(children, from).iter().map(|(_, id)| *id);
                    let children: Vec<NodeId> = children.collect();
                    let needed = (limit - found.len()).div_ceil(node::FANOUT / 2);
                    self.prefetch(&children[..needed.min(children.len())]).await?;
                    to_visit.extend(children.iter().rev());
                }
            }
        }
        Ok(found)
    }

    /// Lists the folder `prefix` (empty, or ending in `/`), from just past the [sort key](Entry::sort_key)
    /// `after`.
    ///
    /// A folder comes just before what it holds, and only a `recursive` listing enters it.
    pub async fn list(
        &self,
        prefix: &str,
        recursive: bool,
        after: &str,
        limit: usize,
    ) -> Result<Vec<Entry>> {
        let mut last = after.to_owned();
        let mut entries = Vec::new();
        while entries.len() < limit {
            let from = match last.strip_suffix('/') {
                // `0` is the character after `/`, so this leaps over the whole folder.
                Some(folder) if !recursive => format!("{folder}0"),
                _ => format!("{last}\0"),
            };
            let wanted = if recursive { limit - entries.len() } else { node::FANOUT };
            let files = self.files(prefix, &from, wanted).await?;
            if files.is_empty() {
                break;
            }
            for (path, file) in files {
                if entries.len() >= limit {
                    break;
                }
                let mut folders = path.match_indices('/').map(|(at, _)| at).peekable();
                while folders.next_if(|at| *at < prefix.len()).is_some() {}
                let nested = folders.peek().is_some();
                for end in folders.take(if recursive { usize::MAX } else { 1 }) {
                    if path[..=end] > *last {
                        last = path[..=end].to_owned();
                        entries.push(Entry { path: path[..end].to_owned(), file: None });
                    }
                }
                if recursive || !nested {
                    last.clone_from(&path);
                    entries.push(Entry { path, file: Some(file) });
                }
            }
        }
        entries.truncate(limit);
        Ok(entries)
    }

    /// Visits the files in all nodes that are not yet in `seen`, and adds those nodes to it. It
    /// stops early once `seen` has `most_nodes`.
    pub(crate) async fn visit_unseen(
        &self,
        seen: &mut BTreeSet<NodeId>,
        most_nodes: usize,
        mut visit: impl FnMut(&str, &File),
    ) -> Result<()> {
        let mut to_visit: Vec<NodeId> =
            self.id.0.into_iter().filter(|id| seen.insert(*id)).collect();
        while seen.len() < most_nodes
            && let Some(id) = to_visit.pop()
        {
            match &*self.node(id).await? {
                Node::Leaf(files) => files.iter().for_each(|(path, file)| visit(path, file)),
                Node::Branch(children) => {
                    let first = to_visit.len();
                    to_visit.extend(
                        children.iter().rev().map(|(_, id)| *id).filter(|id| seen.insert(*id)),
                    );
                    self.prefetch(&to_visit[first..]).await?;
                }
            }
        }
        Ok(())
    }

    /// Visits the files that the tree `before` does not have at their paths. It skips the nodes that both share.
    pub(crate) async fn visit_gained(
        &self,
        before: TreeId,
        mut visit: impl FnMut(&str, &File),
    ) -> Result<()> {
        let (mut ours, mut theirs) = (Vec::from_iter(self.id.0), BTreeSet::from_iter(before.0));
        let before = self.catalog.tree(self.repository, before);
        while !ours.is_empty() {
            ours.retain(|id| !theirs.remove(id));
            self.prefetch(&Vec::from_iter(ours.iter().chain(&theirs).copied())).await?;
            for id in take(&mut theirs) {
                if let Node::Branch(children) = &*self.node(id).await? {
                    theirs.extend(children.iter().map(|(_, id)| *id));
                }
            }
            for id in take(&mut ours) {
                match &*self.node(id).await? {
                    Node::Branch(children) => ours.extend(children.iter().map(|(_, id)| *id)),
                    Node::Leaf(files) => {
                        for (path, file) in files {
                            if before.get(path).await? != Some(*file) {
                                visit(path, file);
                            }
                        }
                    }
                }
            }
        }
        Ok(())
    }

    async fn node(&self, id: NodeId) -> Result<Arc<Node>> {
        if let Some(node) =
            self.drafts.get(&id).cloned().or_else(|| self.catalog.memory.nodes.get(&id))
        {
            return Ok(node);
        }
        let stored = self.catalog.metadata.get_any_version(&Node::key(self.repository, id)).await?;
        let node = Arc::new(stored.ok_or(Error::BrokenHistory)?);
        self.catalog.memory.nodes.insert(id, node.clone());
        Ok(node)
    }

    /// Loads with one call the nodes that are about to be visited one by one.
    async fn prefetch(&self, ids: &[NodeId]) -> Result<()> {
        let cache = &self.catalog.memory.nodes;
        let missing: Vec<NodeId> = ids
            .iter()
            .copied()
            .filter(|id| !self.drafts.contains_key(id) && !cache.contains_key(id))
            .collect();
        if missing.len() > 1 {
            let keys: Vec<_> = missing.iter().map(|id| Node::key(self.repository, *id)).collect();
            for (id, stored) in
                missing.into_iter().zip(self.catalog.metadata.get_many(&keys).await?)
            {
                cache.insert(id, Arc::new(stored.ok_or(Error::BrokenHistory)?.value));
            }
        }
        Ok(())
    }
}

fn at_or_after<'a, T>(sorted: &'a [(String, T)], from: &str) -> &'a [(String, T)] {
    &sorted[sorted.partition_point(|(path, _)| path.as_str() < from)..]
}
