//! Buckets through crashes, restores and upgrades.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use lab_cluster::{LegacyHub, Node};
use lab_driver::Client;

use crate::{Site, create_key};

fn lose_metadata(data: &str) -> Result<()> {
    for entry in std::fs::read_dir(data)? {
        let entry = entry?;
        if entry.file_name().to_string_lossy().starts_with("metadata") {
            std::fs::remove_file(entry.path())?;
        }
    }
    Ok(())
}

async fn backup(site: &Site, verb: &str) -> Result<()> {
    let [file, data] =
        [site.home.path().join("b"), site.node.data()].map(|it| it.display().to_string());
    site.node.operator.run(&["backup", verb, &file, "--data", &data]).await.map(drop)
}

async fn restore(site: &mut Site) -> Result<()> {
    site.node.process.kill();
    lose_metadata(&site.node.data().to_string_lossy())?;
    backup(site, "restore").await?;
    site.node.process.restart().await
}

#[tokio::test]
async fn a_commit_id_that_a_restore_has_forgotten_stays_unknown() -> Result<()> {
    let mut site = Site::start().await?;
    site.call("commits", "write_a_version").await?;
    backup(&site, "create").await?;
    for _ in 0..3 {
        site.call("commits", "write_a_version").await?;
        restore(&mut site).await?;
        site.call("commits", "find_the_first_version_alone").await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_restore_brings_back_no_url_of_a_collected_key() -> Result<()> {
    let mut site = Site::start().await?;
    site.call("commits", "overwrite_a_key_whose_url_is_out").await?;
    backup(&site, "create").await?;
    site.call("site_under_test", "collect").await?;
    restore(&mut site).await?;
    site.call("commits", "find_that_url_ended").await
}

#[tokio::test]
async fn a_restore_brings_back_no_part_that_has_been_collected() -> Result<()> {
    let mut site = Site::start().await?;
    site.call("parts", "open_two_uploads").await?;
    backup(&site, "create").await?;
    site.call("parts", "abort_one_and_collect").await?;
    restore(&mut site).await?;
    site.call("parts", "find_only_the_whole_part_listed").await?;
    let (operator, data) = (&site.node.operator, site.node.data().display().to_string());
    operator.run(&["backup", "release", "--data", &data]).await?;
    operator.run(&["gc", "run", "--grace", "0s"]).await?;
    operator.run(&["check", "--read-data"]).await.map(drop)
}

#[tokio::test]
async fn keys_survive_a_crash_and_a_restore_names_the_absent_ones_and_keeps_limits() -> Result<()> {
    let folder = Arc::new(tempfile::tempdir()?);
    let mut site = Site::with(Node::options().data(folder.clone())).await?;
    site.call("steps", "write_three_keys").await?;
    site.node.process.kill();
    site.node.process.restart().await?;
    site.call("steps", "find_three_keys").await?;

    let (operator, backup) = (site.node.operator.clone(), site.home.path().join("backup"));
    let (backup, data) = (&*backup.to_string_lossy(), &*folder.path().to_string_lossy());
    let limited = create_key(&site.node).await?;
    operator.run(&["backup", "create", backup, "--data", data]).await?;
    operator.run(&["key", "limit", &limited[0], "--read-only"]).await?;
    site.call("steps", "give_two_of_them_up").await?;
    site.node.process.kill();
    lose_metadata(data)?;
    let restored = operator.json(&["backup", "restore", backup, "--data", data]).await?;
    let absent = restored["absent_keys"].as_array().context("no list")?.iter();
    assert_eq!(Vec::from_iter(absent.map(|it| &it["key"])), ["deleted", "overwritten"]);
    site.node.process.restart().await?;
    site.call("steps", "find_the_third_alone").await?;
    site.key = limited;
    let refusal = site.call("steps", "write_three_keys").await.unwrap_err().to_string();
    ensure!(refusal.contains("(AccessDenied)"), "{refusal}");
    Ok(())
}

#[tokio::test]
async fn tiny_objects_use_up_the_allowance_for_history() -> Result<()> {
    let site = Site::with(Node::options().args(&["--history-allowance=40kB"])).await?;
    site.call("users", "tiny_objects_use_up_the_allowance_for_history").await
}

#[tokio::test]
async fn a_block_holds_for_keys_and_for_presigned_urls() -> Result<()> {
    Site::with(Node::options()).await?.call("steps", "block_a_file").await
}

#[tokio::test]
async fn a_read_that_is_overtaken_gets_the_new_object_during_a_migration_too() -> Result<()> {
    let legacy = LegacyHub::start_with(&["--user=ada:hf_ada"]).await?;
    let site = Site::with(Node::options().legacy(&legacy.url)).await?;
    site.call("races", "a_read_or_a_copy_that_is_overtaken_gets_the_new_object").await
}

#[tokio::test]
async fn a_bucket_hides_no_repository_of_the_legacy_hub() -> Result<()> {
    let legacy = LegacyHub::start_with(&["--user=ada:hf_ada"]).await?;
    let site = Site::with(Node::options().legacy(&legacy.url)).await?;
    Client::new(&legacy.url).token("hf_ada").model("ada/weights.s3").create(false).await?;
    let refusal = site.call("steps", "make_the_bucket").await.unwrap_err().to_string();
    ensure!(refusal.contains("(BucketAlreadyExists)"), "{refusal}");
    site.run(lab_tools::s3::boto3()?.command("aws"), &["s3", "mb", "s3://other"]).await.map(drop)
}
