//! Every pack gets a second copy, and collection treats the two as one.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use anyhow::{Result, ensure};
use lab_driver::Protocol;
use lab_s3::{Fault, Verb};
use lab_scenarios::files::{MIB, noise};
use lab_scenarios::{ensure_file, eventually};

use crate::{COLLECT, Site, model_at, overlapping_files};

#[tokio::test]
async fn old_and_new_packs_get_a_second_copy_and_can_lose_it_again() -> Result<()> {
    let site = Site::start(2).await?;
    site.push_files(0..4).await?;
    let one_copy = site.node.operator.status().await?["stored_bytes"].as_u64();
    site.run(&["cell", "copies", "2"]).await?;
    assert_eq!(site.objects(), [4, 4]);
    assert_eq!(
        site.node.operator.status().await?["stored_bytes"].as_u64(),
        one_copy.map(|it| 2 * it)
    );
    site.push_files(4..8).await?;
    site.until_each_pack_has_two_copies().await?;

    assert_eq!(site.node.operator.json(COLLECT).await?["strays"], 0);
    assert_eq!(site.objects(), [8, 8]);
    site.ensure_sound().await?;

    site.run(&["cell", "copies", "1"]).await?;
    site.run(COLLECT).await?;
    assert_eq!(site.objects().iter().sum::<usize>(), 8);
    site.ensure_files(0..8).await
}

#[tokio::test]
async fn a_compaction_writes_both_copies_and_a_sweep_deletes_both() -> Result<()> {
    let (site, (first, second)) = (Site::with_two_copies(2).await?, overlapping_files());
    let purged = site.push("first.bin", &first).await?;
    site.push("second.bin", &second).await?;
    site.until_each_pack_has_two_copies().await?;
    site.model().purge(&purged).await?;

    // With one cell full, the pack keeps the two copies that it has.
    site.cells[1].misbehave(|it| it.is_for_pack(Verb::Put).then_some(Fault::Full));
    assert_eq!(site.node.operator.json(COLLECT).await?["compacted_packs"], 0);
    site.cells[1].behave();
    let forecast = site.node.operator.json(&[COLLECT, &["--dry-run"]].concat()).await?;
    let report = site.node.operator.json(COLLECT).await?;
    assert_eq!(report["compacted_packs"], 1);
    assert_eq!(report["deleted_bytes"], forecast["deleted_bytes"]);
    // An entry of the deletion log that was copied just as it was removed counts until the next round.
    // It is far smaller than a pack, so it can hide none.
    let status = site.node.operator.status().await?;
    let [bytes, entries] =
        ["one_copy_bytes", "one_copy_log_entries"].map(|it| status[it].as_u64().unwrap());
    assert!(bytes <= entries * 4096, "{status}");
    assert_eq!(site.objects(), [2, 2]);
    site.until_each_pack_has_two_copies().await?;
    site.ensure_sound().await?;
    ensure_file(&site.model(), "main", "second.bin", &second).await?;

    site.model().delete().await?;
    site.run(COLLECT).await?;
    assert_eq!(site.objects(), [0, 0]);
    Ok(())
}

#[tokio::test]
async fn a_replaced_object_is_kept_until_its_pack_has_two_copies() -> Result<()> {
    let (site, (first, second)) = (Site::with_two_copies(2).await?, overlapping_files());
    site.cells[1].misbehave(|it| it.is_for_pack(Verb::Put).then_some(Fault::Full));
    let purged = site.push("first.bin", &first).await?;
    site.push("second.bin", &second).await?;
    site.model().purge(&purged).await?;
    let report = site.node.operator.json(COLLECT).await?;
    ensure!(report["compacted_packs"] == 1 && report["deleted_bytes"] == 0, "{report}");

    site.cells[1].behave();
    site.until_each_pack_has_two_copies().await?;
    site.run(COLLECT).await?;
    assert_eq!(site.objects(), [2, 2]);
    Ok(())
}

#[tokio::test]
async fn a_worker_adds_the_copy_that_a_crashed_gateway_owed() -> Result<()> {
    let site = Site::with_two_copies(2).await?;
    let gateway = site.neighbour("gateway").await?;
    // The upload's own second copy is refused.
    let puts = Arc::new(AtomicUsize::new(0));
    for cell in &site.cells {
        let puts = puts.clone();
        cell.misbehave(move |it| {
            (it.is_for_pack(Verb::Put) && puts.fetch_add(1, Relaxed) == 1).then_some(Fault::Full)
        });
    }
    let gate = gateway.gates.close("mend-before-swap")?;
    model_at(&gateway).push(Protocol::WholeFile, "main", "a.bin", noise(1, MIB)).await?;
    gate.reached().await?;
    drop(gateway);
    site.until_each_pack_has_two_copies().await?;
    site.ensure_sound().await
}

/// Runbook: TesseraOneCopy
#[tokio::test]
async fn uploads_go_on_with_one_copy_while_the_other_cell_is_full() -> Result<()> {
    let site = Site::with_two_copies(2).await?;
    site.cells[1].misbehave(|it| it.is_for_pack(Verb::Put).then_some(Fault::Full));
    site.push_files(0..3).await?;
    let is_counted =
        async || Ok(site.node.operator.counter("tessera_copies_waiting_bytes").await? > 0);
    eventually("the metric shows the packs that wait", is_counted).await?;
    ensure!(site.run(&["status"]).await?.contains("One copy      1."));

    site.cells[1].behave();
    site.until_each_pack_has_two_copies().await?;
    assert_eq!(site.objects(), [3, 3]);
    Ok(())
}
