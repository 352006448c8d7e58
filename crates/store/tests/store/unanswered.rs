//! One object or cell that does not answer holds up no request that can do without it.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::BoxStream;
use parking_lot::Mutex;
use tessera_metadata::Metadata;
use tessera_objects::{Bucket, Cell, Error, MemoryBucket, Objects, Owner, Payload, Result};
use tessera_runtime::simulation;
use tessera_store::{Intent, PackRecord, Settings, Store};
use tokio::time::{sleep, timeout};

use crate::fixture::{
    MIB, assert_reads, cold, edited, moved, noise, read, records, repository, write,
};
use crate::parts::write_in_parts;

/// Fails the requests for names with one ending, after as long as those to S3 are repeated.
#[derive(Default)]
struct Failing {
    bucket: MemoryBucket,
    ending: Mutex<Option<String>>,
}

impl Failing {
    fn fail(&self, ending: &str) {
        *self.ending.lock() = Some(ending.into());
    }

    async fn admit(&self, name: &str) -> Result<&MemoryBucket> {
        if self.ending.lock().as_ref().is_none_or(|ending| !name.ends_with(ending)) {
            return Ok(&self.bucket);
        }
        sleep(Duration::from_secs(30)).await;
        Err(Error::Unavailable { cause: "no answer".into() })
    }
}

#[tessera_runtime::boxed]
impl Bucket for Failing {
    async fn put(&self, name: &str, payload: Payload) -> Result<()> {
        self.admit(name).await?.put(name, payload).await
    }

    async fn get(&self, name: &str, range: Range<u64>) -> Result<Bytes> {
        self.admit(name).await?.get(name, range).await
    }

    async fn stamp(&self, name: &str) -> Result<String> {
        self.admit(name).await?.stamp(name).await
    }

    async fn delete(&self, name: &str) -> Result<()> {
        self.admit(name).await?.delete(name).await
    }

    fn list(&self, prefix: &str) -> BoxStream<'static, Result<(String, u64)>> {
        self.bucket.list(prefix)
    }
}

fn on_cells(cells: &[&Arc<Failing>]) -> Store {
    let objects = Objects::new(Owner::default(), cells.iter().map(|&it| it.clone() as _).collect());
    Store::new(Metadata::in_memory(4), objects, Settings::default())
}

async fn before_s3_gives_up<T>(request: impl Future<Output = T>) -> T {
    timeout(Duration::from_secs(19), request).await.expect("it was held for too long")
}

#[tokio::test(start_paused = true)]
async fn an_upload_in_parts_does_without_a_recent_file_in_a_frozen_cell() {
    let (_thread, owner) = (simulation::enter(0, None), repository("a"));
    let (metadata, frozen) = (Metadata::in_memory(4), Arc::new(Failing::default()));
    let objects =
        || Objects::new(Owner::default(), vec![frozen.clone(), Arc::new(Failing::default())]);
    let before = objects().writing_to(vec![Cell(0)]).unwrap();
    write(&Store::new(metadata.clone(), before, Settings::default()), owner, &noise(1, 3 * MIB))
        .await;
    frozen.fail("");
    let node = Store::new(metadata, objects(), Settings::default());
    before_s3_gives_up(write_in_parts(&node, owner, &noise(2, 3 * MIB), (3 * MIB, false))).await;
    assert!((0..100).all(|_| node.objects().choose_cell() == Cell(1)));
}

#[tokio::test(start_paused = true)]
async fn a_failing_pack_holds_up_no_new_file_and_no_relative() {
    let (_thread, owner, old) = (simulation::enter(0, None), repository("a"), noise(1, 20 * MIB));
    for new in [noise(2, 20 * MIB), edited(&old, 0..MIB, 3)] {
        for has_its_table in [false, true] {
            let bucket = Arc::default();
            let store = on_cells(&[&bucket]);
            write(&store, owner, &old).await;
            bucket.fail(&records::<PackRecord>(&store).await[0].object.name);
            let node = if has_its_table { store.clone() } else { cold(&store) };
            assert_reads(&store, &before_s3_gives_up(write(&node, owner, &new)).await, &new).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_file_with_a_failing_pack_is_soon_healed() {
    let (_thread, owner, old) = (simulation::enter(0, None), repository("a"), noise(1, 3 * MIB));
    for file in [old.clone(), edited(&old, 0..MIB, 2)] {
        for damaged in [false, true] {
            let bucket = Arc::default();
            let store = on_cells(&[&bucket]);
            write(&store, owner, &old).await;
            let record =
                crate::fixture::with_damage(records::<PackRecord>(&store).await.remove(0), damaged);
            write(&store, owner, &file).await;
            let key = PackRecord::key(store.metadata(), &Intent::pack_of(&record.object).unwrap());
            store.metadata().put(&key, &record).await.unwrap();
            bucket.fail(&record.object.name);
            let root = before_s3_gives_up(write(&cold(&store), owner, &file)).await;
            assert_reads(&store, &root, &file).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn the_file_log_moves_on_from_a_frozen_cell() {
    let _thread = simulation::enter(0, None);
    for _ in 0..20 {
        let frozen = Arc::default();
        let store = on_cells(&[&frozen, &Arc::default(), &Arc::default()]);
        frozen.fail("");
        before_s3_gives_up(store.log_file_events(&[])).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_read_leaves_a_frozen_object_that_its_pack_has_left() {
    let (_thread, bucket, file) = (simulation::enter(0, None), Arc::default(), noise(1, 3 * MIB));
    let store = on_cells(&[&bucket]);
    let (root, node) = (write(&store, repository("a"), &file).await, cold(&store));
    node.list_chunks(&root, 0..root.size).await.unwrap();
    let old = records::<PackRecord>(&store).await.remove(0);
    moved(&store, &old).await;
    bucket.fail(&old.object.name);
    assert!(before_s3_gives_up(read(&node, &root, 0..root.size)).await.unwrap() == file);
}
