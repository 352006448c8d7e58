//! Decides when the store's [format level](FormatLevel) rises.
//!
//! Raising it is safe at any moment, since that shuts older nodes out. Heartbeats only choose a moment
//! at which nobody misses them, so that a store can be upgraded one node at a time.

use std::time::Duration;

use futures::{TryStreamExt, future};
use tessera_jobs::control_partitions;
use tessera_metadata::{FormatLevel, Key, Metadata};
use tessera_objects::Objects;
use tessera_runtime::{Timestamp, fault};
use tokio::time::Instant;

use crate::{Node, Result};

/// An older node that has sent no heartbeat for this long is not waited for.
const GONE_AFTER: Duration = Duration::from_secs(45);

/// What the heartbeats of version 0.1 read as. Its nodes can widen a token, so none is waited for.
const FIRST_RELEASE: FormatLevel = FormatLevel(0);

/// One node's watch on the nodes of older releases.
pub struct Upgrade {
    metadata: Metadata,
    /// Their latest heartbeats. These are only compared with one another, since clocks may differ.
    heartbeats: Vec<Timestamp>,
    unchanged_since: Instant,
}

#[tessera_runtime::boxed]
impl Upgrade {
    /// Raises the level if the node called `name`, which is starting, has nobody to wait for.
    pub async fn begin(metadata: &Metadata, objects: &Objects, name: &str) -> Result<Self> {
        let (heartbeats, unchanged_since) = (Vec::new(), Instant::now());
        let mut upgrade = Self { metadata: metadata.clone(), heartbeats, unchanged_since };
        let mut others = Vec::new();
        if !metadata.has_format(FormatLevel::NEWEST).await? {
            for partition in control_partitions(metadata) {
                let nodes = metadata.scan_all(Key::new(partition)).map_ok(|(_, it)| it.value);
                others.extend(nodes.try_collect::<Vec<Node>>().await?);
            }
            others.retain(|node: &Node| node.name != name);
        }
        upgrade.observe(&others).await?;
        if !metadata.has_format(FormatLevel::TWO).await? {
            // That version asks every cell as it starts, so one is enough.
            let bar = async |cell| {
                objects.cell_bucket(cell)?.bar_first_release(objects.owner().epoch).await
            };
            future::select_ok(objects.places().cells().map(|cell| Box::pin(bar(cell)))).await?;
        }
        Ok(upgrade)
    }

    /// Raises the level if this list of nodes shows that it is time. Otherwise it makes no request.
    pub async fn observe(&mut self, nodes: &[Node]) -> Result<()> {
        let older = || nodes.iter().filter(|node| node.format_level < FormatLevel::NEWEST);
        let heartbeats = Vec::from_iter(older().map(|node| node.seen_at));
        if heartbeats != self.heartbeats {
            self.heartbeats = heartbeats;
            self.restart_wait();
        }
        let is_time = self.heartbeats.is_empty()
            || self.unchanged_since.elapsed() >= GONE_AFTER
            || older().any(|node| node.format_level == FIRST_RELEASE);
        if is_time && !fault::planted("FORMAT_LEVEL_STAYS") {
            self.metadata.raise_format_level().await?;
        }
        Ok(())
    }

    /// Call it when the nodes cannot be listed, since they may be unable to send heartbeats too.
    pub fn restart_wait(&mut self) {
        self.unchanged_since = Instant::now();
    }
}
