//! What an operator is told: before (`plan.rs`), during (`status.rs`) and after (`verify/mod.rs`).

mod census;
pub(crate) mod metrics;
mod plan;
mod priority_sample;
mod status;
mod unmatched;

pub(crate) use census::Census;
pub use plan::Plan;

impl crate::Migration {
    /// Few large partitions would fill memory, and thousands of small ones take long one by one.
    pub(crate) fn partitions_at_once(&self) -> usize {
        (self.metadata.partitions().len() / 32).clamp(8, 128)
    }
}
