//! The list of running nodes, which one node makes from the heartbeats and all others read.
//!
//! Its *owner* is the node that published it last. The owner reads the heartbeats every few
//! seconds, and publishes a new edition in each control partition if they amount to another list.
//! Every node glances at the edition once a second, and fetches the list only when that is new.
//!
//! A node takes the list over if it is wrong about that node, or if the owner's heartbeats have
//! stopped. So ownership needs no renewal, and a dead owner keeps no new gateway waiting.
//!
//! The list only spares work. A node that it wrongly has is passed over when it does not answer.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tessera_jobs::{answering_partitions, control_partitions};
use tessera_metadata::{Key, Metadata, Partition, Record, Transaction, Version};
use tessera_runtime::ErrorKind;
use tokio::time::timeout;

use crate::{Error, Node, NodeState, Result, Role};

/// With more nodes than this, only the owner reads all heartbeats.
const SMALL_CLUSTER: usize = 16;

const COPY_PATIENCE: Duration = Duration::from_secs(1);

/// What other nodes need to know of a running one. It seldom changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// Its name, which a restart keeps.
    pub name: String,
    /// What it does.
    pub roles: Vec<Role>,
    /// Where it serves clients, if it is a gateway.
    pub url: Option<String>,
    /// Where clients can reach it directly, if downloads may be steered to it.
    pub direct_url: Option<String>,
    /// One that is not ready may still have something to give from its cache.
    pub is_ready: bool,
    /// The cells and etcd groups that do not answer it, if it takes part in steering.
    pub unreached: Option<Vec<String>>,
    /// The machine whose disks it reads in preference, if downloads may be steered to it.
    #[serde(skip)]
    pub machine: Option<String>,
}

impl Member {
    /// `None` if the node is draining or silent.
    pub(crate) fn of(node: &Node) -> Option<Self> {
        let Node { name, roles, url, direct_url, unreached, machine, state, .. } = node.clone();
        let is_ready = state == NodeState::Live;
        (is_ready || state == NodeState::Unready).then_some(Self {
            name,
            roles,
            url,
            direct_url,
            is_ready,
            unreached,
            machine,
        })
    }
}

/// The nodes that are running.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Members {
    /// In order of name.
    pub(crate) all: Vec<Member>,
    /// Whether most gateways cannot serve all their downloads on time.
    pub are_gateways_overloaded: bool,
}

impl Members {
    /// `nodes` are in order of name.
    pub(crate) fn of(nodes: &[Node]) -> Self {
        let gateways = || nodes.iter().filter(|node| node.is_running_gateway());
        let overloaded = gateways().filter(|gateway| gateway.overloaded).count();
        let all = nodes.iter().filter_map(Member::of).collect();
        Self { all, are_gateways_overloaded: 2 * overloaded > gateways().count() }
    }

    /// The gateways, ready or not.
    pub fn gateways(&self) -> impl Iterator<Item = &Member> {
        self.all.iter().filter(|member| member.roles.contains(&Role::Gateway))
    }

    /// The workers that are ready.
    pub fn workers(&self) -> impl Iterator<Item = &Member> {
        self.all.iter().filter(|member| member.is_ready && member.roles.contains(&Role::Worker))
    }

    /// The node of this name.
    pub fn get(&self, name: &str) -> Option<&Member> {
        self.all.iter().find(|member| member.name == name)
    }

    /// Whether there are so few that each node may read all heartbeats.
    pub fn is_small(&self) -> bool {
        self.all.len() <= SMALL_CLUSTER
    }

    /// The members' machines follow the rest, where a release of level five does not look.
    fn encode(&self) -> Vec<u8> {
        let machines = Vec::from_iter(self.all.iter().map(|it| &it.machine));
        postcard::to_stdvec(&(self, machines)).expect("members serialize")
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let (mut members, rest) = postcard::take_from_bytes::<Self>(bytes).ok()?;
        let machines: Vec<_> = postcard::from_bytes(rest).unwrap_or_default();
        members.all.iter_mut().zip(machines).for_each(|(it, machine)| it.machine = machine);
        Some(members)
    }
}

/// Says which list a partition has. Of two, the greater is the later.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Edition {
    pub(crate) number: u64,
    pub(crate) owner: String,
}

impl Record for Edition {
    const TABLE: &'static str = tessera_metadata::table!("members-edition", Anywhere);
    const REPEATABLE: bool = true;
}

/// [`Members`] in postcard and LZ4. Names and addresses are much alike.
#[derive(Serialize, Deserialize)]
struct StoredMembers(Vec<u8>);

impl Record for StoredMembers {
    const TABLE: &'static str = tessera_metadata::table!("members", Anywhere);
    const REPEATABLE: bool = true;
}

/// One edition of the list.
#[derive(Clone, Default)]
pub(crate) struct Published {
    pub(crate) edition: Edition,
    pub(crate) members: Arc<Members>,
}

#[tessera_runtime::boxed]
impl Published {
    /// The copy that one control partition has, or had a moment ago.
    pub(crate) async fn read(metadata: &Metadata, partition: Partition) -> Result<Self> {
        let keys = (&Key::<Edition>::new(partition), &Key::<StoredMembers>::new(partition));
        let (Some(edition), Some(stored)) = metadata.glance().get_together(keys).await? else {
            return Ok(Self::default());
        };
        let bytes = lz4_flex::block::decompress_size_prepended(&stored.value.0).ok();
        let members = bytes.and_then(|bytes| Members::decode(&bytes));
        let unreadable = || Error::new(ErrorKind::Corrupt, "the list of nodes cannot be read");
        Ok(Self { edition: edition.value, members: Arc::new(members.ok_or_else(unreadable)?) })
    }

    /// Writes it to each control partition that has an earlier one. Returns false if the first of
    /// them already had an edition of this number, so that of several publishers only one goes on.
    pub(crate) async fn write(&self, metadata: &Metadata) -> Result<bool> {
        let stored = StoredMembers(lz4_flex::block::compress_prepend_size(&self.members.encode()));
        let write = async |partition| {
            let key = Key::<Edition>::new(partition);
            let seen = metadata.glance().get(&key).await?;
            if seen.as_ref().is_some_and(|seen| seen.value.number >= self.edition.number) {
                return Ok::<Option<Version>, Error>(None);
            }
            let mut transaction = Transaction::new(partition);
            transaction.require(&key, seen.map(|seen| seen.version));
            transaction.put(&key, &self.edition);
            transaction.put(&Key::new(partition), &stored);
            Ok(metadata.commit(transaction).await?.version())
        };
        let first = answering_partitions(metadata)[0];
        if write(first).await?.is_none() {
            return Ok(false);
        }
        let others = control_partitions(metadata).into_iter().filter(|it| *it != first);
        let _readers_also_visit_the_first =
            timeout(COPY_PATIENCE, join_all(others.map(write))).await;
        Ok(true)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_list_has_machines_and_is_shared_with_a_release_that_knows_none() {
        let members = |machine: Option<&str>| {
            let node = |name: &str| Node::starting(name.into(), vec![Role::Gateway], None);
            Members::of(&[node("a"), Node { machine: machine.map(Into::into), ..node("b") }])
        };
        let (with, without) = (members(Some("m")), members(None));
        assert_eq!(Members::decode(&with.encode()), Some(with.clone()));
        assert_eq!(postcard::from_bytes::<Members>(&with.encode()).unwrap(), without);
        assert_eq!(Members::decode(&postcard::to_stdvec(&with).unwrap()), Some(without));
    }
}
