//! Members that are replaced at new addresses, of which neither the nodes nor the other guards are told.

use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join_all;
use lab_cluster::{ADMIN_TOKEN, Cluster, Options};
use lab_driver::{Client, Protocol};
use lab_s3::{Config, S3};
use lab_scenarios::files::noise;
use lab_scenarios::{Direction, Relay, ensure_file, eventually};
use parking_lot::Mutex;
use tempfile::TempDir;
use tessera_metadata::etcd_member::Member;
use tessera_metadata::{AddressBook, EtcdEngine, EtcdSettings, EtcdTls, Metadata};

use crate::damage::guards_held_at;
use crate::{MEMBERS, Notebook, ONE_ETCD_GROUP, ask, etcdctl, node_on};

pub(crate) async fn replace(cluster: &Cluster, member: &str) -> Result<()> {
    cluster.kill(member).await?;
    cluster.empty_disk(member)?;
    cluster.change_address(member)?;
    cluster.start(member).await
}

#[tokio::test]
async fn a_node_serves_while_all_three_members_move_and_starts_with_its_old_list() -> Result<()> {
    let (cluster, cell) =
        tokio::try_join!(Cluster::temporary(ONE_ETCD_GROUP, Options::default()), S3::start())?;
    let ((node, _config), bytes) = (node_on(&cluster, &cell).await?, noise(1, 100_000));
    let model = Client::new(&node.url).token(ADMIN_TOKEN).model("ada/moving");
    model.create(false).await?;
    model.push(Protocol::WholeFile, "main", "first.bin", bytes.clone()).await?;
    let keep_reading = async {
        loop {
            ensure_file(&model, "main", "first.bin", &bytes).await?;
        }
    };
    let replace_all = async {
        for member in MEMBERS {
            replace(&cluster, member).await?;
            model
                .push(Protocol::WholeFile, "main", &format!("{member}.bin"), bytes.clone())
                .await?;
        }
        anyhow::Ok(())
    };
    tokio::select! { failed = keep_reading => return failed, replaced = replace_all => replaced? }

    let last = cluster.etcd_urls(0).remove(2);
    eventually("the cells have the last address", async || {
        ask(&node, "/health/cluster").await?;
        Ok(mentions(&cell, &last))
    })
    .await?;
    drop(node);
    let (node, _config) = node_on(&cluster, &cell).await?;
    let model = Client::new(&node.url).model("ada/moving");
    for member in MEMBERS {
        ensure_file(&model, "main", &format!("{member}.bin"), &bytes).await?;
    }
    Ok(())
}

#[tokio::test]
async fn guards_and_nodes_with_an_old_address_survive_a_loss_of_power_over_tls() -> Result<()> {
    let options = Options { tls: true, ..Options::default() };
    let cluster = Cluster::temporary(ONE_ETCD_GROUP, options).await?;
    Notebook::open(&cluster).await?.write("before").await?;
    replace(&cluster, MEMBERS[0]).await?;
    let url = cluster.etcd_urls(0).remove(0);
    for guard in &MEMBERS[1..] {
        let noted = || std::fs::read_to_string(cluster.data(guard).join("moved-members"));
        eventually("a guard notes it", async || Ok(noted().is_ok_and(|it| it.contains(&url))))
            .await?;
    }
    cluster.down().await?;
    cluster.up().await?;

    cluster.kill(MEMBERS[1]).await?;
    let notebook = Notebook::open(&cluster).await?;
    ensure!(notebook.has("before").await?);
    notebook.write("after").await
}

#[tokio::test]
#[cfg_attr(not(debug_assertions), ignore = "gates exist only in debug builds")]
async fn a_member_whose_new_machine_dies_as_it_joins_can_move_again() -> Result<()> {
    let (options, gates) = guards_held_at(&[])?;
    let cluster = Cluster::temporary(ONE_ETCD_GROUP, options).await?;
    Notebook::open(&cluster).await?.write("before").await?;
    let gate = gates.path().join("guard.start");
    std::fs::write(&gate, "")?;
    let is_held = async || Ok(gates.path().join("guard.start.reached").exists());
    tokio::select! {
        ended = replace(&cluster, MEMBERS[0]) => bail!("it was not held: {ended:?}"),
        held = eventually("it is a learner that has never run", is_held) => held?,
    }
    cluster.kill(MEMBERS[0]).await?;
    std::fs::remove_file(gate)?;
    replace(&cluster, MEMBERS[0]).await?;

    let notebook = Notebook::open(&cluster).await?;
    cluster.kill(MEMBERS[1]).await?;
    ensure!(notebook.has("before").await?);
    notebook.write("after").await
}

#[tokio::test]
async fn a_node_keeps_to_the_proxies_that_its_list_names() -> Result<()> {
    let cluster = Cluster::temporary(ONE_ETCD_GROUP, Options::default()).await?;
    let mut settings = cluster.etcd_config();
    let relays = try_join_all(settings.groups[0].iter().map(|url| Relay::to(url))).await?;
    settings.groups[0] = relays.iter().map(|relay| relay.url.clone()).collect();
    let notebook = Notebook(Metadata::new(EtcdEngine::connect(settings).await?, 1));
    for relay in &relays {
        let before = relay.count(Direction::Sent);
        eventually("the relay is used", async || {
            ensure!(notebook.0.problems().await.is_empty());
            Ok(relay.count(Direction::Sent) > before + 1000)
        })
        .await?;
    }
    Ok(())
}

#[derive(Debug, Default)]
pub(crate) struct OneEntry(pub(crate) Mutex<Vec<String>>);

#[tessera_runtime::boxed]
impl AddressBook for OneEntry {
    async fn read(&self, _: &str) -> Vec<String> {
        self.0.lock().clone()
    }

    async fn write(&self, _: &str, urls: &[String]) -> bool {
        *self.0.lock() = urls.to_vec();
        true
    }
}

#[tokio::test]
async fn old_addresses_that_are_noted_late_do_not_stay_in_the_book() -> Result<()> {
    let cluster = Cluster::temporary(ONE_ETCD_GROUP, Options::default()).await?;
    let (book, old) = (Arc::new(OneEntry::default()), cluster.etcd_urls(0));
    let settings = EtcdSettings { address_book: Some(book.clone()), ..cluster.etcd_config() };
    replace(&cluster, MEMBERS[0]).await?;
    let _node = EtcdEngine::connect(settings).await?;
    let is_current = async || Ok(*book.0.lock() == cluster.etcd_urls(0));
    eventually("the move is noted", is_current).await?;
    book.write("", &old).await;
    eventually("it is noted again", is_current).await
}

#[tokio::test]
async fn idle_nodes_follow_the_moves_of_all_three_members() -> Result<()> {
    let cluster = Cluster::temporary(ONE_ETCD_GROUP, Options::default()).await?;
    Notebook::open(&cluster).await?.write("before").await?;
    // One alone might happen to inspect the group meanwhile, and each may just after its start.
    let nodes = try_join_all((0..8).map(|_| Notebook::open(&cluster))).await?;
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    for member in MEMBERS {
        replace(&cluster, member).await?;
    }
    ensure!(try_join_all(nodes.iter().map(|node| node.has("before"))).await? == [true; 8]);
    Ok(())
}

#[tokio::test]
async fn a_members_new_address_outlives_the_cells_that_it_was_noted_in() -> Result<()> {
    let cluster = Cluster::temporary(ONE_ETCD_GROUP, Options::default()).await?;
    let cells = [S3::start().await?, S3::start().await?, S3::start().await?];
    let (node, _config) = node_on(&cluster, &cells[0]).await?;
    let succeed = async |old: usize| {
        let section = Config::new("", &[&cells[old + 1]])?;
        node.operator.run(&["cell", "add", section.arguments()[1]]).await?;
        node.operator.run(&["cell", "retire", &old.to_string()]).await
    };
    // The node's settings now name none of the store's cells.
    succeed(0).await?;
    replace(&cluster, MEMBERS[0]).await?;
    let url = cluster.etcd_urls(0).remove(0);
    eventually("the second cell has the address", async || {
        ask(&node, "/health/cluster").await.map(|_| mentions(&cells[1], &url))
    })
    .await?;
    succeed(1).await?;
    ensure!(mentions(&cells[2], &url));
    Ok(())
}

#[tokio::test]
async fn a_member_that_moves_with_its_disk_can_fill_another() -> Result<()> {
    move_with_its_disk(&[MEMBERS[1]]).await
}

#[tokio::test]
async fn so_can_one_that_moves_during_a_loss_of_power() -> Result<()> {
    move_with_its_disk(&[MEMBERS[2], MEMBERS[0], MEMBERS[1]]).await
}

/// Moves the second member while these are down. Among three equal logs, it needs no barrier to start.
async fn move_with_its_disk(down: &[&str]) -> Result<()> {
    let cluster = Cluster::temporary(ONE_ETCD_GROUP, Options::default()).await?;
    Notebook::open(&cluster).await?.write("before").await?;
    // As it is listed once it has a vote.
    let peer_url = || {
        let list = etcdctl(&cluster.etcd_urls(0), &["--command-timeout=60s", "member", "list"])?;
        let mut rows = list.lines().map(|line| Vec::from_iter(line.split(", ")));
        let own = rows.find(|row| row[4] == cluster.etcd_urls(0)[1] && row[5] == "false");
        anyhow::Ok(own.map(|row| row[3].to_owned()))
    };
    let old = peer_url()?.context("it is not listed")?;
    for member in down {
        cluster.kill(member).await?;
    }
    cluster.change_address(MEMBERS[1])?;
    down.iter().try_for_each(|member| cluster.tell_addresses(member))?;
    cluster.up().await?;
    eventually("etcd has its new address", async || {
        Ok(matches!(peer_url(), Ok(Some(new)) if new != old))
    })
    .await?;

    replace(&cluster, MEMBERS[0]).await?;
    ensure!(Notebook::open(&cluster).await?.has("before").await?);
    Ok(())
}

#[tokio::test]
async fn a_renewed_certificate_is_used_for_the_next_connection() -> Result<()> {
    let options = Options { tls: true, ..Options::default() };
    let (cluster, folder) = (Cluster::temporary(ONE_ETCD_GROUP, options).await?, TempDir::new()?);
    let sound = cluster.etcd_config().tls.context("it has no TLS")?;
    let [certificate, key] = ["certificate", "key"].map(|name| folder.path().join(name));
    let refused = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()])?;
    std::fs::write(&certificate, refused.cert.pem())?;
    std::fs::write(&key, refused.signing_key.serialize_pem())?;
    let tls =
        EtcdTls { certificate: Some(certificate.clone()), key: Some(key.clone()), ca: sound.ca };
    let member = Member::new(&cluster.etcd_urls(0)[0], Some(&tls))?;
    ensure!(member.list().await.is_err(), "any certificate is taken");

    std::fs::copy(sound.certificate.context("no certificate")?, certificate)?;
    std::fs::copy(sound.key.context("no key")?, key)?;
    eventually("the member answers", async || Ok(member.list().await.is_ok())).await
}

fn mentions(cell: &S3, url: &str) -> bool {
    let is_an_entry = |key: &str| key.starts_with("markers/etcd-addresses/");
    cell.edit(|all| {
        all.iter().any(|(key, it)| is_an_entry(key) && String::from_utf8_lossy(it).contains(url))
    })
}
