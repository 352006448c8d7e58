//! How objects are spread over cells.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::stream::BoxStream;
use tessera_objects::{
    Bucket, Cell, Error, Layout, MemoryBucket, ObjectKey, Objects, Owner, Payload, Result,
};
use tokio::sync::RwLock;

/// A bucket whose writes hang while someone holds `stall`, and whose next reads find nothing while it has `misses`.
#[derive(Default)]
struct Stalling {
    bucket: MemoryBucket,
    stall: RwLock<()>,
    misses: AtomicU32,
}

#[tessera_runtime::boxed]
impl Bucket for Stalling {
    async fn put(&self, name: &str, payload: Payload) -> Result<()> {
        let _flowing = self.stall.read().await;
        self.bucket.put(name, payload).await
    }

    async fn get(&self, name: &str, range: Range<u64>) -> Result<Bytes> {
        let is_missed = self.misses.try_update(Relaxed, Relaxed, |it| it.checked_sub(1)).is_ok();
        self.bucket.get(if is_missed { "absent" } else { name }, range).await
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

fn over(buckets: &[&Arc<Stalling>]) -> Objects {
    Objects::new(Owner::default(), buckets.iter().map(|&bucket| bucket.clone() as _).collect())
}

fn key(cell: u16, name: &str) -> ObjectKey {
    ObjectKey { cell: Cell(cell), name: name.into() }
}

fn choices(objects: &Objects) -> Vec<u16> {
    Vec::from_iter((0..200).map(|_| objects.choose_cell().0).collect::<BTreeSet<_>>())
}

#[tokio::test(start_paused = true)]
async fn writers_avoid_a_stalled_cell_until_it_recovers() {
    let (flowing, stalling) = (Arc::default(), Arc::<Stalling>::default());
    let objects = over(&[&flowing, &stalling]);
    let (stall, stuck) = (stalling.stall.write().await, key(1, "stuck"));
    let (stored, ()) = tokio::join!(objects.put(&stuck, "bytes".into()), async {
        assert_eq!(choices(&objects), [0, 1]);
        tokio::time::sleep(Duration::from_secs(3)).await;
        assert_eq!(choices(&objects), [0]);
        drop(stall);
    });
    stored.unwrap();
    assert_eq!(choices(&objects), [0, 1]);
}

#[tokio::test]
async fn a_new_cell_is_readable_before_it_is_written_to() {
    let (old, new) = (Arc::default(), Arc::default());
    over(&[&old]).put(&key(0, "a"), "old".into()).await.unwrap();

    let told = over(&[&old, &new]).writing_to(vec![Cell(0)]).unwrap();
    assert_eq!(choices(&told), [0]);
    over(&[&old, &new]).put(&key(1, "b"), "new".into()).await.unwrap();
    assert_eq!(told.get(&key(0, "a"), 0..3).await.unwrap(), "old");
    assert_eq!(told.get(&key(1, "b"), 0..3).await.unwrap(), "new");
    let untold = over(&[&old]).get(&key(1, "b"), 0..3).await;
    assert!(matches!(untold, Err(Error::UnknownCell { cell: 1 })));
}

#[tokio::test]
async fn an_object_that_ends_too_soon_is_damaged() {
    let objects = Objects::in_memory();
    objects.put(&key(0, "short"), "abc".into()).await.unwrap();
    assert!(matches!(objects.get(&key(0, "short"), 1..4).await, Err(Error::Truncated { .. })));
}

#[tokio::test(start_paused = true)]
async fn a_busy_cell_gets_less_and_is_not_given_up_while_all_are_as_slow() {
    let (first, second) = (Arc::<Stalling>::default(), Arc::<Stalling>::default());
    let objects = over(&[&first, &second]);
    for number in 0..3 {
        let (stall, slow) = (first.stall.write().await, key(0, &format!("slow-{number}")));
        let (stored, ()) = tokio::join!(objects.put(&slow, "bytes".into()), async {
            let to_busy = (0..1000).filter(|_| objects.choose_cell() == Cell(0)).count();
            assert!((150..350).contains(&to_busy), "{to_busy}");
            tokio::time::sleep(Duration::from_secs(5)).await;
            assert_eq!(objects.is_outrun(Cell(0)), number == 0, "{number}");
            drop(stall);
        });
        stored.unwrap();
    }
}

#[tokio::test]
async fn a_marker_that_appears_during_its_reading_is_read_and_one_that_hides_is_not_absent() {
    let bucket = Arc::<Stalling>::default();
    let markers = over(&[&bucket]).places().markers(tessera_objects::Place(0), "topic");
    markers.put("a", "one".into()).await.unwrap();
    bucket.misses.store(1, Relaxed);
    assert_eq!(markers.get("a").await.unwrap().unwrap(), "one");
    bucket.misses.store(u32::MAX, Relaxed);
    assert!(matches!(markers.get("a").await, Err(Error::Unavailable { .. })));
}

#[tokio::test]
async fn markers_are_not_listed_as_objects_and_belong_to_one_epoch() {
    let bucket: Arc<dyn Bucket> = Arc::new(MemoryBucket::default());
    let at = |epoch| Objects::new(Owner { store: 1, epoch }, vec![bucket.clone()]);
    let markers = at(0).places().markers(tessera_objects::Place(0), "topic");
    markers.put("b", "two".into()).await.unwrap();
    markers.put("a", "one".into()).await.unwrap();
    assert_eq!(markers.list().await.unwrap(), ["a", "b"]);
    assert_eq!(markers.get("b").await.unwrap().unwrap(), "two");
    markers.remove("b").await.unwrap();
    assert_eq!(markers.get("b").await.unwrap(), None);
    assert_eq!(futures::StreamExt::count(at(0).list(Cell(0), "")).await, 0);
    assert!(
        at(1).places().markers(tessera_objects::Place(0), "topic").list().await.unwrap().is_empty()
    );
}

#[tokio::test(start_paused = true)]
async fn new_objects_are_dealt_by_weight_and_a_slow_cell_gets_fewer() {
    let (slow, quick) = (Arc::<Stalling>::default(), Arc::<Stalling>::default());
    let (objects, mut layout) =
        (over(&[&slow, &quick]), Layout { edition: 1, ..Layout::default() });
    let percent_to_first =
        || (0..10_000).filter(|_| objects.choose_cell() == Cell(0)).count() / 100;
    layout.of_mut(Cell(0)).weight = 300;
    objects.adopt(layout).unwrap();
    assert!((70..80).contains(&percent_to_first()));

    objects.put(&key(1, "quick"), "bytes".into()).await.unwrap();
    for _ in 0..32 {
        let stall = slow.stall.write().await;
        let end = async {
            tokio::time::sleep(Duration::from_millis(500)).await;
            drop(stall);
        };
        let key = key(0, "slow");
        tokio::join!(objects.put(&key, "bytes".into()), end).0.unwrap();
    }
    assert!((18..28).contains(&percent_to_first()));
}

#[tokio::test(start_paused = true)]
async fn with_two_copies_even_a_large_write_soon_leaves_a_stalled_cell() {
    for (copies, seconds) in [(1, 10), (2, 2)] {
        let (flowing, stalling) = (Arc::default(), Arc::<Stalling>::default());
        let objects = over(&[&flowing, &stalling]);
        objects.adopt(Layout { edition: 1, copies, ..Layout::default() }).unwrap();
        let (_stall, stuck) = (stalling.stall.write().await, key(1, "stuck"));
        let began = tokio::time::Instant::now();
        tokio::select! {
            _ = objects.put(&stuck, "bytes".into()) => panic!("it was to hang"),
            () = objects.until_outrun(Cell(1), 64 << 20) => {}
        }
        assert_eq!(began.elapsed().as_secs(), seconds);
    }
}

#[tokio::test]
async fn a_log_is_tidied_although_it_names_an_object_in_a_cell_that_fails() {
    let settings = tessera_objects::S3Settings {
        bucket: "cell".into(),
        // Nothing can listen there.
        endpoint: Some("http://127.0.0.1:0".into()),
        access_key_id: Some("id".into()),
        secret_access_key: Some("secret".into()),
        ..Default::default()
    };
    let failing = Arc::new(tessera_objects::S3Bucket::new(settings).unwrap());
    let sound = Arc::new(MemoryBucket::default());
    let objects = Objects::new(Owner::default(), vec![sound.clone(), failing]);
    let deletion = |cell| tessera_objects::Deletion { object: key(cell, "a"), successor: None };
    objects.announce(&[deletion(0), deletion(1)]).await.unwrap();
    let log = async || futures::TryStreamExt::try_collect::<Vec<_>>(sound.list("")).await.unwrap();
    let before = log().await;
    objects.tidy_deletion_log(Cell(0), Duration::ZERO).await.unwrap();
    assert_eq!((before.len(), log().await), (1, before.clone()));
}
