//! Which groups of the engine answer this process, as its own calls have shown.
//!
//! A group is a set of partitions that fail together. An embedded store is one group.

use std::time::Duration;

use crate::{Metadata, Partition};

/// A group is silent once a call has waited this long, and none has been answered since.
const SILENT_AFTER: Duration = Duration::from_millis(1500);

impl Metadata {
    /// How many groups have held a partition. Each that is active holds the partition of its own place,
    /// counted from 0.
    pub fn groups(&self) -> usize {
        self.engine().group_silences().len().min(self.partitions().len())
    }

    /// The number, counted from 1, of the group in which this process last saw a partition.
    pub fn group_of(&self, partition: Partition) -> usize {
        self.engine().group_of(partition)
    }

    /// The first partition of each group that is silent. It makes no request, so a group stays
    /// silent until it is called again.
    pub fn silent_groups(&self) -> Vec<Partition> {
        let groups = self.partitions().zip(self.engine().group_silences());
        groups.filter(|(_, silence)| *silence >= SILENT_AFTER).map(|(first, _)| first).collect()
    }
}
