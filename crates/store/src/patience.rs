//! Waiting out an engine's failure. Old clients retry almost nothing, so the store does.

use std::time::Duration;

use tessera_metadata::{Outcome, Transaction, Version};
use tessera_runtime::ErrorKind;
use tokio::time::{Instant, sleep};

use crate::{Error, Result, Store};

const FIRST_PAUSE: Duration = Duration::from_millis(10);
const LONGEST_PAUSE: Duration = Duration::from_millis(500);

impl Store {
    /// Repeats a step, which must be safe to repeat, for as long as an engine is unavailable.
    pub(crate) async fn patiently<T, E, F>(&self, mut step: impl FnMut() -> F) -> Result<T>
    where
        F: Future<Output = Result<T, E>>,
        Error: From<E>,
    {
        let deadline = Instant::now() + self.0.config.patience;
        let mut pause = FIRST_PAUSE;
        loop {
            match step().await.map_err(Error::from) {
                Err(error)
                    if error.is_engine()
                        && error.kind() == ErrorKind::Retry
                        && Instant::now() < deadline =>
                {
                    tracing::debug!(%error, "trying again");
                }
                outcome => return outcome,
            }
            sleep(pause).await;
            pause = LONGEST_PAUSE.min(pause * 2);
        }
    }

    /// The version written, or `None` after a conflict.
    pub(crate) async fn commit(&self, transaction: Transaction) -> Result<Option<Version>> {
        self.0.metrics.commits.inc();
        Ok(match self.metadata().commit(transaction).await? {
            Outcome::Committed(version) => Some(version),
            Outcome::Conflict => None,
        })
    }
}
