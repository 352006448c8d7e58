//! A seeded legacy hub with Tessera in front of it, all on this machine and all in temporary folders.

use std::path::PathBuf;

use anyhow::Result;
use lab_cluster::{LegacyHub, Node, Operator};

use crate::main_job::estate::{Estate, USERS_FILE};
use crate::processes::{LEGACY_HUB, Processes, TESSERA, evict};

/// Which Tessera to start. Nodes also inherit any `TESSERA_*` setting from the environment.
#[derive(Debug, clap::Args)]
pub(crate) struct SiteOptions {
    /// Runs several nodes on etcd and Ceph, instead of one on its embedded engines.
    #[arg(long)]
    cluster: bool,
    /// The `tessera` to run, instead of the one beside this program.
    #[arg(long, value_name = "PATH")]
    tessera: Option<PathBuf>,
}

pub(crate) struct Site {
    pub(crate) gateways: Vec<String>,
    /// One for each node.
    pub(crate) operators: Vec<Operator>,
    pub(crate) legacy: LegacyHub,
    node: Node,
}

impl Site {
    pub(crate) async fn start(estate: &Estate, options: &SiteOptions) -> Result<Self> {
        options.tessera.as_deref().map(lab_cluster::choose_tessera).transpose()?;
        let mut legacy = LegacyHub::start().await?;
        legacy.process.kill();
        estate.seed(&legacy.data())?;
        let users = ["--users-file".into(), legacy.data().join(USERS_FILE).into()];
        legacy.process.launch.arguments.extend(users);
        legacy.process.restart().await?;

        let cache = estate.cache_bytes().to_string();
        let node =
            Node::options().legacy(&legacy.url).env("TESSERA_CACHE_MEMORY", &cache).start().await?;
        Ok(Self {
            gateways: vec![node.url.clone()],
            operators: vec![node.operator.clone()],
            legacy,
            node,
        })
    }

    /// Empties the nodes' caches, and the kernel's of the stored files.
    pub(crate) async fn make_cold(&mut self) -> Result<()> {
        self.node.process.terminate().await?;
        evict(&self.node.data());
        self.node.process.restart().await
    }

    pub(crate) fn daemons(&self) -> Processes {
        Processes(vec![
            (LEGACY_HUB.into(), self.legacy.process.pid()),
            (TESSERA.into(), self.node.process.pid()),
        ])
    }
}
