//! What a store that takes the cells over makes of the layout in its backup.
//!
//! Invariant (saved): a cell that has been retired stays so. Its bucket may be removed at any time, so
//! a store that is restored from an earlier backup must not rely on it.

use futures::TryStreamExt;
use tessera_metadata::Metadata;
use tessera_objects::{Cell, CellState, DurableLog, NoDeleting, Objects};
use tessera_store::{ClosedCell, StoredLayout};

use crate::Result;

/// The log of retired cells, whose entries are named for their numbers.
pub fn retirements(objects: &Objects<NoDeleting>) -> DurableLog<'_> {
    DurableLog { objects, topic: "retirements" }
}

/// Every cell has just answered, and is in the settings. Records may lose copies, so the workers
/// must look at them all.
pub(crate) async fn renew_layout(
    metadata: &Metadata,
    objects: &Objects,
    mut retired: Vec<Cell>,
) -> Result<()> {
    if objects.cells().len() > 1 {
        for part in retirements(&objects.without_deleting()).parts() {
            retired
                .extend(part.list().await?.iter().filter_map(|name| name.parse().ok()).map(Cell));
        }
    }
    // A backup is no snapshot, so it may have these without the order that led to them.
    for (key, _) in metadata.scan_table::<ClosedCell>().try_collect::<Vec<_>>().await? {
        metadata.delete(&key).await?;
    }
    let (mut layout, version) = StoredLayout::read(metadata).await?;
    if version.is_none() && retired.is_empty() {
        return Ok(());
    }
    metadata.raise_format_level().await?;
    for plan in layout.cells.values_mut() {
        (plan.is_lost, plan.added) = (false, None);
    }
    retired.into_iter().for_each(|cell| layout.of_mut(cell).state = CellState::Retired);
    layout.walk += 1;
    let written =
        metadata.put_if(&StoredLayout::key(), version, &StoredLayout::after(layout)).await?;
    written.version().ok_or(tessera_metadata::Error::Unsettled)?;
    Ok(objects.adopt(StoredLayout::read(metadata).await?.0)?)
}
