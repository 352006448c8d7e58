//! Gets the evidence by which copies count: it compares each disk that has started, and tries each doubt again.
//!
//! All that it keeps in memory is its pace. A new worker finds what is left to do in the [ledger](Repair::ledger).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tessera_disk::{Compared, DiskId, Doubt, Result, Scope, VolumeId, VolumeRecord};
use tessera_jobs::has_passed;
use tessera_runtime::Reserve;
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::fleet::{Circumstances, Fleet};
use crate::refill::CALL_TIME;
use crate::scrub::Tables;
use crate::{Repair, within};

/// After an upgrade or a restore every disk is due. So many are compared at once, or one in `DISKS_PER_COMPARISON`.
/// Those that have restarted since they were last compared go first, and may be as many again.
const LEAST_COMPARISONS: usize = 4;
const DISKS_PER_COMPARISON: usize = 16;
const VOLUMES_AT_ONCE: usize = 4;
const RETRIES_AT_ONCE: usize = 8;
/// The pause between the checks of a copy doubles so many times from one round, or fewer if it is short and no disk is at fault.
const MOST_DOUBLINGS: (u32, u32) = (9, 3);
/// A disk that has lost a volume for failing it is remembered for this long, so that it is not given it back.
const FAILURE_MEMORY: Duration = Duration::from_secs(30 * 86_400);

pub(crate) enum Ended {
    Comparison(DiskId, u64, Result<()>),
    Retry(VolumeId),
}

/// When a volume's doubts were last tried.
struct Attempt {
    count: u32,
    ended_at: Instant,
    circumstances: Circumstances,
}

#[derive(Default)]
pub(crate) struct Proving {
    pub(crate) tasks: JoinSet<Ended>,
    comparing: BTreeSet<DiskId>,
    /// Comparisons that have ended, and have yet to be recorded.
    finished: Vec<(DiskId, u64)>,
    /// Those that have failed in this round.
    postponed: BTreeSet<DiskId>,
    retrying: BTreeSet<VolumeId>,
    attempts: BTreeMap<VolumeId, Attempt>,
}

#[tessera_runtime::boxed]
impl Proving {
    pub(crate) fn begin_round(&mut self) {
        self.postponed.clear();
    }

    pub(crate) fn note(&mut self, ended: Ended) {
        match ended {
            Ended::Comparison(disk, start, outcome) => {
                self.comparing.remove(&disk);
                match outcome {
                    Ok(()) => self.finished.push((disk, start)),
                    Err(error) => {
                        tracing::warn!(%disk, %error, "a disk could not be compared, and will be again");
                        self.postponed.insert(disk);
                    }
                }
            }
            Ended::Retry(volume) => {
                self.retrying.remove(&volume);
                self.attempts.entry(volume).and_modify(|it| it.ended_at = Instant::now());
            }
        }
    }

    /// Records the comparisons that have ended, and gives the fleet all the evidence that there is.
    pub(crate) async fn settle(&mut self, repair: &Repair, tables: &mut Tables) -> Result<()> {
        let ledger = repair.ledger().await?;
        let stored = Compared::read(&ledger).await?;
        let mut compared = stored.clone();
        compared.0.extend(self.finished.drain(..).map(|(disk, start)| (disk, Some(start))));
        compared.0.retain(|disk, start| {
            // It may have been put back with its memory, and so with its start.
            *start = start.filter(|_| tables.fleet.answers(*disk));
            !tables.fleet.is_given_up(*disk)
        });
        if compared != stored {
            compared.write(&ledger).await?;
        }
        let mut doubts = BTreeMap::new();
        for seen in Doubt::all(&ledger).await? {
            let Doubt { volume, disk, failures, .. } = seen.value;
            let is_held = |it: &VolumeRecord| it.held_since(disk).is_some();
            let is_remembered = !tables.fleet.is_given_up(disk)
                && failures.is_some_and(|(_, last)| !has_passed(last, FAILURE_MEMORY));
            // The table may be older than the doubt.
            let stands = is_remembered
                || tables.volume(volume).is_some_and(is_held)
                || VolumeRecord::read(&repair.metadata, volume)
                    .await?
                    .is_some_and(|it| is_held(&it.value));
            match stands {
                true => drop(doubts.insert((volume, disk), seen.value)),
                false => Doubt::end(&ledger, &seen).await?,
            }
        }
        let doubted = BTreeSet::from_iter(doubts.keys().map(|(volume, _)| *volume));
        self.attempts.retain(|volume, _| doubted.contains(volume));
        let fleet = Arc::make_mut(&mut tables.fleet);
        (fleet.compared, fleet.doubts) = (compared, doubts);
        Ok(())
    }

    /// The volumes must have been read after the disks said when they started.
    pub(crate) fn start_what_is_due(&mut self, repair: &Repair, tables: &Tables, round: Duration) {
        // A comparison vouches for all of a disk's volumes.
        if tables.damaged.is_empty() {
            self.start_comparisons(repair, tables);
        }
        self.start_retries(repair, tables, round);
    }

    fn start_comparisons(&mut self, repair: &Repair, tables: &Tables) {
        let fleet = &tables.fleet;
        let at_once = LEAST_COMPARISONS.max(fleet.members().count() / DISKS_PER_COMPARISON);
        let is_due = |disk: &DiskId| {
            fleet.answers(*disk)
                && !fleet.is_compared(*disk)
                && !self.comparing.contains(disk)
                && !self.postponed.contains(disk)
        };
        let mut due = Vec::from_iter(fleet.starts.iter().filter(|(disk, _)| is_due(disk)));
        let is_first = |disk| !fleet.compared.0.contains_key(disk);
        due.sort_by_key(|(disk, _)| is_first(*disk));
        for (disk, &start) in due {
            if self.comparing.len() >= at_once * if is_first(disk) { 1 } else { 2 } {
                break;
            }
            let (repair, tables, disk) = (repair.clone(), tables.clone(), *disk);
            self.comparing.insert(disk);
            self.tasks.spawn(Reserve::lend_to(async move {
                Ended::Comparison(disk, start, repair.compare(&tables, disk).await)
            }));
        }
    }

    fn start_retries(&mut self, repair: &Repair, tables: &Tables, round: Duration) {
        let fleet = &tables.fleet;
        let doubted = BTreeSet::from_iter(fleet.doubts.keys().map(|(volume, _)| *volume));
        for volume in doubted.into_iter().filter_map(|id| tables.volume(id)) {
            let doubts = fleet.awaited(volume).filter(|it| fleet.answers(*it));
            let doubts = Vec::from_iter(doubts.filter_map(|it| fleet.doubt(volume.id, it)));
            let (circumstances, last) =
                (fleet.circumstances(volume), self.attempts.get(&volume.id));
            let last = last.filter(|it| it.circumstances == circumstances);
            let most_doublings =
                match doubts.iter().any(|it| it.failures.is_some() || it.scope == Scope::Bytes) {
                    true => MOST_DOUBLINGS.0,
                    false => MOST_DOUBLINGS.1,
                };
            let is_resting =
                |it: &Attempt| it.ended_at.elapsed() < round * (1 << it.count.min(most_doublings));
            if self.retrying.len() >= RETRIES_AT_ONCE {
                break;
            }
            if doubts.is_empty() || last.is_some_and(is_resting) || !self.retrying.insert(volume.id)
            {
                continue;
            }
            let count = last.map_or(0, |it| it.count + 1);
            let attempt = Attempt { count, ended_at: Instant::now(), circumstances };
            self.attempts.insert(volume.id, attempt);
            let copies = Vec::from_iter(doubts.iter().map(|it| (it.disk, it.scope.clone())));
            let (repair, fleet, volume) = (repair.clone(), fleet.clone(), volume.clone());
            self.tasks.spawn(Reserve::lend_to(async move {
                if let Err(error) = repair.check(&fleet, &volume, copies).await {
                    tracing::warn!(volume = %volume.id, %error, "a volume will be checked again");
                }
                Ended::Retry(volume.id)
            }));
        }
    }
}

#[tessera_runtime::boxed]
impl Repair {
    /// Once this has succeeded, each copy on the disk is whole or in doubt.
    async fn compare(&self, tables: &Tables, disk: DiskId) -> Result<()> {
        let Tables { fleet, volumes, .. } = tables;
        let mut held = Vec::from_iter(volumes.iter().filter(|it| it.held_since(disk).is_some()));
        // Their writes are the latest, and so the likeliest to be lost.
        held.sort_by_key(|it| it.is_sealed);
        let checks = Vec::from_iter(held.into_iter().map(|it| self.compare_copy(fleet, it, disk)));
        let checks = stream::iter(checks).buffer_unordered(VOLUMES_AT_ONCE).boxed();
        let (welcomed, checked) = (self.welcome(tables, disk).await, checks.try_collect().await);
        if let Err(error) = welcomed {
            tracing::warn!(%disk, %error, "a disk that has returned will read its records later");
        }
        checked
    }

    async fn compare_copy(&self, fleet: &Fleet, volume: &VolumeRecord, disk: DiskId) -> Result<()> {
        match volume.is_complete_on(disk) {
            true => self.check(fleet, volume, vec![(disk, Scope::Listing)]).await,
            // It may be called complete for what it was given before it started.
            false => Doubt::new(volume.id, disk, Scope::Listing).raise(&self.ledger().await?).await,
        }
    }

    /// Has a disk that was away catch up with its volumes' records, and offer those that were taken from it.
    async fn welcome(&self, tables: &Tables, id: DiskId) -> Result<()> {
        let Some(record) = tables.fleet.get(id) else { return Ok(()) };
        let (disk, mut outcome) = (self.connector.connect(record), Ok(()));
        for held in within(CALL_TIME, disk.volumes()).await? {
            let is_current = tables.volume(held.id) == Some(&held) && held.held_since(id).is_some();
            if held.erasure(id).is_none() && !is_current {
                outcome = outcome.and(within(CALL_TIME, disk.follow(held.id)).await.map(drop));
            }
        }
        outcome
    }
}
