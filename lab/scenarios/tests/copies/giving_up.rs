//! A repair or a retirement saves every chunk that any copy has, and gives up only what was listed.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use lab_s3::{Fault, Verb};
use lab_scenarios::files::MIB;
use lab_scenarios::{ensure_file, eventually};
use tessera_metadata::{Metadata, SqliteEngine};
use tessera_store::PackRecord;

use crate::{Site, overlapping_files, refused};

/// The key of a cell's largest pack.
fn largest(site: &Site, cell: usize) -> Result<String> {
    Ok(site.cells[cell].packs().into_iter().max_by_key(|it| it.1.len()).context("no pack")?.0)
}

fn cut(site: &Site, cell: usize, length: usize) -> Result<()> {
    let key = largest(site, cell)?;
    site.cells[cell].edit(|objects| objects.get_mut(&key).map(|it| it.truncate(length)));
    Ok(())
}

/// Stores `large` and `small`, which needs only the first half of the other's pack, in the first
/// `copies` cells. There are as many others, and one more.
async fn neighbours(copies: usize) -> Result<Site> {
    let (site, (large, small)) = (Site::start(2 * copies + 1).await?, overlapping_files());
    let weigh_others = async |weight| {
        for cell in copies..site.cells.len() {
            site.run(&["cell", "weight", &cell.to_string(), weight]).await?;
        }
        anyhow::Ok(())
    };
    weigh_others("0").await?;
    site.push("large", &large).await?;
    site.push("small", &small).await?;
    site.run(&["cell", "copies", &copies.to_string()]).await?;
    weigh_others("100").await?;
    Ok(site)
}

async fn give_up_large(site: &Site) -> Result<()> {
    refused(site.run(&["check", "--read-data"]).await, "1 files are not whole")?;
    site.run(&["cell", "retire", "0", "--give-up"]).await.map(drop)
}

async fn ensure_small_without_cell_0(site: &mut Site) -> Result<()> {
    site.cells[0].misbehave(|_| Some(Fault::Denied));
    site.node.process.restart().await?;
    ensure_file(&site.model(), "main", "small", &overlapping_files().1).await
}

#[tokio::test]
async fn giving_up_a_pack_that_is_cut_short_keeps_the_file_that_needs_only_its_start() -> Result<()>
{
    let mut site = neighbours(1).await?;
    cut(&site, 0, 3 * MIB)?;
    give_up_large(&site).await?;
    ensure_small_without_cell_0(&mut site).await
}

#[tokio::test]
async fn it_is_kept_even_if_the_copy_that_stays_is_shorter_still() -> Result<()> {
    let mut site = neighbours(2).await?;
    cut(&site, 0, 3 * MIB)?;
    cut(&site, 1, MIB)?;
    give_up_large(&site).await?;
    ensure_small_without_cell_0(&mut site).await
}

#[tokio::test]
async fn a_rewrite_that_fails_once_is_not_taken_for_hopeless() -> Result<()> {
    let mut site = neighbours(1).await?;
    site.run(&["cell", "weight", "2", "0"]).await?;
    let (key, mut times) = (largest(&site, 0)?, 1);
    site.cells[0].rot(&key, 3 * MIB);
    site.cells[1].misbehave(move |request| {
        let is_struck =
            request.verb == Verb::Put && request.key.starts_with(&key[..32]) && times > 0;
        times -= u32::from(is_struck);
        is_struck.then_some(Fault::Ignore)
    });
    give_up_large(&site).await?;
    ensure!(site.cells[1].faults() == 1);
    ensure_small_without_cell_0(&mut site).await
}

#[tokio::test]
async fn a_pack_that_can_be_read_only_by_ranges_is_saved() -> Result<()> {
    let mut site = neighbours(1).await?;
    let key = largest(&site, 0)?;
    site.cells[0].misbehave(move |it| (it.key == key && !it.is_ranged).then_some(Fault::Empty));
    refused(site.run(&["check", "--read-data"]).await, "not whole")?;
    site.run(&["cell", "retire", "0", "--give-up"]).await?;
    ensure_small_without_cell_0(&mut site).await?;
    site.ensure_sound().await
}

#[tokio::test]
async fn damage_that_no_check_had_found_is_not_given_up() -> Result<()> {
    let mut site = neighbours(1).await?;
    site.ensure_sound().await?;
    site.cells[0].misbehave(|it| it.is_for_pack(Verb::Get).then_some(Fault::NotFound));
    site.run(&["cell", "retire", "0", "--give-up", "--no-wait"]).await?;
    ensure_held_up_until_it_answers(&mut site, 0).await
}

#[tokio::test]
async fn damage_that_a_reader_finds_after_the_check_is_not_given_up() -> Result<()> {
    let mut site = neighbours(1).await?;
    site.ensure_sound().await?;
    site.node.process.kill();
    {
        // The mark that a reader or the scrub leaves, when a cell finds none of its objects for a while.
        let engine = SqliteEngine::open(site.node.data().join("metadata.sqlite"))?;
        let metadata = Metadata::open(Arc::new(engine), 16).await?.0;
        for (key, record) in metadata.glance().table::<PackRecord>().await? {
            let mut damaged = record.value;
            damaged.damaged = true;
            metadata.put(&key, &damaged).await?;
        }
    }
    site.cells[0].misbehave(|it| it.is_for_pack(Verb::Get).then_some(Fault::NotFound));
    site.node.process.restart().await?;
    site.run(&["cell", "retire", "0", "--give-up", "--no-wait"]).await?;
    ensure_held_up_until_it_answers(&mut site, 0).await
}

#[tokio::test]
async fn damage_that_a_check_finds_after_the_order_is_not_given_up() -> Result<()> {
    let mut site = neighbours(1).await?;
    site.ensure_sound().await?;
    let gate = site.node.gates.close("walk-before-scan")?;
    site.run(&["cell", "retire", "0", "--give-up", "--no-wait"]).await?;
    site.cells[0].misbehave(|it| it.is_for_pack(Verb::Get).then_some(Fault::NotFound));
    refused(site.run(&["check", "--read-data"]).await, "not whole")?;
    gate.open();
    ensure_held_up_until_it_answers(&mut site, 0).await
}

/// The retirement of cell 0 must wait for the `failing` cell, and then lose nothing.
async fn ensure_held_up_until_it_answers(site: &mut Site, failing: usize) -> Result<()> {
    let is_retired = async || Ok(site.layout().await?["cells"][0]["state"] == "retired");
    let has_ended = async || {
        Ok(site.run(&["cell", "list"]).await?.contains("--give-up") || is_retired().await?)
    };
    eventually("the retirement ends or is held up", has_ended).await?;
    ensure!(!is_retired().await?, "sound packs were given up");

    site.cells[failing].behave();
    eventually("the cell is retired", is_retired).await?;
    ensure_small_without_cell_0(site).await?;
    site.ensure_sound().await
}

#[tokio::test]
async fn what_a_damaged_copy_has_is_copied_once_its_twins_cell_is_given_up() -> Result<()> {
    let mut site = neighbours(2).await?;
    site.cells[0].rot(&largest(&site, 0)?, 3 * MIB);
    site.cells[1].edit(|objects| objects.clear());
    site.run(&["cell", "copies", "2", "--lost-after", "0s", "--no-wait"]).await?;
    site.run(&["cell", "retire", "1", "--give-up"]).await?;
    site.cells[0].lose_packs();
    site.node.process.restart().await?;
    ensure_file(&site.model(), "main", "small", &overlapping_files().1).await
}

#[tokio::test]
async fn a_pack_is_mended_whichever_copies_have_damaged_tables() -> Result<()> {
    for places in [[100, MIB / 4], [MIB / 4, 100], [30, 100], [100, 30]] {
        let mut site = Site::with_two_copies(2).await?;
        site.push_files(0..1).await?;
        site.until_each_pack_has_two_copies().await?;
        site.node.process.restart().await?;
        for (cell, place) in places.into_iter().enumerate() {
            site.cells[cell].rot(&largest(&site, cell)?, place);
        }
        let is_sound = async || Ok(site.ensure_sound().await.is_ok());
        eventually("both copies are sound", is_sound).await.context(format!("{places:?}"))?;
        site.ensure_files(0..1).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_crash_does_not_turn_the_walks_own_finding_into_known_damage() -> Result<()> {
    let mut site = neighbours(1).await?;
    let gate = site.node.gates.close("mend-before-repair")?;
    site.cells[0].misbehave(|it| it.is_for_pack(Verb::Get).then_some(Fault::NotFound));
    site.run(&["cell", "retire", "0", "--give-up", "--no-wait"]).await?;
    gate.reached().await?;
    site.node.process.kill();
    gate.open();
    site.node.process.restart().await?;
    ensure_held_up_until_it_answers(&mut site, 0).await
}

#[tokio::test]
async fn a_lost_cell_that_answers_the_order_is_not_given_up_unread() -> Result<()> {
    let mut site = neighbours(1).await?;
    site.run(&["cell", "copies", "1", "--lost-after", "0s", "--no-wait"]).await?;
    site.cells[0].misbehave(|_| Some(Fault::Denied));
    site.run(&["cell", "retire", "0", "--no-wait"]).await?;
    until_lost(&site, 0).await?;
    site.cells[0].behave();
    site.run(&["cell", "retire", "0", "--give-up"]).await?;
    ensure_small_without_cell_0(&mut site).await
}

#[tokio::test]
async fn giving_up_one_cell_does_not_give_up_the_copy_in_another_that_is_away() -> Result<()> {
    let mut site = neighbours(2).await?;
    site.run(&["cell", "copies", "2", "--lost-after", "0s", "--no-wait"]).await?;
    site.cells[0].rot(&largest(&site, 0)?, MIB);
    site.cells[1].misbehave(|_| Some(Fault::Denied));
    until_lost(&site, 1).await?;
    refused(site.run(&["check", "--read-data"]).await, "not whole")?;
    site.run(&["cell", "retire", "0", "--give-up", "--no-wait"]).await?;
    ensure_held_up_until_it_answers(&mut site, 1).await
}

async fn until_lost(site: &Site, cell: usize) -> Result<()> {
    let is_lost = async || Ok(site.layout().await?["cells"][cell]["lost"] == true);
    eventually("the cell is taken for lost", is_lost).await
}

#[tokio::test]
async fn a_pack_can_be_given_up_although_nothing_is_left_of_it_or_of_its_cell() -> Result<()> {
    for is_destroyed in [false, true] {
        let mut site = neighbours(1).await?;
        let key = largest(&site, 0)?;
        site.cells[0].edit(|objects| objects.remove(&key));
        // It forgets the pack's table.
        site.node.process.restart().await?;
        refused(site.run(&["check", "--read-data"]).await, "2 files are not whole")?;
        site.run(&["cell", "copies", "1", "--lost-after", "0s", "--no-wait"]).await?;
        site.cells[0].misbehave(move |_| is_destroyed.then_some(Fault::Denied));
        site.run(&["cell", "retire", "0", "--give-up", "--no-wait"]).await?;
        let is_retired = async || Ok(site.layout().await?["cells"][0]["state"] == "retired");
        eventually("the cell is retired", is_retired).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_cell_that_misses_the_order_is_not_given_up_whole() -> Result<()> {
    let mut site = neighbours(1).await?;
    site.cells[0].misbehave(|_| Some(Fault::Denied));
    site.run(&["cell", "retire", "0", "--give-up", "--no-wait"]).await?;
    ensure_held_up_until_it_answers(&mut site, 0).await
}

#[tokio::test]
async fn a_cell_that_has_just_been_destroyed_is_given_up_once_a_check_has_named_its_files()
-> Result<()> {
    let site = neighbours(1).await?;
    site.cells[0].misbehave(|_| Some(Fault::Denied));
    site.run(&["cell", "retire", "0", "--give-up", "--no-wait"]).await?;
    let is_held_up = async || Ok(site.run(&["cell", "list"]).await?.contains("does not answer"));
    eventually("the retirement is held up", is_held_up).await?;
    refused(site.run(&["check"]).await, "2 files are not whole")?;
    site.run(&["cell", "retire", "0", "--give-up", "--no-wait"]).await?;
    let is_retired = async || Ok(site.layout().await?["cells"][0]["state"] == "retired");
    eventually("the cell is retired", is_retired).await
}

#[tokio::test]
async fn a_long_dead_cell_is_given_up_whole_in_a_store_that_has_never_copied() -> Result<()> {
    let site = Site::start(2).await?;
    site.push_files(0..12).await?;
    site.run(&["cell", "copies", "1", "--lost-after", "1s"]).await?;
    site.cells[1].misbehave(|_| Some(Fault::Denied));
    let is_noticed = async || Ok(site.node.process.log().contains("a cell does not answer"));
    eventually("a survey has found it silent", is_noticed).await?;
    eventually("the cell is retired", async || {
        site.run(&["cell", "retire", "1", "--give-up", "--no-wait"]).await?;
        Ok(site.layout().await?["cells"][1]["state"] == "retired")
    })
    .await
}
