//! Rehearses a restore.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;
use lab_cluster::{Cluster, Node, Options, Shape};
use lab_driver::{Client, Protocol, Repository};
use lab_scenarios::ensure_file;
use lab_scenarios::files::{MIB, noise};

use crate::{BOTH_ENGINES, join};

const COLLECT: &[&str] = &["gc", "run", "--grace", "0s"];

async fn new_model(node: &Node) -> Result<Repository> {
    let model =
        Client::new(&node.url).token(&node.operator.create_token("ada").await?).model("ada/engine");
    model.create(true).await?;
    Ok(model)
}

fn objects_of(node: &Node) -> Result<BTreeSet<(PathBuf, u64)>> {
    Ok(node.objects()?.into_iter().collect())
}

fn lose_metadata(data: &Path) -> Result<()> {
    for entry in fs::read_dir(data)? {
        let path = entry?.path();
        if path.file_stem().is_some_and(|stem| stem == "metadata") {
            fs::remove_file(path)?;
        }
    }
    Ok(())
}

#[tokio::test]
async fn a_restore_finds_packs_that_moved_and_keeps_what_it_never_knew() -> Result<()> {
    let mut node = Node::start().await?;
    let (model, operator, data) = (new_model(&node).await?, node.operator.clone(), node.data());
    let file = data.join("monday.backup");
    let backup = async |verb: &[&str]| {
        operator.run(&[&["backup"], verb, &["--data", &data.to_string_lossy()]].concat()).await
    };

    // The second file keeps a quarter of the first one's pack alive.
    let first = noise(1, 16 * MIB);
    let second = [&first[..4 * MIB], &noise(2, MIB)].concat();
    let purged = model.push(Protocol::WholeFile, "main", "first.bin", first).await?.pointer;
    model.push(Protocol::WholeFile, "main", "second.bin", second.clone()).await?;
    model.purge(&purged.sha256).await?;
    backup(&["create", &file.to_string_lossy()]).await?;

    let at_backup = objects_of(&node)?;
    operator.run(COLLECT).await?;
    let compacted = objects_of(&node)?;
    assert!(!compacted.is_subset(&at_backup), "the pack should have moved");
    model.push(Protocol::Xet, "main", "later.bin", noise(3, MIB)).await?;
    let at_disaster = objects_of(&node)?;

    // With an empty metadata store, a node would take every object for a stray.
    node.process.kill();
    lose_metadata(&data)?;
    let refusal = node.process.restart().await.unwrap_err().to_string();
    assert!(refusal.contains("belongs to another metadata store"), "{refusal}");
    lose_metadata(&data)?;

    backup(&["restore", &file.to_string_lossy()]).await?;
    node.process.restart().await?;
    ensure_file(&model, "main", "second.bin", &second).await?;
    assert!(model.resolve("main", "later.bin").await.is_err());
    operator.run(&["check", "--read-data"]).await?;
    assert!(operator.run(COLLECT).await.is_err());
    assert_eq!(objects_of(&node)?, at_disaster);

    backup(&["release"]).await?;
    operator.run(COLLECT).await?;
    assert_eq!(objects_of(&node)?, compacted);
    ensure_file(&model, "main", "second.bin", &second).await
}

#[tokio::test]
async fn a_backup_under_load_is_restored_into_more_groups_with_buckets_on_the_cluster() -> Result<()>
{
    let (old, new) = tokio::try_join!(
        Cluster::temporary(BOTH_ENGINES, Options::default()),
        Cluster::temporary(
            Shape { etcd_groups: 2, cells: 0, ..BOTH_ENGINES },
            Options { bucketed: true, ..Options::default() }
        ),
    )?;
    let old_node = join(&old, 1, &[]).await?;
    let model = new_model(&old_node).await?;
    let push = async |seed: u64| {
        model
            .push(
                Protocol::BOTH[seed as usize % 2],
                "main",
                &format!("{seed}.bin"),
                noise(seed, MIB),
            )
            .await
    };
    let [old_config, new_config, file] =
        ["1-cells.toml", "new.toml", "backup"].map(|name| old.data(name).display().to_string());
    fs::write(&new_config, new.node_configuration(vec![old.s3_config(0)])?)?;

    futures::future::try_join_all((0..10).map(push)).await?;
    let create = ["backup", "create", &file, "--config", &old_config];
    tokio::select! {
        created = old_node.operator.run(&create) => drop(created?),
        failed = async { for seed in 10.. { push(seed).await?; } anyhow::Ok(()) } => failed?,
    }
    old_node.operator.run(&["backup", "restore", &file, "--config", &new_config]).await?;
    assert!(old_node.operator.run(COLLECT).await.is_err(), "the old store can still collect");

    let new_node = Node::options().args(&["--config", &new_config]).start().await?;
    new_node.operator.run(&["check", "--read-data"]).await?;
    let model = model.at(&new_node.url);
    let files = model.tree("main").await?.iter().filter(|entry| entry["size"] == MIB).count();
    assert!(files >= 10);
    for seed in 0..files as u64 {
        ensure_file(&model, "main", &format!("{seed}.bin"), &noise(seed, MIB)).await?;
    }
    Ok(())
}
