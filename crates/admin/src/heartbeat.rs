//! Heartbeats, by which any node can list the others.
//!
//! Operators read them, and the [list of nodes](crate::membership) is made from them. Nothing waits on one.
//!
//! A node takes its name's record when it starts, since the last writer is usually the same node before a
//! restart. If it later finds there the heartbeat of a node that started before it, two running nodes have
//! one name. The later one is not ready until those heartbeats stop.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::info::Info;
use prometheus_client::registry::Registry;
use serde::{Deserialize, Deserializer, Serialize};
use tessera_metadata::{FormatLevel, Key, Record, Version};
use tessera_runtime::Timestamp;
use tokio::time::{Instant, MissedTickBehavior, sleep, timeout};

use crate::heartbeat_store::heartbeat_key;
use crate::{Admin, Result, Sample};

const HEARTBEAT: Duration = Duration::from_secs(5);
/// How often a node looks whether it must tell the others of a change before its next heartbeat.
const LOOK: Duration = Duration::from_millis(100);
const SILENT_AFTER: Duration = Duration::from_secs(20);

/// What a node does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// It serves clients.
    Gateway,
    /// It migrates, collects and scrubs.
    Worker,
}

/// How a node is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    /// It is at work.
    Live,
    /// It has been told to stop, and is finishing its requests.
    Draining,
    /// It has missed several heartbeats.
    Silent,
    /// It runs, but says that clients should not be sent to it. This
    /// follows from [`Node::objection`] and is never stored.
    Unready,
}

/// A node, as of its last heartbeat.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Node {
    /// Its name, which a restart keeps.
    pub name: String,
    /// The release that it runs.
    pub version: String,
    /// What it does.
    pub roles: Vec<Role>,
    /// Where it serves clients, if it is a gateway.
    pub url: Option<String>,
    /// How it is doing.
    pub state: NodeState,
    /// When it started.
    pub started_at: Timestamp,
    /// When it last said so.
    pub seen_at: Timestamp,
    /// What its clients did just before that.
    pub traffic: Sample,
    /// Where clients can reach it directly, if downloads may be steered to it.
    pub direct_url: Option<String>,
    /// Whether it cannot serve all downloads on time, and holds some.
    #[serde(default)]
    pub overloaded: bool,
    /// Why clients should not be sent to it, if they should not.
    #[serde(default, deserialize_with = "or_default")]
    pub objection: Option<String>,
    /// The cells and etcd groups that do not answer it, if it takes part in steering.
    #[serde(default, deserialize_with = "or_default")]
    pub unreached: Option<Vec<String>>,
    /// The highest format level that it knows.
    #[serde(default, deserialize_with = "or_default")]
    pub format_level: FormatLevel,
    /// Whether it has a key for the store's own disks.
    #[serde(default, deserialize_with = "or_default")]
    pub has_disk_key: bool,
    /// The machine whose disks it reads in preference, if downloads may be steered to it.
    #[serde(default, deserialize_with = "or_default")]
    pub machine: Option<String>,
    /// Tells its key for the disks from others.
    #[serde(default, deserialize_with = "or_default")]
    pub disk_key_id: Option<u32>,
}

/// Reads a field that a heartbeat may end before.
fn or_default<'de, D: Deserializer<'de>, T: Default + Deserialize<'de>>(
    field: D,
) -> Result<T, D::Error> {
    Ok(T::deserialize(field).unwrap_or_default())
}

impl Record for Node {
    const TABLE: &'static str = tessera_metadata::table!("presence", Anywhere);
    const REPEATABLE: bool = true;
}

impl Node {
    /// A node that is starting now.
    pub fn starting(name: String, roles: Vec<Role>, url: Option<String>) -> Self {
        let (version, now) = (env!("CARGO_PKG_VERSION").to_owned(), Timestamp::now());
        let (state, traffic) = (NodeState::Live, Sample::default());
        Self {
            name,
            version,
            roles,
            url,
            state,
            started_at: now,
            seen_at: now,
            traffic,
            direct_url: None,
            overloaded: false,
            objection: None,
            unreached: None,
            format_level: FormatLevel::NEWEST,
            has_disk_key: false,
            machine: None,
            disk_key_id: None,
        }
    }

    /// The same node, in the state that its heartbeat amounts to.
    pub(crate) fn judged(self) -> Self {
        let state = if self.seen_at.age() > SILENT_AFTER { NodeState::Silent } else { self.state };
        Self { state, ..self }.with_readiness()
    }

    /// The same node, which is unready if it is live and objects.
    fn with_readiness(self) -> Self {
        let is_unready = self.state == NodeState::Live && self.objection.is_some();
        Self { state: if is_unready { NodeState::Unready } else { self.state }, ..self }
    }

    /// Says so if it is unready.
    pub fn problem(&self) -> Option<String> {
        let reason = self.objection.as_ref().filter(|_| self.state == NodeState::Unready)?;
        Some(format!("{} is not ready: {reason}", self.name))
    }

    /// Whether it is at work in this role.
    pub fn is_live(&self, role: Role) -> bool {
        self.state == NodeState::Live && self.roles.contains(&role)
    }

    /// Whether it is a gateway that runs. One that is not ready may still have something to give
    /// from its cache.
    pub fn is_running_gateway(&self) -> bool {
        matches!(self.state, NodeState::Live | NodeState::Unready)
            && self.roles.contains(&Role::Gateway)
    }

    /// Orders the nodes that have one name. Any order would do, if they all agree on it.
    fn seniority(&self) -> (Timestamp, Option<&str>) {
        (self.started_at, self.url.as_deref())
    }
}

/// Keeps this node's own heartbeat record.
pub(crate) struct Presence {
    node: Mutex<Node>,
    /// The version of this name's record when it was last read, and since when it has had it.
    last_read: Mutex<Option<(Option<Version>, Instant)>>,
    /// The last heartbeat that this node stored, unless the record has been found changed since.
    stored: Mutex<Option<Stored>>,
    name_is_taken: AtomicBool,
    unready: Gauge,
}

#[derive(Clone)]
struct Stored {
    key: Key<Node>,
    version: Version,
    node: Node,
}

impl Presence {
    pub(crate) fn new(node: Node, registry: &mut Registry) -> Self {
        let labels = vec![("name", node.name.clone()), ("version", node.version.clone())];
        registry.register("node", "This node's name and release", Info::new(labels));
        let unready = Gauge::default();
        let help = "1 if this node says that clients should not be sent to it, and is not draining";
        registry.register("node_unready", help, unready.clone());
        let (last_read, stored, name_is_taken) = Default::default();
        Self { node: Mutex::new(node), last_read, stored, name_is_taken, unready }
    }
}

#[tessera_runtime::boxed]
impl Admin {
    /// Sends heartbeats, and keeps the history of traffic, until it is dropped.
    pub async fn beat(self) {
        let mut ticks = tokio::time::interval(HEARTBEAT);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut before, mut since) = (Sample::default(), Instant::now() - HEARTBEAT);
        let mut announced = self.state();
        loop {
            tokio::select! {
                _ = ticks.tick() => {}
                () = self.until_no_longer(announced) => {}
            }
            announced = self.state();
            let (read_bytes, missed_bytes) = (self.store.read_bytes(), self.store.missed_bytes());
            let totals = Sample { read_bytes, missed_bytes, ..self.0.traffic.take_sample() };
            self.0.presence.node.lock().traffic = Sample {
                seconds: std::mem::replace(&mut since, Instant::now()).elapsed().as_secs_f64(),
                sent_bytes: totals.sent_bytes - before.sent_bytes,
                received_bytes: totals.received_bytes - before.received_bytes,
                read_bytes: totals.read_bytes - before.read_bytes,
                missed_bytes: totals.missed_bytes - before.missed_bytes,
                ..totals.clone()
            };
            before = totals;
            match timeout(HEARTBEAT, async {
                self.announce().await.and(self.extend_history().await)
            })
            .await
            {
                Ok(Ok(())) => {}
                Ok(Err(error)) => tracing::warn!(%error, "a heartbeat failed"),
                Err(_) => tracing::warn!("a heartbeat timed out"),
            }
        }
    }

    fn state(&self) -> NodeState {
        self.this_node().judged().state
    }

    async fn until_no_longer(&self, state: NodeState) {
        while self.state() == state {
            sleep(LOOK).await;
        }
    }

    pub(crate) fn update_readiness_gauge(&self) {
        self.0.presence.unready.set((self.state() == NodeState::Unready).into());
    }

    /// Says in the next heartbeats whether this gateway is overloaded.
    pub fn set_overloaded(&self, is_overloaded: bool) {
        self.0.presence.node.lock().overloaded = is_overloaded;
    }

    /// Says in the next heartbeats which cells and etcd groups do not answer this gateway, if it steers.
    pub fn set_unreached(&self, parts: Option<Vec<String>>) {
        self.0.presence.node.lock().unreached = parts;
    }

    /// Fails the readiness probe from now on.
    pub fn start_draining(&self) {
        self.0.presence.node.lock().state = NodeState::Draining;
    }

    pub(crate) fn is_draining(&self) -> bool {
        self.0.presence.node.lock().state == NodeState::Draining
    }

    /// Takes this node off the list. If that fails, it shows as silent for an hour.
    pub async fn leave(&self) {
        let Some(Stored { key, .. }) = self.0.presence.stored.lock().take() else { return };
        let leave = async {
            self.store.metadata().delete(&key).await?;
            self.publish_departure().await
        };
        let _ = timeout(Duration::from_secs(1), leave).await;
    }

    pub(crate) fn name(&self) -> String {
        self.0.presence.node.lock().name.clone()
    }

    /// This node as the others can see it.
    pub(crate) fn stored_heartbeat(&self) -> Option<Node> {
        self.0.presence.stored.lock().as_ref().map(|stored| stored.node.clone().judged())
    }

    pub(crate) fn this_node(&self) -> Node {
        let objection = self.objection();
        Node { seen_at: Timestamp::now(), objection, ..self.0.presence.node.lock().clone() }
    }

    /// Says so if another running node has this one's name.
    pub(crate) fn name_problem(&self) -> Option<String> {
        self.0.presence.name_is_taken.load(Ordering::Relaxed).then(|| {
            let name = self.0.presence.node.lock().name.clone();
            format!("another running node is called {name:?}; give this one its own `name`")
        })
    }

    async fn announce(&self) -> Result<()> {
        let (node, metadata, presence) =
            (self.this_node(), self.store.metadata(), &self.0.presence);
        let (key, last) = (heartbeat_key(metadata, &node.name), presence.stored.lock().clone());
        let mut written = None;
        if let Some(last) = last.as_ref().filter(|last| last.key == key) {
            written = metadata.put_if(&key, Some(last.version), &node).await?.version();
        }
        if written.is_none() {
            written = self.take_record(&key, &node).await?;
        }
        *presence.stored.lock() = written.map(|version| Stored { key: key.clone(), version, node });
        self.0.following.heartbeats.notify_one();
        // One that is left in a silent group is hidden by the later ones, until it is forgotten.
        if let Some(moved) = last.filter(|last| last.key != key)
            && !metadata.silent_groups().contains(&moved.key.partition())
        {
            let _ = metadata.delete_if(&moved.key, moved.version).await?;
        }
        Ok(())
    }

    /// Writes the heartbeat over whatever is there, unless that is a senior node's.
    async fn take_record(&self, key: &Key<Node>, node: &Node) -> Result<Option<Version>> {
        let (metadata, presence) = (self.store.metadata(), &self.0.presence);
        let found = metadata.get(key).await?;
        let version = found.as_ref().map(|found| found.version);
        let last_read = *presence.last_read.lock();
        let since = last_read.filter(|(last, _)| *last == version).map(|(_, since)| since);
        let since = since.unwrap_or_else(Instant::now);
        let is_taken = last_read.is_some()
            && since.elapsed() < SILENT_AFTER
            && found.is_some_and(|found| {
                found.value.state == NodeState::Live && found.value.seniority() < node.seniority()
            });
        presence.name_is_taken.store(is_taken, Ordering::Relaxed);
        let written = match is_taken {
            true => None,
            false => metadata.put_if(key, version, node).await?.version(),
        };
        if is_taken || written.is_some() {
            *presence.last_read.lock() = Some((version, since));
        }
        Ok(written)
    }
}
