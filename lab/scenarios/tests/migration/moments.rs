//! Answers that must not join what a gateway knew earlier to what it reads now.

use anyhow::{Context, Result};
use lab_driver::{Client, XetSession};
use lab_scenarios::eventually;

use crate::world::{BOB, WEIGHTS, World};

const ID: &str = "ada/model";

/// A gateway remembers for a second who was let in, and that a file has no root. Bob's admission is
/// older than that, so it is read again, while Ada's resolve has just renewed the absence.
#[tokio::test]
async fn a_chunk_download_is_not_refused_because_its_file_was_copied_and_switched() -> Result<()> {
    let world = World::start().await?;
    let model = world.old_model(ID).await?;
    let file = model.resolve("main", WEIGHTS).await?;
    let (hash, token_url) = file.xet.context("no chunks are offered")?;
    let bob = XetSession::open(&Client::new(&world.gateway.url).token(BOB), &token_url).await?;
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;

    let gate = world.worker.gates.close("worker-before-listing")?;
    world.migrate(&["start"]).await?;
    gate.reached().await?;
    model.resolve("main", WEIGHTS).await?;
    gate.open();
    eventually("it has switched", async || {
        let is_switched = world.stage(ID).await? == "switched";
        bob.reconstruction(&hash, &(0..file.size)).await?;
        Ok(is_switched)
    })
    .await
}
