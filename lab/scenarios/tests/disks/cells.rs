//! The cell on own disks as its users and operators meet it, alone and beside S3.

use anyhow::{Context, Result, ensure};
use lab_cluster::{ADMIN_TOKEN, DiskServers, LEGACY_TOKEN, LegacyHub, Node};
use lab_driver::{Client, Protocol, Repository};
use lab_s3::{Config, Fault, S3};
use lab_scenarios::files::{MIB, noise};
use lab_scenarios::{ensure_file, eventually};

pub(super) const COLLECT: &[&str] = &["gc", "run", "--grace", "0s"];
pub(super) const CHECK: &[&str] = &["check", "--read-data"];
pub(super) const NO_CACHE: &[&str] = &["--cache-memory", "0"];

pub(super) fn model_at(node: &Node) -> Repository {
    Client::new(&node.url).token(ADMIN_TOKEN).model("ada/engine")
}

/// Returns the file's SHA-256.
pub(super) async fn push(model: &Repository, seed: u64) -> Result<String> {
    let (protocol, path) = (Protocol::BOTH[seed as usize % 2], format!("{seed}.bin"));
    Ok(model.push(protocol, "main", &path, noise(seed, MIB)).await?.pointer.sha256)
}

pub(super) async fn ensure_files(model: &Repository, seeds: std::ops::Range<u64>) -> Result<()> {
    for seed in seeds {
        ensure_file(model, "main", &format!("{seed}.bin"), &noise(seed, MIB)).await?;
    }
    Ok(())
}

async fn add_cell(node: &Node, section: &str) -> Result<()> {
    let file = Config::new(section, &[])?;
    node.operator.run(&["cell", "add", file.arguments()[1]]).await.map(drop)
}

#[tokio::test]
async fn files_are_pushed_and_pulled_with_any_one_server_dead_or_frozen() -> Result<()> {
    let mut disks = DiskServers::start(4).await?;
    let node = disks.node().args(NO_CACHE).start().await?;
    let model = model_at(&node);
    model.create(false).await?;
    for (number, seed) in (0..4).zip((0..).step_by(2)) {
        let (server, freezes) = (&mut disks.servers[number], number % 2 == 1);
        if freezes {
            server.pause()?
        } else {
            server.kill()
        }
        push(&model, seed).await?;
        push(&model, seed + 1).await?;
        ensure_files(&model, 0..seed + 2).await?;
        if freezes { server.resume()? } else { server.restart().await? }
    }
    node.operator.run(CHECK).await.map(drop)
}

#[tokio::test]
async fn a_collection_frees_every_copy_of_a_deleted_repository_and_no_other() -> Result<()> {
    let disks = DiskServers::start(4).await?;
    let node = disks.node().args(NO_CACHE).start().await?;
    let (kept, doomed) =
        (model_at(&node), Client::new(&node.url).token(ADMIN_TOKEN).model("ada/old"));
    kept.create(false).await?;
    push(&kept, 0).await?;
    let files = disks.pack_files()?;
    doomed.create(false).await?;
    push(&doomed, 2).await?;
    ensure!(disks.pack_files()? > files && files >= 3);
    doomed.delete().await?;
    node.operator.run(COLLECT).await?;
    node.operator.run(COLLECT).await?;
    assert_eq!(disks.pack_files()?, files);
    ensure_files(&kept, 0..1).await?;
    node.operator.run(CHECK).await.map(drop)
}

#[tokio::test]
async fn a_full_cluster_refuses_pushes_serves_pulls_and_frees_space() -> Result<()> {
    let mut disks = DiskServers::start(4).await?;
    disks.make_small(48 * MIB).await?;
    let mut node = disks.node().args(NO_CACHE).start().await?;
    let (kept, doomed) =
        (model_at(&node), Client::new(&node.url).token(ADMIN_TOKEN).model("ada/old"));
    kept.create(false).await?;
    doomed.create(false).await?;
    push(&kept, 0).await?;
    let mut seeds = 100..400;
    for bytes in [4 * MIB, MIB / 4, MIB / 32] {
        let refusal = loop {
            let file = noise(seeds.next().context("the disks never fill")?, bytes);
            if let Err(refusal) =
                doomed.push(Protocol::WholeFile, "main", "ballast.bin", file).await
            {
                break format!("{refusal:#}");
            }
        };
        ensure!(refusal.contains("507") && refusal.contains("is full"), "{refusal}");
    }
    node.process.restart().await?;
    ensure_files(&kept, 0..1).await?;

    doomed.delete().await?;
    node.operator.run(COLLECT).await?;
    eventually("there is room", async || Ok(push(&kept, 1).await.is_ok())).await?;
    ensure_files(&kept, 0..2).await?;
    node.operator.run(CHECK).await.map(drop)
}

#[tokio::test]
async fn a_store_moves_from_s3_to_disks_and_back_while_it_serves() -> Result<()> {
    let (mut disks, old, new) =
        (DiskServers::start(3).await?, S3::start().await?, S3::start().await?);
    let config = Config::new("", &[&old])?;
    let mut node = disks.node_with_keys().args(&config.arguments()).args(NO_CACHE).start().await?;
    let model = model_at(&node);
    model.create(false).await?;
    push(&model, 0).await?;
    add_cell(&node, "[[cells]]\ndisks = true").await?;
    tokio::try_join!(node.operator.run(&["cell", "copies", "2"]), push(&model, 1))?;
    node.operator.run(&["cell", "copies", "1"]).await?;
    tokio::try_join!(node.operator.run(&["cell", "retire", "0"]), push(&model, 2))?;
    old.misbehave(|_| Some(Fault::Denied));
    ensure_files(&model, 0..3).await?;

    config.rewrite("[[cells]]\nretired = true\n[[cells]]\ndisks = true", &[])?;
    node.process.restart().await?;
    add_cell(&node, &new.section()).await?;
    tokio::try_join!(node.operator.run(&["cell", "retire", "1"]), push(&model, 3))?;
    disks.servers.clear();
    ensure_files(&model, 0..4).await?;
    node.operator.run(CHECK).await.map(drop)
}

#[tokio::test]
async fn disks_and_s3_each_serve_every_file_while_the_other_is_gone() -> Result<()> {
    let (mut disks, bucket) = (DiskServers::start(3).await?, S3::start().await?);
    let config = Config::new("", &[&bucket])?;
    let node = disks.node().args(&config.arguments()).args(NO_CACHE).start().await?;
    let model = model_at(&node);
    model.create(false).await?;
    for seed in 0..4 {
        push(&model, seed).await?;
    }
    node.operator.run(&["cell", "copies", "2"]).await?;
    bucket.misbehave(|_| Some(Fault::Hold));
    ensure_files(&model, 0..4).await?;
    bucket.behave();
    disks.servers.clear();
    push(&model, 4).await?;
    ensure_files(&model, 0..5).await
}

#[tokio::test]
async fn a_hub_is_taken_over_onto_disks() -> Result<()> {
    let (disks, mut legacy) = (DiskServers::start(3).await?, LegacyHub::start().await?);
    let theirs = Client::new(&legacy.url).token(LEGACY_TOKEN).model("ada/engine");
    theirs.create(false).await?;
    push(&theirs, 0).await?;
    let node = disks.node().legacy(&legacy.url).args(NO_CACHE).start().await?;
    let ours = Client::new(&node.url).token(LEGACY_TOKEN).model("ada/engine");
    push(&ours, 2).await?;
    node.operator.migrate().await?;
    legacy.process.kill();
    ensure_files(&ours, 0..1).await?;
    ensure_files(&ours, 2..3).await?;
    ensure!(disks.pack_files()? >= 6);
    Ok(())
}

#[tokio::test]
async fn settings_that_cannot_work_on_disks_are_refused_by_name() -> Result<()> {
    let (disks, [(key, secret), _]) = (DiskServers::start(0).await?, DiskServers::KEYS);
    let on_disks = || Node::options().args(&["--objects", "disks"]);
    let [twice, with_bucket] = ["[[cells]]\ndisks = true", "bucket = 'a'"]
        .map(|more| Config::new(&format!("[[cells]]\ndisks = true\n{more}"), &[]));
    let (twice, with_bucket) = (twice?, with_bucket?);
    for (options, named) in [
        (on_disks(), "TESSERA_DISK_KEY"),
        (on_disks().env(key, secret), "TESSERA_DISK_DELETE_KEY"),
        (disks.node().args(&twice.arguments()), "repeats another"),
        (disks.node().args(&with_bucket.arguments()), "no other setting"),
    ] {
        let refusal = options.start().await.err().context(named)?;
        ensure!(format!("{refusal:#}").contains(named), "{refusal:#}");
    }
    let refusal = add_cell(&Node::start().await?, "[[cells]]\ndisks = true").await.err();
    ensure!(refusal.is_some_and(|it| format!("{it:#}").contains("TESSERA_DISK_KEY")));
    Ok(())
}

#[tokio::test]
async fn disks_are_not_added_while_a_node_lacks_their_key() -> Result<()> {
    let (disks, bucket) = (DiskServers::start(3).await?, S3::start().await?);
    let config = Config::new("", &[&bucket])?;
    let node = disks.node_with_keys().args(&config.arguments()).start().await?;
    let other = Node::options().data(disks.data.clone()).args(&config.arguments());
    let _other = other.args(&["--name", "keyless"]).start().await?;
    let wrong = disks.node_with_keys().env("TESSERA_DISK_KEY", "the key of another store");
    let _wrong = wrong.args(&config.arguments()).args(&["--name", "mistaken"]).start().await?;
    eventually("the nodes know of each other", async || {
        let nodes = node.operator.status().await?["nodes"].to_string();
        Ok(nodes.contains("keyless") && nodes.contains("mistaken"))
    })
    .await?;
    let refusal = add_cell(&node, "[[cells]]\ndisks = true").await.err().context("it was added")?;
    ensure!(
        format!("{refusal:#}").contains("TESSERA_DISK_KEY to keyless, mistaken"),
        "{refusal:#}"
    );
    Ok(())
}

#[tokio::test]
async fn a_disk_server_does_not_join_a_copy_of_the_metadata() -> Result<()> {
    let mut disks = DiskServers::start(3).await?;
    let mut node = disks.node().start().await?;
    let (model, copy) = (model_at(&node), tempfile::TempDir::new()?);
    model.create(false).await?;
    node.process.kill();
    for server in &mut disks.servers {
        server.kill();
    }
    let mut cp = tokio::process::Command::new("cp");
    ensure!(cp.arg("-aT").args([disks.data.path(), copy.path()]).status().await?.success());
    let mut mistaken = disks.launch(0, copy.path())?.start().await?;
    eventually("the server refuses the copy", async || {
        Ok(mistaken.log().contains("this metadata file is a copy"))
    })
    .await?;
    mistaken.kill();

    for server in &mut disks.servers {
        server.restart().await?;
    }
    node.process.restart().await?;
    push(&model, 0).await?;
    ensure_files(&model, 0..1).await
}
