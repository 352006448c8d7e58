//! The worker that leads: it watches the disks, starts the most urgent copies, and reports.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use serde::{Deserialize, Serialize};
use tessera_disk::{COPIES, DiskId, DiskRecord, Doubt, Error, Result, VolumeId, VolumeRecord};
use tessera_jobs::{Lease, has_passed};
use tessera_metadata::{Key, Partition, Record};
use tessera_runtime::{Reserve, Timestamp, in_place};
use tokio::sync::watch;
use tokio::task::{JoinError, JoinSet};
use tokio::time::{Instant, sleep, sleep_until};

use crate::Repair;
use crate::fleet::Circumstances;
use crate::plan::{Plan, Planner};
use crate::proving::Proving;
use crate::refill::Outcome;
use crate::running::{Copying, Running};
use crate::scrub::Tables;
use crate::status::{Survey, standings};
use crate::watch::Watch;

/// With nothing happening, the table of volumes is read once in so many rounds.
const ROUNDS_BETWEEN_SCANS: u32 = 12;
/// A longer table is read more seldom, so that the records read in a second do not grow with it.
const VOLUMES_PER_SCAN: usize = 10_000;
/// After hearing too few disks for so many rounds, a worker lets another lead.
const ROUNDS_OF_DOUBT: u32 = 6;
/// With fewer volumes, planning is so quick that it is done whenever a copy ends.
const FEW_VOLUMES: usize = 1024;
/// A disk that is full, or has failed so many copies of one volume, is passed over for a while.
const FAILURES_BEFORE_SHUNNING: u32 = 3;
const ROUNDS_OF_SHUNNING: u32 = 60;
/// A copy that could not be finished is tried again when a holder returns, and after so many rounds.
const ROUNDS_BETWEEN_UNFINISHED: u32 = 720;
const SETTLING_TIME: Duration = Duration::from_millis(100);

/// The lease.
#[derive(Serialize, Deserialize)]
struct Leader(Timestamp);

impl Record for Leader {
    const TABLE: &'static str = tessera_metadata::table!("disk-leader", Dropped);
    const REPEATABLE: bool = true;
}

/// Why a volume is not being worked on just now.
struct Setback {
    failures: u32,
    until: Instant,
    circumstances: Circumstances,
    problem: String,
}

struct Leading {
    repair: Repair,
    round: Duration,
    tables: Tables,
    tasks: JoinSet<(VolumeId, Result<Outcome>)>,
    running: Running,
    proving: Proving,
    setbacks: BTreeMap<VolumeId, Setback>,
    shunned: BTreeMap<DiskId, Instant>,
    /// From when each disk may take part in evening out.
    at_rest_from: BTreeMap<DiskId, Instant>,
}

#[tessera_runtime::boxed]
impl Repair {
    /// Leads whenever no other worker does. It never returns.
    pub async fn run(self) {
        let stalled_after = (self.round() * 4).max(Duration::from_secs(4));
        loop {
            match Reserve::lend_to(self.lead_if_vacant(stalled_after)).await {
                Ok(()) => {}
                Err(error) => {
                    tracing::warn!(%error, "the disks could not be watched, and will be again")
                }
            }
            sleep(stalled_after / 2).await;
        }
    }

    /// How often the disks are asked.
    fn round(&self) -> Duration {
        (self.settings.repair_after / 6).clamp(Duration::from_millis(250), Duration::from_secs(5))
    }

    async fn lead_if_vacant(&self, stalled_after: Duration) -> Result<()> {
        let key = Key::<Leader>::new(Partition(0));
        let seen = self.metadata.glance().get(&key).await?;
        if seen.as_ref().is_some_and(|it| !has_passed(it.value.0, stalled_after)) {
            return Ok(());
        }
        let mut lease = Lease::new(&self.metadata, key, seen.map(|it| it.version), stalled_after);
        let work = self.lead().map(Ok::<_, Error>);
        if lease.hold(|| Leader(Timestamp::now()), work).await?.is_some() {
            lease.write(&Leader(Timestamp(0))).await?;
        }
        Ok(())
    }

    /// Returns if it hears so few disks that another worker had better try.
    async fn lead(&self) {
        let (publish, published) = watch::channel(Tables::default());
        let mut scrub = JoinSet::new();
        scrub.spawn(Reserve::lend_to(self.clone().keep_scrubbing(published)));
        let (tables, tasks, running, proving, setbacks, shunned, at_rest_from) = Default::default();
        let (repair, round) = (self.clone(), self.round());
        let mut leading = Leading {
            repair,
            round,
            tables,
            tasks,
            running,
            proving,
            setbacks,
            shunned,
            at_rest_from,
        };
        let (mut watch, mut scanned_at) = (Watch::default(), None::<Instant>);
        let mut hopeful_at = Instant::now();
        loop {
            let next_round = Instant::now() + round;
            let turn = async {
                let mut asked = self.ask_disks(&mut watch).await?;
                let is_due = scanned_at
                    .is_none_or(|it| it.elapsed() >= leading.time_between_scans())
                    || standings(&asked.fleet) != standings(&leading.tables.fleet);
                asked.fleet.drained.clone_from(&leading.tables.fleet.drained);
                leading.tables.fleet = asked.fleet.into();
                if is_due {
                    leading.scan().await?;
                    scanned_at = Some(Instant::now());
                }
                leading.proving.begin_round();
                leading.prove().await?;
                publish.send_replace(leading.tables.clone());
                in_place(|| leading.start_what_is_due());
                leading.report().await?;
                leading.work_until(next_round).await?;
                Ok::<_, Error>(asked.is_doubtful && leading.running.is_empty())
            };
            match turn.await {
                Ok(false) => hopeful_at = Instant::now(),
                Ok(true) if hopeful_at.elapsed() > round * ROUNDS_OF_DOUBT => return,
                Ok(true) => {}
                Err(error) => {
                    tracing::warn!(%error, "the disks could not be surveyed, and will be again");
                    scanned_at = None;
                    sleep(round).await;
                }
            }
        }
    }
}

fn unwrap<T>(ended: Result<T, JoinError>) -> T {
    ended.unwrap_or_else(|it| std::panic::resume_unwind(it.into_panic()))
}

impl Leading {
    fn time_between_scans(&self) -> Duration {
        let length = (self.tables.volumes.len() / VOLUMES_PER_SCAN) as u32;
        self.round
            * if self.running.is_empty() { ROUNDS_BETWEEN_SCANS * length.max(1) } else { length }
    }

    async fn scan(&mut self) -> Result<()> {
        let (mut volumes, damaged) =
            VolumeRecord::all_that_are_sound(&self.repair.metadata).await?;
        volumes.sort_by_key(|it| it.id);
        let named = volumes.iter().flat_map(VolumeRecord::disks);
        for disk in BTreeSet::from_iter(named.filter(|it| self.tables.fleet.get(*it).is_none())) {
            self.repair.enter_unknown(disk).await?;
        }
        (self.tables.volumes, self.tables.damaged) = (volumes.into(), damaged.into());
        Ok(())
    }

    async fn prove(&mut self) -> Result<()> {
        self.proving.settle(&self.repair, &mut self.tables).await?;
        self.proving.start_what_is_due(&self.repair, &self.tables, self.round);
        Ok(())
    }

    /// Starts further copies as others end.
    async fn work_until(&mut self, end: Instant) -> Result<()> {
        loop {
            let ended = tokio::select! {
                biased;
                Some(ended) = self.tasks.join_next() => ended,
                () = sleep_until(end) => return Ok(()),
                Some(ended) = self.proving.tasks.join_next() => {
                    self.proving.note(unwrap(ended));
                    // Checks that end together are recorded together.
                    sleep_until(end.min(Instant::now() + SETTLING_TIME)).await;
                    while let Some(ended) = self.proving.tasks.try_join_next() {
                        self.proving.note(unwrap(ended));
                    }
                    self.prove().await?;
                    if self.proving.tasks.is_empty() {
                        self.report().await?;
                    }
                    continue;
                }
            };
            let (id, outcome) = unwrap(ended);
            let targets = self.running.end(id).targets;
            let current = VolumeRecord::read(&self.repair.metadata, id).await?;
            if let (Some(current), Ok(at)) =
                (current, self.tables.volumes.binary_search_by_key(&id, |it| it.id))
            {
                Arc::make_mut(&mut self.tables.volumes)[at] = current.value;
            }
            self.note(id, targets, outcome);
            if Instant::now() >= end {
                return Ok(());
            }
            if self.tasks.is_empty() || self.tables.volumes.len() < FEW_VOLUMES {
                self.start_what_is_due();
            }
        }
    }

    fn note(&mut self, id: VolumeId, targets: Vec<DiskId>, outcome: Result<Outcome>) {
        let failures = self.setbacks.remove(&id).map_or(0, |it| it.failures) + 1;
        let (rounds, problem) = match outcome {
            Ok(Outcome::Done | Outcome::Overtaken) => return,
            Ok(Outcome::Unfinished(problem)) => {
                (ROUNDS_BETWEEN_UNFINISHED.min(1 << failures.min(16)), problem)
            }
            Err(error) => {
                if error == Error::Full || failures.is_multiple_of(FAILURES_BEFORE_SHUNNING) {
                    let until = Instant::now() + self.round * ROUNDS_OF_SHUNNING;
                    self.shunned.extend(targets.into_iter().map(|disk| (disk, until)));
                }
                (failures.min(ROUNDS_BETWEEN_SCANS), error.to_string())
            }
        };
        tracing::warn!(volume = %id, problem, "a volume's repair is held up");
        let circumstances =
            self.tables.volume(id).map_or(Vec::new(), |it| self.tables.fleet.circumstances(it));
        let (until, problem) =
            (Instant::now() + self.round * rounds, format!("volume {id}: {problem}"));
        self.setbacks.insert(id, Setback { failures, until, circumstances, problem });
    }

    fn start_what_is_due(&mut self) {
        let (Tables { fleet, volumes, .. }, now) = (self.tables.clone(), Instant::now());
        let repair_after = self.repair.settings.repair_after;
        self.shunned.retain(|_, until| *until > now);
        let shunned = self.shunned.keys().copied().collect();
        let planner = Planner { fleet: &fleet, repair_after, shunned: &shunned };
        let mut waiting = Vec::from_iter(volumes.iter().filter(|it| !self.running.has(it.id)));
        waiting.sort_by_cached_key(|it| fleet.copies(it));
        for volume in waiting {
            // Choosing a spare looks at every disk, so it is not done for a copy that could not begin.
            if !self.running.admits(fleet.copies(volume), &Copying::of(&fleet, volume, None)) {
                continue;
            }
            let plan = planner.plan(volume);
            let is_held_up =
                |it: &Setback| it.until > now && it.circumstances == fleet.circumstances(volume);
            if plan.is_none() && volume.erasures.is_empty() {
                self.setbacks.remove(&volume.id);
            } else if !self.setbacks.get(&volume.id).is_some_and(is_held_up) {
                self.start(volume.id, plan);
            }
        }
        for disk in fleet.members() {
            self.at_rest_from.entry(disk.id).or_insert(now + repair_after);
        }
        if self.running.is_empty() {
            let is_at_rest = |disk: &DiskRecord| self.at_rest_from[&disk.id] <= now;
            let mut moves = planner.spread_over_zones(&volumes, is_at_rest);
            if moves.is_empty() {
                moves = planner.even_out(&volumes, is_at_rest);
            }
            for (id, plan) in moves {
                self.start(id, Some(plan));
            }
        }
    }

    /// Does nothing if a disk is too busy. Without a plan, only its leftover orders to erase are withdrawn.
    fn start(&mut self, id: VolumeId, plan: Option<Plan>) {
        let Some(volume) = self.tables.volume(id).cloned() else { return };
        let copying = Copying::of(&self.tables.fleet, &volume, plan.as_ref());
        if !self.running.admits(plan.as_ref().map_or(COPIES, |it| it.copies), &copying) {
            return;
        }
        self.running.begin(id, copying);
        let (repair, fleet) = (self.repair.clone(), self.tables.fleet.clone());
        let work = async move {
            match plan {
                Some(plan) => repair.refill(&fleet, &volume, &plan).await,
                None => match VolumeRecord::read(&repair.metadata, id).await? {
                    Some(stored) => {
                        repair.announce(&fleet, &stored, &[]).await.map(|()| Outcome::Done)
                    }
                    None => Ok(Outcome::Done),
                },
            }
        };
        self.tasks.spawn(Reserve::lend_to(async move { (id, work.await) }));
    }

    async fn report(&mut self) -> Result<()> {
        let failure = |doubt: &Doubt| {
            let Doubt { volume, disk, cause, .. } = doubt;
            self.tables
                .volume(*volume)
                .filter(|it| it.is_complete_on(*disk) && self.tables.fleet.answers(*disk))?;
            Some(format!("volume {volume} on disk {disk}: {}", cause.as_ref()?))
        };
        let problem = self.setbacks.values().next().map(|it| it.problem.clone());
        let problem = problem.or_else(|| self.tables.fleet.doubts.values().find_map(failure));
        let problem = self.tables.damaged.first().cloned().or(problem);
        let survey = Survey::of(&self.tables, self.running.len(), problem);
        let drained = self.repair.publish(survey, &self.tables).await?;
        if drained != self.tables.fleet.drained {
            Arc::make_mut(&mut self.tables.fleet).drained = drained;
        }
        Ok(())
    }
}
