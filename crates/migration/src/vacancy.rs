//! Makes sure that the legacy hub has no repository of a name, before one is born switched under it.
//!
//! A switched repository would hide the legacy one for good, so one `RepoNotFound` is not enough.
//! The denial must also agree with our own records, with what the creator's token is shown, and
//! with a listing of the hub: either the one that the workers have finished, or one made now.

use futures::TryStreamExt;
use tessera_catalog::{Error as CatalogError, RepositoryName};
use tessera_legacy::{Absent, Credential, Listed, all_pages};
use tessera_runtime::fault;
use tokio::time::timeout;

use crate::adopt::CLAIM_TIMEOUT;
use crate::{Cause, Error, Migration, Result};

/// Two are enough: an ordinary user's token is unlikely to write for two accounts taken at random.
const ACCOUNTS_TRIED: usize = 2;

impl Migration {
    /// Fails unless a name that the legacy hub has just denied is really free there.
    pub(crate) async fn require_vacant(
        &self,
        creator: &Credential,
        name: &RepositoryName,
    ) -> Result<()> {
        let denials = self.denials(name, &[Cause::BeforeTheStart, Cause::Unexplained]).await?;
        if !denials.is_empty() && !fault::planted("BUG_BORN_OVER_SET_ASIDE") {
            return Err(Error::NameSetAside(name.clone()));
        }
        let control = self.recent_control().await?;
        let shown = if control.verified.is_some() {
            None
        } else if control.estate_is_known() {
            // The finished listing did not hold it, and the hub may have been turned off since.
            let asked = timeout(CLAIM_TIMEOUT, self.shown_to(creator, name)).await;
            asked.ok().and_then(Result::ok).flatten()
        } else {
            let (to_creator, listed, ()) = tokio::try_join!(biased;
                self.shown_to(creator, name),
                self.listed_id(name),
                self.require_operator(name),
            )?;
            to_creator.or(listed)
        };
        let Some(legacy_id) = shown else { return Ok(()) };
        match self.metadata.get(&self.former_key(name, &legacy_id)).await? {
            Some(former) if former.value.deleted => Ok(()),
            _ => Err(CatalogError::RepositoryExists(name.clone()).into()),
        }
    }

    /// The `_id` that a user's own token is shown. It sees their private repositories even if the
    /// operator's token has lost its role. The id is empty if the repository has no `main`.
    async fn shown_to(
        &self,
        creator: &Credential,
        name: &RepositoryName,
    ) -> Result<Option<String>> {
        if !matches!(creator, Credential::User(_)) {
            return Ok(None);
        }
        match self.legacy.revision(creator, name, "main").await {
            Ok(theirs) => Ok(Some(theirs.id)),
            Err(error) if error.absent() == Some(Absent::Revision) => Ok(Some(String::new())),
            Err(error) if error.status().is_some() => Ok(None),
            Err(error) => Err(error.into()),
        }
    }

    /// The `_id` under which the list of its owner's repositories has this name.
    async fn listed_id(&self, name: &RepositoryName) -> Result<Option<String>> {
        let mut all = all_pages(|at| self.legacy.repositories(name.kind(), Some(name.owner()), at));
        while let Some(listed) = all.try_next().await? {
            if let Listed::Repository(theirs) = listed
                && theirs.name == *name
            {
                return Ok(Some(theirs.id));
            }
        }
        Ok(None)
    }

    /// Fails if the operator's token may not write to a repository that it sees. Such a token is not
    /// an operator's, so its denials say nothing of private repositories.
    async fn require_operator(&self, name: &RepositoryName) -> Result<()> {
        let mut tried = Vec::<RepositoryName>::new();
        for listed in self.legacy.repositories(name.kind(), None, None).await?.items {
            if let Listed::Repository(theirs) = listed
                && tried.len() < ACCOUNTS_TRIED
                && tried.iter().all(|other| other.owner() != theirs.name.owner())
            {
                if self.legacy.refuses_operator(&theirs.name).await? {
                    return Err(tessera_legacy::Error::OperatorRejected.into());
                }
                tried.push(theirs.name);
            }
        }
        Ok(())
    }
}
