//! What a history amounts to: counts, how long users waited, and the verdict.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::Serialize;

use crate::check::{Violation, check};
use crate::history::{Answer, Call, Fault, History, Id, Operation, Protocol};

const VIOLATIONS_SHOWN: usize = 12;
const FAILURE_CHARACTERS_SHOWN: usize = 2_000;

/// Operations that must have succeeded at least once, or the run has shown nothing.
const REQUIRED: [&str; 8] = [
    "commit",
    "fetch (chunks)",
    "fetch (whole file)",
    "purge",
    "resolve",
    "upload (chunks)",
    "upload (whole file)",
    "audit",
];

/// The outcome of a run.
#[derive(Debug, Default, Serialize)]
pub struct Report {
    /// The operations of each kind.
    pub operations: BTreeMap<&'static str, Tally>,
    /// What else was counted, such as faults, switches and sweeps.
    pub counts: BTreeMap<&'static str, u64>,
    /// How users fared under each kind of fault on each role.
    pub waits: BTreeMap<String, Wait>,
    /// Promises that the history shows to be broken.
    pub violations: Vec<Violation>,
    /// Whatever else went wrong, such as a crash or a migration that did not finish.
    pub failures: Vec<String>,
}

/// How many operations ended in each way.
#[derive(Debug, Default, Serialize)]
pub struct Tally {
    /// Done, or found.
    pub succeeded: u64,
    /// Not found, or refused.
    pub declined: u64,
    /// Left without an answer.
    pub failed: u64,
}

/// The requests that were open at any time during some faults.
#[derive(Debug, Default, Serialize)]
pub struct Wait {
    /// How many faults.
    pub faults: usize,
    /// How many requests. Those in which the clients dawdle on purpose are left out.
    pub requests: usize,
    /// How many of them got no answer. No client here tries another gateway.
    pub failed: usize,
    /// The 99th percentile of their times.
    pub p99_ms: u64,
    /// The longest of their times.
    pub longest_ms: u64,
    /// The longest time in which no commit at all was acknowledged.
    pub longest_without_commits_ms: u64,
}

impl Report {
    /// Checks and counts a history.
    pub fn of(history: &History) -> Self {
        let mut report = Self { violations: check(history), ..Self::default() };
        for operation in &history.operations {
            let tally = report.operations.entry(kind(operation)).or_default();
            *match operation.answer {
                _ if operation.failed() => &mut tally.failed,
                Answer::NoRepository | Answer::NoRevision | Answer::NoEntry => &mut tally.declined,
                Answer::Refused { .. } | Answer::WrongBytes(_) => &mut tally.declined,
                _ => &mut tally.succeeded,
            } += 1;
        }
        report.counts.insert("operations", history.operations.len() as u64);
        report.counts.insert("faults", history.faults.len() as u64);
        report.counts.insert("reads of large files", reads_of_large_files(history));
        let steered = history.operations.iter().filter(|it| it.steered_to.is_some());
        report.counts.insert("steered downloads", steered.count() as u64);
        report.require("switches", history.real_switches());
        for kind in REQUIRED {
            if report.operations.get(kind).is_none_or(|tally| tally.succeeded == 0) {
                report.failures.push(format!("no {kind} succeeded"));
            }
        }

        let mut faults: BTreeMap<String, Vec<&Fault>> = BTreeMap::new();
        for fault in &history.faults {
            faults.entry(format!("{} {}", fault.role, fault.kind)).or_default().push(fault);
        }
        let waits = faults.into_iter().map(|(name, faults)| (name, Wait::under(&faults, history)));
        report.waits = waits.collect();
        report
    }

    /// Adds a count, of something without which the run has not tested what it claims to.
    pub fn require(&mut self, name: &'static str, count: u64) {
        self.counts.insert(name, count);
        if count == 0 {
            self.failures.push(format!("there were no {name}"));
        }
    }

    /// Whether every promise was kept.
    pub fn passed(&self) -> bool {
        self.violations.is_empty() && self.failures.is_empty()
    }
}

impl Wait {
    fn under(faults: &[&Fault], history: &History) -> Self {
        let mut wait = Self { faults: faults.len(), ..Self::default() };
        let mut times_ms = Vec::new();
        let load = || history.operations.iter().filter(|operation| !operation.audit);
        let load_end_us = load().map(|operation| operation.start_us).max().unwrap_or(0);
        for fault in faults {
            let mut commits_us = vec![fault.start_us, fault.end_us.min(load_end_us)];
            let begun = load().take_while(|operation| operation.start_us <= fault.end_us);
            for operation in begun.filter(|operation| operation.end_us >= fault.start_us) {
                if matches!(operation.answer, Answer::Committed(_)) {
                    commits_us.push(operation.end_us.min(fault.end_us));
                }
                if !matches!(operation.call, Call::Upload { .. } | Call::Stall { .. }) {
                    times_ms.push((operation.end_us - operation.start_us) / 1_000);
                    wait.failed += usize::from(operation.failed());
                }
            }
            commits_us.sort_unstable();
            let gaps_ms = commits_us.windows(2).map(|pair| (pair[1] - pair[0]) / 1_000);
            wait.longest_without_commits_ms =
                gaps_ms.fold(wait.longest_without_commits_ms, u64::max);
        }
        times_ms.sort_unstable();
        wait.requests = times_ms.len();
        wait.p99_ms = times_ms.get(times_ms.len() * 99 / 100).copied().unwrap_or(0);
        wait.longest_ms = times_ms.last().copied().unwrap_or(0);
        wait
    }
}

fn reads_of_large_files(history: &History) -> u64 {
    let large = history.recipes.iter().filter(|(_, recipe)| recipe.is_large());
    let large: BTreeSet<Id> = large.map(|&(id, _)| id).collect();
    let reads = history.operations.iter().filter(|operation| match operation.call {
        Call::Fetch { content, .. } => operation.answer == Answer::Done && large.contains(&content),
        _ => false,
    });
    reads.count() as u64
}

fn kind(operation: &Operation) -> &'static str {
    match operation.call {
        _ if operation.audit => "audit",
        Call::CreateRepository => "create repository",
        Call::DeleteRepository => "delete repository",
        Call::CreateRef { .. } => "create ref",
        Call::DeleteRef { .. } => "delete ref",
        Call::Upload { .. } if operation.answer == Answer::Exists => "upload (exists)",
        Call::Upload { protocol: Protocol::Chunks, .. } => "upload (chunks)",
        Call::Upload { .. } => "upload (whole file)",
        Call::Copy { .. } => "copy",
        Call::Purge { .. } => "purge",
        Call::Commit(_) => "commit",
        Call::Resolve { .. } => "resolve",
        Call::Preupload { .. } | Call::Tree { .. } | Call::Refs | Call::Log => "list",
        Call::Locate { .. } => "locate",
        Call::Fetch { protocol: Protocol::Chunks, .. } => "fetch (chunks)",
        Call::Fetch { .. } => "fetch (whole file)",
        Call::Stall { .. } => "fetch (stalled)",
        Call::Revisit { .. } => "revisit",
        Call::Probe { .. } => "probe",
    }
}

impl fmt::Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(out, "{:<28}{:>10}{:>10}{:>10}", "operation", "succeeded", "declined", "failed")?;
        for (kind, Tally { succeeded, declined, failed }) in &self.operations {
            writeln!(out, "{kind:<28}{succeeded:>10}{declined:>10}{failed:>10}")?;
        }
        if !self.waits.is_empty() {
            writeln!(
                out,
                "\n{:<28}     times  requests    failed    p99 ms    max ms  no commits ms",
                "fault"
            )?;
        }
        for (name, wait) in &self.waits {
            let Wait { faults, requests, failed, p99_ms, longest_ms, .. } = wait;
            write!(
                out,
                "{name:<28}{faults:>10}{requests:>10}{failed:>10}{p99_ms:>10}{longest_ms:>10}"
            )?;
            writeln!(out, "{:>15}", wait.longest_without_commits_ms)?;
        }
        let counts = self.counts.iter().map(|(name, count)| format!("{count} {name}"));
        writeln!(out, "\n{}\n", counts.collect::<Vec<_>>().join(", "))?;

        // One of each sort comes first, so that a flood of one hides no other.
        let mut seen: BTreeMap<_, usize> = BTreeMap::new();
        let mut ranked = Vec::new();
        for violation in &self.violations {
            let rank = seen.entry((violation.promise, kind(&violation.evidence[0]))).or_default();
            ranked.push((*rank, violation));
            *rank += 1;
        }
        ranked.sort_by_key(|&(rank, _)| rank);
        for (_, violation) in ranked.iter().take(VIOLATIONS_SHOWN) {
            writeln!(out, "BROKEN {violation}")?;
        }
        for failure in &self.failures {
            writeln!(out, "FAILED {failure:.FAILURE_CHARACTERS_SHOWN$}")?;
        }
        match (self.violations.len(), self.failures.len()) {
            (0, 0) => writeln!(out, "Every promise was kept."),
            (broken, failed) => writeln!(out, "{broken} broken promises, {failed} other failures."),
        }
    }
}
