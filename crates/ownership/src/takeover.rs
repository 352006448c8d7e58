//! Hands the cells to a store that was restored, moved, or replaced and now wanted back.
//!
//! Invariant (reachable): the new epoch is greater than any in the cells, and has replaced the
//! earlier ones in every cell before the store reads the deletion log, and before a node can open it.
//!
//! Only an operator's command comes here. A node never raises an epoch, so a store that has been
//! replaced cannot take the cells back by starting.

use std::sync::Arc;
use std::time::Duration;

use futures::{TryStreamExt, future};
use tessera_metadata::{Candidate, Metadata, Partition, TakingOver, Transaction};
use tessera_objects::{
    Bucket, BucketId, Cell, CellBucket, Claim, Claims, Error as ObjectsError, Objects, Owner,
};
use tessera_runtime::{fault, random};
use tessera_store::{Intent, PackRecord};

use crate::copy::{
    abandon, check_is_the_cell, copy_bucket, has_moved, make_the_cell, remove_lifted_blocks,
};
use crate::count::{check_all_named, check_count, count_cells};
use crate::layout::{renew_layout, reopen_cells};
use crate::register::{Register, has_packs_in};
use crate::watch::NOTICE;
use crate::{Error, Location, Result};

/// What to take over.
#[derive(Clone)]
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

/// A store that has claimed the cells, and that no node will open before [`Self::finish`].
#[must_use]
pub struct Claimed {
    /// The epoch of the attempt before this one, if that never opened the store, and the cells have
    /// not changed hands since.
    pub interrupted_epoch: Option<u64>,
    taking_over: TakingOver,
    /// What the store is to believe of its cells from then on.
    opening: Transaction,
    epoch: u64,
    source: Option<CellBucket>,
    cells: Vec<CellBucket>,
}

/// What the buckets say of themselves.
pub(crate) struct Survey {
    cells: Vec<CellBucket>,
    /// The bucket that is still to be copied into the first.
    pub(crate) source: Option<CellBucket>,
    /// The claims of each cell. The first cell's are its source's, if it has one.
    pub(crate) found: Vec<Claims>,
    /// The epoch in the first of `cells` itself.
    first_epoch: Option<u64>,
    /// Whether an earlier attempt has filled that one, and abandoned its source.
    is_moved_in: bool,
    /// How many cells they know of.
    used: u16,
}

#[tessera_runtime::boxed]
impl Takeover {
    /// Fails if the buckets alone show that `store` cannot take them over. A restore asks this before
    /// it loads any record.
    pub async fn check_buckets(&self, store: u128) -> Result<()> {
        let survey = self.survey(store).await?;
        for (bucket, claims) in survey.cells.iter().zip(&survey.found) {
            if has_claims(claims) {
                prove_room(bucket).await?;
            } else if bucket.cell.0 < survey.used.max(1)
                && !self.lost_cells.contains(&bucket.cell)
                && bucket.claims_unless_foreign().await.is_ok_and(|now| !has_claims(&now))
            {
                return Err(Error::EmptyCell { cell: bucket.cell.0 });
            }
        }
        Ok(self.unclaimed().check_deletion_log().await?)
    }

    /// Claims the cells for `candidate`, and returns it with a handle to them. The caller must
    /// compare the pack records with the cells before it lets the store open.
    ///
    /// If the cells are not the right ones, nothing is changed. If it is interrupted, do it again.
    pub async fn run(self, candidate: Candidate) -> Result<(Claimed, Objects)> {
        self.claim(candidate, NOTICE).await
    }

    /// `notice` is how long running nodes are given to see the claims.
    pub(crate) async fn claim(
        self,
        candidate: Candidate,
        notice: Duration,
    ) -> Result<(Claimed, Objects)> {
        let (metadata, identity) = (candidate.metadata.clone(), candidate.identity());
        let seen = metadata.get(&Register::key()).await?;
        let (listed, version) = seen.map(|seen| (seen.value, seen.version)).unzip();

        // The first claim of an epoch shuts the present owner out, so all that can be refused is
        // tried before it.
        let survey = self.survey(identity.store).await?;
        self.check_cells(&metadata, listed.as_ref(), &survey).await?;
        let register = self.prepare(listed.as_ref(), &survey).await?;

        let Survey { cells, source, found, first_epoch, is_moved_in, .. } = survey;
        let highest = found.iter().filter_map(|claims| claims.epoch).max().max(first_epoch);
        let count = highest.unwrap_or(0).max(identity.epoch) / Owner::EPOCH_STEP + 1;
        let epoch = count * Owner::EPOCH_STEP + random::<u64>() % Owner::EPOCH_STEP;
        let taking_over = candidate.enter_epoch(epoch).await?;
        let is_undisturbed =
            source.is_none() && found.iter().all(|claims| claims.epoch == Some(identity.epoch));
        for bucket in source.iter().chain(&cells) {
            bucket.write(Claim::Epoch(epoch)).await?;
            bucket.remove_epochs_before(epoch).await?;
        }
        tokio::time::sleep(notice).await;
        if let Some(source) = &source {
            copy_bucket(&*source.bucket, &*cells[0].bucket).await?;
            remove_lifted_blocks(&*source.bucket, &cells[0]).await?;
        }

        // Until they saw the claims, the store that is replaced may have added a cell, and another
        // takeover may have moved one.
        let confirm = |bucket: &'_ CellBucket| {
            let (bucket, id) = (bucket.clone(), register.cells[&bucket.cell]);
            async move { bucket.confirm(epoch, id).await }
        };
        let now = future::try_join_all(source.iter().chain(&cells).map(confirm)).await?;
        self.check_first_cell(&now[0], is_moved_in)?;
        check_all_named(&self.buckets).await?;

        let owner = Owner { store: identity.store, epoch };
        let objects = Objects::new(owner, self.buckets).checking_claims();
        register.tell(&objects);
        let mut opening = Transaction::new(Partition(0));
        opening.require(&Register::key(), version);
        opening.put(&Register::key(), &register);
        renew_layout(&metadata, &objects, &self.retired_cells, &mut opening).await?;
        reopen_cells(&metadata).await?;
        let claimed = Claimed {
            interrupted_epoch: taking_over.interrupted_epoch.filter(|_| is_undisturbed),
            cells,
            taking_over,
            opening,
            epoch,
            source,
        };
        Ok((claimed, objects))
    }

    /// A handle for reading the cells, whoever owns them.
    fn unclaimed(&self) -> Objects {
        Objects::new(Owner::default(), self.buckets.clone())
    }

    pub(crate) async fn survey(&self, store: u128) -> Result<Survey> {
        let at = |cell, bucket| CellBucket { store, cell: Cell(cell), bucket };
        let cells = Vec::from_iter((0..).zip(self.buckets.clone()).map(|(cell, it)| at(cell, it)));
        let mut found = future::try_join_all(cells.iter().map(claims_of)).await?;
        let (first_epoch, mut source, mut is_moved_in) = (found[0].epoch, None, false);
        let is_filling = found[0].is_filling;
        if let Some(from) = self.copy_from.clone().map(|bucket| at(0, bucket)) {
            let claims = from.claims().await?;
            claims.epoch.ok_or(Error::NothingToCopy)?;
            is_moved_in = has_moved(&claims, &found[0]);
            if !is_moved_in {
                (found[0], source) = (claims, Some(from));
            }
        }
        self.check_first_cell(&found[0], is_moved_in)?;
        // A copy that was interrupted may have only half of a count, which reads as a higher one.
        let counted = &self.buckets[usize::from(is_filling && source.is_some())..];
        let used = count_cells(&[counted, self.copy_from.as_slice()].concat()).await?;
        check_count(cells.len(), used)?;
        Ok(Survey { cells, source, found, first_epoch, is_moved_in, used })
    }

    fn check_first_cell(&self, claims: &Claims, is_moved_in: bool) -> Result<()> {
        if self.lost_cells.contains(&Cell(0)) {
            Ok(())
        } else {
            check_is_the_cell(claims, is_moved_in)
        }
    }

    /// Fails unless these are all the store's cells, and each is the bucket that it was.
    async fn check_cells(
        &self,
        metadata: &Metadata,
        listed: Option<&Register>,
        Survey { cells, found, used, .. }: &Survey,
    ) -> Result<()> {
        future::try_join_all(cells.iter().map(|it| self.check_not_foreign(metadata, it))).await?;
        let last = listed.and_then(|listed| listed.cells.keys().last());
        let used = last.map_or(0, |cell| cell.0 + 1).max(*used);
        check_count(cells.len(), used)?;
        for (bucket, claims) in cells.iter().zip(found) {
            let cell = bucket.cell;
            if self.lost_cells.contains(&cell) {
                continue;
            } else if has_claims(claims) {
                bucket.check_id(claims, listed.and_then(|listed| *listed.cells.get(&cell)?))?;
            } else if cell.0 < used || (listed.is_none() && has_packs_in(metadata, cell).await?) {
                return Err(Error::EmptyCell { cell: cell.0 });
            }
        }
        Ok(())
    }

    /// Shows that every bucket has room, and then gives each its id. Neither disturbs their owner.
    async fn prepare(&self, listed: Option<&Register>, survey: &Survey) -> Result<Register> {
        let all = || survey.source.iter().chain(&survey.cells);
        for bucket in all() {
            prove_room(bucket).await?;
        }
        let mut register = Register { location: self.location, ..Register::default() };
        for (cell, claims) in (0..).map(Cell).zip(&survey.found) {
            let known = listed.and_then(|listed| *listed.cells.get(&cell)?);
            let id = known.filter(|id| claims.ids.contains(id)).or(claims.ids.first().copied());
            let id = id.unwrap_or(BucketId(random()));
            for bucket in all().filter(move |it| it.cell == cell) {
                bucket.write(Claim::Id(id)).await.map_err(|error| no_room(cell, error))?;
            }
            register.cells.insert(cell, Some(id));
        }
        if survey.source.is_some() && survey.first_epoch.is_none() {
            survey.cells[0].write(Claim::Filling).await?;
        }
        Ok(register)
    }

    /// A bucket that has lost its epoch is not foreign if it has this store's id for it. One that has
    /// lost that too is taken on the operator's word, if the store's records name an object in it.
    async fn check_not_foreign(&self, metadata: &Metadata, bucket: &CellBucket) -> Result<()> {
        if !bucket.claims().await?.ids.is_empty() {
            return Ok(());
        }
        match bucket.claims_unless_foreign().await {
            Err(ObjectsError::NotOurs { .. }) if self.holds_ours(metadata, bucket.cell).await? => {
                let is_accepted = self.lost_cells.contains(&bucket.cell);
                is_accepted.then_some(()).ok_or(Error::ClaimsLost { cell: bucket.cell.0 })
            }
            claims => Ok(claims.map(drop)?),
        }
    }

    /// An object's name is random, so no other store has it. A bucket that holds nothing but logs and
    /// markers in two listings passes too, since nothing in it could be lost.
    async fn holds_ours(&self, metadata: &Metadata, cell: Cell) -> Result<bool> {
        let objects = self.unclaimed();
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

#[tessera_runtime::boxed]
impl Claimed {
    /// Opens the store to nodes, with collection on hold. Only this makes final what the operator has
    /// said of the cells: that one is retired, has been replaced, or has moved.
    pub async fn finish(self) -> Result<()> {
        if let Some(source) = &self.source {
            abandon(source, self.epoch).await?;
            fault::gate("takeover-after-abandoning").await;
        }
        make_the_cell(&self.cells[0]).await?;
        // This takeover may have added a cell, and the others may take no writes once nodes run.
        for bucket in &self.cells {
            bucket.record_cell_count(self.cells.len() as u16).await?;
        }
        Ok(self.taking_over.finish_with(self.opening).await?)
    }
}

fn has_claims(claims: &Claims) -> bool {
    claims.epoch.is_some() || !claims.ids.is_empty()
}

/// One listing that is falsely empty must not make a cell look lost.
async fn claims_of(bucket: &CellBucket) -> Result<Claims> {
    let claims = bucket.claims().await?;
    Ok(if has_claims(&claims) { claims } else { bucket.claims().await? })
}

async fn prove_room(bucket: &CellBucket) -> Result<()> {
    bucket.prove_room().await.map_err(|error| no_room(bucket.cell, error))
}

fn no_room(Cell(cell): Cell, error: ObjectsError) -> Error {
    match error {
        ObjectsError::Full => Error::NoRoom { cell, cause: "it is full".into() },
        ObjectsError::Misconfigured { cause } => Error::NoRoom { cell, cause },
        error => error.into(),
    }
}
