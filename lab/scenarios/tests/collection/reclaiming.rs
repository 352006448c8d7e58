//! Space comes back, when it should and as far as the operator allows.

use std::fs;

use anyhow::{Result, ensure};
use lab_cluster::Node;
use lab_driver::{Content, Protocol};
use lab_s3::{Config, Fault, S3, Verb};
use lab_scenarios::files::{MIB, next_checkpoint, noise};
use lab_scenarios::{ensure_file, eventually};
use serde_json::Value;

use crate::{PATH, Site, push_scattered};

#[tokio::test]
async fn one_run_reclaims_purged_files_and_deleted_repositories() -> Result<()> {
    let site = Site::start().await?;
    let (kept, deleted) = (site.model("kept").await?, site.model("deleted").await?);
    push_scattered(&deleted, 1).await?;
    let mut bytes = noise(2, 8 * MIB);
    for (version, protocol) in (0..4).zip(Protocol::BOTH.into_iter().cycle()) {
        let pushed = kept.push(protocol, "main", PATH, &bytes[..]).await?;
        bytes = next_checkpoint(&bytes, 3 + version);
        kept.push(protocol, "main", PATH, &bytes[..]).await?;
        kept.purge(&pushed.pointer.sha256).await?;
    }
    deleted.delete().await?;

    let (before, report) = (site.bytes_on_disk()?, site.collect_after_every_timeout().await?);
    let (after, status) = (site.bytes_on_disk()?, site.node.operator.status().await?);
    assert_eq!(report["cleared_repositories"], 1);
    assert_eq!(report["freed_bytes"], before - after);
    assert_eq!(status["logical_bytes"], bytes.len());
    assert_eq!(status["distinct_bytes"], bytes.len());
    assert_eq!(status["stored_bytes"], after);
    ensure_file(&kept, "main", PATH, &bytes).await?;
    site.check().await?;

    kept.delete().await?;
    assert_ne!(site.collect().await?["dropped_hints"], 0);
    assert_eq!(site.node.objects()?, []);
    Ok(())
}

#[tokio::test]
async fn garbage_outlives_the_run_that_condemns_it_unless_there_is_no_grace() -> Result<()> {
    let site = Site::start().await?;
    let (model, pointer) = site.model_with("model", &noise(1, MIB)).await?;
    model.purge(&pointer.sha256).await?;

    let run = async |grace| site.node.operator.json(&["gc", "run", "--grace", grace]).await;
    let counts = |report: Value| (report["condemned_packs"].clone(), report["swept_packs"].clone());
    assert_eq!(counts(run("1ms").await?), (1.into(), 0.into()));
    assert_eq!(counts(run("1d").await?), (0.into(), 0.into()));
    assert_eq!(counts(run("1ms").await?), (0.into(), 1.into()));
    Ok(())
}

#[tokio::test]
async fn a_dry_run_foretells_a_real_one_and_changes_nothing() -> Result<()> {
    let site = Site::start().await?;
    let bytes = noise(1, 4 * MIB);
    let (model, pointer) = site.model_with("model", &bytes).await?;
    model.push(Protocol::WholeFile, "main", PATH, &bytes[..2 * MIB]).await?;
    model.purge(&pointer.sha256).await?;
    site.model_with("deleted", &noise(2, MIB)).await?.0.delete().await?;

    let before = site.node.objects()?;
    let foretold = site.collect_with(&["--dry-run"]).await?;
    assert_eq!(site.node.objects()?, before);
    assert_eq!(site.node.operator.status().await?["condemned_bytes"], 0);
    let done = site.collect().await?;
    for count in ["swept_packs", "compacted_packs", "cleared_repositories"] {
        assert_eq!((&foretold[count], &done[count]), (&1.into(), &1.into()), "{count}");
    }
    Ok(())
}

#[tokio::test]
async fn a_dry_run_foretells_what_ending_uploads_frees() -> Result<()> {
    let site = Site::start().await?;
    let (model, mut checkpoints) = (site.model("model").await?, Vec::new());
    for seed in 0..3 {
        checkpoints.push(model.push(Protocol::Xet, "main", PATH, noise(seed, MIB)).await?.pointer);
    }
    for checkpoint in checkpoints {
        model.purge(&checkpoint.sha256).await?;
    }
    for timeout in ["1d", "0s"] {
        let foretold = site.collect_with(&["--upload-timeout", timeout, "--dry-run"]).await?;
        let done = site.collect_with(&["--upload-timeout", timeout]).await?;
        assert_ne!(done["freed_bytes"], 0);
        for count in ["freed_bytes", "swept_packs", "ended_uploads", "open_uploads"] {
            assert_eq!(foretold[count], done[count], "{count} with a timeout of {timeout}");
        }
    }
    assert_eq!(site.bytes_on_disk()?, 0);
    Ok(())
}

#[tokio::test]
async fn the_cap_holds_garbage_back_until_it_is_lifted() -> Result<()> {
    let site = Site::with(Node::options().env("TESSERA_GC_MAX_DELETE", "2.5MiB")).await?;
    for seed in 0..5 {
        site.model_with(&format!("model-{seed}"), &noise(seed, MIB)).await?.0.delete().await?;
    }
    let capped = site.collect().await?;
    assert_eq!(capped["swept_packs"], 2);
    assert_eq!(capped["held_back_bytes"], site.bytes_on_disk()?);
    assert_eq!(site.collect_with(&["--max-delete", "unlimited"]).await?["swept_packs"], 3);
    Ok(())
}

#[tokio::test]
async fn an_abandoned_upload_is_kept_until_its_timeout() -> Result<()> {
    let site = Site::start().await?;
    let (model, content) = (site.model("model").await?, Content::from(noise(1, MIB)));
    model.xet_upload("main").await?.add(&content.pointer().await, &content).await?;

    assert_eq!(site.collect().await?["swept_packs"], 0);
    assert_eq!(site.collect_after_every_timeout().await?["ended_uploads"], 1);
    assert_eq!(site.node.objects()?, []);
    Ok(())
}

#[tokio::test]
async fn what_a_crash_leaves_is_deleted_and_what_is_not_ours_is_left() -> Result<()> {
    let mut site = Site::start().await?;
    let model = site.model("model").await?;
    let gate = site.node.gates.close("after-put")?;
    tokio::select! {
        pushed = model.push(Protocol::WholeFile, "main", PATH, noise(1, MIB)) => panic!("{pushed:?}"),
        reached = gate.reached() => reached?,
    }
    site.node.process.restart().await?;
    let foreign = site.only_object()?.with_file_name("notes.txt");
    fs::write(&foreign, "an operator's own")?;

    assert_eq!(site.collect_after_every_timeout().await?["strays"], 1);
    assert_eq!(site.only_object()?, foreign);
    Ok(())
}

#[tokio::test]
async fn workers_collect_by_themselves() -> Result<()> {
    let options = Node::options().env("TESSERA_GC_INTERVAL", "200ms").env("TESSERA_GC_GRACE", "1s");
    let site = Site::with(options).await?;
    let bytes = noise(1, MIB);
    let (kept, _) = site.model_with("kept", &bytes).await?;
    site.model_with("deleted", &noise(2, MIB)).await?.0.delete().await?;

    let packs = async || Ok(site.node.operator.status().await?["packs"] == 1);
    eventually("the deleted repository's pack is swept", packs).await?;
    ensure_file(&kept, "main", PATH, &bytes).await?;
    site.node.operator.run(&["gc", "pause"]).await?;
    let status = site.node.operator.json(&["gc", "status"]).await?;
    ensure!(status["pace"]["paused"] == true && status["last_run"]["error"].is_null(), "{status}");
    Ok(())
}

#[tokio::test]
async fn a_paused_collection_sends_no_more_deletions_until_it_is_resumed() -> Result<()> {
    const PACKS: usize = 12;
    const CONNECTIONS: usize = 4;
    let cell = S3::start().await?;
    let config = Config::new(&format!("{}max_writes = {CONNECTIONS}", cell.section()), &[])?;
    let options = Node::options().env("TESSERA_GC_INTERVAL", "200ms").env("TESSERA_GC_GRACE", "0s");
    let site = Site::with(options.env("TESSERA_PARTITIONS", "1").args(&config.arguments())).await?;
    let (model, operator) = (site.model("mistake").await?, &site.node.operator);
    for seed in 0..PACKS as u64 {
        model.push(Protocol::WholeFile, "main", PATH, noise(seed, 70_000)).await?;
    }
    cell.misbehave(|it| it.is_for_pack(Verb::Delete).then_some(Fault::Hold));
    model.delete().await?;
    eventually("deletions are on their way", async || Ok(cell.faults() >= CONNECTIONS)).await?;

    operator.run(&["gc", "pause"]).await?;
    let has_stopped = async || Ok(site.node.process.log().contains("collection is paused"));
    eventually("the run stands still", has_stopped).await?;
    cell.behave();
    // This needs a connection too, so it comes after any deletion that was waiting for one.
    site.model_with("later", &noise(99, 70_000)).await?;
    ensure!(cell.packs().len() > PACKS - CONNECTIONS);

    operator.run(&["gc", "resume"]).await?;
    eventually("the rest goes", async || Ok(cell.packs().len() == 1)).await
}
