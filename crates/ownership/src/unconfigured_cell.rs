//! Finds a cell that holds packs, and that a node's settings leave out.
//!
//! A cell is added by restarting the nodes one by one, so a node may lack a listed cell for as long
//! as that has no packs.

use futures::{StreamExt, TryStreamExt, future};
use tessera_metadata::Metadata;
use tessera_objects::Objects;

use crate::Result;
use crate::register::{Register, cells_of_packs};

/// Records are in the order of their hashes, so the first are a fair sample. A cell that has too
/// few packs to be in it shows when the node is first asked for one of them.
const SAMPLED_PACKS: usize = 20_000;

/// Fails if some pack is known to lie in a cell that `objects` lacks.
pub(crate) async fn check_none_left_out(metadata: &Metadata, objects: &Objects) -> Result<()> {
    objects.check_none_left_out()?;
    let register = metadata.get(&Register::key()).await?;
    let last = register.and_then(|register| register.value.cells.into_keys().last());
    if last.is_some_and(|cell| !objects.has_cell(cell)) {
        let sample = cells_of_packs(metadata).take(SAMPLED_PACKS);
        let mut left_out = sample.try_filter(|&cell| future::ready(!objects.has_cell(cell)));
        left_out.try_next().await?.inspect(|&cell| objects.note_cell_in_use(cell));
    }
    Ok(objects.check_none_left_out()?)
}
