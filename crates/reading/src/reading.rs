//! What one reading's pump and its followers share.

use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use tessera_chunking::HashedBlock;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::Stop;
use crate::hash_checkpoints::HashCheckpoints;
use crate::spare::Traffic;
use crate::window::Window;

pub(crate) struct Reading {
    state: Mutex<State>,
    /// Wakes the followers.
    changed: Notify,
    /// Wakes the pump.
    pub(crate) wanted: Notify,
    pub(crate) size: u64,
    traffic: Arc<Traffic>,
}

pub(crate) struct State {
    pub(crate) window: Window,
    /// It is set together with the last block. A sound file's has the states of its hash.
    pub(crate) verdict: Option<Result<Arc<HashCheckpoints>, Stop>>,
    /// How far pulls have asked the reading to go, and how far the import has.
    pub(crate) pulled_until: u64,
    pub(crate) wanted_until: u64,
    /// How much the import has taken, while there is one.
    pub(crate) imported: Option<u64>,
    /// When it last took a block.
    pub(crate) imported_at: Instant,
    /// Whether the import has made the root.
    pub(crate) is_stored: bool,
    /// The pulls that hold a [`Pull`].
    pub(crate) pulls: usize,
    /// The end of the block that a pull last took as it passed, and when.
    pub(crate) followed: Option<(u64, Instant)>,
    /// Whether any pull knows of a mark that says that the file has failed its hash.
    pub(crate) failed_hash: bool,
    /// Whether the verdict has been asked for, and so is worth remembering.
    pub(crate) is_checked: bool,
    pub(crate) check: Check,
    /// Whether a worker began it, whose origin does not wait out an outage as a pull's does.
    pub(crate) is_a_workers: bool,
    /// For how long the pump has waited for the import.
    pub(crate) held_up: Duration,
}

/// The state of the task that takes a reading to its end for ranges.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Check {
    Unwanted,
    Running { may_give_up: bool },
    GivenUp,
}

impl Reading {
    pub(crate) fn new(size: u64, window: Window, traffic: Arc<Traffic>) -> Self {
        let state = Mutex::new(State {
            window,
            verdict: None,
            pulled_until: 0,
            wanted_until: 0,
            imported: None,
            imported_at: Instant::now(),
            is_stored: false,
            pulls: 0,
            followed: None,
            failed_hash: false,
            is_checked: false,
            check: Check::Unwanted,
            is_a_workers: false,
            held_up: Duration::ZERO,
        });
        Self { state, changed: Notify::new(), wanted: Notify::new(), size, traffic }
    }

    pub(crate) fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock()
    }

    /// How much has come from the legacy hub, hashed or not.
    pub(crate) fn arrived_bytes(&self) -> u64 {
        self.traffic.arrived_bytes.load(Ordering::Relaxed)
    }

    /// Makes a change that followers may be waiting for.
    pub(crate) fn announce<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let result = change(&mut self.state());
        self.changed.notify_waiters();
        result
    }

    /// Makes a change that the pump may be waiting for.
    pub(crate) fn request<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let result = change(&mut self.state());
        self.wanted.notify_one();
        result
    }

    /// A pull that waits must repeat this at each change, since a check that gives up withdraws it.
    pub(crate) fn pull_until(&self, state: &mut State, offset: u64) {
        if state.pulled_until < offset.min(self.size) {
            state.pulled_until = offset.min(self.size);
            self.wanted.notify_one();
        }
    }

    pub(crate) async fn until<T>(&self, mut look: impl FnMut(&mut State) -> Option<T>) -> T {
        loop {
            let changed = self.changed.notified();
            if let Some(found) = look(&mut self.state()) {
                return found;
            }
            changed.await;
        }
    }
}

impl State {
    /// The block with this byte, for a pull. `None` if it has yet to come.
    pub(crate) fn block_at(&self, offset: u64) -> Option<Result<HashedBlock, Stop>> {
        match (&self.verdict, self.window.get(offset)) {
            (Some(Err(stop)), _) => Some(Err(stop.clone())),
            (_, Some(block)) => Some(Ok(block.clone())),
            (Some(Ok(_)), None) if self.is_stored => Some(Err(Stop::Stored)),
            _ => (offset < self.window.start()).then_some(Err(Stop::Missed)),
        }
    }
}

/// Keeps a reading's blocks for a pull, as far as memory allows.
pub(crate) struct Pull(Arc<Reading>);

impl Pull {
    pub(crate) fn of(reading: &Arc<Reading>) -> Self {
        reading.state().pulls += 1;
        reading.traffic.is_pulled.store(true, Ordering::Relaxed);
        Self(reading.clone())
    }
}

impl Deref for Pull {
    type Target = Arc<Reading>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl Drop for Pull {
    fn drop(&mut self) {
        self.0.request(|state| state.pulls -= 1);
    }
}
