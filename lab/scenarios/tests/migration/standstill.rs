//! `verify` and `wait` end, and blame only what is at fault.

use std::time::Duration;

use anyhow::{Result, ensure};
use lab_cluster::{Liar, Lie, Node};
use lab_driver::{Edit, Protocol};
use lab_scenarios::files::{MIB, noise};
use lab_scenarios::{Direction, Fault, Relay, eventually, overtake};
use tokio::time::timeout;

use crate::world::{Setup, WEIGHTS, World, counted, ensure_file, ensure_refused};

const ID: &str = "ada/model";

#[tokio::test]
async fn read_backs_are_found_behind_jobs_that_have_no_place() -> Result<()> {
    let nodes = &["--migration-jobs=1", "--partitions=1"];
    let world = World::with(Setup { nodes, ..Setup::default() }).await?;
    world.old_model(ID).await?.push(Protocol::WholeFile, "main", "a", noise(1, 33 * MIB)).await?;
    world.switch_all().await?;

    let earlier = Vec::from_iter((0..80).map(|number| format!("--repository=ada/a{number}")));
    let start = Vec::from_iter(["start"].into_iter().chain(earlier.iter().map(String::as_str)));
    let gate = world.worker.gates.close("verify-before-sharing")?;
    let verify = timeout(Duration::from_secs(120), world.migrate(&["verify"]));
    overtake(gate, verify, world.migrate(&start)).await?.0?.map(drop)
}

#[tokio::test]
async fn a_worker_that_cannot_reach_the_hub_leaves_the_verdict_to_one_that_can() -> Result<()> {
    let mut world = World::start().await?;
    world.old_model(ID).await?;
    world.switch_all().await?;
    let link = Liar::in_front_of(&world.legacy.url).await?;
    let options = Node::options().legacy(&link.url).beside(&world.gateway);
    let lame = options.args(&["--roles=worker"]).start().await?;
    let cut = link.tell(Lie::refuse(|_, _| true, 502, ""));
    world.worker.process.kill();
    let operator = world.gateway.operator.clone();
    let verify = tokio::spawn(async move { operator.json(&["migrate", "verify"]).await });
    eventually("it has failed", async || Ok(counted(&lame, "failed_jobs").await? > 0)).await?;
    world.worker.process.restart().await?;
    ensure!(verify.await??["legacy_can_be_turned_off"] == true);
    for _ in 0..5 {
        world.migrate(&["verify"]).await?;
    }
    ensure!(counted(&lame, "failed_jobs").await? == 1, "it went on taking jobs");

    cut.end();
    world.worker.process.kill();
    world.migrate(&["verify"]).await.map(drop)
}

#[tokio::test]
async fn a_worker_whose_link_goes_silent_hands_its_jobs_of_verify_back() -> Result<()> {
    let mut world = World::start().await?;
    world.old_model(ID).await?;
    world.switch_all().await?;
    world.worker.process.kill();
    let link = Relay::to(&world.legacy.url).await?;
    let options = Node::options().legacy(&link.url).beside(&world.gateway);
    let lame = options.args(&["--roles=worker", "--legacy-timeout=10m"]).start().await?;
    let listed = lame.gates.close("worker-before-enrolling")?;
    let operator = world.gateway.operator.clone();
    let verify = tokio::spawn(async move { operator.json(&["migrate", "verify"]).await });
    listed.reached().await?;
    link.plan(Fault::StallAll, Direction::Sent, 0);
    listed.open();

    let handed_back = async || Ok(counted(&lame, "failed_jobs").await? > 0);
    eventually("it hands a job back", handed_back).await?;
    world.worker.process.restart().await?;
    ensure!(verify.await??["legacy_can_be_turned_off"] == true);
    Ok(())
}

#[tokio::test]
async fn a_repository_that_was_deleted_before_a_staged_start_is_set_aside() -> Result<()> {
    let mut world = World::start().await?;
    world.old_model(ID).await?;
    let gone = world.old_model("ada/gone").await?;
    gone.resolve("main", WEIGHTS).await?;
    world.direct("ada/gone").delete().await?;
    for selection in ["--repository=ada/model", "--account=lab"] {
        world.migrate(&["start", selection]).await?;
    }
    // This waits for every job, and so for the one that has no goal.
    world.wait().await?;

    world.switch_all().await?;
    ensure!(world.migrate(&["set-aside"]).await?.to_string().contains("ada/gone"));
    world.turn_off().await.map(drop)
}

#[tokio::test]
async fn an_inline_file_that_was_lost_here_is_copied_again() -> Result<()> {
    let mut world = World::start().await?;
    let (direct, text) = (world.direct(ID), noise(1, 50_000));
    direct.create(false).await?;
    let old = direct.commit("main", &[Edit::Inline("tokenizer.json", &text)]).await?;
    direct.commit("main", &[Edit::Inline("tokenizer.json", b"{}")]).await?;
    world.switch_all().await?;
    for (path, _) in world.gateway.objects()?.into_iter().filter(|(_, size)| *size > 40_000) {
        std::fs::remove_file(path)?;
    }

    ensure_refused(world.migrate(&["verify"]).await, &["tokenizer.json", "copied again"])?;
    world.turn_off().await?;
    ensure_file(&world.model(ID), &old, "tokenizer.json", &text).await
}

#[tokio::test]
async fn no_file_is_called_bad_while_the_hubs_downloads_are_unavailable() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    world.old_model(ID).await?;
    let copying = world.worker.gates.close("worker-before-copy")?;
    world.migrate(&["start"]).await?;
    copying.reached().await?;
    let outage = liar.tell(Lie::refuse(|_, path| path.contains("/objects/batch"), 503, ""));
    copying.open();
    let status = async || anyhow::Ok(world.migrate(&["status", ID]).await?.to_string());
    eventually("the file is named", async || Ok(status().await?.contains(WEIGHTS))).await?;
    // Only a bad file is named with its hash, and only such failures add up to a block.
    ensure!(!status().await?.contains("SHA-256"), "{}", status().await?);
    outage.end();
    world.wait().await
}

#[tokio::test]
async fn wait_keeps_to_its_timeout_although_the_node_is_frozen() -> Result<()> {
    let mut world = World::start().await?;
    world.migrate(&["start"]).await?;
    crate::world::freeze(&mut world.gateway)?;
    let waited = timeout(Duration::from_secs(60), world.migrate(&["wait", "--timeout=1s"])).await?;
    ensure_refused(waited, &["the time is up"])
}

#[tokio::test]
async fn a_listing_that_is_slow_after_an_outage_is_no_standstill() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    world.old_model(ID).await?;
    world.switch_all().await?;
    let outage = liar.tell(Lie::refuse(|_, path| path.starts_with("/api/spaces"), 409, ""));
    let listing = world.worker.gates.close("worker-before-enrolling")?;
    let mut verifying = world.gateway.operator.command(&["migrate", "verify"])?.spawn()?;
    let has_failed_often = async || Ok(counted(&world.worker, "failed_jobs").await? >= 6);
    eventually("the listing has failed often", has_failed_often).await?;
    outage.end();
    listing.reached().await?;
    let ended = timeout(Duration::from_secs(90), verifying.wait()).await;
    ensure!(ended.is_err(), "verify gave up on a worker that was at work");
    listing.open();
    ensure!(verifying.wait().await?.success());
    Ok(())
}
