//! Which partition a name or a hash belongs to. This mapping is part of the stored format.

use std::sync::Arc;

use crate::Partition;
use crate::unmoved_names::UnmovedNames;

#[derive(Clone)]
pub(crate) struct Partitioning {
    pub(crate) count: u16,
    /// `None` unless the store has been [split](crate::backup::split).
    pub(crate) unmoved: Option<Arc<UnmovedNames>>,
}

impl Partitioning {
    pub(crate) fn of(&self, bytes: &[u8]) -> Partition {
        self.unmoved.as_ref().and_then(|names| names.get(bytes)).unwrap_or_else(|| {
            // A checksum is linear, so similar names need the multiplication to part them.
            let mixed = crc32fast::hash(bytes).wrapping_mul(0x9e37_79b1);
            Partition(((u64::from(mixed) * u64::from(self.count)) >> 32) as u16)
        })
    }
}
