//! Repairs records after a loss: those that refer to writes which another etcd group has lost, and
//! the verdicts of `verify` on files that are lost.
//!
//! A backup copies the partitions in an order that keeps them in step. A group that comes back from
//! old disks is in step with nothing.

use futures::{StreamExt, TryStreamExt, stream};
use tessera_catalog::{Catalog, Kind, Repository};
use tessera_metadata::{Key, Metadata};
use tessera_migration::{Control, HOME};
use tessera_store::Store;

use crate::{Attachment, OldCopies, Result};

const PAGE_RECORDS: usize = 1024;
const NAMES_AT_ONCE: usize = 64;

/// Call it while no node runs. Returns whether the store had done with its legacy hub until now.
#[tessera_runtime::boxed]
pub async fn mend_after_loss(store: &Store, catalog: &Catalog) -> Result<bool> {
    for kind in Kind::ALL {
        let mut after = None;
        loop {
            let page = catalog.list(kind, None, after.as_ref(), PAGE_RECORDS).await?;
            let Some(last) = page.last() else { break };
            after = Some(last.name.clone());
            let entries = stream::iter(page).map(|record| index(store, catalog, record));
            entries.buffer_unordered(NAMES_AT_ONCE).try_collect::<()>().await?;
        }
    }
    let was_verified = withdraw_verdict(store).await?;
    // The loss may have undone switches, and no node without the hub can serve those repositories.
    Ok(Attachment::undo_detach(store.metadata()).await? || was_verified)
}

/// Stops saying that the legacy hub can be turned off, since it may have the only copy of a file that
/// is given up. Nodes may still go without it. Call it while none runs. Returns whether it was said.
#[tessera_runtime::boxed]
pub async fn withdraw_release(metadata: &Metadata) -> Result<bool> {
    let (key, mut was_released) = (Key::<Control>::new(HOME), false);
    while let Some(seen) = metadata.get(&key).await?.filter(|it| it.value.hub_is_released()) {
        let control = Control { is_released: false, ..seen.value };
        was_released |= metadata.put_if(&key, Some(seen.version), &control).await?.is_committed();
    }
    Ok(was_released)
}

/// A tombstone is indexed too, since a name that has one is not indexed when it is used again.
async fn index(store: &Store, catalog: &Catalog, record: Repository) -> Result<()> {
    catalog.list_name(&record.name).await?;
    match record.authority.legacy_id().filter(|id| !id.is_empty()) {
        Some(id) => OldCopies::new(store, catalog).add_name(id, &record.name).await,
        None => Ok(()),
    }
}

/// The lost writes may have been our only copy of a repository that the legacy hub still has.
async fn withdraw_verdict(store: &Store) -> Result<bool> {
    let (metadata, key) = (store.metadata(), Key::<Control>::new(HOME));
    let mut was_verified = false;
    while let Some(seen) = metadata.get(&key).await?.filter(|it| it.value.verified.is_some()) {
        let control = Control { verified: None, is_released: false, ..seen.value };
        was_verified |= metadata.put_if(&key, Some(seen.version), &control).await?.is_committed();
    }
    Ok(was_verified)
}
