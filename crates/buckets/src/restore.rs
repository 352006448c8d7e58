//! Puts a bucket that is taken over back in step, after its partitions have gone back to different moments.
//!
//! Invariant (kept): afterwards each prefix of the index has a repository, and the bucket's stage claims
//! no more, and no less, than the custody of its repositories bears out.

use futures::TryStreamExt;
use tessera_catalog::Catalog;
use tessera_keyspace::Custody;
use tessera_store::Store;

use crate::layout::{Indexed, make_for_legacy};
use crate::{BucketRecord, Layout, Portion, Result, Stage};

#[tessera_runtime::boxed]
impl Layout {
    /// Every bucket that came from a legacy bucket.
    pub async fn taken_over(store: &Store, catalog: &Catalog) -> Result<Vec<Self>> {
        let (mut records, mut layouts) =
            (store.metadata().scan_table::<BucketRecord>(), Vec::new());
        while let Some((key, record)) = records.try_next().await? {
            let name = String::from_utf8_lossy(key.suffix());
            let layout = Self::new(
                (store, catalog),
                &name,
                record.value,
                quick_cache::sync::Cache::new(1).into(),
            )?;
            if layout.root.keys.is_taken_over().await? {
                layouts.push(layout);
            }
        }
        Ok(layouts)
    }

    /// Call it while no node runs. Returns whether all its repositories are switched.
    pub async fn mend(&self) -> Result<bool> {
        let (mut least, mut most) = (Custody::Detached, Custody::Legacy);
        let portions: Vec<_> = self.portions().try_collect().await?;
        for Portion { prefix, name, mut keys, is_born_here } in portions {
            if !keys.is_taken_over().await? {
                let repository = make_for_legacy(&self.catalog, &name).await?;
                self.metadata
                    .put(&self.index_key(&prefix), &Indexed { repository, is_born_here })
                    .await?;
                keys = self.catalog.keys(repository);
            }
            if is_born_here {
                keys.advance(Custody::Switched).await?;
            }
            let custody = keys.custody().await?;
            (least, most) = (least.min(custody), most.max(custody));
        }
        let stage = match self.metadata.get(&self.stage_key()).await?.map(|it| it.value) {
            None => Stage::Attached,
            Some(Stage::Indexed) if most > Custody::Legacy => Stage::Switching,
            Some(Stage::Detached) if least < Custody::Switched => Stage::Closed,
            Some(stage) => stage,
        };
        self.metadata.put(&self.stage_key(), &stage).await?;
        Ok(least >= Custody::Switched && stage >= Stage::Closed)
    }
}
