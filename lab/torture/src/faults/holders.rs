//! What befalls the cluster's own disks, beyond what befalls any process.
//!
//! Invariant: no volume ever has more than two bad copies. So a loss waits until the store says that it has
//! repaired the last, and damage that the store may not have noticed stays on one disk, which is
//! one of any two that are lost together.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use lab_cluster::{Launch, free_address};
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use serde_json::Value;
use tokio::time::{Instant, sleep};

use super::disk;
use super::orders::{COPYING_PATIENCE, try_each_node, until};
use crate::settings::REPAIR_AFTER;
use crate::stage::{Member, Role, Stage};

const LIST: [&str; 2] = ["disks", "list"];

/// Any disk server but this one.
pub(super) fn another<'a>(stage: &'a Stage, member: &Member, random: &mut StdRng) -> &'a Member {
    let others = stage.with_role(Role::Disk).into_iter().filter(|it| it.name != member.name);
    others.choose(random).expect("there are several")
}

/// Returns once the store says that every volume has all its copies, and so have the logs.
pub(crate) async fn await_repair(stage: &Stage) -> Result<()> {
    await_repair_of(stage, &[]).await
}

async fn await_repair_of(stage: &Stage, lost: &[String]) -> Result<()> {
    let is_repaired = |list: &Value| {
        let mut lost = disks_in(list).filter(|it| lost.iter().any(|id| it["id"] == **id));
        list["short_of_copies"] == 0
            && list["places"] == list["wanted_places"]
            && lost.all(|it| it["volumes"] == 0 && it["is_place"] == false)
    };
    until(stage, &LIST, is_repaired).await.context("the disks were not repaired").map(drop)
}

fn disks_in(list: &Value) -> impl Iterator<Item = &Value> {
    list["disks"].as_array().into_iter().flatten()
}

/// Every id that the disks of these servers have had.
async fn ids_of(stage: &Stage, members: &[&Member]) -> Result<Vec<String>> {
    let list = until(stage, &LIST, |_| true).await?;
    let theirs = disks_in(&list).filter(|disk| members.iter().any(|it| disk["machine"] == it.name));
    let ids = theirs.map(|disk| disk["id"].as_str().map(str::to_owned));
    ids.collect::<Option<_>>().with_context(|| format!("a disk has no id: {list}"))
}

/// The disk is lost for good, and its server returns with an empty one. Nobody tells the store.
pub(super) async fn lose_one(stage: &Stage, member: &Member) -> Result<()> {
    await_repair(stage).await?;
    let lost = destroy(stage, &[member]).await?;
    stage.revive(&[member]).await?;
    await_repair_of(stage, &lost).await
}

/// Two disks are lost for good, at once or as the repair of the first begins.
pub(super) async fn lose_two(
    stage: &Stage,
    mut members: [&Member; 2],
    is_at_once: bool,
    random: &mut StdRng,
) -> Result<()> {
    await_repair(stage).await?;
    members.rotate_left(random.random_range(0..2));
    let lost = match is_at_once {
        true => destroy(stage, &members).await?,
        false => {
            let first = destroy(stage, &members[..1]).await?;
            sleep(REPAIR_AFTER + Duration::from_secs_f64(random.random_range(0.0..3.0))).await;
            [first, destroy(stage, &members[1..]).await?].concat()
        }
    };
    sleep(Duration::from_secs_f64(random.random_range(0.0..8.0))).await;
    stage.revive(&members).await?;
    // A volume that has lost both waits for the operator's word that they will not return.
    for id in &lost {
        give_up(stage, id).await?;
    }
    await_repair_of(stage, &lost).await
}

/// An order may take effect although its node is struck before it answers, so the list decides.
async fn give_up(stage: &Stage, id: &str) -> Result<()> {
    let deadline = Instant::now() + COPYING_PATIENCE;
    loop {
        let outcome = try_each_node(stage, &["disks", "give-up", id, "--yes"]).await;
        if disks_in(&until(stage, &LIST, |_| true).await?).all(|it| it["id"] != id) {
            return Ok(());
        }
        ensure!(Instant::now() < deadline, "disk {id} cannot be given up: {outcome:?}");
    }
}

/// Returns the ids that are gone.
async fn destroy(stage: &Stage, members: &[&Member]) -> Result<Vec<String>> {
    let ids = ids_of(stage, members).await?;
    stage.kill(members).await?;
    for member in members {
        disk::empty(&member.data).await?;
    }
    Ok(ids)
}

/// A second server runs on a copy of the disk, beside the first, and is then lost for good.
pub(super) async fn run_a_clone(stage: &Stage, member: &Member, length: Duration) -> Result<()> {
    await_repair(stage).await?;
    let copy = stage.control_file(member, "clone");
    super::copy_while_frozen(stage, member, &copy).await?;
    serve_for([stand_in(stage, member, &copy)?], length).await?;
    // The original may now be behind, and may have ended for that reason.
    stage.revive(&[member]).await?;
    disk::empty(&copy).await?;
    sleep(2 * REPAIR_AFTER).await;
    await_repair(stage).await
}

/// Two servers start with each other's disks, and later with their own again.
pub(super) async fn swap(stage: &Stage, members: [&Member; 2], length: Duration) -> Result<()> {
    let [first, second] = members;
    stage.kill(&members).await?;
    let stand_ins = [stand_in(stage, first, &second.data)?, stand_in(stage, second, &first.data)?];
    serve_for(stand_ins, length).await?;
    stage.revive(&members).await
}

/// The server runs for a while with keys that no node has.
pub(super) async fn mistype_keys(stage: &Stage, member: &Member, length: Duration) -> Result<()> {
    stage.kill(&[member]).await?;
    let keys = ["TESSERA_DISK_KEY", "TESSERA_DISK_DELETE_KEY"];
    let launch = stand_in(stage, member, &member.data)?;
    serve_for(
        [launch.envs(keys.map(|it| (it, format!("a mistyped {it} of 32 bytes or more"))))],
        length,
    )
    .await?;
    stage.revive(&[member]).await
}

async fn serve_for(launches: impl IntoIterator<Item = Launch>, length: Duration) -> Result<()> {
    let processes = launches.into_iter().map(Launch::spawn).collect::<Result<Vec<_>>>()?;
    sleep(length).await;
    drop(processes);
    Ok(())
}

/// A server with the name of `member`, and with its address unless that is in use.
fn stand_in(stage: &Stage, member: &Member, disk: &Path) -> Result<Launch> {
    let cluster = stage.cluster().context("the store is not a cluster")?;
    let mut servers = cluster.disk_servers().into_iter().zip(cluster.disk_addresses());
    let address = match servers.find(|it| it.0 == member.name) {
        Some((_, address)) if stage.pid(member).is_none() => address,
        _ => free_address()?,
    };
    cluster.launch_disk_server(&member.name, disk, address)
}
