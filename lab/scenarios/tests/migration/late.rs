//! What `verify` makes of the legacy hub's refs after the switch. Only a write that nobody has
//! answered for gets a branch.

use anyhow::{Result, ensure};
use lab_cluster::Lie;
use lab_driver::{Edit, Repository};
use lab_scenarios::overtake;

use crate::world::{NOTE, Setup, World, ensure_head, status, texts, write_note};

const ID: &str = "ada/model";

async fn branches(model: &Repository) -> Result<Vec<String>> {
    Ok(texts(&model.refs().await?["branches"], "name"))
}

/// Has a commit to `side` land on the legacy hub after the switch, when a rival has moved or deleted
/// that branch here. Returns the status of its answer.
async fn cross_the_switch(world: &World, rival_deletes: bool) -> Result<u16> {
    let model = world.old_model(ID).await?;
    model.create_branch("side", "main").await?;
    let (parent, edits) =
        (model.resolve("side", NOTE).await?.commit, [Edit::Inline(NOTE, b"late")]);
    let late = model.commit_after("side", Some(&parent), "Late", &edits);
    let rival = async {
        world.switch_all().await?;
        match rival_deletes {
            true => model.delete_branch("side").await?,
            false => drop(model.commit("side", &[Edit::Inline(NOTE, b"rival")]).await?),
        }
        Ok(())
    };
    let on_its_way = world.gateway.gates.close("write-before-forward")?;
    Ok(status(overtake(on_its_way, late, rival).await?.0))
}

#[tokio::test]
async fn verify_does_not_publish_a_commit_that_was_refused() -> Result<()> {
    for (rival_deletes, refusal) in [(false, 412), (true, 404)] {
        let mut world = World::start().await?;
        assert_eq!(cross_the_switch(&world, rival_deletes).await?, refusal);
        let (model, refused) = (world.model(ID), world.direct(ID).resolve("side", NOTE).await?);
        let before = branches(&model).await?;
        world.turn_off().await?;
        assert_eq!(branches(&model).await?, before);
        assert_eq!(status(model.resolve(&refused.commit, NOTE).await), 404);
    }
    Ok(())
}

/// Lets `verify` find a commit to `main` that missed the switch, before its gateway has gone on.
async fn overtaken_by_verify(
    world: &World,
    has_parent: bool,
) -> Result<lab_driver::Result<String>> {
    let model = world.old_model(ID).await?;
    let (head, edits) = (model.resolve("main", NOTE).await?.commit, [Edit::Inline(NOTE, b"late")]);
    let late = model.commit_after("main", has_parent.then_some(&*head), "Late", &edits);
    let on_its_way = world.gateway.gates.close("write-before-forward")?;
    let landed = world.gateway.gates.close("write-after-forward")?;
    let switch = async {
        world.switch_all().await?;
        Ok(write_note(&model, "rival").await?)
    };
    let late = overtake(on_its_way, late, switch);
    Ok(overtake(landed, late, world.migrate(&["verify"])).await?.0?.0)
}

#[tokio::test]
async fn a_commit_that_verify_has_published_is_not_called_refused() -> Result<()> {
    let world = World::start().await?;
    assert_eq!(status(overtaken_by_verify(&world, true).await?), 503);
    Ok(())
}

#[tokio::test]
async fn a_commit_that_is_applied_anew_loses_the_branch_that_verify_gave_it() -> Result<()> {
    let mut world = World::start().await?;
    let commit = overtaken_by_verify(&world, false).await??;
    assert_eq!(branches(&world.model(ID)).await?, ["main"]);
    world.turn_off().await?;
    assert_eq!(branches(&world.model(ID)).await?, ["main"]);
    ensure_head(&world.model(ID), &commit, "late").await
}

#[tokio::test]
async fn a_stale_list_of_refs_makes_verify_add_no_branch() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    let (model, direct) = (world.old_model(ID).await?, world.direct(ID));
    direct.create_branch("gone", "main").await?;
    let stale = direct.refs().await?;
    direct.delete_branch("gone").await?;
    write_note(&direct, "second").await?;
    world.switch_all().await?;
    let lying = liar.tell(Lie::refs(ID, stale).once());
    let report = world.migrate(&["verify"]).await?;
    assert_eq!(branches(&model).await?, ["main"]);
    ensure!(lying.times() == 1 && texts(&report["notes"], "message").is_empty(), "{report}");
    Ok(())
}

#[tokio::test]
async fn a_branch_that_is_moved_back_after_the_switch_needs_no_branch_of_its_own() -> Result<()> {
    let mut world = World::start().await?;
    let (model, direct) = (world.old_model(ID).await?, world.direct(ID));
    direct.create_branch("side", "main").await?;
    direct.commit("side", &[Edit::Inline(NOTE, b"second")]).await?;
    world.switch_all().await?;
    direct.delete_branch("side").await?;
    direct.create_branch("side", "main").await?;
    let notes = world.turn_off().await?;
    assert_eq!(branches(&model).await?, ["main", "side"]);
    ensure!(matches!(&notes[..], [note] if note.contains("moved back")), "{notes:?}");
    Ok(())
}
