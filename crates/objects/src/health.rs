//! Notices that a cell has stopped taking writes, so that new objects can go elsewhere.

use std::collections::BTreeSet;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// A write that has waited this long marks its cell as stalled.
const PATIENCE: Duration = Duration::from_secs(2);

/// How long a cell is avoided after a write to it has failed or was given up while stalled.
const PENALTY: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Health(Mutex<State>);

#[derive(Default)]
struct State {
    /// When each write in flight began, with a serial number to tell them apart.
    writes: BTreeSet<(Instant, u64)>,
    serial: u64,
    avoided_until: Option<Instant>,
}

impl Health {
    pub(crate) fn is_stalled(&self) -> bool {
        let state = self.0.lock();
        state.writes.first().is_some_and(|(began, _)| began.elapsed() >= PATIENCE)
            || state.avoided_until.is_some_and(|until| Instant::now() < until)
    }

    pub(crate) fn watch_write(&self) -> WatchedWrite<'_> {
        let mut state = self.0.lock();
        state.serial += 1;
        let id = (Instant::now(), state.serial);
        state.writes.insert(id);
        WatchedWrite { health: self, id, succeeded: None }
    }
}

/// A write in flight.
pub(crate) struct WatchedWrite<'a> {
    health: &'a Health,
    id: (Instant, u64),
    succeeded: Option<bool>,
}

impl WatchedWrite<'_> {
    pub(crate) fn finish(mut self, succeeded: bool) {
        self.succeeded = Some(succeeded);
    }
}

impl Drop for WatchedWrite<'_> {
    fn drop(&mut self) {
        let mut state = self.health.0.lock();
        state.writes.remove(&self.id);
        if !self.succeeded.unwrap_or(self.id.0.elapsed() < PATIENCE) {
            state.avoided_until = Some(Instant::now() + PENALTY);
        }
    }
}
