//! `migrate verify` and `migrate start`, against a legacy hub or a token that cannot be believed.

use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, Result, ensure};
use lab_cluster::{LEGACY_TOKEN, LegacyHub, Liar, Lie, Node};
use lab_driver::{Client, Edit, Protocol};
use lab_scenarios::files::noise;
use serde_json::json;
use tempfile::NamedTempFile;

use crate::trials::copy_all;
use crate::world::{
    ADA, BOB, Setup, WEIGHTS, World, ensure_file, ensure_refused, first_large_file, weights,
    write_note,
};

const ID: &str = "ada/model";

pub(crate) fn inventory(names: &str) -> Result<(NamedTempFile, String)> {
    let file = NamedTempFile::new()?;
    std::fs::write(&file, names)?;
    let flag = format!("--inventory={}", file.path().display());
    Ok((file, flag))
}

#[tokio::test]
async fn verify_fails_for_each_repository_that_an_empty_hub_has_lost() -> Result<()> {
    let mut world = World::start().await?;
    world.old_model(ID).await?;
    world.old_model("lab/copied").await?;
    world.migrate(&["start", "--no-switch"]).await?;
    world.migrate(&["start", "--account=ada"]).await?;
    world.wait().await?;

    world.restart_hub_empty().await?;
    ensure_refused(world.migrate(&["verify"]).await, &[ID, "lab/copied", "no longer lists"])?;
    world.restart_hub_whole().await?;
    world.switch_all().await?;
    world.turn_off().await.map(drop)
}

#[tokio::test]
async fn verify_fails_for_a_repository_that_is_set_aside_until_it_is_dropped() -> Result<()> {
    let mut world = World::start().await?;
    let model = world.old_model(ID).await?;
    let id = model.info("main").await?["_id"].as_str().context("no id")?.to_owned();
    world.restart_hub_empty().await?;
    world.old_model("lab/new").await?;
    world.switch_all().await?;
    ensure_refused(world.migrate(&["verify"]).await, &[ID, "set aside", "lost its disk"])?;
    world.migrate(&["drop", ID, &id]).await?;
    world.turn_off().await.map(drop)
}

#[tokio::test]
async fn verify_does_not_pass_on_an_empty_list_of_refs_or_of_large_files() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    world.old_model(ID).await?;
    world.switch_all().await?;
    for (lie, words) in [(Lie::no_refs(ID), "no refs"), (Lie::no_large_files(ID), "no large")] {
        let _lying = liar.tell(lie);
        ensure_refused(world.migrate(&["verify"]).await, &[ID, words])?;
    }
    Ok(())
}

#[tokio::test]
async fn verify_does_not_pass_on_stale_refs_that_hide_a_late_commit() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    world.old_model(ID).await?;
    world.switch_all().await?;
    let _stale = liar.tell(Lie::refs(ID, world.direct(ID).refs().await?));
    let late = write_note(&world.direct(ID), "late").await?;
    ensure_refused(world.migrate(&["verify"]).await, &[ID, &late])
}

#[tokio::test]
async fn verify_fails_once_the_token_has_become_an_ordinary_users() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    world.direct(ID).create(true).await?;
    world.switch_all().await?;
    let _demoted = liar.tell(Lie::demoted(LEGACY_TOKEN, BOB));
    ensure_refused(world.migrate(&["verify"]).await, &[ID, "no longer lists"])
}

#[tokio::test]
async fn a_token_that_sees_only_its_own_needs_a_waiver_to_end_the_migration() -> Result<()> {
    let legacy = LegacyHub::start_with(&["--user=ada:hf_ada", "--user=bob:hf_bob"]).await?;
    Client::new(&legacy.url).token(ADA).model("ada/secret").create(true).await?;
    Client::new(&legacy.url).token(BOB).model("bob/own").create(false).await?;
    Client::new(&legacy.url).token(BOB).model("bob/more").create(false).await?;
    let node = Node::options().legacy(&legacy.url).env("TESSERA_LEGACY_TOKEN", BOB).start().await?;
    node.operator.migrate().await?;
    let verify =
        async |flags: &[&str]| node.operator.run(&[&["migrate", "verify"], flags].concat()).await;

    let text = verify(&[]).await?;
    ensure!(!text.contains("can be turned off") && text.contains("token of bob"), "{text}");
    ensure!(node.operator.json(&["migrate", "verify"]).await?["legacy_can_be_turned_off"] == false);
    ensure!(node.operator.json(&["migrate", "status"]).await?["phase"] == "switched");
    let (_file, empty) = inventory("")?;
    ensure_refused(verify(&[&empty]).await, &["names no repository"])?;
    let (_file, as_listed) = inventory("bob/own\nbob/more\n")?;
    ensure!(!verify(&[&as_listed]).await?.contains("can be turned off"));
    let (_file, whole) = inventory("# From the database.\nmodels/bob/own\nbob/more\nada/secret\n")?;
    ensure_refused(verify(&[&whole]).await, &["models/ada/secret: not-found"])?;

    node.operator.run(&["migrate", "waive", "ada/secret", "not-found"]).await?;
    ensure!(!verify(&[&whole]).await?.contains("can be turned off"));
    node.operator.run(&["migrate", "waive", "operator-token", "unproved"]).await?;
    ensure!(verify(&[&whole]).await?.contains("The legacy hub can be turned off."));
    ensure!(node.operator.json(&["migrate", "status"]).await?["phase"] == "verified");
    Ok(())
}

#[tokio::test]
async fn an_inventory_finds_a_hidden_repository_that_was_read_before_the_start() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    world.old_model("ada/other").await?;
    world.old_model("lab/other").await?;
    world.old_model(ID).await?.delete().await?;
    world.old_model(ID).await?.refs().await?;
    let lies = [liar.tell(Lie::no_repository(ID)), liar.tell(Lie::unlisted(ID))];
    world.switch_all().await?;
    let (_file, whole) = inventory("ada/model\nada/other\nlab/other\n")?;
    ensure_refused(
        world.migrate(&["verify", &whole]).await,
        &["not-found: it is in the inventory"],
    )?;

    drop(lies);
    world.switch_all().await?;
    ensure!(world.migrate(&["verify", &whole]).await?["legacy_can_be_turned_off"] == true);
    Ok(())
}

#[tokio::test]
async fn a_name_that_selects_nothing_does_not_withdraw_the_verdict() -> Result<()> {
    let world = World::start().await?;
    world.old_model(ID).await?;
    world.switch_all().await?;
    world.migrate(&["verify"]).await?;
    ensure_refused(world.migrate(&["verify", "--account=adda"]).await, &["adda"])?;
    ensure!(world.migrate(&["status"]).await?["phase"] == "verified");
    Ok(())
}

#[tokio::test]
async fn neither_wait_nor_verify_passes_for_a_name_that_selects_nothing() -> Result<()> {
    let world = World::start().await?;
    world.old_model(ID).await?;
    world.old_model("lab/llama").await?;
    for (flag, name) in [("--account", "Lab"), ("--repository", "datasets/lab/llama")] {
        // The name beside it is right, and must not hide the mistake.
        let selection = [flag, name, "--account", "ada"];
        world.migrate(&[&["start"], &selection[..]].concat()).await?;
        for verb in ["wait", "verify"] {
            let outcome = world.migrate(&[&[verb], &selection[..]].concat()).await;
            ensure_refused(outcome, &[name, "no repository"])?;
        }
    }
    world.migrate(&["verify", "--account=ada"]).await.map(drop)
}

#[tokio::test]
async fn an_unproved_token_that_replaces_a_proved_one_fails_verify() -> Result<()> {
    let legacy = LegacyHub::start_with(&["--user=ada:hf_ada", "--user=bob:hf_bob"]).await?;
    Client::new(&legacy.url).token(BOB).model("bob/own").create(false).await?;
    let mut node = Node::options().legacy(&legacy.url).start().await?;
    node.operator.migrate().await?;
    Client::new(&legacy.url).token(ADA).model("ada/secret").create(true).await?;
    node.process.terminate().await?;
    let options = Node::options().legacy(&legacy.url).env("TESSERA_LEGACY_TOKEN", BOB);
    let node = options.beside(&node).start().await?;
    ensure_refused(node.operator.run(&["migrate", "verify"]).await, &["operator-token: unproved: "])
}

#[tokio::test]
async fn a_deletion_that_shifts_the_listing_hides_no_repository_from_the_workers() -> Result<()> {
    let setup = Setup { legacy: &["--offset-pages", "--page-size=2"], ..Setup::default() };
    let mut world = World::with(setup).await?;
    for id in ["ada/first", "ada/second", "ada/shifted", "ada/last"] {
        world.old_model(id).await?;
    }
    let first_page_read = world.worker.gates.close("worker-before-enrolling")?;
    world.migrate(&["start"]).await?;
    first_page_read.reached().await?;
    world.model("ada/first").delete().await?;
    first_page_read.open();
    world.wait().await?;

    world.legacy.process.kill();
    let status = world.migrate(&["status"]).await?;
    ensure!(status["repositories"]["switched"] == 3, "{status}");
    ensure_file(&world.model("ada/shifted"), "main", WEIGHTS, &weights(0)).await
}

#[tokio::test]
async fn a_repository_that_one_pass_of_the_listing_skips_is_not_missed_by_verify() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    world.old_model(ID).await?;
    world.switch_all().await?;
    world.old_model("ada/skipped").await?;
    // The first answer goes to the command itself, and the second to the worker's first pass.
    let answers = AtomicU64::new(0);
    let _skipping = liar.tell(Lie::edit(
        |_, path| path == "/api/models",
        move |page| {
            if answers.fetch_add(1, Ordering::SeqCst) < 2 {
                page.as_array_mut().into_iter().for_each(|all| all.retain(|it| it["id"] == ID));
            }
        },
    ));
    // A worker may switch it before it is compared, so either outcome is right if it was noticed.
    match world.migrate(&["verify"]).await {
        Ok(report) => ensure!(report["repositories"] == 2, "{report}"),
        refusal => ensure_refused(refusal, &["ada/skipped"])?,
    }
    Ok(())
}

#[tokio::test]
async fn verify_fails_while_the_listing_never_settles() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    world.old_model(ID).await?;
    world.switch_all().await?;
    let answers = AtomicU64::new(0);
    let _changing = liar.tell(Lie::edit(
        |_, path| path == "/api/models",
        move |page| {
            if answers.fetch_add(1, Ordering::SeqCst).is_multiple_of(2) {
                *page = json!([page[0], page[0]]);
            }
        },
    ));
    ensure_refused(world.migrate(&["verify"]).await, &["changed each time"])
}

#[tokio::test]
async fn a_denial_is_asked_about_again_and_fails_verify_if_it_lasts() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    world.old_model(ID).await?;
    world.switch_all().await?;
    let late = write_note(&world.direct(ID), "late").await?;

    let is_summary = |_: &_, path: &str| path == format!("/api/models/{ID}");
    let denial = liar.tell(Lie::refuse(is_summary, 404, "RepoNotFound").once());
    let report = world.migrate(&["verify"]).await?;
    ensure!(denial.times() == 1 && report["notes"].to_string().contains(&late), "{report}");

    let _denial = liar.tell(Lie::no_repository(ID));
    ensure_refused(world.migrate(&["verify"]).await, &["models/ada/model", "denied: "])?;
    world.migrate(&["waive", ID, "denied"]).await?;
    let report = world.migrate(&["verify"]).await?;
    ensure!(report["waived"][0]["repository"] == "models/ada/model", "{report}");
    Ok(())
}

#[tokio::test]
async fn verify_reads_back_what_was_copied_before_anything_switches() -> Result<()> {
    let world = World::start().await?;
    let model = world.old_model(ID).await?;
    world.migrate(&["start", "--no-switch"]).await?;
    world.wait().await?;
    model.push(Protocol::Xet, "main", WEIGHTS, weights(1)).await?;

    let report = world.migrate(&["verify"]).await?;
    ensure!(report["legacy_can_be_turned_off"] == false && report["unswitched"] == 1, "{report}");
    ensure!(report["bytes"].as_u64() > Some(2 * weights(0).len() as u64), "{report}");
    ensure!(world.stage(ID).await? == "converted");

    world
        .gateway
        .objects()?
        .into_iter()
        .try_for_each(|(object, _)| std::fs::remove_file(object))?;
    ensure_refused(world.migrate(&["verify"]).await, &[WEIGHTS])
}

#[tokio::test]
async fn verify_reads_back_an_inline_file_that_only_a_deleted_branch_had() -> Result<()> {
    let mut world = World::start().await?;
    let (model, text) = (world.model(ID), noise(1, 100_000));
    world.direct(ID).create(false).await?;
    model.create_branch("brief", "main").await?;
    let commit = model.commit("brief", &[Edit::Inline("results.csv", &text)]).await?;
    model.delete_branch("brief").await?;
    world.switch_all().await?;
    write_note(&model, "the legacy hub lacks this commit").await?;
    for (object, _) in world.gateway.objects()? {
        std::fs::remove_file(object)?;
    }

    ensure_refused(world.migrate(&["verify"]).await, &["results.csv", "copied again"])?;
    world.turn_off().await?;
    world.gateway.process.restart().await?;
    ensure_file(&model, &commit, "results.csv", &text).await
}

#[tokio::test]
async fn a_waiver_of_a_denial_does_not_cover_the_next_repository_of_that_name() -> Result<()> {
    for has_switched in [false, true] {
        let world = World::start().await?;
        let (model, direct) = (world.old_model(ID).await?, world.direct(ID));
        world.old_model("lab/other").await?;
        copy_all(&world).await?;
        direct.delete().await?;
        direct.create(false).await?;
        ensure_refused(world.migrate(&["verify"]).await, &[ID, "denied: "])?;
        world.migrate(&["waive", ID, "denied"]).await?;
        if has_switched { world.switch_all().await } else { copy_all(&world).await }?;
        write_note(&model, "in the next one").await?;
        world.migrate(&["verify"]).await?;

        direct.delete().await?;
        // This drops nothing, but it has the hub asked about that name.
        world.migrate(&["drop", ID, "no-such-id"]).await.ok();
        ensure_refused(world.migrate(&["verify"]).await, &[ID, "denied: "])?;
        world.migrate(&["waive", ID, "denied"]).await?;
        world.migrate(&["verify"]).await?;
    }
    Ok(())
}

#[tokio::test]
async fn verify_reads_back_a_duplicate_whose_source_is_deleted() -> Result<()> {
    for name in ["ada/renamed", "lab/renamed"] {
        let mut world = World::start().await?;
        let (model, text) = (world.old_model(ID).await?, noise(1, 100_000));
        let results = [Edit::Inline("results.csv", &text)];
        let commit = model.commit("main", &results).await?;
        let secret = model.push(Protocol::WholeFile, "main", "secret.bin", weights(2)).await?;
        world.switch_all().await?;
        model.purge(&secret.pointer.sha256).await?;
        model.duplicate(name).await?;
        model.delete().await?;
        for (object, _) in world.gateway.objects()? {
            std::fs::remove_file(object)?;
        }

        let advice = [name, "results.csv", WEIGHTS, "upload it here again"];
        ensure_refused(world.migrate(&["verify"]).await, &advice)?;
        ensure_refused(world.migrate(&["verify", "--trust-earlier-reads"]).await, &advice)?;
        let renamed = world.model(name);
        renamed.push(Protocol::WholeFile, "main", WEIGHTS, weights(0)).await?;
        renamed.commit("main", &results).await?;
        world.turn_off().await?;
        world.gateway.process.restart().await?;
        ensure!(renamed.resolve("main", "secret.bin").await.is_err(), "a purged file came back");
        ensure_file(&renamed, &commit, "results.csv", &text).await?;
        ensure_file(&renamed, &commit, WEIGHTS, &weights(0)).await?;
    }
    Ok(())
}

#[tokio::test]
async fn verify_reads_back_a_file_that_only_a_duplicate_has_kept() -> Result<()> {
    let mut world = World::start().await?;
    let (model, kept) = (world.old_model(ID).await?, world.model("ada/kept"));
    world.switch_all().await?;
    model.duplicate("ada/kept").await?;
    model.purge(&first_large_file(&model).await?).await?;
    for (object, _) in world.gateway.objects()? {
        std::fs::remove_file(object)?;
    }

    ensure_refused(world.migrate(&["verify"]).await, &["ada/kept", WEIGHTS])?;
    kept.push(Protocol::WholeFile, "main", "again.bin", weights(0)).await?;
    world.turn_off().await?;
    world.gateway.process.restart().await?;
    ensure!(model.resolve("main", WEIGHTS).await.is_err(), "a purged file came back");
    ensure_file(&kept, "main", WEIGHTS, &weights(0)).await
}

#[tokio::test]
async fn start_refuses_a_server_that_lacks_a_route_or_rejects_the_token() -> Result<()> {
    let legacy = LegacyHub::start_with(&["--user=ada:hf_ada", "--user=bob:hf_bob"]).await?;
    let direct = Client::new(&legacy.url).token(ADA).model(ID);
    direct.create(false).await?;
    write_note(&direct, "first").await?;
    let liar = Liar::in_front_of(&legacy.url).await?;
    let node = Node::options().legacy(&liar.url).start().await?;
    let start = async || node.operator.run(&["migrate", "start"]).await;
    for (lie, words) in [
        (Lie::refuse(|_, path| path.starts_with("/api/"), 404, ""), "does not list its models"),
        (Lie::refuse(|_, path| path.ends_with("/lfs-files"), 404, ""), "list the large files"),
        (Lie::refuse(|_, path| path.contains("/tree/"), 404, ""), "list the files"),
        (Lie::refuse(|_, path| path.contains("/resolve/"), 404, ""), "address of a file"),
        (Lie::demoted(LEGACY_TOKEN, "hf_revoked"), "rejects the operator's token"),
        (Lie::demoted(LEGACY_TOKEN, BOB), "is not an operator's"),
    ] {
        let _lying = liar.tell(lie);
        ensure_refused(start().await, &[words])?;
    }
    ensure!(node.operator.json(&["migrate", "status"]).await?["phase"] == "not_started");
    node.operator.migrate().await
}

#[tokio::test]
async fn a_script_is_warned_too_that_there_is_no_backup() -> Result<()> {
    let world = World::start().await?;
    world.old_model("ada/model").await?;
    world.switch_all().await?;
    for flag in ["--json", "--quiet"] {
        let output = world.gateway.operator.command(&["migrate", "verify", flag])?.output().await?;
        let said = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success() && said.contains("no backup"), "{flag}: {said}");
    }
    Ok(())
}
