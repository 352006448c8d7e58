//! A limit on fetches that all cells share, and that one stalled cell cannot use up.
//!
//! A fetch takes a turn in its cell's own lane, and then one in the lane of all cells. If it takes
//! long it gives the second back. So a stalled cell comes to hold only its own lane, where its other
//! fetches wait.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tessera_objects::Cell;
use tessera_runtime::{Gate, Turn};
use tokio::time::timeout;

use super::deadlines::Due;

/// A cell that works answers well within this.
const LONGEST_SHARED_TURN: Duration = Duration::from_secs(3);

pub(super) struct FetchLimits {
    capacity: u64,
    shared: Gate,
    own: Mutex<BTreeMap<Cell, Gate>>,
}

impl FetchLimits {
    pub(super) fn new(capacity: u64) -> Self {
        let capacity = capacity.max(1);
        Self { capacity, shared: Gate::new(capacity), own: Mutex::default() }
    }

    /// Runs `fetch`, which takes so many `bytes` of the limit, when its turn comes.
    pub(super) async fn run<F: Future>(
        &self,
        cell: Cell,
        bytes: u64,
        due: &Due,
        fetch: F,
    ) -> F::Output {
        let own = self.lane_of(cell);
        let own_turn = due.queue(|at| own.enter(bytes, at)).await;
        let shared_turn = due.queue(|at| self.shared.enter(bytes, at)).await;
        run_in((own_turn, shared_turn), Box::pin(fetch)).await
    }

    /// The same, unless it would have to wait for its turn.
    pub(super) fn try_run<F: Future>(
        &self,
        cell: Cell,
        bytes: u64,
        fetch: F,
    ) -> Option<impl Future<Output = F::Output> + use<F>> {
        let turns = (self.lane_of(cell).try_enter(bytes)?, self.shared.try_enter(bytes)?);
        Some(run_in(turns, Box::pin(fetch)))
    }

    fn lane_of(&self, cell: Cell) -> Gate {
        self.own.lock().entry(cell).or_insert_with(|| Gate::new(self.capacity)).clone()
    }
}

async fn run_in<F: Future + Unpin>(
    (_own_turn, shared_turn): (Turn, Turn),
    mut fetch: F,
) -> F::Output {
    if let Ok(fetched) = timeout(LONGEST_SHARED_TURN, &mut fetch).await {
        return fetched;
    }
    drop(shared_turn);
    fetch.await
}
