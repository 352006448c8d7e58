//! Reads from two members of an etcd group, and what a client sends to a group that is slow.

use std::cell::Cell;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future;
use lab_cluster::{Cluster, Options};
use lab_scenarios::{Direction, Fault, Relay, eventually};
use prometheus_client::encoding::text::encode;
use prometheus_client::registry::Registry;
use tessera_metadata::{EtcdEngine, Key, Metadata, Partition, Transaction};
use tokio::time::{sleep, timeout};

use crate::regroup::naming;
use crate::{MEMBERS, Note, Notebook, ONE_ETCD_GROUP, etcdctl, node_on};

/// The value of a member's metric whose line begins with `name`.
async fn metric(cluster: &Cluster, member: usize, name: &str) -> Result<u64> {
    let url = format!("{}/metrics", cluster.etcd_config().groups[0][member]);
    let text = reqwest::Client::builder().no_proxy().build()?.get(url).send().await?.text().await?;
    let value = text.lines().find(|it| it.starts_with(name)).and_then(|it| it.rsplit(' ').next());
    Ok(value.context("no such metric")?.parse()?)
}

async fn requests(cluster: &Cluster, member: usize) -> Result<u64> {
    metric(cluster, member, "grpc_server_started_total{grpc_method=\"Txn\"").await
}

async fn log_length(cluster: &Cluster, member: usize) -> Result<u64> {
    metric(cluster, member, "etcd_server_proposals_committed_total").await
}

#[tokio::test]
async fn most_reads_of_a_quiet_partition_ask_two_members_and_none_misses_a_write() -> Result<()> {
    let cluster = Cluster::temporary(ONE_ETCD_GROUP, Options::default()).await?;
    let (reader, writer) = (Notebook::open(&cluster).await?, Notebook::open(&cluster).await?);
    let mut registry = Registry::default();
    reader.0.register_metrics(&mut registry);
    let reads_of_two = || -> Result<u64> {
        let mut text = String::new();
        encode(&mut text, &registry)?;
        let count = text.lines().find_map(|it| it.strip_prefix("metadata_reads_of_two_total "));
        Ok(count.context("no such metric")?.parse()?)
    };
    for name in ["first", "second", "third"] {
        // On a busy machine, a member may be late for a while, or be asked as a hedge.
        eventually("most reads ask two members", async || {
            let before = reads_of_two()?;
            for _ in 0..20 {
                ensure!(!reader.has(name).await?);
            }
            Ok(reads_of_two()? > before + 10)
        })
        .await?;
        writer.write(name).await?;
        ensure!(reader.has(name).await?);
    }
    Ok(())
}

/// etcd's own timer and limit are far off, so only the guards can make it sync.
#[tokio::test]
async fn every_member_is_given_turns_to_sync_also_once_the_leader_is_dead() -> Result<()> {
    let cluster = Cluster::temporary(ONE_ETCD_GROUP, Options::default()).await?;
    let (notebook, written) = (Notebook::open(&cluster).await?, Cell::new(0));
    let mut members = vec![0, 1, 2];
    for _ in 0..2 {
        for member in &members {
            let syncs =
                || metric(&cluster, *member, "etcd_disk_backend_commit_duration_seconds_count");
            let before = syncs().await?;
            eventually("the member has synced three times", async || {
                notebook.write(&written.replace(written.get() + 1).to_string()).await?;
                Ok(syncs().await? >= before + 3)
            })
            .await?;
        }
        if members.len() == 3 {
            let leader = cluster.etcd_leader(0).await?;
            cluster.kill(&leader).await?;
            members.retain(|it| MEMBERS[*it] != leader);
        }
    }
    Ok(())
}

/// Otherwise all reads would wait twice a second until a second member had synced its log.
#[tokio::test]
async fn the_claim_of_a_checkpoint_counts_as_stamped() -> Result<()> {
    let cluster = Cluster::temporary(ONE_ETCD_GROUP, Options::default()).await?;
    let (urls, cell) = (&cluster.etcd_config().groups[0], lab_s3::S3::start().await?);
    let _node = node_on(&cluster, &cell).await?;
    let put_at = |key: &str, revision: u64| -> Result<Option<u64>> {
        let found = etcdctl(urls, &["get", key, "-w=json", &format!("--rev={revision}")])?;
        Ok(serde_json::from_str::<serde_json::Value>(&found)?["kvs"][0]["mod_revision"].as_u64())
    };
    eventually("a claim has put the count of stamps", async || {
        let Some(claimed) = put_at("witnessed", 0)? else { return Ok(false) };
        Ok(put_at("stamped", claimed)? == Some(claimed))
    })
    .await
}

#[tokio::test]
async fn reads_stay_out_of_the_log_whichever_member_is_frozen() -> Result<()> {
    let cluster = Cluster::temporary(ONE_ETCD_GROUP, Options::default()).await?;
    let notebook = Notebook::open(&cluster).await?;
    notebook.write("old").await?;
    for (frozen, name) in MEMBERS.into_iter().enumerate() {
        cluster.pause(name)?;
        let before = log_length(&cluster, (frozen + 1) % 3).await?;
        for _ in 0..200 {
            ensure!(notebook.has("old").await?);
        }
        // An election and the guards add a few entries.
        let added = log_length(&cluster, (frozen + 1) % 3).await? - before;
        ensure!(added < 20, "200 reads added {added} entries");
        cluster.resume(name)?;
    }
    Ok(())
}

#[tokio::test]
async fn a_read_that_waits_for_two_frozen_members_leaves_the_third_alone() -> Result<()> {
    let cluster = Cluster::temporary(ONE_ETCD_GROUP, Options::default()).await?;
    let notebook = Notebook::open(&cluster).await?;
    notebook.write("old").await?;
    for name in &MEMBERS[1..] {
        cluster.pause(name)?;
    }
    // A process stops only some time after its signal.
    while timeout(Duration::from_millis(500), notebook.has("old")).await.is_ok() {}
    let before = requests(&cluster, 0).await?;
    let wake = async {
        sleep(Duration::from_secs(6)).await;
        let sent = requests(&cluster, 0).await? - before;
        cluster.resume(MEMBERS[1]).map(|()| sent)
    };
    let (has_it, sent) = tokio::try_join!(notebook.has("old"), wake)?;
    // If that member leads, its guard asks it twice a second.
    ensure!(has_it && sent < 20, "it was sent {sent} requests");
    Ok(())
}

/// A pin is absent both before it is put and after it is consumed. Two members that each lack it
/// for one of those reasons must not be taken for a pair.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn whoever_reads_a_pin_and_then_its_root_finds_one_while_members_stutter() -> Result<()> {
    let cluster = Cluster::temporary(ONE_ETCD_GROUP, Options::default()).await?;
    let nodes = future::try_join_all((0..6).map(|_| Notebook::open(&cluster))).await?;
    let (pinned, is_done) = (Cell::new(0), Cell::new(false));
    let upload = async {
        for (number, node) in (1..=300).zip(nodes.iter().cycle()) {
            let [pin, root] = ["pin", "root"].map(|kind| format!("{kind} {number}"));
            node.write(&pin).await?;
            pinned.set(number);
            let mut transaction = Transaction::new(Partition(0));
            transaction.delete(&Key::<Note>::new(Partition(0)).with(&pin[..]));
            transaction.put(&Key::new(Partition(0)).with(&root[..]), &Note);
            ensure!(node.0.commit(transaction).await?.is_committed());
        }
        is_done.set(true);
        Ok(())
    };
    let mark = async |node: &Notebook| {
        while !is_done.get() {
            let number = pinned.get();
            let is_marked = node.has(&format!("pin {number}")).await?
                || node.has(&format!("root {number}")).await?;
            ensure!(is_marked || number == 0, "upload {number} has neither pin nor root");
        }
        Ok(())
    };
    let stutters = MEMBERS.map(|name| stutter(&cluster, name, &is_done));
    let marks = future::try_join_all(nodes.iter().map(mark));
    tokio::try_join!(upload, marks, future::try_join_all(stutters)).map(drop)
}

/// A process counts a batch once one member has answered. The other two may not have applied it yet.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_position_that_has_no_receipts_yet_is_not_taken_for_a_loss() -> Result<()> {
    let cluster = Cluster::temporary(ONE_ETCD_GROUP, Options::default()).await?;
    let nodes = future::try_join_all((0..6).map(|_| Notebook::open(&cluster))).await?;
    let is_done = Cell::new(false);
    let write = async {
        for number in 0..300 {
            nodes[0].write(&number.to_string()).await?;
        }
        is_done.set(true);
        Ok(())
    };
    let compare = async |node: &Notebook| {
        while !is_done.get() {
            let position = nodes[0].0.position(Partition(0)).context("etcd has positions")?;
            ensure!(node.0.has_reached(&[position]).await?, "{position:?} seems to be lost");
            tokio::task::yield_now().await;
        }
        Ok(())
    };
    let stutters = MEMBERS.map(|name| stutter(&cluster, name, &is_done));
    let comparisons = future::try_join_all(nodes[1..].iter().map(compare));
    tokio::try_join!(write, comparisons, future::try_join_all(stutters)).map(drop)
}

/// Freezes and wakes a member every few milliseconds.
async fn stutter(cluster: &Cluster, name: &str, is_done: &Cell<bool>) -> Result<()> {
    let moment = || sleep(Duration::from_millis(rand::random_range(0..10)));
    while !is_done.get() {
        cluster.pause(name)?;
        moment().await;
        cluster.resume(name)?;
        moment().await;
    }
    Ok(())
}

#[tokio::test]
async fn a_member_that_was_replaced_while_no_node_ran_can_be_one_of_a_pair() -> Result<()> {
    let cluster = Cluster::temporary(ONE_ETCD_GROUP, Options::default()).await?;
    Notebook::open(&cluster).await?.write("old").await?;
    cluster.kill(MEMBERS[0]).await?;
    cluster.empty_disk(MEMBERS[0])?;
    cluster.start(MEMBERS[0]).await?;
    cluster.kill(MEMBERS[1]).await?;
    let notebook = Notebook::open(&cluster).await?;
    ensure!(notebook.has("old").await?);
    notebook.write("new").await
}

/// A member that is reached anew may have restarted on a database that shows an earlier state.
#[tokio::test]
async fn an_answer_makes_no_pair_with_one_that_came_over_a_later_connection() -> Result<()> {
    let cluster = Cluster::temporary(ONE_ETCD_GROUP, Options::default()).await?;
    let relays =
        future::try_join_all(cluster.etcd_urls(0).iter().map(|url| Relay::to(url))).await?;
    let settings = naming([relays.iter().map(|relay| relay.url.clone()).collect()]);
    let notebook = Notebook(Metadata::new(EtcdEngine::connect(settings).await?, 1));
    notebook.write("old").await?;
    let stall = |relay: &Relay| relay.plan(Fault::StallAll, Direction::Sent, 0);
    let reconnect = |relay: &Relay| {
        relay.heal();
        relay.cut_stalled();
    };
    relays[1..].iter().for_each(stall);
    let before = relays[0].count(Direction::Received);
    let swap = async {
        let has_answered = async || Ok(relays[0].count(Direction::Received) > before + 200);
        eventually("the first member answers", has_answered).await?;
        stall(&relays[0]);
        reconnect(&relays[1]);
        sleep(Duration::from_secs(3)).await;
        anyhow::Ok(())
    };
    tokio::select! {
        Ok(_) = notebook.has("old") => anyhow::bail!("the two were taken for a pair"),
        swapped = swap => swapped?,
    }
    relays.iter().for_each(reconnect);
    eventually("it is read", async || Ok(notebook.has("old").await.unwrap_or(false))).await
}
