//! Tickets and passes are good for one thing, and end with the right that they were given for.

use anyhow::Result;
use lab_cluster::Node;
use lab_driver::{Client, Protocol, Repository, XetSession};
use lab_scenarios::files::{MIB, ensure_same, noise};
use reqwest::Method;
use serde_json::json;
use tessera_chunking::Hash;

use super::Heist;
use crate::{Scene, assert_refused, file};

async fn set_private(client: &Client, repository: &Repository, private: bool) -> Result<()> {
    let request = client.request(Method::PUT, &repository.api("settings"));
    request.json(&json!({ "private": private })).send().await?.error_for_status()?;
    Ok(())
}

#[tokio::test]
async fn whatever_was_issued_to_a_token_dies_with_it() -> Result<()> {
    let Heist { scene, shard, .. } = Heist::start().await?;
    let (_, content, pointer) = file(2, MIB).await;
    let actions = scene.model.batch_upload(&pointer).await?.unwrap();
    let mut upload = scene.model.xet_upload("main").await?;
    upload.add(&pointer, &content).await?;
    let reading = XetSession::open(&scene.ada, &scene.model.api("xet-read-token/main")).await?;

    let whoami = scene.ada.get("/api/whoami-v2").await?;
    let id = whoami["auth"]["accessToken"]["displayName"].as_str().unwrap();
    assert_refused(scene.ada.token(id).get("/api/whoami-v2").await, 401, "");
    scene.node.operator.run(&["token", "revoke", id]).await?;

    // Clients take the code `RepoNotFound` to mean that there is nothing left to delete.
    for refusal in [scene.model.refs().await.map(drop), scene.model.delete().await] {
        assert_eq!(refusal.as_ref().unwrap_err().code(), None);
        assert_refused(refusal, 401, "Invalid credentials");
    }
    assert_refused(scene.ada.put(&actions, &pointer, &content).await, 403, "has ended");
    assert_refused(upload.finish().await, 403, "has ended");
    assert_refused(
        reading.reconstruction(&shard.files[0].hash.to_string(), &(0..1)).await,
        403,
        "has ended",
    );
    Ok(())
}

#[tokio::test]
async fn a_pass_ends_when_its_holder_leaves_or_the_repository_is_hidden() -> Result<()> {
    let Heist { scene, mallory, shard, .. } = Heist::start().await?;
    set_private(&scene.ada, &scene.model, false).await?;
    let pass = XetSession::open(&mallory, &scene.model.api("xet-read-token/main")).await?;
    let hash = shard.files[0].hash.to_string();
    pass.reconstruction(&hash, &(0..1)).await?;
    set_private(&scene.ada, &scene.model, true).await?;
    assert_refused(pass.reconstruction(&hash, &(0..1)).await, 403, "");

    scene.node.operator.run(&["org", "add", "lab", "mallory"]).await?;
    let shared = mallory.model("lab/shared");
    shared.create(true).await?;
    let pass = shared.xet_upload("main").await?.session;
    scene.node.operator.run(&["org", "remove", "lab", "mallory"]).await?;
    assert_refused(pass.query(&Hash([0; 32])).await, 403, "");
    assert_refused(shared.refs().await, 404, "RepoNotFound");
    Ok(())
}

#[tokio::test]
async fn no_node_serves_a_signed_url_once_its_purge_is_acknowledged() -> Result<()> {
    let Heist { scene, pointer, .. } = Heist::start().await?;
    let other = Node::options().beside(&scene.node).start().await?;
    let url = scene.model.at(&other.url).resolve("main", "secret").await?.url;
    let (stranger, path) = (Client::new(&other.url), url.replace(&other.url, ""));
    assert_eq!(Scene::status(stranger.request(Method::GET, &path)).await?, 200);
    scene.model.purge(&pointer.sha256).await?;
    assert_eq!(Scene::status(stranger.request(Method::GET, &path)).await?, 404);
    Ok(())
}

#[tokio::test]
async fn a_signed_value_is_good_only_for_what_it_was_signed_for() -> Result<()> {
    let Heist { scene, mallory, den, pointer, .. } = Heist::start().await?;
    let last_part = |url: &str| url.rsplit('/').next().unwrap().to_owned();
    // This one names the secret's hash, and she may have it for the asking.
    let to_upload = last_part(den.batch_upload(&pointer).await?.unwrap().upload_url());
    den.push(Protocol::WholeFile, "main", "own", noise(3, 10)).await?;
    let to_download = last_part(&den.resolve("main", "own").await?.url);
    let pass = mallory.get(&den.api("xet-write-token/main")).await?;
    let (cas, pass) = (pass["casUrl"].as_str().unwrap(), pass["accessToken"].as_str().unwrap());

    let get = async |path: String| Scene::status(mallory.request(Method::GET, &path)).await;
    assert_eq!(get(format!("/content/{to_download}")).await?, 200);
    let mut altered = to_download.clone().into_bytes();
    altered[40] = if altered[40] == b'A' { b'B' } else { b'A' };
    for forged in [&to_upload, pass, str::from_utf8(&altered)?] {
        assert_eq!(get(format!("/content/{forged}")).await?, 403);
        assert_eq!(get(format!("/content/{forged}/0/0-1")).await?, 403);
    }
    assert_eq!(
        Scene::status(mallory.request(Method::PUT, &format!("/upload/{to_download}"))).await?,
        403
    );
    assert_refused(mallory.token(pass).get("/api/whoami-v2").await, 401, "");
    assert_eq!(get(format!("{cas}/v1/reconstructions/{}", pointer.sha256)).await?, 401);
    let admin = mallory.at(&scene.node.operator.admin_url);
    assert_eq!(Scene::status(admin.request(Method::GET, "/api/tokens")).await?, 401);

    let log = scene.node.process.log();
    assert!([&to_upload, &to_download, pass].iter().all(|signed| !log.contains(signed)));
    Ok(())
}

#[tokio::test]
async fn urls_do_not_outlive_their_incarnation() -> Result<()> {
    let Heist { scene, secret, .. } = Heist::start().await?;
    let old = scene.model.resolve("main", "secret").await?;
    ensure_same(&scene.model.read(Protocol::WholeFile, &old, 0..u64::MAX).await?, &secret)?;
    let (_, content, pointer) = file(2, MIB).await;
    let actions = scene.model.batch_upload(&pointer).await?.unwrap();

    scene.model.delete().await?;
    scene.model.create(true).await?;
    scene.model.push(Protocol::WholeFile, "main", "secret", secret).await?;
    assert_refused(scene.model.read(Protocol::WholeFile, &old, 0..1).await, 404, "");
    assert_refused(scene.ada.put(&actions, &pointer, &content).await, 403, "");
    Ok(())
}
