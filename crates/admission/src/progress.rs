//! How far one download is behind its schedule, and whether it can still be on time.

use std::time::Duration;

use crate::{Demand, Part};

/// A download is on time if it keeps its pace after this many seconds.
const GRACE_SECONDS: f64 = 0.1;
/// A download keeps no more of a lead than this, so that one of hours is judged by its last seconds.
const LONGEST_LEAD_SECONDS: f64 = 2.0;
/// Speeds are averaged over about this long.
const SPEED_SECONDS: f64 = 0.1;
/// Beginning a download costs a gateway about as much as sending this many bytes.
pub(crate) const START_BYTES: u64 = 256 << 10;

pub(crate) struct Progress {
    /// In bytes a second, like the speed.
    own_pace: f64,
    pub(crate) speed: f64,
    remaining_bytes: u64,
    /// The seconds by which it is behind its schedule. It is negative while it is ahead.
    lag: f64,
    /// The part of the gateway's pace that it needs, which is nearly all for a long download.
    pub(crate) weight: f64,
}

impl Progress {
    pub(crate) fn new(demand: Demand, pace: f64) -> Self {
        let parallel = match demand.part {
            Part::OfAdmitted { parallel } => f64::from(parallel.max(1)),
            Part::Whole | Part::OfHeld => 1.0,
        };
        let seconds = (demand.bytes + START_BYTES) as f64 / pace;
        Self {
            own_pace: pace / parallel,
            speed: 0.0,
            remaining_bytes: demand.bytes,
            lag: -GRACE_SECONDS,
            weight: seconds / (seconds + GRACE_SECONDS),
        }
    }

    /// Notes that it has sent `bytes` in the last `elapsed`. If it was held all that time, its speed
    /// stays what it was when it last ran.
    pub(crate) fn advance(&mut self, bytes: u64, elapsed: Duration, is_waiting: bool) {
        let seconds = elapsed.as_secs_f64();
        self.remaining_bytes = self.remaining_bytes.saturating_sub(bytes);
        self.lag = (self.lag + seconds - bytes as f64 / self.own_pace).max(-LONGEST_LEAD_SECONDS);
        if bytes > 0 || !is_waiting {
            self.speed += (bytes as f64 - self.speed * seconds) / seconds.max(SPEED_SECONDS);
        }
    }

    pub(crate) fn lag_seconds(&self) -> f64 {
        self.lag
    }

    pub(crate) fn is_behind(&self) -> bool {
        self.lag > 0.0
    }

    /// Whether it has lately been as fast as it needs to be.
    pub(crate) fn keeps_pace(&self) -> bool {
        self.speed >= self.own_pace
    }

    /// For how many seconds it could wait and still be on time, if it then ran at `speed`.
    pub(crate) fn slack_seconds(&self, speed: f64) -> f64 {
        let remaining = self.remaining_bytes as f64;
        remaining / self.own_pace - remaining / speed - self.lag
    }
}
