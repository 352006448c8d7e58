//! The shapes in which Tessera runs, behind one face, so that a scenario can run on each.

use std::any::Any;
use std::sync::atomic::{AtomicUsize, Ordering};

use anyhow::{Result, ensure};
use lab_cluster::{Cluster, LegacyHub, Node, Operator, Options, Shape};

use crate::User;

/// The legacy hub learns its users as it starts.
const LEGACY_USERS: usize = 100;

/// A running store.
#[derive(Debug)]
pub struct Deployment {
    /// The URL of each gateway.
    pub gateways: Vec<String>,
    /// Runs the operator's commands.
    pub operator: Operator,
    /// The hub that it stands in front of, until that is turned off.
    pub legacy: Option<LegacyHub>,
    users_made: AtomicUsize,
    /// A node or a cluster, which dies with this.
    processes: Box<dyn Any + Send + Sync>,
}

impl Deployment {
    /// One node on the embedded engines.
    pub async fn embedded() -> Result<Self> {
        Ok(Self::on_node(Node::start().await?, None))
    }

    /// One node in front of a legacy hub that still has authority over everything.
    pub async fn before_migration() -> Result<Self> {
        let legacy = start_legacy_hub().await?;
        Ok(Self::on_node(Node::options().legacy(&legacy.url).start().await?, Some(legacy)))
    }

    /// Three nodes on etcd and Ceph, in front of a legacy hub that has authority over everything.
    pub async fn cluster_before_migration() -> Result<Self> {
        let legacy = start_legacy_hub().await?;
        let options = Options { legacy: Some(legacy.url.clone()), ..Options::default() };
        let cluster = Cluster::temporary(Shape::default(), options).await?;
        Ok(Self {
            gateways: cluster.describe().gateways,
            operator: cluster.operator(),
            legacy: Some(legacy),
            users_made: AtomicUsize::new(0),
            processes: Box::new(cluster),
        })
    }

    fn on_node(node: Node, legacy: Option<LegacyHub>) -> Self {
        let (gateways, operator) = (vec![node.url.clone()], node.operator.clone());
        Self {
            gateways,
            operator,
            legacy,
            users_made: AtomicUsize::new(0),
            processes: Box::new(node),
        }
    }

    /// Its one node, unless it is a cluster.
    pub fn node(&self) -> Option<&Node> {
        self.processes.downcast_ref()
    }

    /// The URL of a gateway. Successive indexes go round them all.
    pub fn gateway(&self, index: usize) -> &str {
        &self.gateways[index % self.gateways.len()]
    }

    /// A new user at the first gateway. While there is a legacy hub, it issues their token.
    pub async fn user(&self) -> Result<User> {
        let number = self.users_made.fetch_add(1, Ordering::Relaxed);
        ensure!(number < LEGACY_USERS, "too many users");
        let name = format!("user{number}");
        let token = match self.legacy {
            Some(_) => format!("hf_legacy{number}"),
            None => self.operator.create_token(&name).await?,
        };
        Ok(User { endpoint: self.gateway(0).to_owned(), name, token })
    }
}

async fn start_legacy_hub() -> Result<LegacyHub> {
    let users: Vec<_> = (0..LEGACY_USERS).map(|n| format!("--user=user{n}:hf_legacy{n}")).collect();
    LegacyHub::start_with(&users.iter().map(String::as_str).collect::<Vec<_>>()).await
}
