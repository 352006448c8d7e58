//! The format level during a rolling upgrade.
//!
//! An older node is played by its heartbeats. It is shut out once the groups' labels have changed, since
//! each of its requests demands the label that it joined with.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use lab_cluster::{Cluster, Options, Shape};
use lab_s3::S3;
use lab_scenarios::eventually;
use lab_scenarios::fixture::{self, Fixture};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tessera_admin::{NodeState, Role, Sample};
use tessera_metadata::{
    Error, EtcdEngine, FormatLevel, Key, Metadata, Partition, Record, SqliteEngine,
};
use tessera_runtime::Timestamp;

use crate::{Notebook, ONE_ETCD_GROUP, etcdctl, node_on};

/// The fields that version 0.1 wrote, and whatever a later release added.
#[derive(Serialize, Deserialize)]
struct Heartbeat<T>([String; 2], Vec<Role>, Option<String>, NodeState, [Timestamp; 2], Sample, T);

impl<T: Serialize + DeserializeOwned> Record for Heartbeat<T> {
    const TABLE: &'static str = "presence";
}

type FirstRelease = ();
type SecondRelease = (Option<String>, bool);
type ThirdRelease = (SecondRelease, Option<String>, Option<Vec<String>>);

async fn beat<T: Default + Serialize + DeserializeOwned>(to: &Metadata, name: &str) -> Result<()> {
    let (names, times) = ([name, "0.1.0"].map(str::to_owned), [Timestamp::now(); 2]);
    let (roles, traffic) = (vec![Role::Worker], Sample::default());
    let heartbeat = Heartbeat(names, roles, None, NodeState::Live, times, traffic, T::default());
    Ok(to.put(&Key::new(Partition(0)).with(name), &heartbeat).await?)
}

async fn leave(metadata: &Metadata, name: &str) -> Result<()> {
    Ok(metadata.delete(&Key::<Heartbeat<()>>::new(Partition(0)).with(name)).await?)
}

fn old_label(group: usize) -> String {
    format!("etcd group {} of 2, {group:032x}", group + 1)
}

fn label(cluster: &Cluster, group: usize) -> Result<String> {
    let urls = &cluster.etcd_config().groups[group];
    Ok(etcdctl(urls, &["get", "label", "--print-value-only"])?.trim().to_owned())
}

fn set_label(cluster: &Cluster, group: usize, text: &str) -> Result<()> {
    etcdctl(&cluster.etcd_config().groups[group], &["put", "label", text]).map(drop)
}

fn groups_open_to_older_nodes(cluster: &Cluster) -> Result<usize> {
    (0..2).map(|group| Ok(usize::from(label(cluster, group)? == old_label(group)))).sum()
}

async fn at_level_one() -> Result<(Cluster, Notebook, S3)> {
    let shape = Shape { etcd_groups: 2, ..ONE_ETCD_GROUP };
    let cluster = Cluster::temporary(shape, Options::default()).await?;
    (0..2).try_for_each(|group| set_label(&cluster, group, &old_label(group)))?;
    let notebook = Notebook::open(&cluster).await?;
    Ok((cluster, notebook, S3::start().await?))
}

async fn until_risen(cluster: &Cluster, notebook: &Notebook) -> Result<()> {
    eventually("the level rises", async || Ok(notebook.0.has_format(FormatLevel::TWO).await?))
        .await?;
    ensure!(groups_open_to_older_nodes(cluster)? == 0);
    notebook.write("a newer node goes on").await
}

#[tokio::test]
async fn the_level_rises_when_the_last_older_node_has_left() -> Result<()> {
    let (cluster, notebook, cell) = at_level_one().await?;
    beat::<SecondRelease>(&notebook.0, "second").await?;
    beat::<ThirdRelease>(&notebook.0, "third").await?;
    let (node, _config) = node_on(&cluster, &cell).await?;
    leave(&notebook.0, "second").await?;
    // The node lists the heartbeats twice meanwhile.
    tokio::time::sleep(Duration::from_secs(3)).await;
    ensure!(groups_open_to_older_nodes(&cluster)? == 2);
    ensure!(!notebook.0.has_format(FormatLevel::TWO).await?);
    ensure!(node.operator.run(&["status"]).await?.contains("wait for 1 older node"));

    leave(&notebook.0, "third").await?;
    until_risen(&cluster, &notebook).await?;
    node.operator.create_token("ada").await.map(drop)
}

#[tokio::test]
async fn an_embedded_store_waits_for_its_older_nodes_too() -> Result<()> {
    let fixture = Fixture::unpack(fixture::THIRD, &[]).await?;
    let engine = SqliteEngine::open(fixture.data.path().join("metadata.sqlite"))?;
    let metadata = Metadata::new(Arc::new(engine), 16);
    beat::<ThirdRelease>(&metadata, "third").await?;
    let node = fixture.node().start().await?;
    fixture.ensure_whole(&node.url).await?;
    ensure!(!metadata.has_format(FormatLevel::TWO).await?, "a live node was shut out");

    leave(&metadata, "third").await?;
    eventually("the level rises", async || Ok(metadata.has_format(FormatLevel::TWO).await?))
        .await?;
    fixture.ensure_whole(&node.url).await
}

#[tokio::test]
async fn an_older_node_that_stays_silent_is_shut_out() -> Result<()> {
    let (cluster, notebook, cell) = at_level_one().await?;
    beat::<ThirdRelease>(&notebook.0, "paused").await?;
    let _node = node_on(&cluster, &cell).await?;
    ensure!(groups_open_to_older_nodes(&cluster)? == 2);
    until_risen(&cluster, &notebook).await
}

#[tokio::test]
async fn no_node_serves_beside_one_of_version_0_1() -> Result<()> {
    let (cluster, notebook, cell) = at_level_one().await?;
    beat::<FirstRelease>(&notebook.0, "first").await?;
    beat::<ThirdRelease>(&notebook.0, "third").await?;
    let _node = node_on(&cluster, &cell).await?;
    ensure!(groups_open_to_older_nodes(&cluster)? == 0);
    Ok(())
}

#[tokio::test]
async fn a_level_that_only_some_groups_have_does_not_count_and_is_completed() -> Result<()> {
    let (cluster, notebook, cell) = at_level_one().await?;
    Notebook::open(&cluster).await?.0.raise_format_level().await?;
    set_label(&cluster, 1, &old_label(1))?;
    ensure!(!notebook.0.has_format(FormatLevel::TWO).await?);
    let _node = node_on(&cluster, &cell).await?;
    until_risen(&cluster, &notebook).await
}

#[tokio::test]
async fn a_later_level_shuts_this_release_out() -> Result<()> {
    let (cluster, joined_before, _cell) = at_level_one().await?;
    joined_before.0.raise_format_level().await?;
    let (joined_after, ours) = (Notebook::open(&cluster).await?, label(&cluster, 0)?);
    let start = ours.rsplit_once(' ').context("no level")?.0;
    set_label(&cluster, 0, &format!("{start} {:03}", FormatLevel::NEWEST.0 + 1))?;

    for notebook in [joined_before, joined_after] {
        ensure!(notebook.write("note").await.is_err());
        let refusal = notebook.has("note").await.err().context("it can read")?;
        ensure!(refusal.to_string().contains("upgrade this node"), "{refusal}");
    }
    let records = etcdctl(&cluster.etcd_config().groups[0], &["get", "p", "q", "--keys-only"])?;
    ensure!(records.is_empty(), "it has written {records}");
    let joined = EtcdEngine::connect(cluster.etcd_config()).await;
    ensure!(matches!(joined, Err(Error::NewerFormat { .. })));
    Ok(())
}
