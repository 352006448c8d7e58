//! A disk that really is full: a small tmpfs, in a mount namespace of the node's own.

use std::ffi::OsString;
use std::fs;
use std::io::ErrorKind;
use std::path::PathBuf;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result};
use lab_cluster::{LegacyHub, Node};
use lab_driver::{Client, Edit, Protocol};
use lab_scenarios::files::{MIB, noise};
use lab_scenarios::{ensure_file, overtake};
use tokio::io::AsyncReadExt;
use tokio::process::{Child, Command};

use crate::{Scene, assert_refused};

const DISK_BYTES: usize = 64 * MIB;

/// A scene on a small disk, and the path by which this process can put a file on that disk.
async fn on_small_disk() -> Result<(Scene, PathBuf)> {
    let mut node = Node::start().await?;
    let ballast = move_to_small_disk(&mut node).await?;
    Ok((Scene::on(node).await?, ballast))
}

async fn move_to_small_disk(node: &mut Node) -> Result<PathBuf> {
    let data = node.data().display().to_string();
    let script =
        format!("mount -t tmpfs -o size={DISK_BYTES} tmpfs '{data}' && exec \"$0\" \"$@\"");
    let launch = &mut node.process.launch;
    let program = std::mem::replace(&mut launch.program, "unshare".into());
    let wrapper = ["--map-root-user", "--mount", "sh", "-c", &script].map(OsString::from);
    launch.arguments.splice(..0, wrapper.into_iter().chain([program.into()]));
    node.process.restart().await?;
    Ok(format!("/proc/{}/root{data}/ballast", node.process.pid()).into())
}

#[tokio::test]
async fn an_upload_that_does_not_fit_is_refused_and_gives_its_space_back() -> Result<()> {
    let (scene, ballast) = on_small_disk().await?;
    let before = scene.state().await?;
    fs::write(&ballast, vec![1; DISK_BYTES - 16 * MIB])?;
    for protocol in Protocol::BOTH {
        assert_refused(
            scene.model.push(protocol, "main", "large", noise(1, 30 * MIB)).await,
            507,
            "full",
        );
    }
    assert_eq!(scene.state().await?, before);
    scene.model.push(Protocol::WholeFile, "main", "small", noise(2, 4 * MIB)).await?;
    ensure_file(&scene.model, "main", "small", &noise(2, 4 * MIB)).await
}

#[tokio::test]
async fn with_no_byte_left_reads_go_on_and_writes_resume_when_there_is_room() -> Result<()> {
    let (scene, ballast) = on_small_disk().await?;
    let (old, new) = (noise(1, 2 * MIB), noise(2, 2 * MIB));
    scene.model.push(Protocol::WholeFile, "main", "weights", old.clone()).await?;
    let before = scene.state().await?;
    assert_eq!(
        fs::write(&ballast, vec![1; DISK_BYTES]).unwrap_err().kind(),
        ErrorKind::StorageFull
    );

    for protocol in Protocol::BOTH {
        assert_refused(
            scene.model.push(protocol, "main", "weights", new.clone()).await,
            507,
            "full",
        );
    }
    assert_refused(scene.model.commit("main", &[Edit::Inline("weights", &new)]).await, 507, "full");
    assert_eq!(scene.state().await?, before);
    ensure_file(&scene.model, "main", "weights", &old).await?;

    fs::remove_file(ballast)?;
    scene.model.push(Protocol::Xet, "main", "weights", new.clone()).await?;
    ensure_file(&scene.model, "main", "weights", &new).await
}

#[tokio::test]
async fn a_head_is_answered_although_there_is_no_room_for_its_memo() -> Result<()> {
    let (scene, ballast) = on_small_disk().await?;
    scene.model.push(Protocol::WholeFile, "main", "weights", noise(1, 17 * MIB)).await?;
    fs::write(&ballast, vec![1; DISK_BYTES]).unwrap_err();
    fill_with_pushes(&scene).await;
    let path = format!("{}/resolve/main/weights", scene.model.web());
    for method in [reqwest::Method::HEAD, reqwest::Method::GET] {
        let request = scene.model.client().request(method, &path);
        let status = request.header("user-agent", "hf_hub/0.36.0").send().await?.status();
        assert!(matches!(status.as_u16(), 200 | 302), "{status}");
    }
    Ok(())
}

/// A scene on a small disk that outlives its node, the process that keeps that disk mounted, and
/// the path by which this process can put a file on it.
async fn on_lasting_small_disk() -> Result<(Scene, Child, PathBuf)> {
    let mut node = Node::start().await?;
    let data = node.data().display().to_string();
    let script = format!("mount -t tmpfs -o size={DISK_BYTES} tmpfs '{data}' && echo && exec cat");
    let mut mounter = Command::new("unshare");
    mounter.args(["--map-root-user", "--mount", "sh", "-c", &script]).kill_on_drop(true);
    let mut mounter = mounter.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
    mounter.stdout.take().context("no pipe")?.read_u8().await?;
    let pid = mounter.id().context("it has ended")?.to_string();

    let launch = &mut node.process.launch;
    let program = std::mem::replace(&mut launch.program, "nsenter".into());
    let wrapper = ["--target", &pid, "--user", "--mount", "--preserve-credentials"];
    launch.arguments.splice(..0, wrapper.map(OsString::from).into_iter().chain([program.into()]));
    node.process.restart().await?;
    Ok((Scene::on(node).await?, mounter, format!("/proc/{pid}/root{data}/ballast").into()))
}

/// Pushes ever smaller files, and then commits, until not even the smallest is accepted.
async fn fill_with_pushes(scene: &Scene) {
    let mut number = 100;
    for size in [4 * MIB, 300_000, 20_000, 1000] {
        let refused = loop {
            number += 1;
            let (path, bytes) = (number.to_string(), noise(number, size));
            let pushed = scene.model.push(Protocol::WholeFile, "main", &path, bytes).await;
            if pushed.is_err() {
                break pushed;
            }
        };
        assert_refused(refused, 507, "full");
    }
}

/// Runbook: TesseraStoreFull
#[tokio::test]
async fn on_a_full_disk_a_node_restarts_serves_purges_and_collects() -> Result<()> {
    for by_another_program in [false, true] {
        let (mut scene, _mounter, ballast) = on_lasting_small_disk().await?;
        let (kept, junk) = (noise(1, 2 * MIB), noise(2, 20 * MIB));
        scene.model.push(Protocol::WholeFile, "main", "kept", kept.clone()).await?;
        let junk = scene.model.push(Protocol::WholeFile, "main", "junk", junk).await?.pointer;
        if by_another_program {
            // A clean stop gives back the space of SQLite's log, which the next start then needs.
            scene.node.process.terminate().await?;
            fs::write(&ballast, vec![1; DISK_BYTES]).unwrap_err();
        } else {
            fill_with_pushes(&scene).await;
        }
        scene.node.process.restart().await?;

        let push = || scene.model.push(Protocol::WholeFile, "main", "new", noise(3, 4 * MIB));
        assert_refused(push().await, 507, "full");
        ensure_file(&scene.model, "main", "kept", &kept).await?;
        scene.model.purge(&junk.sha256).await?;
        let operator = &scene.node.operator;
        let foretold = operator.json(&["gc", "run", "--dry-run", "--grace", "0s"]).await?;
        assert!(foretold["freed_bytes"].as_u64() > Some(junk.size), "{foretold}");
        operator.run(&["gc", "run", "--grace", "0s"]).await?;
        push().await?;
        operator.run(&["check", "--read-data"]).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_full_disk_has_room_to_compact_a_pack_that_is_partly_garbage() -> Result<()> {
    let (scene, _mounter, _) = on_lasting_small_disk().await?;
    let bytes = noise(1, 20 * MIB);
    let whole = scene.model.push(Protocol::WholeFile, "main", "whole", &bytes[..]).await?.pointer;
    scene.model.push(Protocol::WholeFile, "main", "part", &bytes[..MIB]).await?;
    scene.model.purge(&whole.sha256).await?;
    fill_with_pushes(&scene).await;

    let report = scene.node.operator.json(&["gc", "run", "--grace", "0s"]).await?;
    assert_eq!(report["compacted_packs"], 1);
    scene.model.push(Protocol::WholeFile, "main", "new", noise(3, 4 * MIB)).await?;
    ensure_file(&scene.model, "main", "part", &bytes[..MIB]).await
}

#[tokio::test]
async fn verify_ends_on_a_full_disk_and_names_what_it_could_not_check() -> Result<()> {
    let legacy = LegacyHub::start_with(&["--user=ada:hf_ada"]).await?;
    Client::new(&legacy.url).token("hf_ada").model("ada/old").create(false).await?;
    let mut node = Node::options().legacy(&legacy.url).start().await?;
    let ballast = move_to_small_disk(&mut node).await?;
    for verb in ["start", "wait"] {
        node.operator.run(&["migrate", verb]).await?;
    }
    let listing = node.gates.close("worker-before-enrolling")?;
    let verify = node.operator.run(&["migrate", "verify"]);
    let verify = tokio::time::timeout(Duration::from_secs(180), verify);
    let fill = async { Ok(fs::write(&ballast, vec![1; DISK_BYTES]).is_err()) };
    let said = overtake(listing, verify, fill).await?.0?.unwrap_err().to_string();
    assert!(said.contains("could not be checked"), "{said}");

    fs::remove_file(ballast)?;
    node.operator.run(&["migrate", "verify"]).await.map(drop)
}
