//! What the grace, a pause and the cap on deletions protect, and what an undelete must not bring back.

use std::time::Duration;

use anyhow::{Result, ensure};
use lab_cluster::Node;
use lab_s3::{Fault, S3, Verb};
use lab_scenarios::files::{MIB, noise};
use lab_scenarios::{ensure_file, eventually, overtake};
use tokio::time::sleep;

use crate::pruning::{checkpoints, served};
use crate::{PATH, Site, push_scattered};

#[tokio::test]
async fn a_file_that_was_uploaded_during_a_collection_gets_its_whole_grace() -> Result<()> {
    let site = Site::with(Node::options().env("TESSERA_GC_GRACE", "30s")).await?;
    let (operator, files) = (&site.node.operator, [1, 2, 3].map(|seed| noise(seed, MIB)));
    site.model_with("old", &files[2]).await?.0.delete().await?;
    let gate = site.node.gates.close("gc-after-mark")?;
    let upload = async {
        gate.reached().await?;
        let made = (
            site.model_with("deleted", &files[0]).await?,
            site.model_with("purged", &files[1]).await?,
        );
        gate.open();
        Ok(made)
    };
    let (_, ((deleted, _), (purged, pointer))) =
        tokio::try_join!(operator.run(&["gc", "run"]), upload)?;
    sleep(Duration::from_secs(30)).await;

    deleted.delete().await?;
    purged.purge(&pointer.sha256).await?;
    assert_eq!(operator.json(&["gc", "run"]).await?["swept_packs"], 1);
    operator.run(&["undelete", "ada/deleted"]).await?;
    operator.run(&["undelete", "ada/purged", &pointer.sha256]).await?;
    ensure_file(&deleted, "main", PATH, &files[0]).await?;
    ensure_file(&purged, "main", PATH, &files[1]).await
}

#[tokio::test]
async fn a_paused_collection_keeps_the_way_back_to_a_purged_file() -> Result<()> {
    let options =
        Node::options().env("TESSERA_GC_INTERVAL", "200ms").env("TESSERA_GC_GRACE", "1ms");
    let (site, bytes) = (Site::with(options).await?, noise(1, MIB));
    let ((model, pointer), operator) =
        (site.model_with("model", &bytes).await?, &site.node.operator);
    let gate = site.node.gates.close("gc-after-mark")?;
    gate.reached().await?;
    model.purge(&pointer.sha256).await?;
    operator.run(&["gc", "pause"]).await?;
    gate.open();
    let has_stopped = async || Ok(site.node.process.log().contains("collection is paused"));
    let stopped = eventually("the run stands still", has_stopped).await;
    operator.run(&["undelete", "ada/model", &pointer.sha256]).await?;
    stopped.and(ensure_file(&model, "main", PATH, &bytes).await)
}

#[tokio::test]
async fn a_purge_that_a_deletion_overtakes_is_not_acknowledged() -> Result<()> {
    let (site, bytes) = (Site::start().await?, noise(1, MIB));
    let (model, pointer) = site.model_with("model", &bytes).await?;
    let gate = site.node.gates.close("purge-before-tombstones")?;
    let delete = async {
        gate.reached().await?;
        model.delete().await?;
        gate.open();
        anyhow::Ok(())
    };
    let (purged, deleted) = tokio::join!(model.purge(&pointer.sha256), delete);
    deleted?;
    ensure!(purged.as_ref().is_err_and(|it| it.to_string().contains("404")), "{purged:?}");
    site.node.operator.run(&["undelete", "ada/model"]).await?;
    ensure_file(&model, "main", PATH, &bytes).await
}

#[tokio::test]
async fn the_cap_on_deletions_counts_both_copies() -> Result<()> {
    let cells = [S3::start().await?, S3::start().await?];
    let (site, _config) = Site::on_cells(&cells.each_ref()).await?;
    let mut models = Vec::new();
    for seed in 0..3 {
        models.push(site.model_with(&format!("model-{seed}"), &noise(seed, MIB)).await?.0);
    }
    site.node.operator.run(&["cell", "copies", "2"]).await?;
    for model in models {
        model.delete().await?;
    }
    let report = site.collect_with(&["--max-delete", "3MiB"]).await?;
    ensure!(cells.iter().all(|cell| cell.packs().len() == 2), "{report}");
    Ok(())
}

#[tokio::test]
async fn it_also_counts_a_copy_that_is_no_longer_wanted() -> Result<()> {
    let cells = [S3::start().await?, S3::start().await?];
    let (site, _config) = Site::on_cells(&cells.each_ref()).await?;
    checkpoints(&site.model("model").await?, 3).await?;
    for count in ["2", "1"] {
        site.node.operator.run(&["cell", "copies", count]).await?;
    }
    for left in [5, 4, 3] {
        site.collect_with(&["--max-delete", "2MiB"]).await?;
        assert_eq!(cells.iter().map(|cell| cell.packs().len()).sum::<usize>(), left);
    }
    Ok(())
}

#[tokio::test]
async fn a_pause_stops_a_standing_rule_in_the_middle_of_a_repository() -> Result<()> {
    let site = Site::with(Node::options().env("TESSERA_PRUNE_INTERVAL", "200ms")).await?;
    let (model, operator) = (site.model("model").await?, &site.node.operator);
    let pushed = checkpoints(&model, 3).await?;
    let gate = site.node.gates.close("prune-before-tombstones")?;
    operator.run(&["prune", "ada/model", "--keep-last", "1", "--standing"]).await?;
    gate.reached().await?;
    operator.run(&["gc", "pause"]).await?;
    let before = operator.run(&["audit", "--json"]).await?;
    gate.open();
    let has_an_outcome = async || Ok(operator.run(&["audit", "--json"]).await? != before);
    eventually("the prune has ended", has_an_outcome).await?;
    assert_eq!(served(&model, &pushed).await?, [0, 1, 2]);

    operator.run(&["gc", "resume"]).await?;
    eventually("two are pruned", async || Ok(model.large_files().await?.len() == 1)).await
}

#[tokio::test]
async fn an_undelete_waits_for_a_cell_that_has_stalled() -> Result<()> {
    let (cells, bytes) = ([S3::start().await?, S3::start().await?], noise(1, MIB));
    let (site, _config) = Site::on_cells(&cells.each_ref()).await?;
    let (model, pointer) = site.model_with("model", &bytes).await?;
    model.purge(&pointer.sha256).await?;
    let cell = &cells[usize::from(cells[0].packs().is_empty())];
    cell.misbehave(|it| (it.verb == Verb::Get).then_some(Fault::Hold));
    let stall = async {
        sleep(Duration::from_secs(12)).await;
        cell.behave();
        Ok(())
    };
    let undelete = ["undelete", "ada/model", &pointer.sha256];
    tokio::try_join!(site.node.operator.run(&undelete), stall)?;
    ensure_file(&model, "main", PATH, &bytes).await
}

#[tokio::test]
async fn a_purged_file_whose_manifest_cannot_be_read_stops_no_sweep() -> Result<()> {
    let cells = [S3::start().await?, S3::start().await?];
    let (site, _config) = Site::on_cells(&cells.each_ref()).await?;
    let (operator, model) = (&site.node.operator, site.model("scattered").await?);
    operator.run(&["cell", "weight", "0", "0"]).await?;
    let (pointer, _) = push_scattered(&model, 1).await?;
    operator.run(&["cell", "weight", "0", "100"]).await?;
    operator.run(&["cell", "weight", "1", "0"]).await?;
    site.model_with("garbage", &noise(2, MIB)).await?.0.delete().await?;
    operator.run(&["gc", "run"]).await?;
    sleep(Duration::from_secs(10)).await;

    model.purge(&pointer.sha256).await?;
    cells[1].misbehave(|_| Some(Fault::Denied));
    operator.run(&["gc", "run", "--grace", "10s"]).await?;
    ensure!(cells[0].packs().is_empty());
    Ok(())
}

#[tokio::test]
async fn a_purge_that_a_deletion_overtakes_gets_a_404_only_if_it_took_nothing() -> Result<()> {
    let site = Site::with(Node::options().env("TESSERA_GC_GRACE", "1h")).await?;
    for (gate, status, left) in
        [("purge-before-tombstones", 404, &[0, 1][..]), ("purge-halfway", 503, &[1])]
    {
        let model = site.model(gate).await?;
        let pushed = checkpoints(&model, 2).await?;
        let files = [pushed[0].pointer.sha256.clone(), "0".repeat(64)];
        let deletion = async { Ok(model.delete().await?) };
        let (purge, ()) =
            overtake(site.node.gates.close(gate)?, model.purge_all(&files), deletion).await?;
        site.node.operator.run(&["undelete", &format!("ada/{gate}")]).await?;
        assert_eq!(served(&model, &pushed).await?, left);
        assert_eq!(purge.err().and_then(|it| it.status()), Some(status));
    }
    Ok(())
}

#[tokio::test]
async fn what_the_cap_holds_back_can_be_undeleted_until_it_is_swept() -> Result<()> {
    let site = Site::start().await?;
    let (operator, files) = (&site.node.operator, [1, 2, 3].map(|seed| noise(seed, MIB)));
    let (deleted, _) = site.model_with("deleted", &files[0]).await?;
    let (purged, pointer) = site.model_with("purged", &files[1]).await?;
    site.model_with("meant", &files[2]).await?.0.delete().await?;
    deleted.delete().await?;
    purged.purge(&pointer.sha256).await?;
    // The first run only condemns, although the removals' own grace is over.
    let run =
        async |cap| operator.json(&["gc", "run", "--grace", "1ms", "--max-delete", cap]).await;
    for _ in 0..2 {
        assert_eq!(run("1KiB").await?["swept_packs"], 0);
    }
    assert_ne!(run("1KiB").await?["held_back_bytes"], 0);
    operator.run(&["undelete", "ada/deleted"]).await?;
    operator.run(&["undelete", "ada/purged", &pointer.sha256]).await?;

    assert_eq!(run("unlimited").await?["swept_packs"], 1);
    assert_eq!(run("unlimited").await?["cleared_repositories"], 1);
    ensure_file(&deleted, "main", PATH, &files[0]).await?;
    ensure_file(&purged, "main", PATH, &files[1]).await
}

#[tokio::test]
async fn a_capped_run_keeps_the_way_back_to_a_near_copy() -> Result<()> {
    let site = Site::start().await?;
    let (operator, base) = (&site.node.operator, noise(1, 12 * MIB));
    let (near, _) = site.model_with("near", &base).await?;
    site.model_with("living", &base[..23 * MIB / 2]).await?;
    near.delete().await?;
    for _ in 0..3 {
        operator.run(&["gc", "run", "--grace", "1ms", "--max-delete", "1KiB"]).await?;
    }
    operator.run(&["undelete", "ada/near"]).await?;
    ensure_file(&near, "main", PATH, &base).await
}

#[tokio::test]
async fn a_capped_run_does_not_take_the_manifest_of_what_it_holds_back() -> Result<()> {
    let site = Site::start().await?;
    let (operator, base) = (&site.node.operator, noise(1, 48 * MIB));
    // It takes turns between two packs so often that its manifest has a pack of its own.
    let mut tuned = base.clone();
    tuned.iter_mut().step_by(150_000).for_each(|byte| *byte ^= 1);
    let (model, _) = site.model_with("model", &base).await?;
    model.push(lab_driver::Protocol::WholeFile, "main", PATH, tuned.clone()).await?;
    model.delete().await?;
    for _ in 0..3 {
        let run = operator.json(&["gc", "run", "--grace", "1ms", "--max-delete", "100KiB"]).await?;
        assert_eq!(run["swept_packs"], 0);
    }
    operator.run(&["undelete", "ada/model"]).await?;
    ensure_file(&model, "main", PATH, &tuned).await
}

#[tokio::test]
async fn a_cells_outage_does_not_end_the_undelete_of_what_the_cap_holds_back() -> Result<()> {
    let cell = S3::start().await?;
    let (site, _config) = Site::on_cells(&[&cell]).await?;
    let (operator, purged) = (&site.node.operator, site.model("purged").await?);
    let deleted = site.model("deleted").await?;
    let files = (push_scattered(&purged, 1).await?, push_scattered(&deleted, 2).await?);
    purged.purge(&files.0.0.sha256).await?;
    deleted.delete().await?;
    operator.run(&["gc", "run"]).await?;

    let capped = ["gc", "run", "--grace", "1ms", "--max-delete", "1B"];
    cell.misbehave(|it| it.is_for_pack(Verb::Get).then_some(Fault::Denied));
    site.exit_code(&capped).await?;
    ensure!(cell.faults() > 0);
    cell.behave();
    operator.run(&["undelete", "ada/purged", &files.0.0.sha256]).await?;
    operator.run(&["undelete", "ada/deleted"]).await?;
    ensure_file(&purged, "main", PATH, &files.0.1).await?;
    ensure_file(&deleted, "main", PATH, &files.1.1).await
}
