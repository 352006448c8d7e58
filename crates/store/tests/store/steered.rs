//! What a node does where downloads are steered: it samples its cache, and uses a root's locations.

use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{self, BoxFuture, try_join_all};
use futures::stream::BoxStream;
use tessera_cache::{Keepers, Span};
use tessera_metadata::{Metadata, Transaction};
use tessera_objects::{Bucket, MemoryBucket, Objects, Owner, Payload, Result};
use tessera_store::{Intent, Manifest, PackRecord, Root, Settings, Store};

use crate::fixture::{
    MIB, cold, counter, edited, moved, noise, read, records, repository, store, write,
};

const RANGE: Range<u64> = 2_000_000..2_065_536;

struct SteeredPeers;

impl Keepers for SteeredPeers {
    fn are_downloads_steered(&self) -> bool {
        true
    }

    fn ask<'a>(&'a self, _: &'a Span) -> BoxFuture<'a, Option<Vec<Bytes>>> {
        Box::pin(async { None })
    }
}

/// A bucket in which reads of one object never end.
#[derive(Default)]
struct Hanging {
    bucket: MemoryBucket,
    name: OnceLock<String>,
    /// How long every other read takes.
    delay: OnceLock<Duration>,
}

#[tessera_runtime::boxed]
impl Bucket for Hanging {
    async fn put(&self, name: &str, payload: Payload) -> Result<()> {
        self.bucket.put(name, payload).await
    }

    async fn get(&self, name: &str, range: Range<u64>) -> Result<Bytes> {
        if self.name.get().is_some_and(|hanging| hanging == name) {
            return future::pending().await;
        }
        if let Some(delay) = self.delay.get() {
            tokio::time::sleep(*delay).await;
        }
        self.bucket.get(name, range).await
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

fn steered(store: &Store) -> Store {
    let node = cold(store);
    node.blocks().share_with(SteeredPeers);
    node
}

async fn assert_reads_range(node: &Store, root: &Root, file: &[u8]) {
    let expected = &file[RANGE.start as usize..RANGE.end as usize];
    assert!(read(node, root, RANGE).await.unwrap() == expected, "the bytes differ");
}

#[tokio::test]
async fn a_short_cold_read_needs_no_pack_record() {
    let (store, file) = (store(), noise(1, 4 * MIB));
    let root = write(&store, repository("a"), &file).await;
    for record in records::<PackRecord>(&store).await {
        let key = PackRecord::key(store.metadata(), &Intent::pack_of(&record.object).unwrap());
        let mut transaction = Transaction::new(key.partition());
        transaction.delete(&key);
        assert!(store.metadata().commit(transaction).await.unwrap().is_committed());
    }
    assert!(read(&cold(&store), &root, RANGE).await.is_err(), "the ordinary way needs one");
    assert_reads_range(&steered(&store), &root, &file).await;
}

#[tokio::test]
async fn many_short_cold_reads_of_one_range_fetch_it_once() {
    let (store, file) = (store(), noise(1, 4 * MIB));
    let (root, node) = (write(&store, repository("a"), &file).await, steered(&store));
    try_join_all((0..50).map(|_| read(&node, &root, RANGE))).await.unwrap();
    assert_eq!(counter(&node, "fetches"), 2, "the table and the chunks");
}

#[tokio::test(start_paused = true)]
async fn a_short_cold_read_of_a_long_manifest_waits_for_its_pages_once_and_then_for_its_bytes_once()
{
    const DELAY: Duration = Duration::from_millis(30);
    let (bucket, file) = (Arc::new(Hanging::default()), noise(1, 80 * MIB));
    let objects = Objects::new(Owner::default(), vec![bucket.clone()]);
    let settings = Settings { pack_bytes: MIB as u64, ..Settings::default() };
    let store = Store::new(Metadata::in_memory(4), objects, settings);
    let root = write(&store, repository("a"), &file).await;
    assert!(matches!(root.manifest, Manifest::Paged(_)));
    bucket.delay.set(DELAY).unwrap();

    let node = steered(&store);
    for (start, round_trips) in [(70_000_000, 2), (30_000_000, 1), (5, 1)] {
        let began = tokio::time::Instant::now();
        let bytes = read(&node, &root, start as u64..start as u64 + 65_536).await.unwrap();
        assert!(bytes == file[start..start + 65_536]);
        assert_eq!(began.elapsed().as_millis() / DELAY.as_millis(), round_trips, "at {start}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_cold_read_of_megabytes_in_several_packs_waits_once_and_fetches_them_once() {
    const DELAY: Duration = Duration::from_millis(30);
    let (bucket, owner, first) = (Arc::new(Hanging::default()), repository("a"), noise(1, 8 * MIB));
    let objects = Objects::new(Owner::default(), vec![bucket.clone()]);
    let store = Store::new(Metadata::in_memory(4), objects, Settings::default());
    write(&store, owner, &first).await;
    let file = edited(&first, 3 * MIB..4 * MIB + MIB / 2, 2);
    let (root, node) = (write(&store, owner, &file).await, steered(&store));
    bucket.delay.set(DELAY).unwrap();

    let began = tokio::time::Instant::now();
    assert!(read(&node, &root, 2 << 20..5 << 20).await.unwrap() == file[2 * MIB..5 * MIB]);
    assert_eq!(began.elapsed().as_millis() / DELAY.as_millis(), 1);
    assert!(counter(&node, "fetches") <= 5, "two tables and three runs");
}

#[tokio::test(start_paused = true)]
async fn a_cold_read_guesses_only_what_fits_in_the_memory_for_reads() {
    const DELAY: Duration = Duration::from_millis(30);
    let (bucket, file) = (Arc::new(Hanging::default()), noise(1, 4 * MIB));
    let objects = Objects::new(Owner::default(), vec![bucket.clone()]);
    let store = Store::new(Metadata::in_memory(4), objects, Settings::default());
    let root = write(&store, repository("a"), &file).await;
    bucket.delay.set(DELAY).unwrap();
    for (read_memory_bytes, round_trips) in [(1 << 20, 1), (256 << 10, 2)] {
        let node = store.reopen(Settings { read_memory_bytes, ..Settings::default() });
        node.blocks().share_with(SteeredPeers);
        let began = tokio::time::Instant::now();
        assert_reads_range(&node, &root, &file).await;
        assert_eq!(began.elapsed().as_millis() / DELAY.as_millis(), round_trips);
    }
}

#[tokio::test]
async fn locations_of_other_bytes_or_of_a_missing_object_change_no_answer() {
    let (store, file) = (store(), noise(1, 4 * MIB));
    let root = write(&store, repository("a"), &file).await;
    let other = write(&store, repository("b"), &noise(2, 5 * MIB)).await;
    let missing = write(&self::store(), repository("c"), &noise(3, 4 * MIB)).await;
    for locations in [other.locations, missing.locations] {
        assert_reads_range(&steered(&store), &Root { locations, ..root.clone() }, &file).await;
    }
}

#[tokio::test]
async fn a_read_does_not_wait_for_a_stalled_place_that_its_pack_has_left() {
    let (bucket, file) = (Arc::new(Hanging::default()), noise(1, 4 * MIB));
    let objects = Objects::new(Owner::default(), vec![bucket.clone()]);
    let store = Store::new(Metadata::in_memory(4), objects, Settings::default());
    let root = write(&store, repository("a"), &file).await;
    let old = records::<PackRecord>(&store).await.remove(0);
    moved(&store, &old).await;
    bucket.name.set(old.object.name).unwrap();

    tokio::time::pause();
    let node = steered(&store);
    let read = assert_reads_range(&node, &root, &file);
    tokio::time::timeout(Duration::from_secs(2), read).await.expect("it waits for the old object");
}

#[tokio::test]
async fn samples_of_one_version_find_what_was_cached_for_another() {
    let (store, owner, first) = (store(), repository("a"), noise(1, 12 * MIB));
    let first_root = write(&store, owner, &first).await;
    let second_root = write(&store, owner, &edited(&first, 0..3 * MIB, 2)).await;
    let samples = store.sample_chunks(&second_root, 0..second_root.size).await.unwrap();
    let node = steered(&store);
    let cached = || samples.iter().map(|it| node.has_cached(it)).collect::<Vec<_>>();
    assert_eq!(cached(), [false; 12]);

    read(&node, &first_root, 0..first_root.size).await.unwrap();
    assert_eq!(cached(), [[false; 3], [true; 3], [true; 3], [true; 3]].concat());
}
