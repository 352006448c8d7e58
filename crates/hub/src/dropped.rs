//! Keeps the commits and files that a squash has dropped from all but writers. Owners squash to take a secret back.

use std::collections::BTreeSet;

use tessera_accounts::{Access, Caller};
use tessera_catalog::{Repository, RepositoryName, Snapshot};
use tessera_chunking::Sha256;

use crate::{Hub, Result, hold};

#[tessera_runtime::boxed]
impl Hub {
    /// Whether a caller who may read the repository may see this commit of it.
    pub(crate) async fn may_see(
        &self,
        caller: &Caller,
        repository: &Repository,
        snapshot: &Snapshot,
    ) -> Result<bool> {
        if !hold(|| self.catalog.is_dropped(snapshot, snapshot.head.commit)).await? {
            return Ok(true);
        }
        self.is_writer(caller, repository).await
    }

    /// Those of these files that such a caller may not have, even if they know their hashes.
    pub(crate) async fn withheld_among(
        &self,
        caller: &Caller,
        repository: &Repository,
        files: &[Sha256],
    ) -> Result<BTreeSet<Sha256>> {
        if !repository.was_squashed {
            return Ok(BTreeSet::new());
        }
        let dropped = hold(|| self.catalog.dropped_among(repository, files)).await?;
        match dropped.is_empty() || self.is_writer(caller, repository).await? {
            true => Ok(BTreeSet::new()),
            false => Ok(dropped.into_iter().collect()),
        }
    }

    /// Those of these files that are withheld from readers, and so may be there for a writer.
    pub async fn dropped_among(
        &self,
        name: &RepositoryName,
        files: &[Sha256],
    ) -> Result<BTreeSet<Sha256>> {
        let Some(found) = hold(|| self.catalog.lookup(name)).await? else {
            return Ok(BTreeSet::new());
        };
        Ok(hold(|| self.catalog.dropped_among(&found, files)).await?.into_iter().collect())
    }

    /// Whether a caller who was admitted to read the repository may write to it too.
    pub(crate) async fn is_writer(&self, caller: &Caller, repository: &Repository) -> Result<bool> {
        // A legacy token may have been examined for a read only.
        let intent = Some((&repository.name, Access::Write));
        let caller = match caller.secret() {
            Some(secret) => self.authenticate_for(Some(secret), intent).await?,
            None => caller.clone(),
        };
        match self.require_writer(&caller, repository).await {
            Err(refusal) if refusal.is_refusal() => Ok(false),
            admitted => admitted.map(|()| true),
        }
    }
}
