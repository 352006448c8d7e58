//! Files that arrive in parts, which end anywhere in the chunks of their predecessors.

use std::convert::Infallible;

use bytes::Bytes;
use futures::stream;
use proptest::collection::vec;
use proptest::prelude::*;
use tessera_chunking::{Chunker, Sha256};
use tessera_metadata::Transaction;
use tessera_store::{CountedRoots, Parts, Recount, RepositoryId, Store, UploadId};

use crate::fixture::{MIB, assert_reads, noise, repository, store, unique_bytes, write};

/// Gives a file its root by way of parts, and checks its hash and its bytes.
pub(crate) async fn write_in_parts(
    store: &Store,
    repository: RepositoryId,
    file: &[u8],
    (part_bytes, is_reversed): (usize, bool),
) {
    let (parts, empty) = (
        Parts::new(store, repository, UploadId::random()),
        Transaction::new(repository.partition()),
    );
    let mut opening = empty.clone();
    parts.open_in(&mut opening);
    assert!(store.metadata().commit(opening).await.unwrap().is_committed());
    let mut bodies = Vec::from_iter((1..).zip(file.chunks(part_bytes)));
    if is_reversed {
        bodies.reverse();
    }
    for (number, bytes) in bodies {
        let body = stream::iter([Ok::<_, Infallible>(Bytes::copy_from_slice(bytes))]);
        parts.write((number, bytes.len() as u64), None, body, Vec::new).await.unwrap();
    }
    let all =
        parts.choose::<tessera_store::Error>(|all| Ok(all.iter().map(|it| it.number).collect()));
    let joined = parts.join(parts.hash(all.await.unwrap()).await.unwrap()).await.unwrap();
    assert_eq!(joined.sha256(), Sha256::of(file));

    let counts =
        [(joined.sha256(), Recount { gained: 1, pinned: Some(&joined), ..Recount::default() })];
    assert!(CountedRoots::new(store, repository).commit(empty, &counts.into()).await.unwrap());
    assert_reads(store, &store.root(repository, &joined.sha256()).await.unwrap().unwrap(), file)
        .await;
}

#[tokio::test]
async fn the_ends_of_parts_cost_nothing_where_a_predecessor_has_the_bytes() {
    // A last part of only a few chunks may hold no known one, and is then stored anew.
    let base = noise(1, 21 * MIB + 700_000);
    for base_is_whole in [true, false] {
        let (store, whole, repository) = (store(), store(), repository("ada"));
        write(&whole, repository, &base).await;
        match base_is_whole {
            true => drop(write(&store, repository, &base).await),
            false => write_in_parts(&store, repository, &base, (MIB, false)).await,
        }
        // The longer parts take more than one window.
        for (header, part_bytes) in [(noise(2, 300_000), MIB), (noise(3, 7), 10 * MIB)] {
            let shifted = [&header[..], &base].concat();
            write(&whole, repository, &shifted).await;
            write_in_parts(&store, repository, &shifted, (part_bytes, false)).await;
            let (ours, least) = (unique_bytes(&store).await, unique_bytes(&whole).await);
            // Twenty chunks that were cut in two would come to 2 MB.
            assert!(
                ours < least + (256 << 10),
                "{ours} against {least}: {base_is_whole}, {part_bytes}"
            );
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn parts_join_into_exactly_their_bytes_wherever_edits_fall(
        versions in vec((vec((0..3 * MIB, 0..40_000usize, 0..40_000usize), 0..6), 150_000..MIB, any::<bool>()), 3),
    ) {
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let (store, repository) = (store(), repository("ada"));
            let mut file = [noise(1, 2 * MIB), vec![0; 600_000], noise(1, MIB)].concat();
            for (edits, part_bytes, is_reversed) in versions {
                for (at, removed, added) in edits {
                    file.splice(at..at + removed, noise(at as u64, added));
                }
                // One side of this seam still matches the predecessor's chunk, and the other does not.
                file[2 * part_bytes - usize::from(is_reversed)] ^= 1;
                write_in_parts(&store, repository, &file, (part_bytes, is_reversed)).await;
            }
        });
    }
}

/// Makes a root of `file` as the Hub's uploads in parts do, and compares it with the one that it gets whole.
async fn assert_is_cut_as_if_whole(parted: &Store, file: &[u8], part_bytes: usize) {
    let repository = repository("ada");
    let parts = Parts::new(parted, repository, UploadId::random()).cut_as_if_whole();
    parts.open().await.unwrap();
    for (number, bytes) in (1..).zip(file.chunks(part_bytes)) {
        let body = stream::iter([Ok::<_, Infallible>(Bytes::copy_from_slice(bytes))]);
        parts.write((number, bytes.len() as u64), None, body, Vec::new).await.unwrap();
    }
    let all =
        parts.choose::<tessera_store::Error>(|all| Ok(all.iter().map(|it| it.number).collect()));
    let hashed = parts.hash(all.await.unwrap()).await.unwrap();
    let root = parts.make_root(hashed, crate::fixture::claim(file)).await.unwrap();
    let whole = write(&store(), repository, file).await;
    assert_eq!(root.file_hash, whole.file_hash, "{} bytes in parts of {part_bytes}", file.len());
    assert_reads(parted, &root, file).await;
}

#[tokio::test]
async fn a_file_that_gets_its_root_from_parts_is_cut_as_if_it_had_come_whole() {
    let base = noise(1, 3 * MIB + 5);
    // Zeros have no boundary of their own, so cutting stays out of step for as long as they last.
    let zeros = [noise(2, 100_001), vec![0; 2 * MIB], noise(3, MIB)].concat();
    let shifted = [&noise(4, 777), &base[..]].concat();
    for part_bytes in [MIB, 40_000] {
        let store = store();
        for file in [&base, &zeros, &shifted] {
            assert_is_cut_as_if_whole(&store, file, part_bytes).await;
        }
    }
}

#[tokio::test]
async fn so_is_one_of_any_length() {
    // The zeros span a whole part, and the noise has more seams than one pack has room for.
    let file = [noise(1, 3 * MIB + 5), vec![0; 130 * MIB], noise(2, 130 * MIB)].concat();
    assert_is_cut_as_if_whole(&store(), &file, MIB + 1).await;
}

#[tokio::test]
async fn so_is_one_whose_predecessor_was_cut_at_its_seams() {
    let (store, base) = (store(), noise(1, 6 * MIB));
    write_in_parts(&store, repository("ada"), &base, (700_000, false)).await;
    assert_is_cut_as_if_whole(&store, &[&noise(2, 777), &base[..]].concat(), 2 * MIB).await;
}

#[tokio::test]
async fn a_file_that_begins_within_a_chunk_of_its_predecessor_is_cut_as_if_it_had_come_whole() {
    let (base, mut chunks) = (noise(1, 3 * MIB), Vec::new());
    Chunker::new().push(Bytes::copy_from_slice(&base), &mut chunks);
    let store = store();
    write(&store, repository("ada"), &base).await;
    // The predecessor's next boundary comes sooner than a file's first chunk may end.
    assert_is_cut_as_if_whole(&store, &base[chunks[0].len() - 1000..], MIB).await;
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    #[test]
    fn overlapping_files_in_parts_are_cut_as_if_they_had_come_whole(
        files in vec((0..MIB, 2 * MIB..3 * MIB, 0..MIB, 0..90_000usize, 200_000..MIB), 4),
    ) {
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let (store, pool) = (store(), noise(1, 3 * MIB));
            for (start, end, at, added, part_bytes) in files {
                let mut file = pool[start..end].to_vec();
                file.splice(at..at, noise(at as u64, added));
                assert_is_cut_as_if_whole(&store, &file, part_bytes).await;
            }
        });
    }
}
