//! A gateway beside one of version 0.1, which is known only by the record that it leaves.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use lab_driver::Edit;
use serde::{Deserialize, Serialize};
use tessera_metadata::{Key, Partition, Record};

use crate::kept_tokens::metadata_of;
use crate::salvage::legacy_id;
use crate::world::{World, ensure_refused, first_large_file};

#[derive(Serialize, Deserialize)]
enum Gateways {
    Only(String),
}

impl Record for Gateways {
    const TABLE: &'static str = "gateways";
}

#[tokio::test]
async fn a_purge_outwaits_what_a_gateway_of_version_0_1_remembers() -> Result<()> {
    let mut world = World::start().await?;
    let model = world.old_model("ada/model").await?;
    world.switch_all().await?;
    let older = Gateways::Only("older".to_owned());
    metadata_of(&world).await?.put(&Key::new(Partition(0)), &older).await?;
    world.gateway.process.restart().await?;

    let (sha256, began) = (first_large_file(&model).await?, Instant::now());
    model.purge(&sha256).await?;
    ensure!(began.elapsed() >= Duration::from_secs(1), "the other may still serve the file");
    Ok(())
}

#[tokio::test]
async fn no_copy_counts_as_whole_in_a_store_that_version_0_1_has_served() -> Result<()> {
    let world = World::start().await?;
    let id = legacy_id(&world.old_model("ada/model").await?).await?;
    world.migrate(&["start", "--no-switch"]).await?;
    world.wait().await?;
    let older = Gateways::Only("older".to_owned());
    metadata_of(&world).await?.put(&Key::new(Partition(0)), &older).await?;
    world.direct("ada/model").delete().await?;

    ensure_refused(world.migrate(&["salvage", "ada/model", &id]).await, &["version 0.1"])?;
    let salvaged = world.migrate(&["salvage", "ada/model", &id, "--accept-loss"]).await?;
    ensure!(salvaged["may_lack_more"] == true);
    Ok(())
}

/// Where the refs stood at a purge, which that version did not record.
#[derive(Serialize, Deserialize)]
struct EarlyPurge;

impl Record for EarlyPurge {
    const TABLE: &'static str = "early-purge";
}

/// The mark of a commit that passed through a gateway, which it did not record either.
#[derive(Serialize, Deserialize)]
struct ForwardedCommit;

impl Record for ForwardedCommit {
    const TABLE: &'static str = "forwarded-commit";
}

#[tokio::test]
async fn the_operator_is_told_the_truth_about_a_purge_of_version_0_1() -> Result<()> {
    let mut world = World::start().await?;
    let model = world.old_model("ada/model").await?;
    let sha256 = first_large_file(&model).await?;
    model.purge(&sha256).await?;
    model.commit("main", &[Edit::Inline("later", b"later")]).await?;
    let metadata = metadata_of(&world).await?;
    for partition in metadata.partitions() {
        metadata.delete_all(Key::<EarlyPurge>::new(partition)).await?;
        metadata.delete_all(Key::<ForwardedCommit>::new(partition)).await?;
    }

    world.migrate(&["start"]).await?;
    world.blocked_by("pushed-after-purge").await?;
    let status = world.migrate(&["status"]).await?.to_string();
    world.migrate(&["waive", "ada/model", "pushed-after-purge"]).await?;
    world.wait().await?;
    let notes = world.turn_off().await?.concat();
    let is_named = notes.contains(&format!("{sha256} was purged before the start"));
    ensure!(is_named && status.contains("forwarded by version 0.1"), "{status} {notes}");
    Ok(())
}
