//! What a worker could take on now.
//!
//! A strand moves bytes, and any other job mostly waits for round trips. Each kind has places of its
//! own, so that nothing is left uncopied while history is read, and no switch waits for a long copy.

use tokio::time::Instant;

use super::{Job, Task};

/// For so many places, there is one more for a job that is in demand.
const PLACES_PER_SPARE: usize = 4;

#[derive(Clone, Copy)]
pub(super) struct Room {
    places: usize,
    strands: usize,
    others: usize,
    /// Whether the other workers have yet to have their turn at a strand.
    pub(super) is_too_soon: bool,
}

impl Room {
    /// With these tasks running, and so many `places` for each kind.
    pub(super) fn beside<'a>(
        running: impl ExactSizeIterator<Item = &'a Task>,
        places: usize,
        next_strand_at: Instant,
    ) -> Self {
        let (all, strands) = (running.len(), running.filter(|task| task.is_strand()).count());
        Self { places, strands, others: all - strands, is_too_soon: Instant::now() < next_strand_at }
    }

    pub(super) fn fits(self, job: &Job) -> bool {
        let spare = job.demand().map_or(0, |_| self.places.div_ceil(PLACES_PER_SPARE));
        match job.task.is_strand() {
            true => self.strands < self.places + spare && !self.is_too_soon,
            false => self.others < self.places + spare,
        }
    }

    /// Whether there is a place for any job.
    pub(super) fn is_ample(self) -> bool {
        self.strands.max(self.others) < self.places
    }

    pub(super) fn is_only_for_demand(self) -> bool {
        self.strands.min(self.others) >= self.places
    }
}
