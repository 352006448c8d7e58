//! A pin whose partition moves to another etcd group after its object has been named.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;
use tessera_metadata::engine::{Change, Engine, Entry, Page, Verdict};
use tessera_metadata::{MemoryEngine, Metadata, Partition, Position, Result};
use tessera_objects::Objects;
use tessera_store::{PackRecord, Settings, Store};

use crate::fixture::{MIB, noise, records, repository, write};

/// The first pin is the first commit of the run `b2`. The run `a1` never makes another.
#[derive(Default)]
struct Moving {
    inner: MemoryEngine,
    has_moved: AtomicBool,
}

#[tessera_runtime::boxed]
impl Engine for Moving {
    async fn get_many(&self, partition: Partition, keys: Vec<Bytes>) -> Result<Vec<Option<Entry>>> {
        self.inner.get_many(partition, keys).await
    }

    async fn scan(&self, partition: Partition, range: Range<Bytes>, limit: usize) -> Result<Page> {
        self.inner.scan(partition, range, limit).await
    }

    async fn commit(&self, partition: Partition, change: Change) -> Result<Verdict> {
        let is_pin = change.writes.iter().any(|(key, _)| key.starts_with(b"pin/"));
        self.has_moved.fetch_or(is_pin, Relaxed);
        self.inner.commit(partition, change).await
    }

    fn position(&self, _: Partition) -> Option<Position> {
        if self.has_moved.load(Relaxed) { "b2_1" } else { "a1_7" }.parse().ok()
    }
}

#[tokio::test]
async fn an_object_is_named_after_the_group_that_has_its_pin() {
    let metadata = Metadata::new(Arc::new(Moving::default()), 4);
    let store = Store::new(metadata, Objects::in_memory(), Settings::default());
    write(&store, repository("a"), &noise(1, MIB)).await;
    let name = records::<PackRecord>(&store).await.remove(0).object.name;
    assert!(name.contains(".b2_1."), "{name}");
}
