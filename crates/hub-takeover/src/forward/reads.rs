//! Forwarded reads. Most are one round trip to the legacy hub.
//!
//! Listings are paged here, with the cursors that the local side uses. Those name a commit, so a
//! listing that spans a switch goes on where it left off.
//!
//! Files are listed in two steps, as the legacy hub has no one route that gives both: the commit
//! that the revision means, and then that commit's tree, which is cached (`trees.rs`).

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::sync::Arc;

use futures::future::OptionFuture;
use futures::{FutureExt, StreamExt, TryStreamExt};
use tessera_accounts::{Access, Caller, EncryptedText, Origin};
use tessera_catalog::{
    BlobId, CommitId, DEFAULT_BRANCH, HistoryCursor, RefName, Repository, XetFile, check_path,
};
use tessera_chunking::{Hash, Sha256};
use tessera_hub::upstream::{LISTED_FILE_BYTES, ReadStart, if_unrecorded};
use tessera_hub::{
    ContentTicket, Error, FileInfo, Info, Item, LogEntry, Page, Resolved, Result, Summary,
    TreeEntry,
};
use tessera_legacy::{
    self as legacy, Content, Credential, Folder, all_commits, fits_a_url, revision_fits_a_url,
};
use tessera_runtime::charge;
use tessera_store::{FileId, RepositoryId};
use tokio::time::Instant;

use super::trees::Listing;
use super::{Forwarding, There};
use crate::authority::sealed_reads::Shown;
use crate::names::visibility::Given;

/// A path as the legacy hub has resolved it for one caller.
pub(crate) struct Named<'a> {
    there: There<'a>,
    resolved: legacy::Resolved,
}

#[tessera_runtime::boxed]
impl Forwarding {
    /// Adds what only we know: whether the file was purged, and its root if it has one. It also gives the
    /// hub's URL for a receipt, unless the file shows no right to the others.
    pub(crate) async fn complete(
        &self,
        named: Result<Named<'_>>,
        caller: &Caller,
        (revision, path): (&str, &str),
        sighting: ReadStart,
    ) -> Result<(Repository, Resolved, Option<EncryptedText>)> {
        let Named { there, resolved: legacy::Resolved { commit, content } } = named?;
        let repository = there.repository.clone();
        let missing = || Error::EntryNotFound { path: path.chars().take(1024).collect(), commit };
        let content = content.ok_or_else(missing)?;
        let is_open = there.opens_past_the_gate(caller, commit, path).await;
        let file = match content {
            Content::Inline { blob, size } => {
                let file = vec![(path.to_owned(), blob)];
                if !self.purged_in((&repository, commit), file, &[]).await?.0.is_empty() {
                    there.confirm_files((revision, commit), &[]).await?;
                    return there.hub.explain_by_deletion(&repository, Err(missing())).await;
                }
                if let Some(shown) = there.forwarding.inline_hashes.get(&blob) {
                    there.confirm_files((revision, commit), &[shown]).await?;
                }
                FileInfo { size, blob, lfs: None, xet_hash: None, pointer_bytes: None }
            }
            Content::Large(legacy::Object { sha256, size }) => {
                let file = FileId { repository: repository.id, sha256 };
                let known = self.sizes.get(&file);
                // Only one hash is of no bytes, so with any other a size of zero is wrong.
                let known = known.unwrap_or(size).max(u64::from(sha256 != Sha256::of(b"")));
                let (files, xet_hash) =
                    ([sha256], there.hub.expect_legacy_download(file, known, sighting));
                let ((xet_hash, has_purges), ()) =
                    futures::try_join!(xet_hash, self.confirm_if_purged(&repository, &files))?;
                if has_purges {
                    there.confirm_files((revision, commit), &files).await?;
                }
                let xet_hash = xet_hash.ok_or_else(missing);
                let xet_hash = there.hub.explain_by_deletion(&repository, xet_hash).await?;
                // A pass of the chunk API names its repository only by the id in its record, and is for all of it.
                let xet_hash = (repository.is_recorded() && !is_open).then_some(xet_hash);
                FileInfo::new(tessera_catalog::File::lfs(sha256, size), xet_hash)
            }
        };
        let object = file.lfs.map(|sha256| legacy::Object { sha256, size: file.size });
        let legacy_url =
            object.map(|object| self.seal_legacy_url(&repository.name, object)).unwrap_or_default();
        let ticket = ContentTicket {
            repository: repository.id,
            sha256: file.lfs.unwrap_or_default(),
            size: file.size,
            file_name: path.rsplit('/').next().unwrap_or(path).to_owned(),
            commit: Some(commit),
            blob: file.lfs.is_none().then_some(file.blob),
            unhashed_path: file.lfs.is_none().then(|| path.to_owned()),
            legacy_url: legacy_url.clone(),
            holder: None,
            unrecorded: if_unrecorded(&repository),
            token: None,
            legacy_token: None,
            while_public: None,
            issued: None,
            spare_token: Default::default(),
            expires: None,
        };
        let holder = if is_open { &Caller::anonymous() } else { caller };
        let ticket = there.hub.sign_content(&there.hub.bind_ticket(ticket, &repository, holder));
        let resolved = Resolved { repository: repository.id, commit, file, ticket, receipt: None };
        Ok((repository, resolved, (!is_open).then_some(legacy_url)))
    }
}

#[tessera_runtime::boxed]
impl<'a> There<'a> {
    pub(crate) async fn resolve(mut self, revision: &str, path: &str) -> Result<Named<'a>> {
        self.refuse_out_of_reach(revision, path).await?;
        let began = Instant::now();
        let asked = self.for_a_url(revision).await?;
        let migration = &self.forwarding.migration;
        migration.names.look_again_if_due(&self.repository, &self.credential);
        let resolve = async {
            let resolved =
                self.legacy().resolve(&self.credential, &self.repository.name, &asked, path).await;
            self.saw_revision(revision, resolved.as_ref().map(|it| Some(it.commit)));
            resolved.inspect(|_| migration.note_round_trip(began.elapsed()))
        };
        let note = revision
            .parse()
            .ok()
            .map(|commit| migration.pinned_commits.is_noted(self.repository.id, commit));
        let (resolved, was_noted) = futures::try_join!(resolve, OptionFuture::from(note).map(Ok))?;
        let mut given = vec![Given::Commit(resolved.commit)];
        if let Some(Content::Large(object)) = resolved.content {
            given.push(Given::File(object.sha256));
        }
        if resolved.content.is_some() {
            self.repository = migration
                .names
                .record_to_judge_by(self.repository, &self.credential, &given, 1)
                .await?;
        }
        match was_noted {
            Some(false)
                if revision.parse().ok() == Some(resolved.commit)
                    && self.repository.is_recorded() =>
            {
                migration.pinned_commits.note(self.repository.id, resolved.commit).await
            }
            _ => self.note_served(revision, Some(resolved.commit)).await,
        }
        if let Some(Content::Large(object)) = resolved.content {
            self.remember_size(object).await?;
        }
        Ok(Named { there: self, resolved })
    }

    /// Whether the hub, which has given an outsider this file of a gated repository, gives it to everybody.
    async fn opens_past_the_gate(&self, caller: &Caller, commit: CommitId, path: &str) -> bool {
        let (name, id) = (&self.repository.name, self.repository.id);
        if !self.repository.gated
            || self.repository.private
            || caller.may(Access::Read, &name.to_string(), Origin::Legacy)
        {
            return false;
        }
        let (anybody, revision) = (Credential::Anonymous, commit.to_string());
        matches!(self.credential, Credential::Anonymous)
            || !self.forwarding.migration.rights.is_granted((caller.token_id(), id, Access::Read))
                && (self.legacy().resolve(&anybody, name, &revision, path).await)
                    .is_ok_and(|it| it.content.is_some())
    }

    /// Keeps a path that exists, but that the hub cannot be asked for, from being called missing.
    async fn refuse_out_of_reach(&self, revision: &str, path: &str) -> Result<()> {
        if fits_a_url(path) || check_path(path).is_err() {
            return Ok(());
        }
        // This route takes its paths in the body.
        let paths = [path.to_owned()];
        match Box::pin(self.clone().paths_info(revision, &paths)).await?.is_empty() {
            true => Ok(()),
            false => Err(Error::NotYetSwitched(self.repository.name.clone())),
        }
    }

    /// The revision, or else the id of the ref that it names, if the hub cannot be asked for that name.
    async fn for_a_url<'r>(&self, revision: &'r str) -> Result<Cow<'r, str>> {
        if revision.is_empty() || revision_fits_a_url(revision) {
            return Ok(revision.into());
        }
        let refs = self.clone().refs().await?;
        let is_meant = |name: &RefName| name.short() == revision || name.to_string() == revision;
        let id = refs.into_iter().find_map(|(name, id)| is_meant(&name).then_some(id));
        Ok(id.ok_or_else(|| no_revision(revision))?.to_string().into())
    }

    async fn note_served(&self, revision: &str, commit: Option<CommitId>) {
        if let Some(commit) = commit.filter(|_| self.repository.is_recorded()) {
            self.forwarding
                .migration
                .pinned_commits
                .note_served(self.repository.id, revision, commit)
                .await;
        }
    }

    /// Keeps the size that a pointer gives. Where two pointers disagree, the hub is asked for the
    /// file's own, so that a wrong pointer in one commit does not spoil the file in the others.
    async fn remember_size(&self, legacy::Object { sha256, size }: legacy::Object) -> Result<()> {
        let (sizes, file) =
            (&self.forwarding.sizes, FileId { repository: self.repository.id, sha256 });
        let size = match sizes.get(&file) {
            Some(other) if other != size => {
                self.legacy().sizes(&self.repository.name, &[sha256]).await?[0]
            }
            // A wrong size shows when the first byte is read, so a size of zero never would.
            _ => Some(size).filter(|size| *size > 0),
        };
        if let Some(size) = size {
            sizes.insert(file, size);
        }
        Ok(())
    }

    pub(crate) async fn info(self, revision: &str, with_files: bool) -> Result<Info> {
        let theirs = self.revision(revision).await?;
        let (mut files, mut has_purges) = (Vec::new(), false);
        if with_files && theirs.commit.is_some() {
            let listing;
            // The commit's files are fixed by now, so the purges need not be read after them.
            (listing, has_purges) = futures::try_join!(
                self.listing(&theirs, Folder::EVERYTHING),
                self.forwarding.has_purges(self.repository.id)
            )?;
            // If the listing came from the cache, nothing has been charged for it yet.
            charge(listing.keys().map(|path| path.len() + LISTED_FILE_BYTES).sum()).await;
            files.extend(listing.iter().filter_map(|(path, file)| Some((path.clone(), (*file)?))));
        }
        let large = Vec::from_iter(files.iter().filter_map(|(_, file)| file.sha256));
        let inline = files.iter().filter(|(_, file)| file.sha256.is_none());
        let inline = inline.map(|(path, file)| (path.clone(), file.blob)).collect();
        let (purged_inline, purged) = match theirs.commit.filter(|_| has_purges) {
            Some(commit) => {
                self.forwarding.purged_in((&self.repository, commit), inline, &large).await?
            }
            None => Default::default(),
        };
        files.retain(|(_, file)| match file.sha256 {
            Some(sha256) => !purged.contains(&sha256),
            None => !purged_inline.contains(&file.blob),
        });
        if let Some(commit) = theirs.commit.filter(|_| has_purges) {
            let shown = Vec::from_iter(files.iter().filter_map(|(_, it)| self.hash_of_shown(it)));
            if shown.len() + purged.len() + purged_inline.len() > 0 {
                self.confirm_files((revision, commit), &shown).await?;
            }
        }
        let files = files.into_iter().map(|(path, file)| (path, describe(file, None))).collect();
        Ok(Info { summary: summarise(theirs), files })
    }

    /// The entries of `folder` whose sort keys come after `after`.
    pub(crate) async fn tree(
        self,
        (revision, folder): (&str, &str),
        recursive: bool,
        after: &str,
        limit: usize,
    ) -> Result<Page<TreeEntry>> {
        self.refuse_out_of_reach(revision, folder).await?;
        let theirs = self.revision(revision).await?;
        let commit = theirs.commit.ok_or_else(|| no_revision(revision))?;
        let listing = self.listing(&theirs, Folder { path: folder, recursive }).await?;
        if listing.is_empty() && after.is_empty() && !folder.is_empty() {
            return Err(Error::EntryNotFound { path: folder.to_owned(), commit });
        }
        let mut rest = listing.range::<str, _>((Bound::Excluded(after), Bound::Unbounded));
        let page: Vec<_> = rest.by_ref().take(limit).collect();
        let next =
            page.last().filter(|_| rest.next().is_some()).map(|(key, _)| format!("{commit}:{key}"));
        let entry = |(key, file): (&String, &Option<legacy::File>)| legacy::Entry {
            path: key.trim_end_matches('/').to_owned(),
            file: *file,
            folder_id: None,
        };
        let items =
            self.entries_at((revision, commit), page.into_iter().map(entry).collect()).await?;
        Ok(Page { items, next })
    }

    pub(crate) async fn paths_info(
        self,
        revision: &str,
        paths: &[String],
    ) -> Result<Vec<TreeEntry>> {
        let (entries, has_purges) = futures::try_join!(
            self.paths(revision, paths),
            self.forwarding.has_purges(self.repository.id)
        )?;
        let large: Vec<_> = entries.iter().filter_map(|entry| entry.file?.sha256).collect();
        self.forwarding.confirm_if_purged(&self.repository, &large).await?;
        let is_enough = |file: legacy::File| file.sha256.is_some() || !has_purges;
        // A commit that is read by a part of its id is noted for `verify` only once it is looked up.
        let may_be_short_id = revision.parse::<CommitId>().is_err()
            && revision.bytes().all(|byte| byte.is_ascii_hexdigit());
        if !may_be_short_id && entries.iter().all(|entry| entry.file.is_some_and(is_enough)) {
            let shown = self.entries(None, entries.clone()).await?;
            let (id, store) = (self.repository.id, &self.forwarding.store);
            if shown.len() == entries.len()
                && (!has_purges || store.versions_of_returned(id, &large).await?.is_empty())
            {
                return Ok(shown);
            }
        }
        // A folder's id is made from its commit's, and an inline, purged or returned file is judged at
        // a commit. This route does not give one.
        let commit = self.revision(revision).await?.commit.ok_or_else(|| no_revision(revision))?;
        let id = commit.to_string();
        let entries = if id == revision { entries } else { self.paths(&id, paths).await? };
        self.entries_at((revision, commit), entries).await
    }

    /// What is shown of `entries`, which are those of the commit that `revision` has just meant.
    pub(super) async fn entries_at(
        &self,
        (revision, commit): (&str, CommitId),
        entries: Vec<legacy::Entry>,
    ) -> Result<Vec<TreeEntry>> {
        let shown = self.entries(Some(commit), entries.clone()).await?;
        let paths = BTreeSet::from_iter(shown.iter().map(|entry| &entry.path));
        let present = entries.iter().filter(|entry| paths.contains(&entry.path));
        let present = Vec::from_iter(present.filter_map(|entry| self.hash_of_shown(&entry.file?)));
        if !present.is_empty() || shown.len() < entries.len() {
            self.confirm_files((revision, commit), &present).await?;
        }
        Ok(shown)
    }

    pub(crate) async fn file_even_if_purged(
        self,
        revision: &str,
        path: &str,
    ) -> Result<Option<FileInfo>> {
        let entry = self.paths(revision, &[path.to_owned()]).await?.pop();
        Ok(entry.and_then(|entry| entry.file).map(|file| describe(file, None)))
    }

    /// The entries at those of `paths` that exist, in the order of `paths`.
    pub(super) async fn paths(
        &self,
        revision: &str,
        paths: &[String],
    ) -> Result<Vec<legacy::Entry>> {
        let paths: Vec<_> =
            paths.iter().map(|path| path.trim_end_matches('/').to_owned()).collect();
        let asked = self.for_a_url(revision).await?;
        let found =
            self.legacy().paths(&self.credential, &self.repository.name, &asked, &paths).await;
        let found = found.inspect_err(|error| self.saw_revision(revision, Err(error)))?;
        self.saw(Shown::Paths(revision.to_owned(), paths.clone(), found.clone()));
        self.note_served(revision, revision.parse().ok()).await;
        let found: BTreeMap<_, _> = found.iter().map(|entry| (&entry.path, entry)).collect();
        Ok(paths.iter().filter_map(|path| found.get(path).copied().cloned()).collect())
    }

    pub(super) async fn revision(&self, revision: &str) -> Result<legacy::Repository> {
        let (ours, asked) = (&self.repository, self.for_a_url(revision).await?);
        let theirs = self.legacy().revision(&self.credential, &ours.name, &asked).await;
        self.saw_revision(revision, theirs.as_ref().map(|it| it.commit));
        let theirs = theirs?;
        if ours.authority.legacy_id() != Some(&theirs.id) {
            self.saw(Shown::Unknown);
            // If that changes the record, the read is made again with the right purges.
            self.forwarding.migration.names.confirm(&ours.name, Some(ours.clone())).await?;
        }
        self.note_served(revision, theirs.commit).await;
        Ok(theirs)
    }

    pub(super) async fn listing(
        &self,
        theirs: &legacy::Repository,
        folder: Folder<'_>,
    ) -> Result<Arc<Listing>> {
        let hub = self.forwarding.migration.legacy();
        let listing = self.forwarding.trees.list(hub, &self.credential, theirs, folder).await;
        listing.inspect_err(|_| self.saw(Shown::Unknown))
    }

    /// The incarnation, and the file at each path of a branch unless there is none or it was purged.
    pub(crate) async fn files_on_branch(
        self,
        names: (&str, &str),
        paths: &[&str],
    ) -> Result<(RepositoryId, Vec<Option<FileInfo>>)> {
        let files_at = |revision| self.clone().files_at(revision, paths);
        Ok((self.repository.id, self.forwarding.full_names.ask(names, files_at).await?))
    }

    pub(crate) async fn files_at(
        self,
        revision: &str,
        paths: &[&str],
    ) -> Result<Vec<Option<FileInfo>>> {
        let wanted: Vec<_> = paths.iter().map(|path| (*path).to_owned()).collect();
        let files = self.paths_info(revision, &wanted).await?.into_iter().filter_map(|entry| {
            match entry.item {
                Item::File(file) => Some((entry.path, file)),
                Item::Folder(_) => None,
            }
        });
        let files: BTreeMap<_, _> = files.collect();
        Ok(paths.iter().map(|path| files.get(*path).copied()).collect())
    }

    /// It asks only what a commit to that branch would, so that it fails no more often.
    pub(crate) async fn branch_head(self, branch: &str) -> Result<Option<CommitId>> {
        let wanted = RefName::Branch(branch.to_owned());
        match self.clone().refs().await {
            Ok(refs) => Ok(refs.into_iter().find_map(|(name, id)| (name == wanted).then_some(id))),
            Err(_) => Ok(self.revision(branch).await?.commit),
        }
    }

    pub(crate) async fn refs(self) -> Result<Vec<(RefName, CommitId)>> {
        let refs = self.legacy().refs(&self.credential, &self.repository.name).await;
        self.saw(refs.as_ref().map_or(Shown::Unknown, |refs| Shown::all_refs(refs.clone())));
        Ok(refs?)
    }

    /// The commit that a revision means.
    pub(crate) async fn commit_of(self, revision: &str) -> Result<CommitId> {
        let commit = match revision {
            DEFAULT_BRANCH => self.revision(revision).await?.commit,
            _ => self.history(revision, 0, 1).await?.items.first().map(|newest| newest.id),
        };
        commit.ok_or_else(|| no_revision(revision))
    }

    /// If `skip` is not zero, `revision` is a commit's id.
    pub(crate) async fn history(
        self,
        revision: &str,
        skip: u64,
        limit: usize,
    ) -> Result<Page<LogEntry>> {
        let (legacy, credential, name) = (self.legacy(), &self.credential, &self.repository.name);
        let asked = self.for_a_url(revision).await?;
        let first = legacy.commits_from(credential, name, &asked, skip as usize, limit + 1).await;
        let first = first.inspect_err(|error| self.saw_revision(revision, Err(error)))?;
        let mut commits = first.items;
        let newest = commits.first().filter(|_| skip == 0).map(|newest| newest.id);
        let commit = newest.or(revision.parse().ok()).ok_or_else(|| no_revision(revision))?;
        self.saw_revision(revision, Ok(Some(commit)));
        self.note_served(revision, newest).await;
        if commits.len() <= limit && first.next.is_some() {
            // Later pages go by offset, so they fit the first only if the revision cannot move.
            let skip = skip as usize + commits.len();
            let rest = all_commits(legacy, credential, name, commit, skip, limit + 1);
            commits.extend(rest.take(limit + 1 - commits.len()).try_collect::<Vec<_>>().await?);
        }
        // After a merge, the history of the next commit alone may leave out some of what follows.
        let next = commits.get(limit).map(|next| {
            HistoryCursor { commit, skip: skip + limit as u64, next: Some(next.id) }.to_string()
        });
        let entry = |legacy::Commit { id, title, message, authors, date, .. }| LogEntry {
            id,
            title,
            message,
            authors,
            date,
        };
        Ok(Page { items: commits.into_iter().take(limit).map(entry).collect(), next })
    }

    /// This reads the whole history, since the legacy hub need not state its length.
    pub(crate) async fn count_commits(self, commit: CommitId) -> Result<u64> {
        let (legacy, credential, name) = (self.legacy(), &self.credential, &self.repository.name);
        self.saw_revision(&commit.to_string(), Ok(Some(commit)));
        let commits = all_commits(legacy, credential, name, commit, 0, 1000);
        Ok(commits.try_fold(0, |count, _| std::future::ready(Ok(count + 1))).await?)
    }

    /// A file with no root is given no Xet hash here, so that its client resolves it first.
    ///
    /// Without `commit` there may be no folders, nor inline files if the repository has had a purge.
    async fn entries(
        &self,
        commit: Option<CommitId>,
        entries: Vec<legacy::Entry>,
    ) -> Result<Vec<TreeEntry>> {
        let large: Vec<_> = entries.iter().filter_map(|entry| entry.file?.sha256).collect();
        let mut roots = self.forwarding.store.roots(self.repository.id, &large).await?.into_iter();
        let inline = entries.iter().filter_map(|entry| {
            Some((entry.path.clone(), entry.file.filter(|file| file.sha256.is_none())?.blob))
        });
        let inline: Vec<_> = inline.collect();
        let (purged_inline, purged) = match commit {
            Some(commit) => {
                self.forwarding.purged_in((&self.repository, commit), inline, &large).await?
            }
            None => (BTreeSet::new(), self.purged_among(large.iter().copied()).await?),
        };
        let described = entries.into_iter().filter_map(|legacy::Entry { path, file, .. }| {
            let item = match file {
                None => Item::Folder(BlobId::of(format!("{}:{path}", commit?).as_bytes())),
                Some(file @ legacy::File { sha256: Some(sha256), .. }) => {
                    let chunked = roots.next().flatten().map(|root| XetFile::of(&root, sha256));
                    let xet_hash = chunked.and_then(|it| it.hash_beside(file.size));
                    (!purged.contains(&sha256)).then(|| Item::File(describe(file, xet_hash)))?
                }
                Some(file) if purged_inline.contains(&file.blob) => return None,
                Some(file) => Item::File(describe(file, None)),
            };
            Some(TreeEntry { path, item })
        });
        Ok(described.collect())
    }

    pub(super) async fn purged_among(
        &self,
        files: impl Iterator<Item = Sha256>,
    ) -> Result<BTreeSet<Sha256>> {
        let files: Vec<_> = files.collect();
        let purged = self.forwarding.store.purged(self.repository.id, &files).await?;
        Ok(files
            .into_iter()
            .zip(purged)
            .filter_map(|(file, purged)| purged.then_some(file))
            .collect())
    }
}

pub(super) fn describe(file: legacy::File, xet_hash: Option<Hash>) -> FileInfo {
    let legacy::File { blob, size, sha256, pointer_bytes } = file;
    FileInfo { size, blob, lfs: sha256, xet_hash, pointer_bytes }
}

pub(super) fn summarise(theirs: legacy::Repository) -> Summary {
    let legacy::Repository { name, id, private, gated, commit, created, modified } = theirs;
    Summary {
        name,
        incarnation: id,
        private,
        gated: Some(gated),
        disabled: None,
        created_at: created,
        commit,
        modified_at: modified,
    }
}

fn no_revision(revision: &str) -> Error {
    tessera_catalog::Error::RevisionNotFound(revision.chars().take(255).collect()).into()
}
