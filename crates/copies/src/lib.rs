//! Keeps each pack in the cells that the store's layout asks for.
//!
//! | To follow | Start at |
//! |---|---|
//! | what an operator can change | `orders.rs` |
//! | how a new pack gets its second copy | `node.rs` |
//! | what a crashed node has left, and when a cell counts as lost | `survey.rs` |
//! | how old packs are copied or moved, and a cell retired | `walk.rs` |
//! | what a retirement may leave behind | `give_up.rs` |
//! | what a node with an old layout has left | `overlooked.rs`, which `rounds.rs` repeats |
//! | how the logs in the cells get their second copies | `logs.rs`, likewise |
//! | why none of it can lose a chunk | `copies/` in the crate `store` |
//!
//! All of this only chooses when `Store::mend` runs, and on which pack.

mod error;
mod give_up;
mod logs;
mod metrics;
mod node;
mod orders;
mod overlooked;
mod rounds;
mod survey;
mod walk;

use std::sync::Arc;

use tessera_metadata::Metadata;
use tessera_objects::{NoDeleting, Objects};
use tessera_ownership::DiskPlaces;
use tessera_store::Store;

pub use error::{Error, Result};
pub use orders::Order;
pub use survey::Waiting;
pub use walk::Progress;

/// A handle to the work on copies.
#[derive(Clone)]
pub struct Copies {
    store: Store,
    metrics: Arc<metrics::Metrics>,
    disks: Option<DiskPlaces>,
}

impl Copies {
    /// For this store.
    pub fn new(store: Store) -> Self {
        Self { store, metrics: Arc::default(), disks: None }
    }

    /// Gives it the places on the store's own disks, which must be chosen before those can be added as a cell.
    #[must_use]
    pub fn with_disks(self, disks: Option<DiskPlaces>) -> Self {
        Self { disks, ..self }
    }

    fn metadata(&self) -> &Metadata {
        self.store.metadata()
    }

    fn objects(&self) -> &Objects<NoDeleting> {
        self.store.objects()
    }

    /// Whether enough cells take writes for a pack to have all its copies. Until then, to read a
    /// pack in order to copy it would be in vain.
    fn has_room(&self) -> bool {
        self.cells_for_copies() >= self.objects().layout().copies
    }

    /// Uploads fall back on a cell that keeps no packs, but a copy there would have to be copied again.
    fn cells_for_copies(&self) -> usize {
        let (layout, cells) = (self.objects().layout(), self.objects().writable_cells());
        cells.into_iter().filter(|&cell| layout.of(cell).keeps_packs()).count()
    }
}
