//! Tells whether two of the legacy hub's names are one repository, so that a purge follows it.

use futures::TryStreamExt;
use tessera_catalog::{Acknowledged, CommitId, RefName, RepositoryName, RepositoryRecord};
use tessera_legacy::Listed;
use tessera_store::RepositoryId;

use super::Tombstones;
use crate::Result;

#[tessera_runtime::boxed]
impl Tombstones {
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
                && self.lookups.commit_there(name, &head.to_string()).await?.is_none()
            {
                return Ok(false);
            }
        }
        Ok(self.listed_names(name, &copies).await?.iter().all(|listed| listed == name))
    }

    /// A commit that the hub had under this copy's id, if we know of any.
    pub(crate) async fn known_head(&self, copy: RepositoryId) -> Result<Option<CommitId>> {
        if let Some(head) = self.head_at_a_purge(copy).await? {
            return Ok(Some(head));
        }
        let acknowledged = self.metadata.scan(&copy.key::<Acknowledged>(), None, 1).await?;
        let imported =
            self.ref_records.imported_ref(copy, &RefName::main()).await?.map(|head| head.commit);
        Ok(imported.or(acknowledged.first().map(|(_, it)| it.value.commit)))
    }

    /// The names under which the hub lists these copies' ids, among those of the owner of `name`.
    pub(crate) async fn listed_names(
        &self,
        name: &RepositoryName,
        copies: &[&RepositoryRecord],
    ) -> Result<Vec<RepositoryName>> {
        let mut all = self.lookups.list_all(name.kind(), Some(name.owner()));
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
}
