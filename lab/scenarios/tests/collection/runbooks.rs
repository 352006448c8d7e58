//! The runbooks about damage and collection, and the collection guide, followed as they are written.

use anyhow::{Context, Result, ensure};
use lab_cluster::Node;
use lab_driver::Protocol;
use lab_scenarios::ensure_file;
use lab_scenarios::files::{MIB, noise};

use crate::damage::{DAMAGED, damaged_files};
use crate::{PATH, Site, flip_bit, push_scattered};

#[tokio::test]
async fn every_command_in_the_collection_guide_works() -> Result<()> {
    let site = Site::start().await?;
    let bytes = noise(1, MIB);
    let (kept, _) = site.model_with("kept", &bytes).await?;
    site.model_with("deleted", &noise(2, MIB)).await?.0.delete().await?;

    let guide = include_str!("../../../../docs/operate/reclaim.md");
    let is_followed = |it: &&str| it.starts_with("Collection") || it.starts_with("Finding");
    let lines = guide.split("\n## ").filter(is_followed).flat_map(str::lines);
    let commands: Vec<_> = lines.filter_map(|line| line.strip_prefix("tessera ")).collect();
    assert!(commands.len() >= 8, "the guide's commands were not found");
    for command in commands {
        let words: Vec<_> = command.split_whitespace().take_while(|word| *word != "#").collect();
        site.node.operator.run(&words).await?;
    }
    // The guide does not suggest this, since it leaves nothing for a restore to bring back.
    site.node.operator.run(&["gc", "run", "--grace", "0s"]).await?;
    site.only_object()?;
    ensure_file(&kept, "main", PATH, &bytes).await
}

/// Runbook: TesseraDownloadsCutShort
/// Runbook: TesseraDataDamaged
#[tokio::test]
async fn a_download_that_is_cut_short_leads_to_the_file_that_must_be_uploaded_again() -> Result<()>
{
    let site = Site::start().await?;
    let bytes = noise(1, 40 * MIB);
    let (model, _) = site.model_with("model", &bytes).await?;
    let last = site.node.objects()?.into_iter().max_by_key(|(_, bytes)| *bytes).context("none")?;
    flip_bit(&last.0, 99)?;
    ensure!(model.pull(Protocol::WholeFile, "main", PATH).await.is_err());
    ensure!(site.node.process.log().contains("an answer was cut short"));
    ensure!(site.node.operator.counter("tessera_http_failed_bodies_total").await? > 0);

    assert_eq!(damaged_files(&site, &[]).await?, ["models/ada/model weights.bin"]);
    model.push(Protocol::WholeFile, "main", PATH, &bytes[..]).await?;
    site.check().await?;
    assert_eq!(site.node.operator.status().await?["damaged_packs"], 0);

    let folder = tempfile::tempdir()?;
    let mut pull = site.node.operator.command(&["pull", model.id()])?;
    pull.current_dir(folder.path())
        .env("TESSERA_URL", &site.node.url)
        .env("TESSERA_TOKEN", &site.token);
    let pulled = pull.output().await?;
    ensure!(pulled.status.success(), "{pulled:?}");
    ensure!(std::fs::read(folder.path().join("model").join(PATH))? == bytes);
    Ok(())
}

/// Runbook: TesseraCollectionNotFinishing
#[tokio::test]
async fn the_status_says_what_stops_collection_and_purging_a_lost_file_ends_it() -> Result<()> {
    let site = Site::start().await?;
    let (model, operator) = (site.model("model").await?, &site.node.operator);
    let (pointer, _) = push_scattered(&model, 1).await?;
    for (object, _) in site.node.objects()? {
        std::fs::remove_file(object)?;
    }
    operator.run(&["gc", "pause"]).await?;
    assert_eq!(site.exit_code(&["gc", "run"]).await?, DAMAGED);

    let status = operator.run(&["gc", "status"]).await?;
    ensure!(
        status.to_lowercase().contains("paused") && status.contains("cannot be read"),
        "{status}"
    );
    ensure!(operator.run(&["status"]).await?.contains("worker"));
    operator.run(&["gc", "resume"]).await?;
    assert_eq!(damaged_files(&site, &[]).await?, ["models/ada/model weights.bin"]);
    model.purge(&pointer.sha256).await?;
    operator.run(&["gc", "run"]).await.map(drop)
}

/// Runbook: TesseraCollectionCapped
#[tokio::test]
async fn the_audit_log_explains_a_capped_collection_and_lifting_the_cap_ends_it() -> Result<()> {
    let site = Site::with(Node::options().env("TESSERA_GC_MAX_DELETE", "1.5MiB")).await?;
    let operator = &site.node.operator;
    for seed in 0..3 {
        site.model_with(&format!("model-{seed}"), &noise(seed, MIB)).await?.0.delete().await?;
    }
    site.collect().await?;
    ensure!(operator.counter("tessera_gc_held_back_bytes").await? > 0);
    ensure!(operator.run(&["gc", "status"]).await?.contains("HELD BACK"));

    let audit = operator.run(&["audit", "--days", "60"]).await?;
    ensure!(audit.contains("ada") && audit.contains("model-2"), "{audit}");
    site.collect_with(&["--max-delete", "unlimited"]).await?;
    ensure!(!operator.run(&["gc", "status"]).await?.contains("HELD BACK"));
    assert_eq!(site.node.objects()?, []);
    Ok(())
}
