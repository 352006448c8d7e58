//! One process that is killed or frozen during a run, by the machine that it runs on.

use std::str::FromStr;

use anyhow::{Error, Result, bail};
use lab_cluster::Cluster;
use tokio::time::{Instant, sleep_until};

use super::layout::Layout;
use crate::main_job::workload::Workload;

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
            _ => bail!("choose gateway, front, etcd, etcd-follower or osd, and not {name}"),
        })
    }
}

impl Fault {
    /// The victim's number among the nodes, if it is one.
    pub(super) fn node(self, layout: &Layout) -> Option<usize> {
        match self.victim {
            Victim::Gateway => Some(layout.gateways.len() - 1),
            Victim::Front => Some(0),
            _ => None,
        }
    }

    /// Strikes the victim and later restores it, if it runs on this machine.
    pub(super) async fn inflict(
        self,
        (cluster, layout): (&Cluster, &Layout),
        workload: Workload,
        start: Instant,
    ) -> Result<()> {
        // The leader is asked for early, because a machine that asked later might ask a frozen one.
        sleep_until(start + workload.duration() / 4).await;
        let here = cluster.describe().processes;
        let name = match (self.node(layout), self.victim) {
            (Some(number), _) => format!("node-{number}"),
            (_, Victim::Osd) => "osd-0".into(),
            _ if here.iter().all(|process| process.role != "etcd") => return Ok(()),
            (_, victim) => match cluster.etcd_leader(0).await? {
                leader if victim == Victim::EtcdLeader => leader,
                leader if leader == "etcd-0" => "etcd-1".into(),
                _ => "etcd-0".into(),
            },
        };
        if here.iter().all(|process| process.name != name) {
            return Ok(());
        }
        sleep_until(start + workload.duration() / 3).await;
        eprintln!("{name} is {}", if self.freezes { "frozen" } else { "killed" });
        if self.freezes {
            cluster.pause(&name)?
        } else {
            cluster.kill(&name).await?
        }
        sleep_until(start + workload.aftermath()).await;
        if self.freezes {
            cluster.resume(&name)?;
        }
        cluster.start(&name).await
    }
}
