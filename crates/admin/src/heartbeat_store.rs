//! Where heartbeats are kept, and reading all of them.
//!
//! They are spread over the control partitions by name. A node whose own does not answer uses
//! another meanwhile.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use tessera_jobs::{answering_partitions, control_partitions};
use tessera_metadata::{Key, Metadata, Partition, Versioned};
use tessera_runtime::ErrorKind;
use tokio::time::timeout;

use crate::{Admin, Error, Node, Result};

const FORGOTTEN_AFTER: Duration = Duration::from_secs(3600);
const PATIENCE: Duration = Duration::from_secs(3);

/// The heartbeats of the partitions that answered.
pub(crate) struct Heartbeats {
    /// Each node's latest, in order of name.
    pub(crate) nodes: Vec<Node>,
    unread: Vec<Partition>,
}

impl Heartbeats {
    pub(crate) fn is_complete(&self) -> bool {
        self.unread.is_empty()
    }

    /// Whether this node may be missing only because its partition was not read.
    pub(crate) fn may_lack(&self, metadata: &Metadata, name: &str) -> bool {
        self.unread.contains(&choose(&control_partitions(metadata), name))
            && self.nodes.iter().all(|node| node.name != name)
    }
}

/// Where the node called `name` writes its heartbeats now.
pub(crate) fn heartbeat_key(metadata: &Metadata, name: &str) -> Key<Node> {
    let (home, answering) =
        (choose(&control_partitions(metadata), name), answering_partitions(metadata));
    Key::new(if answering.contains(&home) { home } else { choose(&answering, name) }).with(name)
}

fn choose(partitions: &[Partition], name: &str) -> Partition {
    let hash = tessera_chunking::Hash::of_chunk(name.as_bytes()).last_word();
    partitions[hash as usize % partitions.len()]
}

#[tessera_runtime::boxed]
impl Admin {
    /// Every node that has been heard from lately, by name.
    pub async fn nodes(&self) -> Result<Vec<Node>> {
        let metadata = self.store.metadata();
        let read = async |partition| metadata.scan(&Key::new(partition), None, usize::MAX).await;
        let (mut nodes, this) = (self.survey_with(read).await?.nodes, self.this_node().judged());
        nodes.retain(|node| node.name != this.name);
        nodes.insert(nodes.partition_point(|node| node.name < this.name), this);
        Ok(nodes)
    }

    /// The stored heartbeats, as they were a moment ago.
    pub(crate) async fn survey(&self) -> Result<Heartbeats> {
        let glance = self.store.metadata().glance();
        let read = async |partition| glance.scan(&Key::new(partition), None, usize::MAX).await;
        self.survey_with(read).await
    }

    pub(crate) async fn heartbeat_of(&self, name: &str) -> Result<Option<Versioned<Node>>> {
        let metadata = self.store.metadata();
        Ok(metadata.glance().get(&heartbeat_key(metadata, name)).await?)
    }

    async fn survey_with<F>(&self, read: impl Fn(Partition) -> F) -> Result<Heartbeats>
    where
        F: Future<Output = tessera_metadata::Result<Vec<(Key<Node>, Versioned<Node>)>>>,
    {
        let metadata = self.store.metadata();
        let partitions = answering_partitions(metadata);
        let pages = join_all(partitions.iter().map(|it| timeout(PATIENCE, read(*it)))).await;
        let (mut unread, mut latest) = (control_partitions(metadata), BTreeMap::<_, Node>::new());
        let mut failure = Error::new(ErrorKind::Retry, "the metadata store does not answer");
        for (partition, page) in partitions.into_iter().zip(pages) {
            let Ok(Ok(page)) = page.map(|page| page.map_err(|error| failure = error.into())) else {
                continue;
            };
            unread.retain(|other| *other != partition);
            for (key, Versioned { value: node, version }) in page {
                if node.seen_at.age() > FORGOTTEN_AFTER {
                    let _ = metadata.delete_if(&key, version).await?;
                } else if latest.get(&node.name).is_none_or(|other| other.seen_at < node.seen_at) {
                    latest.insert(node.name.clone(), node);
                }
            }
        }
        if unread == control_partitions(metadata) {
            return Err(failure);
        }
        Ok(Heartbeats { nodes: latest.into_values().map(Node::judged).collect(), unread })
    }
}
