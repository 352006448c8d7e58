//! The records by which a purge or a prune learns that a file is wanted again (`models/prune.pml`).

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessera_chunking::Sha256;
use tessera_metadata::{FormatLevel, Key, MAX_OPERATIONS, Record, Transaction, Version};
use tessera_runtime::{ErrorKind, Timestamp};

use crate::{FileId, RepositoryId, Result, Root, Store};

/// Rewritten by every commit that adds a file, for every new branch or tag, and with [`UploadedAgain`].
/// A purge that has searched for twins is made on condition of its version, and so is a prune.
///
/// There is one for each size, so that a stream of other files does not hold a purge up, and one
/// that stands for all sizes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FileAdded;

impl Record for FileAdded {
    const TABLE: &'static str = tessera_metadata::table!("inline-added", WithRepository(Left));
}

impl FileAdded {
    /// A commit's transaction has room for this many.
    const MAX_SIZES: usize = 32;

    /// Where the record for one size is, or the one for all.
    pub fn key(repository: RepositoryId, size: Option<u64>) -> Key<Self> {
        size.map_or(repository.key(), |size| repository.key().with(size.to_be_bytes()))
    }

    /// Makes `transaction` say that any file may have been added, as by a new branch.
    pub fn note_any(transaction: &mut Transaction, repository: RepositoryId) {
        transaction.put(&Self::key(repository, None), &Self);
    }

    /// Makes `transaction` say that files of these sizes have been added.
    pub fn note(
        transaction: &mut Transaction,
        repository: RepositoryId,
        sizes: impl Iterator<Item = u64>,
    ) {
        let mut sizes = BTreeSet::from_iter(sizes.map(Some));
        if sizes.len() > Self::MAX_SIZES {
            sizes = BTreeSet::from([None]);
        }
        sizes.into_iter().for_each(|size| transaction.put(&Self::key(repository, size), &Self));
    }
}

/// The last upload of a large file that its repository had, or had had, already. One that was skipped counts.
/// One that was skipped within the [respite](Self::RESPITE) of an earlier one has a [key of its own](Self::further_key).
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct UploadedAgain {
    /// The file.
    pub sha256: Sha256,
    /// When it was uploaded.
    pub at: Timestamp,
}

impl Record for UploadedAgain {
    const TABLE: &'static str = tessera_metadata::table!("uploaded-again", WithRepository(Moved));
    const REPEATABLE: bool = true;
}

impl UploadedAgain {
    /// The time that there is to commit or tag a file which has been uploaded again, or has come back.
    pub const RESPITE: Duration = Duration::from_hours(24);

    /// Where the last upload is that may be a further client's. No commit shows that all of those have committed.
    pub fn further_key(repository: RepositoryId, sha256: Sha256) -> Key<Self> {
        Self::key(repository, sha256).with("further")
    }

    fn key(repository: RepositoryId, sha256: Sha256) -> Key<Self> {
        repository.key().with(sha256)
    }

    pub(crate) fn note(transaction: &mut Transaction, file: FileId, size: u64) {
        Self::note_at(&Self::key(file.repository, file.sha256), transaction, file, size);
    }

    fn note_at(key: &Key<Self>, transaction: &mut Transaction, file: FileId, size: u64) {
        transaction.put(key, &Self { sha256: file.sha256, at: Timestamp::now() });
        FileAdded::note(transaction, file.repository, [size].into_iter());
    }
}

#[tessera_runtime::boxed]
impl Store {
    /// Call it before a client is told that it need not upload these files, each with its size and the version of its root.
    /// Returns `false` if one of the roots has changed, as by a prune, or another client has just been told the same.
    pub async fn note_skipped_uploads(
        &self,
        repository: RepositoryId,
        files: &[(Sha256, u64, Version)],
    ) -> Result<bool> {
        for batch in files.chunks((MAX_OPERATIONS - 1) / 2) {
            let keys = Vec::from_iter(batch.iter().map(|it| UploadedAgain::key(repository, it.0)));
            let earlier = self.metadata().get_many(&keys).await?;
            let tells_apart = self.metadata().has_format(FormatLevel::SIX).await?;
            let mut transaction = Transaction::new(repository.partition());
            self.require_alive(&mut transaction, repository);
            for ((&(sha256, size, version), mut key), earlier) in
                batch.iter().zip(keys).zip(earlier)
            {
                transaction.require(&Root::key(repository, &sha256), Some(version));
                match earlier {
                    _ if !tells_apart => {}
                    Some(it) if it.value.at.age() < UploadedAgain::RESPITE => {
                        key = UploadedAgain::further_key(repository, sha256);
                    }
                    earlier => transaction.require(&key, earlier.map(|it| it.version)),
                }
                UploadedAgain::note_at(&key, &mut transaction, FileId { repository, sha256 }, size);
            }
            match self.metadata().commit(transaction).await {
                Ok(outcome) if outcome.is_committed() => {}
                Ok(_) => return Ok(false),
                // Then no commit can follow either, and an upload would be refused.
                Err(error) if error.kind() == ErrorKind::Full => break,
                Err(error) => return Err(error.repeatable().into()),
            }
        }
        Ok(true)
    }
}
