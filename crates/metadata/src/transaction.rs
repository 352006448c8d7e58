//! Conditions and writes, gathered to be committed as one.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;

use crate::engine::Change;
use crate::{Error, Key, MAX_BYTES, MAX_OPERATIONS, Partition, Record, Result, Version, record};

/// Writes to one partition that happen together, and only if every condition holds beforehand.
#[derive(Clone, Debug)]
#[must_use = "a transaction does nothing until it is committed"]
pub struct Transaction {
    partition: Partition,
    conditions: Vec<(Bytes, Option<Version>)>,
    writes: BTreeMap<Bytes, Option<Bytes>>,
    bytes: usize,
    is_repeatable: bool,
    /// The tables of the [visible](Record::VISIBLE) records that it writes.
    pub(crate) visible: BTreeSet<&'static str>,
}

impl Transaction {
    /// An empty transaction. Every key given to it must lie in `partition`.
    pub fn new(partition: Partition) -> Self {
        let (conditions, writes, visible) = Default::default();
        Self { partition, conditions, writes, bytes: 0, is_repeatable: true, visible }
    }

    /// Demands that the record have this version, or with `None` that there be no record.
    pub fn require<R: Record>(&mut self, key: &Key<R>, version: Option<Version>) {
        let condition = (self.own(key), version);
        if !self.conditions.contains(&condition) {
            self.bytes += condition.0.len();
            self.conditions.push(condition);
        }
    }

    /// Stores a record. Of several writes to one key, the last counts.
    pub fn put<R: Record>(&mut self, key: &Key<R>, value: &R) {
        self.is_repeatable &= R::REPEATABLE;
        self.visible.extend(R::VISIBLE.then_some(R::TABLE));
        self.write(self.own(key), Some(record::encode(key, value)));
    }

    /// Removes a record, if there is one.
    pub fn delete<R: Record>(&mut self, key: &Key<R>) {
        self.is_repeatable &= R::REPEATABLE;
        self.visible.extend(R::VISIBLE.then_some(R::TABLE));
        self.write(self.own(key), None);
    }

    /// Adds the conditions and writes of another transaction in the same partition.
    pub fn include(&mut self, other: &Self) {
        assert_eq!(other.partition, self.partition, "no transaction spans partitions");
        self.is_repeatable &= other.is_repeatable;
        self.visible.extend(&other.visible);
        for condition in &other.conditions {
            self.bytes += condition.0.len();
            self.conditions.push(condition.clone());
        }
        for (key, value) in &other.writes {
            self.write(key.clone(), value.clone());
        }
    }

    /// The partition that it changes.
    pub fn partition(&self) -> Partition {
        self.partition
    }

    /// The count that [`MAX_OPERATIONS`] limits: of conditions or of writes, whichever is greater.
    pub fn operations(&self) -> usize {
        self.conditions.len().max(self.writes.len())
    }

    /// The size that [`MAX_BYTES`] limits.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Whether it has neither conditions nor writes.
    pub fn is_empty(&self) -> bool {
        self.operations() == 0
    }

    /// Every engine is held to the limits of the strictest, so that none can surprise us later.
    pub(crate) fn check_limits(&self) -> Result<()> {
        let (operations, bytes) = (self.operations(), self.bytes);
        if operations > MAX_OPERATIONS || bytes > MAX_BYTES {
            return Err(Error::TooLarge { operations, bytes });
        }
        Ok(())
    }

    /// Whether every record that it writes is [repeatable](Record::REPEATABLE).
    pub(crate) fn is_repeatable(&self) -> bool {
        self.is_repeatable
    }

    pub(crate) fn attempt(&self, version: Version) -> Change {
        let writes = self.writes.iter().map(|(key, value)| (key.clone(), value.clone())).collect();
        Change { version, conditions: self.conditions.clone(), writes }
    }

    pub(crate) fn keys_put(&self) -> Vec<Bytes> {
        let puts = self.writes.iter().filter(|(_, value)| value.is_some());
        puts.map(|(key, _)| key.clone()).collect()
    }

    /// A put or a deletion in a table whose type is unknown, and which is therefore not repeated.
    pub(crate) fn write_untyped(&mut self, key: Bytes, value: Option<Bytes>) {
        self.is_repeatable = false;
        self.write(key, value);
    }

    fn own<R>(&self, key: &Key<R>) -> Bytes {
        assert_eq!(key.partition(), self.partition, "{key:?} is outside the transaction");
        key.to_bytes()
    }

    fn write(&mut self, key: Bytes, value: Option<Bytes>) {
        let key_bytes = key.len();
        let size = |value: &Option<Bytes>| key_bytes + value.as_ref().map_or(0, Bytes::len);
        self.bytes += size(&value);
        if let Some(replaced) = self.writes.insert(key, value) {
            self.bytes -= size(&replaced);
        }
    }
}
