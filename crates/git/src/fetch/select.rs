//! Lists the objects of a pack. Each commit's trees are compared with its parents', so only what has changed is read.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use gix_object::bstr::ByteSlice;
use tessera_catalog::{GitId, GitKind, GitObject, GitReader, lfs_pointer};
use tessera_runtime::charge;

use super::commits::{Extent, History, Wanted};
use super::request::Request;
use crate::parse::{differing, parse_tree};
use crate::{Error, Result};

const ITEM_BYTES: usize = 200;
const READ_AT_ONCE: usize = 500;
/// The place of what has no path: commits, tags, and objects that are asked for by their ids.
pub(super) const NOWHERE: usize = 0;
const ROOT: usize = 1;

/// An object to send.
#[derive(Clone, Copy)]
pub(super) struct Item {
    pub(super) id: GitId,
    /// The number of its path. The versions of one path make good bases for each other.
    pub(super) place: usize,
    /// What a parent has there.
    pub(super) before: Option<GitId>,
    /// A commit that has it there.
    pub(super) commit: Option<GitId>,
}

impl Item {
    fn named(id: GitId, place: usize) -> Self {
        Self { id, place, before: None, commit: None }
    }
}

/// The objects of a pack.
pub(super) struct Selection {
    pub(super) items: Vec<Item>,
    seen: BTreeSet<GitId>,
    /// The numbers of paths, by that of their folder, their name, and whether they are folders.
    places: BTreeMap<(usize, Vec<u8>, bool), usize>,
}

/// A tree to look into, how deep it lies, and what the commit's parents have in its place.
type Visit = (Item, u64, Vec<GitId>);

#[tessera_runtime::boxed]
impl Selection {
    pub(super) async fn of(
        history: &mut History,
        request: &Request<'_>,
        extent: &Extent,
        wanted: &Wanted,
    ) -> Result<Self> {
        let mut selection =
            Self { items: Vec::new(), seen: BTreeSet::new(), places: BTreeMap::new() };
        for &id in extent.new.iter().rev().chain(&wanted.tags).chain(&wanted.blobs) {
            selection.add(Item::named(id, NOWHERE));
        }
        // Parents come first, so whatever one of them has is listed by now, or is with the client.
        for some in extent.new.chunks(READ_AT_ONCE).filter(|_| request.tree_limit != Some(0)) {
            let mut roots = Vec::new();
            for id in some {
                let (commit, mut before) = (history.commit(*id).await?, Vec::new());
                for parent in commit.parents {
                    if selection.has(parent) || extent.had.contains(&parent) {
                        before.push(history.commit(parent).await?.tree);
                    }
                }
                roots.push((
                    Item {
                        id: commit.tree,
                        place: ROOT,
                        before: before.first().copied(),
                        commit: Some(*id),
                    },
                    0,
                    before,
                ));
            }
            history.reader.prepare(&Vec::from_iter(roots.iter().map(|it| it.0.id))).await?;
            for root in roots.into_iter().filter(|it| !it.2.contains(&it.0.id)) {
                selection.walk(&mut history.reader, request, root).await?;
            }
        }
        for &id in &wanted.trees {
            let visit = (Item::named(id, ROOT), 0, Vec::new());
            selection.walk(&mut history.reader, request, visit).await?;
        }
        Ok(selection)
    }

    pub(super) fn has(&self, id: GitId) -> bool {
        self.seen.contains(&id)
    }

    pub(super) fn add_tags(&mut self, tags: &[GitId]) {
        tags.iter().for_each(|&id| _ = self.add(Item::named(id, NOWHERE)));
    }

    /// The path that has this number.
    pub(super) fn path(&self, mut place: usize) -> String {
        let mut names = Vec::new();
        while let Some(((folder, name, _), _)) = self.places.iter().find(|it| *it.1 == place) {
            names.insert(0, name.to_str_lossy());
            place = *folder;
        }
        names.join("/")
    }

    fn add(&mut self, item: Item) -> bool {
        let is_new = self.seen.insert(item.id);
        self.items.extend(is_new.then_some(item));
        is_new
    }

    /// Adds a tree and what it leads to, a level at a time.
    async fn walk(
        &mut self,
        reader: &mut GitReader,
        request: &Request<'_>,
        root: Visit,
    ) -> Result<()> {
        let mut level = vec![root];
        while !level.is_empty() {
            level.retain(|visit| self.add(visit.0));
            let mut blobs = Vec::new();
            for some in std::mem::take(&mut level).chunks(READ_AT_ONCE) {
                let ids = some
                    .iter()
                    .flat_map(|(item, _, before)| before.iter().copied().chain([item.id]));
                reader.prepare(&Vec::from_iter(ids)).await?;
                for visit in
                    some.iter().filter(|it| request.tree_limit.is_none_or(|limit| it.1 + 1 < limit))
                {
                    self.look_into(reader, visit, &mut level, &mut blobs).await?;
                }
            }
            for some in blobs.chunks(READ_AT_ONCE).filter(|_| request.blob_limit != Some(0)) {
                if request.blob_limit.is_some() {
                    reader.prepare(&Vec::from_iter(some.iter().map(|it| it.id))).await?;
                }
                for blob in some {
                    if request.blob_limit.is_none()
                        || Some(length(reader, blob.id).await?) < request.blob_limit
                    {
                        self.add(*blob);
                    }
                }
            }
        }
        Ok(())
    }

    async fn look_into(
        &mut self,
        reader: &mut GitReader,
        (folder, depth, before): &Visit,
        trees: &mut Vec<Visit>,
        blobs: &mut Vec<Item>,
    ) -> Result<()> {
        let (bytes, mut older) = (tree(reader, folder.id).await?, Vec::new());
        for id in before {
            older.push(tree(reader, *id).await?);
        }
        let (ours, mut added_bytes) = (parse_tree(&bytes)?, ITEM_BYTES);
        let older = older.iter().map(|it| parse_tree(it)).collect::<Result<Vec<_>>>()?;
        let changed = older.first().map_or(&ours.entries[..], |first| differing(&ours, first).0);
        for entry in changed.iter().filter(|it| !it.mode.is_commit()) {
            let (id, is_tree) = (GitId::from(entry.oid), entry.mode.is_tree());
            let before = older.iter().filter_map(|it| it.bisect_entry(entry.filename, is_tree));
            let before = before.filter(|it| !it.mode.is_commit() && it.mode.is_tree() == is_tree);
            let before = Vec::from_iter(before.map(|it| GitId::from(it.oid)));
            if before.contains(&id) || self.has(id) {
                continue;
            }
            let next = ROOT + 1 + self.places.len();
            let place = *self
                .places
                .entry((folder.place, entry.filename.to_vec(), is_tree))
                .or_insert(next);
            let item = Item { id, place, before: before.first().copied(), ..*folder };
            added_bytes += ITEM_BYTES + entry.filename.len();
            if is_tree { trees.push((item, depth + 1, before)) } else { blobs.push(item) }
        }
        charge(added_bytes).await;
        Ok(())
    }
}

async fn tree(reader: &mut GitReader, id: GitId) -> Result<Bytes> {
    match reader.get(id).await? {
        Some(GitObject::Exact(GitKind::Tree, bytes)) => Ok(bytes),
        _ => Err(Error::Damaged(id)),
    }
}

async fn length(reader: &mut GitReader, id: GitId) -> Result<u64> {
    Ok(length_of(&reader.get(id).await?.ok_or(Error::Damaged(id))?))
}

/// How many bytes git has of an object.
pub(super) fn length_of(object: &GitObject) -> u64 {
    match object {
        GitObject::Exact(_, bytes) => bytes.len() as u64,
        GitObject::File(file) if file.lfs => lfs_pointer(file.sha256, file.size).len() as u64,
        GitObject::File(file) => file.size,
        GitObject::Amended(it, _) => it.whole.size,
    }
}
