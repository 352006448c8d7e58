//! Ends a tug of war for a job between workers whose clocks disagree.
//!
//! A lease is a date, so to a worker with a wrong clock every other's has ended, and its own seem
//! false to them. Each would take the job before the last could finish it. So a job that has often
//! changed hands is taken from its holder only after this worker has itself seen no renewal.

use std::collections::BTreeMap;
use std::time::Duration;

use tessera_metadata::{Key, Version, Versioned};
use tokio::time::Instant;

use super::Job;

/// Until a job has been taken this often, its date is believed.
const UNCONTESTED_TURNS: u32 = 3;
/// What was seen is forgotten after this many leases.
const LEASES_REMEMBERED: u32 = 10;

pub(super) struct Contested {
    lease: Duration,
    /// The version of each such job, and when it was first seen.
    watched: BTreeMap<Key<Job>, (Version, Instant)>,
}

impl Contested {
    pub(super) fn new(lease: Duration) -> Self {
        Self { lease, watched: BTreeMap::new() }
    }

    /// Whether a job that is due by its date may be taken.
    pub(super) fn may_take(&mut self, key: &Key<Job>, job: &Versioned<Job>) -> bool {
        if job.value.holder.is_none() || job.value.turns < UNCONTESTED_TURNS {
            return true;
        }
        match self.watched.get(key) {
            // A holder renews three times in each lease.
            Some((version, since)) if *version == job.version => since.elapsed() >= self.lease / 2,
            _ => {
                self.watched
                    .retain(|_, (_, since)| since.elapsed() < self.lease * LEASES_REMEMBERED);
                self.watched.insert(key.clone(), (job.version, Instant::now()));
                false
            }
        }
    }
}
