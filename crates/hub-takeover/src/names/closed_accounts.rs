//! Notices that an account has given up its name on the legacy hub, where anyone may now register it.
//!
//! The hub keeps a repository after its switch, and deletes or moves it with its account.

use std::time::Duration;

use tessera_catalog::Repository;
use tokio::time::timeout;

use crate::attachment::sample::{SAMPLE_SIZE, holds};
use crate::{Error, Migration, Result};

const PATIENCE: Duration = Duration::from_secs(5);

#[tessera_runtime::boxed]
impl Migration {
    /// Whether the hub fails to show any of a few repositories that the owner of `ours` had there. A hub that
    /// has been verified and is off has no accounts to give anything to.
    pub(crate) async fn owner_may_have_left(&self, ours: &Repository) -> Result<bool> {
        let owner = ours.name.owner();
        let is_witness = |it: &Repository| {
            let theirs = it.as_on_the_hub();
            !it.deleted && theirs.authority.legacy_id().is_some() && theirs.name.owner() == owner
        };
        let mut witnesses = Vec::from_iter(Some(ours.clone()).filter(is_witness));
        witnesses.extend(self.catalog.select(owner, SAMPLE_SIZE, is_witness).await?);
        let search = async {
            for witness in &witnesses {
                let theirs = witness.as_on_the_hub();
                // A rename may have been repeated on the hub.
                let renamed = Repository { name: witness.name.clone(), ..theirs.clone() };
                if holds(&*self.legacy, &renamed).await?
                    || renamed.name != theirs.name && holds(&*self.legacy, &theirs).await?
                {
                    return Ok(false);
                }
            }
            Ok(!witnesses.is_empty())
        };
        match timeout(PATIENCE, self.availability.unless_silent(search)).await {
            Err(_) | Ok(Err(Error::Legacy(_))) => Ok(true),
            Ok(answer) => Ok(answer?.unwrap_or(false)),
        }
    }
}
