//! When a file that is stored in two cells gets its root. No node makes copies afterwards here.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use tessera_metadata::Metadata;
use tessera_objects::{Layout, Objects, Owner};
use tessera_runtime::headway::Headway;
use tessera_runtime::simulation;
use tessera_store::{Origin, PackRecord, Settings, Store, Wanted, WriteOptions};
use tokio::sync::Semaphore;
use tokio::time::Instant;

use crate::faulty::Faulty;
use crate::fixture::{MIB, claim, noise, records, repository, write_as};

const HOUR: Duration = Duration::from_hours(1);

/// How many copies each pack has when the write returns, and how many seconds that took, if the second of two
/// cells takes so long for a write and for a read.
async fn copies_after_a_write(origin: Origin, put: Duration, get: Duration) -> (Vec<usize>, u64) {
    // Otherwise the paused clock would run on while another thread computes.
    let _simulation = simulation::enter(1, None);
    let slow = Faulty::default();
    (*slow.each_put_takes.lock(), *slow.each_get_takes.lock()) = (put, get);
    let objects = Objects::new(Owner::default(), vec![Arc::new(Faulty::default()), Arc::new(slow)]);
    objects.adopt(Layout { edition: 1, copies: 2, ..Layout::default() }).unwrap();
    let settings = Settings { pack_bytes: 2 * MIB as u64, ..Settings::default() };
    let (store, file) = (Store::new(Metadata::in_memory(4), objects, settings), noise(1, 3 * MIB));
    let (options, began) = (WriteOptions { origin, ..WriteOptions::default() }, Instant::now());
    write_as(&store, repository("a"), claim(&file), options, &file).await.unwrap();
    let packs = records::<PackRecord>(&store).await;
    let short = packs.iter().filter(|it| !it.has_spare_copy()).count();
    assert_eq!(records::<Wanted>(&store).await.len(), short);
    (packs.iter().map(|it| it.copies().count()).collect(), began.elapsed().as_secs())
}

#[tokio::test(start_paused = true)]
async fn a_file_has_both_copies_before_its_root_even_if_one_cell_is_slow() {
    for origin in [Origin::User, Origin::Import] {
        for put in [0, 6].map(Duration::from_secs) {
            assert_eq!(copies_after_a_write(origin, put, Duration::ZERO).await.0, [2, 2]);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_goes_on_with_one_copy_if_the_other_cell_hangs() {
    for origin in [Origin::User, Origin::Import] {
        for (get, most_seconds) in [(HOUR, 12), (Duration::ZERO, 25)] {
            let (copies, seconds) = copies_after_a_write(origin, HOUR, get).await;
            assert!(copies == [1, 1] && seconds <= most_seconds, "{copies:?} in {seconds} s");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn every_file_of_a_burst_has_both_copies_while_the_slower_cell_gets_further() {
    let _simulation = simulation::enter(1, None);
    // The writes queue, or else all end late together.
    for (at_once, seconds, bytes) in [(1, 3, MIB / 2), (12, 15, MIB)] {
        let slow = Faulty::default();
        *slow.queue.lock() = Some(Semaphore::new(at_once).into());
        *slow.each_put_takes.lock() = Duration::from_secs(seconds);
        let objects =
            Objects::new(Owner::default(), vec![Arc::new(Faulty::default()), Arc::new(slow)]);
        objects.adopt(Layout { edition: 1, copies: 2, ..Layout::default() }).unwrap();
        let store = Store::new(Metadata::in_memory(4), objects, Settings::default());
        let write = async |seed| {
            let (file, options) = (noise(seed, bytes), WriteOptions::default());
            write_as(&store, repository("a"), claim(&file), options, &file).await.unwrap();
        };
        join_all((0..12).map(write)).await;
        let packs = records::<PackRecord>(&store).await;
        assert_eq!(Vec::from_iter(packs.iter().map(|it| it.copies().count())), [2; 12]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_file_has_both_copies_while_other_nodes_take_most_of_the_link() {
    let _simulation = simulation::enter(1, None);
    let slow = Faulty::default();
    *slow.each_kib_put_takes.lock() = Duration::from_millis(20);
    let objects = Objects::new(Owner::default(), vec![Arc::new(Faulty::default()), Arc::new(slow)]);
    objects.adopt(Layout { edition: 1, copies: 2, ..Layout::default() }).unwrap();
    let store = Store::new(Metadata::in_memory(4), objects, Settings::default());
    let file = noise(1, 2 * MIB);
    write_as(&store, repository("a"), claim(&file), WriteOptions::default(), &file).await.unwrap();
    let packs = records::<PackRecord>(&store).await;
    assert_eq!(Vec::from_iter(packs.iter().map(|it| it.copies().count())), [2]);
}

#[tokio::test(start_paused = true)]
async fn a_slow_cell_gets_its_copies_as_soon_as_an_outage_is_over() {
    let _simulation = simulation::enter(1, None);
    let slow = Arc::new(Faulty::default());
    let objects = Objects::new(Owner::default(), vec![Arc::new(Faulty::default()), slow.clone()]);
    objects.adopt(Layout { edition: 1, copies: 2, ..Layout::default() }).unwrap();
    let store = Store::new(Metadata::in_memory(4), objects, Settings::default());
    for (seed, put, get) in [(1, HOUR, HOUR), (2, Duration::from_secs(6), Duration::ZERO)] {
        (*slow.each_put_takes.lock(), *slow.each_get_takes.lock()) = (put, get);
        let (file, options) = (noise(seed, MIB), WriteOptions::default());
        write_as(&store, repository("a"), claim(&file), options, &file).await.unwrap();
    }
    let packs = records::<PackRecord>(&store).await;
    assert_eq!(packs.iter().map(|it| it.copies().count()).sum::<usize>(), 1 + 2);
}

#[tokio::test(start_paused = true)]
async fn only_the_first_upload_waits_long_for_a_cell_that_holds_writes() {
    let _simulation = simulation::enter(1, None);
    let slow = Arc::new(Faulty::default());
    let objects = Objects::new(Owner::default(), vec![Arc::new(Faulty::default()), slow.clone()]);
    objects.adopt(Layout { edition: 1, copies: 2, ..Layout::default() }).unwrap();
    let store = Store::new(Metadata::in_memory(4), objects, Settings::default());
    // Returns how long it took, and how long before its end it last got further.
    let write = async |seed| {
        let (file, headway, began) = (noise(seed, 12 * MIB), Headway::default(), Instant::now());
        let body = file.chunks(MIB).map(|it| Ok::<_, Infallible>(Bytes::copy_from_slice(it)));
        let body = futures::stream::iter(Vec::from_iter(body));
        let write = store.write(repository("a"), claim(&file), WriteOptions::default(), body);
        headway.watch(write).await.unwrap();
        (began.elapsed().as_secs(), headway.last().unwrap().elapsed().as_secs())
    };
    *slow.each_put_takes.lock() = HOUR;
    let (first, second) = (write(1).await, write(2).await);
    assert!(first.0 >= 19 && first.1 < 10 && second.0 <= 4, "{first:?} {second:?}");

    *slow.each_put_takes.lock() = Duration::ZERO;
    *slow.each_kib_put_takes.lock() = Duration::from_millis(1);
    write(3).await;
    let packs = records::<PackRecord>(&store).await;
    assert_eq!(packs.iter().map(|it| it.copies().count()).sum::<usize>(), 1 + 1 + 2);
}
