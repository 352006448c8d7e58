//! The places that keep what a store knows of itself: its claims, logs, checkpoints and backups.
//!
//! Requests, idle nodes and restores write to or ask every place, so there must be few. Cells keep packs,
//! and nothing may do that to them. Today each cell's bucket is also a place, under the same number. A cell
//! of another kind need not be one, and only this file decides that.

use serde::{Deserialize, Serialize};

use crate::markers::MARKERS;
use crate::{Cell, CellState, Markers, NoDeleting, Objects, Result};

/// A bucket that keeps claims, logs and backups.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Place(pub u16);

impl Place {
    /// The cell whose bucket it shares, and whose state in the layout it has.
    pub fn cell(self) -> Cell {
        Cell(self.0)
    }
}

/// A store's places. Clones are cheap.
#[derive(Clone)]
pub struct Places(Objects<NoDeleting>);

impl<Rights: Clone + Send + Sync + 'static> Objects<Rights> {
    /// Where this store keeps its claims, logs and backups.
    pub fn places(&self) -> Places {
        Places(self.without_deleting())
    }
}

#[tessera_runtime::boxed]
impl Places {
    /// The place that shares a cell's bucket, if one does.
    pub fn beside(&self, cell: Cell) -> Option<Place> {
        Some(Place(cell.0))
    }

    /// Every place that is not retired, in order. A takeover claims them all, and reads all their logs.
    pub fn all(&self) -> std::vec::IntoIter<Place> {
        self.among(self.0.cells()).into_iter()
    }

    /// Those that take new entries. There is always one.
    pub fn writable(&self) -> Vec<Place> {
        self.among(self.0.writable_cells())
    }

    /// Those whose logs a later restore will read, with the writable ones first.
    pub(crate) fn keepers(&self) -> Vec<Place> {
        let (layout, writable, mut places) =
            (self.0.layout(), self.writable(), Vec::from_iter(self.all()));
        places.retain(|it| {
            !layout.of(it.cell()).is_lost && layout.of(it.cell()).state != CellState::Retiring
        });
        places.sort_by_key(|it| !writable.contains(it));
        places
    }

    /// A writable place other than `taken`, preferring one that answers promptly.
    pub fn choose_apart_from(&self, taken: Option<Place>) -> Option<Place> {
        self.beside(self.0.choose_cell_apart_from(taken.map(Place::cell))?)
    }

    /// The markers about `topic` that this store has written to `place` in its present epoch.
    pub fn markers(&self, place: Place, topic: &str) -> Markers {
        Markers::new(
            self.0.clone(),
            place,
            format!("{MARKERS}{topic}/{:020}/", self.0.owner().epoch),
        )
    }

    /// The markers about `topic` that this store has written to `place` in any epoch.
    pub fn lasting_markers(&self, place: Place, topic: &str) -> Markers {
        Markers::new(self.0.clone(), place, format!("{MARKERS}{topic}/"))
    }

    /// Asks a place whether it still belongs to our store and epoch, as [`Objects::confirm_cell`] does.
    pub async fn confirm(&self, place: Place) -> Result<()> {
        self.0.confirm_cell(place.cell()).await
    }

    /// The same, as cheaply and as loosely as [`Objects::recheck_cell`].
    pub async fn recheck(&self, place: Place) -> Result<()> {
        self.0.recheck_cell(place.cell()).await
    }

    /// The cells of [`Self::all`], for the lists of claims and copies, which go by those.
    pub fn cells(&self) -> std::vec::IntoIter<Cell> {
        Vec::from_iter(self.all().map(Place::cell)).into_iter()
    }

    fn among(&self, cells: impl IntoIterator<Item = Cell>) -> Vec<Place> {
        cells.into_iter().filter_map(|cell| self.beside(cell)).collect()
    }
}
