//! Making one tree from another.
//!
//! A node that overflows is split evenly. One that shrinks is left as it is until it is empty:
//! merging would rewrite neighbours that the commit did not touch.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::sync::Arc;

use futures::future::BoxFuture;

use super::node::FANOUT;
use super::{File, Node, NodeId, Tree, TreeId};
use crate::Result;

/// The net effect of a series of changes to a tree.
#[derive(Clone, Debug, Default)]
pub struct Edit {
    /// Folders, each with its `/`, whose old contents go. This happens before `files`.
    emptied: BTreeSet<String>,
    files: BTreeMap<String, Option<File>>,
}

impl Edit {
    /// Adds or replaces a file.
    pub fn put(&mut self, path: String, file: File) {
        self.files.insert(path, Some(file));
    }

    /// Removes a file, if it is there.
    pub fn delete(&mut self, path: String) {
        self.files.insert(path, None);
    }

    /// Removes everything beneath `path`, including what this edit has put there so far.
    pub fn delete_folder(&mut self, path: &str) {
        let prefix = format!("{path}/");
        self.files.extract_if(prefix.clone()..format!("{path}0"), |_, _| true).for_each(drop);
        self.emptied.insert(prefix);
    }

    /// Whether the edit puts or deletes this very path.
    pub(crate) fn mentions(&self, path: &str) -> bool {
        self.files.contains_key(path)
    }

    /// The files that the edit leaves in the tree, among those that start with `prefix`.
    pub(crate) fn puts<'a>(&'a self, prefix: &'a str) -> impl Iterator<Item = (&'a str, File)> {
        self.files
            .range::<str, _>((Bound::Included(prefix), Bound::Unbounded))
            .take_while(move |(path, _)| path.starts_with(prefix))
            .filter_map(|(path, file)| Some((path.as_str(), (*file)?)))
    }

    /// The paths that it puts or deletes, apart from those in folders that it empties.
    pub(crate) fn changes(&self) -> impl Iterator<Item = (&str, Option<File>)> {
        self.files.iter().map(|(path, file)| (path.as_str(), *file))
    }

    /// The folders that it empties, each with its `/`.
    pub(crate) fn emptied(&self) -> impl Iterator<Item = &str> {
        self.emptied.iter().map(String::as_str)
    }

    /// The outermost emptied folder that holds `path`.
    pub(crate) fn emptied_around<'a>(&self, path: &'a str) -> Option<&'a str> {
        let mut folders = path.match_indices('/').map(|(at, _)| &path[..=at]);
        folders.find(|folder| self.emptied.contains(*folder))
    }

    fn files_in(&self, span: Span<'_>) -> impl Iterator<Item = (&String, &Option<File>)> {
        self.files.range::<str, _>(span.bounds())
    }

    fn touches(&self, span: Span<'_>) -> bool {
        self.files_in(span).next().is_some()
            || self.emptied.range::<str, _>(span.bounds()).next().is_some()
            || span.after.is_some_and(|path| self.emptied_around(path).is_some())
    }

    /// Whether the span is certain to end up empty, so that its nodes need not be read.
    fn erases(&self, span: Span<'_>) -> bool {
        let folder = span.after.and_then(|path| self.emptied_around(path));
        folder.zip(span.through).is_some_and(|(folder, last)| last.starts_with(folder))
            && self.files_in(span).next().is_none()
    }
}

/// The paths for which a node is responsible. `None` is no bound.
#[derive(Clone, Copy, Default)]
struct Span<'a> {
    after: Option<&'a str>,
    through: Option<&'a str>,
}

impl<'a> Span<'a> {
    fn bounds(self) -> (Bound<&'a str>, Bound<&'a str>) {
        let after = self.after.map_or(Bound::Unbounded, Bound::Excluded);
        (after, self.through.map_or(Bound::Unbounded, Bound::Included))
    }

    /// The last child takes all that sorts after its siblings.
    fn of_child(self, children: &'a [(String, NodeId)], index: usize) -> Self {
        let last_path = |index: usize| children[index].0.as_str();
        Self {
            after: index.checked_sub(1).map(last_path).or(self.after),
            through: if index + 1 < children.len() { Some(last_path(index)) } else { self.through },
        }
    }
}

type Children = Vec<(String, NodeId)>;

#[tessera_runtime::boxed]
impl Tree<'_> {
    /// Becomes the edited tree. The new nodes are drafts, readable here and nowhere else.
    pub async fn apply(&mut self, edit: &Edit) -> Result<()> {
        let mut level = match self.id.0 {
            Some(root) => self.rewrite(root, Span::default(), edit).await?,
            None => self.rewrite_leaf(&[], Span::default(), edit),
        };
        while level.len() > 1 {
            level = self.draft(level, Node::Branch);
        }
        let mut root = level.pop().map(|(_, id)| id);
        while let Some(id) = root
            && let Node::Branch(children) = &*self.node(id).await?
            && let [(_, only_child)] = children[..]
        {
            root = Some(only_child);
        }
        self.id = TreeId(root);
        Ok(())
    }

    /// The nodes, at the same height, that replace the node `id`.
    fn rewrite<'a>(
        &'a mut self,
        id: NodeId,
        span: Span<'a>,
        edit: &'a Edit,
    ) -> BoxFuture<'a, Result<Children>> {
        Box::pin(async move {
            let node = self.node(id).await?;
            let children = match &*node {
                Node::Leaf(files) => return Ok(self.rewrite_leaf(files, span, edit)),
                Node::Branch(children) => children,
            };
            let surviving: Vec<_> = (0..children.len())
                .map(|index| (&children[index], span.of_child(children, index)))
                .filter(|(_, span)| !edit.erases(*span))
                .collect();
            let touched = surviving.iter().filter(|(_, span)| edit.touches(*span));
            let touched: Vec<NodeId> = touched.map(|((_, child), _)| *child).collect();
            self.prefetch(&touched).await?;

            let mut rewritten = Vec::with_capacity(children.len());
            for (child, span) in surviving {
                if touched.contains(&child.1) {
                    rewritten.extend(self.rewrite(child.1, span, edit).await?);
                } else {
                    rewritten.push(child.clone());
                }
            }
            Ok(self.draft(rewritten, Node::Branch))
        })
    }

    fn rewrite_leaf(&mut self, old: &[(String, File)], span: Span<'_>, edit: &Edit) -> Children {
        let untouched = old
            .iter()
            .filter(|(path, _)| !edit.mentions(path) && edit.emptied_around(path).is_none())
            .cloned();
        let put = edit.files_in(span).filter_map(|(path, file)| Some((path.clone(), (*file)?)));
        let mut files: Vec<_> = untouched.chain(put).collect();
        files.sort_by(|left, right| left.0.cmp(&right.0));
        self.draft(files, Node::Leaf)
    }

    /// Shares `items` evenly between as few nodes as can hold them.
    fn draft<T>(&mut self, items: Vec<T>, make: fn(Vec<T>) -> Node) -> Children {
        let mut items = items.into_iter();
        (1..=items.len().div_ceil(FANOUT))
            .rev()
            .map(|nodes_left| {
                let share = items.len() / nodes_left;
                let node = make(items.by_ref().take(share).collect());
                let child = (node.last_path().to_owned(), node.id());
                self.drafts.insert(child.1, Arc::new(node));
                child
            })
            .collect()
    }
}
