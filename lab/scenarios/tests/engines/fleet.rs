//! Idle nodes cost little, and know each other without a master.

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use lab_cluster::{Cluster, Node, Options, Shape, binary};
use lab_s3::{Config, S3};
use lab_scenarios::eventually;
use serde_json::Value;

use crate::ONE_ETCD_GROUP;

#[tokio::test]
async fn an_idle_node_makes_at_most_five_calls_a_second() -> Result<()> {
    let shape = ["--nodes", "24", "--groups", "5", "--partitions", "4096", "--tokens", "100"];
    let mut measure = tokio::process::Command::new(binary("tessera-lab")?);
    // The window is as long as the pause between two laps over the tokens.
    measure.args(["measure", "fleet", "--json", "--idle", "30s"]).args(shape);
    let output = measure.output().await?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let table: Value = serde_json::from_slice(&output.stdout)?;
    let mut figures = table["figures"].as_array().context("no figures")?.iter();
    let calls = figures.find(|figure| figure["name"] == "idle calls of a node each second");
    let calls = calls.and_then(|calls| calls["value"].as_f64());
    ensure!(calls.is_some_and(|calls| (1.0..=5.0).contains(&calls)), "{table:#}");
    Ok(())
}

async fn until_each_knows(nodes: &[Node], gateways: usize) -> Result<()> {
    let (http, line) =
        (reqwest::Client::builder().no_proxy().build()?, format!("_gateways {gateways}\n"));
    for node in nodes {
        let metrics = || http.get(format!("{}/metrics", node.operator.admin_url)).send();
        let knows = async || Ok(metrics().await?.text().await?.contains(&format!("known{line}")));
        eventually(&format!("{} knows {gateways} gateways", node.url), knows).await?;
    }
    Ok(())
}

#[tokio::test]
async fn nodes_notice_that_the_owner_of_their_list_has_died_while_the_first_group_is_down()
-> Result<()> {
    let shape = Shape { etcd_groups: 2, ..ONE_ETCD_GROUP };
    let (cluster, cell) =
        (Cluster::temporary(shape, Options::default()).await?, S3::start().await?);
    let groups = cluster.etcd_config().groups;
    let config = Config::new(&format!("partitions = 8\n[etcd]\ngroups = {groups:?}"), &[&cell])?;
    let start = || Node::options().args(&config.arguments()).start();
    let nodes = try_join_all((0..3).map(|_| start())).await?;
    until_each_knows(&nodes, 3).await?;
    // The last to join has published the list.
    let mut owner = start().await?;
    until_each_knows(&nodes, 4).await?;

    owner.process.kill();
    try_join_all(["etcd-0", "etcd-1", "etcd-2"].map(|name| cluster.kill(name))).await?;
    until_each_knows(&nodes, 3).await
}
