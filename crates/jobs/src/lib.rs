//! What all background work shares, among any number of workers and with no master.
//!
//! | To | Use |
//! |---|---|
//! | keep others off work that is under way | [`Lease`] |
//! | repeat work that an operator can pause and throttle | [`Duty`] |
//! | wait for new orders without polling for them | [`Signal`] |
//!
//! All of it only spares work. A lost lease or a wrong clock makes work early, late or double, and
//! never wrong.

mod duty;
mod lease;
mod signal;

pub use duty::{Duty, Pace};
pub use lease::{Dated, Lease, has_passed};
pub use signal::{Signal, SignalReader, answering_partitions, control_partitions};
