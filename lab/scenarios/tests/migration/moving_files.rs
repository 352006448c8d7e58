//! Files that move from one repository to another while `verify` reads them.

use anyhow::{Result, bail, ensure};
use lab_driver::Protocol;
use lab_scenarios::files::{MIB, noise};
use lab_scenarios::overtake;
use reqwest::Method;
use serde_json::json;

use crate::world::{NO_TIMERS, Setup, WEIGHTS, World, ensure_file, ensure_refused};

/// Where a worker has listed a large repository's roots, and has yet to read them.
const BEFORE_READING: &str = "verify-before-sharing";

fn large() -> Vec<u8> {
    noise(1, 33 * MIB)
}

/// Migrates `ada/model`, which has one large file.
async fn migrated() -> Result<World> {
    let world = World::with(Setup { nodes: NO_TIMERS, ..Setup::default() }).await?;
    world.direct("lab/other").create(false).await?;
    world.direct("ada/model").create(false).await?;
    world.direct("ada/model").push(Protocol::WholeFile, "main", WEIGHTS, large()).await?;
    world.switch_all().await.map(|()| world)
}

fn flip_a_bit(world: &World) -> Result<()> {
    let largest = world.gateway.objects()?.into_iter().max_by_key(|(_, bytes)| *bytes);
    let Some((object, length)) = largest else { bail!("no object") };
    let mut bytes = std::fs::read(&object)?;
    bytes[length as usize / 2] ^= 1;
    Ok(std::fs::write(object, bytes)?)
}

#[tokio::test]
async fn no_series_of_renames_takes_a_damaged_file_past_verify() -> Result<()> {
    let world = migrated().await?;
    let model = world.model("ada/model");
    model.duplicate("ada/copy0").await?;
    model.delete().await?;
    flip_a_bit(&world)?;
    let mut gate = world.worker.gates.close(BEFORE_READING)?;
    let renames = async {
        for number in 0..5 {
            gate.reached().await?;
            let [from, to] = [number, number + 1].map(|it| format!("ada/copy{it}"));
            let rename = model.client().request(Method::POST, "/api/repos/move");
            rename
                .json(&json!({ "fromRepo": from, "toRepo": to }))
                .send()
                .await?
                .error_for_status()?;
            world.gateway.operator.run(&["gc", "run", "--grace=0s"]).await?;
            let adding_up = world.gateway.gates.close("verify-after-adding-up")?;
            gate.open();
            adding_up.reached().await?;
            gate = world.worker.gates.close(BEFORE_READING)?;
            adding_up.open();
        }
        gate.open();
        std::future::pending().await
    };
    tokio::select! {
        verified = world.migrate(&["verify"]) => ensure_refused(verified, &["ada/copy", WEIGHTS]),
        failed = renames => failed,
    }
}

#[tokio::test]
async fn an_upload_takes_no_damage_past_verify() -> Result<()> {
    let mut world = migrated().await?;
    let (model, other) = (world.model("ada/model"), world.model("lab/other"));
    flip_a_bit(&world)?;
    let verify = world.migrate(&["verify"]);
    model.delete().await?;
    let upload = async { Ok(other.push(Protocol::WholeFile, "main", WEIGHTS, large()).await?) };
    let gate = world.gateway.gates.close("verify-after-adding-up")?;
    ensure!(overtake(gate, verify, upload).await?.0?["legacy_can_be_turned_off"] == true);
    world.legacy.process.kill();
    world.gateway.process.restart().await?;
    ensure_file(&other, "main", WEIGHTS, &large()).await
}
