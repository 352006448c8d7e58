//! A `git push` that names a file which only the legacy hub holds.

use anyhow::{Result, ensure};
use lab_driver::{Content, Pointer, Protocol};
use lab_scenarios::files::ensure_same;
use lab_scenarios::{Kind, RealClient, User, overtake};
use reqwest::{Method, Response};
use serde_json::{Value, json};

use crate::world::{ADA, WEIGHTS, World, ensure_file, weights};

const ID: &str = "ada/model";

async fn start() -> Result<(World, RealClient, Pointer)> {
    let world = World::start().await?;
    world.old_model(ID).await?;
    let ada = User { endpoint: world.gateway.url.clone(), name: "ada".into(), token: ADA.into() };
    Ok((world, RealClient::new(Kind::GitLfs, &ada)?, Content::from(weights(0)).pointer().await))
}

/// Announces an upload as git-lfs does.
async fn announce(world: &World, id: &str, file: &Pointer) -> Result<Response> {
    let route = format!("/{id}.git/info/lfs/objects/batch");
    let objects = json!([{ "oid": file.sha256, "size": file.size }]);
    let request = world.model(id).client().request(Method::POST, &route);
    let request = request.json(&json!({ "operation": "upload", "objects": objects }));
    Ok(request.header("user-agent", "git-lfs/3.3.0").send().await?)
}

#[tokio::test]
async fn git_pushes_a_file_that_its_clone_lacks_and_that_file_is_saved() -> Result<()> {
    let (world, git, file) = start().await?;
    git.push_pointer(ID, &file).await?;
    // It was acknowledged, so it no longer depends on the legacy hub's copy.
    std::fs::write(world.legacy.file(&file.sha256), weights(1))?;
    world.switch_all().await?;
    ensure_file(&world.model(ID), "main", WEIGHTS, &weights(0)).await
}

#[tokio::test]
async fn git_outwaits_a_copy_that_takes_longer_than_a_batch() -> Result<()> {
    let (world, git, file) = start().await?;
    let copy = world.gateway.gates.close("upload-before-fetch")?;
    let (pushed, later) =
        overtake(copy, git.push_pointer(ID, &file), announce(&world, ID, &file)).await?;
    ensure!(later.status() == 429 && later.headers().contains_key("retry-after"), "{later:?}");
    pushed
}

#[tokio::test]
async fn git_is_asked_for_a_file_that_the_hub_has_damaged_or_has_only_elsewhere() -> Result<()> {
    let (world, _, file) = start().await?;
    let is_asked_for = async |id| {
        let answer: Value = announce(&world, id, &file).await?.json().await?;
        anyhow::Ok(answer["objects"][0]["actions"]["upload"].is_object())
    };
    world.direct("ada/other").create(false).await?;
    ensure!(is_asked_for("ada/other").await?);
    std::fs::write(world.legacy.file(&file.sha256), weights(1))?;
    ensure!(is_asked_for(ID).await?);

    let model = world.model(ID);
    model.upload(Protocol::WholeFile, "main", &file, &Content::from(weights(0))).await?;
    let offered = model.batch_download(&file).await?;
    ensure_same(&model.read(Protocol::WholeFile, &offered, 0..u64::MAX).await?, &weights(0))
}
