//! Watches a node's calls to `fsync`. It shows less than a power cut does, but needs no root.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::process::Command;

use anyhow::{Result, ensure};
use lab_cluster::{ADMIN_TOKEN, Node};
use lab_driver::{Client, Protocol};
use lab_scenarios::files::{MIB, noise};

/// Whether the packs of acknowledged uploads, and their folders, had all been synced.
pub(crate) async fn are_packs_synced(bug: &str) -> Result<bool> {
    let folder = tempfile::tempdir()?;
    let (library, list) = (folder.path().join("syncs.so"), folder.path().join("synced"));
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/torture/syncs.c");
    lab_tools::run(Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(&library))?;
    let node = Node::options().plant(bug).env("LD_PRELOAD", &library.to_string_lossy());
    let node = node.env("SYNCED", &list.to_string_lossy()).start().await?;
    let model = Client::new(&node.url).token(ADMIN_TOKEN).model("ada/model");
    model.create(false).await?;
    // Inodes are reused, so what was synced before the uploads must not count.
    fs::write(&list, "")?;
    for (seed, protocol) in (0..).zip(Protocol::BOTH) {
        model.push(protocol, "main", "weights", noise(seed, MIB)).await?;
    }

    let (synced, mut needed) = (fs::read_to_string(&list)?, Vec::new());
    for folder in fs::read_dir(node.data().join("objects"))?.flatten() {
        if folder.file_name().len() == 2 {
            needed.push(folder.metadata()?.ino());
            for pack in fs::read_dir(folder.path())? {
                needed.push(pack?.metadata()?.ino());
            }
        }
    }
    ensure!(needed.len() >= 3 && !synced.is_empty(), "nothing was seen");
    Ok(needed.iter().all(|inode| synced.lines().any(|line| line == inode.to_string())))
}

#[tokio::test]
async fn packs_are_synced_before_an_upload_is_acknowledged_and_a_skip_is_seen() -> Result<()> {
    ensure!(are_packs_synced("").await?);
    ensure!(!are_packs_synced("BUG_SKIP_FSYNC").await?);
    Ok(())
}
