//! Finds the packs that lack a copy although nothing says that they are wanted.
//!
//! A node may have been paused or cut off for the whole of a walk. It then publishes or mends a pack
//! by the earlier layout, and sees nothing wrong with it.

use futures::TryStreamExt;
use tessera_chunking::Hash;
use tessera_store::{PackRecord, StoredLayout};

use crate::{Copies, Result};

#[tessera_runtime::boxed]
impl Copies {
    /// Reads every pack's record, and asks for those to be mended that the walk has left behind.
    /// Returns how many it read.
    pub(crate) async fn find_overlooked_packs(&self) -> Result<u64> {
        StoredLayout::follow(self.metadata(), self.objects()).await?;
        let layout = self.objects().layout();
        let walked = self.walked_partitions(&layout).await?;
        let (mut records, mut count) = (self.metadata().scan_table::<PackRecord>(), 0);
        while let Some((key, record)) = records.try_next().await? {
            count += 1;
            let record = record.value;
            if walked.contains(&key.partition()) && record.is_misplaced(&layout) && !record.damaged
            {
                let pack = Hash::from_bytes(key.suffix().try_into().expect("it is a pack's key"));
                self.store.want(&pack, &record).await?;
            }
        }
        Ok(count)
    }
}
