//! Makes sure that the legacy hub has no repository of a name, before one is born switched under it.
//!
//! A switched repository would hide the legacy one for good, so one `RepoNotFound` is not enough.
//! The denial must also agree with our own records, with what the creator's token is shown, and
//! with a listing of the hub: either the one that the workers have finished, or one made now.
//! And the hub must not be hiding other repositories from the operator's token.

use futures::TryStreamExt;
use tessera_catalog::{Error as CatalogError, RepositoryName};
use tessera_legacy::{Absent, Credential, Listed, all_pages};
use tessera_runtime::fault;
use tokio::time::Instant;

use crate::authority::is_legacy;
use crate::{Cause, Error, Migration, Result};

/// Two are enough: an ordinary user's token is unlikely to write for two accounts taken at random.
const ACCOUNTS_TRIED: usize = 2;
/// How many of our own records are looked through for a repository that the hub ought to list.
const RECORDS_TRIED: usize = 100;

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
        let shown = if control.hub_is_released() {
            None
        } else if control.listing_is_believed() {
            // The finished listing did not hold it, so no other is made.
            let asked = async {
                let (shown, credible) = tokio::join!(biased;
                    self.shown_to(creator, name),
                    self.require_lately_credible(name),
                );
                shown?.map_or(credible.map(|()| None), |id| Ok(Some(id)))
            };
            self.unless_silent(asked).await?.flatten()
        } else {
            let (to_creator, listed, credible) = tokio::join!(biased;
                self.shown_to(creator, name),
                self.listed_id(name),
                self.require_credible(name),
            );
            to_creator?.or(listed?).map_or(credible.map(|()| None), |id| Ok(Some(id)))?
        };
        let Some(legacy_id) = shown else { return Ok(()) };
        match self.metadata.get(&self.former_key(name, &legacy_id)).await? {
            Some(former) if former.value.deleted => Ok(()),
            _ => Err(CatalogError::RepositoryExists(name.clone()).into()),
        }
    }

    /// The `_id` that the creator's token is shown, by another route than the one that has denied
    /// the name. A user's token sees her private repositories even if the operator's has lost its
    /// role. The id is empty if the repository has no `main`.
    async fn shown_to(
        &self,
        creator: &Credential,
        name: &RepositoryName,
    ) -> Result<Option<String>> {
        match self.legacy.revision(creator, name, "main").await {
            Ok(theirs) => Ok(Some(theirs.id)),
            Err(error) if error.absent() == Some(Absent::Revision) => Ok(Some(String::new())),
            Err(error) if matches!(error.status(), Some(401 | 403 | 404)) => Ok(None),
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

    /// The same as [`Self::require_credible`], but content with a success of a moment ago.
    async fn require_lately_credible(&self, name: &RepositoryName) -> Result<()> {
        let last = *self.found_credible.lock();
        if last.is_none_or(|last| last.elapsed() >= self.settings.token_lifetime) {
            self.require_credible(name).await?;
            *self.found_credible.lock() = Some(Instant::now());
        }
        Ok(())
    }

    /// Fails if the hub's denials mean nothing just now: because the operator's token may not write
    /// to a repository that it sees, or because the hub lists nothing although it has repositories.
    async fn require_credible(&self, name: &RepositoryName) -> Result<()> {
        let page = self.legacy.repositories(name.kind(), None, None).await?;
        if page.items.is_empty() && page.next.is_none() && self.should_list_any(name).await? {
            return Err(Error::HubNotCredible("lists none of the repositories that it had"));
        }
        let mut tried = Vec::<RepositoryName>::new();
        for listed in page.items {
            if let Listed::Repository(theirs) = listed
                && tried.len() < ACCOUNTS_TRIED
                && tried.iter().all(|other| other.owner() != theirs.name.owner())
            {
                if self.legacy.refuses_operator(&theirs.name).await? {
                    return Err(Error::HubNotCredible("does not treat our token as an operator's"));
                }
                tried.push(theirs.name);
            }
        }
        Ok(())
    }

    /// Whether the hub has shown a repository of this kind since the start that nobody has deleted.
    async fn should_list_any(&self, name: &RepositoryName) -> Result<bool> {
        let ours = self.catalog.list(name.kind(), None, None, RECORDS_TRIED).await?;
        if ours.iter().any(|ours| is_legacy(ours) && ours.seen_since_start) {
            return Ok(true);
        }
        if let Some(lost) = self.lost_since_proof().await?
            && lost.repository.starts_with(name.kind().plural())
        {
            return Ok(true);
        }
        for aside in self.set_aside().await? {
            if aside.repository.kind() == name.kind()
                && !self.denials(&aside.repository, &[Cause::Unexplained]).await?.is_empty()
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
