//! A repository that has had a purge gets a new name while a backup runs, and that is restored.

use std::fs;
use std::process::Stdio;

use anyhow::{Result, ensure};
use lab_cluster::Gates;
use lab_driver::{Protocol, Repository};
use lab_legacy_hub::Quirks;
use lab_scenarios::old_purges::purge_all_as_of_old;
use tessera_chunking::Sha256;
use tessera_metadata::{Metadata, Partition};

use crate::real_hub::{Site, ensure_purged};
use crate::salvage::legacy_id;
use crate::world::{WEIGHTS, ensure_file, first_large_file, weights};

/// A backup copies one partition before all others.
fn is_copied_first(key: &[u8]) -> bool {
    Metadata::in_memory(16).partition_of(key) == Partition(0)
}

/// Purges a file, and renames its repository. Either the index of the purge or the new name lies in
/// the partition that is copied first, and that name is first used just afterwards. If `earlier` other
/// files have been purged too, it is first used just before, and has inherited only some of those.
async fn restored(is_the_index_first: bool, earlier: usize) -> Result<(Site, Repository)> {
    let (mut site, _) = Site::start(Quirks::real_hub()).await?;
    let mut names = (0..).map(|number| format!("ada/model{number}"));
    let (old, git) = loop {
        let old = site.ada.model(&names.next().expect("they never end"));
        let git = site.hub.create(old.id())?;
        git.commit("main").make()?;
        let id = legacy_id(&old.at(&site.hub.url)).await?;
        if is_copied_first(&Sha256::of(id.as_bytes()).0) == is_the_index_first {
            break (old, git);
        }
    };
    git.commit("main").large(WEIGHTS, &weights(0)).make()?;
    let mut files = Vec::from_iter((0..earlier).map(|number| format!("{number:064x}")));
    files.push(first_large_file(&old).await?);
    purge_all_as_of_old(&site.node, &old, &files).await?;
    let is_wanted =
        |name: &String| is_copied_first(format!("models/{name}").as_bytes()) != is_the_index_first;
    let new = site.ada.model(&names.find(is_wanted).expect("they never end"));
    site.hub.rename(old.id(), new.id())?;

    let (folder, data) = (tempfile::tempdir()?, site.node.data());
    let (file, gates) = (folder.path().join("backup"), Gates::new(folder.path().join("gates"))?);
    let words = [&*file.to_string_lossy(), "--data", &*data.to_string_lossy()].map(str::to_owned);
    let backup = |verb| ["backup", verb, &words[0], &words[1], &words[2]];
    let mut create = site.node.operator.command(&backup("create"))?;
    create.env("TESSERA_GATES", gates.folder());
    let gate = gates.close("backup-after-pass")?;
    let between = site.node.gates.close("heir-between-batches")?;
    let first_use = async {
        if earlier == 0 {
            gate.reached().await?;
        }
        ensure_purged(&new).await
    };
    let begin = async {
        if earlier > 0 {
            between.reached().await?;
        }
        let running = create.stdout(Stdio::null()).kill_on_drop(true).spawn()?;
        gate.reached().await?;
        between.open();
        Ok(running)
    };
    let ((), running) = tokio::try_join!(first_use, begin)?;
    gate.open();
    let created = running.wait_with_output().await?;
    ensure!(created.status.success(), "{created:?}");

    site.node.process.kill();
    for entry in fs::read_dir(&data)? {
        let path = entry?.path();
        if path.file_stem().is_some_and(|stem| stem == "metadata") {
            fs::remove_file(path)?;
        }
    }
    site.node.operator.run(&backup("restore")).await?;
    site.node.process.restart().await?;
    Ok((site, new))
}

#[tokio::test]
async fn a_purge_stands_although_the_backup_has_missed_the_new_name() -> Result<()> {
    let (mut site, new) = restored(false, 0).await?;
    site.before_and_after(async |_| ensure_purged(&new).await).await
}

#[tokio::test]
async fn a_purge_stands_although_the_backup_has_only_some_of_the_new_names_tombstones() -> Result<()>
{
    let (mut site, new) = restored(false, 100).await?;
    site.before_and_after(async |_| ensure_purged(&new).await).await
}

#[tokio::test]
async fn an_upload_ends_a_purge_under_a_name_that_came_during_the_backup() -> Result<()> {
    let (site, new) = restored(true, 0).await?;
    ensure_purged(&new).await?;
    new.push(Protocol::WholeFile, "main", "again", weights(0)).await?;
    site.hub.rename(new.id(), "ada/third")?;
    ensure_file(&site.ada.model("ada/third"), "main", "again", &weights(0)).await
}
