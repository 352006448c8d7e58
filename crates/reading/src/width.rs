//! How many connections a reading uses while a user waits for it.
//!
//! More help if the hub limits each one. If the link is the limit, they lose packets, and one late
//! part holds up the hash of all that follow. So more are tried, and kept only if they are faster.

use std::time::Duration;

use tokio::time::Instant;

const FIRST: usize = 4;
/// At 100 MB/s each, these are as fast as one core's SHA-256.
const MOST: usize = 16;
/// The speed is measured over this long.
const ROUND: Duration = Duration::from_millis(300);
/// Twice as many connections are kept if they are so many times as fast.
const WORTHWHILE: f64 = 1.3;
/// If they are not, the next trial waits for this long.
const BETWEEN_TRIALS: Duration = Duration::from_secs(5);
/// A part that takes longer removes a connection, so that the first of them does not keep a client
/// waiting for too long. None is added unless parts take less than half as long.
const SLOW_PART: Duration = Duration::from_secs(2);

pub(crate) struct Width {
    connections: usize,
    /// When the round began, and how many bytes had arrived by then.
    round: (Instant, u64),
    /// During a trial, the connections before it, and their bytes a second.
    before_trial: Option<(usize, f64)>,
    next_trial: Instant,
}

impl Width {
    pub(crate) fn new() -> Self {
        let now = Instant::now();
        Self { connections: FIRST, round: (now, 0), before_trial: None, next_trial: now }
    }

    pub(crate) fn connections(&self) -> usize {
        self.connections
    }

    /// Leaves out of the measurement all that has happened so far.
    pub(crate) fn begin_round(&mut self, arrived_bytes: u64) {
        self.round = (Instant::now(), arrived_bytes);
    }

    /// Takes note of a part that has ended.
    pub(crate) fn adapt(&mut self, took: Duration, arrived_bytes: u64, left_bytes: u64) {
        if took > SLOW_PART {
            (self.connections, self.before_trial) = (1.max(self.connections - 1), None);
        } else if took < SLOW_PART / 2 && self.connections < FIRST {
            self.connections += 1;
        }
        let (began, had) = self.round;
        if began.elapsed() < ROUND.max(took) {
            return;
        }
        let rate = (arrived_bytes - had) as f64 / began.elapsed().as_secs_f64();
        self.begin_round(arrived_bytes);
        if let Some((fewer, their_rate)) = self.before_trial.take()
            && rate < WORTHWHILE * their_rate
        {
            (self.connections, self.next_trial) = (fewer, Instant::now() + BETWEEN_TRIALS);
        }
        let could_pay = left_bytes as f64 > rate * (2 * ROUND).as_secs_f64();
        let is_due = Instant::now() >= self.next_trial && took < SLOW_PART / 2;
        if could_pay && is_due && self.connections < MOST {
            self.before_trial = Some((self.connections, rate));
            self.connections = MOST.min(2 * self.connections);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The connections in each tenth of a second, for a minute.
    async fn widths(bytes_a_second: impl Fn(u64) -> u64) -> Vec<usize> {
        let (mut width, mut arrived, mut all) = (Width::new(), 0, Vec::new());
        let tenth = Duration::from_millis(100);
        for _ in 0..600 {
            tokio::time::advance(tenth).await;
            arrived += bytes_a_second(width.connections() as u64) / 10;
            width.adapt(tenth, arrived, u64::MAX);
            all.push(width.connections());
        }
        all
    }

    #[tokio::test(start_paused = true)]
    async fn connections_are_added_only_for_as_long_as_that_helps() {
        let limited_each = widths(|connections| connections * 100_000_000).await;
        assert!(limited_each[6..].iter().all(|it| *it == MOST));
        for (link, enough) in [(300_000_000_u64, 4), (800_000_000, 8)] {
            let all = widths(|connections| link.min(connections * 100_000_000)).await;
            assert!(all.iter().filter(|it| **it == enough).count() > 550);
        }
    }
}
