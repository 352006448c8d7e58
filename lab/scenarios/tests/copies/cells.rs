//! Cells are added, weighted, drained and retired while the store serves.

use std::collections::BTreeMap;
use std::time::Instant;

use anyhow::{Result, ensure};
use lab_cluster::Node;
use lab_driver::Protocol;
use lab_s3::{Config, Fault, S3, Verb};
use lab_scenarios::files::{MIB, noise};
use lab_scenarios::{ensure_file, eventually, overtake};

use crate::{COLLECT, Site, model_at, refused, settings};

#[tokio::test]
async fn a_store_moves_to_a_new_cell_without_a_restart() -> Result<()> {
    let (mut site, new) = (Site::start(1).await?, S3::start().await?);
    let other = site.neighbour("gateway").await?;
    site.push_files(0..6).await?;
    let section = Config::new("", &[&new])?;
    site.run(&["cell", "add", section.arguments()[1]]).await?;
    ensure!(!site.run(&["audit", "--json"]).await?.contains("secret"));
    site.run(&["cell", "retire", "0"]).await?;
    assert_eq!(new.packs().len(), 6);

    site.cells[0].edit(|objects| objects.clear());
    site.cells[0].misbehave(|_| Some(Fault::Denied));
    ensure_file(&model_at(&other), "main", "0.bin", &noise(0, MIB / 2)).await?;
    site.push_files(6..8).await?;
    assert_eq!(site.node.operator.json(COLLECT).await?["trash_bytes"], 0);
    // The settings still name only the old bucket, and then say what has happened.
    for sections in [site.sections(), format!("[[cells]]\nretired = true\n{}", new.section())] {
        site.config.rewrite(&(settings(&site.data) + &sections), &[])?;
        site.node.process.restart().await?;
        site.ensure_files(0..8).await?;
    }
    site.ensure_sound().await
}

#[tokio::test]
async fn a_drained_cell_is_emptied_by_collection_and_can_be_used_again() -> Result<()> {
    let site = Site::with_two_copies(3).await?;
    site.push_files(0..8).await?;
    site.run(&["cell", "drain", "1"]).await?;
    site.run(COLLECT).await?;
    assert_eq!(site.objects(), [8, 0, 8]);
    site.run(&["cell", "activate", "1"]).await?;
    site.run(&["cell", "weight", "2", "0"]).await?;
    site.push_files(8..10).await?;
    site.until_each_pack_has_two_copies().await?;
    assert_eq!(site.objects(), [10, 2, 8]);
    site.ensure_files(0..10).await
}

#[tokio::test]
async fn an_upload_that_slept_through_a_retirement_does_not_land_in_that_cell() -> Result<()> {
    let site = Site::start(2).await?;
    site.run(&["cell", "weight", "1", "0"]).await?;
    let (mut gateway, bytes) = (site.neighbour("gateway").await?, noise(1, MIB));
    let (model, gate) = (model_at(&gateway), gateway.gates.close("after-put")?);
    let retire = async {
        gateway.process.pause()?;
        site.run(&["cell", "weight", "1", "100"]).await?;
        site.run(&["cell", "retire", "0"]).await?;
        gateway.process.resume()
    };
    overtake(gate, model.push(Protocol::WholeFile, "main", "a.bin", &bytes[..]), retire).await?.0?;
    site.cells[0].edit(|objects| objects.clear());
    ensure_file(&site.model(), "main", "a.bin", &bytes).await
}

#[tokio::test]
async fn orders_that_cannot_work_are_refused_and_change_nothing() -> Result<()> {
    let (site, used, denying) = (Site::start(1).await?, S3::start().await?, S3::start().await?);
    used.edit(|objects| objects.insert("holiday.jpg".into(), "photo".into()));
    denying.misbehave(|_| Some(Fault::Denied));
    let before = site.layout().await?;
    for (cells, reason) in [
        (&[&used][..], "names no owner"),
        (&[&denying], "AccessDenied"),
        (&[&*site.cells[0]], "under another number"),
        (&[&used, &denying], "exactly one"),
    ] {
        let section = Config::new("", cells)?;
        refused(site.run(&["cell", "add", section.arguments()[1]]).await, reason)?;
    }
    for (order, reason) in [
        (&["copies", "2"][..], "add a cell first"),
        (&["drain", "0"], "add a cell first"),
        (&["retire", "0"], "add a cell first"),
        (&["weight", "0", "0"], "add a cell first"),
        (&["drain", "1"], "no cell 1"),
    ] {
        refused(site.run(&[&["cell"], order].concat()).await, reason)?;
    }
    assert_eq!(site.layout().await?, before);

    let sections = site.sections() + "[[cells]]\nretired = true\n";
    site.config.rewrite(&(settings(&site.data) + &sections), &[])?;
    refused(site.neighbour("gateway").await, "but it is not")
}

#[tokio::test]
async fn new_keys_in_the_settings_are_used_without_a_restart() -> Result<()> {
    let site = Site::start(1).await?;
    site.push_files(0..1).await?;
    let sections = site.sections().replace("\"key\"", "\"rotated\"");
    site.config.rewrite(&(settings(&site.data) + &sections), &[])?;
    let is_used =
        async || Ok(site.cells[0].requests().iter().any(|(it, _)| it.access_key == "rotated"));
    eventually("the new key is used", is_used).await?;
    site.cells[0].misbehave(|it| (it.access_key != "rotated").then_some(Fault::Denied));
    site.push_files(1..2).await?;
    site.ensure_files(0..2).await
}

#[tokio::test]
async fn a_node_says_that_it_keeps_the_keys_of_a_cell_whose_endpoint_was_edited() -> Result<()> {
    let site = Site::start(1).await?;
    let sections = site.sections().replace("127.0.0.1", "localhost");
    site.config.rewrite(&(settings(&site.data) + &sections), &[])?;
    eventually("it says so", async || Ok(site.node.process.log().contains("old keys"))).await
}

#[tokio::test]
async fn a_bucket_in_another_region_stops_the_node_with_a_clear_error() -> Result<()> {
    for fault in [Fault::WrongRegion, Fault::Moved] {
        let cell = S3::start().await?;
        cell.misbehave(move |_| Some(fault));
        let config = Config::new("", &[&cell])?;
        refused(
            Node::options().args(&config.arguments()).start().await,
            "set the cell's `region`",
        )?;
    }
    Ok(())
}

#[tokio::test]
async fn adding_a_cell_can_be_repeated_after_the_node_was_killed_halfway() -> Result<()> {
    let (mut site, new) = (Site::start(1).await?, S3::start().await?);
    let section = Config::new("", &[&new])?;
    let add = ["cell", "add", section.arguments()[1], "--weight", "70"];
    let gate = site.node.gates.close("cell-before-weight")?;
    let mut command = site.node.operator.command(&add)?.spawn()?;
    let is_listed = async || Ok(site.layout().await?["cells"][1]["weight"] == 0);
    eventually("the cell is listed", is_listed).await?;
    command.kill().await?;
    site.node.process.kill();
    drop(gate);
    site.node.process.restart().await?;

    for _ in 0..2 {
        site.run(&add).await?;
        let cells = site.layout().await?["cells"].take();
        ensure!(cells[1]["weight"] == 70 && cells[2].is_null(), "{cells}");
    }
    refused(site.run(&add[..3]).await, "is cell 1 already")?;
    let section = std::fs::read_to_string(add[2])?;
    std::fs::write(
        add[2],
        section.replace("secret_access_key = \"", "secret_access_key = \"new-"),
    )?;
    refused(site.run(&add).await, "is cell 1 already")
}

#[tokio::test]
async fn a_bucket_that_dies_once_it_is_claimed_keeps_no_other_from_being_added() -> Result<()> {
    let (site, dying, sound) = (Site::start(1).await?, S3::start().await?, S3::start().await?);
    let mut since_claim = 0;
    dying.misbehave(move |it| {
        since_claim += u32::from(since_claim > 0 || it.key.contains("generation"));
        // The claim is written, and read back.
        (since_claim > 2).then_some(Fault::Denied)
    });
    refused(add(&site, &dying).await, "AccessDenied")?;
    add(&site, &sound).await?;
    site.run(&["cell", "weight", "0", "0"]).await?;
    site.push_files(0..1).await?;
    assert_eq!(sound.packs().len(), 1);
    Ok(())
}

#[tokio::test]
async fn a_cells_emptied_bucket_can_be_added_only_once_that_cell_is_retired() -> Result<()> {
    let mut site = Site::start(2).await?;
    site.run(&["cell", "drain", "0"]).await?;
    // A checkpoint that is on its way can land in it, so that it is not empty.
    let outcome = async || loop {
        site.cells[0].edit(|objects| objects.clear());
        match add(&site, &site.cells[0]).await {
            Err(error)
                if ["no owner", "in use"].iter().any(|it| format!("{error:#}").contains(it)) => {}
            outcome => break outcome,
        }
    };
    refused(outcome().await, "is still cell 0")?;
    site.run(&["cell", "retire", "0", "--give-up"]).await?;
    outcome().await?;
    site.node.process.restart().await?;
    site.push_files(0..4).await?;
    site.run(COLLECT).await?;
    site.ensure_files(0..4).await
}

#[tokio::test]
async fn an_addition_that_stalls_until_its_bucket_is_a_later_cell_does_not_spoil_that() -> Result<()>
{
    let (site, first, second) = (Site::start(1).await?, S3::start().await?, S3::start().await?);
    let node = site.neighbour("gateway").await?;
    let add_both = async {
        for bucket in [&first, &second] {
            let section = Config::new("", &[bucket])?;
            node.operator.run(&["cell", "add", section.arguments()[1]]).await?;
        }
        Ok(())
    };
    let gate = site.node.gates.close("cell-before-claim")?;
    refused(overtake(gate, add(&site, &second), add_both).await?.0, "under another number")?;
    ensure!(!second.edit(|all| all.keys().any(|key| key.contains("-cell-1-"))));
    site.neighbour("gateway").await.map(drop)
}

/// Leaves `bucket` claimed and not listed.
async fn kill_an_addition(site: &mut Site, bucket: &S3) -> Result<()> {
    let gate = site.node.gates.close("cell-before-listing")?;
    let section = Config::new("", &[bucket])?;
    let mut command =
        site.node.operator.command(&["cell", "add", section.arguments()[1]])?.spawn()?;
    gate.reached().await?;
    command.kill().await?;
    site.node.process.kill();
    drop(gate);
    site.node.process.restart().await?;
    Ok(())
}

/// A copy of the store may have listed the bucket with those very claims.
#[tokio::test]
async fn an_addition_deletes_no_claim_that_another_wrote() -> Result<()> {
    let (site, first, second) = (Site::start(1).await?, S3::start().await?, S3::start().await?);
    let mut is_claimed = false;
    second.misbehave(move |it| {
        let fault = is_claimed.then_some(Fault::Denied);
        is_claimed |= it.key.contains("generation");
        fault
    });
    refused(add(&site, &second).await, "AccessDenied")?;
    second.behave();
    let names = || second.edit(|all| Vec::from_iter(all.keys().cloned()));
    let claims = names();
    ensure!(claims.len() == 2, "{claims:?}");

    add(&site, &first).await?;
    refused(add(&site, &second).await, "under another number")?;
    assert_eq!(names(), claims);
    Ok(())
}

#[tokio::test]
#[should_panic = "under another number"]
async fn known_issue_a_failed_addition_reserves_its_bucket() {
    let addition = async {
        let (mut site, bucket, other) =
            (Site::start(1).await?, S3::start().await?, S3::start().await?);
        kill_an_addition(&mut site, &bucket).await?;
        add(&site, &other).await?;
        add(&site, &bucket).await
    };
    addition.await.expect("known issue");
}

#[tokio::test]
async fn a_late_claim_of_a_killed_addition_spoils_no_cell() -> Result<()> {
    let (mut site, first, second) = (Site::start(1).await?, S3::start().await?, S3::start().await?);
    let backup = site.back_up().await?;
    kill_an_addition(&mut site, &second).await?;
    let claims = second.edit(|all| Vec::from_iter(std::mem::take(all)));
    ensure!(claims.len() == 2, "{claims:?}");

    add(&site, &first).await?;
    add(&site, &second).await?;
    site.push_files(0..6).await?;
    for late in [&claims[..1], &claims[1..], &claims] {
        second.edit(|all| {
            all.retain(|key, _| !key.contains("-cell-1-"));
            all.extend(late.to_vec());
        });
        site.node.process.restart().await?;
        site.run(COLLECT).await?;
        site.ensure_files(0..6).await?;
    }
    site.node.process.kill();
    let twice = site.sections() + &second.section() + &second.section();
    refused(site.restore(&backup, &twice, &[]).await, "under another number")?;
    let all = site.sections() + &first.section() + &second.section();
    site.restore(&backup, &all, &[]).await?.ensure_sound().await
}

#[tokio::test]
async fn a_repeated_addition_marks_the_bucket_as_used_if_the_first_could_not() -> Result<()> {
    let (site, new) = (Site::start(1).await?, S3::start().await?);
    let is_mark = |key: &String| key.starts_with("markers/cell-count/");
    new.misbehave(move |it| (it.verb == Verb::List && is_mark(&it.key)).then_some(Fault::Denied));
    refused(add(&site, &new).await, "AccessDenied")?;
    new.behave();
    add(&site, &new).await?;
    ensure!(new.edit(|all| all.keys().any(is_mark)), "the bucket has no count of the cells");
    Ok(())
}

#[tokio::test]
async fn a_cell_that_is_restored_in_the_midst_of_its_addition_can_be_used() -> Result<()> {
    let (mut old, added) = (Site::start(1).await?, S3::start().await?);
    old.push_files(0..2).await?;
    let gate = old.node.gates.close("cell-before-weight")?;
    let (addition, backup) = overtake(gate, add(&old, &added), old.back_up()).await?;
    addition?;
    old.run(&["cell", "retire", "0"]).await?;
    old.node.process.kill();

    let sections = format!("[[cells]]\nretired = true\n{}", added.section());
    let new = old.restore(&backup, &sections, &[]).await?;
    assert_eq!(new.layout().await?["cells"][1]["weight"], 0);
    new.push_files(2..4).await?;
    new.run(&["cell", "weight", "1", "100"]).await?;
    new.ensure_files(0..4).await
}

#[tokio::test]
async fn an_addition_that_has_left_its_probe_for_room_can_be_repeated() -> Result<()> {
    let (site, new) = (Site::start(1).await?, S3::start().await?);
    new.misbehave(|it| (it.verb == Verb::Delete).then_some(Fault::Denied));
    refused(add(&site, &new).await, "AccessDenied")?;
    new.behave();
    add(&site, &new).await.map(drop)
}

#[tokio::test]
async fn a_retirement_says_why_it_waits_after_its_last_pack() -> Result<()> {
    let site = Site::start(2).await?;
    site.cells[0]
        .misbehave(|it| (it.verb == Verb::List && it.key == "markers/").then_some(Fault::Denied));
    site.run(&["cell", "retire", "0", "--no-wait"]).await?;
    let names_it = async || Ok(site.run(&["cell", "list"]).await?.contains("AccessDenied"));
    eventually("the obstacle is named", &names_it).await?;
    site.cells[0].behave();
    site.run(&["cell", "retire", "0"]).await?;
    ensure!(!names_it().await?);
    Ok(())
}

/// An open bug: `journal/bugs/failed_cell_add_blocks_restores.md`.
#[tokio::test]
#[should_panic = "its section is `retired = true`"]
async fn failed_cell_add_blocks_restores() {
    let story = async {
        let (mut site, failing) = (Site::start(1).await?, S3::start().await?);
        failing.misbehave(|it| {
            (it.verb == Verb::Put && it.key.starts_with("owner/")).then_some(Fault::Denied)
        });
        refused(add(&site, &failing).await, "AccessDenied")?;
        let backup = site.back_up().await?;
        site.node.process.kill();
        site.restore(&backup, &site.sections(), &[]).await.map(drop)
    };
    story.await.unwrap()
}

async fn add(site: &Site, bucket: &S3) -> Result<String> {
    let section = Config::new("", &[bucket])?;
    site.run(&["cell", "add", section.arguments()[1]]).await
}

#[tokio::test]
async fn of_two_cells_that_are_added_at_once_the_refused_one_can_be_added_again() -> Result<()> {
    let (site, new) = (Site::start(1).await?, [S3::start().await?, S3::start().await?]);
    let is_claimed = |it: &S3| it.edit(|all| all.keys().any(|key| key.contains("generation")));
    let gate = site.node.gates.close("cell-before-listing")?;
    let claims = eventually("both are claimed", async || Ok(new.iter().all(is_claimed)));
    let both = async { tokio::join!(add(&site, &new[0]), add(&site, &new[1])) };
    let (refusal, loser) = match overtake(gate, both, claims).await?.0 {
        (Ok(_), second) => (second, &new[1]),
        (first, second) => second.map(|_| (first, &new[0]))?,
    };
    add(&site, loser).await?;
    ensure!(site.layout().await?["cells"][2]["weight"] == 100);
    refused(refusal, "has just become cell 1")
}

/// An open bug: `journal/bugs/one_write_a_second.md`.
#[tokio::test]
#[should_panic = "written twice in a second"]
async fn no_name_is_written_twice_in_a_second() {
    let (site, mut written) = (Site::start(1).await.unwrap(), BTreeMap::new());
    site.cells[0].misbehave(move |it| {
        let earlier =
            (it.verb == Verb::Put).then(|| written.insert(it.key.clone(), Instant::now()))??;
        (earlier.elapsed().as_secs() == 0).then_some(Fault::Unavailable)
    });
    let began = Instant::now();
    while began.elapsed().as_secs() < 60 {
        site.node.operator.create_token("eve").await.unwrap();
        assert_eq!(site.cells[0].faults(), 0, "a name was written twice in a second");
    }
}

#[tokio::test]
async fn a_cell_that_deletes_slowly_keeps_no_old_imprints() -> Result<()> {
    let site = Site::start(2).await?;
    let slow = Fault::Slow(std::time::Duration::from_secs(1));
    site.cells[1].misbehave(move |it| (it.verb == Verb::Delete).then_some(slow));
    let is_an_imprint = |key: &String| key.starts_with("markers/imprints/");
    eventually("there have been eight checkpoints", async || {
        site.node.operator.create_token("eve").await?;
        let requests = site.cells[1].requests().into_iter();
        Ok(requests.filter(|(it, _)| it.verb == Verb::Put && is_an_imprint(&it.key)).count() >= 8)
    })
    .await?;
    let left = || site.cells[1].edit(|all| all.keys().filter(|key| is_an_imprint(key)).count());
    eventually("the old ones have gone", async || Ok(left() <= 2)).await
}

#[tokio::test]
async fn an_added_cell_gets_its_own_new_key_wherever_its_section_stands() -> Result<()> {
    let (site, new) = (Site::start(1).await?, S3::start().await?);
    site.run(&["cell", "add", Config::new("", &[&new])?.arguments()[1]]).await?;
    let sections = new.section().replace("\"key\"", "\"rotated\"") + &site.sections();
    site.config.rewrite(&(settings(&site.data) + &sections), &[])?;
    let has_new_key = |cell: &S3| cell.requests().iter().any(|(it, _)| it.access_key == "rotated");
    eventually("the new key is used", async || Ok(has_new_key(&new))).await?;
    site.push_files(0..8).await?;
    site.ensure_sound().await?;
    ensure!(!has_new_key(&site.cells[0]), "a cell was given another's key");
    Ok(())
}
