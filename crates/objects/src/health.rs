//! Notices that a cell is slow to take writes, or has stopped, so that new objects can go elsewhere.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::hedge::relative_request_time;

/// A write that has waited this long marks its cell as stalled,
const LEAST_PATIENCE: Duration = Duration::from_secs(2);
/// or this many times as long as the slowest of late. Giving up writes because all cells are busy
/// would only make them busier.
const PATIENCE_FACTOR: u32 = 2;

/// How long a cell is avoided after a write to it has failed or was given up while stalled.
const PENALTY: Duration = Duration::from_secs(10);

/// If a write is given up after this long, and no other was taken meanwhile, its cell may be holding them all.
const LONG_HOLD: Duration = Duration::from_secs(8);

/// Writes that are quicker than this are all alike.
const QUICK_WRITE: Duration = Duration::from_millis(25);

/// How long the slowest writes to any cell have lately taken. An average would be of small ones.
/// Clones share it.
#[derive(Clone, Default)]
pub(crate) struct Slowest(Arc<Mutex<Duration>>);

impl Slowest {
    fn note(&self, took: Duration) {
        let mut slowest = self.0.lock();
        *slowest = took.max(*slowest * 15 / 16);
    }

    fn patience(&self) -> Duration {
        LEAST_PATIENCE.max(*self.0.lock() * PATIENCE_FACTOR)
    }
}

pub(crate) struct Health {
    state: Mutex<State>,
    slowest: Slowest,
}

#[derive(Default)]
struct State {
    /// When each write in flight began, with a serial number to tell them apart.
    writes: BTreeSet<(Instant, u64)>,
    serial: u64,
    /// Of those writes.
    bytes: u64,
    taken_at: Option<Instant>,
    held_since: Option<Instant>,
    avoided_until: Option<Instant>,
    /// A moving average of how long a write of a few bytes takes, once there has been one.
    usual_write: Option<Duration>,
}

/// How a cell takes this node's writes.
pub(crate) struct Summary {
    pub(crate) writes_in_flight: usize,
    pub(crate) usual_write: Option<Duration>,
}

/// This node's writes to one cell that are queued or under way.
#[derive(Clone, Copy, Debug, Default)]
pub struct Backlog {
    /// Their size.
    pub bytes: u64,
    /// When the cell last took one.
    pub moved_at: Option<Instant>,
    /// When the first began that was given up after a long wait, unless the cell has taken any write since.
    pub held_since: Option<Instant>,
}

impl Health {
    pub(crate) fn new(slowest: Slowest) -> Self {
        Self { state: Mutex::default(), slowest }
    }

    pub(crate) fn summary(&self) -> Summary {
        let state = self.state.lock();
        Summary {
            writes_in_flight: state.writes.len(),
            usual_write: state.usual_write.map(|usual| usual.max(QUICK_WRITE)),
        }
    }

    pub(crate) fn is_stalled(&self) -> bool {
        let state = self.state.lock();
        state.writes.first().is_some_and(|(began, _)| began.elapsed() >= self.slowest.patience())
            || state.avoided_until.is_some_and(|until| Instant::now() < until)
    }

    pub(crate) fn backlog(&self) -> Backlog {
        let state = self.state.lock();
        Backlog { bytes: state.bytes, moved_at: state.taken_at, held_since: state.held_since }
    }

    pub(crate) fn note_no_hold(&self) {
        self.state.lock().held_since = None;
    }

    pub(crate) fn avoid(&self) {
        self.state.lock().avoided_until = Some(Instant::now() + PENALTY);
    }

    pub(crate) fn watch_write(&self, bytes: u64) -> WatchedWrite<'_> {
        let mut state = self.state.lock();
        state.serial += 1;
        state.bytes += bytes;
        let id = (Instant::now(), state.serial);
        state.writes.insert(id);
        WatchedWrite { health: self, id, bytes, succeeded: None }
    }
}

/// A write in flight.
pub(crate) struct WatchedWrite<'a> {
    health: &'a Health,
    id: (Instant, u64),
    bytes: u64,
    succeeded: Option<bool>,
}

impl WatchedWrite<'_> {
    pub(crate) fn finish(mut self, succeeded: bool) {
        self.succeeded = Some(succeeded);
    }
}

impl Drop for WatchedWrite<'_> {
    fn drop(&mut self) {
        let mut state = self.health.state.lock();
        state.writes.remove(&self.id);
        state.bytes -= self.bytes;
        let (took, slowest) = (self.id.0.elapsed(), &self.health.slowest);
        if self.succeeded == Some(true) {
            slowest.note(took);
            (state.taken_at, state.held_since) = (Some(Instant::now()), None);
            let usual = state.usual_write.get_or_insert_default();
            *usual = (*usual * 7 + took.div_f64(relative_request_time(self.bytes))) / 8;
        } else if self.succeeded == Some(false) || took >= slowest.patience() {
            state.avoided_until = Some(Instant::now() + PENALTY);
        }
        if took >= LONG_HOLD && state.taken_at < Some(self.id.0) {
            state.held_since.get_or_insert(self.id.0);
        }
    }
}
