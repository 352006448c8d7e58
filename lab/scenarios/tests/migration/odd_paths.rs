//! Files whose names git allows, and which a server might take for something else in a URL.

use anyhow::{Context, Result, ensure};
use lab_cluster::Lie;
use lab_driver::Edit;

use crate::world::{NOTE, Setup, World, ensure_file, status, texts};

const ID: &str = "ada/model";
const CLIMBING: &str = "..%2Fnote";

#[tokio::test]
async fn a_name_that_cannot_lead_out_of_its_commit_is_read_and_migrated() -> Result<()> {
    let mut world = World::start().await?;
    let model = world.old_model(ID).await?;
    let paths = [".#train.py", "%2F", ".?/hidden.txt", "a/.;b", "%2e"];
    model.commit("main", &paths.map(|path| Edit::Inline(path, path.as_bytes()))).await?;
    let read_all = async || {
        for path in paths {
            ensure_file(&model, "main", path, path.as_bytes()).await.context(path)?;
        }
        anyhow::Ok(())
    };
    read_all().await?;
    world.switch_all().await?;
    world.turn_off().await?;
    read_all().await
}

#[tokio::test]
async fn a_name_that_could_climb_is_refused_or_else_blocks_by_name_until_waived() -> Result<()> {
    let mut world = World::start().await?;
    let (model, odd) = (world.old_model(ID).await?, [Edit::Inline(CLIMBING, b"odd")]);
    assert_eq!(status(model.commit("main", &odd).await), 400);
    assert_eq!(status(model.resolve("main", CLIMBING).await), 404);
    world.direct(ID).commit("main", &odd).await?;
    let url = format!("/{ID}/resolve/main/..%252Fnote");
    assert_eq!(status(model.client().get(&url).await), 409);

    world.migrate(&["start"]).await?;
    world.blocked_by("file-name").await?;
    world.migrate(&["waive", ID, "file-name"]).await?;
    world.wait().await?;
    world.turn_off().await?;
    let paths = texts(&model.info("main").await?["siblings"], "rfilename");
    ensure!(!paths.iter().any(|path| path == CLIMBING), "{paths:?}");
    ensure_file(&model, "main", NOTE, b"first").await?;
    world.gateway.operator.run(&["check"]).await?;
    model.commit("main", &odd).await?;
    ensure_file(&model, "main", CLIMBING, b"odd").await
}

#[tokio::test]
async fn a_branch_whose_name_fits_no_url_is_read_before_the_switch_and_written_after_it()
-> Result<()> {
    let world = World::start().await?;
    let (model, direct) = (world.old_model(ID).await?, world.direct(ID));
    let (names, edits) = (["\u{ff0e}", "\u{2025}"], [Edit::Inline(NOTE, b"odd")]);
    for name in names {
        assert_eq!(status(model.resolve(name, NOTE).await), 404);
        direct.create_branch(name, "main").await?;
        direct.commit(name, &edits).await?;
        ensure_file(&model, name, NOTE, b"odd").await?;
        assert_eq!(model.commits(name).await?, direct.commits(name).await?);
        assert_eq!(model.info(name).await?["sha"], direct.info(name).await?["sha"]);
        assert_eq!(status(model.commit(name, &edits).await), 400);
        assert_eq!(status(model.delete_branch(name).await), 400);
        assert_eq!(status(model.create_branch(&format!("new/{name}"), "main").await), 400);
    }
    world.switch_all().await?;
    for name in names {
        ensure_file(&model, name, NOTE, b"odd").await?;
        model.commit(name, &[Edit::Inline(NOTE, b"new")]).await?;
    }
    Ok(())
}

#[tokio::test]
async fn one_file_that_cannot_be_read_does_not_refuse_the_start() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    for id in ["ada/refused", ID] {
        world.old_model(id).await?;
    }
    world.direct(ID).commit("main", &[Edit::Inline(CLIMBING, b"odd")]).await?;
    let _refused = liar.tell(Lie::refuse(|_, path| path.starts_with("/ada/refused/"), 414, ""));
    world.migrate(&["start", "--no-switch"]).await.map(drop)
}
