//! Holds an object that only the legacy bucket has to the list of blocked files.
//!
//! Invariant: while any file is blocked, no byte of such an object is served before its SHA-256 is known
//! not to be on that list. The legacy bucket does not say it, so the object is read once for its hash.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use quick_cache::sync::Cache;
use tessera_buckets::{Layout, Result};
use tessera_chunking::Sha256;
use tessera_keyspace::Object;
use tessera_metadata::{Key, Metadata};
use tessera_store::{Blocked, Error as StoreError};
use tokio::sync::Semaphore;
use tokio_util::task::AbortOnDropHandle;

use super::as_refusal_of_a_read;
use crate::legacy::{Error as LegacyError, Legacy, Result as LegacyResult};
use crate::report::hash;

const HASHES_KEPT: usize = 16_384;
const HASHED_AT_ONCE: usize = 32;

/// It goes on when its request ends, so that a later request for a large object finds it done.
type Hashing = Shared<BoxFuture<'static, LegacyResult<Sha256>>>;

pub(crate) struct Blocks {
    metadata: Metadata,
    legacy: Legacy,
    /// By a digest of the object's place and version.
    hashes: Cache<Sha256, Hashing>,
    turns: Arc<Semaphore>,
}

#[tessera_runtime::boxed]
impl Blocks {
    pub(crate) fn new(metadata: Metadata, legacy: Legacy) -> Self {
        let (hashes, turns) = (Cache::new(HASHES_KEPT), Semaphore::new(HASHED_AT_ONCE).into());
        Self { metadata, legacy, hashes, turns }
    }

    pub(super) async fn require_none(
        &self,
        layout: &Layout,
        key: &str,
        object: &Object,
    ) -> Result<()> {
        let partition = layout.record.repository.partition();
        if self.metadata.scan(&Key::<Blocked>::new(partition), None, 1).await?.is_empty() {
            return Ok(());
        }
        let sha256 = match object.sha256 == Sha256::default() {
            true => {
                self.hash_of(&layout.bucket, key, object).await.map_err(as_refusal_of_a_read)?
            }
            false => object.sha256,
        };
        match self.metadata.get(&Blocked::key(partition, &sha256)).await? {
            Some(_) => Err(StoreError::Blocked { sha256 }.into()),
            None => Ok(()),
        }
    }

    async fn hash_of(&self, bucket: &str, key: &str, object: &Object) -> LegacyResult<Sha256> {
        let version = (bucket, key, &object.etag, object.size, object.modified.0);
        let version = Sha256::of(format!("{version:?}").as_bytes());
        let begin = || {
            let (legacy, turns, object) = (self.legacy.clone(), self.turns.clone(), object.clone());
            let [bucket, key] = [bucket, key].map(str::to_owned);
            let task = AbortOnDropHandle::new(tokio::spawn(async move {
                let _turn = turns.acquire().await;
                hash(legacy.read((&bucket, &key), &object, 0..object.size).await?).await
            }));
            let stopped = |error| Err(LegacyError::NoAnswer(format!("{error}")));
            LegacyResult::Ok(task.map(move |ended| ended.unwrap_or_else(stopped)).boxed().shared())
        };
        let outcome = self.hashes.get_or_insert_with(&version, begin)?.await;
        outcome.inspect_err(|_| drop(self.hashes.remove(&version)))
    }
}
