//! Gives the count of commits to the [witness](ProgressWitness), and compares the database with it.
//!
//! The [tally](super::tally) lies beside the database, so an old image of the disk brings back both.
//! If the objects are kept elsewhere, that is noticed here, when a node starts.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::sleep;

use crate::witness::Checkpoint;
use crate::{ProgressWitness, Result};

const NAME: &str = "sqlite";

/// The least time between two checkpoints. No commit waits for one.
const INTERVAL: Duration = Duration::from_millis(500);

const RETRY_INTERVAL: Duration = Duration::from_secs(5);

/// How many commits the database is known to have made. Read this before the database's own count.
pub(super) async fn witnessed(witness: &dyn ProgressWitness) -> Result<i64> {
    Ok(Checkpoint::witnessed(witness, NAME).await?.progress as i64)
}

/// Follows the number of this process's latest commit.
pub(super) async fn keep_publishing(
    witness: Arc<dyn ProgressWitness>,
    mut latest: watch::Receiver<i64>,
    mut published: i64,
) -> Infallible {
    loop {
        let Ok(commit) = latest.wait_for(|commit| *commit > published).await.map(|it| *it) else {
            return std::future::pending().await;
        };
        let checkpoint = Checkpoint { progress: commit.unsigned_abs(), token: 0 };
        match witness.write(NAME, checkpoint.encode()).await {
            Ok(()) => published = commit,
            Err(error) => {
                tracing::warn!(%error, "the count of commits was not witnessed");
                sleep(RETRY_INTERVAL).await;
            }
        }
        sleep(INTERVAL).await;
    }
}
