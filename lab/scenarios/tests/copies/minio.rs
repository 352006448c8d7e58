//! A second real S3, which verifies signatures and both checksums.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use lab_cluster::{Minio, Node};
use lab_s3::Config;
use lab_scenarios::files::{MIB, noise};
use lab_scenarios::{ensure_file, eventually};
use tempfile::TempDir;
use tessera_objects::{Bucket, Checksum, Error, S3Bucket, S3Settings, conformance};

use crate::{COLLECT, Site, overlapping_files, refused, settings};

fn section(minio: &Minio, bucket: &str, secret: &str) -> String {
    let (endpoint, key) = (&minio.url, Minio::ACCESS_KEY_ID);
    format!(
        "[[cells]]\nbucket = {bucket:?}\nendpoint = {endpoint:?}\n\
         access_key_id = {key:?}\nsecret_access_key = {secret:?}\n"
    )
}

fn open(minio: &Minio, bucket: &str, checksum: Checksum) -> Result<S3Bucket> {
    Ok(S3Bucket::new(S3Settings {
        bucket: bucket.into(),
        endpoint: Some(minio.url.clone()),
        access_key_id: Some(Minio::ACCESS_KEY_ID.into()),
        secret_access_key: Some(Minio::SECRET_ACCESS_KEY.into()),
        checksum,
        ..S3Settings::default()
    })?)
}

#[tokio::test]
async fn an_object_that_has_rotted_on_minio_is_unreadable_wherever_the_rot_lies() -> Result<()> {
    let minio = Minio::start(&["cell"]).await?;
    let bucket = open(&minio, "cell", Checksum::Md5)?;
    for name in ["early", "late", "sound"] {
        bucket.put(name, noise(1, 3 * MIB).into()).await?;
    }
    for (name, place) in [("early", MIB / 2), ("late", 5 * MIB / 2)] {
        let versions = std::fs::read_dir(minio.data().join("cell").join(name))?;
        let mut parts = versions.flatten().map(|it| it.path().join("part.1"));
        let part = parts.find(|it| it.exists()).context("no part")?;
        let mut bytes = std::fs::read(&part)?;
        bytes[place] ^= 1;
        std::fs::write(part, bytes)?;
    }
    let (early, late, chunk) = tokio::join!(
        bucket.get("early", 0..u64::MAX),
        bucket.get("late", 0..u64::MAX),
        bucket.get_or_blame("late", MIB as u64..3 * MIB as u64),
    );
    for read in [early, late, chunk].map(|it| it.map(drop)) {
        ensure!(matches!(read, Err(Error::Unreadable { .. })), "{read:?}");
    }
    Ok(())
}

#[tokio::test]
async fn minio_keeps_the_contract_of_a_bucket_with_either_checksum() -> Result<()> {
    let minio = Minio::start(&["md5", "crc"]).await?;
    for (bucket, checksum) in [("md5", Checksum::Md5), ("crc", Checksum::Crc64Nvme)] {
        let bucket = Arc::new(open(&minio, bucket, checksum)?);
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
