//! Retries while an engine is failing. Old clients retry almost nothing, so the store does.

use futures::TryFutureExt;
use tessera_metadata::{Transaction, Version};
use tessera_runtime::{ErrorKind, patiently};

use crate::{Error, Result, Store};

#[tessera_runtime::boxed]
impl Store {
    /// Repeats a step, which must be safe to repeat, for as long as an engine is unavailable.
    pub(crate) async fn patiently<T, E, F>(&self, mut step: impl FnMut() -> F) -> Result<T>
    where
        F: Future<Output = Result<T, E>>,
        Error: From<E>,
    {
        let may_pass = |error: &Error| error.is_engine() && error.kind() == ErrorKind::Retry;
        patiently(self.0.settings.patience, may_pass, move || step().map_err(Error::from)).await
    }

    /// The version written, or `None` after a conflict.
    pub(crate) async fn commit(&self, transaction: Transaction) -> Result<Option<Version>> {
        self.0.metrics.commits.inc();
        Ok(self.metadata().commit(transaction).await?.version())
    }
}
