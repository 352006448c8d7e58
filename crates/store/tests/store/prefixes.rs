//! The start of a file that is hashed and read back before its shard comes.

use bytes::Bytes;
use tessera_chunking::{Hash, Prefix, Sha256};
use tessera_store::{Error, PackRecord, StatedFile, Store, Upload, UploadId, VerifiedPrefix};

use crate::chunked::{chunks, send, stated, tree, upload};
use crate::damage::flip;
use crate::fixture::{MIB, assert_reads, cold, noise, records, repository, store, write};

/// Sends 4 MiB as one pack, and returns its name and its chunks.
async fn sent(store: &Store, upload: &Upload) -> (Hash, Vec<Bytes>) {
    let chunks = chunks(&noise(1, 4 * MIB));
    let pack = tree(&chunks).pack_hash();
    send(store, upload, pack, &chunks).await.unwrap();
    (pack, chunks)
}

/// Each call goes to another node.
async fn extend(
    store: &Store,
    upload: &Upload,
    stretch: StatedFile,
) -> Result<VerifiedPrefix, Error> {
    VerifiedPrefix::extend(&cold(store), upload, &stretch, &[], async |_| false).await
}

/// Returns how much the node read to find the file's SHA-256, which it checks.
async fn accept(store: &Store, upload: &Upload, file: StatedFile, bytes: &[u8]) -> usize {
    let (node, files) = (cold(store), [StatedFile { sha256: None, ..file }]);
    let (sha256, root) = node.accept(upload, &files, async |_| false).await.unwrap().remove(0);
    let read = node.read_bytes() as usize;
    assert_eq!(sha256, Sha256::of(bytes));
    assert_reads(store, &root, bytes).await;
    read
}

#[tokio::test]
async fn a_shard_has_only_what_follows_its_prefix_hashed() {
    let (store, upload) = (store(), upload(repository("a"), 1));
    let (pack, chunks) = sent(&store, &upload).await;
    let mut prefix = None;
    for range in [0..10, 10..30] {
        let stretch = StatedFile { prefix, ..stated(pack, range.start as u32, &chunks[range]) };
        prefix = Some(extend(&store, &upload, stretch).await.unwrap());
    }
    let file = StatedFile { prefix, ..stated(pack, 0, &chunks) };
    assert_eq!(accept(&store, &upload, file, &chunks.concat()).await, chunks[30..].concat().len());
}

#[tokio::test]
async fn a_false_state_of_the_hash_only_has_its_part_hashed_again() {
    // Where the state is said to be, what it is really the hash of, and how much is read twice.
    for (claimed_at, hashed, repeated_bytes) in [
        (2 * MIB + 5, 0..2 * MIB + 5, 0),
        (2 * MIB, 1..2 * MIB + 1, MIB),
        (7 * MIB / 2, 0..MIB, MIB / 2),
        (0, 0..MIB, 0),
        (4 * MIB, 0..MIB, 0),
    ] {
        let (store, upload) = (store(), upload(repository("a"), 1));
        let (pack, chunks) = sent(&store, &upload).await;
        let (bytes, file) = (Bytes::from(chunks.concat()), stated(pack, 0, &chunks));
        let states =
            [(3 * MIB, 0..3 * MIB), (claimed_at, hashed), (MIB, 0..MIB)].map(|(at, range)| {
                let state = Prefix::default().extend(vec![bytes.slice(range)]).after().state();
                Prefix::from_state(at as u64, &state).unwrap()
            });
        let node = cold(&store);
        let prefix = VerifiedPrefix::extend(&node, &upload, &file, &states, async |_| false).await;
        assert_eq!(node.read_bytes() as usize, bytes.len() + repeated_bytes);
        let file = StatedFile { prefix: Some(prefix.unwrap()), ..file };
        assert_eq!(accept(&store, &upload, file, &bytes).await, 0);
    }
}

#[tokio::test]
async fn a_stretch_may_be_too_fragmented_for_an_inline_manifest() {
    let (store, upload) = (store(), upload(repository("a"), 1));
    let chunks = Vec::from_iter((0..1000).map(|seed| Bytes::from(noise(seed, 100))));
    let pack = tree(&chunks).pack_hash();
    send(&store, &upload, pack, &chunks).await.unwrap();
    let reversed = Vec::from_iter(chunks.iter().rev().cloned());
    let terms = (0..1000).rev().flat_map(|at| stated(pack, at as u32, &chunks[at..=at]).terms);
    let file = StatedFile { terms: terms.collect(), ..stated(pack, 0, &reversed) };
    let prefix = Some(extend(&store, &upload, file.clone()).await.unwrap());
    assert_eq!(accept(&store, &upload, StatedFile { prefix, ..file }, &reversed.concat()).await, 0);
}

#[tokio::test]
async fn a_prefix_of_other_chunks_or_of_another_upload_is_not_used() {
    for (ahead, file, is_same_upload) in
        [(1..9, 0..20, true), (0..21, 0..20, true), (0..9, 0..20, false)]
    {
        let (store, upload) = (store(), upload(repository("a"), 1));
        let (pack, chunks) = sent(&store, &upload).await;
        let other =
            Upload { id: if is_same_upload { upload.id } else { UploadId::random() }, ..upload };
        let stretch = stated(pack, ahead.start as u32, &chunks[ahead]);
        let prefix = Some(extend(&store, &other, stretch).await.unwrap());
        let (bytes, file) = (chunks[file.clone()].concat(), stated(pack, 0, &chunks[file]));
        assert_eq!(
            accept(&store, &upload, StatedFile { prefix, ..file }, &bytes).await,
            bytes.len()
        );
    }
}

#[tokio::test]
async fn a_stranger_gets_no_prefix_of_chunks_that_it_did_not_send() {
    let (store, sender) = (store(), upload(repository("a"), 1));
    let (pack, chunks) = sent(&store, &sender).await;
    let refusal = extend(&store, &upload(repository("b"), 2), stated(pack, 0, &chunks)).await;
    assert!(matches!(refusal, Err(Error::NotGranted { .. })));
}

#[tokio::test]
async fn damage_behind_a_warm_cache_is_found_within_a_prefix_and_after_it() {
    for (damaged_at, is_within) in [(MIB / 2, true), (7 * MIB / 2, false)] {
        let (store, upload, file) = (store(), upload(repository("a"), 1), noise(1, 4 * MIB));
        let (root, chunks) = (write(&store, upload.repository, &file).await, chunks(&file));
        crate::fixture::read(&store, &root, 0..root.size).await.unwrap();
        let first = Hash::of_chunk(&chunks[0]);
        let offered = store.offer(&upload, &first, async |_| false).await.unwrap()[0].hash;
        flip(&store, &records::<PackRecord>(&store).await[0], &[damaged_at]).await;

        let stretch = stated(offered, 1, &chunks[1..chunks.len() / 2]);
        let prefix = VerifiedPrefix::extend(&store, &upload, &stretch, &[], async |_| false).await;
        assert_eq!(prefix.is_err(), is_within);
        let files = [StatedFile { prefix: prefix.ok(), ..stated(offered, 1, &chunks[1..]) }];
        let refusal = store.accept(&upload, &files, async |_| false).await;
        assert!(matches!(refusal, Err(Error::Damaged { .. } | Error::Gone { .. })));
    }
}
