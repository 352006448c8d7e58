//! One metadata store owns the cells, at an epoch that both record (`models/ownership.pml`).
//!
//! To a store that is empty, old or a copy, the objects of the real one look like garbage, and the
//! real one's writes are invisible. So such a store must neither serve nor delete.
//!
//! | To follow | Start at |
//! |---|---|
//! | what a node proves before it serves | `join.rs` |
//! | when a node may lack a cell | `unconfigured_cell.rs` |
//! | when an empty bucket may be claimed | `register.rs` |
//! | how a cell is added while the store runs | `add.rs` |
//! | how a restore learns of a cell that is newer than its backup | `count.rs` |
//! | how a copied data directory is noticed | `location.rs` |
//! | how a running node learns that it has been replaced | `watch.rs` |
//! | how a restored or moved store takes the cells | `takeover.rs` |
//! | why a takeover that is refused has changed nothing | `rehearsal/` |
//! | why a cell that has moved has one live bucket | `copy.rs` |
//! | where claims and logs lie on own disks, and how a restore finds the disks | `disks/` |
//! | why a node that missed that deletes nothing of value | `deletions.rs` in the crate `objects` |

mod add;
mod copy;
mod count;
mod disks;
mod error;
mod join;
mod layout;
mod location;
mod register;
mod rehearsal;
mod takeover;
mod unconfigured_cell;
mod watch;

pub use add::NewCell;
pub use count::check_all_named;
pub use disks::{DiskPlaces, FoundDisks};
pub use error::{Error, Result};
pub use join::join;
pub use layout::retirements;
pub use location::Location;
pub use register::is_new;
pub use rehearsal::Rehearsal;
pub use takeover::{Claimed, Takeover};
pub use watch::Watch;
