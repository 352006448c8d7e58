//! What an operator is told: before (`plan.rs`), during (`status.rs`) and after (`verify.rs`).

mod census;
mod compare;
mod figures;
mod file_reader;
mod first_release;
mod impostor;
mod inventory;
mod last_reading;
mod late;
mod own_files;
mod plan;
mod priority_sample;
mod read_back;
mod rehearsal;
mod roll;
mod standstill;
mod status;
mod tokens;
mod unmatched;
mod unreached;
mod vanished;
mod verdict;
mod verify;

pub(crate) use census::Census;
pub use figures::{
    AccountStatus, Blocked, Phase, Remaining, RepositoryStatus, Stage, Status, Tally,
};
pub(crate) use impostor::{is_holders, trial_order};
pub use plan::Plan;
pub(crate) use standstill::Standstill;
pub use verdict::{Basis, Finding, ReadEarlier, Reread, Verification};
pub(crate) use verify::MAX_FAILURES;

impl crate::Migration {
    /// Few large partitions would fill memory, and thousands of small ones take long one by one.
    pub(crate) fn partitions_at_once(&self) -> usize {
        (self.metadata.partitions().len() / 32).clamp(8, 128)
    }
}
