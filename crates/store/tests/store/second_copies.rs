//! When a file that is stored in two cells gets its root.

use std::sync::Arc;
use std::time::Duration;

use tessera_metadata::Metadata;
use tessera_objects::{Layout, MemoryBucket, Objects, Owner};
use tessera_store::{Origin, PackRecord, Settings, Store, WriteOptions};

use crate::fixture::{MIB, claim, noise, records, repository, write_as};

/// How many copies each pack has when the write returns, if each second one takes so long to begin.
async fn copies_after_a_write(origin: Origin, delay: Duration) -> Vec<usize> {
    let cells = [(); 2].map(|()| Arc::new(MemoryBucket::default()) as _);
    let objects = Objects::new(Owner::default(), cells.into());
    objects.adopt(Layout { edition: 1, copies: 2, ..Layout::default() }).unwrap();
    let settings = Settings { pack_bytes: 2 * MIB as u64, ..Settings::default() };
    let (store, file) = (Store::new(Metadata::in_memory(4), objects, settings), noise(1, 3 * MIB));
    let copier = store.clone();
    tokio::spawn(async move {
        loop {
            let pack = copier.backlog().next().await;
            tokio::time::sleep(delay).await;
            copier.mend(&pack).await.unwrap();
            copier.backlog().finish(&pack);
        }
    });
    let options = WriteOptions { origin, ..WriteOptions::default() };
    write_as(&store, repository("a"), claim(&file), options, &file).await.unwrap();
    records::<PackRecord>(&store).await.iter().map(|it| it.copies().count()).collect()
}

#[tokio::test]
async fn an_import_has_both_copies_before_its_root_and_an_upload_does_not_wait() {
    assert_eq!(copies_after_a_write(Origin::Import, Duration::from_millis(100)).await, [2, 2]);
    assert_eq!(copies_after_a_write(Origin::User, Duration::from_secs(600)).await, [1, 1]);
}

#[tokio::test(start_paused = true)]
async fn an_import_goes_on_if_its_second_copies_do_not_come() {
    assert_eq!(copies_after_a_write(Origin::Import, Duration::MAX).await, [1, 1]);
}
