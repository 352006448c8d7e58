//! What ends the validity of an earlier read of a file.

use std::sync::Arc;

use tessera_chunking::Sha256;
use tessera_metadata::{Key, Metadata};
use tessera_objects::{Bucket, MemoryBucket, Objects, Owner};
use tessera_store::{ColdReader, PackRecord, Root, Settings, Store};

use crate::fixture::{MIB, noise, records, repository, store, write};

async fn fingerprint(store: &Store, root: &Root) -> Option<Sha256> {
    ColdReader::new(store).fingerprint(root).await.unwrap()
}

#[tokio::test]
async fn a_fingerprint_outlasts_other_uploads_but_not_a_write_to_an_object() {
    let (store, owner) = (store(), repository("a"));
    let root = write(&store, owner, &noise(1, MIB)).await;
    let (pack, before) =
        (records::<PackRecord>(&store).await.remove(0), fingerprint(&store, &root).await);
    let other = write(&store, owner, &noise(2, MIB)).await;
    assert!(before.is_some() && before == fingerprint(&store, &root).await);
    assert_ne!(before, fingerprint(&store, &other).await);

    let earlier_reader = ColdReader::new(&store);
    earlier_reader.fingerprint(&root).await.unwrap();
    store.objects().put(&pack.object, noise(3, MIB).into()).await.unwrap();
    assert_ne!(before, fingerprint(&store, &root).await);
    let vouched_for = earlier_reader.fingerprint(&root).await.unwrap();
    assert_eq!(before, vouched_for, "its caches may hold the old object");
}

#[tokio::test]
async fn a_file_has_no_fingerprint_while_a_pack_is_marked_as_damaged_and_another_once_healed() {
    let (store, owner, file) = (store(), repository("a"), noise(1, MIB));
    let root = write(&store, owner, &file).await;
    let before = fingerprint(&store, &root).await;
    for partition in store.metadata().partitions() {
        for (key, pack) in
            store.metadata().scan(&Key::<PackRecord>::new(partition), None, 9).await.unwrap()
        {
            let damaged = crate::fixture::with_damage(pack.value, true);
            store.metadata().put(&key, &damaged).await.unwrap();
        }
    }
    assert_eq!(fingerprint(&store, &root).await, None);

    write(&store.reopen(Settings::default()), owner, &file).await;
    let healed = fingerprint(&store, &root).await;
    assert!(healed.is_some() && healed != before);
}

#[tokio::test]
async fn a_fingerprint_outlasts_neither_a_restore_nor_its_object() {
    let (metadata, bucket) = (Metadata::in_memory(4), Arc::new(MemoryBucket::default()));
    let [store, restored] = [0, 1].map(|epoch| {
        let objects = Objects::new(Owner { store: 1, epoch }, vec![bucket.clone()]);
        Store::new(metadata.clone(), objects, Settings::default())
    });
    let root = write(&store, repository("a"), &noise(1, MIB)).await;
    assert_ne!(fingerprint(&store, &root).await, fingerprint(&restored, &root).await);

    bucket.delete(&records::<PackRecord>(&store).await[0].object.name).await.unwrap();
    assert_eq!(fingerprint(&store, &root).await, None);
}
