//! The incarnations that a name stood for earlier, and that never switched.

use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use tessera_catalog::{Catalog, ForwardedCommit, Repository, RepositoryName};
use tessera_metadata::{Key, Metadata, Record, Versioned};
use tessera_runtime::random;
use tessera_store::RepositoryId;

use crate::Result;
use crate::keys::by_name;
use crate::recover::set_aside::Former;

/// Reads the records of incarnations that were deleted or set aside before their switch.
pub(crate) struct PreviousIncarnations {
    pub(crate) metadata: Metadata,
    pub(crate) catalog: Catalog,
}

#[tessera_runtime::boxed]
impl PreviousIncarnations {
    /// The incarnations that this name stood for earlier, both deleted and set aside.
    pub(crate) async fn of(&self, name: &RepositoryName) -> Result<Vec<Versioned<Former>>> {
        let formers = self.metadata.scan_all(by_name::<Former>(&self.catalog, name));
        Ok(formers.map_ok(|(_, former)| former).try_collect().await?)
    }

    pub(crate) fn key(&self, name: &RepositoryName, legacy_id: &str) -> Key<Former> {
        Former::key(&self.catalog, name, legacy_id)
    }

    /// A deletion goes by name, as the legacy hub's own route does.
    pub(crate) async fn new_deletion(&self, of: &Repository) -> Result<(Key<Deletion>, Deletion)> {
        let follows = Some((of.id, self.count_forwarded_commits(of.id).await?));
        Ok((
            by_name(&self.catalog, &of.name).with(random::<u64>().to_be_bytes()),
            Deletion { follows },
        ))
    }

    pub(crate) async fn count_forwarded_commits(&self, id: RepositoryId) -> Result<u64> {
        let commits = self.metadata.scan_all(id.key::<ForwardedCommit>());
        Ok(commits.try_fold(0, |count, _| std::future::ready(Ok(count + 1))).await?)
    }
}

/// A deletion of a repository that a gateway is forwarding, or whose outcome it never learned.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Deletion {
    /// The incarnation that it was meant for, and how many commits gateways had made there by then.
    pub(super) follows: Option<(RepositoryId, u64)>,
}

impl Record for Deletion {
    const TABLE: &'static str = tessera_metadata::table!("migration-deletion", WithHashedName);
}
