//! What one machine saw of a run. Records merge, so no figure is an average of averages.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use lab_driver::Protocol;
use serde::{Deserialize, Serialize};

use super::causes::Trips;
use super::lateness::{Phases, Stage};
use super::users::Credential;
use super::workload::{PUSH_ALLOWANCE, Workload, allowed_seconds};
use crate::metrics::Metrics;
use crate::processes::MachineUse;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Record {
    pub(crate) workload: Workload,
    pub(crate) samples: Vec<Sample>,
    /// By role, while the load lasted.
    pub(crate) processor_seconds: BTreeMap<String, f64>,
    pub(crate) operations: Option<Operations>,
    /// By the role of the machine, where each has one, and then by its name.
    pub(crate) machines: BTreeMap<String, BTreeMap<String, MachineUse>>,
    /// What the kernel kept of the disk servers' files when the load had ended.
    #[serde(default)]
    pub(crate) page_cache_bytes: u64,
    /// What went wrong around the transfers.
    pub(crate) notes: Vec<String>,
}

/// One pull or push.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Sample {
    pub(crate) class: Class,
    /// The one that carried the bytes.
    pub(crate) protocol: Protocol,
    /// Whether its client would have used Xet, and was not offered it.
    pub(crate) was_denied_xet: bool,
    pub(crate) credential: Credential,
    /// The repository's place in the estate, whose first is the most popular.
    #[serde(default)]
    pub(crate) model: usize,
    pub(crate) is_private: bool,
    pub(crate) in_backlog: bool,
    pub(crate) bytes: u64,
    /// When it was due, from the start of the run.
    pub(crate) start_seconds: f64,
    /// From then until the load generator began it, and until it ended.
    pub(crate) lag_seconds: f64,
    pub(crate) seconds: f64,
    /// The longest time for which a pull received nothing.
    pub(crate) longest_wait_seconds: f64,
    pub(crate) outcome: Outcome,
    pub(crate) stages: Vec<Stage>,
    /// The load machine, if it has a name, and the server of the last request.
    pub(crate) client: String,
    pub(crate) server: String,
    /// For a pull that may be retried, each server that it asked, in order.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) servers: Vec<String>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Class {
    File,
    Range,
    Push,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Outcome {
    Verified,
    Failed(String),
    /// A promise was broken.
    Wrong(String),
}

impl Sample {
    pub(crate) fn is_on_time(&self) -> bool {
        self.outcome == Outcome::Verified && self.seconds <= self.allowed_seconds()
    }

    pub(crate) fn allowed_seconds(&self) -> f64 {
        allowed_seconds(self.bytes) * if self.class == Class::Push { PUSH_ALLOWANCE } else { 1.0 }
    }
}

/// It prints each failure too.
pub(crate) fn count_failed<'a>(samples: impl Iterator<Item = &'a Sample>) -> f64 {
    let failed = samples.filter(|sample| sample.outcome != Outcome::Verified);
    failed.inspect(|it| eprintln!("at {:.1} s: {:?}", it.start_seconds, it.outcome)).count() as f64
}

/// What the operator saw.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Operations {
    /// What the nodes counted while the load lasted.
    pub(crate) counted: Metrics,
    pub(crate) phases: Phases,
    #[serde(default)]
    pub(crate) trips: Trips,
    /// The store's totals, once migration has ended.
    pub(crate) logical_bytes: u64,
    pub(crate) stored_bytes: u64,
    /// Whether the backlog then migrated to its end.
    pub(crate) finished: bool,
}

impl Record {
    pub(crate) fn new(workload: Workload) -> Self {
        let (samples, processor_seconds, operations, machines, notes) = Default::default();
        Self {
            workload,
            samples,
            processor_seconds,
            operations,
            machines,
            page_cache_bytes: 0,
            notes,
        }
    }

    pub(crate) fn merge(mut self, other: Self) -> Result<Self> {
        ensure!(self.workload == other.workload, "these records are of different runs");
        self.samples.extend(other.samples);
        for (role, seconds) in other.processor_seconds {
            *self.processor_seconds.entry(role).or_default() += seconds;
        }
        for (role, machines) in other.machines {
            self.machines.entry(role).or_default().extend(machines);
        }
        self.page_cache_bytes += other.page_cache_bytes;
        self.notes.extend(other.notes);
        self.operations = self.operations.or(other.operations);
        Ok(self)
    }
}
