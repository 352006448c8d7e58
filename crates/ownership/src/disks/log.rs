//! The log of disks (`models/disk_restore.pml`).
//!
//! Invariant (saved): a disk takes no volume before the places have its entry. So a restore, from a
//! backup of any age, can name each disk that may hold a pack and does not answer.

use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tessera_disk::{DiskRecord, DiskState, Site};
use tessera_metadata::Metadata;
use tessera_objects::{Bucket, Error as ObjectsError};
use tessera_runtime::Reserve;

use super::DISKS_AT_ONCE;
use crate::Result;

const FOLDER: &str = "markers/disks/";

/// It is named for the disk's id.
#[derive(Default, Serialize, Deserialize)]
struct Entry {
    site: Site,
    is_given_up: bool,
}

/// What the disk's `logged_address` should be.
fn due_address(disk: &DiskRecord) -> Option<String> {
    (disk.state != DiskState::GivenUp).then(|| disk.site.address.clone())
}

/// Whether the disk is new, has moved or has been given up since its entry was written.
pub(super) fn is_due(disk: &DiskRecord) -> bool {
    disk.logged_address != due_address(disk)
}

/// Writes a disk's entry, and then says so in its record.
pub(super) async fn write(
    places: &dyn Bucket,
    metadata: &Metadata,
    disk: &DiskRecord,
) -> Result<()> {
    let entry = Entry { site: disk.site.clone(), is_given_up: disk.state == DiskState::GivenUp };
    let entry = serde_json::to_vec(&entry).expect("it can be serialised");
    // A disk is often added because the others are full.
    Reserve::open_to(places.put(&format!("{FOLDER}{}", disk.id), entry.into())).await?;
    let note = |record: &mut DiskRecord| record.logged_address = due_address(disk);
    Ok(Reserve::open_to(DiskRecord::change(metadata, disk.id, note)).await.map(drop)?)
}

/// Every disk that has been logged. One whose entry cannot be read has no site.
pub(super) async fn read(places: &dyn Bucket) -> Result<Vec<DiskRecord>> {
    let names: Vec<_> = places.list(FOLDER).map_ok(|(name, _)| name).try_collect().await?;
    let read = |name: String| async move {
        let Entry { site, is_given_up } = match places.get(&name, 0..u64::MAX).await {
            Err(ObjectsError::Unreadable { .. }) => Entry::default(),
            entry => serde_json::from_slice(&entry?).unwrap_or_default(),
        };
        let state = if is_given_up { DiskState::GivenUp } else { DiskState::Active };
        let disk = DiskRecord { site, state, ..DiskRecord::new(name[FOLDER.len()..].parse()?) };
        Ok(DiskRecord { logged_address: due_address(&disk), ..disk })
    };
    stream::iter(names).map(read).buffered(DISKS_AT_ONCE).boxed().try_collect().await
}
