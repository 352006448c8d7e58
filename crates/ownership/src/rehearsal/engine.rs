//! A metadata engine that reads another, and keeps its own changes in memory.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use tessera_metadata::engine::{Change, Engine, Entry, Page, Verdict};
use tessera_metadata::{Partition, Result};
use tokio::sync::Mutex;
use tokio::sync::watch::Sender;

pub(super) struct DraftEngine {
    original: Arc<dyn Engine>,
    /// `None` is a deletion.
    changed: Mutex<BTreeMap<(Partition, Bytes), Option<Entry>>>,
    written_bytes: Sender<usize>,
}

impl DraftEngine {
    pub(super) fn new(original: Arc<dyn Engine>, written_bytes: Sender<usize>) -> Self {
        Self { original, changed: Mutex::default(), written_bytes }
    }
}

#[tessera_runtime::boxed]
impl Engine for DraftEngine {
    async fn get_many(&self, partition: Partition, keys: Vec<Bytes>) -> Result<Vec<Option<Entry>>> {
        let originals = self.original.get_many(partition, keys.clone()).await?;
        let changed = self.changed.lock().await;
        let now = |(key, original)| changed.get(&(partition, key)).cloned().unwrap_or(original);
        Ok(keys.into_iter().zip(originals).map(now).collect())
    }

    async fn scan(&self, partition: Partition, range: Range<Bytes>, limit: usize) -> Result<Page> {
        let (mut found, mut start) = (BTreeMap::new(), range.start);
        while found.len() < limit && start < range.end {
            let page =
                self.original.scan(partition, start.clone()..range.end.clone(), limit).await?;
            let end = match page.last().filter(|_| page.len() == limit) {
                Some((last, _)) => [last, &[0][..]].concat().into(),
                None => range.end.clone(),
            };
            found.extend(page);
            let covered = (partition, start)..(partition, end.clone());
            for ((_, key), entry) in self.changed.lock().await.range(covered) {
                match entry {
                    Some(entry) => found.insert(key.clone(), entry.clone()),
                    None => found.remove(key),
                };
            }
            start = end;
        }
        Ok(found.into_iter().take(limit).collect())
    }

    async fn commit(&self, partition: Partition, change: Change) -> Result<Verdict> {
        let keys = Vec::from_iter(change.conditions.iter().map(|(key, _)| key.clone()));
        let originals = match keys.is_empty() {
            true => Vec::new(),
            false => self.original.get_many(partition, keys).await?,
        };
        let mut changed = self.changed.lock().await;
        for ((key, required), original) in change.conditions.iter().zip(&originals) {
            let now = changed.get(&(partition, key.clone())).unwrap_or(original);
            if now.as_ref().map(|entry| entry.version) != *required {
                return Ok(Verdict::Conflict);
            }
        }
        self.written_bytes.send_modify(|bytes| *bytes += change.bytes());
        for (key, value) in change.writes {
            let entry = value.map(|value| Entry { version: change.version, value });
            changed.insert((partition, key), entry);
        }
        Ok(Verdict::Committed)
    }
}

#[cfg(test)]
mod tests {
    use tessera_metadata::{MemoryEngine, Version};

    use super::*;

    async fn write(engine: &dyn Engine, keys: impl IntoIterator<Item = u8>, value: Option<u8>) {
        let writes =
            keys.into_iter().map(|key| (vec![key].into(), value.map(|it| vec![it].into())));
        let change =
            Change { version: Version([1; 16]), conditions: vec![], writes: writes.collect() };
        assert_eq!(engine.commit(Partition(0), change).await.unwrap(), Verdict::Committed);
    }

    async fn scan(engine: &dyn Engine, start: u8, limit: usize) -> Page {
        engine.scan(Partition(0), vec![start].into()..vec![40].into(), limit).await.unwrap()
    }

    #[tokio::test]
    async fn a_draft_reads_like_an_engine_that_was_changed_and_leaves_its_original_alone() {
        let (original, changed) = (Arc::new(MemoryEngine::default()), MemoryEngine::default());
        write(&*original, (0..30).step_by(2), Some(0)).await;
        write(&changed, (0..30).step_by(2), Some(0)).await;
        let before = scan(&*original, 0, usize::MAX).await;
        let draft = DraftEngine::new(original.clone(), Sender::new(0));
        for engine in [&draft as &dyn Engine, &changed] {
            write(engine, (0..50).step_by(3), Some(1)).await;
            write(engine, 5..20, None).await;
        }
        for (start, limit) in (0..40).flat_map(|start| (1..20).map(move |limit| (start, limit))) {
            assert_eq!(scan(&draft, start, limit).await, scan(&changed, start, limit).await);
        }
        assert_eq!(scan(&*original, 0, usize::MAX).await, before);
    }
}
