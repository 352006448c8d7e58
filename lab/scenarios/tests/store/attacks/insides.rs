//! A failure tells a user nothing of where the engines are.

use anyhow::Result;
use lab_cluster::Node;
use lab_driver::Protocol;
use lab_s3::{Config, Fault, S3, Verb};
use lab_scenarios::files::{MIB, noise};

use crate::{Scene, assert_refused};

#[tokio::test]
async fn a_failing_cell_is_not_named_to_users() -> Result<()> {
    let cell = S3::start().await?;
    let config = Config::new("", &[&cell])?;
    let options = Node::options().args(&config.arguments()).env("TESSERA_PATIENCE", "1s");
    let scene = Scene::on(options.start().await?).await?;
    cell.misbehave(|request| request.is_for_pack(Verb::Put).then_some(Fault::Unavailable));
    let pushed = scene.model.push(Protocol::WholeFile, "main", "weights", noise(1, MIB)).await;
    let error = pushed.expect_err("nothing can be stored");
    assert_eq!(error.status(), Some(503));
    assert!(error.to_string().contains("the object store is unavailable; try again"), "{error}");
    for (request, _) in cell.requests().iter().filter(|(_, fault)| fault.is_some()) {
        assert!(!error.to_string().contains(&request.key), "{error}");
    }
    Ok(())
}

#[tokio::test]
async fn a_cells_404_for_a_write_is_not_passed_on_to_users() -> Result<()> {
    let cell = S3::start().await?;
    let config = Config::new("", &[&cell])?;
    let options = Node::options().args(&config.arguments()).env("TESSERA_PATIENCE", "1s");
    let scene = Scene::on(options.start().await?).await?;
    cell.misbehave(|request| request.is_for_pack(Verb::Put).then_some(Fault::NotFound));
    let pushed = scene.model.push(Protocol::WholeFile, "main", "weights", noise(1, MIB)).await;
    assert_refused(pushed, 503, "the object store is unavailable; try again");
    Ok(())
}

#[tokio::test]
async fn a_lost_pack_is_not_named_to_users() -> Result<()> {
    let cell = S3::start().await?;
    let config = Config::new("", &[&cell])?;
    let scene = Scene::on(Node::options().args(&config.arguments()).start().await?).await?;
    scene.model.push(Protocol::WholeFile, "main", "weights", noise(1, MIB)).await?;
    cell.misbehave(|request| request.is_for_pack(Verb::Get).then_some(Fault::NotFound));
    let pulled = scene.model.pull(Protocol::WholeFile, "main", "weights").await;
    let error = pulled.expect_err("nothing can be read").to_string();
    assert!(error.contains("is damaged"), "{error}");
    assert!(cell.packs().keys().all(|key| !error.contains(&key[key.len() - 32..])), "{error}");
    Ok(())
}
