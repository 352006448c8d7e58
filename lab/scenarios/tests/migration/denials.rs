//! A legacy hub that falsely denies a repository, or shows another in its place.

use anyhow::{Result, ensure};
use lab_cluster::Lie;

use crate::world::{Setup, WEIGHTS, World, ensure_file, weights};

const ID: &str = "ada/model";

#[tokio::test]
async fn a_repository_that_the_hub_denied_for_a_while_is_migrated() -> Result<()> {
    let (mut world, liar) = World::with_liar(Setup::default()).await?;
    let model = world.old_model(ID).await?;
    let denial = liar.tell(Lie::no_repository(ID));
    ensure!(model.info("main").await.is_err() && denial.times() > 0);
    denial.end();
    let no_refs = liar.tell(Lie::no_refs(ID));
    ensure!(model.refs().await?["branches"][0].is_null());
    no_refs.end();
    model.push(lab_driver::Protocol::WholeFile, "main", WEIGHTS, weights(1)).await?;
    world.switch_all().await?;
    world.turn_off().await?;
    ensure_file(&model, "main", WEIGHTS, &weights(1)).await
}
