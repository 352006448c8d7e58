//! Hands the cells to a store that was restored, moved, or replaced and now wanted back.
//!
//! Invariant (reachable): the new epoch is greater than any in the cells, and has replaced the
//! earlier ones in every cell before the store reads the deletion log, and before a node can open it.
//!
//! Only an operator's command comes here. A node never raises an epoch, so a store that has been
//! replaced cannot take the cells back by starting.

use std::sync::Arc;

use futures::{TryStreamExt, future};
use tessera_metadata::{Candidate, Metadata, TakingOver};
use tessera_objects::{
    Bucket, BucketId, Cell, CellBucket, Claim, Claims, Error as ObjectsError, Objects, Owner,
};
use tessera_runtime::random;
use tessera_store::{Intent, PackRecord};

use crate::copy::copy_bucket;
use crate::layout::renew_layout;
use crate::register::{Register, has_packs_in};
use crate::watch::NOTICE;
use crate::{Error, Location, Result};

/// An epoch is a count of takeovers, followed by nine random digits. Two takeovers that read the
/// cells at the same time therefore choose different epochs, and the lower one loses.
const EPOCH_STEP: u64 = 1_000_000_000;

/// What to take over.
pub struct Takeover {
    /// The cells' buckets, in order.
    pub buckets: Vec<Arc<dyn Bucket>>,
    /// Where the metadata is kept from now on.
    pub location: Option<Location>,
    /// The bucket that held the first cell until now. It is copied into the first of `buckets`.
    pub copy_from: Option<Arc<dyn Bucket>>,
    /// Cells whose objects or claims are gone for good, and for which a bucket without claims is accepted.
    pub lost_cells: Vec<Cell>,
    /// Those of them that are not to be used again.
    pub retired_cells: Vec<Cell>,
}

impl Takeover {
    /// Claims the cells for `candidate`, and returns it with a handle to them. The caller must
    /// compare the pack records with the cells before it lets the store open.
    ///
    /// If the cells are not the right ones, nothing is changed. If it is interrupted, do it again.
    pub async fn run(self, candidate: Candidate) -> Result<(TakingOver, Objects)> {
        let (metadata, identity) = (candidate.metadata.clone(), candidate.identity());
        let at = |cell, bucket| CellBucket { store: identity.store, cell: Cell(cell), bucket };
        let cells: Vec<_> =
            (0..).zip(self.buckets.clone()).map(|(cell, it)| at(cell, it)).collect();
        let source = self.copy_from.clone().map(|bucket| at(0, bucket));
        let seen = metadata.get(&Register::key()).await?;
        let (listed, version) = seen.map(|seen| (seen.value, seen.version)).unzip();

        let looks = cells.iter().map(|bucket| self.look(&metadata, bucket));
        let mut found = future::try_join_all(looks).await?;
        let mut highest = found.iter().filter_map(|claims| claims.epoch).max();
        if let Some(source) = &source {
            found[0] = source.claims().await?;
            highest = highest.max(Some(found[0].epoch.ok_or(Error::NothingToCopy)?));
        }
        self.check_cells(&metadata, listed.as_ref(), &cells, &found).await?;

        // The first claim of an epoch shuts the present owner out, so all that can be refused is
        // tried before it.
        let mut register = Register { location: self.location, ..Register::default() };
        let with_source = |cell| source.iter().chain(&cells).filter(move |it| it.cell == cell);
        for (cell, claims) in (0..).map(Cell).zip(&found) {
            let known = listed.as_ref().and_then(|listed| *listed.cells.get(&cell)?);
            let id = known.filter(|id| claims.ids.contains(id)).or(claims.ids.first().copied());
            let id = id.unwrap_or(BucketId(random()));
            for bucket in with_source(cell) {
                prepare(bucket, id).await?;
            }
            register.cells.insert(cell, Some(id));
        }

        let count = highest.unwrap_or(0).max(identity.epoch) / EPOCH_STEP + 1;
        let epoch = count * EPOCH_STEP + random::<u64>() % EPOCH_STEP;
        let mut taking_over = candidate.enter_epoch(epoch).await?;
        if source.is_some() || found.iter().any(|claims| claims.epoch != Some(identity.epoch)) {
            taking_over.interrupted_epoch = None;
        }
        for bucket in source.iter().chain(&cells) {
            bucket.write(Claim::Epoch(epoch)).await?;
            bucket.remove_epochs_before(epoch).await?;
        }
        tokio::time::sleep(NOTICE).await;
        if let Some(source) = &source {
            copy_bucket(&*source.bucket, &*cells[0].bucket).await?;
        }

        // The store that is replaced may have added a cell until it saw the claims.
        let confirm = |bucket: &'_ CellBucket| {
            let (bucket, id) = (bucket.clone(), register.cells[&bucket.cell]);
            async move { bucket.confirm(epoch, id).await }
        };
        check_count(&cells, None, &future::try_join_all(cells.iter().map(confirm)).await?)?;
        if !metadata.put_if(&Register::key(), version, &register).await?.is_committed() {
            return Err(tessera_metadata::Error::Unsettled.into());
        }
        let owner = Owner { store: identity.store, epoch };
        let objects = Objects::new(owner, self.buckets).checking_claims();
        register.tell(&objects);
        renew_layout(&metadata, &objects, self.retired_cells).await?;
        Ok((taking_over, objects))
    }

    /// Fails unless these are all the store's cells, and each is the bucket that it was.
    async fn check_cells(
        &self,
        metadata: &Metadata,
        listed: Option<&Register>,
        cells: &[CellBucket],
        found: &[Claims],
    ) -> Result<()> {
        let used = check_count(cells, listed, found)?;
        for (bucket, claims) in cells.iter().zip(found) {
            let cell = bucket.cell;
            if self.lost_cells.contains(&cell) {
                continue;
            } else if claims.epoch.is_some() || !claims.ids.is_empty() {
                bucket.check_id(claims, listed.and_then(|listed| *listed.cells.get(&cell)?))?;
            } else if cell.0 < used || (listed.is_none() && has_packs_in(metadata, cell).await?) {
                return Err(Error::EmptyCell { cell: cell.0 });
            }
        }
        Ok(())
    }

    /// A bucket that has lost its epoch is not foreign if it has this store's id for it. One that has
    /// lost that too is taken on the operator's word, if the store's records name an object in it.
    async fn look(&self, metadata: &Metadata, bucket: &CellBucket) -> Result<Claims> {
        let claims = bucket.claims().await?;
        if !claims.ids.is_empty() {
            return Ok(claims);
        }
        match bucket.claims_unless_foreign().await {
            Err(ObjectsError::NotOurs { .. }) if self.holds_ours(metadata, bucket.cell).await? => {
                let is_accepted = self.lost_cells.contains(&bucket.cell);
                is_accepted.then_some(claims).ok_or(Error::ClaimsLost { cell: bucket.cell.0 })
            }
            claims => Ok(claims?),
        }
    }

    /// An object's name is random, so no other store has it. A bucket that holds nothing but logs and
    /// markers in two listings passes too, since nothing in it could be lost.
    async fn holds_ours(&self, metadata: &Metadata, cell: Cell) -> Result<bool> {
        let objects = Objects::new(Owner::default(), self.buckets.clone());
        let (mut listing, mut is_empty) = (objects.list(cell, ""), true);
        while let Some((object, _)) = listing.try_next().await? {
            is_empty = false;
            let Some(pack) = Intent::pack_of(&object) else { continue };
            let record = metadata.get(&PackRecord::key(metadata, &pack)).await?;
            if record.is_some_and(|record| record.value.names(&object)) {
                return Ok(true);
            }
        }
        Ok(is_empty && objects.list(cell, "").try_next().await?.is_none())
    }
}

/// Gives a bucket its id, and shows that it has room for the rest. Neither disturbs its owner.
async fn prepare(bucket: &CellBucket, id: BucketId) -> Result<()> {
    let write = async {
        bucket.write(Claim::Id(id)).await?;
        bucket.prove_room().await
    };
    write.await.map_err(|error| match error {
        ObjectsError::Full => Error::NoRoom { cell: bucket.cell.0, cause: "it is full".into() },
        ObjectsError::Misconfigured { cause } => Error::NoRoom { cell: bucket.cell.0, cause },
        error => error.into(),
    })
}

/// How many cells the store is known to have used. It fails if fewer are configured.
fn check_count(cells: &[CellBucket], listed: Option<&Register>, found: &[Claims]) -> Result<u16> {
    let listed = listed.into_iter().flat_map(|listed| listed.cells.keys().map(|cell| cell.0 + 1));
    let used = found.iter().map(|claims| claims.cell_count).chain(listed).max().unwrap_or(0);
    let configured = cells.len() as u16;
    if used > configured { Err(Error::CellsLeftOut { used, configured }) } else { Ok(used) }
}
