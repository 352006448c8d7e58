//! Reads one file back from the object store against its hash, and records how far that got.
//!
//! Invariant (kept): a file is skipped, in whole or in part, only if its record shows that those
//! bytes were read and hashed, and the file's fingerprint is the one that was taken before that read.
//! So a restore, a new root, a pack that was healed, moved or found damaged, and an object that was
//! removed or written to each cause a new read. So does a read that failed.

use futures::TryStreamExt;
use tessera_catalog::{BlobId, File, ReadBack, ReadProgress};
use tessera_chunking::{Sha256, Sha256Hasher};
use tessera_metadata::{Transaction, Version, Versioned};
use tessera_runtime::{ErrorKind, Timestamp, background, fault, random};
use tessera_store::{ColdReader, RepositoryId, Root};

use super::Verifier;
use super::verdict::Round;
use crate::Result;

/// The hash's state is saved this many times in a long file, but not more often than every 8 MiB.
const SAVES_PER_FILE: u64 = 32;
const LEAST_BYTES_BETWEEN_SAVES: u64 = 8 << 20;

/// The result of reading back our copy of a file.
pub(super) enum Reading {
    /// It had its hash in a read that began in this round, and at this time.
    Sound(u64, Timestamp),
    /// What is wrong with it.
    Faulty(String),
}

/// Reads a few files of one repository.
pub(super) struct FileReader<'a> {
    verifier: &'a Verifier,
    repository: RepositoryId,
    round: &'a Round,
    cold: ColdReader,
}

/// One attempt at one file.
struct Attempt {
    record: ReadBack,
    /// The version that the file's record had when the attempt began.
    replaces: Option<Version>,
    /// False if the file has no fingerprint, so that a record of it would never be used.
    is_recorded: bool,
}

#[tessera_runtime::boxed]
impl<'a> FileReader<'a> {
    pub(super) fn new(verifier: &'a Verifier, repository: RepositoryId, round: &'a Round) -> Self {
        Self { verifier, repository, round, cold: ColdReader::new(&verifier.store) }
    }

    /// Whether a record shows that the file need not be read. It reads none of the file's bytes.
    pub(super) async fn is_vouched_for(&self, file: File, record: &ReadBack) -> Result<bool> {
        if record.progress != ReadProgress::Whole || !self.round.accepts(record.round) {
            return Ok(false);
        }
        let root = self.verifier.store.root(self.repository, &file.sha256).await?;
        let Some(root) = root else { return Ok(false) };
        Ok(self.fingerprint(&root, file).await? == Some(record.fingerprint))
    }

    /// Reads as much of a file as its record does not vouch for.
    pub(super) async fn read(&self, file: File) -> Result<Reading> {
        let Some(root) = self.verifier.store.root(self.repository, &file.sha256).await? else {
            return Ok(Reading::Faulty("it has not been copied".to_owned()));
        };
        let mut attempt = self.begin(&root, file).await?;
        if attempt.record.progress != ReadProgress::Whole {
            if let Some(fault) = self.hash(&root, file, &mut attempt).await? {
                attempt.record.progress = ReadProgress::Failed;
                self.record_failure(file, &attempt.record).await?;
                return Ok(Reading::Faulty(fault));
            }
            self.save(file, &mut attempt, ReadProgress::Whole).await;
        }
        Ok(Reading::Sound(attempt.record.round, attempt.record.began))
    }

    /// An inline file is also checked against its blob id, so that is part of its fingerprint.
    async fn fingerprint(&self, root: &Root, file: File) -> Result<Option<Sha256>> {
        let blob: &[u8] = if file.lfs { &[] } else { &file.blob.0 };
        let stored = self.cold.fingerprint(root).await?;
        Ok(stored.map(|stored| Sha256::of(&[&stored.0, blob].concat())))
    }

    /// Goes on from the file's record if that still holds, and otherwise from the start.
    async fn begin(&self, root: &Root, file: File) -> Result<Attempt> {
        let fingerprint = self.fingerprint(root, file).await?;
        let seen = self.verifier.metadata.get(&ReadBack::key(self.repository, file.sha256)).await?;
        let replaces = seen.as_ref().map(|seen| seen.version);
        let holds = |record: &ReadBack| {
            Some(record.fingerprint) == fingerprint
                && record.progress != ReadProgress::Failed
                && self.round.accepts(record.round)
        };
        let record = match seen.map(|seen| seen.value).filter(holds) {
            Some(record) => ReadBack { attempt: random(), ..record },
            None => ReadBack {
                fingerprint: fingerprint.unwrap_or_default(),
                round: self.round.number,
                began: Timestamp::now(),
                attempt: random(),
                progress: ReadProgress::Part { bytes: 0, hasher: Vec::new() },
            },
        };
        Ok(Attempt { record, replaces, is_recorded: fingerprint.is_some() })
    }

    /// Reads the rest of the file. Returns what is wrong with it, if anything.
    async fn hash(&self, root: &Root, file: File, attempt: &mut Attempt) -> Result<Option<String>> {
        let resumed = match &attempt.record.progress {
            ReadProgress::Part { bytes, hasher } => {
                Some(*bytes).zip(Sha256Hasher::from_state(hasher))
            }
            ReadProgress::Whole | ReadProgress::Failed => None,
        };
        let (mut offset, mut hasher) = resumed.unwrap_or_default();
        let interval = LEAST_BYTES_BETWEEN_SAVES.max(root.size / SAVES_PER_FILE);
        let (mut blocks, mut saved_at) = (self.cold.read(root, offset..root.size), offset);
        let mut inline = Vec::new();
        loop {
            let block = match blocks.try_next().await {
                Ok(Some(block)) => block,
                Ok(None) => break,
                Err(error) if error.kind() == ErrorKind::Retry => return Err(error.into()),
                Err(error) => return Ok(Some(error.to_string())),
            };
            offset += block.len() as u64;
            self.verifier.metrics.read_back_bytes.inc_by(block.len() as u64);
            if !file.lfs {
                inline.extend_from_slice(&block);
            }
            hasher = background(move || {
                hasher.update(&block);
                hasher
            })
            .await;
            // An inline file's blob id needs all its bytes, so it is never resumed.
            if file.lfs && offset - saved_at >= interval && offset < root.size {
                let progress = ReadProgress::Part { bytes: offset, hasher: hasher.state() };
                self.save(file, attempt, progress).await;
                saved_at = offset;
                fault::gate("worker-mid-read-back").await;
            }
        }
        // The size is not compared: the hash covers it, and a pointer may state it wrongly.
        let same = hasher.finish() == file.sha256 && (file.lfs || BlobId::of(&inline) == file.blob);
        Ok((!same).then(|| "it reads back differently: run `tessera check --read-data`".to_owned()))
    }

    /// Records progress, unless another attempt has written since this one began: that one may have
    /// failed. A record that is not saved only costs another read.
    async fn save(&self, file: File, attempt: &mut Attempt, progress: ReadProgress) {
        attempt.record.progress = progress;
        if !attempt.is_recorded {
            return;
        }
        let (metadata, key) =
            (&self.verifier.metadata, ReadBack::key(self.repository, file.sha256));
        let Ok(seen) = metadata.get(&key).await else { return };
        let is_ours = |seen: &Versioned<ReadBack>| seen.value.attempt == attempt.record.attempt;
        let version = seen.as_ref().map(|seen| seen.version);
        if version == attempt.replaces || seen.as_ref().is_some_and(is_ours) {
            let mut transaction = self.writing(file, &attempt.record);
            transaction.require(&key, version);
            metadata.commit(transaction).await.ok();
        }
    }

    /// Replaces whatever record the file has. It conflicts only if the repository has been deleted.
    async fn record_failure(&self, file: File, record: &ReadBack) -> Result<()> {
        Ok(self.verifier.metadata.commit(self.writing(file, record)).await.map(drop)?)
    }

    fn writing(&self, file: File, record: &ReadBack) -> Transaction {
        let mut transaction = Transaction::new(self.repository.partition());
        self.verifier.store.require_alive(&mut transaction, self.repository);
        transaction.put(&ReadBack::key(self.repository, file.sha256), record);
        transaction
    }
}
