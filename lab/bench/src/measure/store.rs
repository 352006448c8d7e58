//! One node, on its embedded engines or on etcd and Ceph.

use anyhow::Result;
use lab_cluster::{Cluster, Node, Operator, Options, Shape};

use crate::processes::{Processes, evict};

pub(super) enum Store {
    Embedded(Box<Node>),
    Cluster(Box<Cluster>),
}

impl Store {
    pub(super) async fn start(cluster: bool) -> Result<Self> {
        if !cluster {
            return Ok(Self::Embedded(Node::start().await?.into()));
        }
        let shape = Shape { nodes: 1, etcd_groups: 1, ..Shape::default() };
        Ok(Self::Cluster(Cluster::temporary(shape, Options::default()).await?.into()))
    }

    pub(super) fn addresses(&self) -> (String, Operator) {
        match self {
            Self::Embedded(node) => (node.url.clone(), node.operator.clone()),
            Self::Cluster(cluster) => (cluster.describe().gateways.remove(0), cluster.operator()),
        }
    }

    pub(super) fn daemons(&self) -> Processes {
        let pids = match self {
            Self::Embedded(node) => vec![node.process.pid()],
            Self::Cluster(cluster) => {
                cluster.describe().processes.iter().filter_map(|entry| entry.pid).collect()
            }
        };
        Processes(pids.into_iter().map(|pid| (String::new(), pid)).collect())
    }

    pub(super) async fn make_cold(&mut self) -> Result<()> {
        match self {
            Self::Embedded(node) => {
                node.process.terminate().await?;
                evict(&node.data());
                node.process.restart().await
            }
            Self::Cluster(cluster) => {
                let node = cluster.describe().processes.pop().expect("nodes come last");
                cluster.kill(&node.name).await?;
                cluster.up().await
            }
        }
    }
}
