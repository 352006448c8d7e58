//! Tells what version 0.1 has stored, which lacks some records: the index of paths, for one.

use serde::{Deserialize, Serialize};
use tessera_metadata::{Key, Partition, Record};
use tessera_store::RepositoryId;

use crate::{Catalog, IndexedFromStart, Result};

/// Every gateway of version 0.1 wrote this record. Only its presence is read.
#[derive(Serialize, Deserialize)]
struct Gateways;

impl Record for Gateways {
    const TABLE: &'static str = tessera_metadata::table!("gateways", First);
}

fn key() -> Key<Gateways> {
    Key::new(Partition(0))
}

#[tessera_runtime::boxed]
impl Catalog {
    /// Whether version 0.1 stored this repository's first commit, if it has any.
    pub async fn was_made_by_first_release(&self, repository: RepositoryId) -> Result<bool> {
        Ok(self.was_served_by_first_release().await?
            && self.metadata.get(&repository.key::<IndexedFromStart>()).await?.is_none())
    }

    /// Whether a gateway of version 0.1 has ever served this store.
    pub async fn was_served_by_first_release(&self) -> Result<bool> {
        Ok(self.metadata.get(&key()).await?.is_some())
    }
}
