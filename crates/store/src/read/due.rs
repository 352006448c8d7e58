//! When each part of a read is due, which decides whose fetch goes first.
//!
//! Every stream is owed the same steady pace. One that has run ahead of it can afford to wait, and
//! so can whatever is read ahead. So a short read passes the long ones, and none of them starves.

use std::time::Duration;

use tokio::sync::watch;
use tokio::time::Instant;

/// One gigabit a second.
const NANOSECONDS_PER_BYTE: u64 = 8;
/// A stream that had the store to itself must not stand still for long when others come.
const LONGEST_LEAD: Duration = Duration::from_millis(500);

/// A stream's place, and when it was due to be there.
pub(super) struct Timetable {
    position: u64,
    due: Instant,
}

impl Timetable {
    pub(super) fn new(position: u64) -> Self {
        Self { position, due: Instant::now() }
    }

    /// The reader has come to `position`. Having been slow earns it no claim on the future.
    pub(super) fn follow(&mut self, position: u64) {
        let now = Instant::now();
        *self = Self { position, due: self.due_at(position).clamp(now, now + LONGEST_LEAD) };
    }

    pub(super) fn due_at(&self, offset: u64) -> Instant {
        self.due + Duration::from_nanos((offset - self.position) * NANOSECONDS_PER_BYTE)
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
    async fn a_stream_gives_way_by_as_much_as_it_is_ahead_within_bounds() {
        let wait_ms = |it: &Timetable, offset| (it.due_at(offset) - Instant::now()).as_millis();
        let mut timetable = Timetable::new(0);
        timetable.follow(10 * MB);
        assert_eq!([wait_ms(&timetable, 10 * MB), wait_ms(&timetable, 15 * MB)], [80, 120]);
        timetable.follow(1000 * MB);
        assert_eq!(wait_ms(&timetable, 1000 * MB), 500);
        tokio::time::advance(Duration::from_secs(60)).await;
        timetable.follow(1001 * MB);
        assert_eq!(wait_ms(&timetable, 1002 * MB), 8);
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
