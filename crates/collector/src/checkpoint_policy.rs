//! Decides when long work saves its progress, from how much it has read and not from a clock.
//!
//! It saves whenever a fortieth of all its reads would otherwise be lost. So small work never saves,
//! and the largest saves a few hundred times.

use parking_lot::Mutex;

const PART_AT_RISK: u64 = 40;

/// A request for an object counts as this many records, and as one more for each `BYTES_PER_RECORD`.
const RECORDS_PER_REQUEST: u64 = 4;
const BYTES_PER_RECORD: u64 = 16 << 10;

/// What some work has read, in records.
pub(crate) struct ReadCount {
    least_unsaved: u64,
    counts: Mutex<Counts>,
}

#[derive(Default)]
struct Counts {
    total: u64,
    unsaved: u64,
}

impl ReadCount {
    /// Nothing is saved for the sake of fewer than `least_unsaved` records.
    pub(crate) fn new(least_unsaved: u64) -> Self {
        Self { least_unsaved, counts: Mutex::default() }
    }

    pub(crate) fn add_records(&self, records: u64) {
        let mut counts = self.counts.lock();
        counts.total += records;
        counts.unsaved += records;
    }

    pub(crate) fn add_requests(&self, requests: u64, bytes: u64) {
        self.add_records(requests * RECORDS_PER_REQUEST + bytes / BYTES_PER_RECORD);
    }

    /// Whether to save now. If so, the count of unsaved reads starts again.
    pub(crate) fn take_due(&self) -> bool {
        let mut counts = self.counts.lock();
        let is_due = counts.unsaved >= self.least_unsaved.max(counts.total / PART_AT_RISK);
        if is_due {
            counts.unsaved = 0;
        }
        is_due
    }
}
