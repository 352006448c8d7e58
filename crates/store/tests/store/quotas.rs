//! What a quota costs, and how nodes share one.

use std::convert::Infallible;
use std::future::pending;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use futures::{FutureExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tessera_chunking::Sha256;
use tessera_metadata::{Key, Record};
use tessera_runtime::Timestamp;
use tessera_store::{Error, Quota, Store, WriteOptions};
use tokio::time::{sleep, timeout};

use crate::fixture::{claim, cold, noise, records, repository, store, write, write_as};
use crate::lost_replies::LosesAReply;

/// Stores one more file of 1,000 bytes for Ada.
async fn add_file(store: &Store, seed: u64) -> Result<(), Error> {
    let file = Bytes::from(noise(seed, 1000));
    let body = stream::iter([Ok::<_, Infallible>(file.clone())]);
    store.write(repository("ada"), claim(&file), WriteOptions::default(), body).await.map(drop)
}

/// Whether she may.
async fn fits(store: &Store, seed: u64) -> bool {
    match add_file(store, seed).await {
        Err(Error::OverQuota { .. }) => false,
        stored => stored.map(|()| true).unwrap(),
    }
}

#[tokio::test]
async fn the_record_is_written_only_when_a_ten_thousandth_of_the_quota_has_been_stored() {
    let store = store();
    store.set_quota("ada", Some(10_000 * 25_000)).await.unwrap();
    for (seed, reported) in [0, 0, 30_000, 30_000].into_iter().enumerate() {
        write(&store, repository("ada"), &noise(seed as u64, 10_000)).await;
        assert_eq!(records::<Quota>(&store).await[0].used_bytes, reported);
    }
}

#[tokio::test]
async fn files_that_arrive_together_at_another_node_get_only_the_room_that_is_left() {
    let store = store();
    store.set_quota("ada", Some(45_000)).await.unwrap();
    write(&store, repository("ada"), &noise(0, 10_000)).await;
    let (other, files) = (cold(&store), Vec::from_iter((1..9).map(|seed| noise(seed, 10_000))));
    let writes = files.iter().map(|file| {
        write_as(&other, repository("ada"), claim(file), WriteOptions::default(), file)
    });
    let outcomes = futures::future::join_all(writes).await;
    let refused = outcomes.iter().filter(|it| matches!(it, Err(Error::OverQuota { .. })));
    assert_eq!(refused.count(), 5);
    assert_eq!(store.usage("ada").await.unwrap(), (Some(45_000), 40_000));
}

#[tokio::test(start_paused = true)]
async fn bytes_whose_report_keeps_losing_to_others_are_not_forgotten() {
    let (engine, store) = LosesAReply::store();
    store.set_quota("ada", Some(2500)).await.unwrap();
    engine.quotas_conflict.store(true, Ordering::Relaxed);
    assert!(fits(&store, 1).await && fits(&store, 2).await);
    sleep(Duration::from_secs(10)).await;
    // It would have been stored if they were forgotten. No count can be recorded either.
    assert!(matches!(add_file(&store, 3).await, Err(Error::Uncounted)));
    engine.quotas_conflict.store(false, Ordering::Relaxed);
    sleep(Duration::from_secs(10)).await;
    assert!(!fits(&cold(&store), 3).await);
}

#[tokio::test(start_paused = true)]
async fn a_file_counts_although_its_sender_left_while_its_root_was_made() {
    let (engine, store) = LosesAReply::store();
    store.set_quota("ada", Some(1500)).await.unwrap();
    *engine.meanwhile.lock() = Some(pending().boxed());
    assert!(timeout(Duration::from_secs(1), fits(&store, 1)).await.is_err());
    assert!(!fits(&store, 2).await);
}

#[tokio::test]
async fn a_file_that_is_sent_twice_at_once_needs_room_once() {
    let (store, repository, file) = (store(), repository("ada"), noise(1, 6000));
    store.set_quota("ada", Some(10_000)).await.unwrap();
    store.require_room(repository, &[(6000, None); 2]).await.unwrap();
    let after_its_twin = stream::once(async {
        write(&store, repository, &file).await;
        Ok::<_, Infallible>(Bytes::from(file.clone()))
    });
    store.write(repository, claim(&file), WriteOptions::default(), after_its_twin).await.unwrap();
}

#[tokio::test]
async fn a_count_under_a_wrong_clock_does_not_put_off_the_next() {
    /// The record as a node of any release writes it.
    #[derive(Serialize, Deserialize)]
    struct Stored(String, u64, u64, Timestamp, Timestamp);
    impl Record for Stored {
        const TABLE: &'static str = Quota::TABLE;
        const REPEATABLE: bool = true;
    }
    let (store, old, file) = (store(), repository("ada"), noise(0, 1000));
    write(&store, old, &file).await;
    store.set_quota("ada", Some(1500)).await.unwrap();
    let next_year = Timestamp::now() + Duration::from_hours(365 * 24);
    let key = Key::<Stored>::new(store.metadata().partition_of(old.account()));
    let (key, _) = store.metadata().scan_all(key).try_next().await.unwrap().unwrap();
    let counted = Stored("ada".into(), 1500, 1000, next_year, next_year);
    store.metadata().put(&key, &counted).await.unwrap();

    store.purge(old, &[Sha256::of(&file)]).await.unwrap();
    assert!(fits(&cold(&store), 1).await);
}

#[tokio::test(start_paused = true)]
async fn an_upload_whose_count_fails_waits_for_another_and_is_not_refused_freed_room() {
    let (engine, store) = LosesAReply::store();
    store.set_quota("ada", Some(1500)).await.unwrap();
    let (old, file) = (repository("ada"), noise(1, 1000));
    write(&store, old, &file).await;
    store.purge(old, &[Sha256::of(&file)]).await.unwrap();
    engine.scans_fail.store(true, Ordering::Relaxed);
    let recover = async {
        sleep(Duration::from_secs(30)).await;
        engine.scans_fail.store(false, Ordering::Relaxed);
    };
    let (room, ()) =
        tokio::join!(store.require_room(old, &[(1000, Some(Sha256([7; 32])))]), recover);
    room.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_purge_frees_room_at_once_although_the_last_count_was_held_up() {
    for stalls in [false, true] {
        let (engine, store) = LosesAReply::store();
        store.set_quota("ada", Some(1500)).await.unwrap();
        let (old, file) = (repository("ada"), noise(1, 1000));
        write(&store, old, &file).await;
        sleep(Duration::from_secs(10)).await;
        engine.scan_stalls.store(stalls, Ordering::Relaxed);
        assert!(!fits(&store, 2).await);
        store.purge(old, &[Sha256::of(&file)]).await.unwrap();
        sleep(Duration::from_secs(1)).await;
        assert!(fits(&store, 2).await, "refused after a stall of {stalls}");
    }
}

#[tokio::test(start_paused = true)]
async fn slow_reads_switch_no_quota_off_and_refuse_nobody_else() {
    let (engine, store) = LosesAReply::store();
    let (informed_earlier, uninformed) = (cold(&store), cold(&store));
    assert!(fits(&informed_earlier, 1).await);
    store.set_quota("ada", Some(1500)).await.unwrap();
    *engine.quota_read_takes.lock() = Duration::from_millis(1200);
    assert!(!fits(&uninformed, 2).await);
    uninformed.require_room(repository("bob"), &[(5000, None)]).await.unwrap();

    sleep(Duration::from_secs(10)).await;
    informed_earlier.learn_quota(repository("ada")).await;
    sleep(Duration::from_secs(1)).await;
    assert!(!fits(&informed_earlier, 2).await);
}
