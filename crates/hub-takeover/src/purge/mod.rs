//! Keeps purged files hidden while the legacy hub still serves them.

pub(crate) mod index;
pub(crate) mod purged_hashes;
pub(crate) mod tombstones;
