//! Nothing is acknowledged on chunks that were not read back, and reading back holds no upload up.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::stream;
use tessera_chunking::Hash;
use tessera_metadata::{Metadata, Transaction};
use tessera_objects::{Cell, Layout, Objects, Owner};
use tessera_runtime::simulation::{self, Simulation};
use tessera_store::{
    CountedRoots, Origin, PackRecord, Pin, Pinned, Recount, RepositoryId, Root, Settings,
    StatedFile, Store, Upload, UploadId, VerifiedPrefix, WriteOptions,
};
use tokio::time::{Instant, timeout};

use crate::chunked::{chunks, stated, tree, upload};
use crate::damage::flip;
use crate::faulty::{Faulty, Harm, on_one_cell};
use crate::fixture::{
    MIB, assert_reads, claim, cold, edited, noise, read, records, repository, store, write,
    write_as,
};

/// Less than git-lfs waits for an answer.
const CLIENTS_PATIENCE: Duration = Duration::from_secs(25);

/// A node that writes to a sound cell and has read `file`, which lies in one that it can freeze.
async fn beside_an_old_cell(owner: RepositoryId, file: &[u8]) -> (Store, impl Fn() + use<>) {
    let (metadata, old) = (Metadata::in_memory(4), Arc::new(Faulty::default()));
    let objects = Objects::new(Owner::default(), vec![old.clone(), Arc::new(Faulty::default())]);
    let [before, after] = [0, 1].map(|cell| {
        let objects = objects.clone().writing_to(vec![Cell(cell)]).unwrap();
        Store::new(metadata.clone(), objects, inspecting())
    });
    let root = write(&before, owner, file).await;
    after.list_chunks(&root, 0..root.size).await.unwrap();
    (after, move || *old.each_get_takes.lock() = Duration::from_secs(86_400))
}

/// A paused clock would leap ahead whenever work is on another thread.
fn on_this_thread() -> Simulation {
    simulation::enter(0, None)
}

fn inspecting() -> Settings {
    Settings { inspect_reused: true, ..Settings::default() }
}

/// Sends all of a file as one pack.
async fn write_as_chunks(store: &Store, owner: RepositoryId, file: &[u8]) -> Root {
    let (upload, chunks) = (upload(owner, 1), chunks(file));
    let (pack, body) = (tree(&chunks).pack_hash(), [Ok::<_, Infallible>(chunks.clone())]);
    store.receive_pack(&upload, pack, stream::iter(body)).await.unwrap();
    store.accept(&upload, &[stated(pack, 0, &chunks)], async |_| false).await.unwrap().remove(0).1
}

/// A shard that names all but the first chunk of `file`, as they were offered.
async fn shard_of_offered(store: &Store, upload: &Upload, file: &[u8]) -> [StatedFile; 1] {
    let chunks = chunks(file);
    let offered = store.offer(upload, &Hash::of_chunk(&chunks[0]), async |_| false).await.unwrap();
    [stated(offered[0].hash, 1, &chunks[1..])]
}

#[tokio::test(start_paused = true)]
async fn reused_chunks_are_fetched_once_and_side_by_side_for_their_hash_and_their_inspection() {
    let (_thread, round_trip) = (on_this_thread(), Duration::from_millis(30));
    let (bucket, store) = on_one_cell(inspecting());
    let (owner, file) = (repository("a"), noise(1, 40 * MIB));
    write(&store, owner, &file).await;
    let chunks = chunks(&file);
    for (skipped, has_prefix) in [(1, false), (2, true)] {
        let node = store.reopen(Settings { cache_bytes: MIB as u64, ..inspecting() });
        let upload = Upload { id: UploadId::random(), ..upload(owner, 1) };
        let offered = shard_of_offered(&node, &upload, &file).await[0].terms[0].pack;
        let mut shard = [stated(offered, skipped as u32, &chunks[skipped..])];
        *bucket.each_get_takes.lock() = round_trip;
        bucket.sent_bytes.store(0, Relaxed);
        let began = Instant::now();
        if has_prefix {
            let stretch = stated(offered, skipped as u32, &chunks[skipped..chunks.len() / 2]);
            let prefix = VerifiedPrefix::extend(&node, &upload, &stretch, &[], async |_| false);
            shard[0].prefix = Some(prefix.await.unwrap());
        }
        let (sha256, root) = node.accept(&upload, &shard, async |_| false).await.unwrap().remove(0);
        assert_eq!(Some(sha256), claim(&chunks[skipped..].concat()).sha256);
        let (fetched, size) = (bucket.sent_bytes.load(Relaxed), root.size as usize);
        assert!((size..size + MIB / 4).contains(&fetched), "{fetched} of {size}");
        assert!(began.elapsed() <= 4 * round_trip, "{:?}", began.elapsed());
    }
}

#[tokio::test]
async fn chunks_that_an_earlier_attempt_has_hashed_are_still_read_back() {
    let (store, upload, file) = (store(), upload(repository("a"), 1), noise(1, 4 * MIB));
    write(&store, upload.repository, &file).await;
    let [sound] = shard_of_offered(&store, &upload, &file).await;
    // This leaves the finished hash on the node, and no root.
    let false_claim = [StatedFile { sha256: claim(b"other").sha256, ..sound.clone() }];
    store.accept(&upload, &false_claim, async |_| false).await.unwrap_err();
    flip(&store, &records::<PackRecord>(&store).await[0], &[2 * MIB]).await;
    let refusal = store.accept(&upload, &[sound], async |_| false).await.unwrap_err();
    assert!(refusal.to_string().contains("does not read back"), "{refusal}");
}

#[tokio::test(start_paused = true)]
async fn reads_of_a_frozen_cell_leave_room_for_those_of_another() {
    let (_thread, owner) = (on_this_thread(), repository("a"));
    let (stalled, sound) = (noise(1, 8 * MIB), noise(2, MIB));
    let (store, freeze) = beside_an_old_cell(owner, &stalled).await;
    let stalled_root = write(&store, owner, &stalled).await;
    let sound_root = write(&store, owner, &sound).await;
    let [read_memory_bytes, read_depth_bytes] = [2 * MIB as u64, MIB as u64];
    let node = store.reopen(Settings { read_memory_bytes, read_depth_bytes, ..inspecting() });
    read(&node, &stalled_root, 0..1).await.unwrap();
    freeze();
    timeout(CLIENTS_PATIENCE, read(&node, &stalled_root, 0..stalled_root.size)).await.unwrap_err();
    let answer = timeout(CLIENTS_PATIENCE, read(&node, &sound_root, 0..sound_root.size)).await;
    assert!(answer.expect("it waits for the other cell").unwrap() == sound);
}

#[tokio::test]
async fn a_new_pack_that_its_cell_did_not_keep_is_stored_again() {
    let harms: [Harm; 3] = [
        |_| None,
        |object| Some(object[..MIB].to_vec()),
        |object| Some(edited(&object, 3 * MIB..3 * MIB + 8, 2)),
    ];
    let (owner, file) = (repository("a"), noise(1, 4 * MIB));
    for (harm, is_whole) in harms.into_iter().flat_map(|harm| [(harm, true), (harm, false)]) {
        let (bucket, store) = on_one_cell(Settings::default());
        *bucket.next_put.lock() = Some(harm);
        let root = match is_whole {
            true => write(&store, owner, &file).await,
            false => write_as_chunks(&store, owner, &file).await,
        };
        assert_reads(&store, &root, &file).await;
    }
}

#[tokio::test]
async fn by_default_neither_an_upload_nor_an_import_inherits_unseen_damage() {
    let base = noise(1, 4 * MIB);
    for origin in [Origin::Import, Origin::User] {
        let (store, tuned) = (store(), edited(&base, 3 * MIB..4 * MIB, 2));
        write(&store, repository("ada"), &base).await;
        flip(&store, &records::<PackRecord>(&store).await[0], &[2 * MIB]).await;
        let options = WriteOptions { origin, ..WriteOptions::default() };
        let root = write_as(&store, repository("bob"), claim(&tuned), options, &tuned).await;
        assert_reads(&store, &root.unwrap(), &tuned).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_shard_that_is_sent_again_goes_on_reading_back_where_any_node_stopped() {
    let _threads = on_this_thread();
    let (bucket, store) = on_one_cell(Settings { pack_bytes: MIB as u64 / 4, ..inspecting() });
    let (upload, file) = (upload(repository("a"), 1), noise(1, 12 * MIB));
    write(&store, upload.repository, &file).await;
    let shard = shard_of_offered(&store, &upload, &file).await;
    // With this the file's SHA-256 is known, so that only the reading back is left.
    let earlier = Upload { id: UploadId::random(), ..upload };
    store.accept(&earlier, &shard, async |_| false).await.unwrap();

    *bucket.each_get_takes.lock() = Duration::from_millis(500);
    for attempt in 0.. {
        assert!(attempt < 12, "it never ends");
        let node = store.reopen(inspecting());
        let accept = node.accept(&upload, &shard, async |_| false);
        if let Ok(accepted) = timeout(Duration::from_secs(10), accept).await {
            assert!(accepted.is_ok() && attempt > 0);
            break;
        }
    }
    let is_of_packs = |pin: &Pin| matches!(pin.pinned, Pinned::Packs(_));
    let left = records::<Pin>(&store).await.into_iter().filter(is_of_packs);
    assert_eq!(left.count(), 2, "only the offer and the shard's stub stay");
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_is_asked_for_again_goes_on_reading_back_where_any_node_stopped() {
    let _threads = on_this_thread();
    let (bucket, store) = on_one_cell(Settings { pack_bytes: MIB as u64 / 4, ..inspecting() });
    let source = repository("a");
    write(&store, source, &noise(1, 12 * MIB)).await;

    *bucket.each_get_takes.lock() = Duration::from_millis(500);
    for attempt in 0.. {
        assert!(attempt < 12, "it never ends");
        let node = store.reopen(inspecting());
        let read = node.inspect_before_copying(source, repository("b"), node.all_roots(source));
        if let Ok(read) = timeout(Duration::from_secs(10), read).await {
            assert!(read.is_ok() && attempt > 0);
            break;
        }
    }
    assert!(records::<Pin>(&store).await.is_empty());
}

#[tokio::test(start_paused = true)]
async fn what_lies_in_a_silent_cell_is_stored_anew_without_a_long_wait() {
    let _threads = on_this_thread();
    let (owner, first) = (repository("a"), noise(1, 2 * MIB));
    let next = edited(&first, 0..MIB / 2, 2);
    for (file, is_whole, is_cached) in [
        (&next, true, true),
        (&next, true, false),
        (&first, true, true),
        (&first, true, false),
        (&first, false, false),
    ] {
        let (store, freeze) = beside_an_old_cell(owner, &first).await;
        let node = if is_cached { store } else { store.reopen(inspecting()) };
        freeze();
        let written = async {
            match is_whole {
                true => write(&node, owner, file).await,
                false => write_as_chunks(&node, owner, file).await,
            }
        };
        let root = timeout(CLIENTS_PATIENCE, written).await.expect("it waits for the cell");
        assert_reads(&node, &root, file).await;
    }
}

#[tokio::test(start_paused = true)]
async fn with_two_copies_an_upload_hardly_waits_for_a_cell_that_has_just_died() {
    let _threads = on_this_thread();
    let (owner, first) = (repository("a"), noise(1, 2 * MIB));
    let next = edited(&first, 0..MIB / 2, 2);
    for (was_copied, longest_s) in [(true, 1), (false, 6)] {
        let dying = Arc::new(Faulty::default());
        let both = Objects::new(Owner::default(), vec![dying.clone(), Arc::new(Faulty::default())]);
        let (metadata, only) = (Metadata::in_memory(4), both.clone().writing_to(vec![Cell(0)]));
        write(&Store::new(metadata.clone(), only.unwrap(), inspecting()), owner, &first).await;
        let mut layout = Layout { edition: 1, walk: 1, copies: 2, ..Layout::default() };
        both.adopt(layout.clone()).unwrap();
        let store = Store::new(metadata, both, inspecting());
        for record in records::<PackRecord>(&store).await.iter().filter(|_| was_copied) {
            store.mend(&tessera_store::Intent::pack_of(&record.object).unwrap()).await.unwrap();
        }
        // Its PUTs would still succeed.
        (layout.edition, layout.of_mut(Cell(0)).weight) = (2, 0);
        store.objects().adopt(layout).unwrap();
        *dying.down_until.lock() = Some(Instant::now() + Duration::from_secs(86_400));

        let node = store.reopen(inspecting());
        let began = Instant::now();
        let root = write(&node, owner, &next).await;
        assert!(began.elapsed().as_secs() < longest_s, "{:?}, {was_copied}", began.elapsed());
        assert_reads(&node, &root, &next).await;
        let packs = records::<PackRecord>(&node).await;
        let stored: u64 = packs.iter().map(|record| record.object_bytes).sum();
        assert_eq!(stored < 3 * MIB as u64, was_copied, "{stored}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_silent_cells_chunks_are_not_offered_and_a_shard_that_names_them_is_told_so() {
    let _threads = on_this_thread();
    let (upload, file) = (upload(repository("a"), 1), noise(1, 2 * MIB));
    let (store, freeze) = beside_an_old_cell(upload.repository, &file).await;
    let shard = shard_of_offered(&store, &upload, &file).await;
    freeze();
    for node in [cold(&store), store.clone()] {
        let offer = node.offer(&upload, &Hash([0; 32]), async |_| false);
        assert!(timeout(CLIENTS_PATIENCE, offer).await.unwrap().unwrap().is_empty());
    }
    for node in [cold(&store), store] {
        let accept = node.accept(&upload, &shard, async |_| false);
        let refusal = timeout(CLIENTS_PATIENCE, accept).await.unwrap().unwrap_err();
        assert!(refusal.to_string().contains("cell 0 does not answer"), "{refusal}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_shard_outwaits_a_restart_of_a_cell_that_takes_writes_but_not_its_death() {
    let _threads = on_this_thread();
    for (outage_s, is_outwaited) in [(50, true), (86_400, false)] {
        let (upload, file) = (upload(repository("a"), 1), noise(1, 2 * MIB));
        let (metadata, old) = (Metadata::in_memory(4), Arc::new(Faulty::default()));
        let both = Objects::new(Owner::default(), vec![old.clone(), Arc::new(Faulty::default())]);
        let first = both.clone().writing_to(vec![Cell(0)]).unwrap();
        write(&Store::new(metadata.clone(), first, inspecting()), upload.repository, &file).await;
        let store = Store::new(metadata, both, inspecting());
        let shard = shard_of_offered(&store, &upload, &file).await;
        *old.down_until.lock() = Some(Instant::now() + Duration::from_secs(outage_s));

        // Some clients hang up after two minutes, and are then never told to send those chunks.
        let accept = || store.accept(&upload, &shard, async |_| false);
        let first = timeout(Duration::from_secs(100), accept()).await.expect("it waits too long");
        let next = timeout(CLIENTS_PATIENCE, accept()).await.expect("the next waits as well");
        for outcome in [first, next] {
            assert_eq!(outcome.is_ok(), is_outwaited);
            assert!(outcome.err().is_none_or(|it| it.to_string().contains("does not answer")));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_upload_replaces_an_object_whose_reads_never_succeed() {
    let (_thread, file) = (on_this_thread(), noise(1, 2 * MIB));
    for uploader in [repository("a"), repository("b")] {
        let (bucket, store) = on_one_cell(inspecting());
        let first = write(&store, repository("a"), &file).await;
        *bucket.failing.lock() = Some(records::<PackRecord>(&store).await.remove(0).object.name);
        let node = store.reopen(inspecting());
        let second = write(&node, uploader, &file).await;
        assert_reads(&store, &first, &file).await;
        assert_reads(&store, &second, &file).await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_readings_of_several_windows_overlap() {
    let (_thread, owner, first) = (on_this_thread(), repository("a"), noise(1, 60 * MIB));
    let (bucket, store) = on_one_cell(inspecting());
    write(&store, owner, &first).await;
    let (next, began) = (edited(&first, 0..MIB, 2), Instant::now());
    *bucket.each_get_takes.lock() = Duration::from_secs(1);
    let root = write(&store, owner, &next).await;
    // There are eight windows, and the new pack is read back too.
    assert!(began.elapsed() <= Duration::from_secs(4), "{:?}", began.elapsed());
    assert_reads(&store, &root, &next).await;
}

#[tokio::test]
async fn damage_in_a_window_that_was_read_ahead_is_not_inherited() {
    let base = noise(1, 40 * MIB);
    for offset in [100, 11 * MIB, 39 * MIB] {
        let (store, tuned) = (store(), edited(&base, 0..MIB, 2));
        write(&store, repository("ada"), &base).await;
        flip(&store, &records::<PackRecord>(&store).await[0], &[offset]).await;
        assert_reads(&store, &write(&store, repository("ada"), &tuned).await, &tuned).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_commit_that_has_conflicted_does_not_read_the_earlier_file_again() {
    let _threads = on_this_thread();
    let (bucket, store) = on_one_cell(inspecting());
    let (owner, file) = (repository("a"), Bytes::from(noise(1, MIB)));
    let (roots, body) = (CountedRoots::new(&store, owner), [Ok::<_, Infallible>(file.clone())]);
    let pinned = roots.write(file.len() as u64, Vec::new(), stream::iter(body)).await.unwrap();
    // The same file gets a root in another pack, which has one more chunk.
    let (upload, own) = (upload(owner, 1), chunks(&file));
    let all = [own.clone(), chunks(b"more")].concat();
    let pack = tree(&all).pack_hash();
    store.receive_pack(&upload, pack, stream::iter([Ok::<_, Infallible>(all)])).await.unwrap();
    store.accept(&upload, &[stated(pack, 0, &own)], async |_| false).await.unwrap();

    let reading = Duration::from_millis(500);
    *bucket.each_get_takes.lock() = reading;
    let key = Recount { gained: 1, pinned: Some(&pinned), ..Recount::default() };
    let files = [(pinned.sha256(), key)].into();
    let mut outdated = Transaction::new(owner.partition());
    outdated.require(&Root::key(owner, &pinned.sha256()), None);
    let began = Instant::now();
    assert!(!roots.commit(outdated, &files).await.unwrap() && began.elapsed() >= reading);
    let began = Instant::now();
    assert!(roots.commit(Transaction::new(owner.partition()), &files).await.unwrap());
    assert!(began.elapsed() < reading);
}
