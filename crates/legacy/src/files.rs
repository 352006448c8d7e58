//! Lists every file of a commit, without listing again the folders of a large tree that are unchanged.
//!
//! The hub gives each folder the id of its git tree, which is a hash of all that it holds. That hash
//! is also worked out here, for the same folder in a similar tree that the caller has. Where the two
//! are equal, so are the folders. So nothing rests on the hub's ids being real: if they are not, or
//! if a folder holds a link or an executable, the ids differ and the folder is listed.
//!
//! A listing may come back short or stale, and nothing in it shows that. So one that will be kept is
//! checked against the hub's other routes first.

use std::collections::BTreeMap;

use futures::future::{BoxFuture, ready};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use tessera_catalog::{BlobId, CommitId, RepositoryName};

use crate::{Credential, Entry, Error, File, Folder, LegacyHub, Result, all_pages, fits_a_url};

/// A folder with no more files than this fits in a page, and is cheapest to list whole.
pub const LARGE_TREE_FILES: usize = 1000;
const FOLDERS_AT_ONCE: usize = 8;
/// Folders are compared and entered by recursion, and a user chooses how deep they lie. Those that
/// hold anything deeper than this are listed whole instead.
const MAX_DEPTH: usize = 32;
/// How often a commit is listed again before the hub is taken to be failing.
const MAX_REPEATS: usize = 3;
/// Where two routes differ, a third is asked about this many of the paths.
const DISPUTED_PATHS_ASKED: usize = 50;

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
#[tessera_runtime::boxed]
pub async fn list_files(
    hub: &dyn LegacyHub,
    repository: &RepositoryName,
    commit: CommitId,
    similar: &[(String, File)],
) -> Result<Listing> {
    let Listing { files, spared } = Lister { hub, repository, commit }.list("", similar).await?;
    Ok(Listing { files: BTreeMap::from_iter(files).into_iter().collect(), spared })
}

/// Whether the hub's other routes confirm a listing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ListingCrossCheck {
    /// They show the same files.
    Agrees,
    /// They show nothing against it, but they do not show all of it.
    Unsure,
    /// They show that it is wrong.
    Disagrees,
}

/// Returns a commit's files once a second answer agrees with them. `files` is the first answer.
///
/// The second comes from another route if it can, since one route may be wrong for a while. That
/// route always sends every file, so `is_worth_whole_reply` may be false for a large tree. The commit
/// is then only listed again, which skips the folders whose ids prove that they are right.
#[tessera_runtime::boxed]
pub async fn confirm_files(
    hub: &dyn LegacyHub,
    repository: &RepositoryName,
    commit: CommitId,
    mut files: Files,
    is_worth_whole_reply: bool,
) -> Result<Files> {
    for _ in 0..MAX_REPEATS {
        let mut opinion = ListingCrossCheck::Unsure;
        if is_worth_whole_reply || files.len() <= LARGE_TREE_FILES {
            let listed = files.iter().map(|(path, file)| (&**path, *file)).collect();
            opinion = second_opinion(hub, repository, commit, Folder::EVERYTHING, listed).await?;
        }
        if opinion == ListingCrossCheck::Agrees {
            return Ok(files);
        }
        let again = list_files(hub, repository, commit, &files).await?.files;
        if opinion == ListingCrossCheck::Unsure && again == files {
            return Ok(files);
        }
        files = again;
    }
    Err(Error::unknown(format!("its answers about the files of commit {commit} disagree")))
}

/// Compares the files that were `listed` in a folder with the commit's `siblings`. Those may be cut
/// short, so where the two differ the hub is asked about the paths themselves.
#[tessera_runtime::boxed]
pub async fn second_opinion(
    hub: &dyn LegacyHub,
    repository: &RepositoryName,
    commit: CommitId,
    folder: Folder<'_>,
    listed: BTreeMap<&str, File>,
) -> Result<ListingCrossCheck> {
    let mut siblings = BTreeMap::from_iter(hub.siblings(repository, commit).await?);
    let prefix = if folder.path.is_empty() { String::new() } else { format!("{}/", folder.path) };
    siblings.retain(|path, _| {
        path.strip_prefix(&prefix).is_some_and(|rest| folder.recursive || !rest.contains('/'))
    });
    let differing = siblings.iter().filter(|(path, blob)| {
        listed.get(path.as_str()).is_none_or(|file| blob.is_some_and(|blob| blob != file.blob))
    });
    let extra = listed.keys().copied().filter(|path| !siblings.contains_key(*path));
    let disputed = differing.map(|(path, _)| path.as_str()).chain(extra);
    let disputed: Vec<_> = disputed.take(DISPUTED_PATHS_ASKED).map(str::to_owned).collect();
    if disputed.is_empty() {
        let has_ids = siblings.values().all(Option::is_some);
        return Ok(if has_ids { ListingCrossCheck::Agrees } else { ListingCrossCheck::Unsure });
    }
    let revision = commit.to_string();
    let found = hub.paths(&Credential::Operator, repository, &revision, &disputed).await?;
    let found: BTreeMap<_, _> = found.iter().filter_map(|it| Some((&it.path, it.file?))).collect();
    let is_upheld = disputed.iter().all(|path| found.get(path) == listed.get(path.as_str()));
    Ok(if is_upheld { ListingCrossCheck::Unsure } else { ListingCrossCheck::Disagrees })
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
            if similar.len() <= LARGE_TREE_FILES || is_too_deep(path) {
                return self.list_whole(path).await;
            }
            let (mut listing, mut changed) = (Listing::default(), Vec::new());
            let entries: Vec<_> =
                self.entries(Folder { path, recursive: false }).try_collect().await?;
            for entry in entries {
                if let Some(file) = entry.file {
                    listing.files.push((entry.path, file));
                    continue;
                }
                let before = beneath(similar, &entry.path);
                if !before.iter().any(|(path, _)| is_too_deep(path))
                    && entry.folder_id == Some(git_tree_id(before, entry.path.len() + 1))
                {
                    listing.files.extend_from_slice(before);
                    listing.spared += before.len();
                } else {
                    changed.push(entry.path);
                }
            }
            // Each changed folder costs a request, and so does each page of a whole listing.
            let can_be_entered = |folder: &String| folder.len() > path.len() && fits_a_url(folder);
            if changed.len() > FOLDERS_AT_ONCE.max(similar.len() / LARGE_TREE_FILES)
                || !changed.iter().all(can_be_entered)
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

    /// Folders are dropped as they arrive, since each comes with its whole path, and one file may
    /// lie in hundreds.
    async fn list_whole(&self, path: &str) -> Result<Listing> {
        let entries = self.entries(Folder { path, recursive: true });
        let files = entries.try_filter_map(|it| ready(Ok(it.file.map(|file| (it.path, file)))));
        Ok(Listing { files: files.try_collect().await?, spared: 0 })
    }

    fn entries<'a>(&'a self, folder: Folder<'a>) -> impl Stream<Item = Result<Entry>> + Send + 'a {
        let Self { hub, repository, commit } = *self;
        all_pages(move |at| hub.tree(&Credential::Operator, repository, commit, folder, at))
    }
}

fn is_too_deep(path: &str) -> bool {
    path.split('/').nth(MAX_DEPTH).is_some()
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
