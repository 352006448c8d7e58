//! Uploads of chunks that began on a node of version 0.1.

use tessera_chunking::Hash;
use tessera_formats::ChunkSet;
use tessera_metadata::Key;
use tessera_runtime::Timestamp;
use tessera_store::{Error, Grant, Pin, Pinned, Store, Upload, UploadId};

use crate::chunked::{chunks, stated, tree, upload};
use crate::fixture::{MIB, assert_reads, noise, repository, store, write};

/// Writes what version 0.1 did when it was sent a pack, or offered its first `count` chunks.
async fn promise(store: &Store, upload: &Upload, pack: Hash, label: Hash, count: u32) {
    let (metadata, mut granted) = (store.metadata(), ChunkSet::new());
    granted.insert_range(0..count);
    let pin = Pin { pinned: Pinned::Packs(vec![pack]), since: Timestamp::now(), offer: None };
    let key = Pin::prefix(upload.repository, upload.id).with(label.as_bytes());
    metadata.put(&key, &pin).await.unwrap();
    let key = Key::new(metadata.partition_of(pack.as_bytes())).with(pack.as_bytes());
    let key = key.with(&upload.grantee.0[..8]).with([0; 8]);
    metadata.put(&key, &Grant::new(granted)).await.unwrap();
}

#[tokio::test]
async fn what_version_0_1_promised_to_an_upload_holds_for_that_upload_and_no_other() {
    for was_sent in [false, true] {
        let (store, upload, file) = (store(), upload(repository("a"), 1), noise(1, MIB));
        let chunks = chunks(&file);
        let pack = tree(&chunks).pack_hash();
        write(&store, repository("b"), &file).await;
        promise(&store, &upload, pack, if was_sent { pack } else { Hash([7; 32]) }, 3).await;

        let accept = async |upload, count| {
            store.accept(&upload, &[stated(pack, 0, &chunks[..count])], async |_| false).await
        };
        let later = Upload { id: UploadId::random(), ..upload };
        assert!(matches!(accept(later, 3).await, Err(Error::NotGranted { .. })));
        assert!(matches!(accept(upload, 4).await, Err(Error::NotGranted { .. })));
        let (_, root) = accept(upload, 3).await.unwrap().remove(0);
        assert_reads(&store, &root, &chunks[..3].concat()).await;
    }
}
