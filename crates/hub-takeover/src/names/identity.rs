//! Tells the legacy hub's repositories apart when their names do not.
//!
//! The same `_id` is always one repository. Another usually means another, but a hub may also show
//! a false one for a while, and a purge must outlast that. Neither a date nor a commit settles it
//! alone: a script makes two repositories in one second, and a clone has the other's commits.
//!
//! Invariant (kept): two ids are taken for one repository only if they were created at the same
//! time, the hub's repository has the commits that we know of them, and it lists neither elsewhere.

use tessera_migration::is_switched;
use tessera_store::{RepositoryId, Retired};

use super::NameRecords;
use crate::names::listing::{MAX_SEARCHED, Search, search};
use crate::{Error, Result};

#[tessera_runtime::boxed]
impl NameRecords {
    /// Whether the legacy hub needs nothing more of an incarnation, because it has switched or been
    /// deleted. One that is set aside counts as deleted only if the hub has it under no name.
    pub(crate) async fn has_ended_there(&self, id: RepositoryId) -> Result<bool> {
        if is_switched(&self.catalog.find(id).await?)
            || self.metadata.get(&id.key::<Retired>()).await?.is_some()
        {
            return Ok(true);
        }
        let name = self.catalog.name_of(id).await?.ok_or(Error::Overtaken)?;
        let (holder, aside) = self.copies_named(&name).await?;
        let ours = aside.iter().find(|former| former.record.id == id);
        let Some(ours) = ours.filter(|_| holder.is_none_or(|holder| holder.deleted)) else {
            // It has returned, or a new holder of its name hides where a rename has taken it.
            return Ok(false);
        };
        if self.legacy.moved_to(&name).await?.is_some()
            || !self.tombstones.listed_names(&name, &[&ours.record]).await?.is_empty()
        {
            return Ok(false);
        }
        // It may have gone to another owner, on a hub that does not redirect old names.
        match search(&self.lookups, &name, ours.legacy_id(), MAX_SEARCHED).await? {
            Search::Found(_) => Ok(false),
            Search::Absent => Ok(true),
            // A deletion's record is withdrawn only after the incarnation has been retired.
            Search::Inconclusive => Ok(self.has_unconfirmed_deletion(&name).await?
                || self.metadata.get(&id.key::<Retired>()).await?.is_some()),
        }
    }
}
