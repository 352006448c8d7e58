//! Lets a purge outwait what other gateways remember, and spares a lone gateway that second.
//!
//! A gateway enlists and then serves; a purge commits and then looks. So one that the purge does
//! not see has never seen the file.

use serde::{Deserialize, Serialize};
use tessera_metadata::{Key, Partition, Record};
use tessera_store::Error as StoreError;

use crate::served::DELETION_DELAY;
use crate::{Hub, Result, hold};

/// Who has ever served this store.
#[derive(PartialEq, Serialize, Deserialize)]
enum Gateways {
    Only(String),
    Several,
}

impl Record for Gateways {
    const TABLE: &'static str = "gateways";
}

impl Hub {
    /// Must be called before this node serves clients.
    pub async fn enlist(&self, node: &str) -> Result<()> {
        hold(|| self.try_to_enlist(Gateways::Only(node.to_owned()))).await
    }

    async fn try_to_enlist(&self, alone: Gateways) -> Result<(), StoreError> {
        let (metadata, key) = (self.store.metadata(), Key::<Gateways>::new(Partition(0)));
        loop {
            match metadata.get(&key).await?.map(|seen| seen.value) {
                Some(seen) if seen == alone || seen == Gateways::Several => return Ok(()),
                Some(_) => metadata.put(&key, &Gateways::Several).await?,
                None => _ = metadata.put_if(&key, None, &alone).await?,
            }
        }
    }

    /// Returns once no other gateway trusts what it knew before this call.
    pub(crate) async fn outwait_other_gateways(&self) {
        let seen = self.store.metadata().get(&Key::<Gateways>::new(Partition(0))).await;
        if seen.map_or(true, |seen| seen.is_some_and(|seen| seen.value == Gateways::Several)) {
            tokio::time::sleep(DELETION_DELAY).await;
        }
    }
}
