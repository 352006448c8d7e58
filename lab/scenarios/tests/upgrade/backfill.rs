//! The records that version 0.1 did not keep are written once, before a node serves.

use anyhow::{Result, ensure};
use futures::TryStreamExt;
use lab_cluster::ADMIN_TOKEN;
use lab_driver::{Client, Protocol};
use lab_scenarios::fixture::{self, Fixture};
use lab_scenarios::{GitClone, ensure_file, eventually};
use serde::{Deserialize, Serialize};
use serde_json::json;
use tessera_metadata::{Key, Record};

use crate::embedded::metadata_of;

#[derive(Serialize, Deserialize)]
struct KeptName;

impl Record for KeptName {
    const TABLE: &'static str = "kept-name";
}

#[tokio::test]
async fn a_purge_of_version_0_1_follows_any_rename_once_a_node_has_started() -> Result<()> {
    let fixture = Fixture::unpack(fixture::FIRST, &[]).await?;
    let hub = Client::new(&fixture.legacy.url).token("hf_ada");
    let rename = async |from, to| {
        hub.post("/api/repos/move", &json!({ "fromRepo": from, "toRepo": to })).await
    };
    let bytes = hub.model("ada/waiting").pull(Protocol::WholeFile, "main", "purged.bin").await?;
    let node = fixture.node().start().await?;

    rename("ada/waiting", "ada/second").await?;
    let second = hub.at(&node.url).model("ada/second");
    for protocol in Protocol::BOTH {
        let pulled = second.pull(protocol, "main", "purged.bin").await;
        ensure!(pulled.is_err_and(|error| error.status() == Some(404)), "it has come back");
    }
    ensure!(second.tree("main").await?.iter().all(|entry| entry["path"] != "purged.bin"));

    second.push(Protocol::WholeFile, "main", "again.bin", bytes.clone()).await?;
    rename("ada/second", "ada/third").await?;
    ensure_file(&hub.at(&node.url).model("ada/third"), "main", "again.bin", &bytes).await
}

#[tokio::test]
async fn it_is_done_before_the_first_node_is_ready_and_never_again() -> Result<()> {
    let fixture = Fixture::unpack(fixture::FIRST, &[]).await?;
    let mut node = fixture.node().start().await?;
    let metadata = metadata_of(&node)?;
    let key = Key::<KeptName>::new(metadata.partition_of(b"acme")).with("acme");
    ensure!(metadata.get(&key).await?.is_some(), "the name is not kept");

    metadata.delete(&key).await?;
    node.process.restart().await?;
    fixture.ensure_whole(&node.url).await?;
    ensure!(metadata.get(&key).await?.is_none(), "it was done again");
    Ok(())
}

#[tokio::test]
async fn a_node_serves_while_the_hub_is_down_and_does_it_afterwards() -> Result<()> {
    let mut fixture = Fixture::unpack(fixture::FIRST, &[]).await?;
    fixture.legacy.process.kill();
    let node = fixture.node().start().await?;
    let switched = Client::new(&node.url).token(ADMIN_TOKEN).model("ada/switched");
    ensure_file(&switched, "main", "README.md", b"README.md of ada/switched").await?;

    fixture.legacy.process.restart().await?;
    let metadata = metadata_of(&node)?;
    let key = Key::<KeptName>::new(metadata.partition_of(b"acme")).with("acme");
    eventually("the name is kept", async || Ok(metadata.get(&key).await?.is_some())).await
}

#[derive(Serialize, Deserialize)]
struct GitObject;

impl Record for GitObject {
    const TABLE: &'static str = "git-object";
}

#[tokio::test]
async fn workers_fetch_the_git_objects_of_what_an_earlier_release_has_switched_or_parked()
-> Result<()> {
    let fixture = Fixture::unpack(fixture::SIXTH, &[]).await?;
    let node = fixture.node().start().await?;
    let (metadata, hub) = (metadata_of(&node)?, Client::new(&fixture.legacy.url).token("hf_ada"));
    for id in ["ada/switched", "ada/parked"] {
        let info = hub.model(id).info("main").await?;
        let head: tessera_catalog::GitId = info["sha"].as_str().unwrap_or_default().parse()?;
        eventually("its head has its object", async || {
            let objects: Vec<_> = metadata.scan_table::<GitObject>().try_collect().await?;
            Ok(objects.iter().any(|(key, _)| key.suffix().ends_with(&head.0)))
        })
        .await?;
    }
    Ok(())
}

#[tokio::test]
async fn git_clones_and_pushes_to_what_an_earlier_release_has_committed() -> Result<()> {
    let fixture = Fixture::unpack(fixture::SIXTH, &[]).await?;
    let node = fixture.node().start().await?;
    let theirs = Client::new(&fixture.legacy.url).token("hf_ada").model("ada/switched");
    let at_switch = theirs.info("main").await?["sha"].as_str().unwrap_or_default().to_owned();
    for id in ["ada/switched", "cat/native"] {
        // Each has a purged large file.
        let clone = || GitClone::new(&node, id, ADMIN_TOKEN, "--no-checkout");
        eventually("it can be cloned", async || Ok(clone().await.is_ok())).await?;
        let (clone, model) = (clone().await?, Client::new(&node.url).token(ADMIN_TOKEN).model(id));
        if id == "ada/switched" {
            clone.run(&format!("git merge-base --is-ancestor {at_switch} HEAD~")).await?;
        }
        let commit = "git read-tree HEAD; echo new > new; git add new; git commit -qm New";
        let pushed = clone
            .run(&format!("git fsck --strict; {commit}; git push -q; git rev-parse HEAD"))
            .await?;
        let log = model.commits("main").await?;
        ensure!(
            log[0]["id"] == pushed
                && log.len().to_string() == clone.run("git rev-list --count HEAD").await?
        );
    }
    fixture.ensure_whole(&node.url).await?;
    node.operator.run(&["check"]).await.map(drop)
}
