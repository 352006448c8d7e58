//! A gateway beside one of version 0.1, which is known only by the record that it leaves.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use tessera_metadata::{Key, Partition, Record};

use crate::kept_tokens::metadata_of;
use crate::world::{World, first_large_file};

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
