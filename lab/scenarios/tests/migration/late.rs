//! What `verify` makes of the legacy hub's refs after the switch. Only a write whose outcome
//! is unknown to its sender gets a branch.

use anyhow::{Result, ensure};
use futures::TryStreamExt;
use lab_cluster::Lie;
use lab_driver::{Edit, Repository};
use lab_scenarios::overtake;
use tessera_catalog::{LateCommit, RepositoryRecord};

use crate::git::rename;
use crate::world::{NOTE, Setup, World, ensure_file, ensure_head, status, texts, write_note};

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
async fn a_commit_that_the_hub_has_made_is_never_called_refused() -> Result<()> {
    let runs = [false, true].map(async |rival_deletes| {
        let mut world = World::start().await?;
        assert_eq!(cross_the_switch(&world, rival_deletes).await?, 503);
        let (model, late) = (world.model(ID), world.direct(ID).resolve("side", NOTE).await?);
        let notes = world.turn_off().await?;
        ensure!(notes.iter().any(|it| it.contains(&late.commit)), "{notes:?}");
        ensure_file(&model, &format!("legacy-side-{:.12}", late.commit), NOTE, b"late").await?;
        match rival_deletes {
            true => assert_eq!(status(model.resolve("side", NOTE).await), 404),
            false => ensure_file(&model, "side", NOTE, b"rival").await?,
        }
        Ok(())
    });
    futures::future::try_join_all(runs).await.map(drop)
}

/// Has a commit land on the legacy hub after the switch, and holds it at `gate` during `meanwhile`.
async fn miss_the_switch(
    world: &World,
    gate: &str,
    meanwhile: impl Future<Output = Result<()>>,
) -> Result<u16> {
    let model = world.old_model(ID).await?;
    let on_its_way = world.gateway.gates.close("write-before-forward")?;
    let landed = world.gateway.gates.close(gate)?;
    let late =
        async { Ok(overtake(on_its_way, write_note(&model, "late"), world.switch_all()).await?.0) };
    let late: Result<_> = overtake(landed, late, meanwhile).await?.0;
    Ok(status(late?))
}

const GATES_AFTER_LANDING: [&str; 2] = ["write-after-forward", "commit-before-applying-anew"];

#[tokio::test]
async fn a_commit_that_misses_the_switch_of_a_repository_which_is_then_deleted_is_not_called_refused()
-> Result<()> {
    for gate in GATES_AFTER_LANDING {
        let world = World::start().await?;
        let model = world.model(ID);
        assert_eq!(
            miss_the_switch(&world, gate, async { Ok(model.delete().await?) }).await?,
            503,
            "{gate}"
        );
        world.gateway.operator.run(&["undelete", ID]).await?;
        ensure_file(&model, "main", NOTE, b"first").await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_commit_that_misses_the_switch_and_a_rename_is_not_acknowledged() -> Result<()> {
    for gate in GATES_AFTER_LANDING {
        let world = World::start().await?;
        let rename = async {
            ensure!(rename(world.model(ID).client(), ID, "ada/renamed").await == 200);
            Ok(())
        };
        assert_eq!(miss_the_switch(&world, gate, rename).await?, 503, "{gate}");
        ensure_file(&world.model("ada/renamed"), "main", NOTE, b"first").await?;
    }
    Ok(())
}

#[tokio::test]
async fn verify_does_not_publish_a_commit_that_an_earlier_release_has_refused() -> Result<()> {
    let mut world = World::start().await?;
    let (model, direct) = (world.old_model(ID).await?, world.direct(ID));
    world.switch_all().await?;
    let refused = write_note(&direct, "late").await?;
    let metadata = crate::kept_tokens::metadata_of(&world).await?;
    let ours = metadata.scan_table::<RepositoryRecord>().try_next().await?.expect("there is one");
    let key = LateCommit::key(ours.1.value.id, refused.parse()?);
    metadata.put(&key, &LateCommit::Refused).await?;
    world.turn_off().await?;
    assert_eq!(branches(&model).await?, ["main"]);
    assert_eq!(status(model.resolve(&refused, NOTE).await), 404);
    Ok(())
}

#[tokio::test]
async fn a_switch_waits_for_a_commit_that_a_rival_could_get_refused() -> Result<()> {
    let world = World::start().await?;
    let model = world.old_model(ID).await?;
    let (head, edits) = (model.commit_of("main").await?, [Edit::Inline(NOTE, b"slow")]);
    let waiting = world.worker.gates.close("noted-write-before-wait")?;
    let switch = async {
        world.migrate(&["start"]).await?;
        waiting.reached().await
    };
    let on_its_way = world.gateway.gates.close("write-before-forward")?;
    let slow = model.commit_after("main", Some(&head), "Slow", &edits);
    let commit = overtake(on_its_way, slow, switch).await?.0?;
    waiting.open();
    world.wait().await?;
    ensure_head(&world.direct(ID), &commit, "slow").await?;
    ensure_head(&model, &commit, "slow").await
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
