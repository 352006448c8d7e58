//! Which daemon runs where, and on which ports.
//!
//! A plan is a function of the lists of machines alone. So each of a thousand machines can work
//! out the same plan by itself, and one machine is just the case where every list names loopback.

use std::collections::BTreeMap;
use std::net::{SocketAddr, ToSocketAddrs};
use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::ports::{BLOCK_PORTS, free_block};

/// On machines of their own, a node listens on 8080 and 8081, and all else follows.
const FIRST_PORT: u16 = 8080;

/// Ceph's storage daemons pick their own ports, from the rest of the block.
const DEALT_PORTS: u16 = 200;

/// How many of each daemon to run on one machine.
#[derive(Clone, Copy, Debug)]
pub struct Shape {
    /// Tessera nodes, each a gateway and a worker.
    pub nodes: usize,
    /// More nodes, which are only workers.
    pub workers: usize,
    /// Groups of three etcd members.
    pub etcd_groups: usize,
    /// Independent Ceph clusters.
    pub cells: usize,
    /// Monitors in each cell.
    pub monitors: usize,
    /// Storage daemons in each cell.
    pub osds: usize,
    /// Tessera's own disk servers, each with one disk. Together they are the last cell.
    pub disks: usize,
}

/// Where a cluster keeps its objects.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum Objects {
    /// In Ceph, through its S3 gateways.
    #[default]
    Ceph,
    /// On Tessera's own disk servers.
    Disks,
}

impl Shape {
    /// The same with its objects there. Four disk servers can lose any one, and heal.
    pub fn on(self, objects: Objects) -> Self {
        match objects {
            Objects::Ceph => self,
            Objects::Disks => Self { cells: 0, disks: 4, ..self },
        }
    }
}

impl Default for Shape {
    /// The least that can lose any one disk and heal, with more than one etcd group to route to.
    fn default() -> Self {
        Self { nodes: 3, workers: 0, etcd_groups: 2, cells: 1, monitors: 3, osds: 4, disks: 0 }
    }
}

/// The machines that run each kind of daemon, by name or address. One may be in several lists.
#[derive(Clone, Debug, Default)]
pub struct Machines {
    /// Nodes that are both gateways and workers.
    pub nodes: Vec<String>,
    /// Nodes that are only gateways.
    pub gateways: Vec<String>,
    /// Nodes that are only workers.
    pub workers: Vec<String>,
    /// etcd members. Each three in a row are a group.
    pub etcd: Vec<String>,
    /// Ceph monitors, dealt to the cells in turn.
    pub monitors: Vec<String>,
    /// Ceph storage daemons, dealt to the cells in turn.
    pub osds: Vec<String>,
    /// Independent Ceph clusters.
    pub cells: usize,
    /// Tessera's own disk servers.
    pub disks: Vec<String>,
}

/// What is not a matter of layout.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Options {
    /// The legacy hub that the nodes stand in front of.
    pub legacy: Option<String>,
    /// Partitions of the metadata store.
    pub partitions: u16,
    /// The size of each storage daemon's sparse file.
    pub osd_gib: u64,
    /// How long Ceph waits for a silent storage daemon.
    pub osd_grace_seconds: u64,
    /// Whether nodes reach both engines over TLS. For one machine only.
    pub tls: bool,
    /// Whether pack records and hints lie several to a key, as in a store of full size.
    pub bucketed: bool,
    /// Whether each cell keeps objects as four parts and two of parity, on six storage daemons or
    /// more, and not as three replicas.
    #[serde(default)]
    pub erasure_coded: bool,
    /// More lines for `ceph.conf`.
    pub ceph_settings: String,
    /// More flags for etcd.
    pub etcd_flags: Vec<String>,
    /// Variables for the nodes and guards, kept so that a restart has them too.
    pub environment: BTreeMap<String, String>,
    /// So many of the nodes, from the first on, are front gateways.
    #[serde(default)]
    pub fronts: usize,
    /// Whether gateways are workers too.
    #[serde(default)]
    pub all_nodes_work: bool,
    /// A node has an S3 gateway beside it for so many of the cells, and uses other nodes' for the
    /// rest. Without a number, it has one for each cell.
    #[serde(default)]
    pub s3_gateways_per_node: Option<usize>,
    /// Where the first nodes speak S3 themselves.
    #[serde(default)]
    pub s3_addresses: Vec<String>,
    /// So many of the etcd groups, from the last, are left out of the nodes' settings.
    #[serde(default)]
    pub spare_etcd_groups: usize,
    /// The zone of each machine that has one. Disk servers are told theirs.
    #[serde(default)]
    pub zones: BTreeMap<String, String>,
    /// On one machine, whether each node counts as the machine of the disk server with its number.
    #[serde(default)]
    pub pairs_nodes_with_disks: bool,
    /// The disk servers that are reached through another address than their own, by name.
    #[serde(default)]
    pub advertised: BTreeMap<String, SocketAddr>,
    /// Added to each trip to etcd by a node or a disk server. For a temporary cluster only.
    #[serde(skip)]
    pub etcd_delay: Duration,
}

impl Default for Options {
    fn default() -> Self {
        let environment = BTreeMap::new();
        Self {
            legacy: None,
            fronts: 0,
            all_nodes_work: false,
            s3_gateways_per_node: None,
            s3_addresses: Vec::new(),
            spare_etcd_groups: 0,
            zones: BTreeMap::new(),
            pairs_nodes_with_disks: false,
            advertised: BTreeMap::new(),
            etcd_delay: Duration::ZERO,
            partitions: 64,
            osd_gib: 16,
            osd_grace_seconds: 3,
            tls: false,
            bucketed: false,
            erasure_coded: false,
            ceph_settings: String::new(),
            etcd_flags: Vec::new(),
            environment,
        }
    }
}

impl Options {
    /// Whether node `number` has an S3 gateway of this cell beside it. The cells take turns.
    pub(super) fn has_s3_gateway(&self, number: usize, cell: usize, cells: usize) -> bool {
        self.s3_gateways_per_node.is_none_or(|most| (number + cell) % cells < most)
    }
}

/// A whole cluster, on paper.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Plan {
    /// What is not a matter of layout.
    pub options: Options,
    /// Keeps the daemons of two clusters from taking each other for peers.
    pub(super) id: u32,
    pub(super) daemons: Vec<Daemon>,
    pub(super) cells: usize,
    pub(super) osd_ports: Range<u16>,
    /// The machine whose daemons are ours to start.
    pub(super) this_machine: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Daemon {
    pub(super) name: String,
    pub(super) role: Role,
    pub(super) machine: String,
    pub(super) address: SocketAddr,
}

/// A node and an etcd member also use the next port, for operators and for peers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Role {
    Node { number: usize, gateway: bool, worker: bool },
    Etcd { group: usize },
    Monitor { cell: usize },
    Osd { cell: usize },
    S3Gateway { cell: usize },
    Disk,
}

impl Role {
    pub(super) fn name(self) -> &'static str {
        match self {
            Self::Node { .. } => "node",
            Self::Etcd { .. } => "etcd",
            Self::Monitor { .. } => "mon",
            Self::Osd { .. } => "osd",
            Self::S3Gateway { .. } => "rgw",
            Self::Disk => "disk",
        }
    }
}

impl Daemon {
    pub(super) fn is_node(&self) -> bool {
        matches!(self.role, Role::Node { .. })
    }

    /// Whether it needs the store, which a node makes on the engines.
    pub(super) fn is_tessera(&self) -> bool {
        self.is_node() || self.role == Role::Disk
    }

    pub(super) fn second_address(&self) -> SocketAddr {
        SocketAddr::new(self.address.ip(), self.address.port() + 1)
    }
}

impl Plan {
    /// Everything on loopback, on ports that nothing else is using.
    pub fn on_this_machine(shape: Shape, options: Options) -> Result<Self> {
        const LOOPBACK: &str = "127.0.0.1";
        let here = |count| vec![LOOPBACK.to_owned(); count];
        let machines = Machines {
            nodes: here(shape.nodes),
            workers: here(shape.workers),
            etcd: here(3 * shape.etcd_groups),
            monitors: here(shape.cells * shape.monitors),
            osds: here(shape.cells * shape.osds),
            cells: shape.cells,
            disks: here(shape.disks),
            ..Machines::default()
        };
        Ok(Self { id: rand::random(), ..Self::deal(&machines, LOOPBACK, free_block()?, options)? })
    }

    /// How many cells of Ceph there are.
    pub fn cells(&self) -> usize {
        self.cells
    }

    /// A cluster over `machines`, of which this is `this_machine`.
    pub fn across(machines: &Machines, this_machine: &str, options: Options) -> Result<Self> {
        ensure!(!options.tls, "TLS needs one authority, so it is offered on one machine only");
        Self::deal(machines, this_machine, FIRST_PORT, options)
    }

    fn deal(
        machines: &Machines,
        this_machine: &str,
        first_port: u16,
        options: Options,
    ) -> Result<Self> {
        let Machines { nodes, gateways, workers, etcd, monitors, osds, cells, disks } = machines;
        ensure!(etcd.len().is_multiple_of(3), "etcd members come in threes");
        ensure!(monitors.len() >= *cells, "each cell needs a monitor");
        ensure!(osds.len() >= 3 * cells, "each cell needs three storage daemons");
        ensure!(disks.is_empty() || disks.len() >= 3, "each pack needs three disk servers");

        let mut wanted = Vec::new();
        for (machines, gateway, worker) in
            [(nodes, true, true), (gateways, true, false), (workers, false, true)]
        {
            for machine in machines {
                wanted.push((Role::Node { number: wanted.len(), gateway, worker }, machine));
            }
        }
        // An S3 gateway stands beside each node, so that it fails together with its main client.
        let mut beside: Vec<_> = wanted.iter().map(|(_, machine)| *machine).collect();
        beside.extend(osds.first().filter(|_| beside.is_empty()));
        wanted.extend(
            etcd.iter().enumerate().map(|(n, machine)| (Role::Etcd { group: n / 3 }, machine)),
        );
        for cell in 0..*cells {
            let dealt = |list| <[String]>::iter(list).skip(cell).step_by(*cells);
            wanted.extend(dealt(monitors).map(|machine| (Role::Monitor { cell }, machine)));
            wanted.extend(dealt(osds).map(|machine| (Role::Osd { cell }, machine)));
            let hosts = (0..beside.len()).filter(|&it| options.has_s3_gateway(it, cell, *cells));
            ensure!(hosts.clone().next().is_some(), "each cell needs an S3 gateway");
            wanted.extend(hosts.map(|number| (Role::S3Gateway { cell }, beside[number])));
        }
        wanted.extend(disks.iter().map(|machine| (Role::Disk, machine)));

        let (mut next_addresses, mut counts) = (BTreeMap::new(), BTreeMap::<_, usize>::new());
        let mut daemons = Vec::new();
        for (role, machine) in wanted {
            let address = match next_addresses.get(machine) {
                Some(&address) => address,
                None => resolve(machine, first_port)?,
            };
            ensure!(address.port() < first_port + DEALT_PORTS, "too many daemons on {machine}");
            let ports = if matches!(role, Role::Osd { .. }) { 0 } else { 2 };
            next_addresses.insert(machine, SocketAddr::new(address.ip(), address.port() + ports));
            let count = counts.entry(role.name()).or_default();
            daemons.push(Daemon {
                name: format!("{}-{count}", role.name()),
                role,
                machine: machine.clone(),
                address,
            });
            *count += 1;
        }
        let osd_ports = first_port + DEALT_PORTS..first_port + BLOCK_PORTS;
        Ok(Self {
            options,
            id: 0,
            daemons,
            cells: *cells,
            osd_ports,
            this_machine: this_machine.into(),
        })
    }

    pub(super) fn with_role(&self, role: Role) -> Vec<&Daemon> {
        self.daemons.iter().filter(|daemon| daemon.role == role).collect()
    }

    pub(super) fn etcd_groups(&self) -> impl Iterator<Item = Vec<&Daemon>> {
        (0..)
            .map(|group| self.with_role(Role::Etcd { group }))
            .take_while(|members| !members.is_empty())
    }

    pub(super) fn has_disks(&self) -> bool {
        self.daemons.iter().any(|daemon| daemon.role == Role::Disk)
    }

    pub(super) fn is_here(&self, daemon: &Daemon) -> bool {
        daemon.machine == self.this_machine
    }

    pub(super) fn url(&self, daemon: &Daemon, address: SocketAddr) -> String {
        let secure = self.options.tls && !daemon.is_node();
        format!("{}://{address}", if secure { "https" } else { "http" })
    }
}

/// A machine's own name often has a loopback address too, which is of no use to its peers.
fn resolve(machine: &str, port: u16) -> Result<SocketAddr> {
    let addresses =
        (machine, port).to_socket_addrs().with_context(|| format!("cannot find {machine}"))?;
    let best =
        addresses.filter(SocketAddr::is_ipv4).min_by_key(|address| address.ip().is_loopback());
    best.with_context(|| format!("{machine} has no IPv4 address"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thousand_machines_get_distinct_low_ports_and_whole_cells() {
        let range = |range: Range<u16>| {
            range.map(|n| format!("10.0.{}.{}", n / 250, n % 250 + 1)).collect()
        };
        let machines = Machines {
            nodes: range(0..300),
            etcd: range(300..396),
            monitors: range(300..318),
            osds: range(400..1000),
            cells: 6,
            ..Machines::default()
        };
        let options = Options { s3_gateways_per_node: Some(1), ..Options::default() };
        let plan = Plan::across(&machines, "10.0.0.1", options).unwrap();

        let addresses = plan.daemons.iter().map(|daemon| daemon.address);
        assert_eq!(addresses.collect::<std::collections::BTreeSet<_>>().len(), plan.daemons.len());
        assert!(plan.osd_ports.end <= 16384);
        assert_eq!(plan.etcd_groups().count(), 32);
        for cell in 0..6 {
            let roles = [Role::Monitor { cell }, Role::Osd { cell }, Role::S3Gateway { cell }];
            assert_eq!(roles.map(|role| plan.with_role(role).len()), [3, 100, 50]);
        }
    }
}
