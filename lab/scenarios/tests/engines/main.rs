//! Real etcd and real Ceph: conformance, bad disks, cells, and backup.

mod backup;
mod ceph;
mod etcd;
mod guard;
mod nodes;
mod overload;

use std::path::Path;
use std::process::Command;

use anyhow::Result;
use lab_cluster::{Cluster, Node, Shape};
use serde::{Deserialize, Serialize};
use tessera_metadata::{EtcdEngine, Key, Metadata, Partition, Record, Transaction};

const ONE_ETCD_GROUP: Shape =
    Shape { nodes: 0, workers: 0, etcd_groups: 1, cells: 0, monitors: 0, osds: 0 };
const BOTH_ENGINES: Shape = Shape { cells: 1, monitors: 1, osds: 3, ..ONE_ETCD_GROUP };
const MEMBERS: [&str; 3] = ["etcd-0", "etcd-1", "etcd-2"];

#[derive(Serialize, Deserialize)]
struct Note;

impl Record for Note {
    const TABLE: &'static str = "note";
}

/// A client of a cluster's etcd that writes and looks for notes.
struct Notebook(Metadata);

impl Notebook {
    async fn open(cluster: &Cluster) -> Result<Self> {
        Ok(Self(Metadata::new(EtcdEngine::connect(cluster.etcd_config()).await?, 1)))
    }

    async fn write(&self, name: &str) -> Result<()> {
        let (key, mut transaction) =
            (Key::new(Partition(0)).with(name), Transaction::new(Partition(0)));
        transaction.require(&key, None);
        transaction.put(&key, &Note);
        anyhow::ensure!(self.0.commit(transaction).await?.is_committed(), "{name} conflicts");
        Ok(())
    }

    async fn has(&self, name: &str) -> Result<bool> {
        Ok(self.0.get(&Key::<Note>::new(Partition(0)).with(name)).await?.is_some())
    }
}

/// Copies what is in one folder into another.
fn copy_disk(from: &Path, to: &Path) -> Result<()> {
    lab_tools::run(
        Command::new("cp").args(["--archive", "--sparse=always"]).arg(from.join(".")).arg(to),
    )
    .map(drop)
}

/// Starts one more node, which knows of the first `cells` cells.
async fn join(cluster: &Cluster, cells: usize, arguments: &[&str]) -> Result<Node> {
    let file = cluster.data(&format!("{cells}-cells.toml"));
    std::fs::write(
        &file,
        cluster.node_configuration((0..cells).map(|cell| cluster.s3_config(cell)).collect())?,
    )?;
    Node::options().args(&["--config", &file.to_string_lossy()]).args(arguments).start().await
}
