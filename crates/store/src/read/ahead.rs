//! How far ahead of its reader a stream fetches.
//!
//! What is fetched early waits in the cache, where it can be evicted unread. So the distance
//! follows the reader's speed, and shrinks when that happens. For a slow reader it shrinks to
//! nothing: a chunk or two are fetched when they are wanted.

use std::ops::Range;
use std::time::Duration;

use tokio::time::Instant;

use super::readahead_limit::ReadaheadLimit;

const MIB: u64 = 1 << 20;
const LEAST_WINDOW_BYTES: u64 = 32 << 10;
const FIRST_WINDOW_BYTES: u64 = 8 * MIB;
/// Object stores are cheapest per byte at about this size, and larger fetches only add latency.
const LARGEST_STEP_BYTES: u64 = 4 * MIB;
/// Taking less from the cache at a time would cost a fast reader more than its bytes do.
const LARGEST_BATCH_BYTES: u64 = 512 << 10;
/// The window should last its reader about this long.
const LEAD: Range<Duration> = Duration::from_millis(200)..Duration::from_secs(1);
/// So much leaves at once, into the connection's buffers, however slow the reader is.
const LEAST_LAP_BYTES: u64 = MIB;

pub(super) struct ReadAhead {
    /// What has not been asked for yet.
    unasked: Range<u64>,
    window_bytes: u64,
    ceiling: ReadaheadLimit,
    /// Where the reader was, and when, at the last change of window.
    lap: (u64, Instant),
}

impl ReadAhead {
    /// Nothing is known of a new reader, so it starts with no more than its share of the cache.
    pub(super) fn new(range: Range<u64>, share_bytes: u64, trusted_bytes: u64) -> Self {
        let ceiling = ReadaheadLimit::new(trusted_bytes.max(MIB), range.start);
        let first_window_bytes = FIRST_WINDOW_BYTES.min(ceiling.bytes / 3 * 2);
        Self {
            lap: (range.start, Instant::now()),
            unasked: range,
            window_bytes: share_bytes.clamp(LEAST_WINDOW_BYTES, first_window_bytes),
            ceiling,
        }
    }

    /// How much the stream should take from the cache, and so keep in memory, at a time.
    pub(super) fn batch_bytes(&self) -> u64 {
        (self.window_bytes / 4).clamp(LEAST_WINDOW_BYTES, LARGEST_BATCH_BYTES)
    }

    /// Whether what remains is a single batch, of which nothing has been asked for.
    pub(super) fn is_needless(&self, remaining: Range<u64>) -> bool {
        self.unasked == remaining && remaining.end - remaining.start <= self.batch_bytes()
    }

    /// How far ahead it would like to be of a reader at `position`.
    pub(super) fn wanted_bytes(&self, position: u64) -> u64 {
        self.window_bytes.min(self.unasked.end - position)
    }

    /// The next range to ask for, if any is due now that the reader is at `position` and may use this `share`
    /// of its window.
    pub(super) fn next(&mut self, position: u64, share: f64) -> Option<Range<u64>> {
        self.ceiling.follow(position);
        let (lap_bytes, lap) = (position - self.lap.0, self.lap.1.elapsed());
        if lap_bytes >= self.window_bytes.max(LEAST_LAP_BYTES) {
            match lap.mul_f64(self.window_bytes as f64 / lap_bytes as f64) {
                lasts if lasts < LEAD.start => self.resize(2 * lap_bytes, position),
                lasts if lasts > LEAD.end => self.resize(self.window_bytes / 4, position),
                _ => self.resize(self.window_bytes, position),
            }
        }
        let largest_step = LARGEST_STEP_BYTES.min(self.ceiling.bytes / 3);
        let window_bytes = ((self.window_bytes as f64 * share) as u64).max(2 * self.batch_bytes());
        let window_bytes = window_bytes.min(self.window_bytes);
        let step = (window_bytes / 2).clamp(LEAST_WINDOW_BYTES, largest_step);
        let start = self.unasked.start.max(position);
        let range = start..self.unasked.end.min(start + step);
        if range.is_empty() || range.end > position + window_bytes {
            return None;
        }
        self.unasked.start = range.end;
        Some(range)
    }

    /// The last range was stretched this far.
    pub(super) fn skip_to(&mut self, offset: u64) {
        self.unasked.start = offset;
    }

    /// The bytes just before `position` were fetched and evicted before they were read.
    pub(super) fn was_too_early(&mut self, position: u64) {
        self.resize(self.window_bytes / 2, position);
        self.unasked.start = position;
    }

    fn resize(&mut self, window_bytes: u64, position: u64) {
        self.window_bytes = window_bytes.clamp(LEAST_WINDOW_BYTES, self.ceiling.bytes);
        self.lap = (position, Instant::now());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How far ahead a stream has asked, once a reader of this speed has had 256 MiB.
    async fn lead_bytes(share_bytes: u64, bytes_per_second: f64) -> u64 {
        let (mut ahead, mut position) = (ReadAhead::new(0..u64::MAX, share_bytes, 32 * MIB), 0);
        loop {
            while ahead.next(position, 1.0).is_some() {}
            if position > 256 * MIB {
                return ahead.unasked.start - position;
            }
            let seconds = ahead.batch_bytes() as f64 / bytes_per_second;
            position += ahead.batch_bytes();
            tokio::time::advance(Duration::from_secs_f64(seconds)).await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_lead_follows_the_readers_speed_wherever_it_starts() {
        for share_bytes in [0, u64::MAX] {
            assert_eq!(lead_bytes(share_bytes, 50e3).await, LEAST_WINDOW_BYTES);
            assert!((MIB..=10 * MIB).contains(&lead_bytes(share_bytes, 10e6).await));
            assert!(lead_bytes(share_bytes, 1e9).await >= 28 * MIB);
        }
    }
}
