//! How far ahead of its reader a stream fetches.
//!
//! What is fetched early waits in the cache, where it can be evicted unread. So the distance
//! follows the reader's speed, and shrinks when that happens.

use std::ops::Range;
use std::time::Duration;

use tokio::time::Instant;

const MIB: u64 = 1 << 20;
const FIRST_WINDOW_BYTES: u64 = 8 * MIB;
const WINDOW_BYTES: Range<u64> = MIB..32 * MIB;
/// Object stores are cheapest per byte at about this size, and larger fetches only add latency.
const LARGEST_STEP_BYTES: u64 = 4 * MIB;
/// The window should last its reader about this long.
const LEAD: Range<Duration> = Duration::from_millis(200)..Duration::from_secs(1);

pub(super) struct ReadAhead {
    /// What has not been asked for yet.
    unasked: Range<u64>,
    window_bytes: u64,
    /// Where the reader was, and when, at the last change of window.
    lap: (u64, Instant),
}

impl ReadAhead {
    pub(super) fn new(range: Range<u64>) -> Self {
        Self {
            lap: (range.start, Instant::now()),
            unasked: range,
            window_bytes: FIRST_WINDOW_BYTES,
        }
    }

    /// The next range to ask for, if any is due now that the reader is at `position`.
    pub(super) fn next(&mut self, position: u64) -> Option<Range<u64>> {
        if position - self.lap.0 >= self.window_bytes {
            match self.lap.1.elapsed() {
                lap if lap < LEAD.start => self.resize(self.window_bytes * 2, position),
                lap if lap > LEAD.end => self.resize(self.window_bytes / 4, position),
                _ => self.resize(self.window_bytes, position),
            }
        }
        let step = LARGEST_STEP_BYTES.min(self.window_bytes / 2);
        let range = self.unasked.start..self.unasked.end.min(self.unasked.start + step);
        if range.is_empty() || range.end > position + self.window_bytes {
            return None;
        }
        self.unasked.start = range.end;
        Some(range)
    }

    /// The bytes just before `position` were fetched and evicted before they were read.
    pub(super) fn was_too_early(&mut self, position: u64) {
        self.resize(self.window_bytes / 2, position);
        self.unasked.start = position;
    }

    fn resize(&mut self, window_bytes: u64, position: u64) {
        self.window_bytes = window_bytes.clamp(WINDOW_BYTES.start, WINDOW_BYTES.end);
        self.lap = (position, Instant::now());
    }
}
