//! Reports what can still be known about writes of which the metadata has lost every record.
//!
//! A commit, its paths and its roots were their own only record. All that is left of such a file is
//! its packs, which name no repository or path, and a small file leaves nothing.

use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tessera_objects::ObjectKey;
use tessera_runtime::Timestamp;
use tessera_store::{Intent, PackRecord, Store, Trashed};

use super::NAMED_FILES;
use crate::Result;
use crate::partitions::RECORDS_AT_ONCE;

/// A loss of acknowledged writes that the operator has not yet given up by releasing the hold.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LostWrites {
    /// When the operator chose to go on without them.
    pub noted: Timestamp,
    /// How many objects hold a pack that no record knows.
    pub unknown_packs: u64,
    /// The length of them all.
    pub unknown_bytes: u64,
    /// The first of them.
    pub objects: Vec<String>,
}

#[tessera_runtime::boxed]
impl LostWrites {
    /// Lists every cell, but only if a loss has been noted.
    pub(super) async fn find(store: &Store) -> Result<Option<Self>> {
        let Some(noted) = store.metadata().noted_loss().await? else { return Ok(None) };
        let objects = store.objects();
        let listing = stream::iter(objects.cells()).flat_map(|cell| objects.list(cell, ""));
        let judged = listing.err_into::<crate::Error>().map_ok(|(object, bytes)| async move {
            Ok(is_unknown(store, &object, bytes).await?.then_some((object, bytes)))
        });
        let mut judged = judged.try_buffered(RECORDS_AT_ONCE).boxed();
        let mut lost = Self { noted, ..Self::default() };
        while let Some(unknown) = judged.try_next().await? {
            let Some((object, bytes)) = unknown else { continue };
            lost.unknown_packs += 1;
            lost.unknown_bytes += bytes;
            if lost.objects.len() < NAMED_FILES {
                lost.objects.push(object.to_string());
            }
        }
        Ok(Some(lost))
    }
}

async fn is_unknown(store: &Store, object: &ObjectKey, bytes: u64) -> Result<bool> {
    let (Some(pack), metadata) = (Intent::pack_of(object), store.metadata()) else {
        return Ok(false);
    };
    // An upload turns its intent into a record, so in this order it is seen either way.
    let trashed = Trashed::stray(pack, object.clone(), bytes).key(metadata);
    Ok(metadata.get(&Intent::key(metadata, &pack, object)).await?.is_none()
        && metadata.get(&PackRecord::key(metadata, &pack)).await?.is_none()
        && metadata.get(&trashed).await?.is_none())
}
