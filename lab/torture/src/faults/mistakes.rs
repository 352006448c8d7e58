//! What an operator does to a store, mostly by mistake, while clients use it.
//!
//! The store may refuse any of it. It must lose nothing, which the history and the audit show.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::{OpenOptionsExt, symlink};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use lab_cluster::{ADMIN_TOKEN, Operator, Process};
use rustix::process::Signal;
use tokio::time::{sleep, timeout};

use super::disk;
use super::orders::until;
use crate::stage::{Member, Role, Stage};

const METADATA: &str = "metadata.sqlite";
/// A node that is not ready after this long is taken to have refused.
const START_PATIENCE: Duration = Duration::from_secs(10);
/// A process takes a moment to stop.
const STOPPING: Duration = Duration::from_millis(200);

/// Starts one more node, with the store's metadata and an empty bucket.
pub(super) async fn give_an_empty_bucket(stage: &Stage) -> Result<()> {
    let data = new_folder(stage, "empty-bucket")?;
    symlink(stage.store().join(METADATA), data.join(METADATA))?;
    let node = start_another_node(stage, &data).await?;
    ensure!(node.is_none(), "a node serves the store from an empty bucket");
    Ok(())
}

/// Copies the metadata, starts a node on the copy and the same objects after `age`, and collects.
pub(super) async fn collect_from_a_copy(stage: &Stage, age: Duration) -> Result<()> {
    let (data, nodes) = (new_folder(stage, "copy")?, stage.with_role(Role::Node));
    symlink(stage.store().join("objects"), data.join("objects"))?;
    nodes.iter().for_each(|node| stage.signal(node, Signal::STOP));
    sleep(STOPPING).await;
    let files = [METADATA.to_owned(), format!("{METADATA}-wal")];
    let copied = files
        .iter()
        .try_for_each(|file| fs::copy(stage.store().join(file), data.join(file)).map(drop));
    nodes.iter().for_each(|node| stage.signal(node, Signal::CONT));
    copied.context("copying the metadata")?;

    sleep(age).await;
    if let Some((_node, operator)) = start_another_node(stage, &data).await? {
        let collection = ["gc", "run", "--grace", "0s", "--max-delete", "unlimited"];
        _ = timeout(START_PATIENCE, operator.run(&collection)).await;
    }
    Ok(())
}

/// Moves the store to new metadata by a backup and a restore. `forgotten` is frozen when the other
/// nodes are stopped, and wakes on the old metadata after they have served for `length`.
pub(super) async fn restore_around(
    stage: &Stage,
    forgotten: &Member,
    length: Duration,
) -> Result<()> {
    let mut others = stage.with_role(Role::Node);
    others.retain(|node| node.name != forgotten.name);
    stage.signal(forgotten, Signal::STOP);
    stage.kill(&others).await?;
    sleep(STOPPING).await;

    let (old, new) = (stage.store(), new_folder(stage, "restored")?);
    symlink(fs::canonicalize(old.join("objects"))?, new.join("objects"))?;
    let file = new.join("backup").display().to_string();
    let operator = Operator { admin_url: String::new(), token: ADMIN_TOKEN.into() };
    let steps: [(&[&str], _); 3] =
        [(&["create", &file], &old), (&["restore", &file], &new), (&["release"], &new)];
    for (step, data) in steps {
        operator
            .run(&[&["backup"], step, &["--data", &data.display().to_string()]].concat())
            .await?;
    }
    stage.move_store(new);
    stage.revive(&others).await?;
    // A restore pauses the migration. The order must not go to the node that has the old metadata.
    let mut nodes = stage.with_role(Role::Node).into_iter().zip(&stage.admin_urls);
    let (_, url) = nodes.find(|(node, _)| node.name != forgotten.name).context("no other node")?;
    Operator { admin_url: url.clone(), ..operator }.run(&["migrate", "resume"]).await?;

    sleep(length).await;
    stage.signal(forgotten, Signal::CONT);
    sleep(length).await;
    stage.kill(&[forgotten]).await?;
    stage.revive(&[forgotten]).await
}

/// Moves a cluster to new etcd groups by a backup and a restore, as the guide says.
pub(super) async fn restore_cluster(stage: &Stage) -> Result<()> {
    let cluster = stage.cluster().context("the store is not a cluster")?;
    let (nodes, members) = (stage.with_role(Role::Node), stage.with_role(Role::Etcd));
    let [file, config] = ["backup", "toml"].map(|it| stage.control_file(nodes[0], it));
    let mut cells = Vec::from_iter((0..cluster.plan().cells()).map(|cell| cluster.s3_config(cell)));
    for (cell, settings) in cells.iter_mut().enumerate() {
        settings.retired = stage.is_destroyed(super::cells::members(stage, cell)?[0]);
    }
    let keys = cluster.disk_keys().into_iter().filter(|_| !cluster.disk_servers().is_empty());
    let keys = keys.map(|(name, key)| {
        let file = stage.control_file(nodes[0], name);
        let mut secret =
            File::options().create(true).truncate(true).write(true).mode(0o600).open(&file)?;
        secret.write_all(key.as_bytes())?;
        Ok(format!("{}_file = {file:?}\n", name.trim_start_matches("TESSERA_").to_lowercase()))
    });
    fs::write(&config, keys.collect::<Result<String>>()? + &cluster.node_configuration(cells)?)?;
    let [file, config] = [file, config].map(|path| path.display().to_string());
    let operator = Operator { admin_url: String::new(), token: ADMIN_TOKEN.into() };

    stage.kill(&nodes).await?;
    operator.run(&["backup", "create", &file, "--config", &config]).await?;
    stage.kill(&members).await?;
    for member in &members {
        disk::empty(&member.data).await?;
    }
    cluster.found_etcd_groups()?;
    stage.revive(&members).await?;
    operator.run(&["backup", "restore", &file, "--config", &config]).await?;
    operator.run(&["backup", "release", "--config", &config]).await?;
    stage.revive(&nodes).await?;
    // A restore pauses the migration.
    until(stage, &["migrate", "resume"], |_| true).await.map(drop)
}

/// A folder on the store's own disk, which a loss of power therefore strikes too.
fn new_folder(stage: &Stage, purpose: &str) -> Result<PathBuf> {
    let name = format!("{purpose}-{:08x}", rand::random::<u32>());
    let folder = stage.with_role(Role::Node)[0].data.join(name);
    fs::create_dir(&folder)?;
    Ok(folder)
}

/// `None` if the node refuses to serve.
async fn start_another_node(stage: &Stage, data: &Path) -> Result<Option<(Process, Operator)>> {
    let (launch, _, admin_url) = stage.embedded_node("mistaken-node")?;
    let started = timeout(START_PATIENCE, launch.arg("--data").arg(data).start()).await;
    let operator = Operator { admin_url, token: ADMIN_TOKEN.into() };
    Ok(started.ok().and_then(Result::ok).map(|node| (node, operator)))
}
