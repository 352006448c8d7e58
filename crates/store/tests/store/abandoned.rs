//! Fetches from a frozen cell, whose readers stay or go.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::BoxStream;
use tessera_metadata::Metadata;
use tessera_objects::{Bucket, MemoryBucket, Objects, Owner, Payload, Result};
use tessera_store::{Settings, Store};
use tokio::sync::RwLock;
use tokio::time::{sleep, timeout};

use crate::fixture::{MIB, noise, read, repository, write};

const WHILE: Duration = Duration::from_secs(5);

#[derive(Default)]
struct Freezing {
    bucket: MemoryBucket,
    frost: RwLock<()>,
    sent_bytes: AtomicUsize,
}

#[tessera_runtime::boxed]
impl Bucket for Freezing {
    async fn put(&self, name: &str, payload: Payload) -> Result<()> {
        self.bucket.put(name, payload).await
    }

    async fn get(&self, name: &str, range: Range<u64>) -> Result<Bytes> {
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

#[tokio::test(start_paused = true)]
async fn a_fetch_that_waits_for_its_turn_ends_with_its_last_reader_and_no_sooner() {
    let (cell, file) = (Arc::<Freezing>::default(), noise(1, 20 * MIB));
    let objects = Objects::new(Owner::default(), vec![cell.clone()]);
    let writer = Store::new(Metadata::in_memory(4), objects, Settings::default());
    let root = write(&writer, repository("a"), &file).await;
    // One fetch has its turn at a time. A new stream asks for two, of 4 MiB each.
    for (stays, fetched_mebibytes) in [(false, 4), (true, 8)] {
        let store = writer.reopen(Settings { read_memory_bytes: 1, ..Settings::default() });
        read(&store, &root, root.size - 1..root.size).await.unwrap();
        let frost = cell.frost.write().await;
        cell.sent_bytes.store(0, Relaxed);
        let mut reader = store.read(&root, 0..root.size);
        assert!(timeout(WHILE, reader.next()).await.is_err());
        let reader = stays.then_some(reader);
        drop(frost);
        sleep(WHILE).await;
        assert_eq!(cell.sent_bytes.load(Relaxed) / MIB, fetched_mebibytes);
        drop(reader);
        assert!(read(&store, &root, 0..root.size).await.unwrap() == file);
    }
}
