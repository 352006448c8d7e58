//! A bucket in memory that counts what it sends, and that a test can slow, freeze or harm.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::future::OptionFuture;
use futures::stream::BoxStream;
use parking_lot::Mutex;
use tessera_metadata::Metadata;
use tessera_objects::{Bucket, MemoryBucket, Objects, Owner, Payload, Result};
use tessera_store::{Settings, Store};
use tokio::sync::{RwLock, Semaphore};
use tokio::time::{Instant, sleep, sleep_until};

/// What a bucket keeps of an object that it has acknowledged.
pub(crate) type Harm = fn(Vec<u8>) -> Option<Vec<u8>>;

#[derive(Default)]
pub(crate) struct Faulty {
    bucket: MemoryBucket,
    pub(crate) next_put: Mutex<Option<Harm>>,
    pub(crate) each_put_takes: Mutex<Duration>,
    pub(crate) each_kib_put_takes: Mutex<Duration>,
    /// If there is one, writes take their time in turn.
    pub(crate) queue: Mutex<Option<Arc<Semaphore>>>,
    pub(crate) each_get_takes: Mutex<Duration>,
    pub(crate) down_until: Mutex<Option<Instant>>,
    pub(crate) failing: Mutex<Option<String>>,
    /// No read that has this byte of an object in it succeeds.
    pub(crate) rotten_byte: Mutex<Option<u64>>,
    /// While it is locked for writing, answers are held back.
    pub(crate) frost: RwLock<()>,
    pub(crate) sent_bytes: AtomicUsize,
}

#[tessera_runtime::boxed]
impl Bucket for Faulty {
    async fn put(&self, name: &str, payload: Payload) -> Result<()> {
        let queue = self.queue.lock().clone();
        let _turn = OptionFuture::from(queue.map(Semaphore::acquire_owned)).await;
        let kib = (payload.content_length() >> 10) as u32;
        let delay = *self.each_put_takes.lock() + *self.each_kib_put_takes.lock() * kib;
        if !delay.is_zero() {
            sleep(delay).await;
        }
        let harm = self.next_put.lock().take().unwrap_or(Some);
        match harm(Bytes::from(payload).into()) {
            Some(kept) => self.bucket.put(name, kept.into()).await,
            None => Ok(()),
        }
    }

    async fn get(&self, name: &str, range: Range<u64>) -> Result<Bytes> {
        if self.failing.lock().as_deref() == Some(name) {
            return Err(tessera_objects::Error::Unavailable { cause: "an internal error".into() });
        }
        if self.rotten_byte.lock().is_some_and(|it| range.contains(&it)) {
            return Err(tessera_objects::Error::Unreadable { cause: "it has rotted".into() });
        }
        let down_until = *self.down_until.lock();
        if let Some(end) = down_until {
            sleep_until(end).await;
        }
        let delay = *self.each_get_takes.lock();
        if !delay.is_zero() {
            sleep(delay).await;
        }
        let bytes = self.bucket.get(name, range).await?;
        drop(self.frost.read().await);
        self.sent_bytes.fetch_add(bytes.len(), Relaxed);
        Ok(bytes)
    }

    async fn stamp(&self, name: &str) -> Result<String> {
        self.bucket.stamp(name).await
    }

    async fn delete(&self, name: &str) -> Result<()> {
        self.bucket.delete(name).await
    }

    fn list(&self, prefix: &str) -> BoxStream<'static, Result<(String, u64)>> {
        self.bucket.list(prefix)
    }
}

pub(crate) fn on_one_cell(settings: Settings) -> (Arc<Faulty>, Store) {
    let bucket = Arc::new(Faulty::default());
    let objects = Objects::new(Owner::default(), vec![bucket.clone()]);
    (bucket, Store::new(Metadata::in_memory(4), objects, settings))
}
