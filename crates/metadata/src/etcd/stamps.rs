//! Keys that show whether two members have applied the same commits to a partition.
//!
//! Equal records do not show that. A record is absent both before it is put and after it is deleted. So
//! from format level 2, each batch of commits puts the *stamp* of every partition that it writes, and
//! counts itself in [`STAMPED_KEY`]. Any other write makes a revision that is not counted there.
//!
//! Invariant (fresh): two members with equal stamps for a partition, and equally many revisions without
//! stamps, have applied the same writes to it.

use std::collections::BTreeSet;

use bytes::Bytes;
use tessera_runtime::random;

use super::answer::STAMPED_KEY;
use super::wire::RequestOp;
use crate::Partition;

/// The puts that go with a batch which writes to these partitions.
pub(super) fn put(partitions: &BTreeSet<Partition>) -> Vec<RequestOp> {
    let value = Bytes::copy_from_slice(&random::<u64>().to_be_bytes());
    let stamps = partitions.iter().map(|partition| RequestOp::put(key(*partition), value.clone()));
    stamps.chain([count()]).collect()
}

/// The put that counts a revision as stamped. A frequent write to no partition needs it too, or every
/// read would wait until both members of its pair had that write.
pub(super) fn count() -> RequestOp {
    RequestOp::put(STAMPED_KEY, Bytes::new())
}

pub(super) fn read(partition: Partition) -> RequestOp {
    RequestOp::get(key(partition))
}

/// The count of all stamped batches, which serves as the stamp of every key in the group.
pub(super) fn read_of_group() -> RequestOp {
    RequestOp::get(STAMPED_KEY)
}

/// The partition whose stamp has this key.
pub(super) fn partition_of(key: &[u8]) -> Option<Partition> {
    let digits = str::from_utf8(key.strip_prefix(b"changed/")?).ok()?;
    u16::from_str_radix(digits, 16).ok().map(Partition)
}

fn key(partition: Partition) -> Bytes {
    format!("changed/{:04x}", partition.0).into()
}
