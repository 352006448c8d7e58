//! Decides when the store's [format level](FormatLevel) rises.
//!
//! Raising it is safe at any moment, since that shuts older nodes out. Heartbeats only choose a moment
//! at which nobody misses them, so that a store can be upgraded one node at a time.
//!
//! Invariant (saved, reachable): no node serves a store below [`FormatLevel::OLDEST_SERVED`], so the
//! formats up to that level are written without asking.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::TryStreamExt;
use tessera_jobs::control_partitions;
use tessera_metadata::{FormatLevel, Key, Metadata};
use tessera_runtime::Timestamp;
use tokio::time::{Instant, sleep};

use crate::{Node, Result};

/// An older node that has sent no heartbeat for this long is not waited for.
const GONE_AFTER: Duration = Duration::from_secs(45);

const PAUSE: Duration = Duration::from_secs(2);

/// One node's watch on the nodes of older releases.
pub struct Upgrade {
    metadata: Metadata,
    /// Their latest heartbeats. These are only compared with one another, since clocks may differ.
    heartbeats: Vec<Timestamp>,
    unchanged_since: Instant,
    /// Those whose disk servers it has said that it waits for.
    machines: BTreeSet<String>,
}

#[tessera_runtime::boxed]
impl Upgrade {
    /// Raises the level if the node called `name`, which is starting, has nobody to wait for. It returns
    /// only once this release may serve the store, and until then writes nothing.
    pub async fn begin(metadata: &Metadata, name: &str) -> Result<Self> {
        let (heartbeats, unchanged_since) = (Vec::new(), Instant::now());
        let mut upgrade = Self {
            metadata: metadata.clone(),
            heartbeats,
            unchanged_since,
            machines: BTreeSet::new(),
        };
        while !metadata.has_format(FormatLevel::NEWEST).await? {
            let mut others = Vec::new();
            for partition in control_partitions(metadata) {
                let nodes = metadata.scan_all(Key::new(partition)).map_ok(|(_, it)| it.value);
                others.extend(nodes.try_collect::<Vec<Node>>().await?);
            }
            others.retain(|node| node.name != name && node.format_level < FormatLevel::NEWEST);
            upgrade.observe(&others).await?;
            if metadata.has_format(FormatLevel::OLDEST_SERVED).await? {
                break;
            }
            let names = Vec::from_iter(others.iter().map(|node| &*node.name)).join(", ");
            tracing::warn!(
                "waiting: this node cannot run beside a release before 0.3; stop {names}"
            );
            sleep(PAUSE).await;
        }
        Ok(upgrade)
    }

    /// Raises the level if this list of nodes shows that it is time. Otherwise it makes no request.
    /// It waits for disk servers too, which cannot take a new volume without the metadata store.
    pub async fn observe(&mut self, nodes: &[Node]) -> Result<()> {
        let older = nodes.iter().filter(|node| node.format_level < FormatLevel::NEWEST);
        let heartbeats = Vec::from_iter(older.map(|node| node.seen_at));
        if heartbeats != self.heartbeats {
            self.heartbeats = heartbeats;
            self.restart_wait();
        }
        let is_time = self.heartbeats.is_empty() || self.unchanged_since.elapsed() >= GONE_AFTER;
        if !is_time || self.metadata.has_format(FormatLevel::NEWEST).await? {
            return Ok(());
        }
        let machines = tessera_repair::older_disk_servers(&self.metadata).await?;
        if machines.is_empty() {
            self.metadata.raise_format_level().await?;
        } else if machines != self.machines {
            tracing::warn!(?machines, "the format level waits for these machines' disk servers");
        }
        self.machines = machines;
        Ok(())
    }

    /// Call it when the nodes cannot be listed, since they may be unable to send heartbeats too.
    pub fn restart_wait(&mut self) {
        self.unchanged_since = Instant::now();
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;
    use std::sync::Arc;

    use bytes::Bytes;
    use parking_lot::Mutex;
    use tessera_metadata::engine::{Change, Engine, Entry, Page, Verdict};
    use tessera_metadata::{MemoryEngine, Partition, Result};
    use tokio::time::timeout;

    use super::*;

    struct OldStore(MemoryEngine, Mutex<FormatLevel>);

    #[tessera_runtime::boxed]
    impl Engine for OldStore {
        async fn get_many(&self, of: Partition, keys: Vec<Bytes>) -> Result<Vec<Option<Entry>>> {
            self.0.get_many(of, keys).await
        }

        async fn scan(&self, of: Partition, range: Range<Bytes>, limit: usize) -> Result<Page> {
            self.0.scan(of, range, limit).await
        }

        async fn commit(&self, partition: Partition, change: Change) -> Result<Verdict> {
            self.0.commit(partition, change).await
        }

        async fn format_level(&self) -> Result<FormatLevel> {
            Ok(*self.1.lock())
        }

        async fn raise_format_level(&self) -> Result<()> {
            *self.1.lock() = FormatLevel::NEWEST;
            Ok(())
        }
    }

    /// Starts a node beside one of the store's `level`, which runs for `minutes` and then crashes.
    /// Returns how long the start took, and the level after it.
    async fn start_beside(level: FormatLevel, minutes: u64) -> (Duration, FormatLevel) {
        let metadata = Metadata::new(Arc::new(OldStore(MemoryEngine::default(), level.into())), 1);
        let beat = async |count| {
            let node = Node::starting("old".into(), Vec::new(), None);
            let node = Node { format_level: level, seen_at: Timestamp(count), ..node };
            metadata.put(&Key::new(Partition(0)).with("old"), &node).await.unwrap();
        };
        beat(0).await;
        let old = async {
            for count in 1..=minutes * 12 {
                sleep(Duration::from_secs(5)).await;
                beat(count).await;
            }
        };
        let new = async {
            let began = Instant::now();
            timeout(Duration::from_secs(3600), Upgrade::begin(&metadata, "new"))
                .await
                .unwrap()
                .unwrap();
            (began.elapsed(), metadata.format_level().await.unwrap())
        };
        tokio::join!(old, new).1
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_starts_beside_the_previous_release_and_only_after_any_before_that() {
        assert_eq!(start_beside(FormatLevel::FOUR, 10).await, (Duration::ZERO, FormatLevel::FOUR));
        for level in [FormatLevel::ONE, FormatLevel::TWO, FormatLevel::THREE] {
            let (took, after) = start_beside(level, 10).await;
            let silence = took - Duration::from_secs(600);
            assert!((GONE_AFTER..=GONE_AFTER + 2 * PAUSE).contains(&silence), "{silence:?}");
            assert_eq!(after, FormatLevel::NEWEST);
        }
    }
}
