//! Tells the legacy hub's repositories apart when their names do not.
//!
//! The same `_id` is always one repository. Another usually means another, but a hub may also show
//! a false one for a while, and a purge must outlast that. Neither a date nor a commit settles it
//! alone: a script makes two repositories in one second, and a clone has the other's commits.
//!
//! Invariant (kept): two ids are taken for one repository only if they were created at the same
//! time, the hub's repository has the commits that we know of them, and it lists neither elsewhere.

use futures::TryStreamExt;
use tessera_catalog::{Acknowledged, CommitId, RefName, RepositoryName, RepositoryRecord};
use tessera_legacy::Listed;
use tessera_migration::is_switched;
use tessera_store::{RepositoryId, Retired};

use crate::names::listing::lists_id;
use crate::{Error, Migration, Result};

impl Migration {
    /// Whether these two copies under one name are of the same repository.
    pub(crate) async fn are_one_repository(
        &self,
        name: &RepositoryName,
        copies: [&RepositoryRecord; 2],
    ) -> Result<bool> {
        if copies[0].created_at != copies[1].created_at {
            return Ok(false);
        }
        for copy in copies {
            if let Some(head) = self.known_head(copy.id).await?
                && self.commit_there(name, &head.to_string()).await?.is_none()
            {
                return Ok(false);
            }
        }
        Ok(self.listed_names(name, &copies).await?.iter().all(|listed| listed == name))
    }

    /// Whether the legacy hub needs nothing more of an incarnation, because it has switched or been
    /// deleted. One that is set aside counts as deleted only if the hub has it under no name.
    pub async fn has_ended_there(&self, id: RepositoryId) -> Result<bool> {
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
            || !self.listed_names(&name, &[&ours.record]).await?.is_empty()
        {
            return Ok(false);
        }
        // It may have gone to another owner, on a hub that does not redirect old names.
        match lists_id(self, name.kind(), ours.legacy_id()).await? {
            Some(is_listed) => Ok(!is_listed),
            // A deletion's record is withdrawn only after the incarnation has been retired.
            None => Ok(self.has_unconfirmed_deletion(&name).await?
                || self.metadata.get(&id.key::<Retired>()).await?.is_some()),
        }
    }

    /// The names under which the hub lists these copies' ids, among those of the owner of `name`.
    async fn listed_names(
        &self,
        name: &RepositoryName,
        copies: &[&RepositoryRecord],
    ) -> Result<Vec<RepositoryName>> {
        let mut all = self.list_all(name.kind(), Some(name.owner()));
        let mut names = Vec::new();
        while let Some(listed) = all.try_next().await? {
            if let Listed::Repository(theirs) = listed
                && copies.iter().any(|copy| copy.authority.legacy_id() == Some(&theirs.id))
            {
                names.push(theirs.name);
            }
        }
        Ok(names)
    }

    /// A commit that the hub had under this copy's id, if we know of any.
    async fn known_head(&self, copy: RepositoryId) -> Result<Option<CommitId>> {
        if let Some(head) = self.head_at_a_purge(copy).await? {
            return Ok(Some(head));
        }
        let acknowledged = self.metadata.scan(&copy.key::<Acknowledged>(), None, 1).await?;
        let imported = self.imported_ref(copy, &RefName::main()).await?.map(|head| head.commit);
        Ok(imported.or(acknowledged.first().map(|(_, it)| it.value.commit)))
    }
}
