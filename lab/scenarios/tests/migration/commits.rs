//! A commit that is forwarded does no more harm than one that is made here.

use anyhow::{Result, ensure};
use lab_cluster::Lie;
use lab_driver::Client;
use lab_scenarios::overtake;

use crate::world::{NOTE, Setup, World, write_note};

const ID: &str = "ada/model";

#[tokio::test]
async fn a_gated_commit_stays_out_of_the_next_repository_of_that_name() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    let is_description = |_: &_, path: &str| path == format!("/api/models/{ID}");
    let gated = liar.tell(Lie::edit(is_description, |it| it["gated"] = "manual".into()));
    let _unlisted = liar.tell(Lie::unlisted(ID));
    let (model, direct) = (world.old_model(ID).await?, world.direct(ID));

    let gate = world.gateway.gates.close("write-before-forward")?;
    let make_again = async {
        direct.delete().await?;
        gated.end();
        Ok(direct.create(false).await?)
    };
    let (commit, ()) = overtake(gate, write_note(&model, "secret"), make_again).await?;
    let anyone = Client::new(&world.legacy.url).model(ID);
    ensure!(anyone.resolve("main", NOTE).await.is_err(), "it was published");
    ensure!(commit.is_err());
    Ok(())
}
