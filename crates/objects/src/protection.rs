//! Which of a place's entries a restore relies on, for a bucket that can keep them from those who may not delete.

use crate::deletions::{DELETIONS, PROOF};
use crate::log_copies::{ETCD_ADDRESSES, LASTING_LOGS};
use crate::markers::MARKERS;
use crate::owner::CLAIMS;

/// The topics that only workers write.
const BACKUPS: &[&str] = &["backups", "backup-parts"];
/// The other topics whose entries never get other bytes.
const WRITTEN_ONCE: &[&str] = &["files", "blocks"];
/// The log of own disks, which is not copied between cells.
const DISKS: &str = "disks";

/// What only a caller who may delete can do to an entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Protection {
    /// Nothing: every node replaces and removes such entries.
    None,
    /// Remove it. A gateway may have to write it again with another note.
    FromRemoval,
    /// Remove it, or give it other bytes.
    FromChange,
    /// Write it at all. A restore would take a new one, or a later version at a place that lacks it, for true.
    FromWriting,
}

impl Protection {
    /// That of the entry with this name.
    pub fn of(name: &str) -> Self {
        let topic = name.strip_prefix(MARKERS).and_then(|it| it.split_once('/'));
        match topic.map(|(topic, _)| topic) {
            None if name.starts_with(DELETIONS) && !name.starts_with(PROOF) => Self::FromChange,
            None if name.starts_with(CLAIMS) => Self::FromRemoval,
            None | Some(ETCD_ADDRESSES) => Self::None,
            Some(topic) if BACKUPS.contains(&topic) => Self::FromWriting,
            Some(topic) if WRITTEN_ONCE.contains(&topic) => Self::FromChange,
            Some(topic) if topic == DISKS || LASTING_LOGS.contains(&topic) => Self::FromRemoval,
            Some(_) => Self::None,
        }
    }
}
