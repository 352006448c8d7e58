//! Keeps the commits that a squash has dropped from all but writers. Owners squash to take a secret back.

use tessera_accounts::{Access, Caller};
use tessera_catalog::{Repository, Snapshot};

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
