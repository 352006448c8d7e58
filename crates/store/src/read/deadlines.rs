//! When each part of a read is due, which decides whose fetch goes first.
//!
//! Deadlines assume the same steady pace for every read. Half of a read is of no use, so all of it has the
//! deadline of its end, and a short read overtakes the long ones. A long one looks only so far ahead, and so
//! is never kept waiting for more than a second or two.

use std::ops::Range;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::Instant;

/// One gigabit a second.
const NANOSECONDS_PER_BYTE: u64 = 8;
/// How far a long read looks ahead, and how much of its own lateness it may hold against others.
const HORIZON: Duration = Duration::from_secs(1);
/// However late a read is, it gives way for this part of its time. Otherwise, when there is too much
/// to do, each late read would make the next one late too.
const LEAST_WAIT_DIVISOR: u32 = 8;
/// A read that had the store to itself must not stand still for long when others come.
const LONGEST_LEAD: Duration = Duration::from_millis(500);

/// The range that a read has left, and the time by which it should have reached that point.
pub(super) struct Timetable {
    remaining: Range<u64>,
    due: Instant,
}

impl Timetable {
    pub(super) fn new(range: Range<u64>) -> Self {
        Self { remaining: range, due: Instant::now() }
    }

    /// The reader has come to `position`.
    pub(super) fn follow(&mut self, position: u64) {
        let now = Instant::now();
        let earliest = now.checked_sub(HORIZON).unwrap_or(now);
        self.due = (self.due + self.time_to(position)).clamp(earliest, now + LONGEST_LEAD);
        self.remaining.start = position;
    }

    /// When the bytes at `offset` should have been fetched.
    pub(super) fn due_at(&self, offset: u64) -> Instant {
        let span = self.time_to(self.remaining.end).min(self.time_to(offset) + HORIZON);
        (self.due + span).max(Instant::now() + span / LEAST_WAIT_DIVISOR)
    }

    fn time_to(&self, offset: u64) -> Duration {
        Duration::from_nanos((offset - self.remaining.start) * NANOSECONDS_PER_BYTE)
    }
}

/// When a fetch is due: as soon as any of those who wait for it needs it.
#[derive(Clone)]
pub(super) struct Due(watch::Sender<Instant>);

impl Due {
    pub(super) fn new(at: Instant) -> Self {
        Self(watch::Sender::new(at))
    }

    pub(super) fn bring_forward(&self, to: Instant) {
        self.0.send_if_modified(|due| to < std::mem::replace(due, to.min(*due)));
    }

    /// Queues by `enter`, and again whenever it is brought forward.
    pub(super) async fn queue<F: Future>(&self, enter: impl Fn(Instant) -> F) -> F::Output {
        let mut due = self.0.subscribe();
        loop {
            let entering = enter(*due.borrow_and_update());
            tokio::select! {
                biased;
                turn = entering => return turn,
                _ = due.changed() => {}
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tessera_runtime::Gate;

    use super::*;

    const MB: u64 = 1_000_000;

    #[tokio::test(start_paused = true)]
    async fn a_read_gives_way_by_its_length_and_its_lead_within_bounds() {
        let wait_ms = |it: &Timetable, offset| (it.due_at(offset) - Instant::now()).as_millis();
        assert_eq!(wait_ms(&Timetable::new(5 * MB..15 * MB), 5 * MB), 80);

        let mut long = Timetable::new(0..200_000 * MB);
        long.follow(10 * MB);
        assert_eq!([wait_ms(&long, 10 * MB), wait_ms(&long, 15 * MB)], [1080, 1120]);
        long.follow(1000 * MB);
        assert_eq!(wait_ms(&long, 1000 * MB), 1500);
        tokio::time::advance(Duration::from_secs(60)).await;
        long.follow(1001 * MB);
        assert_eq!(wait_ms(&long, 1002 * MB), 126);
    }

    #[tokio::test(start_paused = true)]
    async fn a_fetch_that_is_joined_goes_as_soon_as_its_most_pressed_reader_needs() {
        let (gate, now, second) = (Gate::new(1), Instant::now(), Duration::from_secs(1));
        let held = gate.enter(1, now).await;
        let due = Due::new(now + 2 * second);
        let mut ahead = Box::pin(due.queue(|at| gate.enter(1, at)));
        let mut other = Box::pin(gate.enter(1, now + second));
        assert!((&mut ahead).now_or_never().is_none() && (&mut other).now_or_never().is_none());

        due.bring_forward(now);
        due.bring_forward(now + 3 * second);
        assert!((&mut ahead).now_or_never().is_none());
        drop(held);
        assert!((&mut other).now_or_never().is_none() && ahead.now_or_never().is_some());
    }
}
