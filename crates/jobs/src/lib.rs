//! What all background work shares, among any number of workers and with no master.
//!
//! | To | Use |
//! |---|---|
//! | share out many jobs fairly, and retry those that fail | [`queue`], [`backoff`] |
//! | keep others off work that is under way, and record its progress for `status` | [`Lease`] |
//! | repeat work that an operator can pause, and limit on each worker | [`Duty`] |
//! | pause all nodes, or hold them together to one limit | [`Rates`] |
//! | wait for new orders without polling for them | [`Signal`] |
//!
//! All of it only spares work. A lost lease or a wrong clock makes work early, late or double, and
//! never wrong.
//!
//! # Where each job lives
//!
//! This crate knows none of them. `tessera/src/node/services.rs` starts each one, by spawning the
//! function in the third column. Paths start at `crates/`.
//!
//! | Job | Its code | Started by | It uses |
//! |---|---|---|---|
//! | A hub's takeover | `hub-takeover/src/work/` | `work_on` | [`queue`], [`Rates`] |
//! | Revalidating legacy tokens | `hub-takeover/src/rights/revalidation.rs` | `watch_tokens` | [`Lease`], [`Rates`] |
//! | A bucket's takeover | `bucket-takeover/src/work/` | `work_on` | [`Lease`], [`Rates`], [`backoff`] |
//! | Collection | `collector/src/run.rs` | `keep_collecting` | [`Duty`], [`Lease`] |
//! | The scrub | `collector/src/check/scrub.rs` | `keep_scrubbing` | [`Duty`], [`Lease`] |
//! | Pruning by standing rule | `pruning/src/standing.rs` | `keep_pruning` | [`Duty`], [`Lease`] |
//! | Scheduled backups | `collector/src/backups/` | `keep_making` | [`Lease`] |
//! | Second copies, and draining a cell | `copies/src/` | `Copies::run` | [`Lease`] |
//!
//! Use the queue for work that single changes call for, such as a push to one repository. Work
//! that is due by the clock, or by an order for the whole store, needs only a lease.

mod duty;
mod lease;
pub mod queue;
mod rates;
mod retry;
mod signal;

pub use duty::{Duty, Pace};
pub use lease::{Dated, Lease, has_passed};
pub use rates::{Haste, Limits, LimitsSource, Rates};
pub use retry::backoff;
pub use signal::{Signal, SignalReader, answering_partitions, control_partitions};
