//! Nothing fails when every glance is out of date.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use tessera_metadata::engine::{Change, Engine, Entry, Verdict};
use tessera_metadata::{MemoryEngine, Metadata, Partition, Result};
use tessera_objects::Objects;
use tessera_store::{PackRecord, Settings, Store};

use crate::fixture::{MIB, assert_reads, cold, edited, noise, records, repository, write};

/// Its glances see only the first value that each key had, or with `sees_nothing` none.
#[derive(Default)]
struct Lagging {
    now: MemoryEngine,
    past: Arc<MemoryEngine>,
    sees_nothing: bool,
}

#[tessera_runtime::boxed]
impl Engine for Lagging {
    async fn get_many(&self, partition: Partition, keys: Vec<Bytes>) -> Result<Vec<Option<Entry>>> {
        self.now.get_many(partition, keys).await
    }

    async fn scan(
        &self,
        partition: Partition,
        range: Range<Bytes>,
        limit: usize,
    ) -> Result<Vec<(Bytes, Entry)>> {
        self.now.scan(partition, range, limit).await
    }

    async fn commit(&self, partition: Partition, change: Change) -> Result<Verdict> {
        let verdict = self.now.commit(partition, change.clone()).await?;
        for write in change
            .writes
            .into_iter()
            .filter(|_| verdict == Verdict::Committed && !self.sees_nothing)
        {
            let (conditions, writes) = (vec![(write.0.clone(), None)], vec![write]);
            self.past
                .commit(partition, Change { version: change.version, conditions, writes })
                .await?;
        }
        Ok(verdict)
    }

    fn glancing(&self) -> Option<Arc<dyn Engine>> {
        Some(self.past.clone())
    }
}

#[tokio::test]
async fn files_are_written_and_read_though_glances_miss_a_pack_or_its_move() {
    for sees_nothing in [false, true] {
        let metadata = Metadata::new(Arc::new(Lagging { sees_nothing, ..Lagging::default() }), 4);
        let store = Store::new(metadata, Objects::in_memory(), Settings::default());
        let (owner, first) = (repository("a"), noise(1, 4 * MIB));
        let first_root = write(&store, owner, &first).await;

        let before = records::<PackRecord>(&store).await.remove(0);
        let pack = tessera_store::Intent::pack_of(&before.object).unwrap();
        store.report_damage(&pack, &before).await.unwrap();
        write(&cold(&store), owner, &first).await;
        assert!(
            records::<PackRecord>(&store).await.iter().all(|pack| pack.object != before.object)
        );

        let second = edited(&first, 0..MIB, 2);
        let second_root = write(&cold(&store), owner, &second).await;
        assert_reads(&store, &first_root, &first).await;
        assert_reads(&store, &second_root, &second).await;
    }
}
