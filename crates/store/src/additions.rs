//! The records by which a purge or a prune learns that a file is wanted again (`models/prune.pml`).

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tessera_chunking::Sha256;
use tessera_metadata::{Key, MAX_OPERATIONS, Record, Transaction, Version};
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
    pub(crate) fn note(transaction: &mut Transaction, file: FileId, size: u64) {
        let FileId { repository, sha256 } = file;
        transaction.put(&repository.key().with(sha256), &Self { sha256, at: Timestamp::now() });
        FileAdded::note(transaction, repository, [size].into_iter());
    }
}

#[tessera_runtime::boxed]
impl Store {
    /// Call it before a client is told that it need not upload these files, each with its size and the version of its root.
    /// Returns `false` if one of the roots has changed, as by a prune.
    pub async fn note_skipped_uploads(
        &self,
        repository: RepositoryId,
        files: &[(Sha256, u64, Version)],
    ) -> Result<bool> {
        for batch in files.chunks(MAX_OPERATIONS / 2) {
            let mut transaction = Transaction::new(repository.partition());
            self.require_alive(&mut transaction, repository);
            for &(sha256, size, version) in batch {
                transaction.require(&Root::key(repository, &sha256), Some(version));
                UploadedAgain::note(&mut transaction, FileId { repository, sha256 }, size);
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
