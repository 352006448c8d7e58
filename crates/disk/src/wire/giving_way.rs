//! Holds the writes of work in the background while a disk keeps its readers waiting (`journal/cold-connections.md`).
//!
//! Such writes then pass one at a time, after a pause, so that migration and collection slow down but never stop.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

/// A throttled disk that has room holds a read for under half of this.
const SLOW_READ: Duration = Duration::from_millis(250);
/// A longer read is slow by itself, and is no download's.
const LONGEST_JUDGED_BYTES: usize = 8 << 20;
/// A slow read counts from its end, so one that hangs holds nothing up. Behind long writes, reads end in bursts,
/// so it counts for this many times as long as it took, up to a limit.
const MEMORY: (u32, Duration) = (4, Duration::from_secs(5));
/// The pause is a second, and another for each so many bytes, which is a small part of what any disk can write.
const BYTES_PER_SECOND: f64 = (2 << 20) as f64;

#[derive(Default)]
pub(super) struct GivingWay {
    until: Mutex<Option<Instant>>,
    line: tokio::sync::Mutex<()>,
}

#[tessera_runtime::boxed]
impl GivingWay {
    /// Takes in a read that has just ended, with its time in the queue.
    pub(super) fn note_read(&self, bytes: usize, took: Duration) {
        if took >= SLOW_READ && (1..=LONGEST_JUDGED_BYTES).contains(&bytes) {
            let until = &mut *self.until.lock();
            *until = Some(Instant::now() + (took * MEMORY.0).min(MEMORY.1)).max(*until);
        }
    }

    /// Returns once a write of this length may go on.
    pub(super) async fn wait(&self, bytes: u64) {
        let _first = self.line.lock().await;
        let latest =
            Instant::now() + Duration::from_secs_f64(1.0 + bytes as f64 / BYTES_PER_SECOND);
        let next = || self.until.lock().map(|it| it.min(latest)).filter(|it| *it > Instant::now());
        while let Some(until) = next() {
            sleep_until(until).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn writes_trickle_while_reads_are_slow_and_all_go_on_soon_after() {
        let (way, began) = (GivingWay::default(), Instant::now());
        way.note_read(1 << 20, SLOW_READ / 2);
        way.note_read(64 << 20, 4 * SLOW_READ);
        assert!(way.wait(0).now_or_never().is_some());
        let reads = async {
            for _ in 0..5 {
                way.note_read(1 << 20, SLOW_READ);
                sleep(Duration::from_millis(900)).await;
            }
        };
        let write = |_| way.wait(2 << 20).map(|()| began.elapsed().as_millis());
        let ((), ended) = futures::join!(reads, join_all((0..4).map(write)));
        assert_eq!(ended, [2000, 4000, 4600, 4600]);
    }
}
