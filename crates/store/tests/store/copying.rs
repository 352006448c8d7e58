//! The reading with which an upload is copied to a legacy store, in virtual time.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use tessera_cache::{Keepers, Span};
use tessera_metadata::Metadata;
use tessera_objects::{Bucket, Error, MemoryBucket, Objects, Owner, Payload, Result};
use tessera_store::{Settings, Store};
use tokio::time::{Instant, sleep};

use crate::fixture::{MIB, noise, repository, write};

const ROUND_TRIP: Duration = Duration::from_millis(50);

/// Counts what they are asked.
struct Peers(Arc<AtomicUsize>);

impl Keepers for Peers {
    fn are_downloads_steered(&self) -> bool {
        true
    }

    fn ask<'a>(&'a self, _: &'a Span) -> BoxFuture<'a, Option<Vec<Bytes>>> {
        self.0.fetch_add(1, Relaxed);
        Box::pin(async { None })
    }
}

/// Takes every read for a popular one, as a disk does that has just sent the same bytes to be hashed.
#[derive(Default)]
struct InDemand(MemoryBucket);

#[tessera_runtime::boxed]
impl Bucket for InDemand {
    async fn put(&self, name: &str, payload: Payload) -> Result<()> {
        self.0.put(name, payload).await
    }

    async fn get(&self, name: &str, range: Range<u64>) -> Result<Bytes> {
        sleep(ROUND_TRIP).await;
        self.0.get(name, range).await
    }

    async fn get_unless_busy(&self, _: &str, _: Range<u64>) -> Result<Bytes> {
        Err(Error::Busy)
    }

    async fn stamp(&self, name: &str) -> Result<String> {
        self.0.stamp(name).await
    }

    async fn delete(&self, name: &str) -> Result<()> {
        self.0.delete(name).await
    }

    fn list(&self, prefix: &str) -> BoxStream<'static, Result<(String, u64)>> {
        self.0.list(prefix)
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_asks_no_keeper_and_its_speed_does_not_rest_on_the_cache() {
    // Otherwise the clock would run on while other threads hash.
    let _simulation = tessera_runtime::simulation::enter(1, None);
    let objects = Objects::new(Owner::default(), vec![Arc::new(InDemand::default())]);
    let store = Store::new(Metadata::in_memory(4), objects, Settings::default());
    let bytes = noise(1, 20 * MIB);
    let root = write(&store, repository("ada"), &bytes).await;
    let mut costs = Vec::new();
    for is_a_copy in [true, false] {
        let node = store.reopen(Settings { cache_bytes: 2 * MIB as u64, ..Settings::default() });
        let (asked, began) = (Arc::new(AtomicUsize::new(0)), Instant::now());
        node.blocks().share_with(Peers(asked.clone()));
        let read =
            if is_a_copy { node.read_for_a_copy(&root) } else { node.read(&root, 0..root.size) };
        assert!(read.try_collect::<Vec<_>>().await.unwrap().concat() == bytes);
        costs.push((began.elapsed().div_duration_f64(ROUND_TRIP) as u32, asked.load(Relaxed)));
    }
    println!("round trips and requests to keepers, of a copy and of a download: {costs:?}");
    assert!(costs[0].0 <= 3 && costs[0].1 <= 1, "{costs:?}");
    assert!(costs[1].0 > 3 && costs[1].1 > 1, "{costs:?}");
}
