//! The engine for tests and simulations, and the shortest statement of what an engine does.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use parking_lot::Mutex;

use crate::engine::{Change, Engine, Entry, Verdict};
use crate::{Partition, Result};

/// A map behind a lock. Its calls never wait and never fail.
#[derive(Debug, Default)]
pub struct MemoryEngine {
    entries: Mutex<BTreeMap<(Partition, Bytes), Entry>>,
}

#[tessera_runtime::boxed]
impl Engine for MemoryEngine {
    async fn get_many(&self, partition: Partition, keys: Vec<Bytes>) -> Result<Vec<Option<Entry>>> {
        let entries = self.entries.lock();
        Ok(keys.into_iter().map(|key| entries.get(&(partition, key)).cloned()).collect())
    }

    async fn scan(
        &self,
        partition: Partition,
        range: Range<Bytes>,
        limit: usize,
    ) -> Result<Vec<(Bytes, Entry)>> {
        let entries = self.entries.lock();
        let found = entries.range((partition, range.start)..(partition, range.end)).take(limit);
        Ok(found.map(|((_, key), entry)| (key.clone(), entry.clone())).collect())
    }

    async fn commit(&self, partition: Partition, change: Change) -> Result<Verdict> {
        let mut entries = self.entries.lock();
        for (key, required) in change.conditions {
            if entries.get(&(partition, key)).map(|entry| entry.version) != required {
                return Ok(Verdict::Conflict);
            }
        }
        let version = change.version;
        for (key, value) in change.writes {
            match value {
                Some(value) => entries.insert((partition, key), Entry { version, value }),
                None => entries.remove(&(partition, key)),
            };
        }
        Ok(Verdict::Committed)
    }
}
