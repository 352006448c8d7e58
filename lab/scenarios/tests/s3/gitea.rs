//! A real Gitea, which keeps its large files in one of our buckets.

use std::fs;

use anyhow::{Result, ensure};
use lab_cluster::Gitea;
use lab_scenarios::files::{MIB, ensure_same, noise};

use crate::Site;

#[tokio::test]
async fn gitea_keeps_its_large_files_in_a_bucket() -> Result<()> {
    let site = Site::start().await?;
    let gitea = Gitea::start(&site.endpoint, site.key.each_ref().map(|it| &**it)).await?;
    gitea.create("model").await?;
    // Gitea sends the large ones in parts, under keys that are their hashes.
    let first = noise(1, 40 * MIB);
    let files = [
        ("small.bin", noise(2, MIB)),
        ("2.bin", [b"header", &first[..]].concat()),
        ("1.bin", first),
    ];
    for (name, bytes) in &files {
        gitea.push("model", name, bytes).await?;
    }
    let clone = gitea.clone_of("model").await?;
    for (name, bytes) in &files {
        ensure_same(&fs::read(clone.path().join(name))?, bytes)?;
    }
    let status = site.node.operator.status().await?;
    ensure!(status["logical_bytes"] == 81 * MIB + 6, "{status}");
    ensure!(status["stored_bytes"].as_u64() < Some(43 * MIB as u64), "{status}");
    Ok(())
}
