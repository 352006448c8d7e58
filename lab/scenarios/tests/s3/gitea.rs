//! A real Gitea, which keeps its large files in one of our buckets.

use std::fs;

use anyhow::{Result, ensure};
use lab_cluster::{ADMIN_TOKEN, Gitea, binary};
use lab_driver::{Client, Edit, Protocol};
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

#[tokio::test]
async fn a_repository_is_exported_to_gitea_with_its_large_files() -> Result<()> {
    let site = Site::start().await?;
    let gitea = Gitea::start(&site.endpoint, site.key.each_ref().map(|it| &**it)).await?;
    gitea.create("model").await?;
    let model = Client::new(&site.node.url).token(ADMIN_TOKEN).model("lab/model");
    model.create(true).await?;
    let to = gitea.url("model").replace(":password@", "@");
    for (round, flags) in [(1, &["--force"][..]), (2, &[])] {
        let (weights, note) = (noise(round, 3 * MIB), round.to_string());
        model.push(Protocol::Xet, "main", "weights.pt", weights.clone()).await?;
        let head = model.commit("main", &[Edit::Inline("note", note.as_bytes())]).await?;
        let mut export = std::process::Command::new(binary("tessera")?);
        export.args(["export", "lab/model", "--url", &site.node.url, "--to", &to]);
        export.env("TESSERA_TOKEN", ADMIN_TOKEN).env("TESSERA_EXPORT_TOKEN", "password");
        let said = site.run(export, flags).await?;
        ensure!(said.contains(&format!("{round} large files (1 sent)")), "{said}");
        let clone = gitea.clone_of("model").await?;
        ensure_same(&fs::read(clone.path().join("weights.pt"))?, &weights)?;
        ensure!(fs::read_to_string(clone.path().join(".git/refs/heads/main"))?.trim() == head);
    }
    Ok(())
}
