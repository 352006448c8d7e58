//! What an operator can ask for, and is told.

use anyhow::{Result, ensure};
use lab_driver::Protocol;
use lab_scenarios::files::{MIB, noise};
use serde_json::json;

use crate::world::{WEIGHTS, World, ensure_file, weights};

#[tokio::test]
async fn only_what_is_selected_moves_and_only_as_far_as_it_is_told() -> Result<()> {
    let world = World::start().await?;
    let ids = ["ada/one", "ada/two", "lab/three"];
    for id in ids {
        world.old_model(id).await?;
    }
    let counts = async |legacy: u64, converting: u64, switched: u64| {
        let status = world.gateway.operator.status().await?;
        let expected = json!({ "legacy": legacy, "converting": converting, "switched": switched });
        ensure!(status["repositories"] == expected, "{status}");
        Ok(())
    };
    counts(3, 0, 0).await?;
    ensure!(world.migrate(&["wait"]).await.is_err() && world.migrate(&["verify"]).await.is_err());

    world.migrate(&["start", "--account=ada", "--no-switch"]).await?;
    world.wait().await?;
    counts(1, 2, 0).await?;
    ensure!(
        world.stage("ada/one").await? == "converted" && world.stage("lab/three").await? == "legacy"
    );
    // The legacy hub still has everything, so the operator could still back out.
    world.model("ada/one").push(Protocol::Xet, "main", WEIGHTS, weights(1)).await?;
    ensure_file(&world.direct("ada/one"), "main", WEIGHTS, &weights(1)).await?;

    world.migrate(&["start", "--repository=models/ada/one"]).await?;
    world.migrate(&["wait", "--repository=models/ada/one"]).await?;
    world.model("ada/born-here").create(false).await?;
    counts(1, 1, 2).await?;
    ensure!(world.direct("ada/born-here").info("main").await.is_err());
    ensure!(
        world
            .model("lab/three")
            .create(false)
            .await
            .is_err_and(|error| error.status() == Some(409))
    );
    ensure!(world.migrate(&["verify"]).await.is_err());
    ensure!(
        world.migrate(&["verify", "--repository=ada/one"]).await?["legacy_can_be_turned_off"]
            == false
    );

    world.switch_all().await?;
    counts(0, 0, 4).await?;
    ensure_file(&world.model("ada/one"), "main", WEIGHTS, &weights(1)).await
}

#[tokio::test]
async fn a_plan_foresees_the_saving_and_changes_nothing() -> Result<()> {
    let world = World::start().await?;
    world.direct("ada/model").create(false).await?;
    // Versions are ordered by dates in whole seconds, so these share the same bytes in any order.
    let shared = noise(1, 6 * MIB);
    for version in 0..5 {
        let bytes = [&shared[..], &noise(2 + version, 2 * MIB)].concat();
        world.direct("ada/model").push(Protocol::WholeFile, "main", WEIGHTS, bytes).await?;
    }
    let plan = world.migrate(&["plan", "--rate=1MB/s"]).await?;
    ensure!(
        plan["repositories"] == 1 && plan["bytes"] == 40 * MIB && plan["seconds"] == 42,
        "{plan}"
    );
    ensure!(world.migrate(&["status"]).await?["phase"] == "not_started");

    world.switch_all().await?;
    let stored = world.gateway.operator.status().await?["stored_bytes"].as_f64().unwrap_or(0.0);
    let foreseen = plan["stored_bytes"].as_f64().unwrap_or(0.0);
    ensure!(
        (0.75..1.25).contains(&(foreseen / stored)),
        "{foreseen} foreseen, and {stored} stored"
    );
    Ok(())
}

#[tokio::test]
async fn a_switch_that_is_called_off_while_it_waits_for_its_turn_is_not_made() -> Result<()> {
    let world = World::start().await?;
    world.old_model("ada/model").await?;
    let waiting = world.worker.gates.close("worker-sealing")?;
    world.migrate(&["start"]).await?;
    waiting.reached().await?;
    world.migrate(&["start", "--no-switch"]).await?;
    waiting.open();
    world.wait().await?;
    ensure!(world.stage("ada/model").await? == "converted", "it switched");
    Ok(())
}

#[tokio::test]
async fn a_plan_counts_the_one_large_repository_among_thousands() -> Result<()> {
    let mut world = World::start().await?;
    world.legacy.process.kill();
    let mut seeder = lab_legacy_hub::Seeder::open(&world.legacy.data())?;
    seeder.add_small_repositories(2500, 1)?;
    seeder.finish()?;
    world.legacy.process.restart().await?;
    world.old_model("ada/model").await?;
    let bytes_in = async |arguments: &[&str]| {
        let plan = world.migrate(arguments).await?;
        ensure!(plan["sampled_repositories"] == plan["repositories"], "{plan}");
        anyhow::Ok(plan["bytes"].as_u64().unwrap_or(0))
    };
    let small: Vec<_> = (0..25).map(|number| format!("--account=small-{number}")).collect();
    let small: Vec<_> = ["plan"].into_iter().chain(small.iter().map(String::as_str)).collect();
    let large = crate::world::weights(0).len() as u64;
    ensure!(bytes_in(&["plan"]).await? == bytes_in(&small).await? + large);
    Ok(())
}
