//! A store in memory, and files to put in it.

use std::convert::Infallible;
use std::ops::Range;

use bytes::Bytes;
use futures::{TryStreamExt, stream};
use prometheus_client::registry::Registry;
use tessera_chunking::Sha256;
use tessera_metadata::{Key, Metadata, Partition, Record};
use tessera_objects::{ObjectKey, Objects};
use tessera_store::{
    DeclaredFile, Intent, PackRecord, RepositoryId, Result, Root, Settings, Store, WriteOptions,
};

pub(crate) const MIB: usize = 1 << 20;

pub(crate) fn store() -> Store {
    store_with(Settings::default())
}

pub(crate) fn store_with(settings: Settings) -> Store {
    Store::new(Metadata::in_memory(4), Objects::in_memory(), settings)
}

/// Another node on the same engines, with nothing in its caches.
pub(crate) fn cold(store: &Store) -> Store {
    store.reopen(Settings::default())
}

pub(crate) fn repository(account: &str) -> RepositoryId {
    RepositoryId::new(Partition(1), account)
}

pub(crate) fn noise(seed: u64, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof().fill(&mut bytes);
    bytes
}

pub(crate) fn edited(file: &[u8], at: Range<usize>, seed: u64) -> Vec<u8> {
    [&file[..at.start], &noise(seed, at.len()), &file[at.end..]].concat()
}

pub(crate) async fn write_as(
    store: &Store,
    repository: RepositoryId,
    claim: DeclaredFile,
    options: WriteOptions,
    file: &[u8],
) -> Result<Root> {
    let parts: Vec<_> = file
        .chunks(300_001)
        .map(|part| Ok::<_, Infallible>(Bytes::copy_from_slice(part)))
        .collect();
    let store = store.clone();
    // Spawned, because gateways need the future to be `Send`.
    let write =
        tokio::spawn(
            async move { store.write(repository, claim, options, stream::iter(parts)).await },
        );
    write.await.unwrap().map(|(_, root)| root)
}

pub(crate) fn claim(file: &[u8]) -> DeclaredFile {
    DeclaredFile { size: file.len() as u64, sha256: Some(Sha256::of(file)) }
}

pub(crate) async fn write(store: &Store, repository: RepositoryId, file: &[u8]) -> Root {
    write_as(store, repository, claim(file), WriteOptions::default(), file).await.unwrap()
}

pub(crate) async fn read(store: &Store, root: &Root, range: Range<u64>) -> Result<Vec<u8>> {
    Ok(store.read(root, range).try_collect::<Vec<_>>().await?.concat())
}

pub(crate) async fn assert_reads(store: &Store, root: &Root, file: &[u8]) {
    assert!(read(&cold(store), root, 0..root.size).await.unwrap() == file, "the bytes differ");
}

pub(crate) async fn records<R: Record + Send + 'static>(store: &Store) -> Vec<R> {
    let mut all = Vec::new();
    for partition in store.metadata().partitions() {
        let found: Vec<_> =
            store.metadata().scan_all(Key::<R>::new(partition)).try_collect().await.unwrap();
        all.extend(found.into_iter().map(|(_, record)| record.value));
    }
    all
}

/// Gives a pack a new object and leaves the old one in place, as compaction does until the grace ends.
pub(crate) async fn moved(store: &Store, old: &PackRecord) -> PackRecord {
    let object = ObjectKey { cell: old.object.cell, name: format!("{}0", old.object.name) };
    let bytes = store.objects().get_whole(&old.object).await.unwrap();
    store.objects().put(&object, bytes.into()).await.unwrap();
    let key = PackRecord::key(store.metadata(), &Intent::pack_of(&object).unwrap());
    let mut new = old.clone();
    new.object = object;
    store.metadata().put(&key, &new).await.unwrap();
    new
}

/// The bytes of all chunks in all packs, before compression.
pub(crate) async fn unique_bytes(store: &Store) -> usize {
    records::<PackRecord>(store).await.iter().map(|pack| pack.plain_bytes as usize).sum()
}

pub(crate) fn counter(store: &Store, name: &str) -> usize {
    let (mut registry, mut text) = (Registry::default(), String::new());
    store.register_metrics(&mut registry);
    prometheus_client::encoding::text::encode(&mut text, &registry).unwrap();
    let prefix = format!("store_{name}_total ");
    text.lines().find_map(|line| line.strip_prefix(&prefix)).unwrap().parse().unwrap()
}

pub(crate) fn with_damage(mut record: PackRecord, is_damaged: bool) -> PackRecord {
    record.damaged = is_damaged;
    record
}
