//! The longest time for which a pull received nothing.
//!
//! A large pull takes seconds even when all is well, so its whole time does not show a stall.

use std::cell::Cell;
use std::time::Duration;

use tokio::time::{Instant, sleep_until};

#[derive(Clone, Copy)]
struct Waits {
    last_bytes: Instant,
    longest: Duration,
}

tokio::task_local! {
    static WAITS: Cell<Waits>;
}

/// Runs a pull that was due to begin at `due`, and also returns its longest wait.
pub(super) async fn longest<T>(due: Instant, pull: impl Future<Output = T>) -> (T, Duration) {
    let measured = async {
        let outcome = pull.await;
        note_bytes();
        (outcome, WAITS.with(Cell::get).longest)
    };
    WAITS.scope(Cell::new(Waits { last_bytes: due, longest: Duration::ZERO }), measured).await
}

/// Notes that the present pull has just received some of its file.
pub(super) fn note_bytes() {
    let note = |Waits { last_bytes, longest }| Waits {
        last_bytes: Instant::now(),
        longest: longest.max(last_bytes.elapsed()),
    };
    WAITS.try_with(|waits| waits.update(note)).ok();
}

/// Returns once the present pull has received nothing for `timeout`. Outside a pull it never does.
pub(super) async fn until_silent_for(timeout: Duration) {
    let mut deadline = Instant::now() + timeout;
    while Instant::now() < deadline {
        sleep_until(deadline).await;
        match WAITS.try_with(Cell::get) {
            Ok(waits) => deadline = waits.last_bytes + timeout,
            Err(_) => std::future::pending().await,
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_the_gaps_between_bytes_count() {
        let pull = async {
            for seconds in [1, 3, 2, 2] {
                sleep(Duration::from_secs(seconds)).await;
                note_bytes();
            }
        };
        let impatient = async {
            tokio::select! {
                () = pull => {}
                () = until_silent_for(Duration::from_secs(4)) => panic!("it was never silent"),
            }
        };
        assert_eq!(longest(Instant::now(), impatient).await.1, Duration::from_secs(3));
    }
}
