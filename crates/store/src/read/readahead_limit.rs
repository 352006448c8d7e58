//! The most that one stream may read ahead.
//!
//! If round trips limit a stream, a longer window makes it faster. If a link does, a longer window
//! only makes a queue, in which other people's small reads wait. The two look alike from here, so a
//! long stream tries: it doubles its ceiling for as long as each doubling makes it clearly faster.

use tokio::time::Instant;

const MAX_BYTES: u64 = 32 << 20;
/// A speed is measured over this many windows. Short reads end before any trial.
const WINDOWS_PER_LAP: u64 = 6;
/// Doubling gains a third merely by crowding out one equal stream.
const CLEARLY_FASTER: f64 = 1.35;
/// Conditions change, so the search starts again after this many laps.
const LAPS_PER_SEARCH: u32 = 32;

pub(super) struct ReadaheadLimit {
    pub(super) bytes: u64,
    trusted_bytes: u64,
    /// Where the reader was, and when, as this lap began.
    lap: (u64, Instant),
    laps: u32,
    /// While the ceiling is on trial, the speed that the reader had with half of it.
    speed_before: Option<f64>,
}

impl ReadaheadLimit {
    /// It is never below `trusted_bytes`.
    pub(super) fn new(trusted_bytes: u64, position: u64) -> Self {
        let lap = (position, Instant::now());
        Self { bytes: trusted_bytes, trusted_bytes, lap, laps: 0, speed_before: None }
    }

    /// The reader has come to `position`.
    pub(super) fn follow(&mut self, position: u64) {
        let lap_bytes = position - self.lap.0;
        if lap_bytes / WINDOWS_PER_LAP < self.bytes {
            return;
        }
        let speed = lap_bytes as f64 / self.lap.1.elapsed().as_secs_f64();
        (self.lap, self.laps) = ((position, Instant::now()), self.laps + 1);
        match self.speed_before.take() {
            Some(before) if speed < before * CLEARLY_FASTER => self.bytes /= 2,
            Some(_) => self.try_double(speed),
            None if self.laps == 1 => self.try_double(speed),
            None if self.laps >= LAPS_PER_SEARCH => *self = Self::new(self.trusted_bytes, position),
            None => {}
        }
    }

    fn try_double(&mut self, speed: f64) {
        if self.bytes <= MAX_BYTES / 2 {
            (self.bytes, self.speed_before) = (2 * self.bytes, Some(speed));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const MIB: u64 = 1 << 20;

    /// The mean ceiling over 4 GiB, for a reader whose speed in MiB/s depends on it.
    async fn mean_mib(ceiling: &mut ReadaheadLimit, speed: impl Fn(f64) -> f64) -> f64 {
        let (start, mut sum) = (ceiling.lap.0, 0.0);
        for mib in 1..=4096 {
            let ceiling_mib = (ceiling.bytes / MIB) as f64;
            tokio::time::advance(Duration::from_secs_f64(1.0 / speed(ceiling_mib))).await;
            ceiling.follow(start + mib * MIB);
            sum += ceiling_mib;
        }
        sum / 4096.0
    }

    #[tokio::test(start_paused = true)]
    async fn it_rises_only_as_far_as_that_is_faster() {
        for (link, expected) in [(200.0, 6.0..7.0), (400.0, 11.0..13.0), (5000.0, 22.0..24.0)] {
            let speed = |window: f64| (window / 0.03).min(link);
            let mean = mean_mib(&mut ReadaheadLimit::new(6 * MIB, 0), speed).await;
            assert!(expected.contains(&mean), "{mean} MiB on a link of {link} MiB/s");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn it_falls_again_when_the_link_becomes_the_limit() {
        let ceiling = &mut ReadaheadLimit::new(6 * MIB, 0);
        mean_mib(ceiling, |window| window / 0.03).await;
        assert!(mean_mib(ceiling, |_| 200.0).await < 11.0);
    }
}
