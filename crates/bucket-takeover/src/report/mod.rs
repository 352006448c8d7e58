//! What an operator is told: before (`plan.rs`), during (`status.rs`) and after (`verify.rs`).

mod compare;
mod plan;
mod read_back;
mod relist;
mod status;
mod unseen;
mod verify;

pub(crate) use self::read_back::hash;
pub(crate) use plan::Planner;
pub(crate) use status::Reporter;
pub(crate) use unseen::Unseen;
pub(crate) use verify::Verifier;
