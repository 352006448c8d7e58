//! Retries after a failure that may pass, with pauses that grow.

use std::fmt::Display;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::phase::{Phase, timed};
use crate::{headway, random};

const FIRST_PAUSE: Duration = Duration::from_millis(20);
/// Short, since a client's HEAD has only ten seconds in all.
const LONGEST_PAUSE: Duration = Duration::from_millis(500);
const LONGEST_BACKGROUND_PAUSE: Duration = Duration::from_secs(30);
/// After an hour of failures, a background task pauses for this part of the time that they have lasted.
const PARTS_OF_AN_OUTAGE: u32 = 120;

/// Repeats `step`, which must be safe to repeat, while its error `may_pass` and `patience` lasts.
pub async fn patiently<T, E: Display, F: Future<Output = Result<T, E>>>(
    patience: Duration,
    may_pass: impl Fn(&E) -> bool,
    mut step: impl FnMut() -> F,
) -> Result<T, E> {
    let (began, mut pause) = (Instant::now(), FIRST_PAUSE);
    loop {
        match step().await {
            Err(error) if may_pass(&error) && began.elapsed() < patience => {
                tracing::debug!(%error, "trying again");
                headway::set_back();
            }
            outcome => return outcome,
        }
        // The random part keeps those who failed together from coming back together.
        timed(Phase::Backoff, sleep(pause.mul_f64(0.5 + random::<f64>() / 2.0))).await;
        pause = LONGEST_PAUSE.min(pause * 2);
    }
}

/// Waits for one try of `step`. If that fails, it is repeated in the background until it succeeds or the process ends.
pub async fn now_or_later<E: Display + Send + 'static, F: Future<Output = Result<(), E>> + Send>(
    task: String,
    mut step: impl FnMut() -> F + Send + 'static,
) {
    let Err(error) = step().await else { return };
    tokio::spawn(async move {
        let (mut outcome, mut pause) = (Err(error), LONGEST_PAUSE);
        let began = Instant::now();
        while let Err(error) = outcome {
            tracing::warn!(%error, "this node has yet to {task}");
            sleep(pause).await;
            let longest = LONGEST_BACKGROUND_PAUSE.max(began.elapsed() / PARTS_OF_AN_OUTAGE);
            (outcome, pause) = (step().await, longest.min(pause * 2));
        }
    });
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_week_of_failures_costs_few_tries_and_delays_success_by_a_hundredth() {
        let (week, began) = (Duration::from_secs(7 * 24 * 3600), Instant::now());
        let (failures, (done, mut is_done)) =
            (Arc::new(AtomicU32::new(0)), tokio::sync::mpsc::unbounded_channel());
        let counted = failures.clone();
        let step = move || {
            std::future::ready(if began.elapsed() < week {
                Err(counted.fetch_add(1, Relaxed))
            } else {
                done.send(()).map_err(|_| 0)
            })
        };
        now_or_later("succeed".into(), step).await;
        is_done.recv().await.unwrap();
        assert!(failures.load(Relaxed) < 1000, "{failures:?}");
        assert!(began.elapsed() < week + week / 100);
    }
}
