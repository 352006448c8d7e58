//! Forwarded reads. Most are one round trip to the legacy hub.
//!
//! Listings are paged here, with the cursors that the local side uses. Those name a commit, so a
//! listing that spans a switch goes on where it left off.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt};
use tessera_catalog::{BlobId, CommitId, RefName, Repository};
use tessera_chunking::{Hash, Sha256};
use tessera_legacy::{self as legacy, Content, all_pages};
use tessera_store::{FileId, RepositoryId};
use tokio::time::Instant;

use super::There;
use crate::served::Sighting;
use crate::{
    ContentTicket, Error, FileInfo, Hub, Info, Item, LfsFile, LogEntry, Page, Resolved, Result,
    Summary, TreeEntry,
};

/// What the legacy hub says of a path.
pub(crate) struct Named {
    repository: Repository,
    resolved: legacy::Resolved,
}

impl Hub {
    /// Adds what only we know: whether the file was purged, and its root if it has one.
    pub(crate) async fn complete(
        &self,
        named: Result<Named>,
        path: &str,
        sighting: Sighting,
    ) -> Result<(Repository, Resolved)> {
        let Named { repository, resolved: legacy::Resolved { commit, content } } = named?;
        let missing = || Error::EntryNotFound { path: path.chars().take(1024).collect(), commit };
        let file = match content.ok_or_else(missing)? {
            Content::Inline { blob, size } => FileInfo { size, blob, lfs: None, xet_hash: None },
            Content::Large(legacy::Object { sha256, size }) => {
                let file = FileId { repository: repository.id, sha256 };
                let xet_hash = self.expect_legacy_download(file, sighting).await?;
                let xet_hash = xet_hash.ok_or_else(missing);
                let xet_hash = self.believe_refusal(&repository, xet_hash).await?;
                FileInfo::new(tessera_catalog::File::lfs(sha256, size), Some(xet_hash))
            }
        };
        let ticket = self.sign_content(&ContentTicket {
            repository: repository.id,
            sha256: file.lfs.unwrap_or_default(),
            size: file.size,
            file_name: path.rsplit('/').next().unwrap_or(path).to_owned(),
            commit: Some(commit),
            blob: file.lfs.is_none().then_some(file.blob),
            unhashed_path: file.lfs.is_none().then(|| path.to_owned()),
        });
        Ok((repository, Resolved { commit, file, ticket }))
    }
}

impl There<'_> {
    pub(crate) async fn resolve(self, revision: &str, path: &str) -> Result<Named> {
        let (repository, began) = (self.repository.id, Instant::now());
        let resolved =
            self.legacy().resolve(&self.credential, &self.repository.name, revision, path).await?;
        self.forwarding.migration.note_round_trip(began.elapsed());
        if let Some(Content::Large(legacy::Object { sha256, size })) = resolved.content {
            self.forwarding.sizes.insert(FileId { repository, sha256 }, size);
        }
        Ok(Named { repository: self.repository, resolved })
    }

    pub(crate) async fn info(self, revision: &str, with_files: bool) -> Result<Info> {
        let snapshot =
            self.legacy().snapshot(&self.credential, &self.repository.name, revision).await?;
        let files = if with_files { snapshot.files } else { Vec::new() };
        let purged = self.purged_among(files.iter().filter_map(|(_, file)| file.sha256)).await?;
        let shown = files
            .into_iter()
            .filter(|(_, file)| file.sha256.is_none_or(|it| !purged.contains(&it)));
        let files = shown.map(|(path, file)| (path, describe(file, None))).collect();
        Ok(Info { summary: summarise(snapshot.repository), files })
    }

    /// The entries of `folder` whose sort keys come after `after`.
    pub(crate) async fn tree(
        self,
        (revision, folder): (&str, &str),
        recursive: bool,
        after: &str,
        limit: usize,
    ) -> Result<Page<TreeEntry>> {
        let snapshot =
            self.legacy().snapshot(&self.credential, &self.repository.name, revision).await?;
        let commit = snapshot.repository.commit.ok_or_else(|| no_revision(revision))?;
        let prefix = if folder.is_empty() { String::new() } else { format!("{folder}/") };
        // A folder's key ends in `/`, which puts it just before what it holds.
        let mut entries = BTreeMap::<&str, Option<legacy::File>>::new();
        for (path, file) in snapshot.files.iter().filter(|(path, _)| path.starts_with(&prefix)) {
            let ends =
                path.match_indices('/').map(|(at, _)| at + 1).filter(|end| *end > prefix.len());
            let keys = ends.map(|end| (&path[..end], None)).chain([(&**path, Some(*file))]);
            entries.extend(keys.take(if recursive { usize::MAX } else { 1 }));
        }
        if entries.is_empty() && after.is_empty() && !folder.is_empty() {
            return Err(Error::EntryNotFound { path: folder.to_owned(), commit });
        }
        let mut rest = entries.into_iter().filter(|(key, _)| *key > after);
        let page: Vec<_> = rest.by_ref().take(limit).collect();
        let next =
            page.last().filter(|_| rest.next().is_some()).map(|(key, _)| format!("{commit}:{key}"));
        let entry = |(key, file): (&str, _)| legacy::Entry {
            path: key.trim_end_matches('/').to_owned(),
            file,
        };
        let items =
            self.entries(&commit.to_string(), page.into_iter().map(entry).collect()).await?;
        Ok(Page { items, next })
    }

    pub(crate) async fn paths_info(
        self,
        revision: &str,
        paths: &[String],
    ) -> Result<Vec<TreeEntry>> {
        let paths: Vec<_> =
            paths.iter().map(|path| path.trim_end_matches('/').to_owned()).collect();
        let entries =
            self.legacy().paths(&self.credential, &self.repository.name, revision, &paths).await?;
        self.entries(revision, entries).await
    }

    /// The incarnation, and the file at each path unless there is none or it was purged.
    pub(crate) async fn files_at(
        self,
        revision: &str,
        paths: &[&str],
    ) -> Result<(RepositoryId, Vec<Option<FileInfo>>)> {
        let repository = self.repository.id;
        let wanted: Vec<_> = paths.iter().map(|path| (*path).to_owned()).collect();
        let files = self.paths_info(revision, &wanted).await?.into_iter().filter_map(|entry| {
            match entry.item {
                Item::File(file) => Some((entry.path, file)),
                Item::Folder(_) => None,
            }
        });
        let files: BTreeMap<_, _> = files.collect();
        Ok((repository, paths.iter().map(|path| files.get(*path).copied()).collect()))
    }

    pub(crate) async fn refs(self) -> Result<Vec<(RefName, CommitId)>> {
        Ok(self.legacy().refs(&self.credential, &self.repository.name).await?)
    }

    /// The commit that a revision means.
    pub(crate) async fn commit_of(self, revision: &str) -> Result<CommitId> {
        Ok(self.history(revision, 1).await?.items.first().ok_or_else(|| no_revision(revision))?.id)
    }

    pub(crate) async fn history(self, revision: &str, limit: usize) -> Result<Page<LogEntry>> {
        let (legacy, name) = (self.legacy(), &self.repository.name);
        let first = legacy.commits(&self.credential, name, revision, None).await?;
        let mut commits = first.items;
        if commits.len() <= limit && first.next.is_some() {
            // Later pages go by offset, so they fit the first only if the revision cannot move.
            let pinned =
                commits.first().map_or(revision.to_owned(), |newest| newest.id.to_string());
            let log = all_pages(|cursor| legacy.commits(&self.credential, name, &pinned, cursor));
            commits = log.take(limit + 1).try_collect().await?;
        }
        let next = commits.get(limit).map(|next| next.id.to_string());
        let entry = |legacy::Commit { id, title, message, authors, date }| LogEntry {
            id,
            title,
            message,
            authors,
            date,
        };
        Ok(Page { items: commits.into_iter().take(limit).map(entry).collect(), next })
    }

    /// This is asked in the operator's name, so the caller must have been admitted already.
    pub(crate) async fn lfs_files(
        self,
        after: Option<Sha256>,
        limit: usize,
    ) -> Result<Page<LfsFile>> {
        let all = all_pages(|cursor| self.legacy().objects(&self.repository.name, cursor));
        let rest = all.try_filter(|stored| std::future::ready(Some(stored.object.sha256) > after));
        let mut objects: Vec<_> = rest.take(limit).try_collect().await?;
        let next = objects
            .last()
            .filter(|_| objects.len() == limit)
            .map(|last| last.object.sha256.to_string());
        let purged = self.purged_among(objects.iter().map(|stored| stored.object.sha256)).await?;
        objects.retain(|stored| !purged.contains(&stored.object.sha256));
        let items =
            objects.into_iter().map(|legacy::StoredObject { object, path, pushed }| LfsFile {
                sha256: object.sha256,
                size: object.size,
                path,
                reached_by: None,
                pushed_at: pushed,
            });
        Ok(Page { items: items.collect(), next })
    }

    /// A file with no root is given no Xet hash here, so that its client resolves it first.
    async fn entries(&self, revision: &str, entries: Vec<legacy::Entry>) -> Result<Vec<TreeEntry>> {
        let large: Vec<_> = entries.iter().filter_map(|entry| entry.file?.sha256).collect();
        let mut roots = self.hub.store.roots(self.repository.id, &large).await?.into_iter();
        let purged = self.purged_among(large.iter().copied()).await?;
        let described = entries.into_iter().filter_map(|legacy::Entry { path, file }| {
            let item = match file {
                None => Item::Folder(BlobId::of(format!("{revision}:{path}").as_bytes())),
                Some(file @ legacy::File { sha256: Some(sha256), .. }) => {
                    let xet_hash = roots.next().flatten().map(|root| root.xet_hash(sha256));
                    (!purged.contains(&sha256)).then(|| Item::File(describe(file, xet_hash)))?
                }
                Some(file) => Item::File(describe(file, None)),
            };
            Some(TreeEntry { path, item })
        });
        Ok(described.collect())
    }

    async fn purged_among(&self, files: impl Iterator<Item = Sha256>) -> Result<BTreeSet<Sha256>> {
        let files: Vec<_> = files.collect();
        let purged = self.hub.store.purged(self.repository.id, &files).await?;
        Ok(files
            .into_iter()
            .zip(purged)
            .filter_map(|(file, purged)| purged.then_some(file))
            .collect())
    }
}

fn describe(legacy::File { blob, size, sha256 }: legacy::File, xet_hash: Option<Hash>) -> FileInfo {
    FileInfo { size, blob, lfs: sha256, xet_hash }
}

pub(super) fn summarise(theirs: legacy::Repository) -> Summary {
    let legacy::Repository { name, id, private, commit, created, modified, .. } = theirs;
    Summary { name, incarnation: id, private, created_at: created, commit, modified_at: modified }
}

fn no_revision(revision: &str) -> Error {
    tessera_catalog::Error::RevisionNotFound(revision.chars().take(255).collect()).into()
}
