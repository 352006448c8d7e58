//! A disk that really is full: a small tmpfs, in a mount namespace of the node's own.

use std::ffi::OsString;
use std::fs;
use std::io::ErrorKind;
use std::path::PathBuf;

use anyhow::Result;
use lab_cluster::Node;
use lab_driver::{Edit, Protocol};
use lab_scenarios::ensure_file;
use lab_scenarios::files::{MIB, noise};

use crate::{Scene, assert_refused};

const DISK_BYTES: usize = 64 * MIB;

/// A scene on a small disk, and the path by which this process can put a file on that disk.
async fn on_small_disk() -> Result<(Scene, PathBuf)> {
    let mut node = Node::start().await?;
    let data = node.data().display().to_string();
    let script =
        format!("mount -t tmpfs -o size={DISK_BYTES} tmpfs '{data}' && exec \"$0\" \"$@\"");
    let launch = &mut node.process.launch;
    let program = std::mem::replace(&mut launch.program, "unshare".into());
    let wrapper = ["--map-root-user", "--mount", "sh", "-c", &script].map(OsString::from);
    launch.arguments.splice(..0, wrapper.into_iter().chain([program.into()]));
    node.process.restart().await?;
    let ballast = format!("/proc/{}/root{data}/ballast", node.process.pid());
    Ok((Scene::on(node).await?, ballast.into()))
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
