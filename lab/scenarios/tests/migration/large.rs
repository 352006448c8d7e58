//! The switch of a repository with very many paths or tags.

use anyhow::{Result, ensure};
use lab_cluster::Lie;
use lab_legacy_hub::{SeedFile, Seeder};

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
