//! The wall clock. It dates records and starts timers; no promise rests on it.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::simulation;

/// Milliseconds since the Unix epoch, by some node's clock.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Timestamp(pub u64);

impl Timestamp {
    /// The time by this node's clock, which may jump either way.
    pub fn now() -> Self {
        let since_epoch = simulation::with(|world| world.since_epoch())
            .unwrap_or_else(|| SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default());
        Self(0) + since_epoch
    }

    /// How long ago this was: zero if it lies in the future.
    pub fn age(self) -> Duration {
        Duration::from_millis(Self::now().0.saturating_sub(self.0))
    }

    /// Whole seconds since the Unix epoch.
    pub fn seconds(self) -> u64 {
        self.0 / 1000
    }
}

impl std::ops::Sub<Duration> for Timestamp {
    type Output = Self;

    fn sub(self, span: Duration) -> Self {
        Self(self.0.saturating_sub(span.as_millis().try_into().unwrap_or(u64::MAX)))
    }
}

impl std::ops::Add<Duration> for Timestamp {
    type Output = Self;

    fn add(self, span: Duration) -> Self {
        Self(self.0.saturating_add(span.as_millis().try_into().unwrap_or(u64::MAX)))
    }
}

impl From<Timestamp> for SystemTime {
    fn from(time: Timestamp) -> Self {
        UNIX_EPOCH + Duration::from_millis(time.0)
    }
}

/// Measures for how long something has been trusted. The steady clock stands still while a machine
/// is suspended, and the wall clock may be set back, so it uses whichever has run further.
#[derive(Clone, Copy, Debug)]
pub struct Stopwatch {
    steady: Instant,
    wall: Timestamp,
}

impl Stopwatch {
    /// One that starts now.
    pub fn start() -> Self {
        Self { steady: Instant::now(), wall: Timestamp::now() }
    }

    /// One that started a moment ago.
    pub fn since(steady: Instant) -> Self {
        let millis = steady.elapsed().as_millis() as u64;
        Self { steady, wall: Timestamp(Timestamp::now().0.saturating_sub(millis)) }
    }

    /// When it started, by the steady clock.
    pub fn started(self) -> Instant {
        self.steady
    }

    /// How long ago that was, at most.
    pub fn elapsed(self) -> Duration {
        self.steady.elapsed().max(self.wall.age())
    }
}
