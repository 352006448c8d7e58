//! Whether a pack has left the cells that it must leave, or may stay behind in one.
//!
//! Invariant (saved): `--give-up` covers only a cell that had long been silent before the order, and chunks
//! that a check or a retirement that was held up had reported as lost before it.
//! Every other chunk is moved out first (`models/give_up.pml`).

use tessera_chunking::Hash;
use tessera_formats::ChunkSet;
use tessera_objects::{CellPlan, CellState, Layout};
use tessera_store::{Error as StoreError, PackRecord, StoredLayout};

use crate::{Copies, Error, Result};

#[tessera_runtime::boxed]
impl Copies {
    /// Returns how much it wrote. `before` is the pack's record as the walk found it.
    pub(crate) async fn move_pack(
        &self,
        layout: &Layout,
        pack: Hash,
        before: &PackRecord,
    ) -> Result<u64> {
        let mended = self.mend(&pack).await?;
        let Some(record) = &mended.record else { return Ok(mended.copied_bytes) };
        if before.damaged && !record.damaged {
            self.store.forget_shown_loss(&pack).await?;
        }
        let must_leave =
            |cell| matches!(layout.of(cell).state, CellState::Draining | CellState::Retiring);
        let cells = Vec::from_iter(record.copies().map(|copy| copy.cell));
        if !cells.iter().any(|&cell| must_leave(cell)) {
            return Ok(mended.copied_bytes);
        }
        let shown = self.store.shown_loss(&pack, record).await?;
        for &cell in &cells {
            let plan = layout.of(cell);
            let may_return = plan.is_lost && plan.state == CellState::Active;
            if may_return || (must_leave(cell) && !(record.damaged && plan.gives_up)) {
                let all_answer = cells.iter().all(|&cell| !layout.of(cell).is_lost);
                if record.damaged && all_answer && shown.is_empty() {
                    self.show_what_is_unreadable(pack, record).await?;
                }
                return Err(Error::Stuck { pack, cell: cell.0 });
            }
        }
        let may_hold_more = |cell| must_leave(cell) && !layout.of(cell).is_given_up_whole();
        // One that is silent comes first: what it fails to send must not be shown as lost.
        let leaving = cells.into_iter().filter(|&it| may_hold_more(it));
        let leaving = leaving.max_by_key(|&it| layout.of(it).is_lost);
        let mut at_least = Default::default();
        if let Some(cell) = leaving {
            // Whoever finds more damage withdraws the order, and then shows the loss.
            if !StoredLayout::read(self.metadata()).await?.0.of(cell).gives_up {
                return Err(Error::Stuck { pack, cell: cell.0 });
            }
            at_least = record.present.difference(&shown);
        }
        match (Box::pin(self.store.save_what_is_readable(&pack, &at_least)).await, leaving) {
            (Err(StoreError::Damaged { .. }), Some(cell)) if layout.of(cell).is_lost => {
                Err(Error::Silent { cell: cell.0 })
            }
            (Err(StoreError::Damaged { .. }), Some(cell)) => {
                self.show_what_is_unreadable(pack, record).await?;
                Err(Error::Stuck { pack, cell: cell.0 })
            }
            (saved, _) => Ok(saved.map(|()| mended.copied_bytes)?),
        }
    }

    async fn show_what_is_unreadable(&self, pack: Hash, record: &PackRecord) -> Result<()> {
        self.show_loss(pack, record, self.store.unreadable_chunks(&pack, record).await?).await
    }

    /// Records what is lost of a damaged pack, as the most that a *later* order may give up. If that
    /// is more than before, a standing order ends: the cell may only be failing for a while.
    pub async fn show_loss(&self, pack: Hash, record: &PackRecord, lost: ChunkSet) -> Result<()> {
        let withdraw_orders = self.change(|layout| {
            for copy in record.copies() {
                let may_hold_more =
                    |it: &&mut CellPlan| it.state != CellState::Retired && !it.is_given_up_whole();
                if let Some(plan) = layout.cells.get_mut(&copy.cell).filter(may_hold_more) {
                    plan.gives_up = false;
                }
            }
            Ok(())
        });
        self.store.show_loss(&pack, record, lost, withdraw_orders).await
    }
}
