//! A bucket that reads another, and keeps its own changes in memory.

use std::collections::HashSet;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, future};
use parking_lot::Mutex;
use tessera_objects::{Bucket, MemoryBucket, Payload, Result};
use tokio::sync::watch::Sender;

pub(crate) struct DraftBucket {
    original: Arc<dyn Bucket>,
    own: MemoryBucket,
    /// The names that were written or deleted, for which `own` answers.
    changed: Mutex<HashSet<String>>,
    written_bytes: Sender<usize>,
}

impl DraftBucket {
    pub(crate) fn new(original: Arc<dyn Bucket>, written_bytes: Sender<usize>) -> Self {
        Self { original, own: MemoryBucket::default(), changed: Mutex::default(), written_bytes }
    }

    fn holder_of(&self, name: &str) -> &dyn Bucket {
        if self.changed.lock().contains(name) { &self.own } else { &*self.original }
    }
}

#[tessera_runtime::boxed]
impl Bucket for DraftBucket {
    async fn put(&self, name: &str, payload: Payload) -> Result<()> {
        self.written_bytes.send_modify(|bytes| *bytes += payload.content_length());
        self.own.put(name, payload).await?;
        self.changed.lock().insert(name.to_owned());
        Ok(())
    }

    async fn get(&self, name: &str, range: Range<u64>) -> Result<Bytes> {
        self.holder_of(name).get(name, range).await
    }

    async fn stamp(&self, name: &str) -> Result<String> {
        self.holder_of(name).stamp(name).await
    }

    async fn delete(&self, name: &str) -> Result<()> {
        self.changed.lock().insert(name.to_owned());
        self.own.delete(name).await
    }

    fn list(&self, prefix: &str) -> BoxStream<'static, Result<(String, u64)>> {
        let changed = self.changed.lock().clone();
        let originals = self.original.list(prefix);
        let kept = originals.try_filter(move |(name, _)| future::ready(!changed.contains(name)));
        kept.chain(self.own.list(prefix)).boxed()
    }

    fn is_remote(&self) -> bool {
        self.original.is_remote()
    }
}
