//! A pass over every pack's record after the layout has changed, which workers share.
//!
//! The partitions are dealt into shares, and each share has a lease. When all are done, the cells that
//! were being retired are.
//!
//! Invariant (saved): a share counts as done for a walk only if each of its partitions was closed to
//! the cells that this walk retires, and was then seen to have no record that names one. A record that
//! is damaged may stay if the operator has given it up (`models/copies.pml`).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, future, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tessera_chunking::Hash;
use tessera_jobs::{Lease, has_passed};
use tessera_metadata::{Error as MetadataError, Key, Partition, Record, Version, Versioned};
use tessera_objects::{Cell, CellState, Layout};
use tessera_ownership::retirements;
use tessera_runtime::{Reserve, Throttle, Timestamp, fault, random};
use tessera_store::{ClosedCell, PackRecord};
use tokio::time::sleep;

use crate::orders::NOTICE;
use crate::{Copies, Error, Result};

const MOST_SHARES: usize = 256;
const SHARES_AT_ONCE: usize = 4;
/// In each share. Each holds a pack in memory.
const PACKS_AT_ONCE: usize = 2;
/// A share is put off after so many of its packs have failed.
const MOST_FAILURES: u64 = 32;
/// A share whose record has not been written for this long is taken up again.
const STALLED_AFTER: Duration = Duration::from_secs(20);
const POLL: Duration = Duration::from_secs(5);

/// How far the latest walk has come.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Progress {
    /// The parts into which it is divided. Zero if there has been no walk.
    pub shares: usize,
    /// How many of them are finished.
    pub done_shares: usize,
    /// What it has written.
    pub copied_bytes: u64,
    /// Something that holds it up.
    pub problem: Option<String>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Share {
    /// The store's epoch, since a restore may repeat a walk's number, and that number.
    walk: (u64, u64),
    at: Timestamp,
    /// How many of its partitions, from the first, are finished.
    done_partitions: usize,
    is_done: bool,
    copied_bytes: u64,
    problem: Option<String>,
}

impl Record for Share {
    const TABLE: &'static str = tessera_metadata::table!("copies-share", First);
    const REPEATABLE: bool = true;
}

fn key(number: usize) -> Key<Share> {
    Key::new(Partition(0)).with([number as u8])
}

#[tessera_runtime::boxed]
impl Copies {
    /// How far the walk has come that `layout` calls for.
    pub async fn progress(&self, layout: &Layout) -> Result<Progress> {
        if !layout.has_copied() {
            return Ok(Progress::default());
        }
        let shares = Vec::from_iter(self.shares(layout).await?.into_iter().map(|(share, _)| share));
        let left = self.cells_for_copies();
        let shortage = (!self.has_room()).then(|| {
            format!(
                "only {left} cell takes writes, and each pack needs {}; add a cell",
                layout.copies
            )
        });
        let is_retiring = !retiring(layout).is_empty();
        let mut unfinished = shares.iter().filter(|share| !share.is_done || is_retiring);
        Ok(Progress {
            shares: shares.len(),
            done_shares: shares.iter().filter(|share| share.is_done).count(),
            copied_bytes: shares.iter().map(|share| share.copied_bytes).sum(),
            problem: shortage.or(unfinished.find_map(|share| share.problem.clone())),
        })
    }

    /// It makes no call between walks.
    pub(crate) async fn keep_walking(&self) {
        let (mut layouts, mut walked) = (self.objects().layouts(), 0);
        loop {
            layouts.wait_for(|layout| layout.walk > walked).await.map(drop).ok();
            // Other nodes should have stopped publishing by the earlier layout. For any that has
            // not, there is `overlooked.rs`.
            sleep(NOTICE).await;
            let layout = self.objects().layout();
            let throttle = Throttle::new(Some(layout.bytes_per_second));
            let walk = async {
                loop {
                    match self.walk(&layout, &throttle).await {
                        Ok(true) => break,
                        Ok(false) => {}
                        Err(error) => tracing::warn!(%error, "the copying of old packs is held up"),
                    }
                    sleep(POLL.mul_f64(0.5 + random::<f64>())).await;
                }
            };
            let superseded = layouts.wait_for(|now| {
                throttle.set(Some(now.bytes_per_second));
                now.walk > layout.walk
            });
            future::select(Box::pin(walk), Box::pin(async { superseded.await.map(drop) })).await;
            walked = layout.walk;
        }
    }

    /// Works on the shares that nobody else has. Returns whether the whole walk is over.
    pub async fn walk(&self, layout: &Layout, throttle: &Throttle) -> Result<bool> {
        if !self.has_room() {
            return Ok(false);
        }
        let mut shares = Vec::from_iter(self.shares(layout).await?.into_iter().enumerate());
        // Each worker begins somewhere else.
        let start = random::<u32>() as usize % shares.len();
        shares.rotate_left(start);
        shares.retain(|(_, (share, _))| !share.is_done && has_passed(share.at, STALLED_AFTER));
        let work = |(number, seen)| self.walk_share(layout, throttle, number, seen);
        let work = Vec::from_iter(shares.into_iter().map(work));
        stream::iter(work).buffer_unordered(SHARES_AT_ONCE).try_collect::<()>().await?;
        if self.shares(layout).await?.iter().any(|(share, _)| !share.is_done) {
            return Ok(false);
        }
        for cell in retiring(layout) {
            if let Err(error) = self.finish_retiring(cell).await {
                self.show_obstacle(layout, &error).await?;
                return Err(error);
            }
        }
        Ok(true)
    }

    /// Notes in the first share, which is done, why a retirement cannot end.
    async fn show_obstacle(&self, layout: &Layout, error: &Error) -> Result<()> {
        let (share, version) = self.shares(layout).await?.swap_remove(0);
        let problem = Some(error.to_string());
        if share.is_done && share.problem != problem {
            let _or_at_the_next_attempt =
                self.metadata().put_if(&key(0), version, &Share { problem, ..share }).await?;
        }
        Ok(())
    }

    /// Each share as this walk has left it. One that a later walk has taken is never this one's to do.
    async fn shares(&self, layout: &Layout) -> Result<Vec<(Share, Option<Version>)>> {
        let stored =
            self.metadata().scan(&Key::<Share>::new(Partition(0)), None, MOST_SHARES).await?;
        let mut stored =
            BTreeMap::from_iter(stored.into_iter().map(|(key, it)| (key.suffix()[0], it)));
        let walk = (self.objects().owner().epoch, layout.walk);
        let new = || Share { walk, ..Share::default() };
        let share = |number: usize| match stored.remove(&(number as u8)) {
            Some(Versioned { value, version }) if value.walk == walk => (value, Some(version)),
            Some(later) if later.value.walk > walk => {
                (Share { at: Timestamp::now(), ..new() }, None)
            }
            earlier => (new(), earlier.map(|earlier| earlier.version)),
        };
        Ok((0..self.share_count()).map(share).collect())
    }

    /// The partitions that the walk for `layout` will not look at again.
    pub(crate) async fn walked_partitions(&self, layout: &Layout) -> Result<BTreeSet<Partition>> {
        let shares = self.shares(layout).await?.into_iter().enumerate();
        let walked = shares
            .flat_map(|(number, (it, _))| self.partitions_of(number).take(it.done_partitions));
        Ok(walked.collect())
    }

    fn partitions_of(&self, share: usize) -> impl Iterator<Item = Partition> + use<> {
        self.metadata().partitions().skip(share).step_by(self.share_count())
    }

    fn share_count(&self) -> usize {
        self.metadata().partitions().len().min(MOST_SHARES)
    }

    async fn walk_share(
        &self,
        layout: &Layout,
        throttle: &Throttle,
        number: usize,
        (share, version): (Share, Option<Version>),
    ) -> Result<()> {
        let mut lease = Lease::new(self.metadata(), key(number), version, STALLED_AFTER);
        let partitions = self.partitions_of(number).skip(share.done_partitions);
        let known_problem = share.problem;
        let share = &Mutex::new(Share { problem: None, ..share });
        let work = async {
            for partition in partitions {
                let outcome = self.walk_partition(layout, throttle, partition, share).await;
                let mut share = share.lock();
                share.problem =
                    outcome.err().map(|error| error.to_string()).or(share.problem.take());
                // A pack that is stuck must not keep those of later partitions where they are.
                share.done_partitions += usize::from(share.problem.is_none());
            }
            // Once a walk to two copies has ended, any cell may be lost.
            if number == 0 && layout.copies > 1 {
                let cells = Vec::from_iter(self.objects().cells());
                if let Err(error) = self.copy_logs(&cells, layout.copies).await {
                    share.lock().problem.get_or_insert(error.to_string());
                }
            }
            Ok::<_, Error>(())
        };
        let now = || Share { at: Timestamp::now(), ..share.lock().clone() };
        let held = lease.hold(now, work).await;
        if let Err(error @ Error::Metadata(MetadataError::Full)) = &held {
            let problem = Some(error.to_string());
            // Only once, or the shares' leases would use up the reserve.
            if problem != known_problem {
                Reserve::open_to(lease.write(&Share { problem, ..now() })).await?;
            }
        }
        if held?.is_some() {
            let last = now();
            lease.write(&Share { is_done: last.problem.is_none(), ..last }).await?;
        }
        Ok(())
    }

    async fn walk_partition(
        &self,
        layout: &Layout,
        throttle: &Throttle,
        partition: Partition,
        share: &Mutex<Share>,
    ) -> Result<()> {
        for cell in retiring(layout) {
            self.metadata().put(&ClosedCell::key(partition, cell), &ClosedCell).await?;
        }
        fault::gate("walk-before-scan").await;
        let records =
            self.metadata().scan_all(Key::<PackRecord>::new(partition)).err_into::<Error>();
        // A pack that was marked as damaged for its lost cell is sound again if that has returned.
        let records = records
            .try_filter(|(_, it)| future::ready(it.value.damaged || it.value.is_misplaced(layout)));
        let outcomes = records.map_ok(|(key, record)| async move {
            let pack = Hash::from_bytes(key.suffix().try_into().expect("it is a pack's key"));
            throttle.admit(record.value.object_bytes).await;
            Ok(self.move_pack(layout, pack, &record.value).await)
        });
        let mut outcomes = outcomes.try_buffer_unordered(PACKS_AT_ONCE).boxed();
        let (mut failures, mut outcome) = (0, Ok(()));
        while failures < MOST_FAILURES
            && let Some(moved) = outcomes.try_next().await?
        {
            match moved {
                Ok(bytes) => share.lock().copied_bytes += bytes,
                Err(error) => (failures, outcome) = (failures + 1, Err(error)),
            }
        }
        outcome
    }

    async fn finish_retiring(&self, cell: Cell) -> Result<()> {
        let now = self.objects().layout();
        if now.of(cell).state == CellState::Retired {
            return Ok(());
        }
        self.require_no_way_back(now.of(cell).is_given_up_whole()).await?;
        if now.of(cell).is_lost && self.answers(cell).await {
            // The next survey finds that too, and begins a walk that reads the cell.
            return Err(Error::HasReturned { cell: cell.0 });
        }
        self.copy_logs(&[cell], 1).await?;
        let logged = retirements(self.objects()).add(&cell.0.to_string(), "").await;
        logged.map_err(|cause| tessera_objects::Error::Unavailable { cause })?;
        tracing::info!(cell = cell.0, "a cell is retired");
        self.change(|layout| {
            layout.of_mut(cell).state = CellState::Retired;
            Ok(())
        })
        .await
    }
}

fn retiring(layout: &Layout) -> Vec<Cell> {
    let cells = layout.cells.iter().filter(|(_, plan)| plan.state == CellState::Retiring);
    cells.map(|(cell, _)| *cell).collect()
}
