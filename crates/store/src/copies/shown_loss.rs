//! Which chunks of a damaged pack the operator has been told are lost. Only those may be given up.

use serde::{Deserialize, Serialize};
use tessera_chunking::Hash;
use tessera_formats::ChunkSet;
use tessera_metadata::{Key, Record, Version};
use tessera_objects::ObjectKey;

use crate::{Error, PackRecord, Result, Store};

#[derive(Serialize, Deserialize)]
struct ShownLoss {
    /// It counts only while the pack has this object.
    object: ObjectKey,
    chunks: ChunkSet,
}

impl Record for ShownLoss {
    const TABLE: &'static str = tessera_metadata::table!("shown-loss", ByFirstBytes(32));
    const REPEATABLE: bool = true;
}

#[tessera_runtime::boxed]
impl Store {
    /// The chunks of a pack that were last reported as lost.
    pub async fn shown_loss(&self, pack: &Hash, record: &PackRecord) -> Result<ChunkSet> {
        Ok(self.read_shown_loss(pack, record).await?.0)
    }

    /// Records that these chunks are being reported as lost. If any is new, that first awaits
    /// `withdraw_orders`, so that no order covers more than it did when it was given.
    pub async fn show_loss<E: From<Error>>(
        &self,
        pack: &Hash,
        record: &PackRecord,
        lost: ChunkSet,
        withdraw_orders: impl Future<Output = Result<(), E>>,
    ) -> Result<(), E> {
        let key = &self.loss_key(pack);
        let put = |seen, chunks| async move {
            let shown = ShownLoss { object: record.object.clone(), chunks };
            Result::<_>::Ok(self.metadata().put_if(key, seen, &shown).await?.version())
        };
        loop {
            let (shown, seen) = self.read_shown_loss(pack, record).await?;
            if shown.contains_all(&lost) {
                if shown == lost || put(seen, lost.clone()).await?.is_some() {
                    return Ok(());
                }
            } else if let Some(emptied) = put(seen, ChunkSet::new()).await? {
                withdraw_orders.await?;
                // If we stall here, a later check must replace the empty record, and its report stands.
                return Ok(put(Some(emptied), lost).await.map(drop)?);
            }
        }
    }

    async fn read_shown_loss(
        &self,
        pack: &Hash,
        record: &PackRecord,
    ) -> Result<(ChunkSet, Option<Version>)> {
        let found = self.metadata().get(&self.loss_key(pack)).await?;
        let (shown, version) = found.map(|it| (it.value, it.version)).unzip();
        let shown = shown.filter(|it| record.names(&it.object));
        Ok((shown.map(|it| it.chunks).unwrap_or_default(), version))
    }

    /// Call it when a pack that seemed damaged is sound.
    pub async fn forget_shown_loss(&self, pack: &Hash) -> Result<()> {
        Ok(self.metadata().delete(&self.loss_key(pack)).await.map(drop)?)
    }

    fn loss_key(&self, pack: &Hash) -> Key<ShownLoss> {
        let record = PackRecord::key(self.metadata(), pack);
        Key::new(record.partition()).with(record.suffix())
    }
}
