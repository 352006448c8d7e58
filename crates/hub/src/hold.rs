//! Waiting out a failing engine on a client's behalf.
//!
//! No status makes `huggingface_hub` send a commit or a batch again, and an error on HEAD makes it
//! quietly return an older file. But it will wait.

use std::time::Duration;

use tessera_runtime::random;
use tokio::time::Instant;

use crate::{HubError, Result};

/// Longer than an election or a restart, and shorter than a user's patience.
const LONGEST_HOLD: Duration = Duration::from_secs(120);
const FIRST_PAUSE: Duration = Duration::from_millis(20);
/// Short, since a HEAD has only ten seconds in all.
const LONGEST_PAUSE: Duration = Duration::from_millis(500);

/// Repeats `attempt` while it fails in a way that [is worth holding](HubError::is_worth_holding).
pub async fn hold<T, E, F>(mut attempt: impl FnMut() -> F) -> Result<T>
where
    F: Future<Output = Result<T, E>>,
    E: Into<HubError>,
{
    let (began, mut pause) = (Instant::now(), FIRST_PAUSE);
    loop {
        match attempt().await.map_err(Into::into) {
            Err(error) if error.is_worth_holding() && began.elapsed() < LONGEST_HOLD => {
                tracing::debug!(%error, "holding a request");
            }
            outcome => return outcome,
        }
        tokio::time::sleep(pause.mul_f64(0.5 + random::<f64>() / 2.0)).await;
        pause = LONGEST_PAUSE.min(pause * 2);
    }
}
