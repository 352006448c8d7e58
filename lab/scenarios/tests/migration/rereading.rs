//! What `verify` reads again, what it need not, and who reads it.

use std::os::unix::fs::FileExt;

use anyhow::{Context, Result, ensure};
use lab_driver::Protocol;
use lab_scenarios::files::{MIB, noise};

use crate::world::{NO_TIMERS, Setup, WEIGHTS, World, counted, ensure_refused, weights};

const ID: &str = "ada/model";
const PATIENT: Setup = Setup { legacy: &[], nodes: NO_TIMERS, bug: None };
/// More than the files that lie in their roots, which every round reads.
const TINY_BYTES: u64 = 10_000;

/// How many bytes the worker reads back in a run that passes.
async fn read_by(world: &World, arguments: &[&str]) -> Result<u64> {
    let before = counted(&world.worker, "read_back_bytes").await?;
    world.migrate(arguments).await?;
    Ok(counted(&world.worker, "read_back_bytes").await? - before)
}

/// Makes a repository of files of this size on the legacy hub, and migrates it.
async fn migrate_files(world: &World, count: u64, size: usize) -> Result<()> {
    let direct = world.direct(ID);
    direct.create(false).await?;
    for number in 0..count {
        direct
            .push(Protocol::WholeFile, "main", &format!("{number}.bin"), noise(number, size))
            .await?;
    }
    world.switch_all().await
}

#[tokio::test]
async fn a_second_verify_reads_only_new_files_unless_told_to_reread_all() -> Result<()> {
    let (world, size) = (World::with(PATIENT).await?, weights(0).len() as u64);
    let files = |count: u64| count * size..count * size + TINY_BYTES;
    world.old_model(ID).await?;
    world.switch_all().await?;
    ensure!(files(1).contains(&read_by(&world, &["verify"]).await?));
    ensure!(files(0).contains(&read_by(&world, &["verify"]).await?));

    world.direct(ID).push(Protocol::WholeFile, "main", "late.bin", weights(1)).await?;
    ensure!(files(1).contains(&read_by(&world, &["verify"]).await?));
    let text = world.gateway.operator.run(&["migrate", "verify"]).await?;
    ensure!(text.contains("Rests on      earlier runs' reads of 2 of these files"), "{text}");
    ensure!(text.contains("The legacy hub can be turned off"), "{text}");

    ensure!(files(2).contains(&read_by(&world, &["verify", "--reread-all"]).await?));
    Ok(())
}

#[tokio::test]
async fn a_second_verify_notices_an_object_that_was_written_to_and_rereads_only_its_file()
-> Result<()> {
    let (world, size) = (World::with(PATIENT).await?, weights(0).len() as u64);
    world.old_model(ID).await?;
    world.switch_all().await?;
    let largest = world.gateway.objects()?.into_iter().max_by_key(|(_, bytes)| *bytes);
    let (object, bytes) = largest.context("no object")?;
    world.direct(ID).push(Protocol::WholeFile, "main", "late.bin", weights(1)).await?;
    world.migrate(&["verify"]).await?;

    std::fs::OpenOptions::new().write(true).open(object)?.write_all_at(b"damaged", bytes / 2)?;
    ensure_refused(world.migrate(&["verify"]).await, &[WEIGHTS, "copied again"])?;
    let read = read_by(&world, &["verify"]).await?;
    ensure!((size..size + TINY_BYTES).contains(&read), "{read} bytes were read");
    Ok(())
}

#[tokio::test]
async fn a_worker_that_is_killed_in_a_file_goes_on_from_the_middle() -> Result<()> {
    let mut world = World::start().await?;
    migrate_files(&world, 1, 20 * MIB).await?;
    let gate = world.worker.gates.close("worker-mid-read-back")?;
    let mut verifying = world.gateway.operator.command(&["migrate", "verify"])?.spawn()?;
    gate.reached().await?;
    world.worker.process.kill();
    gate.open();
    world.worker.process.restart().await?;
    ensure!(verifying.wait().await?.success());
    let read = counted(&world.worker, "read_back_bytes").await?;
    ensure!((MIB as u64..=12 * MIB as u64 + TINY_BYTES).contains(&read), "{read} bytes were read");
    Ok(())
}

#[tokio::test]
async fn workers_share_one_repository_and_an_interrupted_run_is_not_repeated() -> Result<()> {
    let (world, count, size) = (World::with(PATIENT).await?, 5, 14 * MIB);
    migrate_files(&world, count, size).await?;
    let other = world.another_worker().await?;
    let held = [&world.worker, &other].map(|it| it.gates.close("worker-mid-read-back"));
    let held = held.into_iter().collect::<Result<Vec<_>>>()?;
    let verify = || world.gateway.operator.command(&["migrate", "verify"]);
    let mut given_up = verify()?.spawn()?;
    for gate in &held {
        gate.reached().await?;
    }
    given_up.kill().await?;
    let mut verifying = verify()?.spawn()?;
    drop(held);
    ensure!(verifying.wait().await?.success());

    let read = counted(&world.worker, "read_back_bytes").await?
        + counted(&other, "read_back_bytes").await?;
    let all = count * size as u64;
    ensure!((all..all + TINY_BYTES).contains(&read), "{read} of {all} bytes were read");

    let objects = world.gateway.objects()?;
    let (lost, _) = objects.iter().max_by_key(|(_, bytes)| *bytes).context("no object")?;
    std::fs::remove_file(lost)?;
    ensure_refused(world.migrate(&["verify"]).await, &[".bin (SHA-256 "])
}
