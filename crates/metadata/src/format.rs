//! The store's format level, which says what may be written (`models/format.pml`).
//!
//! Invariant (saved, reachable): once the engine reports a level, it answers no read and applies no
//! write of a process that does not know that level, however long that process was paused. A level
//! never falls, so a write that depends on one needs no condition.
//!
//! To add a format, add a level, and ask for it before writing the format. Read every format for ever.
//! Delete that question once [`FormatLevel::OLDEST_SERVED`] has reached the level.

use std::fmt;
use std::sync::atomic::Ordering::Relaxed;

use serde::{Deserialize, Serialize};

use crate::{Error, Metadata, Result};

/// A set of stored formats. Each level includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FormatLevel(pub u8);

impl FormatLevel {
    /// The formats of a store that records no level.
    pub const ONE: Self = Self(1);

    /// It adds:
    /// - the level itself, in the engine and in backups
    /// - grants in the record of a repository that was salvaged or recovered
    /// - the prefixes by which a file is hashed while it is pushed, and packs that are sent as frames
    /// - pruning, which needs every commit to rewrite its fences, standing rules for it, and squashes
    /// - deleted repositories that keep their records for the grace, and the log of their undeletes
    /// - the remains of purged files
    /// - blocked files, and those that a waiver of `missing-file` has given up
    /// - the signal of new orders, the list of nodes, and heartbeats outside the first partition
    /// - stamps on etcd's partitions, and with them reads from two members
    /// - keys of their own for what etcd groups remember of each other, and a summary of those
    /// - migration's goals in records of their own, once they name many repositories
    /// - renames of switched repositories, whose fences an older collector would take for deletions
    /// - offers to share the steps of a collection
    /// - more than one board of migration's notices
    /// - claims to the reading of a file on the legacy hub, and the call by which other nodes follow it
    /// - requests that are passed on to the legacy hub, and the marks by which git holds up a switch
    /// - the layout of the cells, and a pack record's second object, which an older collector would delete
    /// - notes of the packs that unfinished uploads have sent, and the Hub API's uploads in parts
    pub const TWO: Self = Self(2);

    /// It adds:
    /// - backups that hold several copies of a partition, and whose checksums cover their level
    /// - etcd groups that were added or retired, and partitions that have moved between groups
    pub const THREE: Self = Self(3);

    /// It adds:
    /// - stricter rules for switches, repairs and rights, which an older node would not keep
    /// - marker branches on the legacy hub, and the ref changes that a dropped copy leaves to its successor
    /// - the number of the last start of a bucket's takeover, and traces of the keys that were forwarded
    /// - a restored store's notes of rights that were taken from repositories and keys which it lacks
    /// - a legacy bucket's spelling of keys, the log of its hidden keys, and the times of its tombstones and freezes
    /// - records of repeated uploads, and of the losses that were reported
    /// - the records of a bucket's recent commits and deletions
    /// - links that stand for URLs which the legacy hub has signed
    pub const FOUR: Self = Self(4);

    /// It adds:
    /// - stricter rules for removals, restores, switches and rights, which an older node would not keep
    /// - the marks of a legacy bucket's objects, the trial of its key, and the rooms of forwarded writes
    /// - the guides under repositories' names, which an older node would not delete with them
    /// - git's objects, which an older node would drop in a rename
    /// - the cell on the store's own disks, with its tables and the names that carry a volume
    /// - the mark of a switched repository that awaits the trials of tokens, and the jobs that make those
    pub const FIVE: Self = Self(5);

    /// It adds:
    /// - stricter rules for prunes, squashes, repairs and verdicts, which an older node would not keep
    /// - each commit's arrival, the heads that branches have passed or that forced pushes have left, and the time of the upgrade
    /// - the mark of a squash in a repository's record, and the marks of changed lists
    /// - rules in a `.gitattributes` that has a zero byte, which an older node cannot serve
    /// - the level of each round and verdict of `verify`, and the marks of late commits that await their branch
    /// - the heads that exports were about to send, and the time of the legacy hub's last answer about a token
    /// - each owner's swept list, landmark and last noted list, the index of limited members, and a token's marks of its key and of single losses
    /// - the start at which each disk was last compared, and the doubts of copies
    /// - quiet seals, the mark that the legacy hub has git, and a bucket's delete markers
    /// - the logs' entries of squashes, lifted blocks, orders not to switch, and tokens' ends and single losses
    /// - the marks that a verdict has been given and that old tombstones have been restated, and each legacy access key's buckets
    pub const SIX: Self = Self(6);

    /// The level of the oldest release that this one can run beside. Below it, a store is only opened,
    /// backed up, restored or raised.
    pub const OLDEST_SERVED: Self = Self::FOUR;

    /// The highest level that this release knows.
    pub const NEWEST: Self = Self::SIX;

    /// Fails if this release does not know the level.
    pub(crate) fn known(self) -> Result<Self> {
        if self <= Self::NEWEST { Ok(self) } else { Err(Error::NewerFormat { found: self }) }
    }
}

impl Default for FormatLevel {
    fn default() -> Self {
        Self::ONE
    }
}

impl fmt::Display for FormatLevel {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

#[tessera_runtime::boxed]
impl Metadata {
    /// The store's level. It costs a read only until the newest has been seen.
    pub async fn format_level(&self) -> Result<FormatLevel> {
        let level = self.engine().format_level().await?;
        self.seen_level.fetch_max(level.0, Relaxed);
        Ok(level)
    }

    /// Whether the formats of `level` may be written. It costs a read only until they may.
    pub async fn has_format(&self, level: FormatLevel) -> Result<bool> {
        Ok(self.seen_level.load(Relaxed) >= level.0 || self.format_level().await? >= level)
    }

    /// The same as far as this node has seen, which a running node does within seconds.
    pub fn has_seen_format(&self, level: FormatLevel) -> bool {
        self.seen_level.load(Relaxed) >= level.0
    }

    /// Fails, with an error that asks to try again, unless the formats of `level` may be written.
    pub async fn require_format(&self, level: FormatLevel) -> Result<()> {
        self.has_format(level).await?.then_some(()).ok_or(Error::UpgradeUnfinished)
    }

    /// Raises the store to the newest level, which shuts every older release out for good.
    pub async fn raise_format_level(&self) -> Result<()> {
        if !self.has_format(FormatLevel::NEWEST).await? {
            self.engine().raise_format_level().await?;
            tracing::info!(level = %FormatLevel::NEWEST, "the store's format level has risen");
        }
        Ok(())
    }
}
