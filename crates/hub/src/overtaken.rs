//! What a request is told if its repository is deleted while it runs.
//!
//! Invariant: it is answered as if it had come wholly before the deletion, or wholly after.
//!
//! - The collector may clear a deleted incarnation at once. So what a request *found* is good, but
//!   what it *missed* is believed only if the incarnation is seen to be alive afterwards.
//! - A write that has taken effect may have been seen, so it came before. It is acknowledged, and
//!   whatever it had left to do is void.

use tessera_catalog::{Error as CatalogError, Repository};
use tessera_runtime::ErrorKind;
use tessera_store::Error as StoreError;

use crate::{Error, Hub, Result, hold};

impl Hub {
    /// For an answer from which anything may be missing, such as a listing.
    pub(crate) async fn believe<T>(&self, repository: &Repository, answer: Result<T>) -> Result<T> {
        let answer = self.believe_refusal(repository, answer).await?;
        self.require_alive(repository).await.map(|()| answer)
    }

    /// For a write, and for a read that succeeds only by finding things.
    pub(crate) async fn believe_refusal<T>(
        &self,
        repository: &Repository,
        outcome: Result<T>,
    ) -> Result<T> {
        if outcome.as_ref().is_err_and(|error| !leaves_doubt(error)) {
            self.require_alive(repository).await?;
        }
        outcome
    }

    pub(crate) async fn require_alive(&self, repository: &Repository) -> Result<()> {
        match hold(|| self.catalog.find(repository.id)).await? {
            Some(_) => Ok(()),
            None if !repository.is_recorded() => Ok(()),
            None => Err(CatalogError::RepositoryNotFound(repository.name.clone()).into()),
        }
    }
}

/// Whether a write that failed in this way may have taken effect, and so must not be called refused.
pub(crate) fn leaves_doubt(error: &Error) -> bool {
    matches!(error.kind(), ErrorKind::Retry | ErrorKind::OutcomeUnknown)
        && !matches!(error, Error::Store(StoreError::UploadEnded | StoreError::Gone { .. }))
}
