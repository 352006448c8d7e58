//! Shares one disk between reads, for which someone is waiting, and the writing of packs.
//!
//! A disk takes all that it is given and serves it in order. So writes are given to it a step or two
//! at a time, and more slowly still while it has many reads to do.

use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use tessera_runtime::{Gate, Turn};
use tokio::time::Instant;

use crate::direct::{LEAST_DIRECT_BYTES, STEP_BYTES};

/// So many keep a disk busy. More would only make reads and commits wait behind them.
const STEPS_AT_ONCE: usize = 2;
/// With this much being read, the disk is behind.
const BUSY_BYTES: u64 = 8 << 20;
/// However much is being read, writes go on at some hundreds of megabytes a second.
const LONGEST_DEFERENCE: Duration = Duration::from_millis(30);

pub(crate) struct Disk {
    writes: Gate,
    reading_bytes: Mutex<u64>,
    has_caught_up: Condvar,
}

#[tessera_runtime::boxed]
impl Disk {
    pub(crate) fn new() -> Self {
        let (reading_bytes, has_caught_up) = Default::default();
        Self {
            writes: Gate::new((STEPS_AT_ONCE * STEP_BYTES) as u64),
            reading_bytes,
            has_caught_up,
        }
    }

    /// A short write passes long ones that came a little before it. A cached one needs no turn.
    pub(crate) async fn turn_to_write(&self, bytes: usize) -> Option<Turn> {
        if bytes < LEAST_DIRECT_BYTES {
            return None;
        }
        let due = Instant::now() + Duration::from_nanos(bytes as u64);
        Some(self.writes.enter(bytes.min(STEP_BYTES) as u64, due).await)
    }

    /// Blocks for a moment, if reads are queueing.
    pub(crate) fn defer_to_reads(&self) {
        let (mut reading, is_behind) =
            (self.reading_bytes.lock(), |it: &mut u64| *it >= BUSY_BYTES);
        self.has_caught_up.wait_while_for(&mut reading, is_behind, LONGEST_DEFERENCE);
    }

    /// Runs a blocking read of so many bytes.
    pub(crate) fn read<T>(&self, bytes: u64, read: impl FnOnce() -> T) -> T {
        *self.reading_bytes.lock() += bytes;
        let outcome = read();
        let mut reading = self.reading_bytes.lock();
        *reading -= bytes;
        if *reading < BUSY_BYTES {
            self.has_caught_up.notify_all();
        }
        outcome
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_write_gives_way_to_many_reads_but_not_for_ever() {
        let (disk, began) = (Disk::new(), std::time::Instant::now());
        disk.read(BUSY_BYTES, || disk.defer_to_reads());
        assert!(began.elapsed() >= LONGEST_DEFERENCE);
        assert_eq!(*disk.reading_bytes.lock(), 0);
    }
}
