//! A worker's slots, which limit how many jobs of each kind it runs at once.
//!
//! A strand moves bytes, and so does a read-back, which counts as a strand here.
//! Any other job mostly waits for round trips. Each kind has slots of its
//! own, so that nothing is left uncopied while history is read, and no switch waits for a long copy.
//! Nor does one wait for the trials of tokens, since sweeps have a few slots of their own too.

use tessera_catalog::RepositoryName;
use tessera_jobs::queue::Capacity;
use tessera_store::RepositoryId;
use tokio::time::Instant;

use super::{Job, Task};

/// For so many slots, there is one more for a job that is in demand, and another for a pressing one.
const SLOTS_PER_SPARE: usize = 4;
/// The most read-backs of one repository that a worker runs. So a worker that finds them first leaves
/// the rest to others, and a crash interrupts few reads.
const READ_BACKS_PER_REPOSITORY: usize = 4;

pub(super) struct Slots {
    slots: usize,
    strands: usize,
    sweeps: usize,
    others: usize,
    /// The repository of each read-back that is running.
    reading_back: Vec<RepositoryId>,
    /// The repositories that are being taken to their goals. A job that is queued afresh is due at once,
    /// while its last holder carries on until it next renews its lease.
    advancing: Vec<RepositoryName>,
    /// Whether the other workers have yet to have their turn at a strand.
    pub(super) is_too_soon: bool,
    /// Whether this worker may be unable to reach the legacy hub.
    pub(super) is_cut_off: bool,
}

impl Slots {
    /// With these tasks running, and so many `slots` for each kind.
    pub(super) fn beside<'a>(
        running: impl ExactSizeIterator<Item = &'a Task> + Clone,
        slots: usize,
        next_strand_at: Instant,
    ) -> Self {
        let reading_back = running.clone().filter_map(Task::reads_back).collect();
        let advancing = running.clone().filter_map(Task::advances).cloned().collect();
        let sweeps = running.clone().filter(|task| task.is_sweep()).count();
        let (all, strands) = (running.len(), running.filter(|task| task.moves_bytes()).count());
        Self {
            slots,
            strands,
            sweeps,
            others: all - strands - sweeps,
            reading_back,
            advancing,
            is_too_soon: Instant::now() < next_strand_at,
            is_cut_off: false,
        }
    }

    /// Whether most slots for strands are free. While work is plentiful, that lasts only a moment.
    pub(super) fn are_mostly_free(&self) -> bool {
        self.strands <= self.slots / SLOTS_PER_SPARE
    }
}

impl Capacity<Task> for Slots {
    fn fits(&self, job: &Job) -> bool {
        let of_same_repository =
            self.reading_back.iter().filter(|it| job.task.reads_back() == Some(**it));
        if of_same_repository.count() >= READ_BACKS_PER_REPOSITORY
            || job.task.advances().is_some_and(|name| self.advancing.contains(name))
        {
            return false;
        }
        if self.is_cut_off && job.task.reads_back().is_none() {
            // Some jobs end without the hub, which may be gone for good. So one at a time is tried.
            let is_idle = self.strands + self.sweeps + self.others == self.reading_back.len();
            return is_idle && !job.task.decides_a_round();
        }
        let spare = job.urgency() as usize * self.slots.div_ceil(SLOTS_PER_SPARE);
        match job.task.moves_bytes() {
            false if job.task.is_sweep() => self.sweeps < self.slots.div_ceil(SLOTS_PER_SPARE),
            true => self.strands < self.slots + spare && !self.is_too_soon,
            false => self.others < self.slots + spare,
        }
    }

    /// The jobs in hand may be waiting for read-backs, so
    /// those must be found behind any number of others that have no slot.
    fn is_worth_keeping(&self, job: &Job) -> bool {
        let is_only_for_strands = self.others >= self.slots && self.strands < self.slots;
        match self.is_cut_off {
            true => job.task.reads_back().is_some() || self.fits(job),
            false if job.task.is_sweep() => self.fits(job),
            false => !is_only_for_strands || job.task.moves_bytes() || self.fits(job),
        }
    }

    fn is_ample(&self) -> bool {
        self.strands.max(self.others) < self.slots && !self.is_cut_off
    }

    fn long_jobs(&self) -> u32 {
        self.strands as u32
    }

    fn is_only_for_demand(&self) -> bool {
        self.strands.min(self.others) >= self.slots
    }
}
