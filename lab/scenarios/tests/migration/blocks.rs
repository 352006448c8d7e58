//! An operator takes a leaked file out of service, whoever has authority over its repository.

use anyhow::{Result, ensure};
use lab_cluster::Node;
use lab_driver::{Client, Content, Protocol, Repository, Resolved};

use crate::restores::{backup, restore};
use crate::world::{NOTE, WEIGHTS, World, ensure_file, ensure_refused, weights};

async fn ensure_blocked(model: &Repository, issued: &Resolved) -> Result<()> {
    let mut outcomes = Vec::new();
    for protocol in Protocol::BOTH {
        for range in [0..issued.size, 5..9] {
            outcomes.push(model.read(protocol, issued, range).await.map(drop));
        }
    }
    for revision in ["main", &issued.commit] {
        outcomes.push(model.resolve(revision, WEIGHTS).await.map(drop));
    }
    let is_blocked =
        |error: &lab_driver::Error| (error.status(), error.code()) == (Some(403), Some("Blocked"));
    ensure!(outcomes.iter().all(|it| it.as_ref().is_err_and(is_blocked)), "{outcomes:?}");
    Ok(())
}

#[tokio::test]
async fn a_block_holds_at_once_on_every_gateway_and_no_upload_lifts_it() -> Result<()> {
    let world = World::start().await?;
    let (model, other) = (world.old_model("ada/model").await?, world.another_gateway().await?);
    let (elsewhere, operator) = (model.at(&other.url), &world.gateway.operator);
    let content = Content::from(weights(0));
    let pointer = content.pointer().await;
    for order in [None, Some(&["start", "--no-switch"][..]), Some(&["start"])] {
        if let Some(order) = order {
            world.migrate(order).await?;
            world.wait().await?;
        }
        let mut issued = Vec::new();
        for reader in [&elsewhere, &model] {
            ensure_file(reader, "main", WEIGHTS, &weights(0)).await?;
            issued.push((reader, reader.resolve("main", WEIGHTS).await?));
        }
        operator.run(&["block", "add", &pointer.sha256]).await?;
        for ((reader, url), protocol) in issued.iter().zip(Protocol::BOTH) {
            ensure_blocked(reader, url).await?;
            reader.upload(protocol, "main", &pointer, &content).await?;
            ensure_blocked(reader, url).await?;
            ensure_file(reader, "main", NOTE, b"first").await?;
        }
        operator.run(&["block", "remove", &pointer.sha256]).await?;
    }
    ensure_file(&elsewhere, "main", WEIGHTS, &weights(0)).await
}

#[tokio::test]
async fn a_block_outlasts_the_switch_a_duplicate_a_purge_and_a_restart() -> Result<()> {
    let mut world = World::start().await?;
    let (model, copy) = (world.old_model("ada/model").await?, world.model("ada/copy"));
    let issued = model.resolve("main", WEIGHTS).await?;
    world.gateway.operator.run(&["block", "add", &issued.etag]).await?;
    world.switch_all().await?;
    world.turn_off().await?;
    model.duplicate(copy.id()).await?;
    model.purge(&issued.etag).await?;
    model.push(Protocol::WholeFile, "main", WEIGHTS, weights(0)).await?;
    world.gateway.operator.run(&["gc", "run", "--grace=0s"]).await?;
    world.gateway.process.restart().await?;
    ensure_blocked(&model, &issued).await?;
    ensure_blocked(&copy, &issued).await?;
    world.gateway.operator.run(&["block", "remove", &issued.etag]).await?;
    ensure_file(&copy, "main", WEIGHTS, &weights(0)).await
}

#[tokio::test]
async fn a_block_holds_for_an_inline_file_that_only_the_legacy_hub_has() -> Result<()> {
    let world = World::start().await?;
    let model = world.old_model("ada/model").await?;
    ensure_file(&model, "main", NOTE, b"first").await?;
    let sha256 = Content::from(&b"first"[..]).pointer().await.sha256;
    world.gateway.operator.run(&["block", "add", &sha256]).await?;
    let pulled = model.pull(Protocol::WholeFile, "main", NOTE).await;
    ensure!(pulled.is_err_and(|error| error.code() == Some("Blocked")), "it is not refused");
    Ok(())
}

#[tokio::test]
async fn a_restore_repeats_the_later_blocks_that_still_stood() -> Result<()> {
    let mut world = World::start().await?;
    let model = world.old_model("ada/model").await?;
    let spared = model.push(Protocol::WholeFile, "main", "spared", weights(1)).await?.pointer;
    let issued = model.resolve("main", WEIGHTS).await?;
    backup(&world, "create", &world.gateway.data()).await?;
    for (verb, file) in [("add", &issued.etag), ("add", &spared.sha256), ("remove", &spared.sha256)]
    {
        world.gateway.operator.run(&["block", verb, file]).await?;
    }
    restore(&mut world).await?;
    ensure_blocked(&model, &issued).await?;
    ensure_file(&model, "main", "spared", &weights(1)).await
}

#[tokio::test]
async fn blocks_are_listed_and_audited_and_bad_ones_refused() -> Result<()> {
    let node = Node::start().await?;
    let operator = &node.operator;
    let model =
        Client::new(&node.url).token(&operator.create_token("ada").await?).model("ada/model");
    model.create(false).await?;
    model.push(Protocol::Xet, "main", WEIGHTS, weights(0)).await?;
    let issued = model.resolve("main", WEIGHTS).await?;
    let sha256 = &issued.etag;
    operator.run(&["block", "add", &sha256.to_uppercase(), "--reason=leaked"]).await?;
    ensure_blocked(&model, &issued).await?;
    let listed = operator.json(&["block", "list"]).await?;
    let first = &listed[0];
    ensure!(
        first["sha256"] == **sha256 && first["reason"] == "leaked" && first["complete"] == true
    );

    ensure_refused(operator.run(&["block", "add", &"0".repeat(64)]).await, &["SHA-256"])?;
    ensure_refused(operator.run(&["block", "add", WEIGHTS]).await, &[WEIGHTS])?;
    let long = ["block", "add", sha256, "--reason", &"x".repeat(201)];
    ensure_refused(operator.run(&long).await, &["200 bytes"])?;
    operator.run(&["block", "remove", sha256]).await?;
    ensure!(operator.json(&["block", "list"]).await? == serde_json::json!([]));
    let log = operator.json(&["audit"]).await?.to_string();
    let is_logged = |method| log.contains(&format!("{method} /api/blocks/{sha256}"));
    ensure!(is_logged("PUT") && is_logged("DELETE") && log.contains("leaked"), "{log}");
    Ok(())
}
