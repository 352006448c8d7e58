//! Keys that know the type of the record under them.

use std::cmp::Ordering;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::marker::PhantomData;
use std::ops::Range;

use bytes::Bytes;

use crate::{Partition, Record};

/// Where a record of type `R` lives: a partition, then `TABLE/`, then any parts. A key is also the
/// prefix of every key made by adding parts to it.
pub struct Key<R> {
    partition: Partition,
    bytes: Vec<u8>,
    record: PhantomData<fn() -> R>,
}

impl<R: Record> Key<R> {
    /// The key with no parts: the prefix of the whole table in one partition.
    pub fn new(partition: Partition) -> Self {
        debug_assert!(!R::TABLE.contains('/'), "one table must not be the prefix of another");
        Self::from_bytes(partition, [R::TABLE.as_bytes(), b"/"].concat())
    }

    /// Appends a part. Nothing separates parts, so only the last may vary in length unless the
    /// caller ends each with a byte that it cannot contain.
    #[must_use]
    pub fn with(mut self, part: impl AsRef<[u8]>) -> Self {
        self.bytes.extend_from_slice(part.as_ref());
        self
    }

    /// The parts, joined.
    pub fn suffix(&self) -> &[u8] {
        &self.bytes[R::TABLE.len() + 1..]
    }
}

impl<R> Key<R> {
    /// The partition that holds the record.
    pub fn partition(&self) -> Partition {
        self.partition
    }

    pub(crate) fn from_bytes(partition: Partition, bytes: Vec<u8>) -> Self {
        Self { partition, bytes, record: PhantomData }
    }

    pub(crate) fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub(crate) fn to_bytes(&self) -> Bytes {
        Bytes::copy_from_slice(&self.bytes)
    }

    /// The keys that start with this one and sort after `after`.
    pub(crate) fn range(&self, after: Option<&Self>) -> Range<Bytes> {
        let start = after.map(|after| [after.as_bytes(), &[0]].concat()).unwrap_or_default();
        let last = self.bytes.iter().rposition(|&byte| byte != u8::MAX);
        let last = last.expect("a key holds the slash after its table");
        let mut end = self.bytes[..=last].to_vec();
        end[last] += 1;
        Bytes::from(start).max(self.to_bytes())..end.into()
    }
}

// Derived implementations would demand the same traits of `R`.

impl<R> Clone for Key<R> {
    fn clone(&self) -> Self {
        Self::from_bytes(self.partition, self.bytes.clone())
    }
}

impl<R> PartialEq for Key<R> {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl<R> Eq for Key<R> {}

impl<R> PartialOrd for Key<R> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<R> Ord for Key<R> {
    fn cmp(&self, other: &Self) -> Ordering {
        (self.partition, &self.bytes).cmp(&(other.partition, &other.bytes))
    }
}

impl<R> Hash for Key<R> {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        (self.partition, &self.bytes).hash(hasher);
    }
}

impl<R> fmt::Debug for Key<R> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:{}", self.partition.0, self.bytes.escape_ascii())
    }
}
