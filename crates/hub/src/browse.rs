//! Lists and describes a revision's files. A purged file is left out of every answer, unless a prune took it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use tessera_accounts::{Access, Caller, Origin};
use tessera_catalog::{
    BlobId, CommitId, DEFAULT_BRANCH, Entry, Error as CatalogError, File, MAX_PATH_BYTES,
    Repository, RepositoryName, Snapshot, XetFile,
};
use tessera_metadata::MAX_OPERATIONS;
use tessera_runtime::{charge, fault};

use crate::repositories::summarise;
use crate::retry::read_anew;
use crate::upstream::{Reads, Side};
use crate::{Error, FileInfo, Hub, Info, Item, Page, Result, TreeEntry, hold};

/// Even with the longest paths, so many files take less than any request may have for nothing.
const FIRST_FILES: usize = 32;
const FILES_AT_ONCE: usize = 2000;
/// What a file takes, apart from its path, in all the forms that it has on the way to a reply.
pub const LISTED_FILE_BYTES: usize = 400;

/// What the tries of one listing have in common.
#[derive(Default)]
struct Tries {
    /// Whether one has met more files than a single call reads.
    is_long: AtomicBool,
    /// Each uses the memory that the last has left.
    charged_bytes: AtomicUsize,
}

#[tessera_runtime::boxed]
impl Hub {
    /// A repository at `revision`, with all its files if `with_files`.
    pub async fn info(
        &self,
        caller: &Caller,
        name: &RepositoryName,
        revision: &str,
        with_files: bool,
    ) -> Result<Info> {
        let there = |there, request| Reads::info(there, request, revision, with_files);
        let tries = Tries::default();
        let read = || async {
            match self.open_at(caller, (name, revision), Access::Read, there).await? {
                Side::There(info) => Ok(info),
                Side::Here((repository, snapshot)) => {
                    let info = self.info_here(&repository, snapshot, with_files, &tries).await;
                    self.explain_by_deletion(&repository, info).await
                }
            }
        };
        let mut info = read_anew(read).await;
        if tries.is_long.load(Relaxed)
            && matches!(info, Err(Error::Catalog(CatalogError::Contended)))
        {
            info = Box::pin(hold(read)).await;
        }
        match info {
            Err(error) if error.is_unborn(revision) => {
                // If the default branch has a commit, then `main` is only a branch that is missing.
                if revision != DEFAULT_BRANCH {
                    let default = Box::pin(self.info(caller, name, DEFAULT_BRANCH, false)).await?;
                    return if default.summary.commit.is_none() { Ok(default) } else { Err(error) };
                }
                let summary = summarise(&self.open(caller, name, Access::Read).await?, None);
                Ok(Info { summary, files: Vec::new() })
            }
            info => info,
        }
    }

    /// Refuses to take a branch that has just been denied for an empty one, unless the repository
    /// has no commit. What is on the branch may be the reason to refuse a write.
    pub(crate) async fn require_no_commit(
        &self,
        caller: &Caller,
        name: &RepositoryName,
        branch: &str,
    ) -> Result<()> {
        if self.info(caller, name, DEFAULT_BRANCH, false).await?.summary.commit.is_none() {
            return Ok(());
        }
        self.info(caller, name, branch, false).await?;
        let reason = "it denied a branch that it now shows".into();
        Err(crate::upstream::Error::NotSent { reason }.into())
    }

    async fn info_here(
        &self,
        repository: &Repository,
        snapshot: Snapshot,
        with_files: bool,
        tries: &Tries,
    ) -> Result<Info> {
        // A purge could overtake every try of a long listing, so all but the first begin with the purges.
        // That would not do for a bucket, whose files also go with their keys.
        let purged = match tries.is_long.load(Relaxed) && !snapshot.head.tree.is_of_keys() {
            true => Some(Box::pin(self.catalog.purged_files(&snapshot)).await?),
            false => None,
        };
        fault::gate("listing-before-tree").await;
        let tree = self.catalog.tree(snapshot.repository, snapshot.head.tree);
        let (mut files, mut from) = (Vec::new(), with_files.then(String::new));
        let mut used_bytes = 0;
        while let Some(first) = from {
            // A page is charged before it is read, or each request that waits for memory would hold
            // one. Pages start small, so that listing a small repository never has to wait.
            let limit = files.len().clamp(FIRST_FILES, FILES_AT_ONCE);
            let most_bytes = used_bytes + limit * (MAX_PATH_BYTES + LISTED_FILE_BYTES);
            charge(most_bytes.saturating_sub(tries.charged_bytes.fetch_max(most_bytes, Relaxed)))
                .await;
            let page = tree.files("", &first, limit).await?;
            used_bytes +=
                page.iter().map(|(path, _)| path.len() + LISTED_FILE_BYTES).sum::<usize>();
            from = page.get(limit - 1).map(|(path, _)| format!("{path}\0"));
            files.extend(page);
        }
        fault::gate("listing-after-tree").await;
        let mut absent = Vec::new();
        if let Some(purged) = &purged {
            absent.extend(files.iter().map(|it| it.1).filter(|it| purged.contains(&it.sha256)));
        } else if snapshot.may_hide_files() {
            tries.is_long.store(files.len() > MAX_OPERATIONS, Relaxed);
            let contents: Vec<_> = files.iter().map(|(_, file)| file.sha256).collect();
            let hashes = self.catalog.file_hashes(&snapshot, &contents).await?;
            absent = without_hashes(files.iter().map(|it| it.1), &hashes);
        }
        if !absent.is_empty() {
            let hidden = BTreeSet::from_iter(absent.iter().map(|file| file.sha256));
            let pruned = self.catalog.pruned_among(&snapshot, absent).await?;
            files.retain(|(_, it)| !hidden.contains(&it.sha256) || pruned.contains(&it.sha256));
        }
        let listed = files.iter().map(|(_, file)| *file);
        let pointers = self.catalog.pointer_lengths(snapshot.repository, listed).await?;
        // Otherwise all of the answer was found, and none of it can be missing because of a deletion.
        if snapshot.rests_on_absence
            || snapshot.may_hide_files()
            || files.iter().any(|(_, file)| file.has_unusual_pointer())
        {
            self.require_alive(repository).await?;
        }
        let files = files
            .into_iter()
            .map(|(path, file)| (path, as_listed(file, None, &pointers)))
            .collect();
        let head = match with_files {
            true => self.catalog.head_of_listing(snapshot.repository, snapshot.head).await?,
            false => snapshot.head,
        };
        Ok(Info { summary: summarise(repository, Some(head)), files })
    }

    /// What is in `folder`, or with `recursive` anywhere beneath it. The top folder is `""`.
    ///
    /// A cursor is `COMMIT:PATH`, with a `/` after a folder, so all pages show the same commit.
    pub async fn tree(
        &self,
        caller: &Caller,
        name: &RepositoryName,
        (revision, folder): (&str, &str),
        recursive: bool,
        cursor: Option<&str>,
        limit: usize,
    ) -> Result<Page<TreeEntry>> {
        let (revision, after) = match cursor.map(|cursor| cursor.split_once(':')) {
            None => (revision, ""),
            Some(Some((commit, after))) if commit.parse::<CommitId>().is_ok() => (commit, after),
            Some(_) => return Err(CatalogError::InvalidCursor.into()),
        };
        let there = |there, request| {
            Reads::tree(there, request, (revision, folder), recursive, after, limit)
        };
        let here = |_, snapshot: Snapshot| async move {
            let commit = snapshot.head.commit;
            let prefix = if folder.is_empty() { String::new() } else { format!("{folder}/") };
            let tree = self.catalog.tree(snapshot.repository, snapshot.head.tree);
            let mut entries = tree.list(&prefix, recursive, after, limit + 1).await?;
            if entries.is_empty() && cursor.is_none() && !folder.is_empty() {
                return Err(Error::EntryNotFound { path: folder.to_owned(), commit });
            }
            let more = entries.len() > limit;
            entries.truncate(limit);
            let next =
                entries.last().filter(|_| more).map(|last| format!("{commit}:{}", last.sort_key()));
            Ok(Page { items: self.describe(&snapshot, entries).await?, next })
        };
        self.read_at(caller, (name, revision), Access::Read, there, here).await
    }

    /// What each of these paths names. Those that name nothing are left out.
    pub async fn paths_info(
        &self,
        caller: &Caller,
        name: &RepositoryName,
        revision: &str,
        paths: &[String],
    ) -> Result<Vec<TreeEntry>> {
        let there = |there, request| Reads::paths_info(there, request, revision, paths);
        let here = |_, snapshot| self.paths_here(snapshot, paths);
        self.read_at(caller, (name, revision), Access::Read, there, here).await
    }

    /// The same, for a client that may leave out a write because of the answer.
    pub async fn paths_info_before_writing(
        &self,
        caller: &Caller,
        name: &RepositoryName,
        revision: &str,
        paths: &[String],
    ) -> Result<Vec<TreeEntry>> {
        if !caller.may_at_most(Access::Write, &name.to_string(), Origin::Both) {
            return self.paths_info(caller, name, revision, paths).await;
        }
        let there = |there, request| Reads::fresh_paths_info(there, request, revision, paths);
        let here = |_, snapshot| self.paths_here(snapshot, paths);
        self.read_at(caller, (name, revision), Access::Read, there, here).await
    }

    async fn paths_here(&self, snapshot: Snapshot, paths: &[String]) -> Result<Vec<TreeEntry>> {
        let tree = self.catalog.tree(snapshot.repository, snapshot.head.tree);
        let mut entries = Vec::new();
        for path in paths.iter().map(|path| path.trim_end_matches('/')) {
            let file = tree.get(path).await?;
            if file.is_some() || tree.is_folder(path).await? {
                entries.push(Entry { path: path.to_owned(), file });
            }
        }
        self.describe(&snapshot, entries).await
    }

    /// The file at each path, unless there is none or it was purged or pruned.
    pub(crate) async fn files_at(
        &self,
        snapshot: &Snapshot,
        paths: &[&str],
    ) -> Result<Vec<Option<(File, FileInfo)>>> {
        let tree = self.catalog.tree(snapshot.repository, snapshot.head.tree);
        let mut files = Vec::with_capacity(paths.len());
        for path in paths {
            files.push(tree.get(path).await?);
        }
        let contents: Vec<_> = files.iter().flatten().map(|file| file.sha256).collect();
        let mut hashes = self.catalog.file_hashes(snapshot, &contents).await?.into_iter();
        let mut unless_purged = |file| Some((file, FileInfo::new(file, Some(hashes.next()??))));
        Ok(files.into_iter().map(|file| unless_purged(file?)).collect())
    }

    async fn describe(&self, snapshot: &Snapshot, entries: Vec<Entry>) -> Result<Vec<TreeEntry>> {
        let contents: Vec<_> =
            entries.iter().filter_map(|entry| Some(entry.file?.sha256)).collect();
        let hashes = self.catalog.file_hashes(snapshot, &contents).await?;
        let files = entries.iter().filter_map(|entry| entry.file);
        let absent = without_hashes(files.clone(), &hashes);
        let pruned = self.catalog.pruned_among(snapshot, absent).await?;
        let mut hashes = hashes.into_iter();
        let pointers = self.catalog.pointer_lengths(snapshot.repository, files).await?;
        let described = entries.into_iter().filter_map(|Entry { path, file }| {
            let item = match file {
                Some(file) => match hashes.next()? {
                    None if !pruned.contains(&file.sha256) => return None,
                    hash => Item::File(as_listed(file, hash, &pointers)),
                },
                None => {
                    Item::Folder(BlobId::of(format!("{}:{path}", snapshot.head.commit).as_bytes()))
                }
            };
            Some(TreeEntry { path, item })
        });
        Ok(described.collect())
    }
}

fn without_hashes(files: impl Iterator<Item = File>, hashes: &[Option<XetFile>]) -> Vec<File> {
    files.zip(hashes).filter_map(|(file, hash)| hash.is_none().then_some(file)).collect()
}

fn as_listed(file: File, chunked: Option<XetFile>, pointers: &BTreeMap<BlobId, u64>) -> FileInfo {
    FileInfo { pointer_bytes: pointers.get(&file.blob).copied(), ..FileInfo::new(file, chunked) }
}
