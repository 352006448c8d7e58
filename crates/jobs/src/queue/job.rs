//! The record of one job.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessera_metadata::Record;
use tessera_runtime::Timestamp;

use super::Task;
use crate::Urgency;

const DEMAND_LIFETIME: Duration = Duration::from_secs(3);

/// No job is put off for longer. One that seems to be was dated by a wrong clock.
pub(super) const LONGEST_DELAY: Duration = Duration::from_secs(600);

/// Passing faults count only up to this, which puts a job off for 8 s. So an outage neither outlasts
/// its cause, nor blocks anything.
pub const MAX_PASSING_FAILURES: u32 = 6;
/// It takes half a minute to a minute to fail this often.
const BLOCKING_FAILURES: u32 = MAX_PASSING_FAILURES + 3;

/// Says that a user is waiting for a job.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Demand<P> {
    /// What they want first.
    pub part: P,
    /// When that was last seen.
    pub at: Timestamp,
    /// Whether their request fails unless the job ends soon. Other users are served meanwhile, only at a cost.
    pub is_pressing: bool,
}

impl<P> Demand<P> {
    pub(super) fn if_recent(self) -> Option<P> {
        (self.at.age() < DEMAND_LIFETIME).then_some(self.part)
    }

    pub(super) fn urgency(self) -> Urgency {
        match (self.is_pressing, self.if_recent()) {
            (_, None) => Urgency::Ordinary,
            (false, Some(_)) => Urgency::Urgent,
            (true, Some(_)) => Urgency::Pressing,
        }
    }
}

/// A task, and how its turns have gone.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Job<T: Task> {
    /// What is to be done.
    pub task: T,
    /// Nobody takes it before this. While it has a holder, this is when their lease ends.
    pub due: Timestamp,
    /// A number that its holder drew on taking it.
    pub holder: Option<u64>,
    /// How often it has been taken since it was queued.
    pub turns: u32,
    /// How many turns in a row have failed.
    pub failures: u32,
    /// What an operator should know of the last of them.
    pub problems: Vec<String>,
    /// Present if a user has waited for it.
    pub demand: Option<Demand<T::Part>>,
}

impl<T: Task> Record for Job<T> {
    const TABLE: &'static str = T::JOB_TABLE;
}

impl<T: Task> Job<T> {
    /// One that is due at once.
    pub fn new(task: T) -> Self {
        let (due, problems) = (Timestamp(0), Vec::new());
        Self { task, due, holder: None, turns: 0, failures: 0, problems, demand: None }
    }

    /// Whether a worker may take it.
    pub fn is_due(&self) -> bool {
        let now = Timestamp::now();
        self.due <= now || self.due > now + 2 * LONGEST_DELAY
    }

    /// Whether it is held under a lease that has not ended.
    pub fn is_running(&self) -> bool {
        self.holder.is_some() && !self.is_due()
    }

    /// Whether it has failed for so long, and not by a passing fault, that someone must step in.
    pub fn is_blocked(&self) -> bool {
        self.holder.is_none() && self.failures >= BLOCKING_FAILURES
    }

    /// Whether it has been put off without having failed.
    pub fn is_resting(&self) -> bool {
        self.holder.is_none() && !self.is_due() && self.failures == 0
    }

    /// What users are waiting for, if they are.
    pub fn demand(&self) -> Option<T::Part> {
        self.demand?.if_recent()
    }

    /// How badly they are.
    pub fn urgency(&self) -> Urgency {
        self.demand.map_or(Urgency::Ordinary, Demand::urgency)
    }
}
