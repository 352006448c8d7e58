//! Nodes whose `--legacy` disagrees with the store's, and a legacy hub that is unwell.

use std::sync::atomic::Ordering::SeqCst;

use anyhow::{Context, Result, ensure};
use lab_cluster::{ADMIN_TOKEN, LegacyHub, Liar, Lie, Node, NodeOptions, Ready};
use lab_driver::{Client, Edit, Protocol};
use lab_scenarios::eventually;
use lab_scenarios::old_purges::purge_as_of_old;

use crate::denials::collect;
use crate::grants::GRANT_ADA;
use crate::rights::{ensure_readable, secret};
use crate::salvage::legacy_id;
use crate::world::{
    ADA, Setup, WEIGHTS, World, ensure_file, ensure_refused, first_large_file, status, texts,
    weights,
};

const ID: &str = "ada/model";

/// The status and the text of a health probe.
async fn probe(node: &Node, name: &str) -> Result<(u16, String)> {
    let answer = reqwest::get(format!("{}/health/{name}", node.operator.admin_url)).await?;
    Ok((answer.status().as_u16(), answer.text().await?))
}

async fn ensure_not_serving(node: &Node, words: &str) -> Result<()> {
    let (status, text) = probe(node, "ready").await?;
    ensure!(status == 503 && text.contains(words), "{status} {text}");
    let model = Client::new(&node.url).token(ADMIN_TOKEN).model(ID);
    for status in [model.info("main").await.err(), model.create(false).await.err()] {
        ensure!(status.as_ref().and_then(|it| it.status()) == Some(503), "{status:?}");
    }
    Ok(())
}

/// Restarts a node with other arguments, and waits only until its process answers.
pub(crate) async fn restart_with(node: &mut Node, legacy: Option<&str>) -> Result<()> {
    let launch = &mut node.process.launch;
    if let Some(at) = launch.arguments.iter().position(|argument| argument == "--legacy") {
        launch.arguments.drain(at..at + 2);
    }
    launch.arguments.extend(legacy.iter().flat_map(|url| ["--legacy".into(), url.into()]));
    launch.ready = Ready::Answering(format!("{}/health/live", node.url));
    node.process.restart().await
}

fn in_front_of(legacy: &LegacyHub) -> NodeOptions {
    Node::options().legacy(&legacy.url)
}

#[tokio::test]
async fn an_inline_files_url_from_before_the_switch_outlasts_the_legacy_hub() -> Result<()> {
    let mut world = World::start().await?;
    let (model, text) = (world.old_model(ID).await?, b"settings\n".repeat(2000));
    world.direct(ID).commit("main", &[Edit::Inline("config.txt", &text)]).await?;
    let url = format!("{}/{ID}/resolve/main/config.txt", world.gateway.url);
    let signed = reqwest::get(url).await?.error_for_status()?.url().clone();
    ensure!(signed.path().starts_with("/content/"), "{signed}");
    world.switch_all().await?;
    world.turn_off().await?;
    restart_with(&mut world.gateway, None).await?;
    eventually("the gateway serves", async || Ok(model.info("main").await.is_ok())).await?;
    ensure!(reqwest::get(signed).await?.error_for_status()?.bytes().await? == text);
    Ok(())
}

#[tokio::test]
async fn a_copy_under_an_old_name_can_be_dropped_once_the_legacy_hub_is_off() -> Result<()> {
    let mut world = World::with(Setup { legacy: &["--git"], ..Setup::default() }).await?;
    let id = legacy_id(&world.old_model(ID).await?).await?;
    let names = serde_json::json!({ "fromRepo": ID, "toRepo": "ada/renamed" });
    world.direct(ID).client().post("/api/repos/move", &names).await?;
    let _redirected = world.model(ID).refs().await;
    world.switch_all().await?;
    world.turn_off().await?;
    restart_with(&mut world.gateway, None).await?;
    let model = world.model("ada/renamed");
    eventually("the gateway serves", async || Ok(model.info("main").await.is_ok())).await?;

    ensure!(texts(&world.migrate(&["set-aside"]).await?, "cause") == ["renamed"]);
    world.migrate(&["drop", ID, &id]).await?;
    ensure!(texts(&world.migrate(&["set-aside"]).await?, "cause").is_empty());
    collect(&world).await?;
    ensure_file(&model, "main", WEIGHTS, &weights(0)).await
}

#[tokio::test]
async fn a_running_node_stops_serving_when_another_gives_the_store_a_legacy_hub() -> Result<()> {
    let legacy = LegacyHub::start_with(&["--user=ada:hf_ada"]).await?;
    Client::new(&legacy.url).token(ADA).model(ID).create(false).await?;
    let without = Node::start().await?;
    let mut with = in_front_of(&legacy).beside(&without).start().await?;
    // This comes before any probe, so the node need not have noticed yet.
    ensure!(Client::new(&without.url).token(ADMIN_TOKEN).model(ID).create(false).await.is_err());
    ensure_not_serving(&without, "restart it with --legacy").await?;

    // The operator thinks better of it, before any start.
    ensure_refused(with.operator.run(&["migrate", "detach"]).await, &["without --legacy first"])?;
    with.process.terminate().await?;
    without.operator.run(&["migrate", "detach"]).await?;
    ensure!(probe(&without, "ready").await?.0 == 200);
    Ok(())
}

#[tokio::test]
async fn detaching_before_the_start_frees_the_hubs_names_and_destroys_nothing_unasked() -> Result<()>
{
    let mut world = World::start().await?;
    world.old_model(ID).await?.push(Protocol::WholeFile, "main", WEIGHTS, weights(1)).await?;
    world.worker.process.terminate().await?;
    restart_with(&mut world.gateway, None).await?;
    world.migrate(&["detach"]).await?;

    let operator = Client::new(&world.gateway.url).token(ADMIN_TOKEN);
    ensure!(operator.list("/api/models").await?.is_empty(), "a dead name is listed");
    assert_eq!(status(operator.model(ID).refs().await), 404);
    operator.model(ID).create(false).await?;

    let stored = collect(&world).await?;
    let ids = texts(&world.migrate(&["set-aside"]).await?, "legacy_id");
    world.migrate(&["drop", ID, &ids[0]]).await?;
    ensure!(collect(&world).await? < stored, "its files were not freed");
    Ok(())
}

#[tokio::test]
async fn a_node_that_is_not_ready_says_so_and_stands_in_for_no_other() -> Result<()> {
    let legacy = LegacyHub::start().await?;
    let sound = in_front_of(&legacy).start().await?;
    let mut other = in_front_of(&legacy).beside(&sound).start().await?;
    let is_removable = async || anyhow::Ok(probe(&sound, "removable").await?.0 == 200);
    eventually("the other is heard from", is_removable).await?;

    restart_with(&mut other, None).await?;
    let is_shown = async || Ok(sound.operator.run(&["status"]).await?.contains("is not ready: "));
    eventually("it is shown as not ready", is_shown).await?;
    ensure!(!is_removable().await?, "the only gateway that serves may be stopped");

    restart_with(&mut other, Some(&legacy.url)).await?;
    eventually("the other stands in again", is_removable).await
}

#[tokio::test]
async fn an_unready_node_is_called_unready_by_the_command_and_the_api() -> Result<()> {
    let legacy = LegacyHub::start().await?;
    let mut node = in_front_of(&legacy).start().await?;
    restart_with(&mut node, None).await?;
    let operator = &node.operator;
    let is_shown = async || Ok(operator.run(&["status", "--json"]).await?.contains("\"unready\""));
    eventually("the command calls it unready", is_shown).await?;

    let http = reqwest::Client::builder().no_proxy().build()?;
    let request = http.get(format!("{}/api/status", operator.admin_url));
    let sent = request.bearer_auth(&operator.token).send().await?.text().await?;
    ensure!(sent.contains("\"unready\"") && sent.contains("is not ready: "), "{sent}");
    Ok(())
}

#[tokio::test]
async fn a_purge_outlives_a_copy_that_is_dropped_while_the_hub_is_detached() -> Result<()> {
    let mut world = World::start().await?;
    let model = world.old_model(ID).await?;
    purge_as_of_old(&world.gateway, &model, &first_large_file(&model).await?).await?;
    world.worker.process.terminate().await?;
    restart_with(&mut world.gateway, None).await?;
    world.migrate(&["detach"]).await?;
    let ids = texts(&world.migrate(&["set-aside"]).await?, "legacy_id");
    world.migrate(&["drop", ID, &ids[0]]).await?;
    collect(&world).await?;

    restart_with(&mut world.gateway, Some(&world.legacy.url)).await?;
    eventually("the node is ready", async || Ok(probe(&world.gateway, "ready").await?.0 == 200))
        .await?;
    assert_eq!(status(model.resolve("main", WEIGHTS).await), 404);
    Ok(())
}

#[tokio::test]
async fn nodes_may_go_without_the_legacy_hub_only_once_verify_has_passed() -> Result<()> {
    let mut world = World::start().await?;
    let (model, url) = (world.old_model(ID).await?, world.legacy.url.clone());
    world.switch_all().await?;
    restart_with(&mut world.gateway, None).await?;
    ensure_not_serving(&world.gateway, &url).await?;
    ensure_refused(world.migrate(&["detach"]).await, &["verify"])?;

    restart_with(&mut world.gateway, Some(&url)).await?;
    world.migrate(&["verify"]).await?;
    restart_with(&mut world.gateway, None).await?;
    ensure_file(&model, "main", WEIGHTS, &weights(0)).await?;

    // A later failure must not stop the nodes that have already gone without.
    world.restart_hub_empty().await?;
    ensure!(world.worker.operator.run(&["migrate", "verify"]).await.is_err());
    ensure!(probe(&world.gateway, "ready").await?.0 == 200);
    Ok(())
}

#[tokio::test]
async fn a_hub_is_not_detached_while_a_copy_is_set_aside() -> Result<()> {
    let mut world = World::start().await?;
    let model = world.old_model(ID).await?;
    let id = legacy_id(&model).await?;
    world.migrate(&["start", "--no-switch"]).await?;
    world.wait().await?;
    world.restart_hub_empty().await?;
    world.migrate(&["start"]).await?;
    world.blocked_by("denied").await?;
    // This may be refused for another reason at first, while the hub is listed once more.
    eventually("the copy is named", async || {
        let refusal = world.migrate(&["detach", "--unverified"]).await.err();
        Ok(format!("{:#}", refusal.context("it was detached")?).contains("is set aside"))
    })
    .await?;
    world.migrate(&["salvage", ID, &id, GRANT_ADA]).await?;
    world.migrate(&["detach", "--unverified"]).await?;
    restart_with(&mut world.gateway, None).await?;
    ensure_file(&model, "main", WEIGHTS, &weights(0)).await
}

#[tokio::test]
async fn copies_are_salvaged_and_dropped_without_a_hub_that_is_gone() -> Result<()> {
    let mut world = World::start().await?;
    secret(&world, ID).await?;
    let (model, id) = (world.model(ID), legacy_id(&world.direct(ID)).await?);
    let unwanted_id = legacy_id(&world.old_model("ada/unwanted").await?).await?;
    ensure_readable(&model).await?;
    world.migrate(&["start", "--no-switch"]).await?;
    world.wait().await?;
    world.direct(ID).delete().await?;
    world.migrate(&["start", "--repository", ID]).await?;
    world.blocked_by("denied").await?;
    world.legacy.process.kill();

    ensure!(world.migrate(&["salvage", ID, &id]).await.is_err(), "silence was enough");
    world.migrate(&["salvage", ID, &id, "--hub-is-gone", GRANT_ADA]).await?;
    ensure_readable(&model).await?;
    let detach = || world.migrate(&["detach", "--unverified"]);
    ensure_refused(detach().await, &[&format!("models/ada/unwanted {unwanted_id}")])?;
    let other = world.migrate(&["drop", "ada/unwanted", &id, "--hub-is-gone"]).await;
    ensure_refused(other, &["is not set aside"])?;
    world.migrate(&["drop", "ada/unwanted", &unwanted_id, "--hub-is-gone"]).await?;
    detach().await?;
    restart_with(&mut world.gateway, None).await?;
    eventually("it serves", async || Ok(ensure_readable(&model).await.is_ok())).await
}

#[tokio::test]
async fn a_hub_that_answers_is_not_taken_for_gone() -> Result<()> {
    let world = World::start().await?;
    let id = legacy_id(&world.old_model(ID).await?).await?;
    world.migrate(&["start", "--no-switch"]).await?;
    world.wait().await?;
    for verb in ["salvage", "drop"] {
        ensure_refused(world.migrate(&[verb, ID, &id, "--hub-is-gone"]).await, &["not set aside"])?;
    }
    Ok(())
}

#[tokio::test]
async fn the_old_copy_of_a_renamed_repository_does_not_keep_a_hub_attached() -> Result<()> {
    let mut world = World::with(Setup { legacy: &["--git"], ..Setup::default() }).await?;
    world.old_model("ada/old").await?.info("main").await?;
    let names = serde_json::json!({ "fromRepo": "ada/old", "toRepo": ID });
    world.direct("ada/old").client().post("/api/repos/move", &names).await?;
    world.switch_all().await?;
    ensure!(world.migrate(&["set-aside"]).await?.to_string().contains("ada/old"));
    world.legacy.process.kill();
    world.migrate(&["detach", "--unverified"]).await?;
    restart_with(&mut world.gateway, None).await?;
    ensure_file(&world.model(ID), "main", WEIGHTS, &weights(0)).await
}

#[tokio::test]
async fn a_hub_that_has_gone_unverified_can_be_detached_if_everything_has_switched() -> Result<()> {
    let mut world = World::start().await?;
    let model = world.old_model(ID).await?;
    world.migrate(&["start", "--no-switch"]).await?;
    world.wait().await?;
    ensure_refused(world.migrate(&["detach", "--unverified"]).await, &["have not switched"])?;
    world.switch_all().await?;
    world.legacy.process.kill();
    world.migrate(&["detach", "--unverified"]).await?;
    restart_with(&mut world.gateway, None).await?;
    ensure_file(&model, "main", WEIGHTS, &weights(0)).await
}

#[tokio::test]
async fn a_new_address_must_lead_to_the_same_hub_or_have_the_operators_word() -> Result<()> {
    let mut world = World::start().await?;
    let model = world.old_model(ID).await?;
    model.info("main").await?;

    let other = LegacyHub::start().await?;
    restart_with(&mut world.gateway, Some(&other.url)).await?;
    ensure_not_serving(&world.gateway, "is the same").await?;
    ensure_refused(world.migrate(&["start"]).await, &["is the same"])?;

    let same = Liar::in_front_of(&world.legacy.url).await?;
    restart_with(&mut world.gateway, Some(&same.url)).await?;
    ensure_file(&model, "main", WEIGHTS, &weights(0)).await?;
    ensure!(probe(&world.worker, "ready").await?.0 == 200);

    restart_with(&mut world.gateway, Some(&other.url)).await?;
    world.migrate(&["attach", &other.url]).await?;
    ensure!(probe(&world.gateway, "ready").await?.0 == 200);
    Ok(())
}

#[tokio::test]
async fn a_node_that_does_not_serve_tells_clients_no_address() -> Result<()> {
    let mut world = World::start().await?;
    world.old_model(ID).await?.info("main").await?;
    restart_with(&mut world.gateway, None).await?;
    ensure_not_serving(&world.gateway, &world.legacy.url).await?;
    for route in ["/health/ready", "/api/models"] {
        let answer = reqwest::get(format!("{}{route}", world.gateway.url)).await?;
        let (status, text) = (answer.status(), answer.text().await?);
        ensure!(status == 503 && !text.contains(&world.legacy.url), "{status} {text}");
    }
    Ok(())
}

/// Waits until health, `status` and a gauge all show the trouble, and sees that the node stays ready.
async fn ensure_shown(node: &Node, words: &str, gauge: &str) -> Result<()> {
    eventually(words, async || {
        let (status, text) = probe(node, "cluster").await?;
        Ok(status == 503
            && text.contains(words)
            && node.operator.status().await?["problems"].to_string().contains(words)
            && node.operator.counter(gauge).await? == 1)
    })
    .await?;
    ensure!(probe(node, "ready").await?.0 == 200);
    Ok(())
}

async fn ensure_recovers(node: &Node, gauge: &str) -> Result<()> {
    eventually("it is healthy", async || {
        Ok(probe(node, "cluster").await?.0 == 200 && node.operator.counter(gauge).await? == 0)
    })
    .await
}

/// Runbook: TesseraLegacyHubUnreachable
#[tokio::test]
async fn a_frozen_hub_shows_in_health_until_it_is_back_or_no_longer_needed() -> Result<()> {
    let mut world = World::start().await?;
    world.old_model(ID).await?;
    world.switch_all().await?;
    world.legacy.process.pause()?;
    let gauge = "tessera_legacy_unreachable";
    ensure_shown(&world.gateway, "the legacy hub does not answer", gauge).await?;
    world.legacy.process.resume()?;
    ensure_recovers(&world.gateway, gauge).await?;
    world.turn_off().await?;
    ensure_recovers(&world.gateway, gauge).await
}

/// Runbook: TesseraLegacyHubDenies
#[tokio::test]
async fn a_hub_that_denies_what_it_had_shows_in_health_until_it_has_it_again() -> Result<()> {
    let mut world = World::start().await?;
    let model = world.old_model(ID).await?;
    world.migrate(&["start", "--no-switch"]).await?;
    world.wait().await?;
    world.restart_hub_empty().await?;
    let gauge = "tessera_legacy_denies";
    ensure_shown(&world.worker, "the legacy hub denies", gauge).await?;

    world.restart_hub_whole().await?;
    world.switch_all().await?;
    ensure_recovers(&world.worker, gauge).await?;
    ensure_file(&model, "main", WEIGHTS, &weights(0)).await
}

#[tokio::test]
async fn a_store_is_never_taken_for_its_own_legacy_hub() -> Result<()> {
    let mut world = World::start().await?;
    world.old_model(ID).await?;
    world.switch_all().await?;

    // The name that the nodes were given for the hub now leads to a gateway.
    world.legacy.process.kill();
    let mut successor = in_front_of(&world.legacy).beside(&world.gateway).start().await?;
    let arguments = &mut successor.process.launch.arguments;
    let at = arguments.iter().position(|it| it == "--listen").context("no address")?;
    arguments[at + 1] = world.legacy.url.trim_start_matches("http://").into();
    successor.process.launch.ready = Ready::Answering(format!("{}/health/live", world.legacy.url));
    successor.process.restart().await?;

    ensure_refused(world.migrate(&["verify"]).await, &["leads back to this store"])?;
    ensure_file(&world.direct(ID), "main", WEIGHTS, &weights(0)).await
}

/// What huggingface_hub asks before it leaves out a copy.
async fn ask_as_library(world: &World) -> Result<(u16, String)> {
    let model = world.model(ID);
    let request = model.client().request(reqwest::Method::POST, &model.api("paths-info/main"));
    let request = request.header("user-agent", "hf_hub/2.9.0");
    let reply = request.json(&serde_json::json!({ "paths": [WEIGHTS] })).send().await?;
    Ok((reply.status().as_u16(), reply.text().await?))
}

/// The scratch repositories that the hub has.
async fn scratch_repositories(world: &World) -> Result<Vec<String>> {
    let operator = Client::new(&world.legacy.url).token(lab_cluster::LEGACY_TOKEN);
    let mut names = texts(&operator.get("/api/models").await?, "id");
    names.retain(|name| name.contains("tessera-scratch-"));
    Ok(names)
}

#[tokio::test]
async fn a_hub_that_fails_its_trial_is_sent_no_probe_and_is_believed_only_by_a_waiver() -> Result<()>
{
    let is_commit = |_: &_, path: &str| path.contains("/commit/");
    let made = serde_json::json!({ "commitOid": "1".repeat(40) });
    for (lie, words) in [
        (Lie::answer("", made).only(is_commit), "makes writes that it should refuse"),
        (Lie::refuse(is_commit, 400, ""), "does not check a commit's parent"),
        (Lie::refuse(is_commit, 500, ""), "does not check a commit's parent"),
    ] {
        let (world, liar) = World::with_liar(Setup::default()).await?;
        world.old_model(ID).await?;
        let is_probe = |_: &_, path: &str| path.contains("/ada/model/commit/");
        let probes = liar.tell(Lie::refuse(is_probe, 400, ""));
        // Of a round's three commits, the first is a sound one.
        let count = std::sync::atomic::AtomicU64::new(0);
        let is_impossible = move |method: &_, path: &str| {
            is_commit(method, path) && !count.fetch_add(1, SeqCst).is_multiple_of(3)
        };
        let _flaw = liar.tell(lie.only(is_impossible));
        let (status, text) = ask_as_library(&world).await?;
        ensure!(status == 400 && text.contains(words) && text.contains("unfit-hub"), "{text}");
        ensure_refused(world.migrate(&["start"]).await, &[words, "primary"])?;

        world.migrate(&["waive", "*", "unfit-hub"]).await?;
        assert_eq!(ask_as_library(&world).await?.0, 200);
        world.switch_all().await?;
        assert_eq!((probes.times(), scratch_repositories(&world).await?), (0, vec![]));
    }
    Ok(())
}

#[tokio::test]
async fn a_hub_whose_reads_lag_is_not_migrated_until_its_primary_answers() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    world.old_model(ID).await?;
    let is_revision = |_: &_, path: &str| path.contains("scratch") && path.contains("/revision/");
    let stale = liar.tell(Lie::edit(is_revision, |it| it["sha"] = "1".repeat(40).into()));
    // Its refusals still tell where a branch stands.
    assert_eq!(ask_as_library(&world).await?.0, 200);
    ensure_refused(world.migrate(&["start"]).await, &["does not show a write at once"])?;
    stale.end();
    world.switch_all().await
}

#[tokio::test]
async fn the_hub_is_tried_once_and_not_for_a_plan() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    world.old_model(ID).await?;
    let trials = liar.tell(Lie::edit(|_, path| path == "/api/repos/create", |_| {}));
    world.migrate(&["plan"]).await?;
    assert_eq!(trials.times(), 0);
    let _false = liar.tell(
        Lie::refuse(
            |_, path| path.contains("scratch") && path.contains("/revision/"),
            404,
            "RevisionNotFound",
        )
        .once(),
    );
    assert_eq!(ask_as_library(&world).await?.0, 200);
    world.switch_all().await?;
    assert_eq!(trials.times(), 1);
    Ok(())
}

#[tokio::test]
async fn the_scratch_repository_of_a_node_that_died_is_never_shown_or_migrated() -> Result<()> {
    let (mut world, liar) = World::with_liar(Setup::default()).await?;
    world.old_model(ID).await?;
    let is_trial = |_: &_, path: &str| path.contains("scratch") && path.contains("/commit/");
    let held = liar.tell(Lie::late(std::time::Duration::from_secs(600)).only(is_trial).once());
    tokio::select! {
        answer = ask_as_library(&world) => anyhow::bail!("{answer:?}"),
        told = held.told(1) => told?,
    }
    world.gateway.process.kill();
    world.gateway.process.restart().await?;
    let left = scratch_repositories(&world).await?.remove(0);

    let cannot_delete = liar.tell(Lie::refuse(|_, path| path == "/api/repos/delete", 403, ""));
    let operator = Client::new(&world.gateway.url).token(ADMIN_TOKEN);
    assert_eq!(texts(&operator.get("/api/models").await?, "id"), [ID]);
    assert_eq!(status(operator.model(&left).info("main").await), 404);
    world.switch_all().await?;
    assert_eq!(texts(&operator.get("/api/models").await?, "id"), [ID]);
    ensure!(world.migrate(&["verify"]).await?["legacy_can_be_turned_off"] == true);
    cannot_delete.end();
    Ok(())
}

#[tokio::test]
async fn a_trial_deletes_what_an_earlier_one_has_left() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    world.old_model(ID).await?;
    let cannot_delete = liar.tell(Lie::refuse(|_, path| path == "/api/repos/delete", 403, ""));
    ask_as_library(&world).await?;
    assert_eq!(scratch_repositories(&world).await?.len(), 1);
    cannot_delete.end();
    world.migrate(&["attach", &liar.url]).await?;
    ask_as_library(&world).await?;
    ensure!(scratch_repositories(&world).await?.is_empty());
    Ok(())
}

#[tokio::test]
async fn parts_are_no_longer_than_the_hubs_own_even_once_it_is_off() -> Result<()> {
    let legacy = &["--multipart-threshold=6MB", "--part-size=5MB"];
    let mut world = World::with(Setup { legacy, ..Setup::default() }).await?;
    let model = world.old_model(ID).await?;
    let objects = [serde_json::json!({ "oid": "1".repeat(64), "size": 20_000_000 })];
    let batch = serde_json::json!({ "operation": "upload", "transfers": ["basic", "multipart"], "objects": objects });
    let part = async || {
        let answer = model.client().post("/ada/model.git/info/lfs/objects/batch", &batch).await?;
        anyhow::Ok(answer["objects"][0]["actions"]["upload"]["header"]["chunk_size"].clone())
    };
    assert_eq!(part().await?, "5000000");
    let file = lab_scenarios::files::noise(7, 12_000_000);
    model.push(Protocol::WholeFile, "main", "large", file.clone()).await?;
    world.switch_all().await?;
    world.turn_off().await?;
    assert_eq!(part().await?, "5000000");
    ensure_file(&model, "main", "large", &file).await
}

#[tokio::test]
async fn a_copy_of_the_hub_that_lacks_an_acknowledged_commit_is_not_the_same_hub() -> Result<()> {
    let mut world = World::start().await?;
    let model = world.old_model(ID).await?;
    let commit = crate::world::write_note(&model, "second").await?;
    let copy = Liar::in_front_of(&world.legacy.url).await?;
    let behind =
        copy.tell(Lie::refuse(move |_, path| path.ends_with(&commit), 404, "RevisionNotFound"));
    restart_with(&mut world.gateway, Some(&copy.url)).await?;
    ensure_not_serving(&world.gateway, "is the same").await?;
    behind.end();
    let is_ready = async || Ok(probe(&world.gateway, "ready").await?.0 == 200);
    lab_scenarios::eventually("the node serves", is_ready).await
}

#[tokio::test]
async fn a_hub_that_is_slow_or_has_collected_a_deleted_branch_is_still_the_same_hub() -> Result<()>
{
    let mut world = World::start().await?;
    let model = world.old_model(ID).await?;
    let kept = crate::world::write_note(&model, "second").await?;
    model.create_branch("side", "main").await?;
    let dropped = model.commit("side", &[lab_driver::Edit::Inline("side.txt", b"side")]).await?;
    model.delete_branch("side").await?;
    let same = Liar::in_front_of(&world.legacy.url).await?;
    let late =
        Lie::late(std::time::Duration::from_secs(600)).only(move |_, path| path.ends_with(&kept));
    let gone = Lie::refuse(move |_, path| path.ends_with(&dropped), 404, "RevisionNotFound");
    let _lies = [late, gone].map(|lie| same.tell(lie));
    restart_with(&mut world.gateway, Some(&same.url)).await?;
    let is_ready = async || Ok(probe(&world.gateway, "ready").await?.0 == 200);
    lab_scenarios::eventually("the node serves", is_ready).await
}
