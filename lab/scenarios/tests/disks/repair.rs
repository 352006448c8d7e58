//! What `docs/operate/disks.md` says of adding, draining, replacing and repairing disks, on real servers.

use std::ffi::OsString;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use lab_cluster::{DiskServers, Node};
use lab_driver::Repository;
use lab_scenarios::eventually;
use serde_json::Value;

use super::cells::{CHECK, COLLECT, NO_CACHE, ensure_files, model_at, push};

const FILES: u64 = 6;

async fn store_on(disks: &DiskServers, arguments: &[&str]) -> Result<(Node, Repository)> {
    let node = disks.node().args(NO_CACHE).args(&["--repair-after", "3s"]).args(arguments);
    let node = node.start().await?;
    let model = model_at(&node);
    model.create(false).await?;
    for seed in 0..FILES {
        push(&model, seed).await?;
    }
    Ok((node, model))
}

async fn list(node: &Node) -> Result<Value> {
    node.operator.json(&["disks", "list"]).await
}

async fn until_states(node: &Node, expected: &[&str]) -> Result<()> {
    eventually(&format!("the disks are {expected:?}, with nothing short"), async || {
        let status = list(node).await?;
        let mut states = Vec::from_iter(
            status["disks"]
                .as_array()
                .context("no disks")?
                .iter()
                .flat_map(|it| it["state"].as_str()),
        );
        states.sort();
        Ok(states == expected && status["short_of_copies"] == 0 && status["moving"] == 0)
    })
    .await
}

fn packs_on(disk: &Path) -> Result<Vec<PathBuf>> {
    let volumes = fs::read_dir(disk.join("volumes")).into_iter().flatten();
    let files =
        volumes.map(|volume| fs::read_dir(volume?.path())).collect::<Result<Vec<_>, _>>()?;
    Ok(files.into_iter().flatten().map(|it| Ok(it?.path())).collect::<std::io::Result<_>>()?)
}

#[tokio::test]
async fn every_machine_is_exchanged_by_a_drain_a_loss_or_an_empty_disk_while_files_are_pushed()
-> Result<()> {
    let mut disks = DiskServers::start(3).await?;
    let (node, model) = store_on(&disks, &[]).await?;
    let refusal =
        node.operator.run(&["disks", "drain", "disk-0"]).await.err().context("drained")?;
    ensure!(format!("{refusal:#}").contains("add the new disk or machine first"), "{refusal:#}");

    let add = async |disks: &mut DiskServers, states: &[&str]| {
        disks.add().await?;
        until_states(&node, states).await
    };
    add(&mut disks, &["up"; 4]).await?;
    tokio::try_join!(node.operator.run(&["disks", "drain", "disk-0"]), push(&model, FILES))?;
    ensure!(packs_on(&disks.disk(0))?.is_empty());
    disks.servers[0].kill();

    add(&mut disks, &["drained", "up", "up", "up", "up"]).await?;
    disks.servers[1].kill();
    tokio::try_join!(node.operator.run(&["disks", "replace", "disk-1"]), push(&model, FILES + 1))?;

    // The server goes on running while its disk is changed.
    fs::rename(disks.disk(2), disks.disk(2).with_extension("failed"))?;
    fs::create_dir(disks.disk(2))?;
    eventually("the new disk has been filled", async || {
        let status = list(&node).await?;
        let all = status["disks"].as_array().context("no disks")?;
        Ok(all.iter().any(|it| it["machine"] == "disk-2" && it["state"] == "drained"))
    })
    .await?;
    push(&model, FILES + 2).await?;
    node.operator.run(CHECK).await?;

    // No copy that it has was there at first.
    disks.servers[3].kill();
    disks.servers[4].kill();
    ensure_files(&model, 0..FILES + 3).await
}

#[tokio::test]
async fn two_lost_machines_are_repaired_unasked_and_then_given_up() -> Result<()> {
    let mut disks = DiskServers::start(3).await?;
    let (node, model) = store_on(&disks, &[]).await?;
    disks.add().await?;
    disks.add().await?;
    until_states(&node, &["up"; 5]).await?;
    disks.servers[0].kill();
    disks.servers[1].kill();
    eventually("the last copy has been copied", async || {
        Ok(list(&node).await?["problem"].as_str().is_some_and(|it| it.contains("give-up")))
    })
    .await?;
    ensure!(node.operator.run(&["disks", "list"]).await?.contains("SHORT OF COPIES"));
    node.operator.run(&["disks", "give-up", "disk-0", "disk-1"]).await?;
    until_states(&node, &["up"; 3]).await?;
    push(&model, FILES).await?;
    disks.servers[2].kill();
    disks.servers[3].kill();
    ensure_files(&model, 0..FILES + 1).await
}

#[tokio::test]
async fn the_scrub_mends_rot_and_restores_what_a_disk_has_lost_but_not_what_was_deleted()
-> Result<()> {
    let disks = DiskServers::start(3).await?;
    let (node, model) = store_on(&disks, &["--disk-scrub-interval", "1s"]).await?;
    let read_all = |disk: usize| -> Result<Vec<(PathBuf, Vec<u8>)>> {
        let mut paths = packs_on(&disks.disk(disk))?;
        paths.sort();
        paths.into_iter().map(|path| Ok((path.clone(), fs::read(path)?))).collect()
    };
    // A write that was given up may have left a stray, which no scrub would restore.
    node.operator.run(COLLECT).await?;
    let sound = read_all(0)?;
    for (number, (path, bytes)) in sound.iter().enumerate() {
        let mut rotten = bytes.clone();
        rotten[bytes.len() / 2] ^= 1;
        if number % 2 == 0 { fs::write(path, rotten)? } else { fs::remove_file(path)? }
    }
    eventually("every copy is sound", async || Ok(read_all(0)? == sound)).await?;

    model.delete().await?;
    node.operator.run(COLLECT).await?;
    node.operator.run(COLLECT).await?;
    // As if this disk had missed the deletions.
    sound.iter().try_for_each(|(path, bytes)| fs::write(path, bytes))?;
    let scrubbed = async || list(&node).await?["scrubbed_until"].as_u64().context("no scrub");
    let since = scrubbed().await?;
    eventually("two more rounds have ended", async || Ok(scrubbed().await? > since + 3000)).await?;
    ensure!(read_all(1)?.is_empty() && read_all(2)?.is_empty());
    Ok(())
}

#[tokio::test]
async fn a_server_starts_and_proves_its_disk_although_another_program_has_filled_that() -> Result<()>
{
    // The small disk is seen only by this script and its servers. The first of those labels it.
    const SCRIPT: &str = r#"
        mount -t tmpfs -o size=32m tmpfs "$DISK"
        "$0" "$@" &
        until [ -e "$DISK/label" ]; do sleep 0.05; done
        kill -9 $!; wait
        rm -rf "$DISK/.staging"
        cat /dev/zero > "$DISK/ballast"
        exec "$0" "$@""#;
    let mut disks = DiskServers::start(4).await?;
    let node = disks.node().start().await?;
    restart_after(&mut disks, SCRIPT).await?;
    until_one_is_full(&node).await
}

/// Starts the first server again, from a script that has mounts of its own.
async fn restart_after(disks: &mut DiskServers, script: &str) -> Result<()> {
    let (disk, server) = (disks.disk(0), &mut disks.servers[0]);
    server.kill();
    let program = std::mem::replace(&mut server.launch.program, "unshare".into());
    let script = format!("DISK={disk:?}{script}");
    let wrapper = ["--map-root-user", "--mount", "sh", "-c", &script].map(OsString::from);
    server.launch.arguments.splice(..0, wrapper.into_iter().chain([program.into()]));
    server.restart().await
}

async fn until_one_is_full(node: &Node) -> Result<()> {
    eventually("it is up, and has no room", async || {
        let status = list(node).await?;
        let all = status["disks"].as_array().context("no disks")?;
        Ok(all.iter().any(|it| it["state"] == "up" && it["free_bytes"] == 0))
    })
    .await
}

#[tokio::test]
async fn a_disk_that_has_used_its_inodes_is_full_and_still_makes_its_marks() -> Result<()> {
    const SCRIPT: &str = r#"
        mount -t tmpfs -o size=400m,nr_inodes=400 tmpfs "$DISK"
        mkdir "$DISK/ballast"
        (cd "$DISK/ballast" && seq 360 | xargs touch)
        exec "$0" "$@""#;
    let mut disks = DiskServers::start(4).await?;
    let node = disks.node().start().await?;
    restart_after(&mut disks, SCRIPT).await?;
    until_one_is_full(&node).await
}

#[tokio::test]
async fn a_server_in_a_container_must_be_told_its_machine() -> Result<()> {
    let (disks, folder) = (DiskServers::start(1).await?, tempfile::tempdir()?);
    let mut serve = tokio::process::Command::new(&disks.servers[0].launch.program);
    serve.args(["disk", "serve", "--listen", "127.0.0.1:0", "--disk"]).arg(folder.path());
    let refusal = serve.env("TESSERA_IN_CONTAINER", "1").output().await?;
    let said = String::from_utf8_lossy(&refusal.stderr);
    ensure!(!refusal.status.success() && said.contains("--machine"), "{said}");
    Ok(())
}

#[tokio::test]
async fn a_disk_that_has_turned_read_only_still_serves_its_copies_after_a_restart() -> Result<()> {
    const SCRIPT: &str = r#"
        mount --bind "$DISK" "$DISK" && mount -o remount,bind,ro "$DISK" && exec "$0" "$@""#;
    let mut disks = DiskServers::start(3).await?;
    let (_node, model) = store_on(&disks, &[]).await?;
    restart_after(&mut disks, SCRIPT).await?;
    disks.servers[1..].iter_mut().for_each(|it| it.kill());
    ensure_files(&model, 0..FILES).await
}
