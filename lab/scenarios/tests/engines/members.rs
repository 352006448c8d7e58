//! Groups that are not what a node's settings say, or that an operator must attend to.

use std::process::Stdio;

use anyhow::{Context, Result, ensure};
use lab_cluster::{Cluster, Lifetime, Options, Plan, free_address};
use lab_driver::{Client, Protocol};
use lab_s3::S3;
use lab_scenarios::eventually;
use tessera_metadata::{Error, EtcdEngine};
use tokio::process::{Child, Command};

use crate::{MEMBERS, Notebook, ONE_ETCD_GROUP, ask, etcdctl, node_on, until_health_says};

/// An etcd with no guard.
pub(crate) fn bare_etcd(client: &str, peer: &str, flags: &[String]) -> Result<Child> {
    let mut command = Command::new(lab_tools::etcd()?.program("etcd"));
    command.args(["--listen-client-urls", client, "--advertise-client-urls", client]);
    command.args(["--listen-peer-urls", peer, "--initial-advertise-peer-urls", peer]).args(flags);
    Ok(command.stdout(Stdio::null()).stderr(Stdio::null()).kill_on_drop(true).spawn()?)
}

pub(crate) async fn until_it_answers(url: &str) -> Result<()> {
    eventually("etcd answers", async || Ok(etcdctl(&[url.into()], &["get", "label"]).is_ok())).await
}

async fn until_problem(notebook: &Notebook, words: &str) -> Result<()> {
    eventually(words, async || Ok(notebook.0.problems().await.concat().contains(words))).await
}

/// It ends by following `TesseraMetadataUnsound` in `docs/operate/runbooks.md`.
#[tokio::test]
async fn a_fourth_member_is_reported_and_keeps_new_nodes_out_until_it_is_removed() -> Result<()> {
    let cluster = Cluster::temporary(ONE_ETCD_GROUP, Options::default()).await?;
    let (notebook, urls) =
        (Notebook::open(&cluster).await?, cluster.etcd_config().groups.remove(0));
    let [client, peer] = [free_address()?, free_address()?].map(|at| format!("http://{at}"));
    let mut added = String::new();
    // etcd refuses until its members have been connected for five seconds.
    eventually("a member is added", async || {
        added = etcdctl(&urls, &["member", "add", "d", "--peer-urls", &peer]).unwrap_or_default();
        Ok(!added.is_empty())
    })
    .await?;
    let members = added.lines().find_map(|line| line.strip_prefix("ETCD_INITIAL_CLUSTER="));
    let flags = [
        "--name=d".into(),
        format!("--data-dir={}", cluster.data("d").display()),
        format!("--initial-cluster={}", members.context("no list")?.trim_matches('"')),
        "--initial-cluster-state=existing".into(),
    ];
    let _fourth = bare_etcd(&client, &peer, &flags)?;
    until_it_answers(&client).await?;

    until_problem(&notebook, "it has 4 members").await?;
    notebook.write("still works").await?;
    let mut with_fourth = cluster.etcd_config();
    with_fourth.groups[0][0] = client;
    for settings in [cluster.etcd_config(), with_fourth] {
        assert!(matches!(EtcdEngine::connect(settings).await, Err(Error::Misconfigured { .. })));
    }

    let id = added.split_whitespace().nth(1).context("no id")?;
    eventually("it is removed", async || Ok(etcdctl(&urls, &["member", "remove", id]).is_ok()))
        .await?;
    eventually("the alarm ends", async || Ok(notebook.0.problems().await.is_empty())).await?;
    ensure!(Notebook::open(&cluster).await?.has("still works").await?);
    Ok(())
}

#[tokio::test]
async fn a_list_that_names_one_member_three_times_is_refused_however_it_is_spelt() -> Result<()> {
    let cluster = Cluster::temporary(ONE_ETCD_GROUP, Options::default()).await?;
    let mut settings = cluster.etcd_config();
    let url = settings.groups[0][0].clone();
    let (host, port) = url.rsplit_once(':').context("no port")?;
    for zeros in [["", "", ""], ["", "0", "00"]] {
        settings.groups[0] = zeros.map(|zeros| format!("{host}:{zeros}{port}")).into();
        let refusal = EtcdEngine::connect(settings.clone()).await.err().context("it joined")?;
        ensure!(matches!(refusal, Error::Misconfigured { .. }), "{refusal}");
        ensure!(refusal.to_string().contains("name each member once"), "{refusal}");
    }
    Ok(())
}

#[tokio::test]
async fn a_url_that_leads_to_a_restored_copy_is_reported_and_never_believed() -> Result<()> {
    let cluster = Cluster::temporary(ONE_ETCD_GROUP, Options::default()).await?;
    let urls = cluster.etcd_config().groups.remove(0);
    let mut clients = Vec::new();
    for _ in 0..20 {
        clients.push(Notebook::open(&cluster).await?);
    }
    let [snapshot, data] =
        ["snapshot", "copy"].map(|name| cluster.data(name).display().to_string());
    etcdctl(&urls[..1], &["snapshot", "save", &snapshot])?;
    let peer = format!("http://{}", free_address()?);
    let flags = [format!("--data-dir={data}"), format!("--initial-cluster=default={peer}")];
    let advertised = format!("--initial-advertise-peer-urls={peer}");
    etcdctl(&urls, &["snapshot", "restore", &snapshot, &flags[0], &flags[1], &advertised])?;
    cluster.kill(MEMBERS[0]).await?;
    let _copy = bare_etcd(&urls[0], &peer, &flags)?;
    until_it_answers(&urls[0]).await?;

    for (number, client) in clients.iter().enumerate() {
        client.write(&format!("{number}")).await?;
        let key = format!("note/{number}\n");
        ensure!(etcdctl(&urls[1..], &["get", "p", "q", "--keys-only"])?.contains(&key), "{key}");
        ensure!(clients[(number + 1) % clients.len()].has(&format!("{number}")).await?);
    }
    until_problem(&clients[0], &format!("{} leads to another etcd cluster", urls[0])).await?;
    let refused = EtcdEngine::connect(cluster.etcd_config()).await;
    assert!(matches!(refused, Err(Error::Misconfigured { .. })));
    Ok(())
}

/// It follows the table of events in `docs/operate/deploy.md`.
///
/// Runbook: TesseraMetadataFilling
#[tokio::test]
async fn health_reports_a_group_at_its_quota_until_the_quota_is_raised() -> Result<()> {
    let (folder, cell) = (tempfile::tempdir()?, S3::start().await?);
    let etcd_flags = vec!["--quota-backend-bytes=2000000".into()];
    let mut plan =
        Plan::on_this_machine(ONE_ETCD_GROUP, Options { etcd_flags, ..Options::default() })?;
    let cluster = Cluster::lay_out(folder.path(), plan.clone(), Lifetime::Ours)?;
    cluster.found_etcd_groups()?;
    cluster.up().await?;
    let (mut node, _config) = node_on(&cluster, &cell).await?;
    let model = Client::new(&node.url).token(&node.operator.token).model("ada/engine");
    model.create(false).await?;
    until_health_says(&node, "healthy").await?;

    let notebook = Notebook::open(&cluster).await?;
    for number in 0..1000 {
        if notebook.write(&format!("{number:020000}")).await.is_err() {
            break;
        }
    }
    until_health_says(&node, "etcd group 1 has reached its quota").await?;
    ensure!(ask(&node, "/metrics").await?.contains("tessera_metadata_problems{group=\"1\"} 1"));
    eventually("the metrics show how full it is", async || {
        let metrics = ask(&node, "/metrics").await?;
        let value = |line: &str| {
            line.strip_prefix("tessera_metadata_used_bytes{group=\"1\"} ")?.parse().ok()
        };
        Ok(metrics.lines().find_map(value).is_some_and(|bytes: u64| bytes > 500_000))
    })
    .await?;
    // A full group must not keep a node from starting and reading.
    node.process.kill();
    node.process.restart().await?;
    model.tree("main").await?;

    plan.options.etcd_flags = vec!["--quota-backend-bytes=100000000".into()];
    let cluster = Cluster::lay_out(folder.path(), plan, Lifetime::Ours)?;
    for member in MEMBERS {
        cluster.kill(member).await?;
        cluster.start(member).await?;
    }
    etcdctl(&cluster.etcd_config().groups[0], &["alarm", "disarm"])?;
    until_health_says(&node, "healthy").await?;
    model.push(Protocol::WholeFile, "main", "weights.bin", vec![7; 1000]).await?;

    // And `TesseraMetadataFailing` in `docs/operate/runbooks.md`.
    futures::future::try_join_all(MEMBERS[1..].iter().map(|member| cluster.kill(member))).await?;
    until_health_says(&node, "8 of 8 partitions").await?;
    cluster.up().await?;
    until_health_says(&node, "healthy").await
}

/// It follows "A member does not answer" in `docs/operate/runbooks.md`.
#[tokio::test]
async fn a_dead_member_is_reported_until_it_is_back() -> Result<()> {
    let cluster = Cluster::temporary(ONE_ETCD_GROUP, Options::default()).await?;
    let (notebook, urls) = (Notebook::open(&cluster).await?, &cluster.etcd_config().groups[0]);
    cluster.kill(MEMBERS[1]).await?;
    until_problem(&notebook, &format!("{} does not answer", urls[1])).await?;
    Notebook::open(&cluster).await?.write("a node can still start").await?;
    cluster.start(MEMBERS[1]).await?;
    eventually("the alarm ends", async || Ok(notebook.0.problems().await.is_empty())).await
}
