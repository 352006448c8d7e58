//! What a run asked of the metadata store: calls by their cause, and each transfer's trips in a row.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use super::record::{Class, Record, Sample};
use crate::metrics::Metrics;

/// The trips in a row that each request made, by its id. Releases up to 0.3 do not say.
pub(crate) type Trips = BTreeMap<String, u32>;

const SHORT_BYTES: u64 = 8_000_000;

/// A call counts for the first cause that has the beginning of its table's name.
const CAUSES: &[(&str, &[&str])] = &[
    ("tokens", &["token", "account", "member-", "name-holder", "shared-name", "migration-untried"]),
    ("jobs", &["migration-job", "migration-notice", "migration-slowdown"]),
    ("rate", &["migration-pace", "pace"]),
    ("upkeep", &["signal", "presence", "census", "cells", "gateways", "members", "disk", "volume"]),
    ("migration", &["migration", "import", "listed"]),
    ("hints", &["hint"]),
    ("notes", &["memos", "downloaded", "pinned-commit"]),
    ("files", &["pack", "pin", "intent", "alias", "root", "recent"]),
    ("names, other", &[""]),
];

#[derive(Debug, Default, Serialize)]
pub(super) struct Causes {
    /// Reads and commits.
    calls: BTreeMap<&'static str, (f64, f64)>,
    /// For each kind of transfer, the mean and the most.
    trips: BTreeMap<String, (f64, u32)>,
    /// Calls that are made together travel as one batch. A read's goes to several members.
    batches: f64,
    /// Those that two members answered, where others ask three.
    reads_of_two: f64,
}

impl Causes {
    pub(super) fn of(record: &Record) -> Self {
        let Some(seen) = &record.operations else { return Self::default() };
        let batches = ["get", "scan", "commit"]
            .map(|lane| seen.counted.get(&format!("metadata_{lane}_batch_seconds_count")));
        Self {
            calls: calls(&seen.counted),
            trips: trips(&record.samples, &seen.trips),
            batches: batches.iter().sum(),
            reads_of_two: seen.counted.get("metadata_reads_of_two"),
        }
    }
}

/// Reads and commits, by cause.
pub(super) fn calls(counted: &Metrics) -> BTreeMap<&'static str, (f64, f64)> {
    let mut calls = BTreeMap::<_, (f64, f64)>::new();
    for (call, table, count) in counted.table_calls() {
        let cause = CAUSES.iter().find(|(_, tables)| tables.iter().any(|it| table.starts_with(it)));
        let (reads, commits) = calls.entry(cause.expect("the last takes any").0).or_default();
        *(if call == "commit" { commits } else { reads }) += count;
    }
    calls
}

fn trips(samples: &[Sample], trips: &Trips) -> BTreeMap<String, (f64, u32)> {
    let mut kinds = BTreeMap::<_, Vec<u32>>::new();
    for sample in samples.iter().filter(|_| !trips.is_empty()) {
        let kind = match sample.class {
            Class::Push if sample.in_backlog => "pushes, backlog".into(),
            Class::Push => format!("{} pushes, switched", sample.protocol),
            _ if sample.bytes < SHORT_BYTES => "short pulls".into(),
            _ => continue,
        };
        // A pull's fetches run side by side.
        let in_a_row = sample.stages.iter().map(|stage| {
            let each = stage.requests.iter().filter_map(|id| trips.get(id)).copied();
            if stage.name == "bytes" { each.max().unwrap_or(0) } else { each.sum() }
        });
        kinds.entry(kind).or_default().push(in_a_row.sum());
    }
    let summary = |all: Vec<u32>| {
        let mean = f64::from(all.iter().sum::<u32>()) / all.len() as f64;
        (mean, all.into_iter().max().unwrap_or(0))
    };
    kinds.into_iter().map(|(kind, all)| (kind, summary(all))).collect()
}

impl fmt::Display for Causes {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.calls.is_empty() {
            return Ok(());
        }
        let each =
            self.calls.iter().map(|(it, (reads, commits))| format!("{it} {reads}+{commits}"));
        writeln!(out, "  metadata    reads+commits: {}", Vec::from_iter(each).join("; "))?;
        if self.batches > 0.0 {
            let Self { batches, reads_of_two, .. } = self;
            writeln!(out, "  batches     {batches} to etcd; {reads_of_two} were reads of two")?;
        }
        let each = self.trips.iter().map(|(it, (mean, most))| format!("{it} {mean:.1}, {most}"));
        if !self.trips.is_empty() {
            writeln!(out, "  trips       mean, most: {}", Vec::from_iter(each).join("; "))?;
        }
        Ok(())
    }
}
