//! Processes that are killed or frozen during a run, each by the machine that it runs on.

use std::str::FromStr;

use anyhow::{Error, Result, bail};
use futures::future::try_join_all;
use lab_cluster::Cluster;
use tokio::time::{Instant, sleep_until};

use super::layout::Layout;
use crate::main_job::workload::Workload;

const ONE_SERVER_IN: usize = 50;

/// It begins a third of the way through the load, and lasts until the load has ended.
#[derive(Debug, Clone, Copy, PartialEq)]
pub(super) struct Fault {
    pub(super) victim: Victim,
    /// Whether the process gets SIGSTOP, and so keeps its connections open, or else SIGKILL.
    pub(super) freezes: bool,
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub(super) enum Victim {
    /// The last gateway, to which downloads are steered.
    Gateway,
    /// The first gateway, which is a front gateway if there are any.
    Front,
    /// Whichever member leads the first etcd group at the time.
    EtcdLeader,
    /// The first member of that group that does not lead it.
    EtcdFollower,
    /// Ceph's first storage daemon.
    Osd,
    /// The first of Tessera's own disk servers.
    Disk,
    /// Every daemon on one in 50 of the machines of nodes and storage daemons.
    Servers,
    /// Every daemon of the last cell.
    Cell,
}

impl FromStr for Victim {
    type Err = Error;

    fn from_str(name: &str) -> Result<Self> {
        Ok(match name {
            "gateway" => Self::Gateway,
            "front" => Self::Front,
            "etcd" => Self::EtcdLeader,
            "etcd-follower" => Self::EtcdFollower,
            "osd" => Self::Osd,
            "disk" => Self::Disk,
            "servers" => Self::Servers,
            "cell" => Self::Cell,
            _ => bail!("there is no victim {name}: see --help"),
        })
    }
}

impl Fault {
    /// Strikes those of the victims that run on this machine, and later restores them.
    pub(super) async fn inflict(
        self,
        (cluster, layout, machine): (&Cluster, &Layout, &str),
        workload: Workload,
        start: Instant,
    ) -> Result<()> {
        // The leader is asked for early, because a machine that asked later might ask a frozen one.
        sleep_until(start + workload.duration() / 4).await;
        let here = Vec::from_iter(cluster.describe().processes.into_iter().map(|it| it.name));
        let mut names = match self.victim {
            Victim::Gateway => vec![format!("node-{}", layout.gateways.len() - 1)],
            Victim::Front => vec!["node-0".into()],
            Victim::Osd => vec!["osd-0".into()],
            Victim::Disk => vec!["disk-0".into()],
            Victim::Cell if layout.cells == 0 => cluster.disk_servers(),
            Victim::Cell => cluster.daemons_of_cell(cluster.plan().cells() - 1),
            Victim::Servers => {
                let servers = layout.gateways.iter().chain(&layout.workers).chain(&layout.osds);
                let is_struck = servers.rev().step_by(ONE_SERVER_IN).any(|it| it == machine);
                if is_struck { here.clone() } else { Vec::new() }
            }
            _ if !here.iter().any(|name| name.starts_with("etcd")) => Vec::new(),
            victim => vec![match cluster.etcd_leader(0).await? {
                leader if victim == Victim::EtcdLeader => leader,
                leader if leader == "etcd-0" => "etcd-1".into(),
                _ => "etcd-0".into(),
            }],
        };
        names.retain(|name| here.contains(name));
        let strike = async |name: &String| {
            sleep_until(start + workload.duration() / 3).await;
            eprintln!("{name} is {}", if self.freezes { "frozen" } else { "killed" });
            if self.freezes {
                cluster.pause(name)?
            } else {
                cluster.kill(name).await?
            }
            sleep_until(start + workload.aftermath()).await;
            if self.freezes {
                // Another fault of this run may have killed it.
                cluster.resume(name).ok();
            }
            cluster.start(name).await
        };
        try_join_all(names.iter().map(strike)).await.map(drop)
    }
}
