//! The metadata's list of the cells that the store has used, and how a cell gets onto it.
//!
//! Invariant (saved): a node writes objects only to a cell that is on the list, and claims an empty
//! bucket only for a cell that is not. So an empty bucket never stands in for one that has objects.
//!
//! The list has each bucket's id. If two nodes are given different empty buckets for one new cell,
//! both claim theirs, but only one id gets onto the list, and the other node is refused.

use std::collections::BTreeMap;

use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, future};
use serde::{Deserialize, Serialize};
use tessera_metadata::{Key, Metadata, Partition, Record, Versioned};
use tessera_objects::{BucketId, Cell, CellBucket, Claim, Claims, Error as ObjectsError, Objects};
use tessera_runtime::{fault, random};
use tessera_store::PackRecord;

use crate::{Error, Location, Result};

/// The cells that the store may have written to, and where the store itself is kept.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Register {
    /// A bucket that version 0.1 claimed has no id.
    pub(crate) cells: BTreeMap<Cell, Option<BucketId>>,
    /// `None` on etcd.
    pub(crate) location: Option<Location>,
}

impl Record for Register {
    const TABLE: &'static str = tessera_metadata::table!("cells", First);
    const REPEATABLE: bool = true;
}

#[tessera_runtime::boxed]
impl Register {
    pub(crate) fn key() -> Key<Self> {
        Key::new(Partition(0))
    }

    /// Reads the list, or makes it if the store is new or was written by version 0.1.
    pub(crate) async fn open(metadata: &Metadata, objects: &Objects) -> Result<Versioned<Self>> {
        let mut made = Ok(());
        loop {
            // A failure does not count if another node has made the list meanwhile, because that
            // node's first uploads can make a bucket that we saw empty look as if it had been used.
            if let Some(register) = metadata.get(&Self::key()).await? {
                register.value.tell(objects);
                return Ok(register);
            }
            made?;
            made = Self::make(metadata, objects).await;
        }
    }

    /// Every cell must answer before any is claimed. Otherwise an empty metadata store that was
    /// started by mistake could claim one new bucket while the others are down, and then serve.
    async fn make(metadata: &Metadata, objects: &Objects) -> Result<()> {
        let look = |cell| async move {
            let bucket = objects.cell_bucket(cell)?;
            let claims = bucket.claims_unless_foreign().await?;
            if claims.epoch.is_some() {
                bucket.confirm(objects.owner().epoch, None).await?;
            } else if has_packs_in(metadata, cell).await? {
                return Err(ObjectsError::Unclaimed { cell: cell.0 }.into());
            }
            Ok::<_, Error>((bucket, claims))
        };
        let mut register = Self::default();
        for (bucket, claims) in future::try_join_all(objects.places().cells().map(look)).await? {
            let id = claim_if_empty(&bucket, &claims, objects.owner().epoch).await?;
            register.cells.insert(bucket.cell, id);
        }
        if metadata.put_if(&Self::key(), None, &register).await?.is_committed() {
            for cell in objects.places().cells() {
                objects.cell_bucket(cell)?.record_cell_count(register.cells.len() as u16).await?;
            }
        }
        Ok(())
    }

    /// Puts `cell` on the list, unless it is there. Some cell that is on it must be ours.
    pub(crate) async fn add(metadata: &Metadata, objects: &Objects, cell: Cell) -> Result<()> {
        loop {
            let Versioned { value: mut register, version } = Self::open(metadata, objects).await?;
            if register.cells.contains_key(&cell) {
                return Ok(());
            }
            let id = register.claim(objects, cell).await?;
            register.cells.insert(cell, id);
            let _read_again = metadata.put_if(&Self::key(), Some(version), &register).await?;
        }
    }

    /// Does what must precede the listing of `cell`. Returns its bucket's id.
    pub(crate) async fn claim(&self, objects: &Objects, cell: Cell) -> Result<Option<BucketId>> {
        let bucket = objects.cell_bucket(cell)?;
        let claims = bucket.claims_unless_foreign().await?;
        self.mention(objects, cell).await?;
        claim_if_empty(&bucket, &claims, objects.owner().epoch).await
    }

    /// Records in one of the listed cells that there is now another, and then confirms that cell.
    /// A takeover writes its claims and then reads the count. So either it learns of the new cell,
    /// even from a backup that is older, or we learn of the takeover and do not use the cell.
    async fn mention(&self, objects: &Objects, new: Cell) -> Result<()> {
        let mention_in = |cell| async move {
            objects.confirm_cell(cell).await?;
            if !objects.cell_bucket(cell)?.record_cell_count(new.0 + 1).await? {
                return Err(Error::Unmentioned { cell: new.0 });
            }
            Ok(objects.confirm_cell(cell).await?)
        };
        let listed = objects.places().cells().filter(|cell| self.cells.contains_key(cell));
        future::select_ok(listed.map(|cell| Box::pin(mention_in(cell)))).await.map(drop)
    }

    /// Lets the handle use the listed cells. A node may not have been told of the newest yet.
    pub(crate) fn tell(&self, objects: &Objects) {
        for (&cell, &id) in &self.cells {
            objects.expect_bucket(cell, id).ok();
        }
    }
}

/// Returns the bucket's id. A claimant writes first and then looks, so of two stores that race for
/// one empty bucket, at least one sees the other.
async fn claim_if_empty(
    bucket: &CellBucket,
    seen: &Claims,
    epoch: u64,
) -> Result<Option<BucketId>> {
    if seen.epoch.is_none() {
        fault::gate("cell-before-claim").await;
        bucket.write(Claim::Id(BucketId(random()))).await?;
        bucket.write(Claim::Epoch(epoch)).await?;
    }
    Ok(bucket.confirm_unrivalled(epoch).await?.ids.first().copied())
}

/// Whether any pack record names `cell`. It stands in for the list where there is none yet. Packs
/// are spread over the cells, so in a large store it stops at one of the first few records.
pub(crate) async fn has_packs_in(metadata: &Metadata, cell: Cell) -> Result<bool> {
    Ok(cells_of_packs(metadata).try_any(|found| future::ready(found == cell)).await?)
}

/// Whether the store has never had a cell.
#[tessera_runtime::boxed]
pub async fn is_new(metadata: &Metadata) -> Result<bool> {
    // Version 0.1 kept no list.
    Ok(metadata.get(&Register::key()).await?.is_none()
        && cells_of_packs(metadata).try_next().await?.is_none())
}

/// The cell of each copy of each pack.
pub(crate) fn cells_of_packs(metadata: &Metadata) -> BoxStream<'_, tessera_metadata::Result<Cell>> {
    let cells = metadata.scan_table::<PackRecord>().map_ok(|(_, record)| {
        futures::stream::iter(Vec::from_iter(record.value.copies().map(|copy| Ok(copy.cell))))
    });
    cells.try_flatten().boxed()
}
