//! Lets the copy of a shard's files to the legacy hub outlast its request.
//!
//! The shard is answered only after the copy, which may take longer than a client or a proxy waits.
//! If the copy ended with the connection, each new attempt would begin it again and none would finish.
//! So it goes on, and a new attempt on this gateway waits for it and then finds the files there.

use std::sync::Arc;

use tessera_accounts::TokenId;
use tessera_catalog::Repository;
use tessera_chunking::Hash;
use tessera_hub::Result;
use tessera_runtime::phase::inherit;
use tessera_runtime::{Budget, Charge, Holder, KeyedMutex};
use tessera_store::{RepositoryId, StatedFile};
use tokio::sync::OwnedMutexGuard;

/// One account gets half of them. Any more copies end with their requests.
const MAX_COPIES: u64 = 256;
/// A copy keeps a hash of each of its files, so it counts once more for every so many.
const FILES_LIKE_A_COPY: usize = 4096;

pub(crate) struct DetachedCopies {
    /// A shard is known by its sender and its first file.
    shards: KeyedMutex<(TokenId, RepositoryId, Option<Hash>)>,
    budget: Budget,
}

/// One attempt's turn to copy a shard's files.
pub(crate) struct DetachedCopy {
    _turn: OwnedMutexGuard<()>,
    charge: Charge,
    units: u64,
}

#[tessera_runtime::boxed]
impl DetachedCopies {
    pub(super) fn new() -> Arc<Self> {
        Arc::new(Self { shards: KeyedMutex::default(), budget: Budget::new(MAX_COPIES) })
    }

    /// Waits until no earlier attempt is busy with this shard.
    pub(crate) async fn turn(
        &self,
        (sender, repository): (TokenId, &Repository),
        files: &[StatedFile],
    ) -> DetachedCopy {
        let shard = (sender, repository.id, files.first().map(|file| file.file_hash));
        DetachedCopy {
            _turn: self.shards.take(shard).await,
            charge: self.budget.open(Holder::account(repository.name.owner())),
            units: 1 + (files.len() / FILES_LIKE_A_COPY) as u64,
        }
    }
}

impl DetachedCopy {
    /// Runs `copy` to its end, even if this call is dropped.
    pub(crate) async fn run(
        mut self,
        copy: impl Future<Output = Result<()>> + Send + 'static,
    ) -> Result<()> {
        if !self.charge.try_grow(self.units) {
            return copy.await;
        }
        let task = tokio::spawn(inherit(async move {
            let _until_the_end = self;
            copy.await
        }));
        task.await.expect("nobody aborts the copy")
    }
}
