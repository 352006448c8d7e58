//! Once a purge or a deletion is acknowledged, the file's old URLs have ended on every gateway.

use anyhow::Result;
use lab_cluster::Node;
use lab_driver::{Client, Edit, Protocol, Repository, Resolved};
use lab_scenarios::files::{MIB, noise};
use lab_scenarios::{eventually, overtake};
use reqwest::Method;

use crate::{Scene, assert_refused};

/// A second gateway, which has just served a file and so remembers its root.
async fn served_elsewhere(scene: &Scene, other: &Node) -> Result<(Repository, Resolved)> {
    scene.model.push(Protocol::WholeFile, "main", "secret", noise(1, MIB)).await?;
    let there = scene.model.at(&other.url);
    let file = there.resolve("main", "secret").await?;
    there.read(Protocol::WholeFile, &file, 0..1).await?;
    Ok((there, file))
}

#[tokio::test]
async fn a_url_ends_with_its_repository_on_every_gateway() -> Result<()> {
    let scene = Scene::start().await?;
    let other = Node::options().beside(&scene.node).start().await?;
    let (there, file) = served_elsewhere(&scene, &other).await?;
    scene.model.delete().await?;
    assert_refused(there.read(Protocol::WholeFile, &file, 0..1).await, 404, "");
    Ok(())
}

#[tokio::test]
async fn a_gateway_whose_metadata_is_slow_does_not_serve_a_purged_file() -> Result<()> {
    let scene = Scene::start().await?;
    let other = Node::options().beside(&scene.node).start().await?;
    let (there, file) = served_elsewhere(&scene, &other).await?;
    scene.model.purge(&file.etag).await?;
    let gate = other.gates.close("download-before-recheck")?;
    let slow_metadata = async {
        gate.reached().await?;
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        gate.open();
        anyhow::Ok(())
    };
    let (read, slowed) = tokio::join!(there.read(Protocol::WholeFile, &file, 0..1), slow_metadata);
    assert_refused(read, 404, "");
    slowed
}

#[tokio::test]
async fn of_two_nodes_with_one_name_the_later_is_not_ready_and_serves_no_purged_file() -> Result<()>
{
    let named = Node::options().args(&["--name=hub"]);
    let mut scene = Scene::on(named.clone().start().await?).await?;
    let twin = named.beside(&scene.node).start().await?;
    let (there, file) = served_elsewhere(&scene, &twin).await?;
    scene.model.purge(&file.etag).await?;
    assert_refused(there.read(Protocol::WholeFile, &file, 0..1).await, 404, "");

    let readiness =
        |node: &Node| Scene::status(Client::new(&node.url).request(Method::GET, "/health/ready"));
    eventually("the twin is not ready", async || Ok(readiness(&twin).await? == 503)).await?;
    assert_eq!(readiness(&scene.node).await?, 200);
    scene.node.process.kill();
    eventually("the twin has the name", async || Ok(readiness(&twin).await? == 200)).await
}

#[tokio::test]
async fn a_listing_does_not_make_a_gateway_trust_a_root_from_before_a_purge() -> Result<()> {
    let scene = Scene::start().await?;
    let other = Node::options().beside(&scene.node).start().await?;
    let (there, file) = served_elsewhere(&scene, &other).await?;
    scene.model.purge(&file.etag).await?;
    scene.model.commit("main", &[Edit::Inline("again", &noise(1, MIB))]).await?;
    there.tree("main").await?;
    let hash = async |model: &Repository| {
        anyhow::Ok(model.resolve("main", "secret").await?.xet.map(|it| it.0))
    };
    assert_eq!(hash(&there).await?, hash(&scene.model).await?);
    Ok(())
}

/// Only `main` has a guide, so on another branch the root is read after the ref.
#[tokio::test]
async fn a_file_that_is_replaced_and_purged_during_a_read_of_its_branch_is_found() -> Result<()> {
    let scene = Scene::start().await?;
    scene.model.create_branch("next", "main").await?;
    replace_and_purge_during_a_read(&scene, "next", "download-before-recheck").await
}

#[tokio::test]
async fn a_file_that_is_replaced_and_purged_after_its_guide_was_read_is_found() -> Result<()> {
    replace_and_purge_during_a_read(&Scene::start().await?, "main", "resolve-after-guide").await
}

/// The read is by a gateway that has not met the repository, and is held at `gate`.
async fn replace_and_purge_during_a_read(scene: &Scene, branch: &str, gate: &str) -> Result<()> {
    let push = |seed| scene.model.push(Protocol::WholeFile, branch, "weights", noise(seed, MIB));
    let old = push(1).await?.pointer;
    let other = Node::options().beside(&scene.node).start().await?;
    let (there, located) = (scene.model.at(&other.url), other.gates.close(gate)?);
    let replace = async {
        let new = push(2).await?;
        scene.model.purge(&old.sha256).await?;
        Ok(new.pointer)
    };
    let (found, new) = overtake(located, there.resolve(branch, "weights"), replace).await?;
    assert_eq!(found?.etag, new.sha256);
    Ok(())
}

#[tokio::test]
async fn of_deletions_that_overlap_only_one_is_acknowledged() -> Result<()> {
    let scene = Scene::start().await?;
    for _ in 0..10 {
        let outcomes = futures::future::join_all((0..4).map(|_| scene.model.delete())).await;
        let refusals =
            Vec::from_iter(outcomes.into_iter().filter_map(|it| Some(it.err()?.status())));
        assert_eq!(refusals, [Some(404); 3]);
        scene.model.create(true).await?;
    }
    Ok(())
}
