//! Real etcd and real Ceph: conformance, bad disks, cells, and backup.

mod accepted_loss;
mod addresses;
mod backup;
mod ceph;
mod copied_disks;
mod damage;
mod etcd;
mod fleet;
mod foreign_disks;
mod format;
mod full;
mod guard;
mod members;
mod nodes;
mod outage;
mod overload;
mod pairs;
mod regroup;
mod rollback;
mod syncs;

use std::path::Path;
use std::process::Command;

use anyhow::Result;
use lab_cluster::{Cluster, Node, NodeOptions, Shape};
use serde::{Deserialize, Serialize};
use tessera_metadata::{EtcdEngine, Key, Metadata, Partition, Record, Transaction};

const ONE_ETCD_GROUP: Shape =
    Shape { nodes: 0, workers: 0, etcd_groups: 1, cells: 0, monitors: 0, osds: 0, disks: 0 };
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

/// Runs `etcdctl` against these members, and returns what it prints.
fn etcdctl(urls: &[String], arguments: &[&str]) -> Result<String> {
    let mut command = Command::new(lab_tools::etcd()?.program("etcdctl"));
    command.env("ETCDCTL_API", "3").args(["--endpoints", &urls.join(",")]).args(arguments);
    let output = command.output()?;
    anyhow::ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8_lossy(&output.stdout).into_owned())
}

/// A node on a cluster's etcd and a bucket in memory, and the file that says so.
async fn node_on(cluster: &Cluster, cell: &lab_s3::S3) -> Result<(Node, lab_s3::Config)> {
    node_with(Node::options(), cluster, cell).await
}

/// The same, with these options.
async fn node_with(
    options: NodeOptions,
    cluster: &Cluster,
    cell: &lab_s3::S3,
) -> Result<(Node, lab_s3::Config)> {
    let groups = serde_json::to_string(&cluster.etcd_config().groups)?;
    let config =
        lab_s3::Config::new(&format!("partitions = 8\n[etcd]\ngroups = {groups}"), &[cell])?;
    let options = options.env("TESSERA_CACHE_MEMORY", "0").args(&config.arguments());
    Ok((options.start().await?, config))
}

/// What a node says at `path` of its admin address, whatever the status.
async fn ask(node: &Node, path: &str) -> Result<String> {
    let http = reqwest::Client::builder().no_proxy().build()?;
    Ok(http.get(format!("{}{path}", node.operator.admin_url)).send().await?.text().await?)
}

async fn until_health_says(node: &Node, words: &str) -> Result<()> {
    let says = async || Ok(ask(node, "/health/cluster").await?.contains(words));
    lab_scenarios::eventually(&format!("health says {words:?}"), says).await
}
