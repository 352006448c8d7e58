//! How far the migration has come, and what is in its way.
//!
//! Nothing keeps totals, since they would be a hot key and could drift. A small estate is counted
//! whenever someone asks. A large one is counted for at most a tenth of the time, in the background,
//! and everyone who asks meanwhile gets the last count at once.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use tessera_catalog::{Authority, CatalogError, Kind, RepositoryName, RepositoryRecord};
use tessera_legacy::{Listed, all_pages};
use tessera_metadata::{Key, Partition};
use tessera_runtime::Timestamp;
use tokio::time::{Instant, timeout};

use super::{
    AccountStatus, Blocked, PARTITIONS_AT_ONCE, Phase, Remaining, RepositoryStatus, Stage, Status,
    Tally,
};
use crate::control::Control;
use crate::progress::Progress;
use crate::work::{Job, Task};
use crate::{Goal, Migration, Result, Selection};

const SMALL_ESTATE_REPOSITORIES: u64 = 10_000;
const REST_FACTOR: u32 = 10;
/// Before the start, the legacy hub's own list is counted, for at most this long.
const LISTING_TIMEOUT: Duration = Duration::from_secs(3);
/// The rate is taken over at least this long.
const RATE_WINDOW: Duration = Duration::from_secs(5);
const MOST_QUEUES_AT_ONCE: usize = 64;
const ACCOUNTS_SHOWN: usize = 50;
const BLOCKED_SHOWN: usize = 100;

/// One count.
#[derive(Clone)]
pub(crate) struct Census {
    began: Instant,
    next_due: Instant,
    counted_at: Timestamp,
    /// Whether there was work left when it began.
    busy: bool,
    complete: bool,
    total: Tally,
    /// Those with the most left to do come first.
    accounts: Arc<[AccountStatus]>,
    blocked: Vec<Blocked>,
    /// Two earlier readings of the bytes copied, the older first.
    readings: [(Timestamp, u64); 2],
}

/// What is recorded about one repository.
#[derive(Default)]
struct Facts {
    authority: Option<Authority>,
    progress: Option<Progress>,
    running: bool,
    left_bytes: u64,
    problems: Vec<String>,
}

impl Facts {
    fn add_job(&mut self, job: Job) {
        match job.task {
            Task::Verify { .. } => return,
            Task::Strand { bytes_left, .. } => self.left_bytes += bytes_left,
            Task::Enrol { .. } | Task::Repository(_) => {}
        }
        self.running |= job.is_running();
        self.problems.extend(job.problems);
    }

    fn stage(&self) -> Stage {
        match (&self.authority, &self.progress) {
            (Some(Authority::Switched { .. }), _) => Stage::Switched,
            (Some(Authority::Sealed { .. }), _) => Stage::Sealed,
            (_, Some(progress)) if progress.parked && !self.running => Stage::Converted,
            (_, None) if !self.running && self.problems.is_empty() => Stage::Legacy,
            _ => Stage::Converting,
        }
    }

    fn tally(&self) -> Tally {
        let stage = self.stage();
        Tally {
            legacy: (stage == Stage::Legacy).into(),
            converting: (!matches!(stage, Stage::Legacy | Stage::Switched)).into(),
            converted: (stage == Stage::Converted).into(),
            switched: (stage == Stage::Switched).into(),
            blocked: (!self.problems.is_empty()).into(),
            sized: self.progress.is_some().into(),
            found_bytes: self.progress.as_ref().map_or(0, |it| it.bytes).max(self.left_bytes),
            left_bytes: self.left_bytes,
        }
    }
}

impl Migration {
    /// Whether workers have anything left to do for the selected repositories.
    pub async fn remaining(&self, selection: &Selection) -> Result<Remaining> {
        // The listing is looked at first, since it queues jobs in every partition.
        let control = self.current_control().await?;
        if control.started.is_none() {
            return Ok(Remaining::NotStarted);
        }
        let is_work = |task: &Task| matches!(task, Task::Repository(_) | Task::Strand { .. });
        let mut queues: Vec<_> =
            selection.repositories.iter().map(|name| self.jobs_of(name)).collect();
        for queue in self.metadata.partitions().map(Key::new) {
            queues.extend(
                selection.accounts.iter().map(|account| queue.clone().with(account).with([0])),
            );
            queues.extend(selection.is_everything().then_some(queue));
        }
        // A repository that was selected by name was queued without a listing.
        let by_name = |name| control.goals.names(name);
        let needs_listing = selection.repositories.is_empty()
            || !selection.accounts.is_empty()
            || !selection.repositories.iter().all(by_name);
        let busy = needs_listing && control.listings_done < control.listings_asked
            || self.any_job(queues, is_work).await?;
        Ok(if busy { Remaining::Work } else { Remaining::Nothing })
    }

    pub(super) async fn any_job(
        &self,
        queues: Vec<Key<Job>>,
        wanted: fn(&Task) -> bool,
    ) -> Result<bool> {
        // While there is work the first few answer, so the batches start small.
        let (mut queues, mut at_once) = (queues.into_iter().peekable(), 1);
        while queues.peek().is_some() {
            let looks = queues.by_ref().take(at_once).map(|queue| {
                let jobs = self.metadata.scan_all(queue);
                jobs.try_any(move |(_, job)| std::future::ready(wanted(&job.value.task)))
            });
            if try_join_all(looks).await?.contains(&true) {
                return Ok(true);
            }
            at_once = MOST_QUEUES_AT_ONCE.min(at_once * 2);
        }
        Ok(false)
    }

    /// The whole migration, with the share of one account or of those with the most left to do.
    pub async fn status(&self, account: Option<&str>) -> Result<Status> {
        let (remaining, control) =
            (self.remaining(&Selection::default()).await?, self.current_control().await?);
        let census = self.census(remaining).await?;
        let total = census.total;
        let phase = match remaining {
            Remaining::NotStarted => Phase::NotStarted,
            Remaining::Work if control.paused => Phase::Paused,
            Remaining::Work => Phase::Running,
            Remaining::Nothing if total.unswitched() > 0 => Phase::Idle,
            Remaining::Nothing if control.verified.is_some() => Phase::Verified,
            Remaining::Nothing => Phase::Switched,
        };
        let (then, copied_then) = census.readings[0];
        let milliseconds = census.counted_at.0.saturating_sub(then.0).max(1);
        let rate =
            total.copied_bytes().saturating_sub(copied_then) as f64 * 1e3 / milliseconds as f64;
        let bytes_per_second = if phase == Phase::Running { rate as u64 } else { 0 };
        let unsized_bytes = total.legacy.saturating_mul(total.found_bytes / total.sized.max(1));
        let accounts =
            census.accounts.iter().filter(|it| account.is_none_or(|name| name == it.account));
        Ok(Status {
            phase,
            counted_at: census.counted_at,
            complete: census.complete,
            limit_bytes_per_second: control.bytes_per_second,
            bytes_per_second,
            seconds_left: total
                .left_bytes
                .saturating_add(unsized_bytes)
                .checked_div(bytes_per_second),
            repositories: total,
            accounts: accounts.take(ACCOUNTS_SHOWN).cloned().collect(),
            blocked: census.blocked,
        })
    }

    /// Who has authority over one repository, and what blocks its switch.
    pub async fn repository_status(&self, name: &RepositoryName) -> Result<RepositoryStatus> {
        let record = match self.catalog.lookup(name).await? {
            Some(record) if !record.deleted => Some(record),
            seen => self.confirm(name, seen).await?.filter(|record| !record.deleted),
        };
        let record = record.ok_or_else(|| CatalogError::RepositoryNotFound(name.clone()))?;
        let (authority, progress) = (Some(record.record.authority), self.progress(name).await?);
        let mut facts = Facts { authority, progress, ..Facts::default() };
        let mut jobs = self.metadata.scan_all(self.jobs_of(name));
        while let Some((_, job)) = jobs.try_next().await? {
            facts.add_job(job.value);
        }
        let control = self.current_control().await?;
        let (stage, goal) = (facts.stage(), control.goals.of(name));
        let switched = stage == Stage::Switched;
        let mut waiting_for = facts.problems;
        let mut note = |applies: bool, what: String| {
            waiting_for.extend((applies && !switched).then_some(what))
        };
        note(goal != Some(Goal::Switch), format!("`tessera migrate start --repository {name}`"));
        note(control.paused, "`tessera migrate resume`".to_owned());
        note(facts.left_bytes > 0, format!("{} more bytes to be copied", facts.left_bytes));
        note(goal.is_some() && stage == Stage::Legacy, "a free worker".to_owned());
        note(facts.running && facts.left_bytes == 0, "the worker that is importing it".to_owned());
        Ok(RepositoryStatus {
            repository: name.to_string(),
            authority: if switched { "tessera" } else { "legacy" }.to_owned(),
            stage,
            goal,
            found_bytes: facts.progress.map(|progress| progress.bytes),
            left_bytes: facts.left_bytes,
            waiting_for,
        })
    }

    async fn census(&self, remaining: Remaining) -> Result<Census> {
        let asked = Instant::now();
        let last = self.census.lock().clone();
        // A count from before the end must not be shown after `wait` has returned.
        let is_late = |last: &Census| remaining == Remaining::Nothing && last.busy;
        let is_large = |last: &Census| {
            last.total.unswitched() + last.total.switched > SMALL_ESTATE_REPOSITORIES
        };
        let Some(last) = last.filter(|last| is_large(last) && !is_late(last)) else {
            let _turn = self.census_turn.lock().await;
            let shared = self.census.lock().clone().filter(|last| last.began >= asked);
            return if let Some(shared) = shared {
                Ok(shared)
            } else {
                self.count(remaining).await
            };
        };
        if last.next_due <= asked
            && let Ok(turn) = self.census_turn.clone().try_lock_owned()
        {
            let migration = self.clone();
            tokio::spawn(async move {
                if let Err(error) = migration.count(remaining).await {
                    tracing::warn!(%error, "the migration could not be counted");
                }
                drop(turn);
            });
        }
        Ok(last)
    }

    async fn count(&self, remaining: Remaining) -> Result<Census> {
        let (began, counted_at, control) =
            (Instant::now(), Timestamp::now(), self.current_control().await?);
        let (mut accounts, mut blocked) = (BTreeMap::<String, Tally>::new(), Vec::new());
        let partitions = stream::iter(self.metadata.partitions()).map(|each| self.facts_in(each));
        let mut partitions = partitions.buffered(PARTITIONS_AT_ONCE).boxed();
        while let Some(repositories) = partitions.try_next().await? {
            for (repository, facts) in repositories {
                if let Some(account) =
                    repository.split('/').nth(1).filter(|_| facts.authority.is_some())
                {
                    accounts.entry(account.to_owned()).or_default().add(&facts.tally());
                }
                if !facts.problems.is_empty() && blocked.len() < BLOCKED_SHOWN {
                    blocked.push(Blocked { repository, problems: facts.problems });
                }
            }
        }
        let complete =
            control.estate_is_known() || self.count_unlisted(&control, &mut accounts).await;

        let mut total = Tally::default();
        accounts.values().for_each(|tally| total.add(tally));
        let mut accounts: Vec<_> =
            accounts.into_iter().map(|(account, tally)| AccountStatus { account, tally }).collect();
        accounts.sort_by_key(|it| {
            std::cmp::Reverse((it.tally.left_bytes, it.tally.unswitched(), it.tally.found_bytes))
        });
        let mut last = self.census.lock();
        let beginning = [(control.started.unwrap_or(counted_at), 0); 2];
        let readings =
            match last.as_ref().filter(|last| last.busy).map_or(beginning, |last| last.readings) {
                [_, newer] if newer.0.age() > RATE_WINDOW => {
                    [newer, (counted_at, total.copied_bytes())]
                }
                readings => readings,
            };
        let (next_due, busy) =
            (began + began.elapsed() * REST_FACTOR, remaining == Remaining::Work);
        let accounts = accounts.into();
        let census = Census {
            began,
            next_due,
            counted_at,
            busy,
            complete,
            total,
            accounts,
            blocked,
            readings,
        };
        Ok(last.insert(census).clone())
    }

    /// Until workers have listed the legacy hub, few of its repositories have records. This counts
    /// the rest from its own list, and returns whether that could be read to the end.
    async fn count_unlisted(
        &self,
        control: &Control,
        accounts: &mut BTreeMap<String, Tally>,
    ) -> bool {
        let mut theirs = BTreeMap::<String, u64>::new();
        let listing = async {
            for kind in Kind::ALL {
                let mut all = all_pages(|cursor| self.legacy.repositories(kind, None, cursor));
                while let Some(listed) = all.try_next().await.ok()? {
                    if let Listed::Repository(repository) = listed {
                        *theirs.entry(repository.name.owner().to_owned()).or_default() += 1;
                    }
                }
            }
            Some(())
        };
        let complete = timeout(LISTING_TIMEOUT, listing).await.is_ok_and(|listed| listed.is_some());
        if complete && control.started.is_none() {
            // Records of repositories that were deleted behind our back do not count.
            accounts.values_mut().for_each(|tally| tally.legacy = 0);
        }
        for (account, count) in theirs {
            let tally = accounts.entry(account).or_default();
            tally.legacy = tally
                .legacy
                .max(count.saturating_sub(tally.converting + tally.sized.min(tally.switched)));
        }
        complete
    }

    /// By the repository's name, or by a description for a job that belongs to none.
    async fn facts_in(&self, partition: Partition) -> Result<BTreeMap<String, Facts>> {
        let mut all = BTreeMap::<String, Facts>::new();
        let text = |suffix: &[u8]| String::from_utf8_lossy(suffix).into_owned();
        let mut jobs = self.metadata.scan_all(Key::<Job>::new(partition));
        while let Some((_, job)) = jobs.try_next().await? {
            let name = job
                .value
                .task
                .name()
                .map_or("the listing of the legacy hub".to_owned(), ToString::to_string);
            all.entry(name).or_default().add_job(job.value);
        }
        let mut records = self.metadata.scan_all(Key::<RepositoryRecord>::new(partition));
        while let Some((key, record)) = records.try_next().await? {
            if !record.value.deleted {
                all.entry(text(key.suffix())).or_default().authority = Some(record.value.authority);
            }
        }
        let mut progress = self.metadata.scan_all(Key::<Progress>::new(partition));
        while let Some((key, progress)) = progress.try_next().await? {
            all.entry(text(key.suffix())).or_default().progress = Some(progress.value);
        }
        Ok(all)
    }
}
