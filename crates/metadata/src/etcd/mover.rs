//! Moves one partition to another group while it serves (`models/move.pml`).
//!
//! 1. Read the target's [assignment](super::assignments). Then make the source's `Leaving`, which ends any earlier
//!    attempt for good. Then empty the target, on condition that its assignment is as it was read.
//! 2. Copy the records, and then the keys in the dirty lists, until few lists are left.
//! 3. Freeze the source, and copy the keys in those.
//! 4. Make the source's assignment `Gone`. That one write decides the move, and anyone may then open the target.
//!
//! Invariant (saved): the assignment that `Gone` names was written with the last of the copy, and `Gone` is
//! conditional on the freeze under which the dirty lists were read.
//!
//! Any number of movers may run at once, and each may stop for ever at any step.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use tessera_runtime::fault;
use tokio::sync::Semaphore;
use tokio::time::sleep;

use super::assignments::{self, Assignment, Phase};
use super::batches::{SCAN_GRACE, Writes, stored_keys};
use super::group::Freshness;
use super::lanes::Lanes;
use super::pages;
use super::router::Router;
use super::wire::{KeyValue, RequestOp};
use crate::{Error, Partition, Result, Version};

/// Users' commits wait behind a batch of the copy, so it is small.
const BATCH_KEYS: usize = 256;
const BATCH_BYTES: usize = 256 << 10;

/// So many dirty lists are left for the freeze, unless they come too fast for [`CATCH_UP_PASSES`].
const FEW_LISTS: usize = 16;
const CATCH_UP_PASSES: usize = 8;

const MAX_FREEZES: usize = 8;
const PAUSE_AFTER_BROKEN_FREEZE: Duration = Duration::from_millis(500);

pub(super) struct Mover<'a> {
    router: &'a Router,
    /// A permit for each key. All partitions together have one batch's worth of bulk writes under way.
    bulk: Semaphore,
}

/// A partition in one group, and the assignment that this mover last saw or wrote there.
pub(super) struct Replica {
    pub(super) lanes: Arc<Lanes>,
    pub(super) partition: Partition,
    pub(super) assignment: Assignment,
}

#[tessera_runtime::boxed]
impl<'a> Mover<'a> {
    pub(super) fn new(router: &'a Router) -> Self {
        Self { router, bulk: Semaphore::new(BATCH_KEYS) }
    }

    /// The old copy stays, for [`Self::clear`].
    pub(super) async fn move_to(&self, partition: Partition, number: usize) -> Result<()> {
        let lanes = self.router.groups.get(number).ok_or_else(|| overtaken(partition))?;
        let mut target =
            Replica { assignment: lanes.assignment(partition).await?, lanes, partition };
        let mut source = self.locate(partition).await?;
        if source.lanes.number() == number {
            return Ok(());
        }
        let Assignment { state, generation, .. } = target.assignment;
        if target.assignment.answers_reads()
            || state == Phase::Closed
            || generation > source.assignment.generation
        {
            return Err(overtaken(partition));
        }
        let attempt = Version::random();
        source.enter(Phase::Leaving { attempt }).await?;
        let moved = self.hand_over(&mut source, &mut target, attempt).await;
        if moved.is_err() {
            // Otherwise dirty lists would pile up for as long as the target is down.
            let _the_next_round_tries_too = source.enter(Phase::Serving).await;
        }
        moved?;
        fault::gate("regroup-after-handover").await;
        self.locate(partition).await.map(drop)
    }

    async fn hand_over(
        &self,
        source: &mut Replica,
        target: &mut Replica,
        attempt: Version,
    ) -> Result<()> {
        let (partition, generation) = (source.partition, source.assignment.generation);
        target.enter(Phase::Filling).await?;
        self.delete_records(target).await?;
        self.copy_records(source, target).await?;
        fault::gate("regroup-after-copy").await;
        for _ in 0..MAX_FREEZES {
            catch_up(source, target).await?;
            source.enter(Phase::Frozen { attempt }).await?;
            copy_dirty_keys(&source.dirty_lists().await?, source, target).await?;
            fault::gate("regroup-after-freeze").await;
            let gone = Phase::Gone { to: target.lanes.number(), copy: target.assignment.version };
            let gone = Assignment { generation: generation + 1, ..source.assignment.next(gone) };
            if source
                .lanes
                .change_assignment(partition, [source.assignment, gone], Vec::new())
                .await?
            {
                return Ok(());
            }
            let thawed = source.lanes.assignment(partition).await?;
            if thawed.state != (Phase::Leaving { attempt }) {
                return Err(overtaken(partition));
            }
            source.assignment = thawed;
            sleep(PAUSE_AFTER_BROKEN_FREEZE).await;
        }
        let cause =
            format!("etcd is too slow to move partition {} between its commits", partition.0);
        Err(Error::Unavailable { cause })
    }

    /// Finishes the partition's move if it was decided, and otherwise ends the attempt for good.
    pub(super) async fn settle(&self, partition: Partition) -> Result<()> {
        let mut holder = self.locate(partition).await?;
        match holder.assignment.state {
            Phase::Serving => Ok(()),
            _ => holder.enter(Phase::Serving).await,
        }
    }

    /// Deletes a copy that is not in use. Its assignment must have been read before a call of [`Self::settle`].
    pub(super) async fn clear(&self, mut unused: Replica) -> Result<()> {
        self.delete_records(&mut unused).await?;
        unused.enter(Phase::Empty).await
    }

    async fn locate(&self, partition: Partition) -> Result<Replica> {
        let (lanes, assignment) = self.router.locate(partition).await?;
        Ok(Replica { lanes, partition, assignment })
    }

    /// The pages are of different instants. Whatever changes meanwhile is in a dirty list.
    async fn copy_records(&self, source: &Replica, target: &mut Replica) -> Result<()> {
        self.rewrite(&source.lanes, target, |value| Some(value.into())).await
    }

    async fn delete_records(&self, unused: &mut Replica) -> Result<()> {
        self.rewrite(&unused.lanes.clone(), unused, |_| None).await
    }

    /// Writes each of the partition's keys in `from` to `target`, with what `value` makes of its value.
    async fn rewrite(
        &self,
        from: &Lanes,
        target: &mut Replica,
        value: fn(Vec<u8>) -> Option<Bytes>,
    ) -> Result<()> {
        let partition = target.partition;
        let mut pages = pages::latest(&from.group, Some(partition), stored_keys(partition));
        while let Some(page) = pages.try_next().await? {
            for batch in
                batches(page.into_iter().map(|it| (it.key.into(), value(it.value))).collect())
            {
                let _turn = self.bulk.acquire_many(batch.len() as u32).await;
                target.write(batch).await?;
            }
        }
        Ok(())
    }
}

#[tessera_runtime::boxed]
impl Replica {
    /// Keeps the partition out of this group for ever, whatever movers are still to wake.
    pub(super) async fn close(lanes: Arc<Lanes>, partition: Partition) -> Result<()> {
        let mut replica = Self { assignment: lanes.assignment(partition).await?, lanes, partition };
        match replica.assignment.state {
            Phase::Closed => Ok(()),
            Phase::Empty => replica.enter(Phase::Closed).await,
            _ => Err(overtaken(partition)),
        }
    }

    async fn enter(&mut self, state: Phase) -> Result<()> {
        self.change(self.assignment.next(state), Vec::new()).await
    }

    /// Each write to a copy changes its assignment, so that an earlier one cannot land after it.
    async fn write(&mut self, writes: Writes) -> Result<()> {
        assert!(!self.assignment.answers_reads(), "a mover changes no record that is in use");
        self.change(self.assignment.next(self.assignment.state), writes).await
    }

    async fn change(&mut self, new: Assignment, writes: Writes) -> Result<()> {
        if !self.lanes.change_assignment(self.partition, [self.assignment, new], writes).await? {
            return Err(overtaken(self.partition));
        }
        self.assignment = new;
        Ok(())
    }

    async fn dirty_lists(&self) -> Result<Vec<KeyValue>> {
        let range = assignments::dirty_lists(self.partition);
        pages::latest(&self.lanes.group, Some(self.partition), range).try_concat().await
    }
}

/// Shortens the freeze, by copying most of what has changed while commits go on.
async fn catch_up(source: &mut Replica, target: &mut Replica) -> Result<()> {
    for _ in 0..CATCH_UP_PASSES {
        let lists = source.dirty_lists().await?;
        if lists.len() <= FEW_LISTS {
            break;
        }
        copy_dirty_keys(&lists, source, target).await?;
        for batch in batches(lists.into_iter().map(|list| (list.key.into(), None)).collect()) {
            source.change(source.assignment, batch).await?;
        }
    }
    Ok(())
}

async fn copy_dirty_keys(lists: &[KeyValue], source: &Replica, target: &mut Replica) -> Result<()> {
    let mut keys = BTreeSet::<Bytes>::new();
    for list in lists {
        keys.extend(assignments::unseal::<Vec<Bytes>>(list)?);
    }
    for keys in Vec::from_iter(keys).chunks(BATCH_KEYS) {
        let reads = keys.iter().cloned().map(RequestOp::get).collect();
        let read = source.lanes.group.read_records(
            reads,
            [source.partition],
            Freshness::Linearizable,
            SCAN_GRACE,
        );
        let results = read.await?.results;
        let values = results.iter().map(|it| Some(it.found().first()?.value.clone().into()));
        for batch in batches(keys.iter().cloned().zip(values).collect()) {
            target.write(batch).await?;
        }
    }
    Ok(())
}

fn batches(writes: Writes) -> Vec<Writes> {
    let (mut batches, mut bytes) = (Vec::<Writes>::new(), 0);
    for (key, value) in writes {
        let size = key.len() + value.as_ref().map_or(0, Bytes::len);
        bytes += size;
        match batches.last_mut() {
            Some(batch) if batch.len() < BATCH_KEYS && bytes <= BATCH_BYTES => {
                batch.push((key, value))
            }
            _ => {
                bytes = size;
                batches.push(vec![(key, value)]);
            }
        }
    }
    batches
}

fn overtaken(partition: Partition) -> Error {
    Error::Unavailable { cause: format!("another worker is moving partition {}", partition.0) }
}
