//! Fetches a damaged file again, from whichever key of the legacy buckets has its bytes.
//!
//! Invariant (saved): only bytes with the file's SHA-256 take its place, and no key changes. So names
//! and ETags serve only to guess where to look.

use std::collections::BTreeMap;
use std::future::ready;
use std::sync::Arc;

use futures::future::{BoxFuture, Shared};
use futures::{FutureExt, TryStreamExt};
use parking_lot::Mutex;
use tessera_chunking::Sha256;
use tessera_keyspace::{Keyspace, Listed, Object, Selection};
use tessera_store::RepositoryId;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::{Instant, sleep};

use crate::Result;
use crate::legacy::{Error as LegacyError, Legacy};

const FILES_AT_ONCE: usize = 4;
/// After a search in vain, readers start no other for so many times as long as it took.
const REST_FACTOR: u32 = 4;

type Attempts = BTreeMap<(RepositoryId, Sha256), Shared<BoxFuture<'static, bool>>>;

pub(crate) struct Mender {
    buckets: Arc<[String]>,
    legacy: Legacy,
    turns: Semaphore,
    for_readers: Mutex<Attempts>,
}

#[tessera_runtime::boxed]
impl Mender {
    pub(crate) fn new(buckets: Arc<[String]>, legacy: Legacy) -> Self {
        let turns = Semaphore::new(FILES_AT_ONCE);
        Self { buckets, legacy, turns, for_readers: Mutex::default() }
    }

    /// Begins [`Self::mend`], unless another reader has. It goes on if the result is dropped.
    pub(crate) fn begin(
        self: &Arc<Self>,
        keys: &Keyspace,
        key: &str,
        ours: &Object,
    ) -> Shared<BoxFuture<'static, bool>> {
        let file = (keys.repository(), ours.sha256);
        let begin = || {
            let (mender, keys, key, ours) =
                (self.clone(), keys.clone(), key.to_owned(), ours.clone());
            let (tell, told) = oneshot::channel();
            tokio::spawn(async move {
                let began = Instant::now();
                let outcome = mender.mend(&keys, &key, &ours).boxed().await;
                tell.send(matches!(outcome, Ok(true))).ok();
                match outcome {
                    Ok(true) => {}
                    Ok(false) => sleep(began.elapsed() * REST_FACTOR).await,
                    Err(error) => {
                        tracing::warn!(key, %error, "a damaged file was not fetched again")
                    }
                }
                mender.for_readers.lock().remove(&file);
            });
            told.map(|is_mended| is_mended.unwrap_or(false)).boxed().shared()
        };
        self.for_readers.lock().entry(file).or_insert_with(begin).clone()
    }

    /// Mends the file that `key` names. Returns whether a legacy bucket had its bytes.
    pub(crate) async fn mend(&self, keys: &Keyspace, key: &str, ours: &Object) -> Result<bool> {
        let _turn = self.turns.acquire().await;
        for bucket in self.buckets.iter() {
            if self.mend_from((bucket, key), keys, ours).await? {
                return Ok(true);
            }
        }
        // It may have been copied from any key.
        for bucket in self.buckets.iter() {
            let entries = self.legacy.entries(bucket, Selection::default(), usize::MAX);
            let likely = entries.try_filter_map(|Listed { name, item }| {
                let theirs = item.filter(|theirs| name != key && may_be_alike(theirs, ours));
                ready(Ok(theirs.map(|theirs| (theirs.etag != ours.etag, name))))
            });
            let mut likely: Vec<_> = likely.try_collect().await?;
            likely.sort();
            for (_, source) in likely {
                if self.mend_from((bucket, &source), keys, ours).await? {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    async fn mend_from(
        &self,
        (bucket, source): (&str, &str),
        keys: &Keyspace,
        ours: &Object,
    ) -> Result<bool> {
        let pieces = match self.legacy.fetch(bucket, source).await {
            Ok(Some((theirs, pieces))) if theirs.object.size == ours.size => pieces,
            Ok(_)
            | Err(LegacyError::Refused { status: 400 | 403, .. } | LegacyError::DottedKey) => {
                return Ok(false);
            }
            Err(error) => return Err(error.into()),
        };
        let roots = keys.roots();
        let file = roots
            .write_as(tessera_store::Origin::Import, ours.size, vec![ours.sha256], pieces)
            .boxed()
            .await?;
        if file.sha256() != ours.sha256 {
            roots.abandon(file).await;
            return Ok(false);
        }
        roots.heal(file).boxed().await?;
        tracing::info!(bucket, source, "a damaged file was fetched again");
        Ok(true)
    }
}

/// An ETag with a dash is no MD5, and so says nothing about the bytes.
fn may_be_alike(one: &Object, other: &Object) -> bool {
    one.size == other.size
        && (one.etag == other.etag || one.etag.contains('-') || other.etag.contains('-'))
}
