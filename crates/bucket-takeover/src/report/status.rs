//! How far the takeover has come, as its jobs tell it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use parking_lot::Mutex;
use tessera_buckets::{Layout, Portion, Stage as BucketStage};
use tessera_catalog::RepositoryName;
use tessera_keyspace::Custody;
use tessera_migration::{
    AccountStatus, Blocked, Control, Goal, MigrationPhase, Orders, Remaining, RepositoryStatus,
    Selection, Stage, Status, Tally, Waivers,
};
use tessera_runtime::Timestamp;

use crate::attachment::{is_released, other_buckets};
use crate::orders::concerns;
use crate::work::{Job, Jobs, Kind, State};
use crate::{Error, Result};

const BLOCKED_SHOWN: usize = 100;
/// The rate is that of about this long.
const RATE_PERIOD: Duration = Duration::from_secs(30);

pub(crate) struct Reporter {
    layouts: Arc<[Layout]>,
    orders: Arc<Orders>,
    waivers: Arc<Waivers>,
    jobs: Jobs,
    /// How much had been copied at each recent count.
    readings: Mutex<VecDeque<(Timestamp, u64)>>,
}

/// One bucket, as it was read.
struct Census {
    stage: BucketStage,
    root: RepositoryName,
    index: Option<Job>,
    repositories: Vec<(Portion, Option<Job>)>,
}

#[tessera_runtime::boxed]
impl Reporter {
    pub(crate) fn new(
        layouts: Arc<[Layout]>,
        orders: Arc<Orders>,
        waivers: Arc<Waivers>,
        jobs: Jobs,
    ) -> Self {
        Self { layouts, orders, waivers, jobs, readings: Mutex::default() }
    }

    pub(crate) async fn status(&self, account: Option<&str>) -> Result<Status> {
        let (control, buckets) = (self.orders.current().await?, self.count().await?);
        let (mut total, mut accounts, mut blocked) =
            (Tally::default(), BTreeMap::new(), Vec::new());
        for Census { root, index, repositories, .. } in &buckets {
            let jobs = repositories.iter().map(|(portion, job)| (&portion.name, job));
            for (name, job) in [(root, index)].into_iter().chain(jobs) {
                let Some(job) = job.as_ref().filter(|it| !it.problems.is_empty()) else { continue };
                // What blocks a whole bucket blocks each of its repositories, and is shown once.
                let is_shown = |it: &Blocked| it.problems == job.problems;
                if blocked.len() < BLOCKED_SHOWN && !blocked.iter().any(is_shown) {
                    blocked.push(Blocked {
                        repository: name.to_string(),
                        problems: job.problems.clone(),
                    });
                }
            }
            for (portion, job) in repositories {
                let tally = tally(portion, job.as_ref());
                total.add(&tally);
                accounts.entry(root.owner()).or_insert_with(Tally::default).add(&tally);
            }
        }
        let others = other_buckets((&self.jobs.metadata, &self.waivers), &self.layouts).await?;
        let is_closed =
            others.is_empty() && buckets.iter().all(|it| it.stage >= BucketStage::Closed);
        blocked.extend(others.iter().map(|(root, obstacle)| Blocked {
            repository: root.to_string(),
            problems: vec![obstacle.to_string()],
        }));
        let started = Vec::from_iter(buckets.iter().filter(|it| it.stage >= BucketStage::Started));
        let phase = match remaining(&control, &started, &Selection::default()) {
            Remaining::NotStarted => MigrationPhase::NotStarted,
            Remaining::Work | Remaining::Blocked if control.paused => MigrationPhase::Paused,
            Remaining::Work | Remaining::Blocked => MigrationPhase::Running,
            Remaining::Nothing if total.unswitched() > 0 || !is_closed => MigrationPhase::Idle,
            Remaining::Nothing if is_released(&self.jobs.metadata, &self.layouts).await? => {
                MigrationPhase::Verified
            }
            Remaining::Nothing => MigrationPhase::Switched,
        };
        let rate = self.rate(total.copied_bytes());
        let bytes_per_second = if phase == MigrationPhase::Running { rate } else { 0 };
        accounts.retain(|name, _| account.is_none_or(|wanted| wanted == *name));
        let accounts =
            accounts.into_iter().map(|(it, tally)| AccountStatus { account: it.into(), tally });
        let frozen =
            self.layouts.iter().zip(&buckets).filter(|it| it.1.stage >= BucketStage::Switching);
        Ok(Status {
            phase,
            counted_at: Timestamp::now(),
            complete: buckets.iter().all(|it| it.stage >= BucketStage::Indexed),
            limit_bytes_per_second: control.bytes_per_second,
            limit_requests_per_second: control.requests_per_second,
            bytes_per_second,
            seconds_left: total.seconds_left(bytes_per_second),
            repositories: total,
            accounts: accounts.collect(),
            blocked,
            is_of_buckets: true,
            frozen_buckets: frozen.map(|(layout, _)| layout.bucket.clone()).collect(),
            only_there: Default::default(),
        })
    }

    pub(crate) async fn remaining(&self, selection: &Selection) -> Result<Remaining> {
        let (control, buckets) = (self.orders.current().await?, self.count().await?);
        let concerned = Vec::from_iter(buckets.iter().filter(|it| concerns(selection, &it.root)));
        if concerned.is_empty() {
            return Err(no_such_repository());
        }
        let remaining = remaining(&control, &concerned, selection);
        let mut all = buckets.iter().flat_map(|it| &it.repositories);
        if remaining == Remaining::Nothing && !all.any(|(it, _)| selection.covers(&it.name)) {
            return Err(no_such_repository());
        }
        Ok(remaining)
    }

    pub(crate) async fn repository(&self, name: &RepositoryName) -> Result<RepositoryStatus> {
        let (control, buckets) = (self.orders.current().await?, self.count().await?);
        let mut all = buckets.into_iter().flat_map(|it| it.repositories);
        let (portion, job) = all.find(|(it, _)| it.name == *name).ok_or_else(no_such_repository)?;
        let (custody, goal) = (portion.keys.custody().await?, control.goals.of(name));
        let stage = match (custody, &job) {
            (Custody::Switched | Custody::Detached, _) => Stage::Switched,
            (Custody::Sealed, _) => Stage::Sealed,
            (Custody::Legacy, None) => Stage::Legacy,
            (Custody::Legacy, Some(job)) if job.state == State::Done => Stage::Converted,
            _ => Stage::Converting,
        };
        let Job { found_bytes, left_bytes, problems: mut waiting_for, .. } =
            job.unwrap_or_default();
        let mut note = |applies: bool, what: String| {
            waiting_for.extend((applies && stage != Stage::Switched).then_some(what));
        };
        note(goal != Some(Goal::Switch), format!("`tessera migrate start --repository {name}`"));
        note(control.paused, "`tessera migrate resume`".to_owned());
        note(left_bytes > 0, format!("{left_bytes} more bytes to be copied"));
        note(goal.is_some() && stage == Stage::Legacy, "a free worker".to_owned());
        let authority = if custody >= Custody::Frozen { "tessera" } else { "legacy" }.to_owned();
        let repository = name.to_string();
        Ok(RepositoryStatus {
            repository,
            authority,
            stage,
            goal,
            found_bytes,
            left_bytes,
            waiting_for,
        })
    }

    /// The name that stands for a repository's whole bucket.
    pub(crate) async fn root_of(&self, name: &RepositoryName) -> Result<RepositoryName> {
        let has_it = |bucket: &Census| bucket.repositories.iter().any(|(it, _)| it.name == *name);
        Ok(self.count().await?.into_iter().find(has_it).ok_or_else(no_such_repository)?.root)
    }

    /// Whether a legacy bucket may well have been turned off.
    pub(crate) async fn is_given_up(&self, layout: &Layout) -> Result<bool> {
        is_released(&self.jobs.metadata, std::slice::from_ref(layout)).await
    }

    /// The stage and the jobs come first, so that no repository of a bucket that they call done is missed.
    async fn count(&self) -> Result<Vec<Census>> {
        let mut buckets = Vec::new();
        for layout in self.layouts.iter() {
            let (stage, root) = (layout.stage().await?, layout.root.name.clone());
            let index = self.jobs.all(layout, Kind::Index).await?.remove("");
            let mut jobs = self.jobs.all(layout, Kind::Convert).await?;
            let with_job = |portion: Portion| {
                let job = jobs.remove(&portion.prefix);
                (portion, job)
            };
            let repositories = layout.portions().map_ok(with_job).try_collect().await?;
            buckets.push(Census { stage, root, index, repositories });
        }
        Ok(buckets)
    }

    fn rate(&self, copied_bytes: u64) -> u64 {
        let (mut readings, now) = (self.readings.lock(), Timestamp::now());
        while readings.get(1).is_some_and(|(at, _)| at.age() > RATE_PERIOD) {
            readings.pop_front();
        }
        if readings.back().is_none_or(|(at, _)| at.seconds() != now.seconds()) {
            readings.push_back((now, copied_bytes));
        }
        let (then, copied_then) = readings[0];
        let milliseconds = now.0.saturating_sub(then.0).max(1000);
        (copied_bytes.saturating_sub(copied_then) as f64 * 1e3 / milliseconds as f64) as u64
    }
}

pub(super) fn no_such_repository() -> Error {
    Error::Refused("no repository of a legacy bucket has that name or owner".into())
}

fn tally(portion: &Portion, job: Option<&Job>) -> Tally {
    let is_switched = portion.is_born_here || job.is_some_and(|it| it.is_switched);
    let Some(job) = job else {
        return Tally {
            switched: is_switched.into(),
            legacy: (!is_switched).into(),
            ..Tally::default()
        };
    };
    Tally {
        legacy: 0,
        converting: (!is_switched).into(),
        converted: (!is_switched && job.state == State::Done).into(),
        switched: is_switched.into(),
        blocked: (!job.problems.is_empty()).into(),
        sized: job.found_bytes.is_some().into(),
        found_bytes: job.found_bytes.unwrap_or(0),
        left_bytes: job.left_bytes,
    }
}

fn remaining(control: &Control, buckets: &[&Census], selection: &Selection) -> Remaining {
    if buckets.is_empty()
        || buckets.iter().any(|it| it.stage < BucketStage::Started)
        || !control.goals.concern(selection)
    {
        return Remaining::NotStarted;
    }
    let number = control.listings_asked;
    let is_blocked = |it: &Job| it.state == State::Blocked && it.number >= number;
    let mut remaining = Remaining::Nothing;
    for bucket in buckets.iter().filter(|it| it.stage < BucketStage::Detached) {
        let is_wanted = |it: &Portion| {
            Job::is_indexed(bucket.stage, bucket.index.as_ref(), number)
                && !it.is_born_here
                && selection.covers(&it.name)
                && control.goals.of(&it.name).is_some()
        };
        let jobs = bucket.repositories.iter().filter(|it| is_wanted(&it.0)).map(|it| &it.1);
        // The stage was read first, and may be from before the index was finished.
        if bucket.stage < BucketStage::Indexed && !bucket.index.as_ref().is_some_and(is_blocked) {
            return Remaining::Work;
        }
        for job in jobs.chain([&bucket.index]).filter(|it| !Job::is_done(it.as_ref(), number)) {
            if !job.as_ref().is_some_and(is_blocked) {
                return Remaining::Work;
            }
            remaining = Remaining::Blocked;
        }
    }
    remaining
}
