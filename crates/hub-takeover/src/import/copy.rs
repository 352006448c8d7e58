//! Moves the bytes of one file from the legacy hub into the store, by the path that uploads take.
//!
//! Invariant (saved): a file gets a root only if its bytes have the hash that the legacy hub gave.
//! One that is missing or different is reported by name, and skipped only if the operator gives it up.

use bytes::Bytes;
use futures::{StreamExt, stream};
use tessera_catalog::{BlobId, CommitId, File, Repository, RepositoryName};
use tessera_chunking::Sha256;
use tessera_legacy::{self as legacy, Absent};
use tessera_reading::Reserved;
use tessera_runtime::fault;
use tessera_store::{self as store, FileId, RepositoryId, Root};

use super::outage::serves_other_files;
use super::{
    Cause, Claims, Course, FileCopy, Owner, REQUESTS_AT_ONCE, RepositoryImporter, Strand, Wanted,
};
use crate::switch::missing_files::MissingFiles;
use crate::switch::waiver::require_waived;
use crate::work::Urgency;
use crate::{Error, MAX_ATTEMPTS, Obstacle, Reason, Result};

/// How many bad files one attempt names before it gives up on the rest.
const MAX_NAMED: usize = 20;
const PATH_CHARACTERS_SHOWN: usize = 200;

/// A file of up to this size is copied sooner than a worker could ask whether a pull has stored it.
const SMALL_BYTES: u64 = 512 << 10;

/// Whether to skip or heal a file that turns out to have a root.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum IfRooted {
    /// A pull has stored it since it was found lacking.
    Skip,
    /// That root has failed to read, and a new copy heals it.
    Heal,
}

#[tessera_runtime::boxed]
impl RepositoryImporter {
    /// Copies small files side by side and then the rest, newest first, going on past those that are bad.
    pub(crate) async fn copy_files(
        &self,
        name: &RepositoryName,
        repository: RepositoryId,
        files: Vec<Wanted>,
        root: IfRooted,
    ) -> Result<()> {
        let copy = |file: Wanted| async move {
            self.copy_large(name, repository, &file, &|| Urgency::Ordinary, root).await
        };
        let mut left = files.len();
        let (small, rest): (Vec<_>, Vec<_>) = files.into_iter().partition(Wanted::is_small);
        let strand = Strand { files: rest };
        let mut course = Course::new(&strand, strand.files.clone());
        let rest: Vec<_> = std::iter::from_fn(|| course.next(None)).collect();
        if small.len() > 1 {
            // This fetches their URLs a hundred at a time. If it fails, each copy fetches its own.
            let objects: Vec<_> = small.iter().map(|file| file.object).collect();
            self.legacy.has(name, &objects).await.ok();
        }
        let small = stream::iter(small).map(copy).buffered(REQUESTS_AT_ONCE);
        let (mut copies, mut bad) =
            (small.chain(stream::iter(rest).then(copy)).boxed(), Vec::new());
        while let Some(copied) = copies.next().await {
            match copied {
                Err(Error::BadFiles(named)) if bad.len() < MAX_NAMED => bad.extend(named),
                Err(Error::BadFiles(_)) => {
                    bad.push(format!(
                        "up to {left} more files may be missing. They are named once these have \
                         been mended or waived, and need a waiver of their own"
                    ));
                    break;
                }
                copied => copied?,
            }
            left -= 1;
        }
        if bad.is_empty() { Ok(()) } else { Err(Error::BadFiles(bad)) }
    }

    pub(crate) async fn copy_large(
        &self,
        name: &RepositoryName,
        repository: RepositoryId,
        file: &Wanted,
        haste: &(dyn Fn() -> Urgency + Sync),
        root: IfRooted,
    ) -> Result<()> {
        fault::gate("worker-before-copy").await;
        let (sha256, size) = (file.object.sha256, file.object.size);
        let id = FileId { repository, sha256 };
        let Some((reserved, is_claimed)) = self.turn_to_copy(name, id, size, root).await? else {
            return Ok(());
        };
        let copy = FileCopy { copier: &self.copier, name, id, cause: Cause::Job(haste) };
        let resumable = self.store.resume(id, size).await?;
        let offset = resumable.prefix().bytes();
        let written =
            Box::pin(copy.run((resumable, size), file.like.clone(), Some(reserved))).await;
        // Whoever looks for a claim finds the root first, and the switch drops all that are left.
        if is_claimed && (written.is_err() || root == IfRooted::Heal) {
            Claims { copier: &self.copier, file: id }.release().await;
        }
        let path = if file.path.is_empty() { "an uncommitted object" } else { &file.path };
        let named = format!("{path} (SHA-256 {sha256})");
        let mut unanswered = None;
        let reason = match written {
            Ok(()) | Err(store::Error::Purged { .. }) => return Ok(()),
            // The wrong bytes may have been sent long ago. The store has forgotten them, and the hub
            // is blamed only if one whole reading fails.
            Err(store::Error::WrongSha256 { .. }) if offset > 0 => return Err(Error::Contended),
            Err(store::Error::WrongSha256 { actual, .. }) => {
                self.copier.note_hash(id, false).await?;
                Ok(format!("the legacy hub's bytes have another hash, {actual}"))
            }
            Err(store::Error::Body(cause)) => match cause.downcast_ref::<legacy::Error>() {
                Some(error) => {
                    unanswered = Some(error.clone())
                        .filter(|it| matches!(it, legacy::Error::Unknown { .. }));
                    self.blame(name, &named, error.clone()).await
                }
                _ => return Err(store::Error::Body(cause).into()),
            },
            Err(error) => return Err(error.into()),
        };
        if let (Ok(_) | Err(Error::NotServed(..)), Some(error)) = (&reason, unanswered)
            && !Box::pin(serves_other_files(&self.lookups, name, sha256)).await
        {
            // This says nothing about the file. Without its hash, no waiver gives it up.
            return Err(Error::NotServed(path.to_owned(), error));
        }
        if matches!(reason, Ok(_) | Err(Error::NotServed(..)))
            && MissingFiles::of(self, repository).contains(&sha256).await?
        {
            return Ok(());
        }
        // It is not shortened, since a waiver finds the file by its hash.
        let detail = format!("{named}: {}", reason?);
        let obstacle = Obstacle { reason: Reason::MissingFile, detail, legacy_id: None };
        Err(Error::BadFiles(vec![obstacle.to_string()]))
    }

    /// Waits for any other import of a file, here or on another node. `None` if it has its root by
    /// then, and otherwise the right to import it here, and whether that has been claimed.
    async fn turn_to_copy(
        &self,
        name: &RepositoryName,
        file: FileId,
        size: u64,
        root: IfRooted,
    ) -> Result<Option<(Reserved, bool)>> {
        let claims = Claims { copier: &self.copier, file };
        let counts = |found: &Root| root == IfRooted::Skip && !found.inline;
        let mut has_waited = false;
        for _ in 0..MAX_ATTEMPTS {
            let reserved = match self.copier.readings.reserve(file) {
                Ok(reserved) => reserved,
                Err(import) => {
                    import.await;
                    has_waited = true;
                    continue;
                }
            };
            if size <= SMALL_BYTES && !has_waited {
                return Ok(Some((reserved, false)));
            }
            match claims.owner(claims.are_used(size), counts).await? {
                Owner::Store => return Ok(None),
                Owner::Us => return Ok(Some((reserved, true))),
                Owner::Nobody => return Ok(Some((reserved, false))),
                Owner::Other(owner) => {
                    drop(reserved);
                    claims.outwait(owner, name, size).await;
                }
            }
        }
        Err(Error::Contended)
    }

    pub(crate) async fn copy_inline(
        &self,
        repository: &Repository,
        commit: CommitId,
        path: &str,
        blob: BlobId,
    ) -> Result<File> {
        let bad =
            |reason: &str| Error::BadFiles(vec![format!("{path} (commit {commit}): {reason}")]);
        let content = match self.legacy.read_inline(&repository.name, commit, path).await {
            Ok(content) => content,
            Err(error) => return Err(bad(&self.blame(&repository.name, path, error).await?)),
        };
        self.metrics.copied_bytes.inc_by(content.len() as u64);
        if BlobId::of(&content) != blob {
            return Err(bad("the legacy hub's bytes do not have the blob id that it lists"));
        }
        self.store_inline(repository.id, content).await
    }

    /// Gives an inline file its root, unless it has been purged.
    pub(crate) async fn store_inline(
        &self,
        repository: RepositoryId,
        content: Bytes,
    ) -> Result<File> {
        Ok(self.objects(repository).import_inline(content).await?)
    }

    /// Hides an inline file that the hub cannot be asked for, if the operator agrees. Its SHA-256 is
    /// unknown, so it is given a tombstone under a hash that no bytes have.
    pub(crate) async fn leave_behind(
        &self,
        repository: &Repository,
        path: &str,
        blob: BlobId,
        size: u64,
    ) -> Result<File> {
        let shown = format!("{path:.PATH_CHARACTERS_SHOWN$}");
        let detail =
            format!("a proxy could read `..` in {shown:?}, so the hub is not asked for it");
        require_waived(
            &self.waivers,
            &repository.name,
            vec![Obstacle::new(Reason::FileName, detail)],
        )
        .await?;
        let mut sha256 = Sha256([0; 32]);
        sha256.0[..blob.0.len()].copy_from_slice(&blob.0);
        self.store.purge(repository.id, &[sha256]).await?;
        Ok(File { sha256, size, blob, lfs: false })
    }

    /// What is wrong with a file that could not be read, or an error if the file is not to blame.
    async fn blame(
        &self,
        name: &RepositoryName,
        path: &str,
        error: legacy::Error,
    ) -> Result<String> {
        match (&error, error.absent()) {
            (legacy::Error::Refused(_), None | Some(Absent::Entry | Absent::Object))
            | (legacy::Error::WrongSize { .. }, _) => {}
            // A hub that keeps failing on one file may have lost it, unless it fails on everything.
            (legacy::Error::Unknown { .. }, _) => drop(self.legacy.repository(name).await?),
            _ => return Err(error.into()),
        }
        if error.is_outage() {
            return Err(Error::NotServed(path.to_owned(), error));
        }
        Ok(error.to_string())
    }
}
