//! A rate limit for background work, which can change while callers wait.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// How much unused allowance is kept, and how soon a waiter notices a new rate.
const SLICE: Duration = Duration::from_millis(100);

/// Paces callers to a number of bytes a second, in their order of arrival.
#[derive(Debug, Default)]
pub struct Throttle {
    bytes_per_second: Mutex<Option<u64>>,
    /// When the bytes admitted so far will have been paid for. Waiters queue on this lock.
    paid_until: tokio::sync::Mutex<Option<Instant>>,
}

impl Throttle {
    /// `None` is no limit, and zero admits nothing.
    pub fn new(bytes_per_second: Option<u64>) -> Self {
        Self { bytes_per_second: Mutex::new(bytes_per_second), ..Self::default() }
    }

    /// Changes the limit, for those already waiting too.
    pub fn set(&self, bytes_per_second: Option<u64>) {
        *self.bytes_per_second.lock() = bytes_per_second;
    }

    /// Waits until `bytes` more fit within the limit.
    pub async fn admit(&self, bytes: u64) {
        let mut paid_until = self.paid_until.lock().await;
        let mut owed = bytes as f64;
        while owed > 0.0 {
            let Some(rate) = *self.bytes_per_second.lock() else { return };
            let paid = owed.min(rate as f64 * SLICE.as_secs_f64());
            let cost = if rate == 0 { SLICE } else { Duration::from_secs_f64(paid / rate as f64) };
            let now = Instant::now();
            let earliest = now.checked_sub(SLICE).unwrap_or(now);
            let until = paid_until.map_or(now, |paid| paid.max(earliest)) + cost;
            *paid_until = Some(until);
            tokio::time::sleep_until(until).await;
            owed -= paid;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_waiter_notices_a_new_rate() {
        let throttle = Throttle::new(Some(1_000));
        let began = Instant::now();
        tokio::join!(throttle.admit(101_000), async {
            tokio::time::sleep(Duration::from_millis(950)).await;
            throttle.set(Some(100_000));
        });
        assert!((1_900..2_100).contains(&began.elapsed().as_millis()), "{:?}", began.elapsed());
    }
}
