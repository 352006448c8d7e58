//! An answer of the metadata store that is out of date by the time it arrives.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tessera_metadata::engine::{Change, Engine, Entry, Verdict};
use tessera_metadata::{MemoryEngine, Metadata, Partition, Result};
use tessera_objects::Objects;
use tessera_store::{PackRecord, Settings, Store};
use tokio::time::sleep;

use crate::fixture::{MIB, cold, noise, read, records, repository, write};

const DELAY: Duration = Duration::from_secs(1);

/// It takes [`DELAY`] to say that a pack has no record.
#[derive(Default)]
struct SlowToDeny(MemoryEngine);

#[tessera_runtime::boxed]
impl Engine for SlowToDeny {
    async fn get_many(&self, partition: Partition, keys: Vec<Bytes>) -> Result<Vec<Option<Entry>>> {
        let is_of_a_pack = keys[0].starts_with(b"pack/");
        let found = self.0.get_many(partition, keys).await?;
        if is_of_a_pack && found[0].is_none() {
            sleep(DELAY).await;
        }
        Ok(found)
    }

    async fn scan(
        &self,
        partition: Partition,
        range: Range<Bytes>,
        limit: usize,
    ) -> Result<Vec<(Bytes, Entry)>> {
        self.0.scan(partition, range, limit).await
    }

    async fn commit(&self, partition: Partition, change: Change) -> Result<Verdict> {
        self.0.commit(partition, change).await
    }
}

#[tokio::test(start_paused = true)]
async fn a_pack_that_is_stored_again_is_not_gone_for_a_reader_who_joins_an_older_fetch() {
    let metadata = Metadata::new(Arc::new(SlowToDeny::default()), 4);
    let store = Store::new(metadata.clone(), Objects::in_memory(), Settings::default());
    let (file, node) = (noise(1, MIB), cold(&store));
    let root = write(&store, repository("a"), &file).await;
    read(&node, &root, root.size - 1..root.size).await.unwrap();
    let record = records::<PackRecord>(&store).await.remove(0);
    let key = PackRecord::key(&metadata, &record.object.name[3..67].parse().unwrap());
    let object = store.objects().get_whole(&record.object).await.unwrap();
    metadata.delete(&key).await.unwrap();
    store.objects().put(&record.object, Bytes::new().into()).await.unwrap();

    let after_its_return = async {
        sleep(DELAY / 2).await;
        store.objects().put(&record.object, object.into()).await.unwrap();
        metadata.put(&key, &record).await.unwrap();
        read(&node, &root, 0..9).await
    };
    let (_, late) = tokio::join!(read(&node, &root, 0..9), after_its_return);
    assert_eq!(late.unwrap(), file[..9]);
}
