//! Stops workers whose clocks disagree from taking a job from each other again and again.
//!
//! A lease is a date, so to a worker with a wrong clock every other's has ended, and its own seem
//! false to them. Each would take the job before the last could finish it. So a job that has often
//! changed hands is taken from its holder only after this worker has itself seen no renewal.

use std::collections::BTreeMap;
use std::time::Duration;

use tessera_metadata::Key;
use tessera_runtime::Timestamp;
use tokio::time::Instant;

use super::{Job, Task};

/// Until a job has been taken this often, its date is trusted.
const UNCONTESTED_TURNS: u32 = 3;
/// What was seen is forgotten after this many leases.
const LEASES_REMEMBERED: u32 = 10;

pub(super) struct ContestedLeases<T: Task> {
    lease: Duration,
    /// The end of each such job's lease, and when that was first seen. The job's version would not do,
    /// since gateways change it every second while users pull from its repository.
    watched: BTreeMap<Key<Job<T>>, (Timestamp, Instant)>,
}

impl<T: Task> ContestedLeases<T> {
    pub(super) fn new(lease: Duration) -> Self {
        Self { lease, watched: BTreeMap::new() }
    }

    /// Whether a job that is due by its date may be taken.
    pub(super) fn may_take(&mut self, key: &Key<Job<T>>, job: &Job<T>) -> bool {
        if job.holder.is_none() || job.turns < UNCONTESTED_TURNS {
            return true;
        }
        match self.watched.get(key) {
            // A holder renews three times in each lease.
            Some((due, since)) if *due == job.due => since.elapsed() >= self.lease / 2,
            _ => {
                self.watched
                    .retain(|_, (_, since)| since.elapsed() < self.lease * LEASES_REMEMBERED);
                self.watched.insert(key.clone(), (job.due, Instant::now()));
                false
            }
        }
    }
}
