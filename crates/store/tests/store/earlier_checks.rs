//! An upload relies on a check that it made earlier only for what that check found, and only while
//! the pin that came before it stands.

use std::convert::Infallible;
use std::time::Duration;

use bytes::Bytes;
use futures::{FutureExt, StreamExt, stream};
use tessera_chunking::{Hash, Sha256};
use tessera_formats::ChunkSet;
use tessera_metadata::{Key, Transaction};
use tessera_store::{
    Error, Intent, PackRecord, Pin, RepositoryId, Root, Settings, Store, WriteOptions,
};

use crate::chunked::{chunks, stated, upload};
use crate::faulty::on_one_cell;
use crate::fixture::{
    MIB, assert_reads, claim, edited, noise, records, repository, store_with, write,
};
use crate::lost_replies::LosesAReply;

/// A read-back could notice what these tests do to a pack, and hide a fault of the checks.
fn settings() -> Settings {
    Settings { inspect_reused: false, ..Settings::default() }
}

/// Changes the record of the store's only pack, or with `None` removes it.
async fn change_pack(store: &Store, change: impl FnOnce(PackRecord) -> Option<PackRecord>) {
    let record = records::<PackRecord>(store).await.remove(0);
    let key = PackRecord::key(store.metadata(), &Intent::pack_of(&record.object).unwrap());
    let mut transaction = Transaction::new(key.partition());
    match change(record) {
        Some(record) => transaction.put(&key, &record),
        None => transaction.delete(&key),
    }
    assert!(store.metadata().commit(transaction).await.unwrap().is_committed());
}

fn condemning(chunks: ChunkSet, mut record: PackRecord) -> PackRecord {
    record.condemned = chunks;
    record
}

async fn drop_pins(store: &Store, repository: RepositoryId) {
    store.metadata().delete_all::<Pin>(Key::new(repository.partition())).await.unwrap();
}

/// Writes the next version of `first`, and runs `meanwhile` once that write has checked its pack.
async fn write_next(
    (store, owner): (&Store, RepositoryId),
    first: &[u8],
    meanwhile: impl Future<Output = ()> + Send,
) -> (Vec<u8>, Result<Root, Error>) {
    write(store, owner, first).await;
    let next = edited(first, MIB..2 * MIB, 2);
    let options = WriteOptions { like: vec![Sha256::of(first)], ..WriteOptions::default() };
    // The clock is paused, and moves only once the write has nothing left to do but wait for its body.
    let meanwhile = tokio::time::sleep(Duration::from_millis(1)).then(|()| meanwhile);
    let body = stream::once(meanwhile).map(|()| Ok::<_, Infallible>(Bytes::from(next.clone())));
    let written = store.write(owner, claim(&next), options, body).await;
    (next, written.map(|(_, root)| root))
}

#[tokio::test(start_paused = true)]
async fn a_write_whose_pin_has_gone_succeeds_only_if_its_chunks_have_not() {
    for is_swept in [false, true] {
        let (store, owner) = (store_with(settings()), repository("a"));
        let collect = async {
            assert_eq!(records::<Pin>(&store).await.len(), 1);
            drop_pins(&store, owner).await;
            change_pack(&store, |record| {
                (!is_swept).then(|| condemning(record.all_chunks(), record))
            })
            .await;
        };
        let (next, written) = write_next((&store, owner), &noise(1, 4 * MIB), collect).await;
        match written {
            Err(error) => assert!(is_swept && matches!(error, Error::Gone { .. }), "{error}"),
            Ok(root) => {
                assert_reads(&store, &root, &next).await;
                let packs = records::<PackRecord>(&store).await;
                assert!(packs.iter().all(|pack| !pack.condemned.contains(0)), "it was not rescued");
            }
        }
        assert!(records::<Pin>(&store).await.is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_that_has_lost_one_pin_keeps_the_other_until_it_has_pinned_again() {
    let ((engine, store), owner) = (LosesAReply::store(), repository("a"));
    let store = store.reopen(settings());
    let end_the_first_pin = async {
        drop_pins(&store, owner).await;
        engine.pin_counts.lock().clear();
    };
    write_next((&store, owner), &noise(1, 4 * MIB), end_the_first_pin).await.1.unwrap();
    let counts = engine.pin_counts.lock();
    let before_the_root = &counts[..counts.iter().rposition(|pins| *pins > 0).unwrap()];
    assert!(!before_the_root.is_empty() && !before_the_root.contains(&0), "{counts:?}");
}

#[tokio::test(start_paused = true)]
async fn a_long_write_notices_damage_that_was_found_after_its_check() {
    let (store, owner) = (store_with(settings()), repository("a"));
    let find_damage = async {
        change_pack(&store, |record| Some(crate::fixture::with_damage(record, true))).await;
        tokio::time::sleep(Duration::from_secs(11)).await;
    };
    let (_, written) = write_next((&store, owner), &noise(1, 4 * MIB), find_damage).await;
    assert!(matches!(written, Err(Error::Gone { .. })));
}

#[tokio::test(start_paused = true)]
async fn a_quick_write_notices_damage_that_was_found_after_its_check() {
    let (store, owner) = (store_with(settings()), repository("a"));
    let find_damage = change_pack(&store, |record| Some(crate::fixture::with_damage(record, true)));
    let (_, written) = write_next((&store, owner), &noise(1, 4 * MIB), find_damage).await;
    assert!(matches!(written, Err(Error::Gone { .. })));
}

#[tokio::test(start_paused = true)]
async fn a_write_notices_damage_that_was_found_while_its_last_pack_was_written() {
    let ((bucket, store), owner) = (on_one_cell(settings()), repository("a"));
    let slow_down_and_find_damage = async {
        *bucket.each_put_takes.lock() = Duration::from_secs(2);
        let store = store.clone();
        tokio::spawn(async move {
            tokio::time::sleep(Duration::from_secs(1)).await;
            change_pack(&store, |record| Some(crate::fixture::with_damage(record, true))).await;
        });
    };
    let (_, written) =
        write_next((&store, owner), &noise(1, 4 * MIB), slow_down_and_find_damage).await;
    assert!(matches!(written, Err(Error::Gone { .. })));
}

#[tokio::test]
async fn a_shard_that_names_a_chunk_which_its_offer_left_out_rescues_it() {
    let (store, owner, file) = (store_with(settings()), repository("a"), noise(1, 2 * MIB));
    write(&store, owner, &file).await;
    let condemned = ChunkSet::from_iter([3]);
    change_pack(&store, |record| Some(condemning(condemned, record))).await;

    let (upload, chunks) = (upload(owner, 1), chunks(&file));
    let offered = store.offer(&upload, &Hash::of_chunk(&chunks[0]), async |_| false).await.unwrap();
    assert_eq!(offered[0].chunks.len(), 3);
    let shard = [stated(offered[0].hash, 1, &chunks[1..])];
    store.accept(&upload, &shard, async |_| false).await.unwrap();
    assert!(records::<PackRecord>(&store).await[0].condemned.is_empty());
}
