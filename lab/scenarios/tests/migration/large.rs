//! Very many repositories, and the switch of one with very many paths, folders or tags.

use anyhow::{Context, Result, ensure};
use lab_cluster::Lie;
use lab_driver::Edit;
use lab_legacy_hub::{SeedFile, Seeder};
use lab_scenarios::eventually;
use lab_scenarios::files::MIB;

use crate::world::{NO_TIMERS, Setup, World, ensure_head, texts, write_note};

const ID: &str = "ada/model";

/// Gives the legacy hub a repository with so many paths and tags.
async fn seed(world: &mut World, paths: u32, tags: u32) -> Result<()> {
    world.legacy.process.kill();
    let mut seeder = Seeder::open(&world.legacy.data())?;
    seeder.create(ID, false)?;
    let files = (0..paths).map(|number| (format!("{number}.txt"), SeedFile::inline(b"the same")));
    let commit = seeder.commit(ID, "Add the data", files)?;
    (0..tags).try_for_each(|number| seeder.tag(ID, &format!("v{number}"), &commit))?;
    seeder.finish()?;
    world.legacy.process.restart().await
}

#[tokio::test]
async fn no_list_of_paths_is_fetched_under_a_seal_from_a_hub_that_can_leave_it_out() -> Result<()> {
    let setup = Setup { legacy: &["--expand"], nodes: NO_TIMERS, bug: None };
    let mut world = World::with(setup).await?;
    seed(&mut world, 2000, 0).await?;
    let sealed = world.worker.gates.close("worker-after-seal")?;
    let switching = world.worker.gates.close("worker-before-switch")?;
    world.migrate(&["start"]).await?;
    sealed.reached().await?;
    let before = world.legacy.api_bytes().await?;
    sealed.open();
    switching.reached().await?;
    let sent = world.legacy.api_bytes().await? - before;
    ensure!(sent < 20_000, "{sent} bytes, where one list of the paths has 46,000");
    switching.open();
    world.wait().await?;
    world.turn_off().await.map(drop)
}

#[tokio::test]
async fn a_gate_that_a_brief_description_leaves_out_still_blocks_the_switch() -> Result<()> {
    let setup = Setup { legacy: &["--expand", "--gated=ada/model"], nodes: NO_TIMERS, bug: None };
    let (mut world, liar) = World::with_liar(setup).await?;
    seed(&mut world, 2000, 0).await?;
    let _lying = liar.tell(Lie::edit(
        |_, path| path == "/api/models/ada/model",
        |answer| {
            if let Some(brief) = answer.as_object_mut().filter(|it| !it.contains_key("siblings")) {
                brief.remove("gated");
            }
        },
    ));
    world.migrate(&["start"]).await?;
    world.blocked_by("gated").await
}

#[tokio::test]
async fn refs_that_move_after_hundreds_were_read_for_the_seal_are_switched_as_listed() -> Result<()>
{
    let mut world = World::with(Setup { nodes: NO_TIMERS, ..Setup::default() }).await?;
    seed(&mut world, 1, 600).await?;
    let (model, sealing) = (world.model(ID), world.worker.gates.close("worker-sealing")?);
    world.migrate(&["start"]).await?;
    sealing.reached().await?;
    let commit = write_note(&model, "newest").await?;
    model.create_tag("newest", &commit).await?;
    model.delete_tag("v7").await?;
    let tags = texts(&model.refs().await?["tags"], "name");
    sealing.open();
    world.wait().await?;
    world.turn_off().await?;
    ensure!(texts(&model.refs().await?["tags"], "name") == tags && tags.len() == 600);
    ensure_head(&model, &commit, "newest").await
}

#[tokio::test]
async fn a_tag_that_another_worker_imports_after_hundreds_were_read_stays_deleted() -> Result<()> {
    let nodes = &[NO_TIMERS, &["--migration-jobs=1"]].concat();
    let mut world = World::with(Setup { nodes, ..Setup::default() }).await?;
    seed(&mut world, 1, 600).await?;
    let (model, first) = (world.model(ID), world.worker.gates.close("worker-sealing")?);
    world.migrate(&["start"]).await?;
    first.reached().await?;

    // The first worker takes no more jobs, since it has no place for one.
    model.create_tag("brief", "main").await?;
    let other = world.another_worker().await?;
    let second = other.gates.close("worker-before-seal")?;
    world.migrate(&["start", "--repository", ID]).await?;
    second.reached().await?;
    model.delete_tag("brief").await?;
    first.open();
    let is_switched = async || Ok(world.stage(ID).await? == "switched");
    lab_scenarios::eventually("the first worker switches it", is_switched).await?;
    ensure!(!texts(&model.refs().await?["tags"], "name").contains(&"brief".to_owned()));
    Ok(())
}

#[tokio::test]
async fn a_path_of_thousands_of_folders_kills_no_worker() -> Result<()> {
    let mut world = World::start().await?;
    seed(&mut world, 1000, 0).await?;
    let deep = format!("{}f", "a/".repeat(7000));
    world.direct(ID).commit("main", &[Edit::Inline(&deep, b"deep")]).await?;
    write_note(&world.direct(ID), "beside it").await?;
    world.migrate(&["start"]).await?;
    eventually("the repository has switched or is blocked", async || {
        world.worker.operator.run(&["status"]).await.context("the worker has died")?;
        let repositories = &world.migrate(&["status"]).await?["repositories"];
        Ok(repositories["switched"] == 1 || repositories["blocked"] == 1)
    })
    .await
}

#[tokio::test]
async fn a_listing_keeps_no_folder_in_memory() -> Result<()> {
    let world = World::start().await?;
    let direct = world.direct(ID);
    direct.create(false).await?;
    let paths = Vec::from_iter((0..200).map(|number| format!("{number}/{}f", "a/".repeat(505))));
    direct.commit("main", &Vec::from_iter(paths.iter().map(|it| Edit::Inline(it, b"x")))).await?;
    for note in ["1", "2", "3", "4", "5", "6"] {
        write_note(&direct, note).await?;
    }
    let before_bytes = world.worker.process.peak_memory_bytes()?;
    world.switch_all().await?;
    let grown_bytes = world.worker.process.peak_memory_bytes()? - before_bytes;
    ensure!(grown_bytes < 200 * MIB, "200 files of one byte took {} MiB", grown_bytes / MIB);
    Ok(())
}

#[tokio::test]
async fn the_count_that_permits_backing_out_is_never_an_old_one() -> Result<()> {
    let mut world = World::start().await?;
    world.legacy.process.kill();
    let mut seeder = Seeder::open(&world.legacy.data())?;
    (0..10_100).try_for_each(|number| seeder.create(&format!("ada/{number}"), false))?;
    seeder.finish()?;
    world.legacy.process.restart().await?;
    world.migrate(&["start", "--no-switch", "--repository=ada/0"]).await?;
    world.migrate(&["wait", "--timeout=5m"]).await?;
    let switched = async |flags: &[&str]| {
        let status = world.gateway.operator.json(&[&["status"], flags].concat()).await?;
        status["repositories"]["switched"].as_u64().context("no count")
    };

    world.migrate(&["pause"]).await?;
    ensure!(switched(&[]).await? == 0);
    world.model("lab/first").create(false).await?;
    ensure!(switched(&[]).await? == 1, "a repository that only Tessera has was not counted");
    world.model("lab/second").create(false).await?;
    ensure!(switched(&["--recount"]).await? == 2, "--recount gave an old count");
    Ok(())
}
