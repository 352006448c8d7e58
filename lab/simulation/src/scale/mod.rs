//! Counts what is read by work that could grow with the store or with a history.
//!
//! Each function builds a store of the given size in memory, does the work with the product's own
//! code, and returns its reads. Tests call them at small sizes, and benchmarks at large ones.

mod counted;
mod interrupted;
mod listing;
mod scrub;
mod status;
#[cfg(test)]
mod tests;

pub use counted::Reads;
pub use interrupted::{Work, kill_and_resume};
pub use listing::list_large_files;
pub use scrub::{Scrubbed, scrub_with_damage};
pub use status::{FirstStatus, first_status};

/// Runs `work` in virtual time.
fn simulate<T>(work: impl Future<Output = T>) -> T {
    simulate_with(None, work)
}

fn simulate_with<T>(planted: Option<&'static str>, work: impl Future<Output = T>) -> T {
    let (runtime, _simulation) = crate::schedule::enter(0, planted);
    runtime.block_on(work)
}
