//! A queue in which whatever is due first goes first.
//!
//! A disk or a link serves what it is given in order of arrival, so whoever asks for little waits
//! behind all who asked for much. Given only enough to keep it busy, it leaves the queue here.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::Instant;

/// Lets a limited number of units through at once. Clones share it.
#[derive(Clone)]
pub struct Gate(Arc<Mutex<State>>);

struct State {
    capacity: u64,
    /// How much of that one request can get.
    most_for_one: fn(u64) -> u64,
    used: u64,
    arrivals: u64,
    /// By when each is due, and then by arrival.
    waiting: BTreeMap<(Instant, u64), (u64, oneshot::Sender<Turn>)>,
}

/// Units that are passing through a gate, until this is dropped.
#[must_use]
pub struct Turn {
    gate: Gate,
    units: u64,
}

impl Gate {
    /// A gate for this many units.
    pub fn new(capacity: u64) -> Self {
        Self::with(capacity, |capacity| capacity)
    }

    /// One in which no request counts as more than two thirds of the gate, so that small ones can pass it.
    pub(crate) fn leaving_a_third(capacity: u64) -> Self {
        Self::with(capacity, |capacity| capacity - capacity / 3)
    }

    fn with(capacity: u64, most_for_one: fn(u64) -> u64) -> Self {
        let state =
            State { capacity, most_for_one, used: 0, arrivals: 0, waiting: BTreeMap::new() };
        Self(Arc::new(Mutex::new(state)))
    }

    /// Waits for room for so many bytes, if they are any. A short call passes long ones that came a
    /// little before it.
    pub async fn room_for(&self, bytes: u64) -> Option<Turn> {
        match (bytes > 0).then(|| self.try_enter(bytes))? {
            Some(turn) => Some(turn),
            None => Some(self.enter(bytes, Instant::now() + Duration::from_nanos(bytes)).await),
        }
    }

    /// Waits until there is room and nobody waits who is due sooner. A request for more than the
    /// whole gate gets the whole gate.
    pub async fn enter(&self, units: u64, due: Instant) -> Turn {
        let (sender, turn) = oneshot::channel();
        {
            let state = &mut *self.0.lock();
            state.arrivals += 1;
            state.waiting.insert((due, state.arrivals), (units, sender));
        }
        self.admit(0);
        turn.await.expect("nobody is turned away")
    }

    /// A turn at once, if there is room and nobody waits.
    pub fn try_enter(&self, units: u64) -> Option<Turn> {
        let state = &mut *self.0.lock();
        if units > state.capacity.saturating_sub(state.used) || !state.waiting.is_empty() {
            return None;
        }
        state.used += units;
        Some(Turn { gate: self.clone(), units })
    }

    /// Lets so many units through from now on.
    pub fn resize(&self, capacity: u64) {
        self.0.lock().capacity = capacity;
        self.admit(0);
    }

    fn admit(&self, mut freed: u64) {
        while let Some((units, sender)) = self.next(freed) {
            // Its units are taken back here, and not by its drop, which would recurse.
            let unwanted = sender.send(Turn { gate: self.clone(), units }).err();
            freed = unwanted.map_or(0, |mut turn| std::mem::take(&mut turn.units));
        }
    }

    fn next(&self, freed: u64) -> Option<(u64, oneshot::Sender<Turn>)> {
        let state = &mut *self.0.lock();
        state.used -= freed;
        while state.waiting.first_key_value()?.1.1.is_closed() {
            state.waiting.pop_first();
        }
        let first = state.waiting.first_entry()?;
        let units = first.get().0.min((state.most_for_one)(state.capacity));
        state.used = state.used.checked_add(units).filter(|used| *used <= state.capacity)?;
        Some((units, first.remove().1))
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        if self.units > 0 {
            self.gate.admit(self.units);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_first_due_goes_first_and_no_more_than_fit() {
        let (gate, now) = (Gate::new(2), Instant::now());
        let pass = async |due_ms| {
            let _turn = gate.enter(1, now + Duration::from_millis(due_ms)).await;
            let began = now.elapsed().as_secs();
            tokio::time::sleep(Duration::from_secs(1)).await;
            began
        };
        assert_eq!(join_all([9, 8, 7, 6, 5, 4].map(pass)).await, [0, 0, 2, 2, 1, 1]);
    }

    #[tokio::test]
    async fn whoever_gives_up_takes_nothing_with_them() {
        let (gate, now) = (Gate::new(2), Instant::now());
        let held = gate.enter(1, now).await;
        assert!(gate.enter(100, now).now_or_never().is_none());
        let other = gate.enter(1, now).now_or_never().expect("it waits behind nobody");

        let mut admitted_unawares = Box::pin(gate.enter(2, now));
        assert!((&mut admitted_unawares).now_or_never().is_none());
        drop((held, other, admitted_unawares));
        assert!(gate.enter(2, now).now_or_never().is_some());
    }
}
