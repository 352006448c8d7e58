//! What a store that takes the cells over makes of the layout in its backup.
//!
//! Invariant (saved): a cell that has been retired stays so. Its bucket may be removed at any time, so
//! a store that is restored from an earlier backup must not rely on it.

use futures::TryStreamExt;
use tessera_metadata::{Metadata, Transaction};
use tessera_objects::{Cell, CellState, DurableLog, Layout, NoDeleting, Objects};
use tessera_store::{ClosedCell, StoredLayout};

use crate::{Error, Result};

/// The log of retired cells, whose entries are named for their numbers.
pub fn retirements(objects: &Objects<NoDeleting>) -> DurableLog<'_> {
    DurableLog { objects, topic: "retirements" }
}

/// The cells that the log calls retired.
async fn logged_retirements(objects: &Objects) -> Result<Vec<Cell>> {
    let mut retired = Vec::new();
    if objects.places().cells().len() > 1 {
        for part in retirements(&objects.without_deleting()).parts() {
            retired
                .extend(part.list().await?.iter().filter_map(|name| name.parse().ok()).map(Cell));
        }
    }
    Ok(retired)
}

/// Has `objects` go by the layout that the store will have, and adds that to its `opening`. A cell
/// that seemed gone may yet come back, so nothing is stored before the files have been judged.
///
/// Every cell has just answered, and is in the settings. Records may lose copies, so the workers
/// must look at them all.
pub(crate) async fn renew_layout(
    metadata: &Metadata,
    objects: &Objects,
    retired: &[Cell],
    opening: &mut Transaction,
) -> Result<()> {
    let retired = [retired, &logged_retirements(objects).await?].concat();
    let (mut layout, version) = StoredLayout::read(metadata).await?;
    if version.is_none() && retired.is_empty() {
        return Ok(());
    }
    for plan in layout.cells.values_mut() {
        (plan.is_lost, plan.added) = (false, None);
    }
    retired.into_iter().for_each(|cell| layout.of_mut(cell).state = CellState::Retired);
    if objects.cells_ever().all(|cell| layout.of(cell).state == CellState::Retired) {
        return Err(Error::NoCellLeft);
    }
    if objects.cells_ever().all(|cell| !layout.of(cell).keeps_packs()) {
        // The cells that their packs were going to have gone.
        for plan in layout.cells.values_mut().filter(|plan| plan.state != CellState::Retired) {
            (plan.state, plan.gives_up) = (CellState::Active, false);
        }
    }
    layout.walk += 1;
    opening.put(&StoredLayout::key(), &StoredLayout::after(layout.clone()));
    opening.require(&StoredLayout::key(), version);
    Ok(objects.adopt(Layout { edition: layout.edition + 1, ..layout })?)
}

/// A backup is no snapshot, so it may have closed a cell without the order that led to that. The next
/// walk closes those again that are still retiring.
pub(crate) async fn reopen_cells(metadata: &Metadata) -> Result<()> {
    for (key, _) in metadata.scan_table::<ClosedCell>().try_collect::<Vec<_>>().await? {
        metadata.delete(&key).await?;
    }
    Ok(())
}
