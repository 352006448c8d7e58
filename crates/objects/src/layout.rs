//! What the store says of its cells: which take new objects, and how many copies a pack gets.
//!
//! A node's copy of this may be of any age, so no object's safety rests on it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{BucketId, Cell, S3Settings};

/// The states and weights of a store's cells. The default is that of a store which records none.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Layout {
    /// It rises with each change.
    pub edition: u64,
    /// It rises with each change after which every pack must be looked at.
    pub walk: u64,
    /// In how many cells each pack is kept: one or two.
    // Two keep pulls on time through a frozen storage daemon, and every file through the loss of a
    // cell. The default is one, because two take twice the space and need a second cell. Choose two
    // wherever there are two cells (journal/two-copies.md).
    pub copies: usize,
    /// With two copies, a cell that has not answered for this long is taken for lost.
    pub lost_after_seconds: u64,
    /// How fast each worker copies old packs.
    pub bytes_per_second: u64,
    /// The cells whose plan is not the default.
    pub cells: BTreeMap<Cell, CellPlan>,
}

impl Default for Layout {
    fn default() -> Self {
        Self {
            edition: 0,
            walk: 0,
            copies: 1,
            lost_after_seconds: 600,
            bytes_per_second: 100_000_000,
            cells: BTreeMap::new(),
        }
    }
}

/// What the store does with one cell.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct CellPlan {
    /// What the operator has ordered.
    pub state: CellState,
    /// Its share of new objects, against the others' weights.
    pub weight: u16,
    /// Whether it has been silent for so long that its packs are copied anew. An answer ends that.
    pub is_lost: bool,
    /// Whether it may be retired although damaged packs could not be moved out of it.
    pub gives_up: bool,
    /// Whether it had been silent for [`Layout::lost_after_seconds`] when that was ordered.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub was_long_silent: bool,
    /// Where it is, if it was added while the store ran. A node's own settings go before this.
    pub added: Option<(S3Settings, Option<BucketId>)>,
}

static USUAL_PLAN: CellPlan = CellPlan {
    state: CellState::Active,
    weight: 100,
    is_lost: false,
    gives_up: false,
    was_long_silent: false,
    added: None,
};

impl Default for CellPlan {
    fn default() -> Self {
        USUAL_PLAN.clone()
    }
}

/// The steps of a cell's life.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CellState {
    /// It keeps its packs.
    Active,
    /// Its packs are moved to other cells. It can be made active again.
    Draining,
    /// The same, for good.
    Retiring,
    /// Its bucket is never asked again. It keeps its number.
    Retired,
}

impl CellPlan {
    /// Whether a copy that lies in the cell may stay there.
    pub fn keeps_packs(&self) -> bool {
        self.state == CellState::Active && !self.is_lost
    }

    /// Whether new objects may be sent to it.
    pub fn takes_writes(&self) -> bool {
        self.keeps_packs() && self.weight > 0
    }

    /// Whether the operator has given up all that it holds, and not only what was reported as lost.
    pub fn is_given_up_whole(&self) -> bool {
        self.gives_up && self.is_lost && self.was_long_silent
    }

    /// Whether what it holds counts for nothing.
    pub fn is_gone(&self) -> bool {
        self.is_lost || self.state == CellState::Retired
    }
}

impl Layout {
    /// The plan for a cell.
    pub fn of(&self, cell: Cell) -> &CellPlan {
        self.cells.get(&cell).unwrap_or(&USUAL_PLAN)
    }

    /// The same, in order to change it.
    pub fn of_mut(&mut self, cell: Cell) -> &mut CellPlan {
        self.cells.entry(cell).or_default()
    }

    /// Whether it has the secret key of some cell.
    pub fn holds_keys(&self) -> bool {
        let mut added = self.cells.values().flat_map(|plan| &plan.added);
        added.any(|(settings, _)| settings.secret_access_key.is_some())
    }

    /// Whether a pack may have two copies now, or have been moved.
    pub fn has_copied(&self) -> bool {
        self.walk > 0
    }
}
