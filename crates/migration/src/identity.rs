//! Whether two of the legacy hub's `_id`s, shown under one name, are one repository.
//!
//! The same `_id` always is. Another usually means another repository, but a hub may also show a
//! false one for a while, and a purge must outlast that. Neither a date nor a commit settles it
//! alone: a script makes two repositories in one second, and a clone has the other's commits.
//!
//! Invariant (kept): two ids are taken for one repository only if they were created at the same
//! time, the hub's repository has the commits that we know of them, and it lists neither elsewhere.

use futures::TryStreamExt;
use tessera_catalog::{Acknowledged, CommitId, RefName, RepositoryName, RepositoryRecord};
use tessera_legacy::{Listed, all_pages};
use tessera_store::RepositoryId;

use crate::{Migration, Result};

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
        let ids = copies.map(|copy| copy.authority.legacy_id());
        let is_elsewhere = |listed| {
            let is_it = matches!(listed, Listed::Repository(theirs)
                if theirs.name != *name && ids.contains(&Some(&theirs.id)));
            std::future::ready(is_it)
        };
        let owners = all_pages(|at| self.legacy.repositories(name.kind(), Some(name.owner()), at));
        Ok(!owners.try_any(is_elsewhere).await?)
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
