//! A small text file travels inside its commit, so only another commit can heal it.

use std::fs;
use std::path::Path;

use anyhow::{Result, ensure};
use lab_scenarios::ensure_file;
use lab_scenarios::files::noise;
use serde_json::Value;
use tokio::process::Command;

use crate::{Site, flip_bit};

async fn push(site: &Site, file: &Path) -> Result<Value> {
    let mut command = Command::new(lab_cluster::binary("tessera")?);
    command.args(["push", "ada/model", "--json", "--url", &site.node.url]).arg(file);
    let output = command.env("TESSERA_TOKEN", &site.token).output().await?;
    ensure!(output.status.success(), "{output:?}");
    Ok(serde_json::from_slice(&output.stdout)?)
}

#[tokio::test]
async fn pushing_a_damaged_text_file_again_heals_it() -> Result<()> {
    let (site, folder) = (Site::start().await?, tempfile::tempdir()?);
    let file = folder.path().join("vocabulary.txt");
    let text: Vec<u8> = noise(1, 100_000).iter().map(|byte| b'a' + byte % 26).collect();
    fs::write(&file, &text)?;
    push(&site, &file).await?;
    flip_bit(&site.only_object()?, 50)?;
    assert!(site.node.operator.run(&["check", "--read-data"]).await.is_err());

    let healed = push(&site, &file).await?;
    assert_eq!(healed["unchanged_files"], 0);
    ensure_file(&site.client.model("ada/model"), "main", "vocabulary.txt", &text).await?;
    site.check().await?;

    let again = push(&site, &file).await?;
    assert_eq!((&again["commit"], &again["unchanged_files"]), (&healed["commit"], &1.into()));
    Ok(())
}
