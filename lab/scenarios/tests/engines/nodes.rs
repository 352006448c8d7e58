//! No node is special: any of them, on etcd and Ceph, carries on what another began.

use anyhow::{Context, Result};
use futures::{TryStreamExt, future};
use lab_cluster::{Cluster, Options, Shape};
use lab_driver::{Client, Content, Edit, Protocol, Repository};
use lab_scenarios::ensure_file;
use lab_scenarios::files::{MIB, noise};
use tessera_objects::{Bucket, S3Bucket};

use crate::{BOTH_ENGINES, join};

async fn push(model: &Repository, seed: u64) -> Result<()> {
    let protocol = Protocol::BOTH[seed as usize % 2];
    Ok(model.push(protocol, "main", &format!("{seed}.bin"), noise(seed, MIB)).await.map(drop)?)
}

async fn pull(model: &Repository, seed: u64) -> Result<()> {
    ensure_file(model, "main", &format!("{seed}.bin"), &noise(seed, MIB)).await
}

#[tokio::test]
async fn nodes_come_and_go_and_uploads_change_gateway_on_the_cluster() -> Result<()> {
    let cluster = Cluster::temporary(Shape::default(), Options::default()).await?;
    let gateways = cluster.describe().gateways;
    let token = cluster.operator().create_token("ada").await?;
    let model = Client::new(&gateways[0]).token(&token).model("ada/engine");
    model.create(true).await?;

    // Two uploads begin on the first node, which dies. One that joins afterwards finishes them.
    let [whole, chunked] = [1, 2].map(|seed| Content::from(noise(seed, MIB)));
    let (whole_pointer, chunked_pointer) = (whole.pointer().await, chunked.pointer().await);
    let actions = model.batch_upload(&whole_pointer).await?.context("the file is new")?;
    let mut upload = model.xet_upload("main").await?;
    upload.add(&chunked_pointer, &chunked).await?;
    assert!(upload.sent_bytes > 0, "a pack should have gone through the first node");
    cluster.kill("node-0").await?;

    let mut newcomer = join(&cluster, 1, &[]).await?;
    let moved = upload.session.url.replace(&gateways[0], &newcomer.url);
    upload.session.client = upload.session.client.at(&moved);
    upload.finish().await?;
    let moved = actions.upload_url().replace(&gateways[0], &newcomer.url);
    let http = reqwest::Client::builder().no_proxy().build()?;
    http.put(moved).body(noise(1, MIB)).send().await?.error_for_status()?;
    let edits = [Edit::Large("1.bin", &whole_pointer), Edit::Large("2.bin", &chunked_pointer)];
    model.at(&gateways[1]).commit("main", &edits).await?;
    assert!(newcomer.process.terminate().await?.success());

    // A node outlives the S3 gateway beside it.
    cluster.pause("rgw-2")?;
    let model = model.at(&gateways[2]);
    tokio::try_join!(pull(&model, 1), pull(&model, 2), push(&model, 4))?;

    // Everything is killed, and brought back one process at a time, the wrong way round.
    cluster.down().await?;
    for process in cluster.describe().processes.iter().rev() {
        cluster.start(&process.name).await?;
    }
    cluster.up().await?;
    future::try_join_all([1, 2, 4].map(|seed| pull(&model, seed))).await?;
    cluster.operator().run(&["check", "--read-data"]).await.map(drop)
}

#[tokio::test]
async fn a_cell_is_added_and_then_avoided_while_it_stalls_on_the_cluster() -> Result<()> {
    let shape = Shape { cells: 2, ..BOTH_ENGINES };
    let cluster = Cluster::temporary(shape, Options::default()).await?;
    let new_cell = S3Bucket::new(cluster.s3_config(1))?;
    let packs_in_new_cell = async || {
        let objects: Vec<_> = new_cell.list("").try_collect().await?;
        let in_every_cell = ["owner/", "markers/cell-count/", "markers/spare/"];
        let is_in_every_cell = |name: &str| in_every_cell.iter().any(|it| name.starts_with(it));
        anyhow::Ok(objects.iter().filter(|(name, _)| !is_in_every_cell(name)).count())
    };
    let before = join(&cluster, 1, &[]).await?;
    let model = Client::new(&before.url)
        .token(&before.operator.create_token("ada").await?)
        .model("ada/engine");
    model.create(false).await?;
    push(&model, 0).await?;

    // First every node learns of the cell, and only then does any write to it.
    let told = join(&cluster, 2, &["--write-cells", "0"]).await?;
    let through_told = model.at(&told.url);
    future::try_join_all((1..10).map(|seed| push(&through_told, seed))).await?;
    assert_eq!(packs_in_new_cell().await?, 0);
    drop(before);
    let after = join(&cluster, 2, &[]).await?;
    let model = model.at(&after.url);
    future::try_join_all((10..40).map(|seed| push(&model, seed))).await?;
    assert!(packs_in_new_cell().await? > 0);
    future::try_join_all((0..40).map(|seed| pull(&through_told, seed))).await?;

    cluster.pause("rgw-1")?;
    let other =
        Client::new(&after.url).token(&after.operator.create_token("bob").await?).model("bob/mill");
    other.create(false).await?;
    future::try_join_all((40..70).map(|seed| push(&other, seed))).await?;
    let other = other.at(&told.url);
    future::try_join_all((40..70).map(|seed| pull(&other, seed))).await.map(drop)
}
