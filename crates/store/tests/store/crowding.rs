//! Uploads that share too little memory.

use std::convert::Infallible;
use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use tessera_chunking::{Hash, TreeHasher};
use tessera_runtime::{ErrorKind, random};
use tessera_store::{
    Grantee, PackRecord, Settings, StatedFile, Store, Upload, UploadId, WriteOptions,
};
use tokio::sync::oneshot;

use crate::chunked::{send, stated, tree};
use crate::fixture::{
    MIB, assert_reads, claim, counter, edited, noise, records, repository, store_with,
    unique_bytes, write, write_as,
};

fn store_with_mib(mib: u64) -> Store {
    store_with(Settings { upload_memory_bytes: mib << 20, ..Settings::default() })
}

/// A body that sends `first` and then nothing, and word that `first` has been taken.
fn stalling<T>(first: T) -> (impl Stream<Item = Result<T, Infallible>>, oneshot::Receiver<()>) {
    let (stalling, stalled) = oneshot::channel();
    let silence = async {
        stalling.send(()).unwrap();
        std::future::pending().await
    };
    (stream::iter([Ok(first)]).chain(stream::once(silence)), stalled)
}

fn chunks(seed: u64, mib: usize) -> (Hash, Vec<Bytes>) {
    let chunks: Vec<_> =
        noise(seed, mib * MIB).chunks(MIB / 16).map(Bytes::copy_from_slice).collect();
    let named = chunks.iter().map(|chunk| (Hash::of_chunk(chunk), chunk.len() as u64));
    (named.collect::<TreeHasher>().pack_hash(), chunks)
}

fn upload() -> Upload {
    Upload { repository: repository("a"), id: UploadId::random(), grantee: Grantee(random()) }
}

/// A node with memory to spare asks for more before it has packed what it has, unless its threads are simulated.
async fn stall_a_pack(store: &Store, upload: Upload, mib: usize) {
    let (store, (name, chunks)) = (store.clone(), chunks(1, mib));
    let (body, stalled) = stalling(chunks);
    tokio::spawn(async move { store.receive_pack(&upload, name, body).await });
    stalled.await.unwrap();
}

#[tokio::test]
async fn an_upload_passes_any_number_of_stalled_ones_and_still_fills_its_pack() {
    let (store, file) = (store_with_mib(16), Bytes::from(noise(1, 8 * MIB)));
    for number in 0..20 {
        let (store, claim) = (store.clone(), claim(&file));
        stall_a_pack(&store, upload(), 1).await;
        let (body, stalled) = stalling(file.slice(..2 * MIB + number));
        let repository = repository(&format!("slow-{number}"));
        tokio::spawn(
            async move { store.write(repository, claim, WriteOptions::default(), body).await },
        );
        stalled.await.unwrap();
    }
    let file = noise(2, 24 * MIB + 5);
    assert_reads(&store, &write(&store, repository("quick"), &file).await, &file).await;
    assert_eq!(records::<PackRecord>(&store).await.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_pack_that_gets_no_turn_fills_on_disk() {
    let _simulation = tessera_runtime::simulation::enter(0, None);
    let (store, upload) = (store_with_mib(1024), upload());
    for _ in 0..4 {
        stall_a_pack(&store, upload, 1).await;
    }
    assert_eq!(counter(&store, "spooled_bytes"), 0);
    let (name, chunks) = chunks(2, 2);
    store.receive_pack(&upload, name, stream::iter([Ok::<_, Infallible>(chunks)])).await.unwrap();
    assert_eq!(counter(&store, "spooled_bytes"), 2 * MIB);
}

#[tokio::test(start_paused = true)]
async fn a_slow_sender_gives_up_its_memory_only_on_a_crowded_node() {
    let _simulation = tessera_runtime::simulation::enter(0, None);
    let store = store_with_mib(64);
    let spooled_after_a_slow_pack = async |seed| {
        let (name, chunks) = chunks(seed, 1);
        let slowly = stream::iter(chunks).then(|chunk| async {
            tokio::time::sleep(Duration::from_secs(1)).await;
            Ok::<_, Infallible>(vec![chunk])
        });
        store.receive_pack(&upload(), name, slowly).await.unwrap();
        counter(&store, "spooled_bytes")
    };
    assert_eq!(spooled_after_a_slow_pack(2).await, 0);
    stall_a_pack(&store, upload(), 8).await;
    assert_eq!(spooled_after_a_slow_pack(3).await, MIB);
}

#[tokio::test]
async fn with_neither_memory_nor_disk_an_upload_is_told_to_try_again() {
    let spool_directory = "/no/such/directory".into();
    let store =
        store_with(Settings { upload_memory_bytes: 1, spool_directory, ..Settings::default() });
    let file = noise(1, MIB);
    let written = write_as(&store, repository("a"), claim(&file), WriteOptions::default(), &file);
    assert_eq!(written.await.unwrap_err().kind(), ErrorKind::Retry);
}

#[tokio::test]
async fn packs_on_disk_keep_to_their_quota_and_give_it_back() {
    // One account may have half of it.
    let upload_disk_bytes = 8 * MIB as u64;
    let store =
        store_with(Settings { upload_memory_bytes: 1, upload_disk_bytes, ..Settings::default() });
    let send = async |seed, mib| {
        let (name, chunks) = chunks(seed, mib);
        store.receive_pack(&upload(), name, stream::iter([Ok::<_, Infallible>(chunks)])).await
    };
    stall_a_pack(&store, upload(), 2).await;
    assert_eq!(send(2, 3).await.unwrap_err().kind(), ErrorKind::Retry);
    send(3, 2).await.unwrap();
    send(4, 2).await.unwrap();

    stall_a_pack(&store, upload(), 2).await;
    assert_eq!(send(5, 1).await.unwrap_err().kind(), ErrorKind::Retry);
    let (other, (name, chunks)) =
        (Upload { repository: repository("b"), ..upload() }, chunks(6, 1));
    store.receive_pack(&other, name, stream::iter([Ok::<_, Infallible>(chunks)])).await.unwrap();
}

/// Each test has a process of its own.
fn resident_bytes() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).unwrap();
    line.trim().trim_end_matches(" kB").parse::<usize>().unwrap() << 10
}

#[tokio::test(start_paused = true)]
async fn stalled_uploads_remember_only_their_accounts_share_of_chunks() {
    let _simulation = tessera_runtime::simulation::enter(0, None);
    let (store, upload) = (store_with_mib(16), upload());
    // One chunk of each of many full packs.
    let (mut firsts, mut terms) = (Vec::new(), Vec::new());
    for numbers in Vec::from_iter(0..24 * 8192u32).chunks(8192) {
        let chunks = Vec::from_iter(numbers.iter().map(|it| it.to_le_bytes().to_vec().into()));
        let pack = tree(&chunks).pack_hash();
        send(&store, &upload, pack, &chunks).await.unwrap();
        terms.extend(stated(pack, 0, &chunks[..1]).terms);
        firsts.push(chunks[0].clone());
    }
    let file = StatedFile { terms, ..stated(Hash([0; 32]), 0, &firsts) };
    let like = vec![store.accept(&upload, &[file], async |_| false).await.unwrap()[0].0];

    let (file, before) = (Bytes::from(noise(1, MIB)), resident_bytes());
    for _ in 0..40 {
        let options = WriteOptions { like: like.clone(), ..WriteOptions::default() };
        let (store, claim, (body, stalled)) =
            (store.clone(), claim(&file), stalling(file.slice(..1)));
        tokio::spawn(async move { store.write(upload.repository, claim, options, body).await });
        stalled.await.unwrap();
    }
    // The paused clock moves only once each has learned all that it can.
    tokio::time::sleep(Duration::from_millis(1)).await;
    let grown_mib = resident_bytes().saturating_sub(before) / MIB;
    assert!(grown_mib < 160, "they hold {grown_mib} MiB");

    // The account can still store a file that repeats itself, and another still deduplicates.
    let repetitive = noise(2, MIB).repeat(20);
    assert_reads(&store, &write(&store, upload.repository, &repetitive).await, &repetitive).await;
    let (other, file) = (repository("b"), noise(3, 8 * MIB));
    write(&store, other, &file).await;
    let before = unique_bytes(&store).await;
    write(&store, other, &edited(&file, 0..1, 4)).await;
    assert!(unique_bytes(&store).await - before < MIB);
}
