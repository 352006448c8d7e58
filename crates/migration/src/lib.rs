//! What any takeover of a legacy store needs, whether that store is a hub or a bucket.
//!
//! | To | Use |
//! |---|---|
//! | read and change what the operator has asked for | [`Orders`] |
//! | move authority from legacy through sealed to switched | [`Seals`] |
//! | block a switch by name until the operator agrees | [`Obstacle`], [`Waivers`] |
//! | keep to the operator's limits | [`Rates`] |
//! | tell what is to come, how it goes, and what came of it | [`Plan`], [`Status`], [`Verification`] |
//! | keep a report small enough to store | [`record_limits`] |
//!
//! Nothing here talks to the legacy store.

mod error;
mod many_goals;
mod no_switch_log;
mod obstacle;
mod orders;
mod plan;
mod priority_sample;
mod rates;
pub mod record_limits;
mod seal;
mod status;
mod verification;
mod waiver;

pub use error::{Error, Result};
pub use no_switch_log::NoSwitchLogError;
pub use obstacle::{Extent, Obstacle, Waivable};
pub use orders::{Control, Goal, Goals, HOME, Orders, Selection};
pub use plan::{Loss, Plan, Sampled};
pub use priority_sample::PrioritySample;
pub use rates::Rates;
pub use seal::{Seal, Seals, is_legacy, is_sealed, is_switched, needs_quiet};
pub use status::{
    AccountStatus, Blocked, LegacyOnlyUsage, MigrationPhase, Remaining, RepositoryStatus, Stage,
    Status, Tally, Use,
};
pub use tessera_jobs::Urgency;
pub use verification::{CompletenessEvidence, Finding, PreviouslyVerified, Verification};
pub use waiver::{EVERY_REPOSITORY, Holder, Holders, Judged, Waiver, Waivers, live_legacy_id};

/// How often a read-then-write is tried while others keep getting in between.
pub const MAX_ATTEMPTS: usize = 32;
