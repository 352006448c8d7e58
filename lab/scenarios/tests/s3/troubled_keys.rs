//! Keys that an import cannot simply copy. The scenarios are in `troubled_keys.py`.

use anyhow::Result;
use lab_cluster::{Minio, Node};

use crate::Site;

/// Keys are fetched one at a time, in their order.
async fn run(scenario: &str) -> Result<()> {
    let minio = Minio::start(&["weights"]).await?;
    let options = Node::options().args(&["--migration-jobs", "1"]);
    let site = Site::in_front_of(&minio, "weights:0", options).await?;
    std::os::unix::fs::symlink(minio.data(), site.home.path().join("drive"))?;
    site.call("troubled_keys", scenario).await
}

#[tokio::test]
async fn a_rotten_object_is_named_and_holds_back_no_other() -> Result<()> {
    run("a_rotten_object_is_named_and_holds_back_no_other").await
}

#[tokio::test]
async fn a_paced_copy_keeps_no_writer_waiting() -> Result<()> {
    run("a_paced_copy_keeps_no_writer_waiting").await
}

#[tokio::test]
async fn a_refused_key_stops_no_listing_and_no_switch() -> Result<()> {
    let minio = Minio::start(&["weights"]).await?;
    let site = Site::in_front_of(&minio, "weights:2", Node::options()).await?;
    site.call("troubled_keys", "a_refused_key_stops_no_listing_and_no_switch").await
}
