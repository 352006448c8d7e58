//! The format level during a rolling upgrade.
//!
//! An older node is played by its heartbeats. It is shut out once the groups' labels have changed, since
//! each of its requests demands the label that it joined with.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use lab_cluster::{Cluster, Options, Shape};
use lab_driver::Client;
use lab_s3::S3;
use lab_scenarios::eventually;
use lab_scenarios::fixture::{self, Fixture};
use reqwest::Method;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::json;
use tessera_admin::{NodeState, Role, Sample};
use tessera_metadata::{
    Error, EtcdEngine, FormatLevel, Key, Metadata, Partition, Record, SqliteEngine,
};
use tessera_runtime::Timestamp;
use tokio::time::{sleep, timeout};

use crate::{Notebook, ONE_ETCD_GROUP, etcdctl, node_on};

/// The fields that version 0.1 wrote, and whatever a later release added.
#[derive(Serialize, Deserialize)]
struct Heartbeat<T>([String; 2], Vec<Role>, Option<String>, NodeState, [Timestamp; 2], Sample, T);

impl<T: Serialize + DeserializeOwned> Record for Heartbeat<T> {
    const TABLE: &'static str = "presence";
}

type ThirdRelease = (Option<String>, bool, Option<String>, Option<Vec<String>>);

const FIRST_RELEASE: () = ();
const THIRD_RELEASE: ThirdRelease = (None, false, None, None);
const PREVIOUS_RELEASE: (ThirdRelease, FormatLevel) = (THIRD_RELEASE, FormatLevel::FOUR);

async fn beat<T: Serialize + DeserializeOwned>(
    to: &Metadata,
    name: &str,
    release: T,
) -> Result<()> {
    let (names, times) = ([name, "0.1.0"].map(str::to_owned), [Timestamp::now(); 2]);
    let (roles, traffic) = (vec![Role::Worker], Sample::default());
    let heartbeat = Heartbeat(names, roles, None, NodeState::Live, times, traffic, release);
    Ok(to.put(&Key::new(Partition(0)).with(name), &heartbeat).await?)
}

/// Does `work` while a node of this release runs. That node is called `old`, and does not leave.
async fn beside<T: Clone + Serialize + DeserializeOwned, U>(
    (metadata, release): (&Metadata, T),
    work: impl Future<Output = Result<U>>,
) -> Result<U> {
    beat(metadata, "old", release.clone()).await?;
    let mut work = pin!(work);
    loop {
        match timeout(Duration::from_secs(5), &mut work).await {
            Ok(outcome) => return outcome,
            Err(_) => beat(metadata, "old", release.clone()).await?,
        }
    }
}

async fn leave(metadata: &Metadata, name: &str) -> Result<()> {
    Ok(metadata.delete(&Key::<Heartbeat<()>>::new(Partition(0)).with(name)).await?)
}

fn label_at(level: FormatLevel, group: usize) -> String {
    let label = format!("etcd group {} of 2, {group:032x}", group + 1);
    match level {
        FormatLevel::ONE => label,
        FormatLevel(level) => format!("{label}, for releases that know format level {level:03}"),
    }
}

fn label(cluster: &Cluster, group: usize) -> Result<String> {
    let urls = &cluster.etcd_config().groups[group];
    Ok(etcdctl(urls, &["get", "label", "--print-value-only"])?.trim().to_owned())
}

fn set_label(cluster: &Cluster, group: usize, text: &str) -> Result<()> {
    etcdctl(&cluster.etcd_config().groups[group], &["put", "label", text]).map(drop)
}

fn groups_at(level: FormatLevel, cluster: &Cluster) -> Result<usize> {
    (0..2).map(|group| Ok(usize::from(label(cluster, group)? == label_at(level, group)))).sum()
}

async fn at_level(level: FormatLevel) -> Result<(Cluster, Notebook, S3)> {
    let shape = Shape { etcd_groups: 2, ..ONE_ETCD_GROUP };
    let cluster = Cluster::temporary(shape, Options::default()).await?;
    (0..2).try_for_each(|group| set_label(&cluster, group, &label_at(level, group)))?;
    let notebook = Notebook::open(&cluster).await?;
    Ok((cluster, notebook, S3::start().await?))
}

async fn until_risen(cluster: &Cluster, notebook: &Notebook) -> Result<()> {
    eventually("the level rises", async || Ok(notebook.0.has_format(FormatLevel::NEWEST).await?))
        .await?;
    ensure!(groups_at(FormatLevel::NEWEST, cluster)? == 2);
    notebook.write("a newer node goes on").await
}

#[tokio::test]
async fn the_level_rises_when_the_last_older_node_has_left() -> Result<()> {
    let (cluster, notebook, cell) = at_level(FormatLevel::FOUR).await?;
    beat(&notebook.0, "another", PREVIOUS_RELEASE).await?;
    let (node, _config) = beside((&notebook.0, PREVIOUS_RELEASE), async {
        let started = node_on(&cluster, &cell).await?;
        leave(&notebook.0, "another").await?;
        // The node lists the heartbeats twice meanwhile.
        sleep(Duration::from_secs(3)).await;
        ensure!(groups_at(FormatLevel::FOUR, &cluster)? == 2);
        ensure!(started.0.operator.run(&["status"]).await?.contains("wait for 1 older node"));
        Ok(started)
    })
    .await?;

    leave(&notebook.0, "old").await?;
    until_risen(&cluster, &notebook).await?;
    node.operator.create_token("ada").await.map(drop)
}

#[tokio::test]
async fn an_embedded_store_waits_for_its_older_nodes_too_and_says_what_must_wait() -> Result<()> {
    let fixture = Fixture::unpack(fixture::SIXTH, &[]).await?;
    let engine = SqliteEngine::open(fixture.data.path().join("metadata.sqlite"))?;
    let metadata = Metadata::new(Arc::new(engine), 16);
    let node = beside((&metadata, PREVIOUS_RELEASE), async {
        let node = fixture.node().start().await?;
        fixture.ensure_whole(&node.url).await?;
        let client = Client::new(&node.url).token("hf_ada");
        let rule = json!({ "rule": { "keep_last": 1 } });
        for (route, body) in [("super-squash/main", json!({})), ("prune", rule)] {
            let request = client.request(Method::POST, &client.model("ada/switched").api(route));
            // A request that is held takes two minutes.
            let answer = request.timeout(Duration::from_secs(90)).json(&body).send().await?;
            ensure!(answer.status() == 503, "{route}: {}", answer.status());
            ensure!(answer.text().await?.contains("older release"), "{route}");
        }
        Ok(node)
    })
    .await?;
    ensure!(!metadata.has_format(FormatLevel::NEWEST).await?, "a live node was shut out");

    leave(&metadata, "old").await?;
    eventually("the level rises", async || Ok(metadata.has_format(FormatLevel::NEWEST).await?))
        .await?;
    fixture.ensure_whole(&node.url).await
}

#[tokio::test]
async fn an_older_node_that_stays_silent_is_shut_out() -> Result<()> {
    let (cluster, notebook, cell) = at_level(FormatLevel::FOUR).await?;
    let _node = beside((&notebook.0, PREVIOUS_RELEASE), node_on(&cluster, &cell)).await?;
    ensure!(groups_at(FormatLevel::FOUR, &cluster)? == 2);
    until_risen(&cluster, &notebook).await
}

#[tokio::test]
async fn a_node_serves_only_once_the_releases_before_0_3_have_stopped() -> Result<()> {
    let (cluster, notebook, cell) = at_level(FormatLevel::ONE).await?;
    beat(&notebook.0, "first", FIRST_RELEASE).await?;
    let mut start = pin!(node_on(&cluster, &cell));
    let is_waiting = async { Ok(timeout(Duration::from_secs(8), &mut start).await.is_err()) };
    ensure!(beside((&notebook.0, THIRD_RELEASE), is_waiting).await?, "it serves beside them");
    ensure!(groups_at(FormatLevel::ONE, &cluster)? == 2, "a live node was shut out");

    leave(&notebook.0, "first").await?;
    leave(&notebook.0, "old").await?;
    let (node, _config) = start.await?;
    ensure!(groups_at(FormatLevel::NEWEST, &cluster)? == 2);
    node.operator.create_token("ada").await.map(drop)
}

#[tokio::test]
async fn a_level_that_only_some_groups_have_does_not_count_and_is_completed() -> Result<()> {
    let (cluster, notebook, cell) = at_level(FormatLevel::ONE).await?;
    Notebook::open(&cluster).await?.0.raise_format_level().await?;
    set_label(&cluster, 1, &label_at(FormatLevel::ONE, 1))?;
    ensure!(!notebook.0.has_format(FormatLevel::TWO).await?);
    let _node = node_on(&cluster, &cell).await?;
    until_risen(&cluster, &notebook).await
}

#[tokio::test]
async fn a_later_level_shuts_this_release_out() -> Result<()> {
    let (cluster, joined_before, _cell) = at_level(FormatLevel::ONE).await?;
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

#[tokio::test]
async fn verify_waits_for_the_last_older_node() -> Result<()> {
    let fixture = Fixture::unpack(fixture::SEVENTH, &[]).await?;
    let engine = SqliteEngine::open(fixture.data.path().join("metadata.sqlite"))?;
    let metadata = Metadata::new(Arc::new(engine), 16);
    beside((&metadata, (THIRD_RELEASE, FormatLevel::FIVE)), async {
        let node = fixture.node().start().await?;
        let refusal = node.operator.run(&["migrate", "verify"]).await.err().context("it began")?;
        ensure!(format!("{refusal:#}").contains("upgrade"), "{refusal:#}");
        Ok(())
    })
    .await
}

#[tokio::test]
async fn a_process_that_makes_no_store_leaves_an_empty_etcd_to_any_release() -> Result<()> {
    let cluster = Cluster::temporary(ONE_ETCD_GROUP, Options::default()).await?;
    let settings = tessera_metadata::EtcdSettings { joins_only: true, ..cluster.etcd_config() };
    let refusal = EtcdEngine::connect(settings.clone()).await.err().context("it has joined")?;
    ensure!(refusal.to_string().contains("tessera init"), "{refusal}");
    ensure!(!etcdctl(&settings.groups[0], &["get", "--prefix", ""])?.contains("format level"));
    Notebook::open(&cluster).await?;
    Ok(EtcdEngine::connect(settings).await.map(drop)?)
}
