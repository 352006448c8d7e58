//! The trace that gateways of version 0.1 leave, since one may still run beside this node.
//!
//! Such a gateway keeps no index of paths, and takes none of the locks by which ours find each other.

use serde::{Deserialize, Serialize};
use tessera_metadata::{Key, Partition, Record};
use tessera_store::RepositoryId;

use crate::{Catalog, IndexedFromStart, Result};

/// Who has ever served this store, as version 0.1 recorded it. A purge through one of its gateways
/// outwaits what the others remember only if there are several.
#[derive(Serialize, Deserialize)]
enum Gateways {
    Only(String),
    Several,
}

impl Record for Gateways {
    const TABLE: &'static str = "gateways";
}

fn key() -> Key<Gateways> {
    Key::new(Partition(0))
}

impl Catalog {
    /// Whether version 0.1 stored this repository's first commit, if it has any.
    pub async fn was_made_by_first_release(&self, repository: RepositoryId) -> Result<bool> {
        Ok(self.was_served_by_first_release().await?
            && self.metadata.get(&repository.key::<IndexedFromStart>()).await?.is_none())
    }

    /// Makes the gateway of this name known to any others of version 0.1, and returns whether there
    /// may be some. Call it before the gateway serves clients.
    pub async fn enlist_with_first_release(&self, node: &str) -> Result<bool> {
        match self.metadata.get(&key()).await?.map(|found| found.value) {
            None => return Ok(false),
            Some(Gateways::Only(name)) if name == node => return Ok(false),
            Some(Gateways::Only(_)) => self.metadata.put(&key(), &Gateways::Several).await?,
            Some(Gateways::Several) => {}
        }
        Ok(true)
    }

    /// Whether a gateway of version 0.1 has ever served this store.
    pub async fn was_served_by_first_release(&self) -> Result<bool> {
        Ok(self.metadata.get(&key()).await?.is_some())
    }
}
