//! Chooses the cell for a new object, by the cells' weights and by how they have lately taken writes.

use std::time::Duration;

use futures::future;
use tessera_runtime::random;

use crate::{Backlog, Cell, CellState, Error, MOST_VOLUMES, ObjectKey, Objects, Payload, Result};

/// Longer than it takes for a cell to count as stalled, so that a second try goes elsewhere.
const OUTRUN_AFTER: Duration = Duration::from_secs(4);
/// A large write gets longer, because sending it twice would cost more.
const OUTRUN_BYTES_PER_SECOND: u64 = 2 << 20;
/// The second try must also fit in the 19 s for which a request of S3 is held.
const LONGEST_UNTIL_OUTRUN: Duration = Duration::from_secs(10);
/// A store with two copies is meant to hide the death of a cell, which is worth sending any write twice.
const OUTRUN_WITH_TWO_COPIES: Duration = Duration::from_millis(2500);

/// A cell keeps its whole weight until its writes take this many times as long as the quickest's.
const TOLERATED_SLOWNESS: f64 = 2.0;
/// The slowest cell keeps this much of its weight, so that its recovery shows.
const LEAST_SHARE: f64 = 0.05;

impl<Rights: Clone + Send + Sync + 'static> Objects<Rights> {
    /// Whether new objects may be sent to `cell`.
    pub fn is_writable(&self, cell: Cell) -> bool {
        self.writable_cells().contains(&cell)
    }

    /// The cells that take new objects. There is always one: if the node's settings and the store's
    /// layout together leave none, the settings give way, and then the layout.
    pub fn writable_cells(&self) -> Vec<Cell> {
        let (layout, mut cells) = (self.layout(), Vec::from_iter(self.cells()));
        narrow(&mut cells, |cell| layout.of(cell).state == CellState::Active);
        narrow(&mut cells, |cell| layout.of(cell).takes_writes());
        narrow(&mut cells, |cell| self.is_named_for_writing(cell));
        cells
    }

    /// A cell for a new object.
    pub fn choose_cell(&self) -> Cell {
        self.choose_cell_apart_from(None).expect("some cell is writable")
    }

    /// The less busy of two writable cells that are drawn by weight. Those that are stalled are
    /// left out, if there are others.
    ///
    /// A cell is as slow as its slowest disk. Chosen blindly, the slowest cell would come to hold
    /// every writer, and set the pace of all the others.
    pub fn choose_cell_apart_from(&self, taken: Option<Cell>) -> Option<Cell> {
        let (layout, mut cells) = (self.layout(), self.writable_cells());
        cells.retain(|&cell| Some(cell) != taken);
        narrow(&mut cells, |cell| !self.is_stalled(cell));
        let health = |cell| self.open_cell(cell).expect("cells are never removed").health.summary();
        let cells = Vec::from_iter(cells.into_iter().map(|cell| (cell, health(cell))));
        let quickest = cells.iter().filter_map(|(_, it)| it.usual_write).min();
        let weighted = Vec::from_iter(cells.into_iter().map(|(cell, health)| {
            let speed =
                quickest.zip(health.usual_write).map(|(best, own)| best.div_duration_f64(own));
            let share = TOLERATED_SLOWNESS * speed.unwrap_or(1.0);
            let weight = f64::from(layout.of(cell).weight.max(1)) * share.clamp(LEAST_SHARE, 1.0);
            (cell, weight, health.writes_in_flight as f64 / weight)
        }));
        let first = weighted.first()?;
        let total: f64 = weighted.iter().map(|(_, weight, _)| weight).sum();
        let draw = || {
            let mut left = total * f64::from(random::<u32>()) / f64::from(u32::MAX);
            let is_reached = |(_, weight, _): &&_| {
                left -= weight;
                left < 0.0
            };
            weighted.iter().find(is_reached).unwrap_or(first)
        };
        Some(std::cmp::min_by(draw(), draw(), |one, other| one.2.total_cmp(&other.2)).0)
    }

    /// How many more cells a new object is tried in once its first has failed: enough to reach the last that has room.
    pub fn further_tries(&self) -> usize {
        self.writable_cells().len().max(2) - 1
    }

    /// Stores a [temporary](crate::TEMPORARY) object under a new name in `folder`, wherever it is first taken.
    pub async fn put_anywhere(&self, folder: &str, payload: Payload) -> Result<ObjectKey> {
        let (mut cells_left, mut volumes_left) = (self.further_tries(), MOST_VOLUMES - 1);
        loop {
            let key = self.new_key(folder, &format!("{:032x}", random::<u128>())).await?;
            match self.put(&key, payload.clone()).await {
                Err(Error::NeedsNewKey { .. }) if volumes_left > 0 => volumes_left -= 1,
                // A cell that has just failed is not chosen again while there is another.
                Err(_) if cells_left > 0 && self.is_outrun(key.cell) => cells_left -= 1,
                stored => return stored.map(|()| key),
            }
        }
    }

    /// Whether `cell` is stalled while another could take its writes.
    pub fn is_outrun(&self, cell: Cell) -> bool {
        self.is_stalled(cell) && self.writable_cells().iter().any(|&other| !self.is_stalled(other))
    }

    /// Returns once a write to `cell` that begins now had better start again elsewhere.
    pub async fn until_outrun(&self, cell: Cell, bytes: u64) {
        if self.writable_cells() == [cell] {
            return future::pending().await;
        }
        let patience = match self.layout().copies {
            2.. => OUTRUN_WITH_TWO_COPIES,
            _ => OUTRUN_AFTER + Duration::from_secs(bytes / OUTRUN_BYTES_PER_SECOND),
        };
        tokio::time::sleep(patience.min(LONGEST_UNTIL_OUTRUN)).await;
        while !self.is_outrun(cell) {
            tokio::time::sleep(OUTRUN_AFTER / 4).await;
        }
    }

    /// What a write to `cell` shares its way with.
    pub fn backlog(&self, cell: Cell) -> Backlog {
        self.open_cell(cell).map(|open| open.health.backlog()).unwrap_or_default()
    }

    /// How long it takes to store so many zeros under `key`. That ends a [hold](Backlog::held_since), but is no sign that
    /// other writes are moving.
    pub async fn time_a_write(&self, key: &ObjectKey, bytes: u64) -> Result<Duration> {
        self.confirm_once(key.cell).await?;
        let (open, began) = (self.open_cell(key.cell)?, tokio::time::Instant::now());
        open.bucket.put(&key.name, vec![0; bytes as usize].into()).await?;
        open.health.note_no_hold();
        Ok(began.elapsed())
    }

    /// Has a cell count as stalled for a while, since it has failed to answer something other than a write.
    pub fn avoid(&self, cell: Cell) {
        self.open_cell(cell).iter().for_each(|open| open.health.avoid());
    }

    /// Whether this node's writes to a cell are hanging, or have lately failed.
    fn is_stalled(&self, cell: Cell) -> bool {
        self.open_cell(cell).is_ok_and(|open| open.health.is_stalled())
    }
}

/// Keeps the cells that are `preferred`, if there are any.
fn narrow(cells: &mut Vec<Cell>, preferred: impl Fn(Cell) -> bool) {
    let kept = Vec::from_iter(cells.iter().copied().filter(|&cell| preferred(cell)));
    if !kept.is_empty() {
        *cells = kept;
    }
}
