//! A whole etcd group that comes back from old disks. The tests follow `TesseraMetadataUnsound` in
//! `docs/operate/runbooks.md`.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use futures::future;
use lab_cluster::{Cluster, LegacyHub, Node, Options, Ready, Shape};
use lab_driver::{Client, Protocol, Repository};
use lab_s3::{Fault, S3, Verb};
use lab_scenarios::files::noise;
use lab_scenarios::{ensure_file, eventually};
use serde_json::{Value, json};
use tempfile::TempDir;
use tessera_metadata::{Error, EtcdEngine, Key, Metadata, Partition, ProgressWitness};

use crate::{
    Note, Notebook, ONE_ETCD_GROUP, ask, copy_disk, etcdctl, node_on, node_with, until_health_says,
};

pub(crate) const PATH: &str = "weights.bin";
pub(crate) const REPOSITORIES: u64 = 8;
pub(crate) const COLLECT: &[&str] = &["gc", "run", "--grace", "0s"];

/// Stops the last group, copies its disks, gives it `others` if there are any, and starts it.
async fn exchange_disks(cluster: &Cluster, others: Option<&TempDir>) -> Result<TempDir> {
    exchange_disks_of(cluster, cluster.etcd_config().groups.len(), others).await
}

/// The same for the group with this `number`.
pub(crate) async fn exchange_disks_of(
    cluster: &Cluster,
    number: usize,
    others: Option<&TempDir>,
) -> Result<TempDir> {
    let copies = TempDir::new()?;
    let members: Vec<_> = (3 * number - 3..3 * number).map(|it| format!("etcd-{it}")).collect();
    future::try_join_all(members.iter().map(|member| cluster.kill(member))).await?;
    for member in &members {
        copy_disk(&cluster.data(member), &copies.path().join(member))?;
        if let Some(others) = others {
            cluster.empty_disk(member)?;
            copy_disk(&others.path().join(member), &cluster.data(member))?;
        }
    }
    cluster.up().await.map(|()| copies)
}

pub(crate) fn content(repository: u64, version: u64) -> Vec<u8> {
    noise(version << 8 | repository, 200_000)
}

pub(crate) async fn create(node: &Node) -> Result<Vec<Repository>> {
    let client = Client::new(&node.url).token(&node.operator.token);
    let models: Vec<_> = (0..REPOSITORIES).map(|it| client.model(&format!("ada/r{it}"))).collect();
    for model in &models {
        model.create(false).await?;
    }
    push(&models, 0).await.map(|()| models)
}

pub(crate) async fn push(models: &[Repository], version: u64) -> Result<()> {
    for (number, model) in (0..).zip(models) {
        model.push(Protocol::WholeFile, "main", PATH, content(number, version)).await?;
    }
    Ok(())
}

/// Waits until the cell shows all that the last group has acknowledged so far.
async fn until_witnessed(cluster: &Cluster, cell: &S3) -> Result<()> {
    let groups = cluster.etcd_config().groups;
    let found = etcdctl(&groups[groups.len() - 1], &["get", "quota", "--write-out=json"])?;
    let progress = serde_json::from_str::<serde_json::Value>(&found)?["kvs"][0]["version"].as_u64();
    let name = format!("etcd-group-{}", groups.len());
    eventually("the progress is witnessed", async || Ok(witnessed(cell, &name) >= progress)).await
}

fn witnessed(cell: &S3, name: &str) -> Option<u64> {
    let marker = cell.edit(|all| Some(all.iter().rfind(|it| it.0.ends_with(name))?.1.clone()));
    Some(u64::from_be_bytes(*marker?.first_chunk()?))
}

async fn ensure_refuses_to_start(node: &mut Node, group: usize) -> Result<()> {
    node.process.kill();
    let refusal = node.process.restart().await.err().map(|error| format!("{error:#}"));
    let expected = format!("etcd group {group} has lost acknowledged writes");
    ensure!(refusal.as_ref().is_some_and(|it| it.contains(&expected)), "{refusal:?}");
    Ok(())
}

/// The second version of every repository's file has been lost, and each had one pack.
async fn ensure_check_names_the_loss(node: &Node) -> Result<()> {
    let checked = node.operator.run(&["check", "--read-data"]).await;
    let said = checked.err().context("the check passed")?.to_string();
    let expected = ["LOST", &format!("UNKNOWN       {REPOSITORIES} packs"), "Damaged files none"];
    ensure!(expected.iter().all(|words| said.contains(words)), "{said}");
    Ok(())
}

/// Runbook: TesseraMetadataUnsound
#[tokio::test]
async fn a_group_that_went_back_answers_nothing_and_resumes_with_its_right_disks() -> Result<()> {
    let shape = Shape { etcd_groups: 2, ..ONE_ETCD_GROUP };
    let (cluster, cell) =
        (Cluster::temporary(shape, Options::default()).await?, S3::start().await?);
    let (node, _config) = node_on(&cluster, &cell).await?;
    let models = create(&node).await?;
    let old = exchange_disks(&cluster, None).await?;
    push(&models, 1).await?;
    let (packs, right) = (cell.packs(), exchange_disks(&cluster, Some(&old)).await?);

    // The node has been running all along.
    until_health_says(&node, "etcd group 2 has lost acknowledged writes").await?;
    ensure!(ask(&node, "/metrics").await?.contains("tessera_metadata_problems{group=\"2\"} 1"));
    let listings = future::join_all(models.iter().map(|model| model.tree("main"))).await;
    ensure!(listings.iter().any(Result::is_err), "the group answered");
    ensure!(node.operator.run(COLLECT).await.is_err() && cell.packs() == packs);
    ensure!(Notebook::open(&cluster).await.is_err(), "the group is not stopped for everyone");

    exchange_disks(&cluster, Some(&right)).await?;
    until_health_says(&node, "healthy").await?;
    node.operator.run(COLLECT).await?;
    for (number, model) in (0..).zip(&models) {
        ensure_file(model, "main", PATH, &content(number, 1)).await?;
    }
    Ok(())
}

/// Runbook: TesseraMetadataUnsound
#[tokio::test]
async fn the_only_group_of_a_store_goes_back_while_no_node_runs_and_the_loss_is_accepted()
-> Result<()> {
    let cluster = Cluster::temporary(ONE_ETCD_GROUP, Options::default()).await?;
    let cell = S3::start().await?;
    let (mut node, config) = node_on(&cluster, &cell).await?;
    let models = create(&node).await?;
    let old = exchange_disks(&cluster, None).await?;
    push(&models, 1).await?;
    until_witnessed(&cluster, &cell).await?;
    node.process.kill();
    let (packs, _) = (cell.packs(), exchange_disks(&cluster, Some(&old)).await?);
    ensure_refuses_to_start(&mut node, 1).await?;

    let operator = node.operator.clone();
    let run = async |words: &[&str]| operator.run(&[words, &config.arguments()].concat()).await;
    let accept = ["etcd", "accept-loss", "--group", "1"];
    ensure!(run(&["backup", "take-over"]).await.is_err(), "the loss was not named");
    run(&accept).await?;
    ensure_refuses_to_start(&mut node, 1).await?;
    run(&accept).await?;
    run(&["backup", "take-over"]).await?;
    node.process.restart().await?;
    ensure_check_names_the_loss(&node).await?;
    ensure_file(&models[0], "main", PATH, &content(0, 0)).await?;
    ensure!(operator.run(COLLECT).await.is_err() && cell.packs() == packs, "there is no hold");
    run(&["backup", "release"]).await?;
    operator.run(&["check", "--read-data"]).await?;
    push(&models, 2).await
}

/// Gives the second group its `old` disks, and goes on without what it has lost.
async fn accept_loss(
    cluster: &Cluster,
    old: &TempDir,
    node: &mut Node,
    config: &lab_s3::Config,
) -> Result<()> {
    node.process.kill();
    exchange_disks(cluster, Some(old)).await?;
    go_on_without_the_lost_writes(node, config).await
}

async fn go_on_without_the_lost_writes(node: &mut Node, config: &lab_s3::Config) -> Result<()> {
    for words in [&["etcd", "accept-loss", "--group", "2"][..], &["backup", "take-over"]] {
        node.operator.run(&[words, &config.arguments()].concat()).await?;
    }
    node.process.restart().await
}

#[tokio::test]
async fn a_repository_that_outlasts_the_loss_of_another_groups_writes_is_listed() -> Result<()> {
    lose_entries_of_the_index(false).await
}

#[tokio::test]
async fn a_loss_that_only_another_group_remembers_is_noticed() -> Result<()> {
    lose_entries_of_the_index(true).await
}

#[tokio::test]
async fn a_flipped_bit_in_what_one_group_remembers_of_another_is_no_loss() -> Result<()> {
    let shape = Shape { etcd_groups: 2, ..ONE_ETCD_GROUP };
    let (cluster, cell) =
        (Cluster::temporary(shape, Options::default()).await?, S3::start().await?);
    let (mut node, _config) = node_on(&cluster, &cell).await?;
    let client = Client::new(&node.url).token(&node.operator.token);
    for number in 0..32 {
        client.model(&format!("owner{number}/model")).create(false).await?;
    }
    node.process.kill();
    let first = &cluster.etcd_config().groups[0];
    let runs = etcdctl(first, &["get", "--prefix", "neighbours/", "--write-out=json"])?;
    let http = reqwest::Client::builder().no_proxy().build()?;
    for run in serde_json::from_str::<Value>(&runs)?["kvs"].as_array().context("no runs")? {
        let mut value = BASE64_STANDARD.decode(run["value"].as_str().context("no value")?)?;
        // This is in the id of the same process's run in the second group.
        *value.iter_mut().nth_back(7).context("too short")? ^= 0x40;
        let put = json!({"key": run["key"], "value": BASE64_STANDARD.encode(value)}).to_string();
        http.post(format!("{}/v3/kv/put", first[0])).body(put).send().await?.error_for_status()?;
    }
    node.process.restart().await?;
    client.model("owner0/another").create(false).await.map_err(Into::into)
}

/// A client of two groups with a partition in each. Only the groups remember what it writes.
async fn start_without_memory(cluster: &Cluster) -> Result<Metadata, Error> {
    let engine = EtcdEngine::connect(cluster.etcd_config()).await?;
    engine.use_witness(Arc::new(Forgetful)).await?;
    Ok(Metadata::new(engine, 2))
}

pub(crate) struct Forgetful;

#[tessera_runtime::boxed]
impl ProgressWitness for Forgetful {
    async fn read(&self, _name: &str) -> Result<Vec<Bytes>, Error> {
        Ok(Vec::new())
    }

    async fn write(&self, _name: &str, _checkpoint: Bytes) -> Result<(), Error> {
        Ok(())
    }

    fn is_shared(&self) -> bool {
        false
    }

    async fn notices(&self) -> Result<Vec<String>, Error> {
        Ok(Vec::new())
    }

    async fn post_notice(&self, _name: &str) -> Result<Vec<String>, Error> {
        Ok(Vec::new())
    }

    async fn remove_notice(&self, _name: &str) -> Result<(), Error> {
        Ok(())
    }

    fn own_folder(&self) -> &Path {
        Path::new("/nonexistent")
    }
}

#[tokio::test]
async fn what_groups_remember_does_not_grow_with_restarts_and_still_shows_a_loss() -> Result<()> {
    let shape = Shape { etcd_groups: 2, ..ONE_ETCD_GROUP };
    let cluster = Cluster::temporary(shape, Options::default()).await?;
    let first = &cluster.etcd_config().groups[0];
    let keys = || etcdctl(first, &["get", "--prefix", "neighbours/", "--keys-only"]);
    let restart_and_write = async |partitions: &[u16]| {
        let metadata = start_without_memory(&cluster).await?;
        for partition in partitions {
            metadata.put(&Key::new(Partition(*partition)), &Note).await?;
        }
        anyhow::Ok(metadata)
    };
    for _ in 0..100 {
        restart_and_write(&[1, 0]).await?;
    }
    ensure!(keys()?.split_whitespace().count() <= 32, "{}", keys()?);
    let summary = etcdctl(first, &["get", "neighbours", "--print-value-only", "--hex"])?;
    ensure!((1..200).contains(&summary.matches("\\x").count()), "{summary}");

    let old = exchange_disks(&cluster, None).await?;
    restart_and_write(&[1, 0]).await?;
    // Once a start has folded every key, only the summary remembers that write.
    while !keys()?.trim().is_empty() {
        restart_and_write(&[0]).await?;
        restart_and_write(&[]).await?;
    }
    exchange_disks(&cluster, Some(&old)).await?;
    // This client does not compare the groups, and takes the second past its earlier progress.
    let other = Metadata::new(EtcdEngine::connect(cluster.etcd_config()).await?, 2);
    for _ in 0..10 {
        other.put(&Key::new(Partition(1)), &Note).await?;
    }
    ensure!(matches!(start_without_memory(&cluster).await, Err(Error::WentBack { group: 2 })));
    Ok(())
}

async fn lose_entries_of_the_index(is_other_evidence_lost: bool) -> Result<()> {
    let shape = Shape { etcd_groups: 2, ..ONE_ETCD_GROUP };
    let (cluster, cell) =
        (Cluster::temporary(shape, Options::default()).await?, S3::start().await?);
    if is_other_evidence_lost {
        stop_witnessing(&cell);
    }
    let (mut node, config) = node_on(&cluster, &cell).await?;
    let old = exchange_disks(&cluster, None).await?;
    let client = Client::new(&node.url).token(&node.operator.token);
    let owners: Vec<_> = (0..32).map(|number| format!("owner{number}")).collect();
    for owner in &owners {
        client.model(&format!("{owner}/model")).create(false).await?;
    }
    if is_other_evidence_lost {
        node.process.kill();
        run_files(&node)?.keys().try_for_each(fs::remove_file)?;
        exchange_disks(&cluster, Some(&old)).await?;
        ensure_refuses_to_start(&mut node, 2).await?;
        go_on_without_the_lost_writes(&mut node, &config).await?;
    } else {
        accept_loss(&cluster, &old, &mut node, &config).await?;
    }
    for owner in &owners {
        let exists = client.model(&format!("{owner}/model")).info("main").await.is_ok();
        let listed = client.list(&format!("/api/models?author={owner}")).await?;
        ensure!(listed.len() == usize::from(exists), "{owner} is shown {listed:?}");
    }
    Ok(())
}

#[tokio::test]
async fn the_legacy_hub_is_asked_again_once_a_group_has_lost_what_was_verified() -> Result<()> {
    let legacy = LegacyHub::start_with(&["--user=ada:hf_ada"]).await?;
    let models_at = |url: &str| {
        let client = Client::new(url).token("hf_ada");
        Vec::from_iter((0..REPOSITORIES).map(|it| client.model(&format!("ada/r{it}"))))
    };
    for model in models_at(&legacy.url) {
        model.create(false).await?;
    }
    push(&models_at(&legacy.url), 0).await?;
    let shape = Shape { etcd_groups: 2, ..ONE_ETCD_GROUP };
    let (cluster, cell) =
        (Cluster::temporary(shape, Options::default()).await?, S3::start().await?);
    let (mut node, config) =
        node_with(Node::options().legacy(&legacy.url), &cluster, &cell).await?;
    let old = exchange_disks(&cluster, None).await?;
    node.operator.migrate().await?;
    accept_loss(&cluster, &old, &mut node, &config).await?;
    ensure!(node.operator.json(&["migrate", "status"]).await?["phase"] != "verified");
    for number in 0..REPOSITORIES {
        let model = Client::new(&node.url).model(&format!("ada/r{number}"));
        model.resolve("main", PATH).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_store_whose_switches_were_lost_can_leave_a_hub_that_is_gone() -> Result<()> {
    let mut legacy = LegacyHub::start_with(&["--user=ada:hf_ada"]).await?;
    let models_at = |url: &str| {
        let client = Client::new(url).token("hf_ada");
        // So many that some are all but sure to lie in the second group.
        Vec::from_iter((0..32).map(|it| client.model(&format!("ada/r{it}"))))
    };
    for model in models_at(&legacy.url) {
        model.create(false).await?;
    }
    push(&models_at(&legacy.url), 0).await?;
    let shape = Shape { etcd_groups: 2, ..ONE_ETCD_GROUP };
    let (cluster, cell) =
        (Cluster::temporary(shape, Options::default()).await?, S3::start().await?);
    let (mut node, config) =
        node_with(Node::options().legacy(&legacy.url), &cluster, &cell).await?;
    node.operator.run(&["migrate", "start", "--no-switch"]).await?;
    node.operator.run(&["migrate", "wait"]).await?;
    let old = exchange_disks(&cluster, None).await?;
    node.operator.migrate().await?;
    legacy.process.kill();
    let with_hub = node.process.launch.arguments.clone();
    let at = with_hub.iter().position(|it| it == "--legacy").context("it has no hub")?;
    let without_hub = [&with_hub[..at], &with_hub[at + 2..]].concat();
    node.process.launch.arguments.clone_from(&without_hub);
    node.process.restart().await?;
    let merely_alive = Ready::Answering(format!("{}/health/live", node.url));
    let ready = std::mem::replace(&mut node.process.launch.ready, merely_alive);
    accept_loss(&cluster, &old, &mut node, &config).await?;

    let detach = ["migrate", "detach", "--unverified"];
    let refusal = node.operator.run(&detach).await.err().context("it is still detached")?;
    let refusal = format!("{refusal:#}");
    (node.process.launch.arguments, node.process.launch.ready) = (with_hub, ready);
    node.process.restart().await?;
    let words = Vec::from_iter(refusal.split([' ', ',', '\n', '"']));
    let salvage = async |named: &[&str]| {
        node.operator.run(&["migrate", "salvage", named[0], named[1], "--hub-is-gone"]).await
    };
    let named = words.windows(2).filter(|it| it[0].starts_with("models/"));
    future::try_join_all(named.map(salvage)).await?;
    node.operator.run(&detach).await?;
    node.process.launch.arguments = without_hub;
    node.process.restart().await?;
    for (number, model) in (0..).zip(models_at(&node.url)) {
        ensure_file(&model, "main", PATH, &content(number, 0)).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_copy_of_a_group_is_refused_even_if_it_has_made_more_writes_of_its_own() -> Result<()> {
    let cluster = Cluster::temporary(ONE_ETCD_GROUP, Options::default()).await?;
    let cell = S3::start().await?;
    let (mut node, _config) = node_on(&cluster, &cell).await?;
    let copy = exchange_disks(&cluster, None).await?;
    // A checkpoint has no token if the group was slow to store it.
    let model = Client::new(&node.url).token(&node.operator.token).model("ada/engine");
    model.create(false).await?;
    eventually("the node stops just after a checkpoint with a token", async || {
        model
            .push(Protocol::WholeFile, "main", PATH, content(0, rand::random::<u32>().into()))
            .await?;
        until_witnessed(&cluster, &cell).await?;
        node.process.kill();
        let marker =
            cell.edit(|all| all.iter().rfind(|it| it.0.contains("group")).map(|it| it.1.clone()));
        let has_token = marker.is_some_and(|marker| marker[8..16] != [0; 8]);
        if !has_token {
            node.process.restart().await?;
        }
        Ok(has_token)
    })
    .await?;

    exchange_disks(&cluster, Some(&copy)).await?;
    let notebook = Notebook::open(&cluster).await?;
    for number in 0..300 {
        notebook.write(&format!("{number}")).await?;
    }
    ensure_refuses_to_start(&mut node, 1).await?;
    ensure!(notebook.has("0").await.is_err());
    Ok(())
}

/// From now on the cell learns nothing of any group's progress, as in the last second of a node.
fn stop_witnessing(cell: &S3) {
    cell.misbehave(|it| {
        (it.verb == Verb::Put && it.key.contains("etcd-group")).then_some(Fault::Ignore)
    });
}

/// The files in which a node keeps the count of its own writes, and what they hold.
fn run_files(node: &Node) -> Result<BTreeMap<PathBuf, Vec<u8>>> {
    let paths = fs::read_dir(node.data())?.flatten().map(|entry| entry.path());
    let paths = paths.filter(|path| path.to_string_lossy().contains("etcd-run-"));
    paths.map(|path| Ok((path.clone(), fs::read(path)?))).collect()
}

/// Loses uploads in the last of `groups` groups, which the cell has not witnessed. Then other
/// writes take the group's progress past what it was. The node is left stopped.
async fn lose_unwitnessed_uploads(groups: usize) -> Result<(Cluster, S3, Node, lab_s3::Config)> {
    let shape = Shape { etcd_groups: groups, ..ONE_ETCD_GROUP };
    let (cluster, cell) =
        (Cluster::temporary(shape, Options::default()).await?, S3::start().await?);
    stop_witnessing(&cell);
    let (mut node, config) = node_on(&cluster, &cell).await?;
    let models = create(&node).await?;
    let old = exchange_disks(&cluster, None).await?;
    let before = run_files(&node)?;
    push(&models, 1).await?;
    eventually("the node notes its writes", async || Ok(run_files(&node)? != before)).await?;
    node.process.kill();
    exchange_disks(&cluster, Some(&old)).await?;
    let notebook = Notebook::open(&cluster).await?;
    for number in 0..300 {
        notebook.write(&format!("{number}")).await?;
    }
    Ok((cluster, cell, node, config))
}

#[tokio::test]
async fn a_node_that_restarts_notices_the_loss_of_its_own_last_writes() -> Result<()> {
    let (cluster, _cell, mut node, _config) = lose_unwitnessed_uploads(1).await?;
    ensure_refuses_to_start(&mut node, 1).await?;
    ensure!(Notebook::open(&cluster).await.is_err(), "the group is not stopped for everyone");
    Ok(())
}

/// A known issue, and expected to fail: `journal/bugs/rollback_without_a_trace.md`.
#[tokio::test]
#[should_panic = "the rollback went unnoticed"]
async fn a_rollback_is_noticed_although_no_node_or_cell_remembers_the_lost_writes() {
    let (_cluster, _cell, mut node, _config) = lose_unwitnessed_uploads(1).await.unwrap();
    run_files(&node).unwrap().keys().try_for_each(fs::remove_file).unwrap();
    assert!(node.process.restart().await.is_err(), "the rollback went unnoticed");
}

/// With two groups, some of the packs keep their records and lose only their pins and roots.
#[tokio::test]
async fn the_objects_of_lost_uploads_stay_until_the_operator_gives_them_up() -> Result<()> {
    let (cluster, cell, mut node, config) = lose_unwitnessed_uploads(2).await?;
    // An earlier release left the first group no memory of the second.
    etcdctl(&cluster.etcd_config().groups[0], &["del", "--prefix", "neighbours"])?;
    run_files(&node)?.keys().try_for_each(fs::remove_file)?;
    let (packs, operator) = (cell.packs(), node.operator.clone());
    node.process.restart().await?;
    let refusal = operator.run(COLLECT).await.unwrap_err().to_string();
    ensure!(refusal.contains("newer than the metadata") && cell.packs() == packs, "{refusal}");

    node.process.kill();
    let run = async |words: &[&str]| operator.run(&[words, &config.arguments()].concat()).await;
    run(&["backup", "take-over"]).await?;
    run(&["backup", "release"]).await?;
    node.process.restart().await?;
    operator.run(COLLECT).await.map(drop)
}

#[tokio::test]
async fn an_embedded_store_with_objects_in_s3_refuses_to_start_from_an_old_disk() -> Result<()> {
    let cell = S3::start().await?;
    let config = lab_s3::Config::new("", &[&cell])?;
    let mut node = Node::options().args(&config.arguments()).start().await?;
    let (models, data, old) = (create(&node).await?, node.data(), TempDir::new()?);
    node.process.kill();
    copy_disk(&data, old.path())?;
    let tally = fs::read(data.join("metadata.sqlite-tally"))?;
    let slots = tally.as_chunks::<8>().0.iter().step_by(2);
    let old_commits = slots.map(|slot| u64::from_le_bytes(*slot)).max();
    node.process.restart().await?;
    push(&models, 1).await?;
    // The tally may be one commit behind the database of a process that was killed.
    let is_ahead = async || Ok(witnessed(&cell, "sqlite") > old_commits.map(|count| count + 1));
    eventually("the progress is witnessed", is_ahead).await?;
    node.process.kill();

    // Each file is overwritten in place, as it is when a whole disk is put back.
    copy_disk(old.path(), &data)?;
    let refusal = format!("{:#}", node.process.restart().await.unwrap_err());
    ensure!(refusal.contains("its disk is an old one"), "{refusal}");
    let take_over = ["backup", "take-over", "--data", &data.to_string_lossy()];
    node.operator.run(&[&take_over[..], &config.arguments()].concat()).await?;
    node.process.restart().await?;
    ensure_check_names_the_loss(&node).await?;
    ensure_file(&models[0], "main", PATH, &content(0, 0)).await
}
