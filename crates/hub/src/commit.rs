//! Commits, taken in one operation at a time so that their memory is bounded.
//!
//! Inline files wait in memory until the commit is known to be sound, so a refused commit leaves
//! nothing behind. Only one with more than [`BUFFER_BYTES`] of them must store some earlier.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tessera_accounts::{Access, Caller};
use tessera_catalog::{
    Change, CommitId, Error as CatalogError, File, Proposal, Repository, RepositoryName, check_path,
};
use tessera_chunking::Sha256;
use tessera_metadata::Error::Unsettled;
use tessera_runtime::{background, charge};
use tessera_store::{Claim, Error as StoreError, Origin, RepositoryId, Returning, WriteOptions};

use crate::{Error, Hub, Result, hold};

/// The largest file that a commit may carry inline.
pub const MAX_INLINE_BYTES: usize = 10 << 20;

const MAX_OPERATIONS: usize = 100_000;
const MAX_MESSAGE_BYTES: usize = 128 << 10;
const MAX_PATHS_BYTES: usize = 16 << 20;
const BUFFER_BYTES: usize = 16 << 20;
const MAX_PURGED_BYTES: usize = 64 << 20;
const WRITES_AT_ONCE: usize = 32;
/// What one operation takes in all the steps of a commit, apart from its path and content.
const OPERATION_BYTES: usize = 1024;
const ROOTS_AT_ONCE: usize = 1000;

/// What a commit says of itself.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CommitHeader {
    /// The summary.
    pub title: String,
    /// The description.
    pub message: String,
    /// If given, the branch must stand at a commit whose id starts with these digits.
    pub parent: Option<String>,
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
    pub(crate) caller: Caller,
    pub(crate) repository: Repository,
    pub(crate) proposal: Proposal,
    /// The changes whose size the client left out. It is 0 until it has been looked up.
    pub(crate) copies: Vec<usize>,
    pub(crate) unstored: BTreeMap<Sha256, Bytes>,
    /// Inline files that have been purged. They come back with the commit if they can, and else
    /// just before it, once it has been rehearsed. They never come after it.
    pub(crate) purged: BTreeMap<Sha256, Bytes>,
    unstored_bytes: usize,
    purged_bytes: usize,
    /// The most that the inline files in memory have come to.
    charged_bytes: usize,
    paths_bytes: usize,
}

impl Hub {
    /// Starts a commit on `branch`. Nothing happens until [`Self::finish_commit`].
    pub async fn begin_commit(
        &self,
        caller: &Caller,
        name: &RepositoryName,
        branch: &str,
        header: CommitHeader,
    ) -> Result<Draft> {
        let repository = self.open(caller, name, Access::Write).await?;
        let CommitHeader { title, message, parent } = header;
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
        let proposal = Proposal {
            id: CommitId::random(),
            branch: branch.strip_prefix("refs/heads/").unwrap_or(branch).to_owned(),
            parent,
            title,
            message,
            author: caller.name().to_owned(),
            changes: Vec::new(),
            returning: BTreeMap::new(),
            brought_back: BTreeSet::new(),
        };
        Ok(Draft {
            caller: caller.clone(),
            repository,
            proposal,
            copies: Vec::new(),
            unstored: BTreeMap::new(),
            purged: BTreeMap::new(),
            unstored_bytes: 0,
            purged_bytes: 0,
            charged_bytes: 0,
            paths_bytes: 0,
        })
    }

    /// Adds the next operation.
    pub async fn add_to_commit(&self, draft: &mut Draft, operation: Operation) -> Result<()> {
        let change = match operation {
            Operation::Inline(path, content) => {
                check_path(&path)?;
                Change::Put(path, self.keep_inline(draft, content).await?)
            }
            Operation::Lfs(path, sha256, size) => {
                check_path(&path)?;
                draft.copies.extend(size.is_none().then_some(draft.proposal.changes.len()));
                Change::Put(path, File::lfs(sha256, size.unwrap_or(0)))
            }
            Operation::DeleteFile(path) => Change::DeleteFile(path),
            Operation::DeleteFolder(path) => {
                Change::DeleteFolder(path.trim_end_matches('/').to_owned())
            }
        };
        charge(OPERATION_BYTES + 4 * change.path().len()).await;
        draft.paths_bytes += change.path().len();
        draft.proposal.changes.push(change);
        if draft.proposal.changes.len() > MAX_OPERATIONS || draft.paths_bytes > MAX_PATHS_BYTES {
            return Err(too_large(
                "a commit",
                "100,000 operations and 16 MiB of paths",
                "split it",
            ));
        }
        Ok(())
    }

    /// Makes the commit. Success is the acknowledgement.
    pub async fn finish_commit(&self, draft: Draft) -> Result<CommitId> {
        let repository = draft.repository.clone();
        self.require_writer(&draft.caller, &repository).await?;
        let made = match self.forwarding_for(Some(&repository))? {
            Some(forwarding) => self.commit_there(forwarding, draft).await,
            None => self.commit_here(draft).await,
        };
        self.believe_refusal(&repository, made).await
    }

    pub(crate) async fn commit_here(&self, mut draft: Draft) -> Result<CommitId> {
        let has_inline_files = !draft.unstored.is_empty() || !draft.purged.is_empty();
        if !draft.copies.is_empty() || has_inline_files {
            self.settle_sizes(&mut draft).await?;
        }
        if has_inline_files {
            hold(|| self.catalog.rehearse(&draft.repository, &draft.proposal)).await?;
            self.store_inline(&mut draft).await?;
        }
        self.require_room_for_purged(&draft).await?;
        let fitting = std::iter::from_fn(|| draft.purged.pop_first()).take(Returning::MAX_FILES);
        draft.proposal.returning = fitting.collect();
        self.bring_back_purged(&mut draft).await?;
        let is_in_doubt = AtomicBool::new(false);
        let attempt = || async {
            match self.catalog.commit(&draft.repository, &draft.proposal).await {
                // The next attempt looks for the commit's id first, so it cannot be made twice.
                Err(CatalogError::Metadata(Unsettled)) => {
                    is_in_doubt.store(true, Ordering::Relaxed);
                    Err(Unsettled.repeatable().into())
                }
                // The sign that an earlier attempt landed would have been cleared with the rest.
                Err(CatalogError::RepositoryNotFound(_)) if is_in_doubt.load(Ordering::Relaxed) => {
                    Err(Unsettled.into())
                }
                outcome => outcome,
            }
        };
        let commit = hold(attempt).await?.commit;
        if !draft.proposal.returning.is_empty() {
            // The commit stands, so a failure must not look as if it could be repeated.
            self.store.exclude_clones().await.map_err(|_| CatalogError::from(Unsettled))?;
        }
        Ok(commit)
    }

    async fn keep_inline(&self, draft: &mut Draft, content: Bytes) -> Result<File> {
        if content.len() > MAX_INLINE_BYTES {
            return Err(too_large("an inline file", "10 MiB", "upload it with Git LFS or Xet"));
        }
        if draft.unstored_bytes + content.len() > BUFFER_BYTES {
            self.require_writer(&draft.caller, &draft.repository).await?;
            self.store_inline(draft).await?;
        }
        let (file, content) = background(move || (File::inline(&content), content)).await;
        draft.unstored_bytes += content.len();
        let kept_bytes = draft.unstored_bytes + draft.purged_bytes;
        charge(kept_bytes.saturating_sub(draft.charged_bytes)).await;
        draft.charged_bytes = draft.charged_bytes.max(kept_bytes);
        draft.unstored.insert(file.sha256, content);
        Ok(file)
    }

    async fn store_inline(&self, draft: &mut Draft) -> Result<()> {
        draft.unstored_bytes = 0;
        let files = std::mem::take(&mut draft.unstored);
        draft.purged.extend(self.write_inline(draft.repository.id, files, Origin::Draft).await?);
        draft.purged_bytes = draft.purged.values().map(Bytes::len).sum();
        if draft.purged_bytes > MAX_PURGED_BYTES {
            return Err(too_large(
                "a commit",
                "64 MiB of inline files that were purged",
                "split it",
            ));
        }
        Ok(())
    }

    /// Refuses a commit before any of its purged files is back, if they would not all fit.
    pub(crate) async fn require_room_for_purged(&self, draft: &Draft) -> Result<()> {
        let files = draft.purged.iter();
        let sizes: Vec<_> = files.map(|(hash, bytes)| (bytes.len() as u64, Some(*hash))).collect();
        hold(|| self.store.require_room(draft.repository.id, &sizes)).await
    }

    /// To commit a purged file inline is to upload it again.
    pub(crate) async fn bring_back_purged(&self, draft: &mut Draft) -> Result<()> {
        let files = std::mem::take(&mut draft.purged);
        match self.write_inline(draft.repository.id, files, Origin::User).await {
            // The repository has been deleted, and it is for the commit to say whether it came first.
            Ok(_) | Err(Error::Store(StoreError::Retired)) => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// Returns the files that were not stored because they have been purged.
    async fn write_inline(
        &self,
        repository: RepositoryId,
        files: BTreeMap<Sha256, Bytes>,
        origin: Origin,
    ) -> Result<Vec<(Sha256, Bytes)>> {
        let writes = files.into_iter().map(|(sha256, content)| async move {
            let write = || {
                let claim = Claim { size: content.len() as u64, sha256: Some(sha256) };
                let options = WriteOptions { like: Vec::new(), origin, inline: true };
                let body = stream::iter([Ok::<_, Infallible>(content.clone())]);
                self.store.write(repository, claim, options, body)
            };
            match hold(write).await {
                Err(Error::Store(StoreError::Purged { .. })) => Ok(vec![(sha256, content)]),
                written => written.map(|_| Vec::new()),
            }
        });
        stream::iter(writes).buffered(WRITES_AT_ONCE).boxed().try_concat().await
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

fn too_large(what: &'static str, limit: &'static str, advice: &'static str) -> Error {
    Error::TooLarge { what, limit, advice }
}
