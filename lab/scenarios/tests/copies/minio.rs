//! A second real S3, which verifies signatures and both checksums.

use std::sync::Arc;

use anyhow::Result;
use lab_cluster::{Minio, Node};
use lab_s3::Config;
use lab_scenarios::{ensure_file, eventually};
use tempfile::TempDir;
use tessera_objects::{Checksum, S3Bucket, S3Settings, conformance};

use crate::{COLLECT, Site, overlapping_files, refused, settings};

fn section(minio: &Minio, bucket: &str, secret: &str) -> String {
    let (endpoint, key) = (&minio.url, Minio::ACCESS_KEY_ID);
    format!(
        "[[cells]]\nbucket = {bucket:?}\nendpoint = {endpoint:?}\n\
         access_key_id = {key:?}\nsecret_access_key = {secret:?}\n"
    )
}

#[tokio::test]
async fn minio_keeps_the_contract_of_a_bucket_with_either_checksum() -> Result<()> {
    let minio = Minio::start(&["md5", "crc"]).await?;
    for (bucket, checksum) in [("md5", Checksum::Md5), ("crc", Checksum::Crc64Nvme)] {
        let bucket = S3Bucket::new(S3Settings {
            bucket: bucket.into(),
            endpoint: Some(minio.url.clone()),
            access_key_id: Some(Minio::ACCESS_KEY_ID.into()),
            secret_access_key: Some(Minio::SECRET_ACCESS_KEY.into()),
            checksum,
            ..S3Settings::default()
        })?;
        let bucket = Arc::new(bucket);
        conformance::run(bucket.clone(), bucket).await;
    }
    Ok(())
}

#[tokio::test]
async fn a_store_on_minio_is_collected_restored_and_outlives_a_server() -> Result<()> {
    let (mut one, other) =
        tokio::try_join!(Minio::start(&["cell"]), Minio::start(&["cell", "spare"]))?;
    let secret = Minio::SECRET_ACCESS_KEY;
    let (sections, data) = (
        section(&one, "cell", secret) + &section(&other, "cell", secret),
        Arc::new(TempDir::new()?),
    );
    let config = Config::new(&(settings(&data) + &sections), &[])?;
    let node = Node::options().data(data.clone()).args(&config.arguments()).start().await?;
    let mut old = Site { node, cells: Vec::new(), config, data };
    old.model().create(false).await?;
    old.run(&["cell", "copies", "2", "--lost-after", "0s", "--no-wait"]).await?;
    let (first, second) = overlapping_files();
    let purged = old.push("first.bin", &first).await?;
    old.push("second.bin", &second).await?;
    old.until_each_pack_has_two_copies().await?;
    let backup = old.back_up().await?;
    old.model().purge(&purged).await?;
    assert_eq!(old.node.operator.json(COLLECT).await?["compacted_packs"], 1);
    old.node.process.kill();

    let site = old.restore(&backup, &sections, &[]).await?;
    site.until_each_pack_has_two_copies().await?;
    let spare = |secret| Config::new(&section(&other, "spare", secret), &[]);
    refused(
        site.run(&["cell", "add", spare("wrong")?.arguments()[1]]).await,
        "SignatureDoesNotMatch",
    )?;
    site.run(&["cell", "add", spare(secret)?.arguments()[1]]).await?;
    one.process.kill();
    ensure_file(&site.model(), "main", "second.bin", &second).await?;
    let is_lost = async || Ok(site.layout().await?["cells"][0]["lost"] == true);
    eventually("the cell is taken for lost", is_lost).await?;
    site.until_each_pack_has_two_copies().await?;
    site.ensure_sound().await
}
