//! Adding and retiring etcd groups while the store serves.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

use anyhow::{Context, Result, ensure};
use futures::{TryStreamExt, future};
use lab_cluster::{Cluster, Node, NodeOptions, Options, Shape};
use lab_driver::{Client, Repository};
use lab_s3::{Config, S3};
use lab_scenarios::{Relay, ensure_file, eventually, overtake};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tessera_metadata::{
    Error, EtcdEngine, EtcdSettings, Key, Metadata, Partition, Position, Record, Regrouping,
    Transaction,
};
use tokio::net::{TcpListener, TcpStream};

use crate::addresses::replace;
use crate::rollback::{
    COLLECT, Forgetful, PATH, REPOSITORIES, content, create, exchange_disks_of, push,
};
use crate::{MEMBERS, ONE_ETCD_GROUP, etcdctl, until_health_says};

pub(crate) const PARTITIONS: u16 = 8;

pub(crate) async fn groups(count: usize) -> Result<Cluster> {
    Cluster::temporary(Shape { etcd_groups: count, ..ONE_ETCD_GROUP }, Options::default()).await
}

pub(crate) fn urls(cluster: &Cluster, number: usize) -> Vec<String> {
    cluster.etcd_config().groups.swap_remove(number - 1)
}

fn first_group(cluster: &Cluster) -> EtcdSettings {
    EtcdSettings { groups: vec![urls(cluster, 1)], ..cluster.etcd_config() }
}

/// A client whose settings name only the first group, and whose witness remembers nothing.
pub(crate) async fn connect(cluster: &Cluster) -> Result<(Metadata, Regrouping), Error> {
    connect_with(first_group(cluster)).await
}

pub(crate) fn naming(groups: impl IntoIterator<Item = Vec<String>>) -> EtcdSettings {
    EtcdSettings { groups: Vec::from_iter(groups), ..EtcdSettings::default() }
}

pub(crate) async fn connect_with(settings: EtcdSettings) -> Result<(Metadata, Regrouping), Error> {
    let metadata = Metadata::new(EtcdEngine::connect(settings).await?, PARTITIONS);
    metadata.use_witness(Arc::new(Forgetful)).await?;
    Ok((metadata.clone(), metadata.regrouping().expect("it is on etcd")))
}

/// A round may fail on a busy machine, and its worker then runs another.
pub(crate) async fn finish(groups: &Regrouping) -> Result<()> {
    while !groups.status().await?.done {
        match groups.run_round().await {
            Err(Error::Unavailable { cause }) => eprintln!("a round has failed: {cause}"),
            ended => ended?,
        }
    }
    Ok(())
}

pub(crate) async fn shut_down(cluster: &Cluster, number: usize) -> Result<()> {
    for member in 3 * number - 3..3 * number {
        cluster.kill(&format!("etcd-{member}")).await?;
    }
    Ok(())
}

fn count_keys(cluster: &Cluster, number: usize, prefix: &str) -> Result<u64> {
    let found = etcdctl(
        &urls(cluster, number),
        &["get", "--prefix", prefix, "--keys-only", "--write-out=json"],
    )?;
    Ok(serde_json::from_str::<Value>(&found)?["count"].as_u64().unwrap_or(0))
}

/// How far a group has the run that was `seen` at some position.
fn last_position(cluster: &Cluster, number: usize, seen: Option<Position>) -> Result<Position> {
    let seen = seen.context("etcd has positions")?.to_string();
    let run = seen.split_once('_').context("no run")?.0;
    let key = format!("batches/{run:0>16}");
    let found = etcdctl(&urls(cluster, number), &["get", &key, "--write-out=json"])?;
    let count = serde_json::from_str::<Value>(&found)?["kvs"][0]["version"].as_u64();
    format!("{run}_{:x}", count.context("it never wrote there")?)
        .parse()
        .ok()
        .context("no position")
}

/// Each partition has exactly one, under its number. A step deletes it and puts the next.
#[derive(Serialize, Deserialize)]
pub(crate) struct Token(pub(crate) u64);

impl Record for Token {
    const TABLE: &'static str = "note-token";
}

pub(crate) fn token(partition: Partition, number: u64) -> Key<Token> {
    Key::new(partition).with(number.to_be_bytes())
}

pub(crate) async fn tokens(metadata: &Metadata, partition: Partition) -> Result<Vec<u64>, Error> {
    let found = metadata.scan(&Key::<Token>::new(partition), None, 10).await?;
    Ok(found.into_iter().map(|(_, it)| it.value.0).collect())
}

#[tokio::test(flavor = "multi_thread")]
async fn reads_and_commits_are_right_from_one_group_to_three_and_back_to_two() -> Result<()> {
    let cluster = groups(3).await?;
    let ((metadata, groups), (writer, _)) = (connect(&cluster).await?, connect(&cluster).await?);
    let ((reader, _), (asleep, _)) = (connect(&cluster).await?, connect(&cluster).await?);
    for partition in metadata.partitions() {
        metadata.put(&token(partition, 0), &Token(0)).await?;
        for page in 0..3u8 {
            let mut transaction = Transaction::new(partition);
            (0..=255).for_each(|it| {
                transaction.put(&Key::new(partition).with([page, it]), &crate::Note)
            });
            ensure!(metadata.commit(transaction).await?.is_committed());
        }
    }
    let (is_over, acknowledged) =
        (AtomicBool::new(false), [0; PARTITIONS as usize].map(AtomicU64::new));
    let write = async |partition: Partition| {
        let latest = &acknowledged[usize::from(partition.0)];
        let mut version = writer.get(&token(partition, 0)).await?.map(|it| it.version);
        while !is_over.load(SeqCst) {
            let (number, mut step) = (latest.load(SeqCst), Transaction::new(partition));
            step.require(&token(partition, number), version);
            step.delete(&token(partition, number));
            step.put(&token(partition, number + 1), &Token(number + 1));
            version = Some(writer.commit(step).await?.version().context("a version has changed")?);
            latest.store(number + 1, SeqCst);
        }
        anyhow::Ok(())
    };
    let check = async |client: &Metadata| {
        let least = acknowledged.each_ref().map(|it| it.load(SeqCst));
        let table: Vec<_> = client.scan_table::<Token>().try_collect().await?;
        ensure!(table.len() == least.len(), "a table has {} tokens", table.len());
        for (partition, least) in client.partitions().zip(least) {
            let found = tokens(client, partition).await?;
            ensure!(matches!(found[..], [one] if one >= least), "{found:?} after {least}");
            ensure!(
                client.glance().scan(&Key::<Token>::new(partition), None, 10).await?.len() == 1
            );
        }
        Ok(())
    };
    let read = async {
        while !is_over.load(SeqCst) {
            check(&reader).await?;
        }
        Ok(())
    };
    let regroup = async {
        for number in [2, 3] {
            groups.add(urls(&cluster, number)).await?;
            finish(&groups).await?;
        }
        check(&asleep).await?;
        asleep.put(&Key::new(Partition(1)).with([0, 0]), &crate::Note).await?;
        // Any slow call makes a client read the list of groups, and it then forgets a retired one.
        let seen = asleep.position(Partition(1));
        groups.retire(2).await?;
        finish(&groups).await?;
        is_over.store(true, SeqCst);
        Ok(seen)
    };
    let (_, (), seen) =
        tokio::try_join!(future::try_join_all(metadata.partitions().map(write)), read, regroup)?;

    let shares = Vec::from_iter(groups.status().await?.groups.iter().map(|it| it.partitions));
    ensure!(shares == [4, 0, 4], "{shares:?}");
    ensure!(count_keys(&cluster, 2, "p")? == 0 && count_keys(&cluster, 3, "p")? == 4 * 769);
    ensure!((1..=3).all(|number| count_keys(&cluster, number, "dirty/").is_ok_and(|it| it == 0)));
    let position = last_position(&cluster, 2, seen)?;
    shut_down(&cluster, 2).await?;
    for client in [asleep, connect(&cluster).await?.0] {
        check(&client).await?;
        ensure!(client.scan_table::<crate::Note>().try_collect::<Vec<_>>().await?.len() == 8 * 768);
        ensure!(
            client.has_reached(&[position]).await?
                && !client.has_reached(&[position.next()]).await?
        );
        client.confirm_current().await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_group_that_forgets_having_given_a_partition_away_is_stopped_without_a_witness()
-> Result<()> {
    let cluster = groups(2).await?;
    let ((metadata, groups), moved) = (connect(&cluster).await?, Partition(1));
    metadata.put(&token(moved, 0), &Token(0)).await?;
    groups.add(urls(&cluster, 2)).await?;
    let (collector, _) = connect(&cluster).await?;
    let old = exchange_disks_of(&cluster, 1, None).await?;
    finish(&groups).await?;
    metadata.put(&token(moved, 1), &Token(1)).await?;
    drop((metadata, groups));
    exchange_disks_of(&cluster, 1, Some(&old)).await?;

    ensure!(matches!(collector.confirm_current().await, Err(Error::WentBack { group: 1 })));
    ensure!(matches!(connect(&cluster).await, Err(Error::WentBack { group: 1 })));
    EtcdEngine::accept_loss(&first_group(&cluster), 1).await?;
    let (metadata, groups) = connect(&cluster).await?;
    finish(&groups).await?;
    ensure!(tokens(&metadata, moved).await? == [0, 1]);
    Ok(())
}

#[tokio::test]
async fn a_partition_that_its_new_group_has_lost_is_never_read_as_empty() -> Result<()> {
    let cluster = groups(2).await?;
    let (metadata, groups) = connect(&cluster).await?;
    metadata.put(&token(Partition(1), 0), &Token(0)).await?;
    groups.add(urls(&cluster, 2)).await?;
    let old = exchange_disks_of(&cluster, 2, None).await?;
    finish(&groups).await?;
    drop((metadata, groups));
    let right = exchange_disks_of(&cluster, 2, Some(&old)).await?;

    let unwary = Metadata::new(EtcdEngine::connect(first_group(&cluster)).await?, PARTITIONS);
    ensure!(tokens(&unwary, Partition(1)).await.is_err());
    ensure!(matches!(connect(&cluster).await, Err(Error::WentBack { group: 2 })));
    let accepted = EtcdEngine::accept_loss(&first_group(&cluster), 2).await;
    ensure!(matches!(accepted, Err(Error::DamagedStore { .. })), "{accepted:?}");
    ensure!(
        matches!(connect(&cluster).await, Err(Error::WentBack { group: 2 })),
        "it answers again"
    );
    exchange_disks_of(&cluster, 2, Some(&right)).await?;
    ensure!(tokens(&connect(&cluster).await?.0, Partition(1)).await? == [0]);
    Ok(())
}

/// No node can tell a first group whose members have all moved from a copy of it.
#[tokio::test]
async fn a_first_group_that_may_be_a_copy_leads_nobody_to_the_added_groups() -> Result<()> {
    let cluster = groups(2).await?;
    connect(&cluster).await?.1.add(urls(&cluster, 2)).await?;
    let first = urls(&cluster, 1);
    let proxies = future::try_join_all(first.iter().map(|url| Relay::to(url))).await?;
    EtcdEngine::connect(naming(vec![proxies.iter().map(|it| it.url.clone()).collect()])).await?;

    for member in MEMBERS {
        replace(&cluster, member).await?;
    }
    let copy = naming(vec![cluster.etcd_urls(0)]);
    for outcome in
        [EtcdEngine::accept_loss(&copy, 2).await, EtcdEngine::connect(copy).await.map(drop)]
    {
        let refusal = outcome.err().context("the stored URLs were followed")?;
        ensure!(refusal.to_string().contains("name all 2 groups"), "{refusal}");
    }
    EtcdEngine::connect(naming(vec![cluster.etcd_urls(0), urls(&cluster, 2)])).await?;
    Ok(())
}

/// A store of a few files, whose settings name only the first of a cluster's groups.
struct Store {
    cluster: Cluster,
    cell: S3,
    config: Config,
    gateway: Node,
}

impl Store {
    async fn on(cluster: Cluster) -> Result<Self> {
        let cell = S3::start().await?;
        let config = config(&cluster, 1, &cell)?;
        let gateway = options(&config, "gateway").start().await?;
        create(&gateway).await?;
        Ok(Self { cluster, cell, config, gateway })
    }

    async fn add(&self, number: usize, flags: &[&str]) -> Result<Value> {
        let urls = urls(&self.cluster, number).join(",");
        self.gateway.operator.json(&[&["etcd", "add-group", &urls], flags].concat()).await
    }

    /// Pushes this version of every file, and reads it back.
    async fn push(&self, version: u64) -> Result<()> {
        push(&models(&self.gateway), version).await?;
        ensure_version(&self.gateway, version).await
    }
}

fn config(cluster: &Cluster, number: usize, cell: &S3) -> Result<Config> {
    let groups = json!([urls(cluster, number)]);
    Config::new(&format!("partitions = {PARTITIONS}\n[etcd]\ngroups = {groups}"), &[cell])
}

fn options(config: &Config, roles: &str) -> NodeOptions {
    Node::options()
        .env("TESSERA_CACHE_MEMORY", "0")
        .args(&config.arguments())
        .args(&["--roles", roles])
}

fn models(node: &Node) -> Vec<Repository> {
    let client = Client::new(&node.url).token(&node.operator.token);
    (0..REPOSITORIES).map(|it| client.model(&format!("ada/r{it}"))).collect()
}

async fn ensure_version(node: &Node, version: u64) -> Result<()> {
    for (number, model) in (0..).zip(models(node)) {
        ensure_file(&model, "main", PATH, &content(number, version)).await?;
    }
    Ok(())
}

fn shares(status: &Value) -> Value {
    status["groups"]
        .as_array()
        .into_iter()
        .flatten()
        .map(|it| json!([it["state"], it["partitions"]]))
        .collect()
}

/// Orders that the second group be added, and kills the worker once a move has come as far as `step`.
async fn interrupt_a_move(store: &Store, step: &str) -> Result<()> {
    let mut worker = options(&store.config, "worker").start().await?;
    let gate = worker.gates.close(step)?;
    store.add(2, &["--no-wait"]).await?;
    gate.reached().await?;
    worker.process.kill();
    Ok(())
}

async fn a_dead_worker_stops_nothing(step: &str) -> Result<()> {
    let store = Store::on(groups(2).await?).await?;
    interrupt_a_move(&store, step).await?;
    ensure_version(&store.gateway, 0).await?;
    store.push(1).await?;
    let (operator, packs) = (&store.gateway.operator, store.cell.packs());
    operator.run(COLLECT).await?;

    let _worker = options(&store.config, "worker").start().await?;
    ensure!(shares(&store.add(2, &[]).await?) == json!([["active", 4], ["active", 4]]));
    operator.run(COLLECT).await?;
    ensure!(store.cell.packs() == packs);
    operator.run(&["check", "--read-data"]).await?;
    ensure_version(&store.gateway, 1).await
}

#[tokio::test]
async fn a_worker_that_dies_after_copying_stops_nothing() -> Result<()> {
    a_dead_worker_stops_nothing("regroup-after-copy").await
}

#[tokio::test]
async fn a_worker_that_dies_in_a_freeze_stops_nothing() -> Result<()> {
    a_dead_worker_stops_nothing("regroup-after-freeze").await
}

#[tokio::test]
async fn a_worker_that_dies_after_handing_over_stops_nothing() -> Result<()> {
    a_dead_worker_stops_nothing("regroup-after-handover").await
}

#[tokio::test]
async fn a_backup_from_the_middle_of_a_move_restores_into_one_group() -> Result<()> {
    let store = Store::on(groups(3).await?).await?;
    interrupt_a_move(&store, "regroup-after-handover").await?;
    let (operator, file) = (&store.gateway.operator, store.cluster.data("backup"));
    let (file, restored) = (file.to_string_lossy(), config(&store.cluster, 3, &store.cell)?);
    for (verb, config) in [("create", &store.config), ("restore", &restored)] {
        operator.run(&[&["backup", verb, &file][..], &config.arguments()].concat()).await?;
    }
    let node = options(&restored, "gateway").start().await?;
    ensure!(shares(&node.operator.json(&["etcd", "groups"]).await?) == json!([["active", 8]]));
    node.operator.run(&["check", "--read-data"]).await?;
    ensure_version(&node, 0).await
}

#[tokio::test]
async fn a_retired_group_is_needed_by_no_paused_node_no_old_settings_and_no_collection()
-> Result<()> {
    let (cluster, cell) = (groups(3).await?, S3::start().await?);
    let founders = json!([urls(&cluster, 1), urls(&cluster, 2)]);
    let config =
        Config::new(&format!("partitions = {PARTITIONS}\n[etcd]\ngroups = {founders}"), &[&cell])?;
    let (mut paused, gateway) = (
        options(&config, "gateway").start().await?,
        options(&config, "gateway,worker").start().await?,
    );
    let mut store = Store { cluster, cell, config, gateway };
    create(&paused).await?;
    paused.process.pause()?;
    store.add(3, &["--no-wait"]).await?;
    let status = store.gateway.operator.json(&["etcd", "retire-group", "2"]).await?;
    ensure!(shares(&status) == json!([["active", 4], ["retired", 0], ["active", 4]]), "{status}");
    let refusal = store.add(2, &[]).await.err().context("a retired group was added")?;
    ensure!(refusal.to_string().contains("on empty disks"), "{refusal}");
    shut_down(&store.cluster, 2).await?;
    store.push(1).await?;

    paused.process.resume()?;
    ensure_version(&paused, 1).await?;
    push(&models(&paused), 2).await?;
    store.gateway.process.kill();
    store.gateway.process.restart().await?;
    ensure_version(&store.gateway, 2).await?;
    until_health_says(&store.gateway, "healthy").await?;
    // The names of the first objects have positions in the retired group.
    for model in models(&store.gateway) {
        model.delete().await?;
    }
    let is_collected =
        async || store.gateway.operator.run(COLLECT).await.map(|_| store.cell.packs().is_empty());
    eventually("every pack is collected", is_collected).await
}

#[tokio::test]
async fn a_full_group_gives_partitions_away() -> Result<()> {
    let small =
        Options { etcd_flags: vec!["--quota-backend-bytes=4000000".into()], ..Options::default() };
    let store =
        Store::on(Cluster::temporary(Shape { etcd_groups: 2, ..ONE_ETCD_GROUP }, small).await?)
            .await?;
    let _worker = options(&store.config, "worker").start().await?;
    let fill =
        |_| etcdctl(&urls(&store.cluster, 1), &["put", "filler", &"x".repeat(100_000)]).err();
    ensure!(
        (0..200).filter_map(fill).any(|it| it.to_string().contains("space exceeded")),
        "it is not full"
    );
    ensure!(shares(&store.add(2, &[]).await?) == json!([["active", 4], ["active", 4]]));
    ensure_version(&store.gateway, 0).await
}

#[tokio::test]
async fn orders_that_cannot_be_carried_out_are_refused_and_change_nothing() -> Result<()> {
    let store = Store::on(groups(3).await?).await?;
    let of_another_store =
        EtcdSettings { groups: vec![urls(&store.cluster, 3)], ..store.cluster.etcd_config() };
    EtcdEngine::connect(of_another_store).await?;
    let (new, used) = (urls(&store.cluster, 2), urls(&store.cluster, 3).join(","));
    for (order, cause) in [
        (&["retire-group", "1"][..], "must stay"),
        (&["retire-group", "2"], "from 1 to 1"),
        (&["add-group", &new[0]], "3 members"),
        (&["add-group", &new[0], &new[0], &new[1]], "more than once"),
        (&["add-group", "a", "b", "c"], "http://"),
        (&["add-group", &used], "in use"),
    ] {
        let refusal = store.gateway.operator.run(&[&["etcd"], order].concat()).await.err();
        ensure!(
            refusal.as_ref().is_some_and(|it| it.to_string().contains(cause)),
            "{order:?}: {refusal:?}"
        );
    }
    ensure!(shares(&store.add(1, &[]).await?) == json!([["active", 8]]));
    let waiting = store.add(2, &["--no-wait"]).await?;
    ensure!(
        waiting["partitions_to_move"] == 4 && waiting["problem"].to_string().contains("worker"),
        "{waiting}"
    );
    Ok(())
}

#[tokio::test]
async fn a_group_whose_order_was_overtaken_can_be_added_afterwards() -> Result<()> {
    let store = Store::on(groups(3).await?).await?;
    let worker = options(&store.config, "worker").start().await?;
    store.push(0).await?;
    let (gate, second) =
        (store.gateway.gates.close("group-before-listing")?, urls(&store.cluster, 2).join(","));
    let other_order = ["etcd", "add-group", &second];
    let (overtaken, _) =
        overtake(gate, store.add(3, &[]), worker.operator.run(&other_order)).await?;
    ensure!(overtaken.is_err());
    ensure!(store.add(3, &[]).await?["groups"][2]["state"] == "active");
    ensure_version(&options(&store.config, "gateway").start().await?, 0).await
}

#[tokio::test]
async fn a_new_group_may_have_the_address_that_a_member_of_another_has_left() -> Result<()> {
    let cluster = groups(2).await?;
    let (groups, before) = (connect(&cluster).await?.1, urls(&cluster, 2));
    groups.add(before.clone()).await?;
    finish(&groups).await?;
    replace(&cluster, "etcd-5").await?;
    let has_moved = async || Ok(groups.status().await?.groups[1].urls == cluster.etcd_urls(1));
    eventually("the new address is shown", has_moved).await?;

    let third = Cluster::temporary(ONE_ETCD_GROUP, Options::default()).await?;
    let address = |url: &str| url.trim_start_matches("http://").to_owned();
    let (left, member) =
        (TcpListener::bind(address(&before[2])).await?, address(&urls(&third, 1)[0]));
    tokio::spawn(async move {
        while let (Ok((mut from, _)), Ok(mut to)) =
            (left.accept().await, TcpStream::connect(&member).await)
        {
            tokio::spawn(async move { tokio::io::copy_bidirectional(&mut from, &mut to).await });
        }
    });
    groups.add([&before[2..], &urls(&third, 1)[1..]].concat()).await?;
    finish(&connect(&cluster).await?.1).await
}

#[tokio::test]
async fn the_settings_may_name_a_retired_group_and_the_one_that_has_its_urls() -> Result<()> {
    let cluster = groups(2).await?;
    let named = |numbers: &[usize]| naming(numbers.iter().map(|it| urls(&cluster, *it)));
    let (_, groups) = connect_with(named(&[1, 2])).await?;
    groups.retire(2).await?;
    finish(&groups).await?;
    cluster.found_etcd_group_again(1).await?;
    groups.add(urls(&cluster, 2)).await?;
    finish(&connect_with(named(&[1, 2, 2])).await?.1).await
}

#[tokio::test]
async fn a_moved_member_is_shown_by_a_node_that_never_knew_its_stored_address() -> Result<()> {
    let cluster = groups(2).await?;
    connect(&cluster).await?.1.add(urls(&cluster, 2)).await?;
    replace(&cluster, "etcd-5").await?;
    let (_, groups) = connect_with(naming([0, 1].map(|it| cluster.etcd_urls(it)))).await?;
    assert_eq!(groups.status().await?.groups[1].urls, cluster.etcd_urls(1));
    Ok(())
}
