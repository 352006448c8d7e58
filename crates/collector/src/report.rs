//! What a collection did.

use serde::{Deserialize, Serialize};

/// The counts of one collection. Those of a dry run say what would have happened.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Report {
    /// Whether nothing was changed.
    pub dry_run: bool,
    /// Whether it went on with a run that was interrupted. The counts include that run's.
    pub resumed: bool,
    /// How long it took.
    pub seconds: f64,
    /// The work of its last mark.
    pub mark: MarkCost,
    /// Packs in which chunks were condemned.
    pub condemned_packs: u64,
    /// About how much those chunks take.
    pub condemned_bytes: u64,
    /// Packs that were deleted whole.
    pub swept_packs: u64,
    /// Packs that were rewritten without their dead chunks.
    pub compacted_packs: u64,
    /// The size of their new objects.
    pub rewritten_bytes: u64,
    /// Objects that no record named, and that were put in the trash.
    pub strays: u64,
    /// The size of the objects that were deleted.
    pub deleted_bytes: u64,
    /// The space that came back: what was deleted, less what was rewritten or is kept as versions.
    pub freed_bytes: u64,
    /// The size of the deleted objects that buckets with versioning keep as old versions.
    pub versioned_bytes: u64,
    /// The size of the objects that are left in the trash.
    pub trash_bytes: u64,
    /// The cells that kept failing, and in which garbage was left.
    pub skipped_cells: Vec<u16>,
    /// Garbage that was left because of the deletion cap.
    pub held_back_bytes: u64,
    /// Uploads that had been idle for too long.
    pub ended_uploads: u64,
    /// Uploads that have not, and so keep what they sent or were offered.
    pub open_uploads: u64,
    /// Deleted repositories whose records were removed.
    pub cleared_repositories: u64,
    /// Hints that named only files that have gone.
    pub dropped_hints: u64,
    /// Stretches of partitions in which other workers did a step. Those of the mark are counted there.
    pub helped_stretches: u64,
}

impl Report {
    /// Adds what a helper has counted.
    pub(crate) fn add_counts(&mut self, other: &Self) {
        self.condemned_packs += other.condemned_packs;
        self.condemned_bytes += other.condemned_bytes;
        self.swept_packs += other.swept_packs;
        self.compacted_packs += other.compacted_packs;
        self.rewritten_bytes += other.rewritten_bytes;
        self.strays += other.strays;
        self.deleted_bytes += other.deleted_bytes;
        self.versioned_bytes += other.versioned_bytes;
        self.trash_bytes += other.trash_bytes;
        self.held_back_bytes += other.held_back_bytes;
        self.ended_uploads += other.ended_uploads;
        self.open_uploads += other.open_uploads;
        self.cleared_repositories += other.cleared_repositories;
        self.dropped_hints += other.dropped_hints;
        self.helped_stretches += other.helped_stretches;
    }
}

/// The work of one mark, by all the workers whose marks were used.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MarkCost {
    /// Pins and roots.
    pub references: u64,
    /// Manifests that had to be fetched, because they were too long to lie in their roots.
    pub manifests: u64,
    /// The size of those.
    pub manifest_bytes: u64,
    /// The runs of chunks in all manifests.
    pub runs: u64,
    /// How often marks were moved from memory to the object store.
    pub spills: u64,
    /// Stretches of partitions that other workers marked.
    pub helped_stretches: u64,
    /// How long it took.
    pub seconds: f64,
}

impl std::ops::AddAssign for MarkCost {
    fn add_assign(&mut self, other: Self) {
        self.references += other.references;
        self.manifests += other.manifests;
        self.manifest_bytes += other.manifest_bytes;
        self.runs += other.runs;
        self.spills += other.spills;
        self.helped_stretches += other.helped_stretches;
    }
}
