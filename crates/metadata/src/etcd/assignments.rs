//! A group's *assignment* for a partition: the key that says whether the partition is there (`models/move.pml`).
//!
//! Invariant (fresh): a read counts only if the assignment that was read with it says that the group answers.
//!
//! Invariant (saved): every write to a partition, and every change of an assignment, is conditional on the very
//! assignment that its sender has read. No assignment is ever stored twice, so a request that comes late does nothing.
//!
//! A partition that has never moved has no such key. It lies in the group that it was first dealt to.

use std::ops::Range;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tessera_runtime::random;

use super::group::Group;
use super::wire::{Compare, KeyValue, Relation, RequestOp};
use crate::{Error, Partition, Result, Version};

pub(super) const KEYS: Range<Bytes> =
    Bytes::from_static(b"assignments/")..Bytes::from_static(b"assignments0");

const DIRTY_PREFIX: &str = "dirty/";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Assignment {
    /// `None` stands for a key that is absent.
    pub(super) version: Option<Version>,
    /// How many times the partition is known to have moved.
    pub(super) generation: u64,
    pub(super) state: Phase,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Phase {
    /// The group has none of its records.
    Empty,
    /// The group has a copy that is not in use, and may be incomplete.
    Filling,
    Serving,
    /// It serves while it is copied, and each commit also stores a *dirty list* of the keys that it writes.
    Leaving {
        attempt: Version,
    },
    /// It answers reads, and commits wait. Any of them may put it back to `Leaving`.
    Frozen {
        attempt: Version,
    },
    /// It belongs to the group `to`, where anyone may open the copy whose assignment has the version `copy`.
    Gone {
        to: usize,
        copy: Option<Version>,
    },
    /// Like `Empty`, and for ever: the group is being retired.
    Closed,
}

impl Assignment {
    /// What a partition's first group has, until the partition is first moved.
    pub(super) const FIRST: Self = Self { version: None, generation: 0, state: Phase::Serving };

    /// The assignment for `partition`, given the result of a read that would have `found` its key.
    pub(super) fn among(found: &[KeyValue], group: &Group, partition: Partition) -> Result<Self> {
        let key = key(partition);
        match found.binary_search_by(|it| it.key[..].cmp(&key)) {
            Ok(place) => unseal(&found[place]),
            Err(_) if first_group(partition, group.joined.founders) == group.number() => {
                Ok(Self::FIRST)
            }
            Err(_) => Ok(Self { state: Phase::Empty, ..Self::FIRST }),
        }
    }

    pub(super) fn answers_reads(&self) -> bool {
        self.takes_commits() || matches!(self.state, Phase::Frozen { .. })
    }

    pub(super) fn takes_commits(&self) -> bool {
        matches!(self.state, Phase::Serving | Phase::Leaving { .. })
    }

    /// An assignment to replace this one with.
    pub(super) fn next(self, state: Phase) -> Self {
        Self { version: Some(Version::random()), state, ..self }
    }

    pub(super) fn is_unchanged(&self, partition: Partition) -> Compare {
        let key = key(partition);
        match self.version {
            None => Compare::absent(key),
            Some(_) => Compare::value(key.clone(), Relation::Equal, seal(&key, self)),
        }
    }

    /// Stores the assignment. The dirty lists go with the attempt that they were kept for.
    pub(super) fn put(&self, partition: Partition) -> Vec<RequestOp> {
        let key = key(partition);
        let mut writes = vec![RequestOp::put(key.clone(), seal(&key, self))];
        if matches!(self.state, Phase::Serving | Phase::Gone { .. }) {
            writes.push(RequestOp::delete_range(dirty_lists(partition)));
        }
        writes
    }
}

/// The number of the group that a partition was dealt to, in a store that began with so many.
pub(super) fn first_group(partition: Partition, founders: usize) -> usize {
    usize::from(partition.0) % founders + 1
}

pub(super) fn key(partition: Partition) -> Bytes {
    format!("assignments/{:04x}", partition.0).into()
}

/// The partition whose assignment has this key.
pub(super) fn partition_of(key: &[u8]) -> Option<Partition> {
    let digits = str::from_utf8(key.strip_prefix(&KEYS.start[..])?).ok()?;
    u16::from_str_radix(digits, 16).ok().map(Partition)
}

pub(super) fn dirty_lists(partition: Partition) -> Range<Bytes> {
    let bound = |last| format!("{DIRTY_PREFIX}{:04x}{last}", partition.0).into();
    bound('/')..bound('0')
}

/// A dirty list of these stored keys, under a key that is never used again.
pub(super) fn dirty_list(partition: Partition, written: &[&Bytes]) -> (Bytes, Bytes) {
    let key = Bytes::from(format!("{DIRTY_PREFIX}{:04x}/{:032x}", partition.0, random::<u128>()));
    (key.clone(), seal(&key, &written))
}

fn seal(key: &[u8], value: &impl Serialize) -> Bytes {
    let mut bytes = postcard::to_stdvec(value).expect("assignments and keys serialize");
    bytes.extend(checksum(key, &bytes));
    bytes.into()
}

/// Reads an assignment or a dirty list.
pub(super) fn unseal<T: DeserializeOwned>(found: &KeyValue) -> Result<T> {
    verified(found).and_then(|body| postcard::from_bytes(body).ok()).ok_or_else(|| {
        Error::DamagedStore { cause: format!("{} fails its checksum", found.key.escape_ascii()) }
    })
}

/// Whether this is an assignment or a dirty list that fails its checksum.
pub(super) fn is_damaged(found: &KeyValue) -> bool {
    let is_ours =
        found.key.starts_with(&KEYS.start) || found.key.starts_with(DIRTY_PREFIX.as_bytes());
    is_ours && verified(found).is_none()
}

fn verified(found: &KeyValue) -> Option<&[u8]> {
    let (body, stated) = found.value.split_last_chunk()?;
    (checksum(&found.key, body) == *stated).then_some(body)
}

fn checksum(key: &[u8], body: &[u8]) -> [u8; 4] {
    crc32c::crc32c_append(crc32c::crc32c(key), body).to_le_bytes()
}
