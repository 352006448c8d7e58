//! What `verify` reads again, what it need not, and who reads it.

use std::os::unix::fs::FileExt;

use anyhow::{Context, Result, ensure};
use lab_cluster::{LEGACY_TOKEN, Lie};
use lab_driver::Protocol;
use lab_s3::{Config, S3};
use lab_scenarios::files::{MIB, noise};
use lab_scenarios::overtake;

use crate::world::{
    ADA, NO_TIMERS, Setup, WEIGHTS, World, counted, ensure_file, ensure_refused, weights,
};

const ID: &str = "ada/model";
const PATIENT: Setup = Setup { legacy: &[], nodes: NO_TIMERS, bug: None };
/// More than the files that lie in their roots, which every round reads.
const TINY_BYTES: u64 = 10_000;
const TRUSTING: &[&str] = &["verify", "--trust-earlier-reads"];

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

/// Damages the largest pack, and leaves its length, ETag and time as they were.
fn decay(cell: &S3) -> Result<()> {
    let largest = cell.packs().into_iter().max_by_key(|(_, bytes)| bytes.len());
    let (key, bytes) = largest.context("no pack")?;
    cell.rot(&key, bytes.len() / 2);
    Ok(())
}

#[tokio::test]
async fn a_second_verify_reads_only_new_files_unless_it_must_read_all() -> Result<()> {
    let (world, size) = (World::with(PATIENT).await?, weights(0).len() as u64);
    let files = |count: u64| count * size..count * size + TINY_BYTES;
    world.old_model(ID).await?;
    world.switch_all().await?;
    ensure!(files(1).contains(&read_by(&world, &["verify"]).await?));
    ensure!(files(0).contains(&read_by(&world, TRUSTING).await?));
    ensure!(files(0).contains(&read_by(&world, &["verify", "--account=ada"]).await?));

    world.direct(ID).push(Protocol::WholeFile, "main", "late.bin", weights(1)).await?;
    ensure!(files(1).contains(&read_by(&world, TRUSTING).await?));
    let text = world.gateway.operator.run(&[&["migrate"], TRUSTING].concat()).await?;
    ensure!(text.contains("Rests on      earlier runs' reads of 2 of these files"), "{text}");
    ensure!(text.contains("The legacy hub can be turned off"), "{text}");

    ensure!(files(2).contains(&read_by(&world, &["verify", "--reread-all"]).await?));

    // A run that releases the hub reads each file, and none twice.
    world.direct(ID).push(Protocol::WholeFile, "main", "later.bin", weights(2)).await?;
    ensure!(files(3).contains(&read_by(&world, &["verify"]).await?));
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
    let read = read_by(&world, TRUSTING).await?;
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
    let listings = [&world.worker, &other].map(|it| it.gates.close("worker-before-enrolling"));
    let [one, another] = listings;
    let (one, another) = (one?, another?);
    let mut verifying = verify()?.arg("--trust-earlier-reads").spawn()?;
    // The first round must still be going on when the second begins.
    tokio::select! {
        reached = one.reached() => reached?,
        reached = another.reached() => reached?,
    }
    drop((held, one, another));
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

#[tokio::test]
async fn a_disk_that_has_decayed_since_an_earlier_run_keeps_the_hub_on() -> Result<()> {
    let cell = S3::start().await?;
    let config = Config::new("", &[&cell])?;
    let mut world = World::with(Setup { nodes: &config.arguments(), ..Setup::default() }).await?;
    let model = world.old_model(ID).await?;
    world.switch_all().await?;
    world.migrate(&["verify"]).await?;

    decay(&cell)?;
    // No fingerprint shows it, so a run that reads only what has changed passes.
    world.migrate(&["verify", "--account=ada"]).await?;
    ensure_refused(world.migrate(&["verify"]).await, &[WEIGHTS, "copied again"])?;
    world.turn_off().await?;
    ensure_file(&model, "main", WEIGHTS, &weights(0)).await
}

#[tokio::test]
async fn a_run_with_an_unproved_token_notices_decay_too_since_it_permits_detaching() -> Result<()> {
    let cell = S3::start().await?;
    let config = Config::new("", &[&cell])?;
    let setup = Setup { nodes: &config.arguments(), ..Setup::default() };
    let (world, liar) = World::with_liar(setup).await?;
    let _ordinary = liar.tell(Lie::demoted(LEGACY_TOKEN, ADA));
    world.old_model(ID).await?;
    world.switch_all().await?;
    ensure!(world.migrate(&["verify"]).await?["legacy_can_be_turned_off"] == false);

    decay(&cell)?;
    ensure_refused(world.migrate(&["verify"]).await, &[WEIGHTS, "copied again"])?;
    ensure!(world.migrate(&["detach"]).await.is_err());
    Ok(())
}

#[tokio::test]
async fn a_run_that_follows_an_interrupted_one_notices_decay_in_between() -> Result<()> {
    let cell = S3::start().await?;
    let config = Config::new("", &[&cell])?;
    let mut world = World::with(Setup { nodes: &config.arguments(), ..Setup::default() }).await?;
    migrate_files(&world, 1, 20 * MIB).await?;
    let reading = world.worker.gates.close("worker-mid-read-back")?;
    let mut given_up = world.gateway.operator.command(&["migrate", "verify"])?.spawn()?;
    reading.reached().await?;
    given_up.kill().await?;
    world.worker.process.kill();
    reading.open();

    // This is in the part that has been read.
    let early = &noise(0, 20 * MIB)[MIB..MIB + 64];
    let find = |bytes: &[u8]| bytes.windows(early.len()).position(|it| it == early);
    let place = cell.packs().into_iter().find_map(|(key, bytes)| Some((key, find(&bytes)?)));
    let (key, offset) = place.context("no pack has it")?;
    cell.rot(&key, offset);

    // The first round is still unfinished when the second begins, since its job is held again.
    let reading = world.worker.gates.close("worker-mid-read-back")?;
    let listed = world.worker.gates.close("worker-before-enrolling")?;
    world.worker.process.restart().await?;
    let open = async {
        reading.open();
        Ok(())
    };
    let (verdict, ()) = overtake(listed, world.migrate(&["verify"]), open).await?;
    ensure_refused(verdict, &["0.bin", "copied again"])
}

#[tokio::test]
async fn a_file_that_decays_before_its_switch_is_not_lost() -> Result<()> {
    let cell = S3::start().await?;
    let config = Config::new("", &[&cell])?;
    let mut world = World::with(Setup { nodes: &config.arguments(), ..Setup::default() }).await?;
    let model = world.old_model(ID).await?;
    world.migrate(&["start", "--no-switch"]).await?;
    world.wait().await?;
    world.migrate(&["verify"]).await?;

    decay(&cell)?;
    world.switch_all().await?;
    ensure!(world.migrate(&["detach"]).await.is_err());
    ensure_refused(world.migrate(&["verify"]).await, &[WEIGHTS, "copied again"])?;
    world.turn_off().await?;
    ensure_file(&model, "main", WEIGHTS, &weights(0)).await
}
