//! What all background work shares, among any number of workers and with no master.
//!
//! | To | Use |
//! |---|---|
//! | share out many jobs fairly, and retry those that fail | [`queue`], [`backoff`] |
//! | keep others off work that is under way, and record its progress for `status` | [`Lease`] |
//! | repeat work that an operator can pause, and limit on each worker | [`RecurringJob`] |
//! | pause all nodes, or hold them together to one limit | [`Rates`] |
//! | wait for new orders without polling for them | [`Signal`] |
//!
//! All of it only spares work. A lost lease or a wrong clock makes work early, late or double, and
//! never wrong.
//!
//! # Where each job lives
//!
//! This crate knows none of them. `tessera/src/node/services/` starts each one, by spawning the
//! function in the third column. Paths start at `crates/`.
//!
//! | Job | Its code | Started by | It uses |
//! |---|---|---|---|
//! | A hub's takeover | `hub-takeover/src/work/` | `work_on` | [`queue`], [`Rates`] |
//! | Trying tokens after a switch | `hub-takeover/src/rights/sweep.rs` | `work_on` | [`queue`], [`Rates`] |
//! | Revalidating legacy tokens | `hub-takeover/src/rights/revalidation.rs` | `watch_tokens` | [`Lease`], [`Rates`] |
//! | A bucket's takeover | `bucket-takeover/src/work/` | `work_on` | [`Lease`], [`Rates`], [`backoff`] |
//! | Collection | `collector/src/run.rs` | `keep_collecting` | [`RecurringJob`], [`Lease`] |
//! | The scrub | `collector/src/check/scrub.rs` | `keep_scrubbing` | [`RecurringJob`], [`Lease`] |
//! | Pruning by standing rule | `pruning/src/standing.rs` | `keep_pruning` | [`RecurringJob`], [`Lease`] |
//! | Scheduled backups | `collector/src/backups/` | `keep_making` | [`Lease`] |
//! | Second copies, and draining a cell | `copies/src/` | `Copies::run` | [`Lease`] |
//! | Keeping the logs' own disks | `ownership/src/disks/keeper.rs` | `DiskPlaces::keep` | [`Lease`] |
//! | Repairing, evening out and scrubbing own disks | `repair/src/` | `Repair::run` | [`Lease`] |
//! | Moving partitions between etcd groups | `admin/src/regrouping.rs` | `keep_regrouping` | [`Lease`], [`Signal`] |
//! | Adding records that earlier releases did not write | `hub-takeover/src/backfill/` | `keep_trying` | nothing: it ends |
//!
//! Use the queue for work that single changes call for, such as a push to one repository. Work
//! that is due by the clock, or by an order for the whole store, needs only a lease.

mod lease;
mod ledger;
pub mod queue;
mod rates;
mod recurring;
mod retry;
mod signal;

pub use lease::{Lease, Timestamped, has_passed};
pub use ledger::{Booking, Ledger};
pub use rates::{Bookkeeper, Limits, LimitsSource, Rates, Urgency};
pub use recurring::{Pace, RecurringJob};
pub use retry::backoff;
pub use signal::{Signal, SignalReader, answering_partitions, control_partitions};
