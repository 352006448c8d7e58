//! Receives a commit one operation at a time, so that its memory is bounded.
//!
//! A refused commit leaves nothing behind. Its inline files wait in memory, and beyond [`BUFFER_BYTES`] on
//! disk, until the commit has been checked. Then they are stored, but only the commit itself gives them
//! roots.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::{Bytes, BytesMut};
use futures::{FutureExt, TryStreamExt};
use tessera_accounts::{Access, AuditLog, Caller};
use tessera_catalog::{
    Change, CommitId, Error as CatalogError, File, Proposal, Rebase, Repository, RepositoryName,
    Snapshot, check_path,
};
use tessera_chunking::Sha256;
use tessera_metadata::Error::Unsettled;
use tessera_runtime::{background, charge};
use tessera_store::{Error as StoreError, Growth, Reservation, Rooting, StagedFiles, Unrooted};
use tokio::sync::Mutex;
use tokio::time::Instant;

use crate::concurrent_delete::leaves_doubt;
use crate::key_commit::KeyCommit;
use crate::prepared::{Prepared, Shape};
use crate::{Error, Hub, MAX_INLINE_BYTES, Result, hold};

const MAX_OPERATIONS: usize = 100_000;
pub(crate) const MAX_MESSAGE_BYTES: usize = 128 << 10;
const MAX_PATHS_BYTES: usize = 16 << 20;
const BUFFER_BYTES: usize = 16 << 20;
/// What one operation takes in all the steps of a commit, apart from its path and content.
const OPERATION_BYTES: usize = 1024;
const ROOTS_AT_ONCE: usize = 1000;

/// The fields of a commit other than its operations.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CommitHeader {
    /// The summary.
    pub title: String,
    /// The description.
    pub message: String,
    /// If given, the branch must stand at a commit whose id starts with these digits.
    pub parent: Option<String>,
    /// Whether the branch may have moved on from `parent`, by commits to other paths.
    pub rebase: bool,
}

/// One step of a commit, as a client sends it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Operation {
    /// Puts these bytes at a path.
    Inline(String, Bytes),
    /// Puts an uploaded file at a path. A copy gives no size.
    Lfs(String, Sha256, Option<u64>),
    /// Removes a file.
    DeleteFile(String),
    /// Removes a folder. Its path may end in `/`.
    DeleteFolder(String),
}

/// A commit that is still arriving.
pub struct Draft {
    /// Who sends it.
    pub caller: Caller,
    /// Where they were admitted to write.
    pub repository: Repository,
    /// What has arrived so far.
    pub proposal: Proposal,
    /// The changes whose size the client left out. It is 0 until it has been looked up.
    pub copies: Vec<usize>,
    /// The upstream's head, if the commit has just been found to fit on it.
    pub fits_on: Option<CommitId>,
    /// Where its deletions of a bucket's keys are recorded, and as which action.
    pub audit: Option<(AuditLog, String)>,
    /// Whether its client sends a commit again, unasked, if it gets no reply.
    pub is_from_retrying_client: bool,
    /// The last preupload that its client shows, which may be another commit's.
    pub prepared: Option<Prepared>,
    /// What its own would have announced.
    pub(crate) shape: Shape,
    /// When it was admitted, and where its branch stood then if the repository had switched.
    pub(crate) opened: (Instant, Option<Snapshot>),
    /// A head at and before which there is no earlier try.
    pub(crate) new_up_to: parking_lot::Mutex<Option<CommitId>>,
    unstored: BTreeMap<Sha256, Bytes>,
    /// Inline files that are not stored either, and that memory had no room for.
    shelf: StagedFiles,
    unstored_bytes: usize,
    /// The most that the inline files in memory have come to.
    charged_bytes: usize,
    paths_bytes: usize,
    /// The path of an inline file that git-lfs would take for a pointer.
    pointer_text: Option<String>,
}

#[tessera_runtime::boxed]
impl Draft {
    /// Makes it depend on a path that it does not change.
    pub async fn keep(&mut self, path: String) -> Result<()> {
        check_path(&path)?;
        self.make_room_for(&path).await?;
        self.proposal.rebase.as_mut().ok_or(Error::InvalidRebase)?.kept.push(path);
        Ok(())
    }

    /// Counts one more operation.
    async fn make_room_for(&mut self, path: &str) -> Result<()> {
        charge(OPERATION_BYTES + 4 * path.len()).await;
        self.paths_bytes += path.len();
        let kept = self.proposal.rebase.as_ref().map_or(0, |rebase| rebase.kept.len());
        if self.proposal.changes.len() + kept >= MAX_OPERATIONS
            || self.paths_bytes > MAX_PATHS_BYTES
        {
            return Err(too_large(
                "a commit",
                "100,000 operations and 16 MiB of paths",
                "split it",
            ));
        }
        Ok(())
    }

    /// Tells whether it would leave files behind if [`Hub::finish_commit`] were dropped.
    pub fn rooting(&self) -> Rooting {
        self.proposal.inline.rooting.clone()
    }

    async fn keep_unstored(&mut self, sha256: Sha256, content: Bytes) {
        self.unstored_bytes += content.len();
        charge(self.unstored_bytes.saturating_sub(self.charged_bytes)).await;
        self.charged_bytes = self.charged_bytes.max(self.unstored_bytes);
        self.unstored.insert(sha256, content);
    }

    fn take_unstored(&mut self) -> BTreeMap<Sha256, Bytes> {
        self.unstored_bytes = 0;
        std::mem::take(&mut self.unstored)
    }
}

#[tessera_runtime::boxed]
impl Hub {
    /// Starts a commit on `branch`. Nothing happens until [`Self::finish_commit`].
    pub async fn begin_commit(
        &self,
        caller: &Caller,
        name: &RepositoryName,
        branch: &str,
        header: CommitHeader,
    ) -> Result<Draft> {
        let full_name =
            format!("refs/heads/{}", branch.strip_prefix("refs/heads/").unwrap_or(branch));
        let located = hold(|| self.catalog.locate(name, &full_name)).await?;
        let (found, snapshot) = located.map(|it| (it.repository, it.snapshot)).unzip();
        let opened = (Instant::now(), snapshot.flatten());
        let repository = self.open_found(caller, name, found, Access::Write).await?;
        let CommitHeader { title, message, mut parent, rebase } = header;
        let is_prefix = |digits: &str| {
            (5..=40).contains(&digits.len())
                && digits.bytes().all(|digit| digit.is_ascii_hexdigit())
        };
        if !parent.as_deref().is_none_or(is_prefix) {
            return Err(Error::InvalidParent);
        }
        if title.len() + message.len() > MAX_MESSAGE_BYTES {
            return Err(too_large("a commit's message", "128 KiB", "put the rest in a file"));
        }
        let base = rebase.then(|| parent.take().unwrap_or_default().parse());
        let base = base.transpose().map_err(|_| Error::InvalidRebase)?;
        let proposal = Proposal {
            id: CommitId::random(),
            branch: branch.strip_prefix("refs/heads/").unwrap_or(branch).to_owned(),
            parent,
            rebase: base.map(|base| Rebase { base, kept: Vec::new() }),
            title,
            message,
            author: caller.name().to_owned(),
            changes: Vec::new(),
            inline: Unrooted::default(),
        };
        Ok(Draft {
            caller: caller.clone(),
            shelf: self.store.shelf(repository.id),
            repository,
            proposal,
            copies: Vec::new(),
            fits_on: None,
            audit: None,
            opened,
            is_from_retrying_client: false,
            prepared: None,
            shape: Shape::default(),
            new_up_to: None.into(),
            unstored: BTreeMap::new(),
            unstored_bytes: 0,
            charged_bytes: 0,
            paths_bytes: 0,
            pointer_text: None,
        })
    }

    /// Adds the next operation.
    pub async fn add_to_commit(&self, draft: &mut Draft, operation: Operation) -> Result<()> {
        let change = match operation {
            Operation::Inline(path, content) => {
                check_path(&path)?;
                if File::pointed_to_by(&content).is_some() {
                    draft.pointer_text = Some(path.clone());
                }
                draft.shape.add(&path, content.len() as u64, &content);
                Change::Put(path, self.keep_inline(draft, content).await?)
            }
            Operation::Lfs(path, sha256, size) => {
                check_path(&path)?;
                draft.copies.extend(size.is_none().then_some(draft.proposal.changes.len()));
                draft.shape.add(&path, size.unwrap_or(0), &[]);
                Change::Put(path, File::lfs(sha256, size.unwrap_or(0)))
            }
            Operation::DeleteFolder(_) if draft.proposal.rebase.is_some() => {
                return Err(Error::InvalidRebase);
            }
            Operation::DeleteFile(path) => Change::DeleteFile(path),
            Operation::DeleteFolder(path) => {
                Change::DeleteFolder(path.trim_end_matches('/').to_owned())
            }
        };
        if let Change::Put(path, _) = &change
            && !draft.repository.authority.is_switched()
            && self.upstream().is_some_and(|it| !it.can_serve(path))
        {
            let reason = "a proxy could take a part of it for `..`, so it could not be read until \
                the repository has been migrated";
            return Err(CatalogError::InvalidPath { path: path.clone(), reason }.into());
        }
        draft.make_room_for(change.path()).await?;
        draft.proposal.changes.push(change);
        Ok(())
    }

    /// Makes the commit. Success is the acknowledgement.
    pub async fn finish_commit(&self, mut draft: Draft) -> Result<CommitId> {
        let repository = draft.repository.clone();
        self.require_writer(&draft.caller, &repository).await?;
        let made = match self.upstream_for(Some(&repository))? {
            Some(upstream) => upstream.commit(self, &mut draft).await,
            None => self.commit_here(&mut draft).await,
        };
        self.store.release(draft.proposal.inline).await;
        self.explain_by_deletion(&repository, made).await
    }

    /// Makes the commit in the catalog. Its sender must just have been admitted, and its repository
    /// must have switched.
    pub async fn commit_here(&self, draft: &mut Draft) -> Result<CommitId> {
        if hold(|| self.catalog.has_keys(&draft.repository.name, draft.repository.id)).await? {
            self.settle_sizes(draft).await?;
            let keys = self.catalog.keys(draft.repository.id);
            return Box::pin(KeyCommit { hub: self, draft, keys }.make()).await;
        }
        if let Some(path) = &draft.pointer_text {
            return Err(Error::ResemblesAPointer(path.clone()));
        }
        let (id, Proposal { changes, title, message, .. }) = (draft.repository.id, &draft.proposal);
        let only_deletes =
            !changes.is_empty() && !changes.iter().any(|it| matches!(it, Change::Put(..)));
        let mut growth = Growth::of_removal(only_deletes, title.len() + message.len());
        if growth == Growth::Removal && self.store.is_under_quota(id).await {
            let default = hold(|| self.catalog.conventions(id)).await?.default_branch();
            if default.short() != draft.proposal.branch {
                growth = Growth::Thinning;
            }
        }
        self.store.with_room_for_history(id, growth, self.commit_to_branch(draft)).await
    }

    async fn commit_to_branch(&self, draft: &mut Draft) -> Result<CommitId> {
        let is_inline = |change: &Change| matches!(change, Change::Put(_, File { lfs: false, .. }));
        let has_inline_files = draft.proposal.changes.iter().any(is_inline);
        if !draft.copies.is_empty() || has_inline_files {
            self.settle_sizes(draft).await?;
        }
        let mut _room = Reservation::default();
        if has_inline_files {
            hold(|| self.catalog.rehearse(&draft.repository, &draft.proposal)).await?;
            _room = self.reserve_inline(draft).await?;
            self.store_inline(draft).await?;
        }
        let commit = match self.move_branch(draft).await {
            // Someone has broken or overruled its claim. A refusal would say that it did nothing.
            Err(error) if !leaves_doubt(&error) && draft.proposal.inline.rooting.has_begun() => {
                self.require_alive(&draft.repository).await?;
                return Err(Error::Overtaken(error.to_string()));
            }
            moved => moved?,
        };
        if draft.proposal.inline.has_chunks() {
            // The commit stands, so a failure must not look as if it could be repeated.
            self.store.exclude_clones().await.map_err(|_| CatalogError::from(Unsettled))?;
        }
        Ok(commit)
    }

    async fn move_branch(&self, draft: &Draft) -> Result<CommitId> {
        let is_in_doubt = AtomicBool::new(false);
        let objection = &parking_lot::Mutex::new(None);
        let may_follow = |head| {
            let verdict = self.refuse_repeat(draft, Some(head));
            verdict
                .map(move |it| it.map_err(|error| *objection.lock() = Some(error)).is_ok())
                .boxed()
        };
        let commit = || async {
            let proposal = (&draft.proposal, draft.opened.1.map(|seen| seen.head.commit));
            match self.catalog.commit_if(&draft.repository, proposal, &may_follow).await {
                // The next attempt looks for the commit's id first, so it cannot be made twice.
                Err(CatalogError::Metadata(Unsettled)) => {
                    is_in_doubt.store(true, Ordering::Relaxed);
                    Err(Unsettled.repeatable().into())
                }
                // The sign that an earlier attempt landed would have been cleared with the rest.
                Err(CatalogError::RepositoryNotFound(_)) if is_in_doubt.load(Ordering::Relaxed) => {
                    Err(Unsettled.into())
                }
                // An inline file has lost its root or its pin, and then its chunks. To wait is no use.
                Err(CatalogError::Store(gone @ StoreError::Gone { .. }))
                    if !is_in_doubt.load(Ordering::Relaxed) =>
                {
                    Ok(Err(gone))
                }
                outcome => outcome.map(Ok),
            }
        };
        let attempt = || async {
            let outcome = commit().await;
            match (outcome, objection.lock().take()) {
                (Err(CatalogError::StaleParent(_)), Some(objection)) => Err(objection),
                (outcome, _) => outcome.map_err(Error::from),
            }
        };
        Ok(hold(attempt).await??.commit)
    }

    async fn keep_inline(&self, draft: &mut Draft, content: Bytes) -> Result<File> {
        if content.len() > MAX_INLINE_BYTES {
            return Err(too_large("an inline file", "10 MiB", "upload it with Git LFS or Xet"));
        }
        if draft.unstored_bytes + content.len() > BUFFER_BYTES {
            self.require_writer(&draft.caller, &draft.repository).await?;
            self.free_memory(draft).await?;
        }
        let (file, content) = background(move || (File::inline(&content), content)).await;
        draft.keep_unstored(file.sha256, content).await;
        Ok(file)
    }

    /// Moves the inline files that are in memory to the staging area on disk, or else stores them.
    async fn free_memory(&self, draft: &mut Draft) -> Result<()> {
        if let Err(error) = draft.shelf.put(draft.unstored.clone()).await {
            tracing::warn!(%error, "inline files are stored before their commit has been checked");
            let _room = self.reserve_inline(draft).await?;
            return self.store_unstored(draft).await;
        }
        draft.take_unstored();
        Ok(())
    }

    async fn store_inline(&self, draft: &mut Draft) -> Result<()> {
        for (sha256, length) in Vec::from_iter(draft.shelf.files()) {
            if draft.unstored_bytes + length > BUFFER_BYTES {
                self.store_unstored(draft).await?;
            }
            let content = draft.shelf.get(&sha256).await?.expect("the shelf lists it");
            draft.keep_unstored(sha256, content).await;
        }
        self.store_unstored(draft).await
    }

    /// Takes room for all files at once, so that none is stored if a later one would not fit.
    async fn reserve_inline(&self, draft: &Draft) -> Result<Reservation> {
        let mut sizes = sizes_of(&draft.unstored);
        sizes.extend(draft.proposal.inline.sizes());
        sizes.extend(draft.shelf.files().map(|(sha256, length)| (length as u64, Some(sha256))));
        hold(|| self.store.reserve(draft.repository.id, &sizes)).await
    }

    async fn store_unstored(&self, draft: &mut Draft) -> Result<()> {
        let (files, id) = (draft.take_unstored(), draft.repository.id);
        let inline = &Mutex::new(&mut draft.proposal.inline);
        hold(|| async { self.store.write_unrooted(id, *inline.lock().await, files.clone()).await })
            .await
    }

    /// An inline file's bytes. `None` if it had to be stored early, and has been purged and swept since.
    pub async fn inline_content(&self, draft: &Draft, sha256: &Sha256) -> Result<Option<Bytes>> {
        if let Some(content) = draft.unstored.get(sha256) {
            return Ok(Some(content.clone()));
        }
        let Some(root) = draft.proposal.inline.get(sha256) else {
            return Ok(draft.shelf.get(sha256).await?);
        };
        match self.store.read(root, 0..root.size).try_collect::<BytesMut>().await {
            Err(StoreError::Gone { .. }) => Ok(None),
            content => Ok(Some(content?.freeze())),
        }
    }

    /// Checks the uploaded files against their roots, which give copies their sizes.
    async fn settle_sizes(&self, draft: &mut Draft) -> Result<()> {
        let mut uploaded = Vec::new();
        for (index, change) in draft.proposal.changes.iter_mut().enumerate() {
            if let Change::Put(path, file @ File { lfs: true, .. }) = change {
                uploaded.push((path, file, draft.copies.binary_search(&index).is_ok()));
            }
        }
        for batch in uploaded.chunks_mut(ROOTS_AT_ONCE) {
            let hashes: Vec<_> = batch.iter().map(|(_, file, _)| file.sha256).collect();
            let roots = hold(|| self.store.roots(draft.repository.id, &hashes)).await?;
            for ((path, file, is_copy), root) in batch.iter_mut().zip(roots) {
                let stored = root.ok_or_else(|| CatalogError::NotUploaded(path.clone()))?.size;
                if !*is_copy && stored != file.size {
                    let (path, claimed) = (path.clone(), file.size);
                    return Err(CatalogError::WrongSize { path, stored, claimed }.into());
                }
                **file = File::lfs(file.sha256, stored);
            }
        }
        Ok(())
    }
}

fn sizes_of<'a>(
    files: impl IntoIterator<Item = (&'a Sha256, &'a Bytes)>,
) -> Vec<(u64, Option<Sha256>)> {
    files.into_iter().map(|(sha256, content)| (content.len() as u64, Some(*sha256))).collect()
}

pub(crate) fn too_large(what: &'static str, limit: &'static str, advice: &'static str) -> Error {
    Error::TooLarge { what, limit, advice }
}
