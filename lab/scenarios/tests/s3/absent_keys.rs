//! Keys whose files were collected between a backup and its restore.

use anyhow::Result;
use lab_cluster::{Minio, Node};
use serde_json::{Value, json};

use crate::Site;

/// Restores a backup from just before a step, and returns the keys that this calls absent.
async fn undo(site: &mut Site, step: &str) -> Result<Value> {
    undo_in(site, "steps", step).await
}

async fn undo_in(site: &mut Site, module: &str, step: &str) -> Result<Value> {
    let (backup, data) = (site.home.path().join("backup"), site.node.data());
    let (backup, data) = (&*backup.to_string_lossy(), &*data.to_string_lossy());
    site.node.operator.run(&["backup", "create", backup, "--data", data]).await?;
    site.call(module, step).await?;
    site.node.process.kill();
    for entry in std::fs::read_dir(data)?.collect::<Result<Vec<_>, _>>()? {
        if entry.file_name().to_string_lossy().starts_with("metadata") {
            std::fs::remove_file(entry.path())?;
        }
    }
    let restored = site.node.operator.json(&["backup", "restore", backup, "--data", data]).await?;
    site.node.process.restart().await?;
    Ok(restored["absent_keys"].clone())
}

#[tokio::test]
async fn they_stay_absent_when_their_bytes_come_back() -> Result<()> {
    let mut site = Site::start().await?;
    site.call("steps", "write_three_keys").await?;
    undo(&mut site, "give_two_of_them_up").await?;
    site.call("steps", "upload_the_deleted_bytes_again").await
}

#[tokio::test]
async fn none_is_called_absent_while_the_legacy_bucket_answers_for_it() -> Result<()> {
    let minio = Minio::start(&["weights"]).await?;
    let mut site = Site::in_front_of(&minio, "weights:0", Node::options()).await?;
    site.call("steps", "write_three_keys").await?;
    assert_eq!(undo(&mut site, "give_two_of_them_up").await?, json!([]));
    site.node.operator.migrate().await
}

#[tokio::test]
async fn verify_releases_no_bucket_that_has_a_key_which_a_restore_lost() -> Result<()> {
    let minio = Minio::start(&["weights"]).await?;
    let mut site = Site::in_front_of(&minio, "weights:0", Node::options()).await?;
    site.call("troubled_keys", "import_three_keys").await?;
    undo(&mut site, "give_two_of_them_up").await?;
    site.call("troubled_keys", "settle_the_keys_that_the_restore_lost").await
}

#[tokio::test]
async fn a_verdict_does_not_outlast_a_restore_that_loses_a_key_of_a_running_server() -> Result<()> {
    let minio = Minio::start(&["weights"]).await?;
    let mut site = Site::in_front_of(&minio, "weights:0", Node::options()).await?;
    site.call("troubled_keys", "verify_three_keys").await?;
    undo(&mut site, "give_two_of_them_up").await?;
    lab_scenarios::eventually("the verdict is withdrawn", async || {
        Ok(site.node.operator.json(&["migrate", "status"]).await?["phase"] == "switched")
    })
    .await?;
    site.call("troubled_keys", "settle_the_keys_that_the_restore_lost").await
}

#[tokio::test]
async fn a_deleted_bucket_comes_back_although_a_collection_has_logged_its_end() -> Result<()> {
    let mut site = Site::start().await?;
    site.call("restored_bucket", "fill").await?;
    assert_eq!(undo_in(&mut site, "restored_bucket", "delete_and_collect").await?, json!([]));
    site.call("restored_bucket", "read").await
}
