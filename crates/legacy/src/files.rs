//! Lists every file of a commit, without listing again the folders of a large tree that are unchanged.
//!
//! The hub gives each folder the id of its git tree, which is a hash of all that it holds. That hash
//! is also worked out here, for the same folder in a similar tree that the caller has. Where the two
//! are equal, so are the folders. So nothing rests on the hub's ids being real: if they are not, or
//! if a folder holds a link or an executable, the ids differ and the folder is listed.

use std::collections::BTreeMap;

use futures::future::BoxFuture;
use futures::{StreamExt, TryStreamExt, stream};
use tessera_catalog::{BlobId, CommitId, RepositoryName};

use crate::{Credential, Entry, File, Folder, LegacyHub, Result, all_pages};

/// A folder with no more files than this fits in a page, and is cheapest to list whole.
pub const LARGE_TREE_FILES: usize = 1000;
const FOLDERS_AT_ONCE: usize = 8;

/// Files, sorted by their full paths.
pub type Files = Vec<(String, File)>;

/// All the files of a commit.
#[derive(Debug, Default)]
pub struct Listing {
    /// The files.
    pub files: Files,
    /// How many of them were in unchanged folders, and so did not have to be listed.
    pub spared: usize,
}

/// Lists a commit in the operator's name. `similar` must be sorted by path, and may be empty.
pub async fn list_files(
    hub: &dyn LegacyHub,
    repository: &RepositoryName,
    commit: CommitId,
    similar: &[(String, File)],
) -> Result<Listing> {
    let Listing { files, spared } = Lister { hub, repository, commit }.list("", similar).await?;
    Ok(Listing { files: BTreeMap::from_iter(files).into_iter().collect(), spared })
}

struct Lister<'a> {
    hub: &'a dyn LegacyHub,
    repository: &'a RepositoryName,
    commit: CommitId,
}

impl Lister<'_> {
    /// Everything beneath a folder, in any order. `similar` holds only files beneath it.
    fn list<'a>(
        &'a self,
        path: &'a str,
        similar: &'a [(String, File)],
    ) -> BoxFuture<'a, Result<Listing>> {
        Box::pin(async move {
            if similar.len() <= LARGE_TREE_FILES {
                return self.list_whole(path).await;
            }
            let (mut listing, mut changed) = (Listing::default(), Vec::new());
            for entry in self.entries(Folder { path, recursive: false }).await? {
                if let Some(file) = entry.file {
                    listing.files.push((entry.path, file));
                    continue;
                }
                let before = beneath(similar, &entry.path);
                if entry.folder_id == Some(git_tree_id(before, entry.path.len() + 1)) {
                    listing.files.extend_from_slice(before);
                    listing.spared += before.len();
                } else {
                    changed.push(entry.path);
                }
            }
            // Each changed folder costs a request, and so does each page of a whole listing.
            let is_nested = |folder: &String| folder.len() > path.len();
            if changed.len() > FOLDERS_AT_ONCE.max(similar.len() / LARGE_TREE_FILES)
                || !changed.iter().all(is_nested)
            {
                return self.list_whole(path).await;
            }
            let lists = changed.iter().map(|folder| self.list(folder, beneath(similar, folder)));
            let mut lists = stream::iter(Vec::from_iter(lists)).buffered(FOLDERS_AT_ONCE);
            while let Some(Listing { files, spared }) = lists.try_next().await? {
                listing.files.extend(files);
                listing.spared += spared;
            }
            Ok(listing)
        })
    }

    async fn list_whole(&self, path: &str) -> Result<Listing> {
        let entries = self.entries(Folder { path, recursive: true }).await?.into_iter();
        let files = entries.filter_map(|entry| Some((entry.path, entry.file?))).collect();
        Ok(Listing { files, spared: 0 })
    }

    async fn entries(&self, folder: Folder<'_>) -> Result<Vec<Entry>> {
        let Self { hub, repository, commit } = *self;
        let pages = all_pages(|at| hub.tree(&Credential::Operator, repository, commit, folder, at));
        pages.try_collect().await
    }
}

fn beneath<'a>(files: &'a [(String, File)], folder: &str) -> &'a [(String, File)] {
    let prefix = format!("{folder}/");
    let files = &files[files.partition_point(|(path, _)| *path < prefix)..];
    &files[..files.partition_point(|(path, _)| path.starts_with(&prefix))]
}

/// The id that git gives a folder of ordinary files, whose own path takes `prefix_bytes` of theirs.
/// Git sorts a folder's name as if it ended in `/`, which is the order of full paths.
fn git_tree_id(mut files: &[(String, File)], prefix_bytes: usize) -> BlobId {
    let mut tree = Vec::new();
    while let Some((path, file)) = files.first() {
        let (mode, name, id, count) = match path[prefix_bytes..].split_once('/') {
            None => ("100644", &path[prefix_bytes..], blob_id(file), 1),
            Some((name, _)) => {
                let end = prefix_bytes + name.len();
                let inner = beneath(files, &path[..end]);
                ("40000", name, git_tree_id(inner, end + 1), inner.len())
            }
        };
        tree.extend([mode.as_bytes(), b" ", name.as_bytes(), b"\0", &id.0].concat());
        files = &files[count..];
    }
    BlobId::of_tree(&tree)
}

/// A large file counts only if its id is that of the usual pointer to its hash and size, so that a
/// match vouches for those too. Otherwise it is given an id that matches nothing.
fn blob_id(file: &File) -> BlobId {
    let usual = file.sha256.map(|sha256| tessera_catalog::File::lfs(sha256, file.size).blob);
    if usual.is_none_or(|usual| usual == file.blob) { file.blob } else { BlobId([0; 20]) }
}
