//! What a restore must find, refuse and remember.

use anyhow::{Context, Result, ensure};
use lab_cluster::{ADMIN_TOKEN, Gates, LEGACY_TOKEN, LegacyHub, Node};
use lab_driver::{Client, Edit, Protocol};
use lab_s3::{Fault, S3, Verb};
use lab_scenarios::files::{MIB, noise};
use lab_scenarios::old_purges::purge_as_of_old;
use lab_scenarios::{eventually, overtake};
use tessera_metadata::engine::{Change, Engine};
use tessera_metadata::{Metadata, Partition, SqliteEngine, Version};

use crate::guide::code_in;
use crate::{COLLECT, Site, ensure_file, model_at, overlapping_files, push, refused, succeed};

#[tokio::test]
async fn a_pack_that_moved_into_a_newer_cell_is_found_even_if_that_cell_lists_late() -> Result<()> {
    let (older, newer) = tokio::try_join!(S3::start(), S3::start())?;
    let (old, new) = (Site::new(&[&older])?, Site::new(&[&older])?);
    let (first, second) = overlapping_files();
    let node = old.start().await?;
    let purged = push(&node, "first.bin", &first).await?;
    push(&node, "second.bin", &second).await?;
    model_at(&node).purge(&purged).await?;
    let backup = old.back_up().await?;
    drop(node);
    old.configure("write_cells = [1]", &[&older, &newer])?;
    old.start().await?.operator.run(COLLECT).await?;
    ensure!(!newer.packs().is_empty(), "the pack should have moved");

    refused(new.run(&["restore", &backup]).await, "the store has 2 cells")?;
    // A restore that was refused for its settings has taken nothing from the old store.
    old.start().await?;

    new.configure("", &[&older, &newer])?;
    newer.misbehave(|it| {
        (it.verb == Verb::List && it.key.is_empty()).then_some(Fault::Unlisted(""))
    });
    new.run(&["restore", &backup]).await?;
    ensure!(newer.faults() > 0, "the listing was not late");
    newer.behave();
    new.run(&["release"]).await?;
    let node = new.start().await?;
    node.operator.run(COLLECT).await?;
    ensure_file(&node, "second.bin", &second).await
}

#[tokio::test]
async fn an_upload_after_a_restore_does_not_reuse_packs_that_were_swept_since() -> Result<()> {
    let (cell, old, new) = Site::two_on_one_cell().await?;
    let (first, second) = (noise(1, MIB), noise(2, MIB));
    let node = old.start().await?;
    push(&node, "first.bin", &first).await?;
    push(&node, "second.bin", &second).await?;
    let backup = old.back_up().await?;
    model_at(&node).delete().await?;
    node.operator.run(COLLECT).await?;
    ensure!(cell.packs().is_empty(), "the files should have been swept");
    drop(node);

    new.run(&["restore", &backup]).await?;
    let node = new.start().await?;
    // This file's root is back, and must not pass for a copy that already exists.
    push(&node, "second.bin", &second).await?;
    ensure_file(&node, "second.bin", &second).await?;
    let other = model_at(&node).client().model("ada/other");
    other.create(false).await?;
    other.push(Protocol::WholeFile, "main", "first.bin", first.clone()).await?;
    lab_scenarios::ensure_file(&other, "main", "first.bin", &first).await
}

#[tokio::test]
async fn each_restore_outranks_the_last_whatever_the_clock_says() -> Result<()> {
    let cell = S3::start().await?;
    let [old, abandoned, live] = [(); 3].map(|()| Site::new(&[&cell]));
    let (old, abandoned, live) = (old?, abandoned?, live?);
    push(&old.start().await?, "a.bin", &noise(1, MIB)).await?;
    let backup = old.back_up().await?;
    // Version 0.1 took the epoch from the clock, and wrote this on a machine a century ahead.
    cell.edit(|objects| {
        let claim = objects.keys().find(|key| key.contains("generation-")).context("no claim")?;
        let stem = claim.trim_end_matches('0').to_owned();
        anyhow::Ok(objects.insert(format!("{stem}{:020}", 5_000_000_000_000_u64), "".into()))
    })?;

    abandoned.run(&["restore", &backup]).await?;
    live.run(&["restore", &backup]).await?;
    abandoned.refuses_to_start("taken over").await?;
    live.start().await.map(drop)
}

#[tokio::test]
async fn a_repository_and_a_user_made_during_a_backup_are_restored_whole() -> Result<()> {
    // The first partition is copied first. It has the account, and its list of repositories.
    let is_first =
        |name: &str| Metadata::in_memory(16).partition_of(name.as_bytes()) == Partition(0);
    let owner = (0..).map(|number| format!("user{number}")).find(|name| is_first(name));
    let owner = owner.context("no name")?;
    let (_cell, old, new) = Site::two_on_one_cell().await?;
    let (node, backup) = (old.start().await?, old.path("backup").display().to_string());

    let gates = Gates::new(old.path("gates"))?;
    let gate = gates.close("backup-after-pass")?;
    let mut create = old.command(&["create", &backup])?;
    let meanwhile = async {
        gate.reached().await?;
        for number in 0..8 {
            let token = node.operator.create_token(&owner).await?;
            Client::new(&node.url)
                .token(&token)
                .model(&format!("{owner}/m{number}"))
                .create(false)
                .await?;
        }
        gate.open();
        anyhow::Ok(())
    };
    tokio::try_join!(meanwhile, succeed(create.env("TESSERA_GATES", gates.folder())))?;
    drop(node);

    new.run(&["restore", &backup]).await?;
    let node = new.start().await?;
    let client = Client::new(&node.url).token(ADMIN_TOKEN);
    let restored = client.list("/api/models").await?.len();
    let listed = client.list(&format!("/api/models?author={owner}")).await?.len();
    ensure!(restored > 0 && listed == restored, "{listed} of {restored} are listed");
    // If the user's tokens had been restored without the user, the name would be free.
    refused(node.operator.run(&["org", "add", &owner, "someone"]).await, "is a user").map(drop)
}

/// Backs up a store with one file, and then heals that file into other packs. The first half of it
/// is by then in another file's pack, so the upload does not make the same pack again.
async fn heal_after_a_backup(cell: &S3, old: &Site, bytes: &[u8]) -> Result<(Node, String)> {
    let node = old.start().await?;
    push(&node, "healed.bin", bytes).await?;
    let (backup, (key, _)) = (old.back_up().await?, cell.packs().pop_first().context("no pack")?);
    cell.rot(&key, bytes.len() / 4);
    refused(node.operator.run(&["check", "--read-data"]).await, "")?;
    push(&node, "half.bin", &bytes[..bytes.len() / 2]).await?;
    push(&node, "healed.bin", bytes).await?;
    Ok((node, backup))
}

#[tokio::test]
async fn a_file_that_was_healed_into_other_packs_after_the_backup_is_recovered() -> Result<()> {
    for is_swept in [true, false] {
        let cell = S3::start().await?;
        let (old, new, bytes) = (Site::new(&[&cell])?, Site::new(&[&cell])?, noise(1, 4 * MIB));
        let (node, backup) = heal_after_a_backup(&cell, &old, &bytes).await?;
        if is_swept {
            let report = node.operator.json(COLLECT).await?;
            ensure!(report["swept_packs"] == 1, "the earlier pack should be swept: {report}");
        }
        drop(node);

        new.run(&["restore", &backup]).await?;
        new.run(&["release"]).await?;
        let node = new.start().await?;
        ensure_file(&node, "healed.bin", &bytes).await?;
        node.operator.run(COLLECT).await?;
        node.operator.run(&["check", "--read-data"]).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_healed_file_is_not_taken_for_purged_while_the_file_log_cannot_be_read() -> Result<()> {
    let cell = S3::start().await?;
    let (old, new, bytes) = (Site::new(&[&cell])?, Site::new(&[&cell])?, noise(1, 4 * MIB));
    let (node, backup) = heal_after_a_backup(&cell, &old, &bytes).await?;
    node.operator.run(COLLECT).await?;
    drop(node);

    for fault in [Fault::Unlisted("markers/files/"), Fault::FlipBit] {
        cell.misbehave(move |it| it.key.starts_with("markers/files/").then_some(fault));
        refused(new.run(&["restore", &backup]).await, "healed.bin")?;
    }
    cell.behave();
    new.run(&["restore", &backup]).await?;
    ensure_file(&new.start().await?, "healed.bin", &bytes).await
}

#[tokio::test]
async fn a_collection_removes_the_entries_of_the_file_log_that_are_ninety_days_old() -> Result<()> {
    let cell = S3::start().await?;
    let site = Site::new(&[&cell])?;
    let node = site.start().await?;
    let now = std::time::UNIX_EPOCH.elapsed()?.as_millis();
    let names = [89, 91].map(|days| format!("markers/files/{:020}-0", now - days * 86_400_000));
    cell.edit(|all| all.extend(names.clone().map(|name| (name, "an entry".into()))));
    node.operator.run(COLLECT).await?;
    assert_eq!(cell.edit(|all| names.map(|name| all.contains_key(&name))), [true, false]);
    Ok(())
}

#[tokio::test]
async fn going_back_names_the_files_that_the_restored_store_has_collected() -> Result<()> {
    let (_cell, old, new) = Site::two_on_one_cell().await?;
    let (first, second) = overlapping_files();
    let node = old.start().await?;
    let purged = push(&node, "first.bin", &first).await?;
    push(&node, "second.bin", &second).await?;
    model_at(&node).purge(&purged).await?;
    let backup = old.back_up().await?;
    // To the restored store, one of these is a stray, and the other is in the dead half of a pack.
    push(&node, "newer.bin", &noise(3, MIB)).await?;
    let reused = model_at(&node).client().model("ada/reused");
    reused.create(false).await?;
    reused.push(Protocol::WholeFile, "main", "reused.bin", first).await?;
    drop(node);
    new.run(&["restore", &backup]).await?;
    new.run(&["release"]).await?;
    new.start().await?.operator.run(COLLECT).await?;

    let refusal = refused(old.run(&["take-over"]).await, "newer.bin")?;
    ensure!(refusal.contains("reused.bin") && !refusal.contains("second.bin"), "{refusal}");
    // The first attempt has changed the records, and the second must not find them in order.
    refused(old.run(&["take-over"]).await, "newer.bin")?;
    old.run(&["take-over", "--give-up", code_in(&refusal)]).await?;
    ensure_file(&old.start().await?, "second.bin", &second).await
}

#[tokio::test]
async fn a_file_that_was_purged_and_swept_after_the_backup_is_purged_again() -> Result<()> {
    let (_cell, old, new) = Site::two_on_one_cell().await?;
    let (first, second) = overlapping_files();
    let node = old.start().await?;
    let purged = push(&node, "first.bin", &first).await?;
    push(&node, "second.bin", &second).await?;
    let backup = old.back_up().await?;
    model_at(&node).purge(&purged).await?;
    node.operator.run(COLLECT).await?;
    drop(node);

    new.run(&["restore", &backup]).await?;
    let node = new.start().await?;
    node.operator.run(&["check", "--read-data"]).await?;
    ensure_file(&node, "second.bin", &second).await
}

#[tokio::test]
async fn a_restore_names_a_file_whose_object_was_cut_short() -> Result<()> {
    let (cell, old, new) = Site::two_on_one_cell().await?;
    push(&old.start().await?, "short.bin", &noise(1, MIB)).await?;
    let (key, object) = cell.packs().pop_first().context("no pack")?;
    cell.edit(|objects| objects.insert(key, object.slice(..object.len() / 2)));
    refused(new.run(&["restore", &old.back_up().await?]).await, "short.bin").map(drop)
}

/// Flips a bit in every record of a table. A backup that version 0.1 made can hold such records.
async fn damage_records(site: &Site, table: &str) -> Result<()> {
    let engine = SqliteEngine::open(site.path("metadata.sqlite"))?;
    for partition in (0..16).map(Partition) {
        let range = format!("{table}/").into()..format!("{table}0").into();
        for (key, entry) in engine.scan(partition, range, usize::MAX).await? {
            let mut value = entry.value.to_vec();
            value[1] ^= 1;
            let (version, writes) = (Version::random(), vec![(key, Some(value.into()))]);
            engine.commit(partition, Change { version, conditions: vec![], writes }).await?;
        }
    }
    Ok(())
}

#[tokio::test]
async fn a_takeover_mends_a_damaged_pack_record_and_names_a_damaged_root() -> Result<()> {
    let (site, bytes) = (Site::new(&[])?, noise(1, MIB));
    push(&site.start().await?, "file.bin", &bytes).await?;
    damage_records(&site, "pack").await?;
    site.run(&["take-over"]).await?;
    ensure_file(&site.start().await?, "file.bin", &bytes).await?;

    damage_records(&site, "root").await?;
    let refusal = refused(site.run(&["take-over"]).await, "file.bin")?;
    site.run(&["take-over", "--give-up", code_in(&refusal)]).await?;
    let node = site.start().await?;
    push(&node, "file.bin", &bytes).await?;
    node.operator.run(&["check", "--read-data"]).await.map(drop)
}

#[tokio::test]
async fn a_purge_that_an_upload_has_undone_does_not_excuse_a_lost_file() -> Result<()> {
    let cell = S3::start().await?;
    let (old, new, bytes) = (Site::new(&[&cell])?, Site::new(&[&cell])?, noise(1, MIB));
    let node = old.start().await?;
    let sha256 = push(&node, "file.bin", &bytes).await?;
    let backup = old.back_up().await?;
    model_at(&node).purge(&sha256).await?;
    node.operator.run(COLLECT).await?;
    push(&node, "file.bin", &bytes).await?;
    drop(node);
    let (key, _) = cell.packs().pop_first().context("no pack")?;
    cell.edit(|objects| objects.remove(&key));
    refused(new.run(&["restore", &backup]).await, "file.bin").map(drop)
}

#[tokio::test]
async fn a_purge_excuses_a_file_that_only_a_refused_commit_has_carried_since() -> Result<()> {
    let cell = S3::start().await?;
    let (old, new, bytes) = (Site::new(&[&cell])?, Site::new(&[&cell])?, noise(1, MIB));
    let node = old.start().await?;
    let (sha256, model) = (push(&node, "file.bin", &bytes).await?, model_at(&node));
    let backup = old.back_up().await?;
    model.purge(&sha256).await?;
    model.create_branch("side", "main").await?;
    let last_step = node.gates.close("commit-before-ref")?;
    let delete = async { Ok(model.delete_branch("side").await?) };
    let edits = [Edit::Inline("again.bin", &bytes)];
    ensure!(overtake(last_step, model.commit("side", &edits), delete).await?.0.is_err());
    node.operator.run(COLLECT).await?;
    drop(node);

    new.run(&["restore", &backup]).await?;
    new.start().await?.operator.run(&["check"]).await.map(drop)
}

#[tokio::test]
async fn a_rotten_object_in_the_trash_does_not_pass_for_the_one_that_replaced_it() -> Result<()> {
    let cell = S3::start().await?;
    let (site, bytes) = (Site::new(&[&cell])?, noise(1, MIB));
    let node = site.start().await?;
    push(&node, "file.bin", &bytes).await?;
    let (rotten, _) = cell.packs().pop_first().context("no pack")?;
    cell.rot(&rotten, MIB / 2);
    refused(node.operator.run(&["check", "--read-data"]).await, "")?;
    push(&node, "file.bin", &bytes).await?;
    drop(node);
    let packs = cell.packs();
    cell.edit(|all| all.retain(|key, _| *key == rotten || !packs.contains_key(key)));
    // The log would make the takeover read the file, but it may lie in a cell that was lost.
    cell.edit(|all| all.retain(|key, _| !key.starts_with("markers/files/")));

    let refusal = refused(site.run(&["take-over"]).await, "file.bin")?;
    site.run(&["take-over", "--give-up", code_in(&refusal)]).await?;
    let node = site.start().await?;
    refused(node.operator.run(&["check"]).await, "")?;
    push(&node, "file.bin", &bytes).await?;
    node.operator.run(&["check", "--read-data"]).await.map(drop)
}

#[tokio::test]
async fn a_check_after_a_takeover_says_that_it_cannot_see_lost_writes() -> Result<()> {
    let site = Site::new(&[])?;
    assert_eq!(site.start().await?.operator.json(&["check"]).await?["may_lack_writes"], false);
    site.run(&["take-over"]).await?;
    let said = site.start().await?.operator.run(&["check"]).await?;
    ensure!(said.contains("NOT CHECKED"), "{said}");
    Ok(())
}

#[tokio::test]
async fn a_cell_that_takes_no_writes_stops_a_restore_before_it_takes_any_cell() -> Result<()> {
    let (first, second, bytes) = (S3::start().await?, S3::start().await?, noise(1, MIB));
    let (old, new) = (Site::new(&[&first, &second])?, Site::new(&[&first, &second])?);
    push(&old.start().await?, "file.bin", &bytes).await?;
    let backup = old.back_up().await?;
    for fault in [Fault::Full, Fault::Denied] {
        second.misbehave(move |it| (it.verb == Verb::Put).then_some(fault));
        let outcomes = [new.run(&["restore", &backup]).await, old.run(&["take-over"]).await];
        ensure_file(&old.start().await?, "file.bin", &bytes).await?;
        for outcome in outcomes {
            refused(outcome, "cell 1 must take a few small objects")?;
        }
    }
    second.behave();
    new.run(&["restore", &backup]).await?;
    ensure_file(&new.start().await?, "file.bin", &bytes).await
}

#[tokio::test]
async fn an_object_that_is_about_to_be_deleted_from_a_full_cell_is_copied_to_another() -> Result<()>
{
    let (full, other) = (S3::start().await?, S3::start().await?);
    let (old, new) = (Site::new(&[&full, &other])?, Site::new(&[&full, &other])?);
    old.configure("write_cells = [0]", &[&full, &other])?;
    push(&old.start().await?, "file.bin", &noise(1, MIB)).await?;
    let (backup, doomed) = (old.back_up().await?, full.packs().into_keys().collect::<Vec<_>>());
    full.edit(|all| {
        all.insert("deletions/1-0".into(), format!("0:{} none\nend\n", doomed[0]).into())
    });
    full.misbehave(|it| it.is_for_pack(Verb::Put).then_some(Fault::Full));

    new.run(&["restore", &backup]).await?;
    full.edit(|all| all.remove(&doomed[0]));
    new.start().await?.operator.run(&["check", "--read-data"]).await.map(drop)
}

#[tokio::test]
async fn a_bucket_that_has_lost_its_claims_is_known_by_its_objects() -> Result<()> {
    let (cell, foreign, bytes) = (S3::start().await?, S3::start().await?, noise(1, MIB));
    let (site, stranger) = (Site::new(&[&cell])?, Site::new(&[&foreign])?);
    for (site, cell) in [(&site, &cell), (&stranger, &foreign)] {
        push(&site.start().await?, "file.bin", &bytes).await?;
        cell.edit(|all| all.retain(|name, _| !name.starts_with("owner/")));
    }
    site.configure("", &[&foreign])?;
    refused(site.run(&["take-over", "--lost-cell", "0"]).await, "names no owner")?;

    site.configure("", &[&cell])?;
    refused(site.run(&["take-over"]).await, "--lost-cell 0")?;
    site.run(&["take-over", "--lost-cell", "0"]).await?;
    ensure_file(&site.start().await?, "file.bin", &bytes).await
}

#[tokio::test]
async fn one_empty_listing_does_not_pass_a_strangers_bucket_off_as_a_lost_cell() -> Result<()> {
    let (cell, foreign) = (S3::start().await?, S3::start().await?);
    let site = Site::new(&[&cell])?;
    drop(site.start().await?);
    foreign.edit(|all| all.insert("photos/cat.jpg".into(), "a cat".into()));
    site.configure("", &[&foreign])?;
    for false_one in 1..=4 {
        let mut listings = 0;
        foreign.misbehave(move |it| {
            let is_of_all = it.verb == Verb::List && it.key.is_empty();
            listings += usize::from(is_of_all);
            (is_of_all && listings == false_one).then_some(Fault::Unlisted(""))
        });
        refused(site.run(&["take-over", "--lost-cell", "0"]).await, "names no owner")?;
    }
    Ok(())
}

#[tokio::test]
async fn a_restore_lets_no_repository_switch_without_a_file_that_came_back() -> Result<()> {
    restore_from_before_a_file_came_back(MIB, Twist::None).await
}

#[tokio::test]
async fn a_file_that_came_back_blocks_the_switch_although_its_purge_was_repeated() -> Result<()> {
    restore_from_before_a_file_came_back(MIB, Twist::PurgeIsRepeated).await
}

#[tokio::test]
async fn a_file_that_came_back_blocks_the_switch_although_its_root_holds_its_bytes() -> Result<()> {
    restore_from_before_a_file_came_back(100, Twist::None).await
}

#[tokio::test]
async fn a_file_that_came_back_blocks_the_switch_however_long_ago_that_was() -> Result<()> {
    restore_from_before_a_file_came_back(MIB, Twist::YearsPass).await
}

#[tokio::test]
async fn a_purged_file_does_not_come_back_while_no_cell_can_log_that() -> Result<()> {
    restore_from_before_a_file_came_back(100, Twist::CellIsFullAtFirst).await
}

#[tokio::test]
async fn no_commit_takes_a_purged_file_to_the_legacy_hub_while_no_cell_can_log_that() -> Result<()>
{
    restore_from_before_a_file_came_back(100, Twist::CellIsFullBeforeAnInlineReturn).await
}

#[tokio::test]
async fn no_commit_brings_a_purged_file_back_until_its_pack_is_stored_and_logged() -> Result<()> {
    let (cell, content) = (S3::start().await?, noise(1, 100_000));
    let site = Site::new(&[&cell])?;
    let node = site.start().await?;
    let model = Client::new(&node.url).token(ADMIN_TOKEN).model("ada/returns");
    model.create(false).await?;
    let first = model.push(Protocol::WholeFile, "main", "first.bin", content.clone()).await?;
    model.purge(&first.pointer.sha256).await?;
    node.operator.run(&["gc", "run", "--grace=0s"]).await?;
    let (inline, before) = ([Edit::Inline("again.bin", &content)], model.tree("main").await?);
    for refuses_the_log in [false, true] {
        cell.misbehave(move |it| {
            let is_meant = it.key.starts_with("markers/") == refuses_the_log;
            (it.verb == Verb::Put && is_meant).then_some(Fault::Full)
        });
        let made = model.commit("main", &inline).await;
        ensure!(made.as_ref().is_err_and(|error| error.status() == Some(507)), "{made:?}");
        ensure!(model.tree("main").await? == before, "it has landed");
    }
    cell.misbehave(|_| None);
    model.commit("main", &inline).await?;
    lab_scenarios::ensure_file(&model, "main", "again.bin", &content).await
}

#[derive(PartialEq)]
enum Twist {
    None,
    PurgeIsRepeated,
    YearsPass,
    CellIsFullAtFirst,
    CellIsFullBeforeAnInlineReturn,
}

/// Dates every entry of the file log to the year 1970.
fn age_the_file_log(cell: &S3) {
    cell.edit(|all| {
        let names =
            Vec::from_iter(all.keys().filter(|it| it.starts_with("markers/files/")).cloned());
        for name in names {
            let (entry, (_, rest)) = (all.remove(&name).unwrap(), name.split_once('-').unwrap());
            all.insert(format!("markers/files/{:020}-{rest}", 1), entry);
        }
    });
}

async fn restore_from_before_a_file_came_back(size: usize, twist: Twist) -> Result<()> {
    let (legacy, cell) = (LegacyHub::start_with(&["--user=ada:hf_ada"]).await?, S3::start().await?);
    let (old, new) = (Site::new(&[&cell])?, Site::new(&[&cell])?);
    let start = |site: &Site| {
        let options = Node::options().data(site.data.clone()).args(&site.config.arguments());
        options.legacy(&legacy.url).start()
    };
    let model = |url: &str| Client::new(url).token(LEGACY_TOKEN).model("ada/engine");
    let push = async |url: &str, path: &str| {
        model(url).push(Protocol::WholeFile, "main", path, noise(1, size)).await
    };
    model(&legacy.url).create(false).await?;
    let sha256 = push(&legacy.url, "first.bin").await?.pointer.sha256;
    let node = start(&old).await?;
    node.operator.run(&["migrate", "start", "--no-switch"]).await?;
    node.operator.run(&["migrate", "wait"]).await?;
    purge_as_of_old(&node, &model(&node.url), &sha256).await?;
    let backup = old.back_up().await?;
    if twist == Twist::PurgeIsRepeated {
        purge_as_of_old(&node, &model(&node.url), &sha256).await?;
    }
    if twist == Twist::CellIsFullAtFirst {
        cell.misbehave(|it| (it.verb == Verb::Put).then_some(Fault::Full));
        let refused = push(&node.url, "again.bin").await;
        ensure!(refused.is_err_and(|error| error.status() == Some(507)), "it came back unlogged");
        cell.misbehave(|_| None);
    }
    let content = noise(1, size);
    let inline = [Edit::Inline("again.bin", &content)];
    if twist == Twist::CellIsFullBeforeAnInlineReturn {
        let files_at_first = model(&legacy.url).tree("main").await?.len();
        cell.misbehave(|it| (it.verb == Verb::Put).then_some(Fault::Full));
        let refused = model(&node.url).commit("main", &inline).await;
        ensure!(model(&legacy.url).tree("main").await?.len() == files_at_first, "it has landed");
        ensure!(refused.is_err_and(|error| error.status() == Some(409)));
        model(&node.url).tree("main").await?;
        cell.misbehave(|_| None);
    }
    push(&node.url, "again.bin").await?;
    if twist == Twist::YearsPass {
        age_the_file_log(&cell);
        node.operator.run(&["gc", "run"]).await?;
    }
    drop(node);

    new.run(&["restore", &backup]).await?;
    let node = start(&new).await?;
    node.operator.run(&["migrate", "start"]).await?;
    eventually("the file blocks the switch", async || {
        let status = node.operator.json(&["migrate", "status"]).await?;
        ensure!(status["phase"] != "switched", "it has switched without the file");
        Ok(status["blocked"].to_string().contains("pushed-after-purge"))
    })
    .await?;
    push(&node.url, "once-more.bin").await?;
    node.operator.migrate().await?;
    lab_scenarios::ensure_file(&model(&node.url), "main", "again.bin", &noise(1, size)).await
}
