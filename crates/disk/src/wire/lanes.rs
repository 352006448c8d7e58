//! The turns and the memory of one disk of a server.
//!
//! Invariant: no call waits only for what another disk, or another kind of call, can hold. So a disk that
//! hangs stops no other, and neither a pull nor the logs wait behind a write or a repair.

use std::collections::HashMap;
use std::time::Duration;

use parking_lot::Mutex;
use tessera_runtime::{Gate, Lane, LaneSettings, Turn};
use tokio::sync::Semaphore;

use super::giving_way::GivingWay;
use crate::Request;

/// Nodes give a write 10 s from its turn, and a second more for each 2 MiB.
const WRITES: LaneSettings = LaneSettings {
    calls: 16,
    target: Duration::from_secs(3),
    // The writes to one disk always share it.
    longest_trial: Duration::from_secs(3),
    first_window_bytes: 16 << 20,
    longest_open_turn: None,
    patience: Duration::from_secs(10)..=Duration::from_secs(42),
};

/// Other calls at once on one disk: reads, checks of whole objects, repairs, all others, the logs, inspections,
/// and questions about its load, which take no thread. The logs get many, since every node asks there who owns
/// the cell. Those calls share one read of the label, and the shelf limits the threads of all others.
const TURNS: [usize; 7] = [32, 8, 2, 16, 1024, 16, 64];

/// The sixteenths of a server's memory that are for writes, for the logs, and for all else.
const SIXTEENTHS: [u64; 3] = [7, 1, 8];

pub(super) struct Lanes {
    pub(super) writes: Lane,
    pub(super) giving_way: GivingWay,
    /// How many writes of each name have yet to get their turn.
    queued: Mutex<HashMap<String, usize>>,
    turns: [Semaphore; TURNS.len()],
    memory: [Memory; SIXTEENTHS.len()],
}

/// Half of each kind of memory is divided among the disks. The other half goes to whichever asks first.
pub(super) struct Memory {
    own: Gate,
    spare: Gate,
}

/// A write that has yet to get its turn, until this is dropped.
pub(super) struct Queued<'a>(&'a Lanes, String);

impl Lanes {
    /// Those of each disk of a server.
    pub(super) fn of(disks: usize, memory_bytes: u64) -> impl Iterator<Item = Self> {
        let halves = SIXTEENTHS.map(|sixteenths| memory_bytes / 32 * sixteenths);
        let spares = halves.map(|bytes| (bytes, Gate::new(bytes)));
        let memory = move |(bytes, spare): (u64, Gate)| Memory {
            own: Gate::new((bytes / disks as u64).max(1)),
            spare,
        };
        (0..disks).map(move |_| Self {
            writes: Lane::new(WRITES),
            giving_way: GivingWay::default(),
            queued: Mutex::default(),
            turns: TURNS.map(Semaphore::new),
            memory: spares.clone().map(memory),
        })
    }

    /// For any call but a write.
    pub(super) fn turns_for(&self, request: &Request) -> &Semaphore {
        &self.turns[match request {
            Request::Get { .. } | Request::Stamp { .. } => 0,
            Request::Verify { .. } => 1,
            Request::Mend { .. } => 2,
            // No listing or sealing of volumes may hold up the logs.
            Request::AskPlace => 4,
            Request::Inspect { .. } => 5,
            Request::Load { .. } => 6,
            _ => 3,
        }]
    }

    pub(super) fn memory_for(&self, request: &Request) -> &Memory {
        &self.memory[match request {
            Request::Put { .. } => 0,
            Request::AskPlace => 1,
            _ => 2,
        }]
    }

    pub(super) fn queue(&self, name: &str) -> Queued<'_> {
        *self.queued.lock().entry(name.to_owned()).or_default() += 1;
        Queued(self, name.to_owned())
    }

    /// Whether a write of this name has yet to get its turn, and can expect to.
    pub(super) fn is_queued(&self, name: &str) -> bool {
        self.queued.lock().contains_key(name) && !self.writes.is_stalled()
    }

    /// Waits for something that the disk's writes hold, unless they have stalled.
    pub(super) async fn behind_writes<T>(&self, turn: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            turn = turn => Some(turn),
            () = self.writes.until_stalled() => None,
        }
    }
}

impl Memory {
    pub(super) fn try_take(&self, bytes: u64) -> Option<Turn> {
        self.own.try_enter(bytes).or_else(|| self.spare.try_enter(bytes))
    }

    /// A disk can always take one call, however small its share.
    pub(super) async fn take(&self, bytes: u64) -> Option<Turn> {
        tokio::select! {
            biased;
            turn = self.own.room_for(bytes) => turn,
            turn = self.spare.room_for(bytes) => turn,
        }
    }
}

impl Drop for Queued<'_> {
    fn drop(&mut self) {
        let mut queued = self.0.queued.lock();
        let count = queued.get_mut(&self.1).expect("it was counted");
        *count -= 1;
        if *count == 0 {
            queued.remove(&self.1);
        }
    }
}
