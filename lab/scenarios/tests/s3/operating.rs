//! Buckets through crashes, restores and upgrades.

use std::sync::Arc;

use anyhow::{Result, ensure};
use lab_cluster::{LegacyHub, Node};
use lab_driver::Client;

use crate::Site;

#[tokio::test]
async fn keys_survive_a_crash_and_a_restore_tells_deleted_files_from_lost_ones() -> Result<()> {
    let folder = Arc::new(tempfile::tempdir()?);
    let mut site = Site::with(Node::options().data(folder.clone())).await?;
    site.call("steps", "write_three_keys").await?;
    site.node.process.kill();
    site.node.process.restart().await?;
    site.call("steps", "find_three_keys").await?;

    let (operator, backup) = (site.node.operator.clone(), site.home.path().join("backup"));
    let (backup, data) = (&*backup.to_string_lossy(), &*folder.path().to_string_lossy());
    operator.run(&["backup", "create", backup, "--data", data]).await?;
    site.call("steps", "give_two_of_them_up").await?;
    site.node.process.kill();
    for entry in std::fs::read_dir(data)? {
        let entry = entry?;
        if entry.file_name().to_string_lossy().starts_with("metadata") {
            std::fs::remove_file(entry.path())?;
        }
    }
    operator.run(&["backup", "restore", backup, "--data", data]).await?;
    site.node.process.restart().await?;
    site.call("steps", "find_the_third_alone").await
}

#[tokio::test]
async fn no_bucket_is_made_while_an_older_release_may_run() -> Result<()> {
    let site = Site::with(Node::options().plant("FORMAT_LEVEL_STAYS")).await?;
    let refusal = site.call("steps", "make_the_bucket").await.unwrap_err().to_string();
    ensure!(refusal.contains("(ServiceUnavailable) when calling the CreateBucket"), "{refusal}");
    Ok(())
}

#[tokio::test]
async fn a_block_holds_for_keys_and_for_presigned_urls() -> Result<()> {
    Site::with(Node::options()).await?.call("steps", "block_a_file").await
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
