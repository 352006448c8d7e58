//! Applies an edit of the catalog's files to git's trees. Entries that it does not name stay as they are, so
//! links, modes and submodules survive a commit by the API. One that is in the way of a file is reported.

use std::collections::BTreeMap;

use bytes::Bytes;
use gix_object::bstr::ByteSlice;
use gix_object::tree::{EntryKind, EntryRef};
use gix_object::{TreeRef, TreeRefIter, WriteTo};
use gix_validate::path::component;
use tessera_runtime::charge;
use tessera_store::RepositoryId;

use super::GitKind;
use super::recent::Recent;
use crate::{Catalog, Error, GitId, Result};

/// Each is a record, and a path of 1,024 bytes can have 512.
const MOST_FOLDERS: usize = 200_000;
const FOLDER_BYTES: usize = 512;

/// Refuses a path that git would not check out, since some file system takes a part of it for `.git`.
pub fn check_git_path(path: &str, is_link: bool) -> Result<()> {
    let options =
        component::Options { protect_windows: false, protect_hfs: true, protect_ntfs: true };
    let mode = is_link.then_some(component::Mode::Symlink);
    let is_sound = |part: &str| {
        !part.contains('\0') && gix_validate::path::component(part.into(), mode, options).is_ok()
    };
    // Git splits at backslashes too, on every system, when it looks for the names that NTFS gives `.git`.
    let mut pieces = path.split(['/', '\\']).filter(|it| !matches!(*it, "" | "." | ".."));
    if path.split('/').all(is_sound) && (!path.contains('\\') || pieces.all(is_sound)) {
        return Ok(());
    }
    let reason = "git would take a part of it for one of its own files";
    Err(Error::InvalidPath { path: path.chars().take(200).collect(), reason })
}

/// The entries of a tree that the table has.
pub(super) fn parse(bytes: &[u8]) -> Result<TreeRef<'_>> {
    TreeRef::from_bytes(bytes, gix_hash::Kind::Sha1).map_err(|_| Error::BrokenHistory)
}

/// The folders that lead to some paths, each under its prefix. The root's is empty.
pub(super) struct Folders<'a>(BTreeMap<&'a str, Folder<'a>>);

#[derive(Default)]
struct Folder<'a> {
    before: Recent,
    has_subfolders: bool,
    /// `None` removes an entry.
    files: BTreeMap<&'a [u8], Option<GitId>>,
    subfolders: BTreeMap<&'a [u8], Option<GitId>>,
}

/// A new tree, and the one whose place it takes.
pub(super) struct NewTree {
    pub(super) id: GitId,
    pub(super) bytes: Bytes,
    pub(super) before: Recent,
}

/// Splits a path, or a prefix without its last `/`, into the prefix of its folder and its name.
fn split(path: &str) -> (&str, &str) {
    path.split_at(path.rfind('/').map_or(0, |at| at + 1))
}

#[tessera_runtime::boxed]
impl<'a> Folders<'a> {
    /// Reads the folders of the tree `root` that lead to `paths`, with one call for each level that is not in
    /// memory. A folder that `is_emptied` starts with no entries.
    pub(super) async fn read(
        catalog: &Catalog,
        (repository, root): (RepositoryId, Option<GitId>),
        paths: &[&'a str],
        is_emptied: &(dyn Fn(&str) -> bool + Sync),
    ) -> Result<Self> {
        let mut folders = BTreeMap::from([("", Folder::default())]);
        for path in paths {
            let (mut prefix, mut added, mut is_outer) = (split(path).0, 0, false);
            loop {
                let is_new = !folders.contains_key(prefix);
                folders.entry(prefix).or_default().has_subfolders |= is_outer;
                if !is_new {
                    break;
                }
                (prefix, added, is_outer) = (split(&prefix[..prefix.len() - 1]).0, added + 1, true);
            }
            charge(added * FOLDER_BYTES).await;
            if folders.len() > MOST_FOLDERS {
                let reason = "a commit may change 200,000 folders at most, so split this one";
                return Err(Error::InvalidPath { path: path.chars().take(200).collect(), reason });
            }
        }
        let mut level = Vec::from_iter(root.map(|id| ("", id)));
        while !level.is_empty() {
            let ids = Vec::from_iter(level.iter().map(|it| it.1));
            let trees = catalog.recent_trees(repository, &ids).await?;
            for ((prefix, _), tree) in std::mem::take(&mut level).into_iter().zip(trees) {
                if folders[prefix].has_subfolders {
                    for entry in parse(&tree.bytes)?.entries.iter().filter(|it| it.mode.is_tree()) {
                        let inner = format!("{prefix}{}/", entry.filename.to_str_lossy());
                        let found = folders.get_key_value(&*inner).filter(|_| !is_emptied(&inner));
                        level.extend(found.map(|(inner, _)| (*inner, GitId::from(entry.oid))));
                    }
                }
                folders.get_mut(prefix).expect("it was asked for").before = tree;
            }
        }
        Ok(Self(folders))
    }

    /// The entry of this name that each folder had, with that folder's prefix.
    pub(super) fn entries_named(&self, name: &str) -> Vec<(&'a str, EntryKind, GitId)> {
        let last = format!("{name}/");
        let find = |(prefix, folder): (&&'a str, &Folder<'a>)| {
            let entries = TreeRefIter::from_bytes(&folder.before.bytes, gix_hash::Kind::Sha1);
            let mut early = entries.map_while(Result::ok).take_while(|it| it.filename <= last);
            let entry = early.find(|it| it.filename == name)?;
            Some((*prefix, entry.mode.kind(), entry.oid.into()))
        };
        self.0.iter().filter_map(find).collect()
    }

    /// Whether the folder of this path is among them.
    pub(super) fn lead_to(&self, path: &str) -> bool {
        self.0.contains_key(split(path).0)
    }

    /// Puts a blob at one of the paths that were read, or removes the file there.
    pub(super) fn set(&mut self, path: &'a str, blob: Option<GitId>) {
        let (prefix, name) = split(path);
        self.0.get_mut(prefix).expect("its folder was read").files.insert(name.as_bytes(), blob);
    }

    /// The trees of these folders, each after those that it names. The last is the root. Also returns a path
    /// at which they lack something, because a file and a folder or a submodule would share it.
    pub(super) fn finish(mut self) -> Result<(Vec<NewTree>, Option<String>)> {
        let (mut trees, mut contested) = (Vec::new(), None);
        while let Some((prefix, folder)) = self.0.pop_last() {
            let (bytes, name) = folder.encode()?;
            contested = contested.or(name.map(|name| format!("{prefix}{}", name.as_bstr())));
            let id = GitId::of(GitKind::Tree, &bytes);
            if let Some(path) = prefix.strip_suffix('/') {
                let (outer, name) = split(path);
                let outer = self.0.get_mut(outer).expect("it sorts before its subfolders");
                outer.subfolders.insert(name.as_bytes(), (!bytes.is_empty()).then_some(id));
            }
            if prefix.is_empty() || !bytes.is_empty() {
                trees.push(NewTree { id, bytes, before: folder.before });
            }
        }
        Ok((trees, contested))
    }
}

impl Folder<'_> {
    fn encode(&self) -> Result<(Bytes, Option<&[u8]>)> {
        let (mut tree, mut kinds) = (parse(&self.before.bytes)?, BTreeMap::new());
        let is_a_folder = |name: &[u8]| matches!(self.subfolders.get(name), Some(Some(_)));
        let mut put = self.files.iter().filter(|it| it.1.is_some()).map(|it| *it.0);
        let mut contested = put.find(|name| is_a_folder(name));
        tree.entries.retain(|entry| {
            let name: &[u8] = entry.filename;
            let (file, subfolder) = (self.files.get(name), self.subfolders.get(name));
            let is_unchanged = file == Some(&Some(entry.oid.into()));
            if file.is_some() && entry.mode.is_executable() || is_unchanged && entry.mode.is_link()
            {
                kinds.insert(name, entry.mode.kind());
            }
            if entry.mode.is_commit() {
                let is_replaced = matches!(file, Some(Some(_))) || is_a_folder(name);
                contested = contested.or(is_replaced.then_some(name));
                return !is_replaced;
            }
            let (same, other) =
                if entry.mode.is_tree() { (subfolder, file) } else { (file, subfolder) };
            let is_in_the_way = same.is_none() && matches!(other, Some(Some(_)));
            if is_in_the_way && !entry.oid.is_empty_tree() {
                contested = Some(name);
            }
            same.is_none() && !is_in_the_way
        });
        let files = self.files.iter().filter(|it| !is_a_folder(it.0));
        let files =
            files.map(|(name, id)| (name, id, *kinds.get(name).unwrap_or(&EntryKind::Blob)));
        let subfolders = self.subfolders.iter().map(|(name, id)| (name, id, EntryKind::Tree));
        tree.entries.extend(files.chain(subfolders).filter_map(|(name, id, kind)| {
            let oid = gix_hash::oid::from_bytes_unchecked(&id.as_ref()?.0);
            Some(EntryRef { mode: kind.into(), filename: name.as_bstr(), oid })
        }));
        tree.entries.sort();
        let mut bytes = Vec::with_capacity(self.before.bytes.len());
        tree.write_to(&mut bytes).map_err(|_| Error::BrokenHistory)?;
        Ok((bytes.into(), contested))
    }
}
