//! Loads the tables of an earlier file's packs from its [`Locations`], while a write is pinning them.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use tessera_chunking::Hash;
use tessera_formats::Table;
use tessera_objects::{Cell, ObjectKey};
use tokio::time::timeout;

use crate::{Intent, Locations, Store};

/// A pack may have moved, and the cell that it left may be stalled.
const PATIENCE: Duration = Duration::from_millis(200);
const MOST_TABLES: usize = 32;

/// Where a pack's table lay when a root was written.
pub(crate) struct LocatedPack {
    pub(crate) pack: Hash,
    pub(crate) object: ObjectKey,
    table_bytes: u32,
}

impl Locations {
    /// The packs that have locations.
    pub(crate) fn packs(&self) -> impl Iterator<Item = LocatedPack> {
        self.objects.iter().cloned().filter_map(|(object, table_bytes)| {
            Some(LocatedPack { pack: Intent::pack_of(&object)?, object, table_bytes })
        })
    }
}

#[tessera_runtime::boxed]
impl Store {
    /// Brings these tables into the cache, as far as that is quick and needs no record. Returns those of
    /// their cells that have answered.
    pub(crate) async fn load_located(&self, located: &[LocatedPack]) -> Vec<Cell> {
        let mut cold = BTreeMap::from_iter(located.iter().map(|it| (it.pack, it)));
        cold.retain(|pack, _| self.0.reading.packs.peek(pack).is_none());
        let mut wanted = Vec::from_iter(cold.into_values().take(MOST_TABLES));
        for it in located {
            if wanted.iter().all(|other| other.object.cell != it.object.cell) {
                wanted.extend((self.objects().cells().len() > 1).then_some(it));
            }
        }
        let loads = wanted.into_iter().map(|LocatedPack { pack, object, table_bytes }| {
            timeout(PATIENCE, async move {
                if self.0.reading.packs.peek(pack).is_some() {
                    return self.objects().exists(object).await.ok().and(Some(object.cell));
                }
                self.0.metrics.fetches.inc();
                let bytes = self.blocks().get_uncached(object, 0..u64::from(*table_bytes)).await;
                let table = Table::parse(&bytes.ok()?).ok().filter(|it| it.pack_hash() == *pack)?;
                self.remember_table(*pack, object.clone(), table);
                Some(object.cell)
            })
        });
        join_all(Vec::from_iter(loads)).await.into_iter().flatten().flatten().collect()
    }
}
