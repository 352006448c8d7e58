//! The record of each job: its lease while it runs, and its outcome afterwards.
//!
//! Jobs are not queued. A repository's job is due whenever its record is behind the operator's orders.
//! A record may lag behind its work, but never says that a job is done before it is.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tessera_buckets::{Layout, Stage};
use tessera_jobs::{Lease, backoff, has_passed};
use tessera_metadata::{Key, Metadata, Record};
use tessera_migration::record_limits::first_lines;
use tessera_runtime::{ErrorKind, Timestamp, fault};
use tessera_store::RepositoryId;

use crate::{Error, Result};

const FIRST_RETRY: Duration = Duration::from_millis(500);
const LONGEST_RETRY: Duration = Duration::from_secs(15);
const BLOCKED_RETRY: Duration = Duration::from_secs(600);
/// A running job's record is written four times in this time, so that `status` can follow it.
const REPORTING: Duration = Duration::from_secs(4);

/// What a job does. Those that are about a whole bucket have the root's prefix.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Kind {
    Index,
    Convert,
    /// Looks for prefixes that were written past the gateways.
    VerifyIndex,
    Verify,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum State {
    #[default]
    Running,
    Failed,
    /// It failed for a reason that will not pass by itself.
    Blocked,
    Done,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Job {
    /// That of the order, or of the round of `verify`, for which it last ran.
    pub(crate) number: u64,
    pub(crate) state: State,
    at: Timestamp,
    failures: u32,
    pub(crate) is_switched: bool,
    /// Its repository's size, once that has been listed.
    pub(crate) found_bytes: Option<u64>,
    pub(crate) left_bytes: u64,
    pub(crate) problems: Vec<String>,
    pub(crate) verdict: Verdict,
}

impl Record for Job {
    const TABLE: &'static str = tessera_metadata::table!("s3-job", WithRepository(Unmanaged));
}

/// What `verify` found, apart from problems.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Verdict {
    pub(crate) keys: u64,
    /// How many of those were read back, and their size.
    pub(crate) files: u64,
    pub(crate) bytes: u64,
    pub(crate) notes: Vec<String>,
    pub(crate) waived: Vec<String>,
}

impl Job {
    pub(crate) fn is_done(job: Option<&Self>, number: u64) -> bool {
        job.is_some_and(|it| it.state == State::Done && it.number >= number)
    }

    /// Whether a bucket's repositories may be worked on for an order, given its `index` job. The
    /// application may have gone back to the legacy bucket since an earlier order's index was made.
    pub(crate) fn is_indexed(stage: Stage, index: Option<&Self>, number: u64) -> bool {
        let is_recent = Self::is_done(index, number) || fault::planted("BUG_EARLIER_INDEX_TRUSTED");
        stage >= Stage::Closed || stage >= Stage::Indexed && is_recent
    }
}

/// The orders that one run of a job lies between.
#[derive(Clone, Copy)]
pub(crate) struct Turn {
    /// The one for which it runs.
    pub(crate) number: u64,
    /// The one for which it last ran, if that run was done.
    pub(crate) done_for: Option<u64>,
}

/// A running job's record, which its work fills in.
#[derive(Clone, Default)]
pub(crate) struct Progress(pub(crate) Arc<Mutex<Job>>);

impl Progress {
    pub(crate) fn found(&self, bytes: u64) {
        let mut job = self.0.lock();
        (job.found_bytes, job.left_bytes) = (Some(bytes), bytes);
    }

    pub(crate) fn copied(&self, bytes: u64) {
        let mut job = self.0.lock();
        job.left_bytes = job.left_bytes.saturating_sub(bytes);
    }
}

#[derive(Clone)]
pub(crate) struct Jobs {
    pub(crate) metadata: Metadata,
    pub(crate) lease: Duration,
}

#[tessera_runtime::boxed]
impl Jobs {
    /// A bucket's jobs of one kind, by their prefixes.
    pub(crate) async fn all(&self, layout: &Layout, kind: Kind) -> Result<BTreeMap<String, Job>> {
        let jobs = self.metadata.scan_all(key(layout, kind, "")).map_ok(|(place, job)| {
            let prefix = String::from_utf8_lossy(&place.suffix()[size_of::<RepositoryId>() + 1..]);
            (prefix.into_owned(), job.value)
        });
        Ok(jobs.try_collect().await?)
    }

    pub(crate) fn is_due(&self, job: Option<&Job>, number: u64) -> bool {
        let Some(job) = job else { return true };
        match job.state {
            State::Running => has_passed(job.at, self.lease),
            _ if job.number < number => true,
            State::Failed => has_passed(job.at, backoff(FIRST_RETRY, job.failures, LONGEST_RETRY)),
            State::Blocked => has_passed(job.at, BLOCKED_RETRY),
            State::Done => false,
        }
    }

    /// Does a job, if it is still due and no other worker takes it first.
    pub(crate) async fn run<F: Future<Output = Result<()>>>(
        &self,
        (layout, kind, prefix): (&Layout, Kind, &str),
        number: u64,
        work: impl FnOnce(Turn, Progress) -> F,
    ) -> Result<()> {
        let place = key(layout, kind, prefix);
        let (version, earlier) =
            self.metadata.get(&place).await?.map(|it| (it.version, it.value)).unzip();
        if !self.is_due(earlier.as_ref(), number) {
            return Ok(());
        }
        let done_for = earlier.as_ref().filter(|it| it.state == State::Done).map(|it| it.number);
        let job = Job {
            number,
            state: State::Running,
            problems: Vec::new(),
            ..earlier.unwrap_or_default()
        };
        let progress = Progress(Arc::new(Mutex::new(job)));
        let record = || Job { at: Timestamp::now(), ..progress.0.lock().clone() };
        let mut lease = Lease::new(&self.metadata, place, version, self.lease.min(REPORTING));
        let work =
            async { Ok::<_, Error>(work(Turn { number, done_for }, progress.clone()).await) };
        let Some(outcome) = lease.hold(record, work).await? else { return Ok(()) };
        let mut job = record();
        match outcome {
            Ok(()) => (job.state, job.failures, job.left_bytes) = (State::Done, 0, 0),
            Err(error) => {
                tracing::warn!(bucket = layout.bucket, ?kind, prefix, %error, "a job failed");
                let may_pass = matches!(error.kind(), ErrorKind::Retry | ErrorKind::Full);
                job.state = if may_pass { State::Failed } else { State::Blocked };
                job.failures = job.failures.saturating_add(1);
                job.problems = match error {
                    Error::Blocked(obstacles) => {
                        obstacles.iter().map(ToString::to_string).collect()
                    }
                    Error::Unsent(lines) => lines,
                    error => vec![error.to_string()],
                };
            }
        }
        job.problems = first_lines(&job.problems);
        Ok(lease.write(&job).await.map(drop)?)
    }
}

fn key(layout: &Layout, kind: Kind, prefix: &str) -> Key<Job> {
    layout.record.repository.key().with([kind as u8]).with(prefix)
}
