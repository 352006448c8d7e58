//! A legacy hub whose list of a commit's files comes back short, as if that were all.

use anyhow::{Result, ensure};
use lab_cluster::Lie;

use crate::world::{NOTE, Setup, WEIGHTS, World, ensure_file, texts, weights};

const ID: &str = "ada/model";

/// Leaves a file out of one listing of this commit.
fn leave_out(file: &'static str, commit: &str) -> Lie {
    let route = format!("/tree/{commit}");
    let shorten = move |page: &mut serde_json::Value| {
        page.as_array_mut().into_iter().for_each(|all| all.retain(|it| it["path"] != file));
    };
    Lie::edit(move |_, path| path.ends_with(&route), shorten).once()
}

#[tokio::test]
async fn one_short_listing_takes_no_file_out_of_an_imported_commit() -> Result<()> {
    for (age, file) in [(0, WEIGHTS), (0, NOTE), (1, WEIGHTS)] {
        let (mut world, liar) = World::with_liar(Setup::default()).await?;
        let model = world.old_model(ID).await?;
        let commit = texts(&model.commits("main").await?.into(), "id").remove(age);
        let lying = liar.tell(leave_out(file, &commit));
        world.switch_all().await?;
        ensure!(lying.times() == 1);
        model.resolve(&commit, file).await?;
        world.turn_off().await?;
        ensure_file(&model, "main", WEIGHTS, &weights(0)).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_gateway_does_not_go_on_repeating_one_short_listing() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    let model = world.old_model(ID).await?;
    let lying = liar.tell(leave_out(WEIGHTS, &model.resolve("main", NOTE).await?.commit));
    model.info("main").await?;
    ensure!(lying.times() == 1);
    ensure!(model.info("main").await?["siblings"].to_string().contains(WEIGHTS), "it is hidden");
    Ok(())
}
