//! What pulls received in a run that need not pass: one past saturation, or one with a fault.

use std::collections::BTreeMap;
use std::fmt;

use lab_driver::Protocol;
use serde::Serialize;

use super::record::{Class, Outcome, Sample};
use super::workload::gigabits;
use crate::quantile;

/// A user notices a pull that stands still for longer than this.
const NOTICEABLE_SECONDS: f64 = 2.0;

#[derive(Debug, Serialize)]
pub(super) struct Delivery {
    /// The bytes of the pulls that were on time, over the length of the run.
    on_time_gbps: f64,
    on_time_gbps_by_protocol: BTreeMap<Protocol, f64>,
    /// The same for all pulls that ended well, however late.
    completed_gbps: f64,
    on_time_share: f64,
    /// The same share among the pulls that began in each second.
    on_time_share_by_second: Vec<f64>,
    failed_pulls: usize,
    longest_wait_seconds: f64,
    noticeable_waits: usize,
}

impl Delivery {
    pub(super) fn of(samples: &[Sample], seconds: f64) -> Self {
        let pulls = || samples.iter().filter(|sample| sample.class != Class::Push);
        let gbps = |wanted: &dyn Fn(&Sample) -> bool| {
            let bytes: u64 = pulls().filter(|pull| wanted(pull)).map(|pull| pull.bytes).sum();
            gigabits(bytes as f64) / seconds
        };
        let share = |among: &dyn Fn(&&Sample) -> bool| {
            let on_time = pulls().filter(among).filter(|pull| pull.is_on_time()).count();
            on_time as f64 / pulls().filter(among).count().max(1) as f64
        };
        let by_protocol =
            |protocol| (protocol, gbps(&|pull| pull.protocol == protocol && pull.is_on_time()));
        let in_second = |second| share(&|pull| pull.start_seconds as u64 == second);
        let waits = || pulls().map(|pull| pull.longest_wait_seconds);
        Self {
            on_time_gbps: gbps(&Sample::is_on_time),
            on_time_gbps_by_protocol: Protocol::BOTH.map(by_protocol).into(),
            completed_gbps: gbps(&|pull| pull.outcome == Outcome::Verified),
            on_time_share: share(&|_| true),
            on_time_share_by_second: (0..seconds as u64).map(in_second).collect(),
            failed_pulls: pulls().filter(|pull| pull.outcome != Outcome::Verified).count(),
            longest_wait_seconds: quantile(waits(), 1.0),
            noticeable_waits: waits().filter(|wait| *wait > NOTICEABLE_SECONDS).count(),
        }
    }
}

impl fmt::Display for Delivery {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { on_time_gbps, completed_gbps, failed_pulls, noticeable_waits, .. } = self;
        let percent = 100.0 * self.on_time_share;
        write!(out, "  on time     {on_time_gbps:.2} Gb/s, {percent:.1}% of pulls")?;
        for (protocol, gbps) in &self.on_time_gbps_by_protocol {
            write!(out, "; {protocol} {gbps:.2}")?;
        }
        writeln!(out, "\n  completed   {completed_gbps:.2} Gb/s; {failed_pulls} pulls failed")?;
        write!(out, "  waits       {:.2} s at most; ", self.longest_wait_seconds)?;
        writeln!(out, "{noticeable_waits} pulls waited over {NOTICEABLE_SECONDS} s")
    }
}
