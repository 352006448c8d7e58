//! What an operator is told: before (`plan.rs`), during (`status.rs`) and after (`verify.rs`).

mod compare;
mod figures;
mod plan;
mod status;
mod verify;

pub use figures::{
    AccountStatus, Blocked, Phase, Remaining, RepositoryStatus, Stage, Status, Tally,
};
pub use plan::Plan;
pub(crate) use status::Census;
pub use verify::{Finding, Verification};

/// How many partitions a report reads at a time.
const PARTITIONS_AT_ONCE: usize = 8;
