//! Claims a bucket as the store's next cell, without disturbing the handle that a node is using.
//!
//! The caller lists the cell in the transaction that stores its address. So an addition that fails
//! has either taken no number, or made a cell that can be retired.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tessera_metadata::{Metadata, Partition, Transaction, Versioned};
use tessera_objects::{
    Bucket, BucketId, Cell, CellBucket, Error as ObjectsError, NoDeleting, Objects,
};
use tessera_runtime::fault;
use tokio::time::timeout;

use crate::register::Register;
use crate::{Error, Result};

/// A cell that takes longer is hardly the bucket that has just answered.
const PATIENCE: Duration = Duration::from_secs(10);

/// A bucket that has been claimed, and may not be listed yet.
pub struct NewCell {
    bucket: CellBucket,
    /// The store's cells and this one.
    objects: Objects,
    id: Option<BucketId>,
    was_unclaimed: bool,
}

#[tessera_runtime::boxed]
impl NewCell {
    /// It can be repeated, with the same bucket or another.
    pub async fn claim<Rights: Clone + Send + Sync + 'static>(
        metadata: &Metadata,
        objects: &Objects<Rights>,
        bucket: Arc<dyn Bucket>,
    ) -> Result<Self> {
        let (objects, cell) = objects.with_another_cell(bucket);
        // Once the other cells mention it, every restore asks for it.
        let bucket = objects.cell_bucket(cell)?;
        let was_unclaimed = bucket.claims_unless_foreign().await?.epoch.is_none();
        // A copy of a store shares its claims, but not its list. A cell is listed before it is written to.
        let has_been_used = bucket.has_been_used().await?;
        let register = Register::open(metadata, &objects).await?.value;
        let listed = register.cells.get(&cell);
        if has_been_used && listed.is_none() {
            let problem = "is in use by another copy of this store";
            return Err(ObjectsError::NotOurs { cell: cell.0, problem }.into());
        }
        bucket.prove_room().await?;
        require_no_other_cells(&bucket, &objects).await?;
        let id = match listed {
            Some(id) => Ok(objects.confirm_cell(cell).await.map(|()| *id)?),
            None => register.claim(&objects, cell).await,
        };
        let new = Self { bucket, objects, id: None, was_unclaimed };
        if id.is_err() {
            // It may have become a later cell meanwhile, which these claims would spoil.
            new.give_way(metadata).await?;
        }
        fault::gate("cell-before-listing").await;
        Ok(Self { id: id?, ..new })
    }

    /// Takes its claims back, if another bucket has won its number.
    async fn give_way(&self, metadata: &Metadata) -> Result<()> {
        let register = Register::open(metadata, &self.objects).await?.value;
        match register.cells.get(&self.cell()) {
            Some(&Some(winner)) if self.was_unclaimed => {
                Ok(self.bucket.give_way_to(winner).await?)
            }
            _ => Ok(()),
        }
    }

    /// Its number.
    pub fn cell(&self) -> Cell {
        self.bucket.cell
    }

    /// A transaction that lists it, and its bucket's id. If another bucket has won the number, this
    /// takes its own claims back, and fails.
    pub async fn listing(&self, metadata: &Metadata) -> Result<(Transaction, Option<BucketId>)> {
        let Versioned { value: mut register, version } =
            Register::open(metadata, &self.objects).await?;
        let (id, epoch) =
            (*register.cells.entry(self.cell()).or_insert(self.id), self.objects.owner().epoch);
        // If the winner named this bucket too, both ids are in it.
        let claims = self.bucket.confirm(epoch, self.id).await?;
        if self.bucket.check_id(&claims, id).is_err() {
            self.give_way(metadata).await?;
            return Err(Error::AddedMeanwhile { cell: self.cell().0 });
        }
        let mut transaction = Transaction::new(Partition(0));
        transaction.require(&Register::key(), Some(version));
        transaction.put(&Register::key(), &register);
        Ok((transaction, id))
    }

    /// Call it once a cell is listed, so that no copy of this store adds it too.
    pub async fn mark_as_used(objects: &Objects<NoDeleting>, cell: Cell) -> Result<()> {
        let bucket = objects.cell_bucket(cell)?;
        bucket.confirm(objects.owner().epoch, None).await?;
        Ok(bucket.record_cell_count(cell.0 + 1).await.map(drop)?)
    }
}

/// A cell's bucket that has been emptied, or made again, looks like a new one.
async fn require_no_other_cells(new: &CellBucket, objects: &Objects) -> Result<()> {
    let if_emptied = |cell| async move {
        let old = objects.cell_bucket(cell).ok()?;
        let claims = timeout(PATIENCE, old.claims()).await.ok()?.ok()?;
        claims.epoch.is_none().then_some(old)
    };
    let others = objects.places().cells().filter(|&cell| cell != new.cell);
    for old in join_all(others.map(if_emptied)).await.into_iter().flatten() {
        if new.is_same_as(&old).await? {
            return Err(Error::StillACell { cell: old.cell.0 });
        }
    }
    Ok(())
}
