//! What an operator is told: before (`plan.rs`), during (`status.rs`) and after (`verify.rs`).

mod census;
mod compare;
mod figures;
mod plan;
mod status;
mod verify;

pub(crate) use census::Census;
pub use figures::{
    AccountStatus, Blocked, Phase, Remaining, RepositoryStatus, Stage, Status, Tally,
};
pub use plan::Plan;
pub use verify::{Finding, Verification};

/// How many partitions a report reads at a time.
const PARTITIONS_AT_ONCE: usize = 8;
