//! A mark that does not fit in memory, or is shared among workers, keeps what a plain one keeps.

use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use futures::{TryStreamExt, stream};
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};
use tessera_catalog::Catalog;
use tessera_collector::{Collector, DeletionCap, Depth, Error, Options, Report, Settings};
use tessera_metadata::engine::{Change, Engine, Entry, Verdict};
use tessera_metadata::{MemoryEngine, Metadata, Partition, Result as Answer};
use tessera_objects::{Cell, Objects};
use tessera_runtime::Throttle;
use tessera_store::{DeclaredFile, PackRecord, RepositoryId, Store, WriteOptions};
use tokio::task::yield_now;

const PARTITIONS: u16 = 8;
const FILES_PER_PARTITION: u64 = 6;

/// An engine that gives up its turn before each call, so that a test can act between any two.
#[derive(Default)]
struct Yielding(MemoryEngine);

#[tessera_runtime::boxed]
impl Engine for Yielding {
    async fn get_many(&self, partition: Partition, keys: Vec<Bytes>) -> Answer<Vec<Option<Entry>>> {
        yield_now().await;
        self.0.get_many(partition, keys).await
    }

    async fn scan(
        &self,
        partition: Partition,
        range: Range<Bytes>,
        limit: usize,
    ) -> Answer<Vec<(Bytes, Entry)>> {
        yield_now().await;
        self.0.scan(partition, range, limit).await
    }

    async fn commit(&self, partition: Partition, change: Change) -> Answer<Verdict> {
        yield_now().await;
        self.0.commit(partition, change).await
    }
}

/// A store in which each file has a pack of its own, and every other file has been purged.
async fn half_purged() -> Result<Store> {
    let metadata = Metadata::new(Arc::new(Yielding::default()), PARTITIONS);
    let store = Store::new(metadata, Objects::in_memory(), tessera_store::Settings::default());
    for partition in 0..PARTITIONS {
        let repository = RepositoryId::new(Partition(partition), "ada");
        for number in 0..FILES_PER_PARTITION {
            let mut bytes = vec![0; 4_096];
            SmallRng::seed_from_u64(u64::from(partition) << 8 | number).fill_bytes(&mut bytes);
            let claim = DeclaredFile { size: bytes.len() as u64, sha256: None };
            let body = stream::iter([Ok::<_, Infallible>(Bytes::from(bytes))]);
            let (sha256, _) = store.write(repository, claim, WriteOptions::default(), body).await?;
            if number % 2 == 0 {
                store.purge(repository, &[sha256]).await?;
            }
        }
    }
    Ok(store)
}

fn collector(store: &Store, settings: Settings) -> Collector {
    Collector::new(store.clone(), Catalog::new(store.clone()), settings)
}

fn no_grace() -> Options {
    Options { grace: Duration::ZERO, ..Options::default() }
}

async fn spills(store: &Store) -> Result<Vec<tessera_objects::ObjectKey>> {
    Ok(store.objects().list(Cell(0), "marks/").map_ok(|(object, _)| object).try_collect().await?)
}

async fn assert_swept_exactly_the_garbage(store: &Store, report: &Report) -> Result<()> {
    let half = u64::from(PARTITIONS) * FILES_PER_PARTITION / 2;
    let check =
        collector(store, Settings::default()).check(Depth::Data, &Throttle::default()).await?;
    assert_eq!((report.swept_packs, check.packs, check.damage.count), (half, half, 0));
    assert_eq!(spills(store).await?, []);
    Ok(())
}

#[tokio::test]
async fn a_mark_that_outgrows_its_memory_spills() -> Result<()> {
    let store = half_purged().await?;
    let small = collector(&store, Settings { marked_packs: 5, ..Settings::default() });
    let report = small.collect(&no_grace(), &Throttle::default()).await?;
    assert_eq!(report.mark.spills, 4);
    assert_swept_exactly_the_garbage(&store, &report).await
}

#[tokio::test(start_paused = true)]
async fn a_lost_spill_stops_the_run() -> Result<()> {
    let store = half_purged().await?;
    let small = collector(&store, Settings { marked_packs: 5, ..Settings::default() });
    let (options, throttle) = (no_grace(), Throttle::default());
    let mut run = Box::pin(small.collect(&options, &throttle));
    while spills(&store).await?.is_empty() {
        assert!(futures::poll!(&mut run).is_pending(), "the run ended before it was seen to spill");
        yield_now().await;
    }
    for spill in spills(&store).await? {
        store.delete(vec![tessera_store::Garbage::Temporary(spill)]).await?;
    }
    assert!(matches!(run.await, Err(Error::MarksLost { .. })));
    assert_eq!(small.check(Depth::Structure, &throttle).await?.damage.count, 0);
    Ok(())
}

#[tokio::test]
async fn other_workers_take_stretches_of_a_long_mark() -> Result<()> {
    let store = half_purged().await?;
    let eager =
        collector(&store, Settings { mark_alone_for: Duration::ZERO, ..Settings::default() });
    let (options, throttle) = (no_grace(), Throttle::default());
    let mut run = Box::pin(eager.collect(&options, &throttle));
    let report = loop {
        if let std::task::Poll::Ready(report) = futures::poll!(&mut run) {
            break report?;
        }
        while collector(&store, Settings::default()).help(&throttle).await? {}
        yield_now().await;
    };
    assert!(report.mark.helped_stretches > 0, "{report:?}");
    assert_eq!(report.mark.references, u64::from(PARTITIONS) * FILES_PER_PARTITION / 2);
    assert_swept_exactly_the_garbage(&store, &report).await
}

/// Collects, while helpers take whatever is offered. Each of them dies after so many `turns`.
async fn collect_with_helpers(store: &Store, options: &Options, turns: usize) -> Result<Report> {
    let eager =
        collector(store, Settings { mark_alone_for: Duration::ZERO, ..Settings::default() });
    eager.set_workers(2);
    let (helper, throttle) = (collector(store, Settings::default()), Throttle::default());
    let mut run = Box::pin(eager.collect(options, &throttle));
    loop {
        if let std::task::Poll::Ready(report) = futures::poll!(&mut run) {
            return Ok(report?);
        }
        let mut help = Box::pin(helper.help(&throttle));
        for _ in 0..turns {
            if let std::task::Poll::Ready(outcome) = futures::poll!(&mut help) {
                outcome?;
                break;
            }
            yield_now().await;
        }
        yield_now().await;
    }
}

#[tokio::test]
async fn other_workers_take_stretches_of_every_step() -> Result<()> {
    let store = half_purged().await?;
    let name = format!("ab/{}-1", "ab".repeat(32));
    let stray = tessera_objects::ObjectKey { cell: Cell(0), name };
    store.objects().put(&stray, vec![0; 100].into()).await?;
    let report = collect_with_helpers(&store, &no_grace(), usize::MAX).await?;
    assert_eq!(
        (report.helped_stretches, report.strays),
        (12 * u64::from(PARTITIONS), 1),
        "{report:?}"
    );
    assert_swept_exactly_the_garbage(&store, &report).await
}

#[tokio::test]
async fn other_workers_clear_the_marks_of_packs_that_are_sound_again() -> Result<()> {
    let store = half_purged().await?;
    let records = || store.metadata().scan_table::<PackRecord>().try_collect::<Vec<_>>();
    for (key, record) in records().await? {
        let mut damaged = record.value;
        damaged.damaged = true;
        store.metadata().put(&key, &damaged).await?;
    }
    let report = collect_with_helpers(&store, &no_grace(), usize::MAX).await?;
    assert_eq!(report.helped_stretches, 13 * u64::from(PARTITIONS), "{report:?}");
    assert!(records().await?.iter().all(|(_, record)| !record.value.damaged));
    assert_swept_exactly_the_garbage(&store, &report).await
}

#[tokio::test(start_paused = true)]
async fn a_run_does_what_its_helpers_died_in() -> Result<()> {
    for turns in (4..40).step_by(3) {
        let store = half_purged().await?;
        let report = collect_with_helpers(&store, &no_grace(), turns).await?;
        let check =
            collector(&store, Settings::default()).check(Depth::Data, &Throttle::default()).await?;
        assert_eq!(
            (check.packs, check.damage.count),
            (u64::from(PARTITIONS) * FILES_PER_PARTITION / 2, 0),
            "{turns}: {report:?}"
        );
    }
    Ok(())
}

#[tokio::test]
async fn the_cap_holds_for_a_run_and_its_helpers_together() -> Result<()> {
    let (store, cap) = (half_purged().await?, 50_000);
    let options = Options { cap: DeletionCap::Bytes(cap), ..no_grace() };
    let report = collect_with_helpers(&store, &options, usize::MAX).await?;
    assert!(report.deleted_bytes <= cap && report.deleted_bytes > cap / 2, "{report:?}");
    assert!(report.held_back_bytes > 0, "{report:?}");
    let check = collector(&store, Settings::default())
        .check(Depth::Structure, &Throttle::default())
        .await?;
    assert_eq!(check.packs + report.swept_packs, u64::from(PARTITIONS) * FILES_PER_PARTITION);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_collection_keeps_to_its_rate() -> Result<()> {
    let store = half_purged().await?;
    let one_request_a_second = Throttle::new(Some(64 << 10));
    let report =
        collector(&store, Settings::default()).collect(&no_grace(), &one_request_a_second).await?;
    assert!(report.seconds >= report.swept_packs as f64 - 1.0, "{report:?}");
    assert_swept_exactly_the_garbage(&store, &report).await
}

#[tokio::test]
async fn a_check_names_more_files_than_a_partitions_record_holds() -> Result<()> {
    let objects = Objects::in_memory();
    let store = Store::new(Metadata::in_memory(1), objects.clone(), Default::default());
    let repository = RepositoryId::new(Partition(0), "ada");
    for number in 0..201 {
        let mut bytes = vec![0; 4_096];
        SmallRng::seed_from_u64(number).fill_bytes(&mut bytes);
        let claim = DeclaredFile { size: bytes.len() as u64, sha256: None };
        let body = stream::iter([Ok::<_, Infallible>(Bytes::from(bytes))]);
        store.write(repository, claim, WriteOptions::default(), body).await?;
    }
    for (object, _) in objects.list(Cell(0), "").try_collect::<Vec<_>>().await? {
        objects.delete(&object).await?;
    }
    let collector = collector(&store, Settings::default());
    let damage = collector.check(Depth::Structure, &Throttle::default()).await?.damage;
    assert_eq!((damage.count, damage.files.len()), (201, 201));
    assert_eq!(collector.known_damage().await?.count, 201);
    Ok(())
}
