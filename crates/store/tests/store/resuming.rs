//! An import that stops goes on from what it had saved.

use std::convert::Infallible;
use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use tessera_chunking::{HashedBlock, Prefix, Sha256};
use tessera_metadata::Key;
use tessera_store::{Error, FileId, PackRecord, PartialImport, Pin, Result, Root, Settings, Store};

use crate::damage::flip;
use crate::fixture::{MIB, assert_reads, noise, records, repository, store, store_with, write};

fn settings() -> Settings {
    Settings { resume_bytes: MIB as u64, pack_bytes: MIB as u64, ..Settings::default() }
}

/// Noise, then a run of one chunk, then noise again.
fn content() -> Vec<u8> {
    [noise(1, 3 * MIB), vec![0; 2 * MIB], noise(2, 25 * MIB + 17)].concat()
}

fn id_of(content: &[u8]) -> FileId {
    FileId { repository: repository("ada"), sha256: Sha256::of(content) }
}

pub(crate) fn body(
    mut prefix: Prefix,
    bytes: &[u8],
) -> impl Stream<Item = Result<HashedBlock, Infallible>> + Send + use<> {
    let pieces: Vec<_> = bytes.chunks(300_001).map(Bytes::copy_from_slice).collect();
    stream::iter(pieces).map(move |piece| Ok(prefix.extend(vec![piece])))
}

/// Gives an import only these first bytes, and drops it, as a crash would, once it has saved some.
async fn crash_during_import(store: &Store, file: FileId, size: usize, first_bytes: &[u8]) {
    let import = store.resume(file, size as u64).await.unwrap();
    let import = import.write(
        size as u64,
        Vec::new(),
        body(Prefix::default(), first_bytes).chain(stream::pending()),
    );
    let saved = async {
        while records::<PartialImport>(store).await.is_empty() {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    };
    tokio::select! {
        outcome = import => panic!("it ended: {outcome:?}"),
        () = saved => {}
    }
}

/// Imports the rest on another node. Returns where that began, and how it ended.
async fn resume(store: &Store, file: FileId, content: &[u8]) -> (usize, Result<Root>) {
    let (store, size) = (store.reopen(settings()), content.len() as u64);
    let import = store.resume(file, size).await.unwrap();
    let (prefix, offset) = (import.prefix(), import.prefix().bytes() as usize);
    let written = import.write(size, Vec::new(), body(prefix, &content[offset..])).await;
    (offset, written.map(|(_, root)| root))
}

#[tokio::test]
async fn a_resumed_import_gives_the_same_file_as_an_unbroken_one_and_leaves_nothing_behind() {
    let (resuming, content) = (store_with(settings()), content());
    let file = id_of(&content);
    crash_during_import(&resuming, file, content.len(), &content[..24 * MIB]).await;

    let (offset, root) = resume(&resuming, file, &content).await;
    let root = root.unwrap();
    assert!(offset >= MIB);
    assert_reads(&resuming, &root, &content).await;
    assert_eq!(root.file_hash, write(&store(), file.repository, &content).await.file_hash);
    assert!(records::<PartialImport>(&resuming).await.is_empty());
    assert!(records::<Pin>(&resuming).await.is_empty());
}

#[tokio::test]
async fn a_wrong_byte_in_the_saved_part_fails_the_hash_and_the_next_import_starts_again() {
    let (store, content) = (store_with(settings()), content());
    let (file, mut spoiled) = (id_of(&content), content[..24 * MIB].to_vec());
    spoiled[1000] ^= 1;
    crash_during_import(&store, file, content.len(), &spoiled).await;

    let (offset, root) = resume(&store, file, &content).await;
    assert!(offset > 1000 && matches!(root, Err(Error::WrongSha256 { .. })), "{root:?}");
    let (offset, root) = resume(&store, file, &content).await;
    assert_eq!(offset, 0);
    assert_reads(&store, &root.unwrap(), &content).await;
}

#[tokio::test]
async fn an_import_whose_saved_chunks_have_been_swept_starts_again() {
    let (store, content) = (store_with(settings()), content());
    let file = id_of(&content);
    crash_during_import(&store, file, content.len(), &content[..24 * MIB]).await;
    for partition in store.metadata().partitions() {
        store.metadata().delete_all(Key::<PackRecord>::new(partition)).await.unwrap();
    }

    let (offset, root) = resume(&store, file, &content).await;
    assert_eq!(offset, 0);
    assert_reads(&store, &root.unwrap(), &content).await;
}

#[tokio::test]
async fn an_import_whose_saved_chunks_have_rotted_starts_again() {
    let (store, content) = (store_with(settings()), content());
    let file = id_of(&content);
    crash_during_import(&store, file, content.len(), &content[..24 * MIB]).await;
    let packs = records::<PackRecord>(&store).await;
    for pack in packs.iter().filter(|pack| pack.plain_bytes as usize > MIB / 2) {
        flip(&store, pack, &[MIB / 4]).await;
    }

    let (offset, root) = resume(&store, file, &content).await;
    assert_reads(&store, &root.unwrap(), &content).await;
    assert_eq!(offset, 0);
}
