//! A seeded, deterministic simulation of the real code.
//!
//! A *schedule* is one story told from one seed, on one thread and in virtual time. The nodes are
//! the product's own crates. Only what they call is simulated, and every call may stall, be
//! refused, lose its request or its answer, take effect late, or kill its caller (`link.rs`).
//! Some stories also cut nodes off, answer them falsely (`falsehood.rs`), or let bytes rot.
//! Each promise has a checker of its own (`promises/`). `overtaking/` uses the same nodes with no
//! dice: it halts each request at each of its calls, and lets a deletion, purge or switch pass.
//! `costs/` uses them with no faults, to count the calls of a push and of a migration.
//! `scale/` counts what work on a whole store or a whole history reads, at any size.
//! `popular/` plays pulls on hundreds of gateways, whose disks and links have a limited speed.
//!
//! ```
//! use lab_simulation::{Schedule, Story};
//!
//! let outcome = Schedule { story: Story::Collection, seed: 7, planted: None }.run();
//! assert_eq!(outcome.violation, None);
//! ```

mod collection;
mod content;
pub mod costs;
mod dice;
mod disks;
mod fault_profile;
mod files;
mod keys;
mod legacy;
mod link;
mod migration;
mod node;
mod overtaking;
pub mod popular;
mod promises;
mod rot;
pub mod scale;
mod schedule;
mod search;
mod site;
mod stores;
mod trace;
mod world;
mod wrong_answers;

pub use overtaking::{
    Rival, failures_that_free_a_name, overtake_every_request, versions_kept_for_a_deleted_branch,
    versions_kept_for_a_week, wrong_prunes, wrong_undeletes,
};
pub use promises::{Promise, Violation};
pub use schedule::{BUGS, Outcome, Schedule, Story};
pub use search::{Findings, search};
