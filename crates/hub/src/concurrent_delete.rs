//! What a request is told if its repository is deleted or renamed while it runs.
//!
//! Invariant: it is answered as if it had come wholly before the deletion, or wholly after.
//!
//! - The collector may clear a deleted incarnation at once. So what a request *found* is good, but
//!   what it *missed* is trusted only if the incarnation is seen to be alive afterwards.
//! - A write that has taken effect may have been seen, so it came before. It is acknowledged, and
//!   whatever it had left to do is void.

use tessera_catalog::{Error as CatalogError, Repository};
use tessera_runtime::ErrorKind;
use tessera_store::{Error as StoreError, RepositoryId};

use crate::upstream::Whereabouts;
use crate::{Error, Hub, Result, hold};

#[tessera_runtime::boxed]
impl Hub {
    /// Fails if the repository was deleted while `answer` was read, since anything may then be missing from it.
    pub(crate) async fn fail_if_deleted<T>(
        &self,
        repository: &Repository,
        answer: Result<T>,
    ) -> Result<T> {
        let answer = self.explain_by_deletion(repository, answer).await?;
        self.require_alive(repository).await.map(|()| answer)
    }

    /// Turns a refusal into "not found" if the repository has been deleted. A success stands, so this suits
    /// a write, and a read that succeeds only by finding things.
    pub async fn explain_by_deletion<T>(
        &self,
        repository: &Repository,
        outcome: Result<T>,
    ) -> Result<T> {
        if let Some(refusal) = outcome.as_ref().err().filter(|error| !leaves_doubt(error)) {
            let says_gone = says_retired(refusal)
                || matches!(refusal, Error::Catalog(CatalogError::RepositoryNotFound(it)) if *it == repository.name);
            self.require_alive(repository).await?;
            // It has met the fence of a rename that was then called off.
            if says_gone && repository.authority.is_switched() {
                return Err(CatalogError::Contended.into());
            }
        }
        outcome
    }

    /// The same for a step of an upload. Its URL has no name, so no redirect would lead it past a rename.
    pub(crate) async fn explain_upload<T>(
        &self,
        repository: &Repository,
        outcome: Result<T>,
    ) -> Result<T> {
        self.unless_renamed(repository.id, self.explain_by_deletion(repository, outcome).await)
            .await
    }

    /// Makes a refusal retryable if a rename has ended the incarnation.
    pub(crate) async fn unless_renamed<T>(
        &self,
        id: RepositoryId,
        outcome: Result<T>,
    ) -> Result<T> {
        match outcome {
            Err(error) if may_be_of_a_rename(&error) && Box::pin(self.heir_of(id)).await? != id => {
                Err(Error::Renamed)
            }
            outcome => outcome,
        }
    }

    /// Takes a `step` for which something was signed, and takes it again in the incarnation's heir if a
    /// rename has made it fail. The step must admit its caller.
    pub(crate) async fn across_renames<T, F: Future<Output = Result<T>>>(
        &self,
        mut id: RepositoryId,
        step: impl Fn(RepositoryId) -> F,
    ) -> Result<T> {
        loop {
            let refusal = match step(id).await {
                Err(error) if may_be_of_a_rename(&error) => error,
                outcome => return outcome,
            };
            let heir = Box::pin(self.heir_of(id)).await?;
            if std::mem::replace(&mut id, heir) == heir {
                return Err(refusal);
            }
        }
    }

    /// Takes a `step`, and takes it again if it meets the fence of a rename that is then called off.
    /// A step that fails in that way must have done nothing that may not be repeated.
    pub(crate) async fn past_lifted_fences<T, F: Future<Output = Result<T>>>(
        &self,
        id: RepositoryId,
        step: impl Fn() -> F,
    ) -> Result<T> {
        const MOST_FENCES: usize = 3;
        for _ in 0..MOST_FENCES {
            let outcome = step().await;
            if !outcome.as_ref().is_err_and(says_retired)
                || hold(|| self.catalog.find(id)).await?.is_none()
            {
                return outcome;
            }
        }
        step().await
    }

    /// What renames have made of an incarnation, here or on the legacy hub. Otherwise, itself.
    async fn heir_of(&self, id: RepositoryId) -> Result<RepositoryId> {
        let heir = self.after_renames(id).await?;
        // The hub's `_id` alone shows no rename, since a hub that has lost its disk may give it out again.
        if let Some(records) = self.takeover_records.as_ref().filter(|_| heir == id)
            && let Some(name) = hold(|| self.catalog.name_of(id)).await?
            && hold(|| self.catalog.aliases(&name)).await?.latest().is_some()
            && let Some(Whereabouts::At(now)) = hold(|| records.whereabouts(id)).await?
        {
            return Ok(now.id);
        }
        Ok(heir)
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
pub fn leaves_doubt(error: &Error) -> bool {
    matches!(error.kind(), ErrorKind::Retry | ErrorKind::OutcomeUnknown)
        && !matches!(error, Error::Store(StoreError::UploadEnded | StoreError::Gone { .. }))
}

fn may_be_of_a_rename(error: &Error) -> bool {
    error.kind() == ErrorKind::NotFound || matches!(error, Error::RightsEnded)
}

pub(crate) fn says_retired(error: &Error) -> bool {
    matches!(
        error,
        Error::Store(StoreError::Retired)
            | Error::Catalog(CatalogError::Store(StoreError::Retired))
    )
}
