//! A write takes effect, its reply is lost, and someone else acts before its sender can look.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tessera_chunking::Sha256;
use tessera_metadata::engine::{Change, Engine, Entry, Verdict};
use tessera_metadata::{MemoryEngine, Metadata, Partition, Result};
use tessera_objects::Objects;
use tessera_runtime::ErrorKind;
use tessera_store::{Retired, Settings, Store, WriteOptions};

use crate::fixture::{MIB, claim, cold, noise, repository, write, write_as};

/// Loses the reply to the next commit that writes a root or removes one, after running `meanwhile`.
#[derive(Default)]
pub(crate) struct LosesAReply {
    engine: MemoryEngine,
    pub(crate) meanwhile: Mutex<Option<BoxFuture<'static, ()>>>,
    /// If this is set, that commit is lost too.
    loses_the_commit: AtomicBool,
    /// While this is set, every write of a quota's record meets a conflict, after a second.
    pub(crate) quotas_conflict: AtomicBool,
    /// How long each read of a quota's record takes.
    pub(crate) quota_read_takes: Mutex<Duration>,
    /// If this is set, the next scan takes five seconds.
    pub(crate) scan_stalls: AtomicBool,
    /// While this is set, every scan fails.
    pub(crate) scans_fail: AtomicBool,
    /// How many pins there were after each commit that wrote or removed one.
    pub(crate) pin_counts: Mutex<Vec<usize>>,
}

#[tessera_runtime::boxed]
impl Engine for LosesAReply {
    async fn get_many(&self, partition: Partition, keys: Vec<Bytes>) -> Result<Vec<Option<Entry>>> {
        let delay = *self.quota_read_takes.lock();
        if !delay.is_zero() && keys.iter().any(|key| key.starts_with(b"quota/")) {
            tokio::time::sleep(delay).await;
        }
        self.engine.get_many(partition, keys).await
    }

    async fn scan(
        &self,
        partition: Partition,
        range: Range<Bytes>,
        limit: usize,
    ) -> Result<Vec<(Bytes, Entry)>> {
        if self.scan_stalls.swap(false, Ordering::Relaxed) {
            tokio::time::sleep(Duration::from_secs(5)).await;
        }
        if self.scans_fail.load(Ordering::Relaxed) {
            return Err(tessera_metadata::Error::Overloaded);
        }
        self.engine.scan(partition, range, limit).await
    }

    async fn commit(&self, partition: Partition, change: Change) -> Result<Verdict> {
        let changes_a_root = change.writes.iter().any(|(key, _)| key.starts_with(b"root/"));
        let changes_a_pin = change.writes.iter().any(|(key, _)| key.starts_with(b"pin/"));
        let changes_a_quota = change.writes.iter().any(|(key, _)| key.starts_with(b"quota/"));
        if changes_a_quota && self.quotas_conflict.load(Ordering::Relaxed) {
            tokio::time::sleep(Duration::from_secs(1)).await;
            return Ok(Verdict::Conflict);
        }
        let verdict = match changes_a_root && self.loses_the_commit.swap(false, Ordering::Relaxed) {
            true => Verdict::Unknown,
            false => self.engine.commit(partition, change).await?,
        };
        let pins = self.engine.scan(partition, "pin/".into().."pin0".into(), 100).await?;
        self.pin_counts.lock().extend(changes_a_pin.then_some(pins.len()));
        let meanwhile = self.meanwhile.lock().take_if(|_| changes_a_root);
        let Some(meanwhile) = meanwhile else { return Ok(verdict) };
        meanwhile.await;
        Ok(Verdict::Unknown)
    }
}

impl LosesAReply {
    pub(crate) fn store() -> (Arc<Self>, Store) {
        let engine = Arc::new(Self::default());
        let metadata = Metadata::new(engine.clone(), 4);
        (engine, Store::new(metadata, Objects::in_memory(), Settings::default()))
    }

    pub(crate) fn plan(&self, meanwhile: impl Future<Output = ()> + Send + 'static) {
        *self.meanwhile.lock() = Some(meanwhile.boxed());
    }
}

#[tokio::test]
async fn a_purge_is_not_repeated_over_a_later_upload() {
    let ((engine, store), id, file) = (LosesAReply::store(), repository("a"), noise(1, MIB));
    write(&store, id, &file).await;
    let (other_node, sha256) = (cold(&store), Sha256::of(&file));
    engine.plan(async move { drop(write(&other_node, id, &file).await) });

    let outcome = store.purge(id, &[sha256]).await;
    assert!(store.root(id, &sha256).await.unwrap().is_some());
    assert_eq!(outcome.unwrap_err().kind(), ErrorKind::OutcomeUnknown);
}

#[tokio::test]
async fn an_upload_is_not_repeated_over_a_later_purge() {
    // The small file lies in its root, and so has no pin that could stop a second attempt.
    for size in [100, MIB] {
        let ((engine, store), id, file) = (LosesAReply::store(), repository("a"), noise(1, size));
        let (other_node, sha256) = (cold(&store), Sha256::of(&file));
        engine.plan(async move { other_node.purge(id, &[sha256]).await.unwrap() });

        write_as(&store, id, claim(&file), WriteOptions::default(), &file).await.unwrap();
        assert!(store.root(id, &sha256).await.unwrap().is_none());
    }
}

#[tokio::test]
async fn an_upload_that_meets_the_end_of_its_repository_is_acknowledged_only_with_its_root() {
    for (heir, is_lost) in
        [None, Some(repository("b"))].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let ((engine, store), id, file) = (LosesAReply::store(), repository("a"), noise(1, MIB));
        let (other_node, retired) = (cold(&store), Retired { heir, ..Retired::now() });
        engine.loses_the_commit.store(is_lost, Ordering::Relaxed);
        engine.plan(async move { other_node.metadata().put(&id.key(), &retired).await.unwrap() });

        let outcome = write_as(&store, id, claim(&file), WriteOptions::default(), &file).await;
        assert_eq!(outcome.is_ok(), !is_lost, "{outcome:?}");
    }
}
