//! A copy of a store's etcd disks that runs on the same network as the store.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use futures::future;
use lab_cluster::{ADMIN_TOKEN, Cluster, Lifetime, Node, Objects, Options, Shape};
use lab_driver::{Client, Protocol};
use lab_scenarios::files::{MIB, noise};
use lab_scenarios::{ensure_file, eventually};
use tessera_metadata::{EtcdSettings, Partition};

use crate::addresses::{OneEntry, replace};
use crate::copy_disk;
use crate::regroup::{Token, connect, connect_with, finish, groups, naming, token, tokens, urls};

/// Moves every member of `cluster`, and starts a copy of their disks at the addresses that they have left.
async fn split_off_a_twin(cluster: &Cluster) -> Result<Cluster> {
    let twin = Cluster::lay_out(&cluster.data("twin"), cluster.plan().clone(), Lifetime::Ours)?;
    let groups = || (0..cluster.etcd_group_count()).map(|group| cluster.etcd_members(group));
    cluster.down().await?;
    groups().flatten().try_for_each(|it| copy_disk(&cluster.data(&it), &twin.data(&it)))?;
    cluster.start_engines().await?;
    let move_all = async |members: Vec<String>| {
        for member in members {
            replace(cluster, &member).await?;
        }
        anyhow::Ok(())
    };
    future::try_join_all(groups().map(move_all)).await?;
    twin.start_engines().await.map(|()| twin)
}

#[tokio::test]
async fn a_group_that_is_added_to_a_copy_opens_no_way_to_the_originals_groups() -> Result<()> {
    let copy = groups(3).await?;
    let (moved, regrouping) = (Partition(1), connect(&copy).await?.1);
    regrouping.add(urls(&copy, 2)).await?;
    finish(&regrouping).await?;
    drop(regrouping);
    let original = split_off_a_twin(&copy).await?;

    let first = |count| naming((0..count).map(|it| copy.etcd_urls(it)));
    connect_with(first(2)).await?.1.add(copy.etcd_urls(2)).await?;
    connect_with(first(1)).await?.0.put(&token(moved, 0), &Token(0)).await?;
    ensure!(tokens(&connect(&original).await?.0, moved).await?.is_empty(), "the copy wrote there");
    Ok(())
}

/// Every disk of a copy is as the original's, so the same first group can stand for it.
#[tokio::test]
async fn a_node_with_other_cells_follows_no_stored_urls() -> Result<()> {
    let cluster = groups(2).await?;
    let with_cell = |count, cell: &str| {
        let named = naming((0..count).map(|it| cluster.etcd_urls(it)));
        connect_with(EtcdSettings { cell_addresses: vec![cell.to_owned()], ..named })
    };
    with_cell(1, "original").await?.1.add(urls(&cluster, 2)).await?;
    with_cell(2, "copy").await?.1.follow(&mut None).await?;
    let refusal = with_cell(1, "copy").await.err().map(|it| it.to_string()).unwrap_or_default();
    ensure!(refusal.contains("name all 2 groups"), "{refusal}");
    Ok(with_cell(1, "original").await.map(drop)?)
}

#[tokio::test]
async fn a_node_of_a_copy_does_not_go_over_to_the_original_when_its_members_stop() -> Result<()> {
    let (original, first) = (groups(1).await?, Partition(0));
    connect(&original).await?;
    let copy = split_off_a_twin(&original).await?;
    let book = Arc::new(OneEntry(original.etcd_urls(0).into()));
    let (node, _) =
        connect_with(EtcdSettings { address_book: Some(book.clone()), ..copy.etcd_config() })
            .await?;
    // Only we and the node's settings hold the book then.
    eventually("the node gives the book up", async || Ok(Arc::strong_count(&book) == 2)).await?;
    copy.down().await?;
    ensure!(node.put(&token(first, 0), &Token(0)).await.is_err(), "the original took its write");
    copy.up().await?;
    eventually("it is back with the copy", async || Ok(tokens(&node, first).await.is_ok())).await
}

/// The members that have moved are the copy here, since the servers' settings name the first addresses.
#[tokio::test]
async fn a_node_of_a_copy_cannot_collect_the_packs_on_the_originals_disks() -> Result<()> {
    let shape = Shape { nodes: 1, etcd_groups: 1, disks: 4, ..Shape::default().on(Objects::Disks) };
    let cluster = Cluster::temporary(shape, Options::default()).await?;
    let original = split_off_a_twin(&cluster).await?;
    cluster.start_nodes().await?;
    let model = Client::new(&cluster.describe().gateways[0]).token(ADMIN_TOKEN).model("ada/engine");
    model.create(false).await?;
    model.push(Protocol::WholeFile, "main", "weights", noise(1, MIB)).await?;

    let (file, mut settings) = (cluster.data("copy.toml"), cluster.node_configuration(Vec::new())?);
    for (first, moved) in original.etcd_urls(0).iter().zip(cluster.etcd_urls(0)) {
        settings = settings.replace(&format!("\"{first}\""), &format!("\"{moved}\""));
    }
    std::fs::write(&file, settings)?;
    let options = Node::options().args(&["--config", &file.to_string_lossy()]);
    let options = cluster.disk_keys().iter().fold(options, |it, (name, key)| it.env(name, key));
    let collection =
        async { options.start().await?.operator.run(&["gc", "run", "--grace", "0s"]).await };
    let refusal = format!("{:#}", collection.await.err().context("the copy has collected")?);
    ensure!(refusal.contains("has lost acknowledged writes"), "{refusal}");
    cluster.stop_nodes().await?;
    cluster.start_nodes().await?;
    ensure_file(&model, "main", "weights", &noise(1, MIB)).await?;
    cluster.operator().run(&["check", "--read-data"]).await.map(drop)
}
