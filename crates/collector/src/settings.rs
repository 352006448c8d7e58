//! What can be tuned. No promise depends on any of it.

use std::time::Duration;

use serde::{Deserialize, Serialize};

const HOUR: Duration = Duration::from_secs(3600);

/// What one collection may do.
#[derive(Clone, Debug)]
pub struct Options {
    /// How long chunks stay condemned before they are swept. Stock Xet clients name their own
    /// packs for 21 days without asking, so the default is longer than that.
    pub grace: Duration,
    /// How long an upload may pin nothing new before it is ended.
    pub upload_timeout: Duration,
    /// How much the run may delete.
    pub cap: DeletionCap,
    /// Whether to change nothing, and only say what would happen.
    pub dry_run: bool,
    /// Whether to go on with a run that was interrupted.
    pub start: Start,
    /// Whether it stands still while the operator has paused collection, as a scheduled run does.
    pub obeys_pause: bool,
}

/// Where a collection begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Start {
    /// At the beginning, so it finds whatever was there when it was started.
    Afresh,
    /// Where the last one with the same grace was interrupted, or at the beginning if none was.
    Resume,
    /// The same, unless that one may still be running.
    ResumeIfStalled,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            grace: 22 * 24 * HOUR,
            upload_timeout: 24 * HOUR,
            cap: DeletionCap::Proportional,
            dry_run: false,
            start: Start::Afresh,
            obeys_pause: false,
        }
    }
}

/// The most that one run deletes, so that a mistake is noticed while most of the store is left.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DeletionCap {
    /// A twentieth of the store or 256 GiB, whichever is more.
    Proportional,
    /// So many bytes.
    Bytes(u64),
    /// No cap.
    Unlimited,
}

/// Limits on a node's memory and waiting.
#[derive(Clone, Debug)]
pub struct Settings {
    /// How many packs' marks are kept in memory, at some 250 bytes each. The rest are spilled.
    pub marked_packs: usize,
    /// How many packs one run may sweep. Noting each takes 48 bytes.
    pub noted_packs: usize,
    /// How long a mark, or any other step, goes on alone before it offers the rest of its work to other workers.
    pub mark_alone_for: Duration,
    /// How many records a collection reads, at least, between two saves of its progress.
    pub unsaved_records: u64,
    /// How long a step is repeated while an engine is unavailable.
    pub patience: Duration,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            marked_packs: 1 << 20,
            noted_packs: 1 << 22,
            mark_alone_for: Duration::from_secs(10),
            unsaved_records: 1000,
            patience: Duration::from_secs(60),
        }
    }
}
