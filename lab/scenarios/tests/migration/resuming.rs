//! A long copy outlives its worker. `tessera-lab measure huge-file` does the same with 100 GB.

use anyhow::{Result, ensure};
use lab_driver::Protocol;
use lab_scenarios::files::{MIB, noise};

use crate::world::{Setup, WEIGHTS, World, counted, ensure_file, weights};

const ID: &str = "ada/model";

#[tokio::test]
async fn a_copy_whose_worker_is_killed_resumes_and_the_switch_keeps_both_versions() -> Result<()> {
    let nodes = &["--resume-interval=32MiB"];
    let mut world = World::with(Setup { nodes, ..Setup::default() }).await?;
    let (direct, model, old) = (world.direct(ID), world.model(ID), noise(7, 48 * MIB));
    direct.create(false).await?;
    let old_commit = direct.push(Protocol::WholeFile, "main", WEIGHTS, old.clone()).await?.commit;

    let saved = world.worker.gates.close("import-after-saving")?;
    world.migrate(&["start"]).await?;
    saved.reached().await?;
    model.push(Protocol::WholeFile, "main", WEIGHTS, weights(1)).await?;
    world.worker.process.kill();
    saved.open();
    world.gateway.operator.run(&["gc", "run", "--grace=0s"]).await?;
    world.worker.process.restart().await?;
    world.wait().await?;

    let resumed = counted(&world.worker, "resumed_bytes").await?;
    ensure!(resumed >= 32 * MIB as u64, "only {resumed} bytes were spared");
    let copied = counted(&world.worker, "copied_bytes").await?;
    ensure!(copied < old.len() as u64, "it was copied again: {copied} bytes");
    world.turn_off().await?;
    ensure_file(&model, &old_commit, WEIGHTS, &old).await?;
    ensure_file(&model, "main", WEIGHTS, &weights(1)).await?;
    world.gateway.operator.run(&["check", "--read-data"]).await.map(drop)
}
