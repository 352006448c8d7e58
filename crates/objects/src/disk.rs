//! Shares one disk between reads and short writes, for which someone is waiting, and long writes.
//!
//! A disk takes all that it is given and serves it in order. So long writes are given to it a step or two
//! at a time, and more slowly still while it has many reads to do. A short write is several requests in a row,
//! with its syncs, and each would wait behind another step. So long writes pause for it too.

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
    /// For writes of one step, and for longer ones, which keep their turn to the end.
    short_writes: Gate,
    long_writes: Gate,
    under_way: Mutex<UnderWay>,
    has_ended: Condvar,
}

/// What a long write gives way to.
#[derive(Default)]
struct UnderWay {
    reading_bytes: u64,
    short_writes: usize,
}

/// Long writes pause until this is dropped.
pub(crate) struct ShortWrite<'a>(&'a Disk);

#[tessera_runtime::boxed]
impl Disk {
    pub(crate) fn new() -> Self {
        let gate = || Gate::new((STEPS_AT_ONCE * STEP_BYTES) as u64);
        let (under_way, has_ended) = Default::default();
        Self { short_writes: gate(), long_writes: gate(), under_way, has_ended }
    }

    /// A write passes longer ones that came a little before it. A cached one needs no turn.
    pub(crate) async fn turn_to_write(&self, bytes: usize) -> Option<Turn> {
        if bytes < LEAST_DIRECT_BYTES {
            return None;
        }
        let gate = if bytes <= STEP_BYTES { &self.short_writes } else { &self.long_writes };
        let due = Instant::now() + Duration::from_nanos(bytes as u64);
        Some(gate.enter(bytes.min(STEP_BYTES) as u64, due).await)
    }

    /// Notes a write of so many bytes, if it is short. Keep the result until its last sync has ended.
    pub(crate) fn begin_write(&self, bytes: usize) -> Option<ShortWrite<'_>> {
        (bytes <= STEP_BYTES).then(|| {
            self.under_way.lock().short_writes += 1;
            ShortWrite(self)
        })
    }

    /// Blocks for a moment, if reads are queueing.
    pub(crate) fn defer_to_reads(&self) {
        self.defer(LONGEST_DEFERENCE, |it| it.reading_bytes >= BUSY_BYTES);
    }

    /// Blocks while short writes are under way, for no longer than the caller's `last_step` took.
    /// So however many there are, a long write keeps half of its speed.
    pub(crate) fn defer_to_short_writes(&self, last_step: Duration) {
        self.defer(last_step, |it| it.short_writes > 0);
    }

    fn defer(&self, longest: Duration, is_pressing: impl FnMut(&mut UnderWay) -> bool) {
        self.has_ended.wait_while_for(&mut self.under_way.lock(), is_pressing, longest);
    }

    /// Runs a blocking read of so many bytes.
    pub(crate) fn read<T>(&self, bytes: u64, read: impl FnOnce() -> T) -> T {
        self.under_way.lock().reading_bytes += bytes;
        let outcome = read();
        let mut under_way = self.under_way.lock();
        under_way.reading_bytes -= bytes;
        if under_way.reading_bytes < BUSY_BYTES {
            self.has_ended.notify_all();
        }
        outcome
    }
}

impl Drop for ShortWrite<'_> {
    fn drop(&mut self) {
        self.0.under_way.lock().short_writes -= 1;
        self.0.has_ended.notify_all();
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_write_gives_way_to_many_reads_but_not_for_ever() {
        let (disk, began) = (Disk::new(), std::time::Instant::now());
        disk.read(BUSY_BYTES, || disk.defer_to_reads());
        assert!(began.elapsed() >= LONGEST_DEFERENCE);
        assert_eq!(disk.under_way.lock().reading_bytes, 0);
    }

    #[tokio::test]
    async fn a_short_write_waits_for_the_turn_of_no_long_one() {
        let (disk, long) = (Disk::new(), 5 * STEP_BYTES);
        let _turns = [disk.turn_to_write(long).await, disk.turn_to_write(long).await];
        assert!(disk.turn_to_write(long).now_or_never().is_none());
        assert!(disk.turn_to_write(STEP_BYTES).now_or_never().is_some());
    }

    #[test]
    fn a_long_write_pauses_for_a_short_one_until_that_ends_or_has_had_the_time_of_a_step() {
        let (disk, began, step) = (Disk::new(), std::time::Instant::now(), LONGEST_DEFERENCE);
        let (short, _long) = (disk.begin_write(STEP_BYTES), disk.begin_write(STEP_BYTES + 1));
        disk.defer_to_short_writes(step);
        assert!(began.elapsed() >= step);
        std::thread::scope(|scope| {
            scope.spawn(|| disk.defer_to_short_writes(Duration::from_secs(86_400)));
            drop(short);
        });
    }
}
