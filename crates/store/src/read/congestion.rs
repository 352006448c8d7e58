//! A congestion window for each cell: how many bytes this node asks of it at once.
//!
//! A busy cell answers in order of arrival, so a short read would wait behind the read-ahead of every
//! long one. The window leaves that queue here, where the most pressing fetch goes first. It widens
//! while the cell answers promptly, so it does not limit one that is only far away.
//!
//! No fetch waits for more than a part of its time. So a window that is too narrow, or is full of
//! requests to a frozen disk, stops nobody (`journal/cell-window.md`).

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tessera_objects::{Cell, relative_request_time};
use tessera_runtime::Gate;
use tokio::time::{Instant, timeout_at};

use super::deadlines::Due;

/// For a cell whose quick time is [`LEAST_QUICK_TIME`]. One that is further away gets more in proportion.
const LEAST_WINDOW_BYTES: u64 = 8 << 20;
const LEAST_QUICK_TIME: Duration = Duration::from_millis(5);
/// A fetch waits for at most this part of the time until it is due.
const LONGEST_WAIT_DIVISOR: u32 = 4;
/// A cell's quick time is that within which this share of its fetches end.
const QUICK_SHARE: f64 = 0.05;
/// How far one fetch moves that estimate.
const STEP: f64 = 0.1;
/// A fetch is prompt within so many quick times.
const PROMPT_FACTOR: u32 = 4;

#[derive(Default)]
pub(super) struct Windows(Mutex<BTreeMap<Cell, Window>>);

struct Window {
    gate: Gate,
    /// What prompt answers have added to the least width.
    earned_bytes: u64,
    /// For a fetch of a few bytes.
    quick_time: Option<Duration>,
}

impl Windows {
    /// Runs `fetch`, which asks `cell` for so many `bytes`, when there is room or it can wait no longer.
    pub(super) async fn run<T, E>(
        &self,
        cell: Cell,
        bytes: u64,
        due: &Due,
        fetch: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let gate = self.0.lock().entry(cell).or_default().gate.clone();
        let (mut turn, now) = (gate.try_enter(bytes), Instant::now());
        let was_full = turn.is_none();
        if was_full {
            let enter =
                |at| timeout_at(now + (at - now) / LONGEST_WAIT_DIVISOR, gate.enter(bytes, at));
            turn = due.queue(enter).await.ok();
        }
        let (_turn, began) = (turn, Instant::now());
        let fetched = fetch.await?;
        self.0.lock().entry(cell).or_default().note_answer(bytes, began.elapsed(), was_full);
        Ok(fetched)
    }
}

impl Default for Window {
    fn default() -> Self {
        Self { gate: Gate::new(LEAST_WINDOW_BYTES), earned_bytes: 0, quick_time: None }
    }
}

impl Window {
    fn note_answer(&mut self, bytes: u64, took: Duration, was_full: bool) {
        let took = took.div_f64(relative_request_time(bytes)).max(LEAST_QUICK_TIME);
        let quick_time = self.quick_time.get_or_insert(took);
        // Behind a full window every answer is slow. If those counted, a wider window would raise the
        // quick time, which would widen the window again.
        if !was_full {
            let step = STEP * if took < *quick_time { QUICK_SHARE - 1.0 } else { QUICK_SHARE };
            *quick_time = quick_time.mul_f64(1.0 + step).max(LEAST_QUICK_TIME);
        }
        if took > *quick_time * PROMPT_FACTOR {
            self.earned_bytes = self.earned_bytes.saturating_sub(bytes);
        } else if was_full {
            self.earned_bytes += bytes / 2;
        }
        let least_bytes = LEAST_WINDOW_BYTES as f64 * quick_time.div_duration_f64(LEAST_QUICK_TIME);
        self.gate.resize(least_bytes as u64 + self.earned_bytes);
    }
}

#[cfg(test)]
mod tests {
    use futures::future::{join_all, pending};
    use tokio::sync::Semaphore;
    use tokio::time::sleep;

    use super::*;

    const MIB: u64 = 1 << 20;
    const MS: Duration = Duration::from_millis(1);

    /// How long a fetch of 1 MiB takes, if it is due after `slack`.
    async fn fetch(windows: &Windows, slack: Duration, answer: impl Future) -> Duration {
        let began = Instant::now();
        let answer = async { Ok::<_, ()>(answer.await) };
        windows.run(Cell(0), MIB, &Due::new(began + slack), answer).await.unwrap();
        began.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn a_short_read_passes_the_long_ones_at_a_cell_that_is_full() {
        let (windows, disk) = (Windows::default(), Semaphore::new(1));
        let answer = async || {
            let _turn = disk.acquire().await;
            sleep(2 * MS).await;
        };
        let long = async |_| {
            for _ in 0..10 {
                fetch(&windows, 1000 * MS, answer()).await;
            }
        };
        let short = async {
            sleep(1000 * MS).await;
            fetch(&windows, 8 * MS, answer()).await
        };
        let began = Instant::now();
        let (_, took) = tokio::join!(join_all((0..100).map(long)), short);
        assert!(took < 40 * MS, "it took {took:?}, of a queue of 200 ms");
        assert_eq!(began.elapsed(), 2002 * MS, "the cell was never idle");
    }

    #[tokio::test(start_paused = true)]
    async fn a_far_cell_soon_gets_all_that_is_wanted_at_once() {
        let windows = Windows::default();
        let far = |number: u32| {
            fetch(&windows, 1000 * MS, async move { sleep((50 + number) * MS).await })
        };
        for _ in 0..4 {
            join_all((0..100).map(far)).await;
        }
        assert_eq!(join_all((0..90).map(far)).await[89], 139 * MS);
    }

    #[tokio::test(start_paused = true)]
    async fn requests_that_hang_delay_others_by_only_a_part_of_their_time() {
        let windows = Windows::default();
        let hung = join_all((0..20).map(|_| fetch(&windows, 1000 * MS, pending::<()>())));
        tokio::select! {
            biased;
            _ = hung => unreachable!(),
            took = fetch(&windows, 80 * MS, async {}) => assert_eq!(took, 20 * MS),
        }
    }
}
