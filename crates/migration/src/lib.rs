//! What any takeover of a legacy store needs, whether that store is a hub or a bucket.
//!
//! | To | Use |
//! |---|---|
//! | read and change what the operator has asked for | [`Orders`] |
//! | move authority from legacy through sealed to switched | [`Seals`] |
//! | block a switch by name until the operator agrees | [`Obstacle`], [`Waivers`] |
//! | tell progress | [`Status`] |
//! | keep a report small enough to store | [`bounds`] |
//!
//! Nothing here talks to the legacy store.

pub mod bounds;
mod error;
mod figures;
mod many_goals;
mod obstacle;
mod orders;
mod seal;
mod waiver;

pub use error::{Error, Result};
pub use figures::{
    AccountStatus, Blocked, Phase, Remaining, RepositoryStatus, Stage, Status, Tally,
};
pub use obstacle::{Extent, Obstacle, Waivable};
pub use orders::{Control, Goal, Goals, HOME, Orders, Selection};
pub use seal::{Seal, Seals, is_legacy, is_sealed, is_switched};
pub use waiver::{EVERY_REPOSITORY, Judged, Waiver, Waivers, live_legacy_id};

/// How often a read-then-write is tried while others keep getting in between.
pub const MAX_ATTEMPTS: usize = 32;
