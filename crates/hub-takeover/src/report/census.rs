//! Counts the repositories in each stage, and their bytes.
//!
//! Nothing keeps totals, since they would be a hot key and could drift. A small estate is counted
//! whenever someone asks. A large one is counted for at most a tenth of the time, in the background,
//! and everyone who asks meanwhile gets the last count at once.
//!
//! Invariant (kept): while the migration is paused, "none has switched" is never said from an old
//! count, since operators back out on that word.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use tessera_catalog::{Authority, Kind, RepositoryRecord};
use tessera_legacy::Listed;
use tessera_metadata::Records;
use tessera_migration::{AccountStatus, Blocked, Control, Remaining, Stage, Tally};
use tessera_runtime::Timestamp;
use tokio::time::{Instant, timeout};

use super::Reporter;
use crate::Result;
use crate::switch::progress::Progress;
use crate::work::{Job, Task};

const SMALL_ESTATE_REPOSITORIES: u64 = 10_000;
const REST_FACTOR: u32 = 10;
/// Before the start, the legacy hub's own list is counted, for at most this long.
const LISTING_TIMEOUT: Duration = Duration::from_secs(3);
/// The rate is taken over at least this long.
const RATE_WINDOW: Duration = Duration::from_secs(5);
const BLOCKED_SHOWN: usize = 100;

/// One count.
#[derive(Clone)]
pub(crate) struct Census {
    began: Instant,
    next_due: Instant,
    pub(super) counted_at: Timestamp,
    /// Whether there was work left when it began.
    busy: bool,
    pub(super) complete: bool,
    pub(super) total: Tally,
    /// Those with the most left to do come first.
    pub(super) accounts: Arc<[AccountStatus]>,
    pub(super) blocked: Vec<Blocked>,
    /// Two earlier readings of the bytes copied, the older first.
    pub(super) readings: [(Timestamp, u64); 2],
}

/// What is recorded about one repository.
#[derive(Default)]
pub(super) struct Facts {
    pub(super) authority: Option<Authority>,
    pub(super) progress: Option<Progress>,
    pub(super) running: bool,
    pub(super) left_bytes: u64,
    pub(super) problems: Vec<String>,
}

impl Facts {
    pub(super) fn add_job(&mut self, job: Job) {
        match job.task {
            Task::Verify { .. } | Task::ReadBack { .. } => return,
            Task::Strand { bytes_left, .. } => self.left_bytes += bytes_left,
            Task::Discover { .. } | Task::Repository(_) | Task::Sweep { .. } => {}
        }
        self.running |= job.is_running();
        self.problems.extend(job.problems);
    }

    pub(super) fn stage(&self) -> Stage {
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

#[tessera_runtime::boxed]
impl Reporter {
    /// With `recount`, this is a count that began after the call.
    pub(super) async fn census(
        &self,
        remaining: Remaining,
        control: &Control,
        recount: bool,
    ) -> Result<Census> {
        let asked = Instant::now();
        let permits_backing_out = |last: &Census| control.paused && last.total.switched == 0;
        let last = self.census.lock().clone().filter(|last| !recount && !permits_backing_out(last));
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
            let reporter = self.clone();
            tokio::spawn(async move {
                if let Err(error) = reporter.count(remaining).await {
                    tracing::warn!(%error, "the migration could not be counted");
                }
                drop(turn);
            });
        }
        Ok(last)
    }

    async fn count(&self, remaining: Remaining) -> Result<Census> {
        let (began, counted_at, control) =
            (Instant::now(), Timestamp::now(), self.orders.current().await?);
        let (mut accounts, mut blocked) = (BTreeMap::<String, Tally>::new(), Vec::new());
        let metadata = &self.metadata;
        let tables = metadata.scan_partitions([]).zip(metadata.scan_partitions([]));
        let partitions = tables.zip(metadata.scan_partitions([])).map(facts_in);
        let mut partitions = partitions.buffered(self.queue.partitions_at_once()).boxed();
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
        let (next_due, busy) = (
            began + began.elapsed() * REST_FACTOR,
            matches!(remaining, Remaining::Work | Remaining::Blocked),
        );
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
                let mut all = self.lookups.list_all(kind, None);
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
}

type Read<R> = tessera_metadata::Result<Records<R>>;

/// One partition's, by the repository's name, or by a description for a job that belongs to none.
async fn facts_in(
    ((jobs, records), progress): ((Read<Job>, Read<RepositoryRecord>), Read<Progress>),
) -> Result<BTreeMap<String, Facts>> {
    let (mut jobs, mut records, mut progress) = (jobs?, records?, progress?);
    let mut all = BTreeMap::<String, Facts>::new();
    let text = |suffix: &[u8]| String::from_utf8_lossy(suffix).into_owned();
    while let Some((_, job)) = jobs.try_next().await? {
        let name = job.value.task.name().map(ToString::to_string);
        let name = name.unwrap_or_else(|| "the listing of the legacy hub".to_owned());
        all.entry(name).or_default().add_job(job.value);
    }
    while let Some((key, record)) = records.try_next().await? {
        if !record.value.deleted {
            all.entry(text(key.suffix())).or_default().authority = Some(record.value.authority);
        }
    }
    while let Some((key, progress)) = progress.try_next().await? {
        all.entry(text(key.suffix())).or_default().progress = Some(progress.value);
    }
    Ok(all)
}
