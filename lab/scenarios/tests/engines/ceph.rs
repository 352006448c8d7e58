//! The S3 bucket, as a client of real Ceph.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future;
use lab_cluster::{Cluster, Options, Shape};
use lab_scenarios::files::{ensure_same, noise};
use tempfile::TempDir;
use tessera_objects::{Bucket, Error, S3Bucket, S3Settings, conformance};

use crate::{BOTH_ENGINES, copy_disk};

const ONE_CELL: Shape = Shape { etcd_groups: 0, ..BOTH_ENGINES };

#[tokio::test]
async fn ceph_conforms_over_tls_and_wrong_settings_are_not_taken_for_absence() -> Result<()> {
    let cluster = Cluster::temporary(ONE_CELL, Options { tls: true, ..Options::default() }).await?;
    let config = cluster.s3_config(0);
    conformance::run(
        Arc::new(S3Bucket::new(config.clone())?),
        Arc::new(S3Bucket::new(config.clone())?),
    )
    .await;

    let wrong = [
        S3Settings { ca: None, ..config.clone() },
        S3Settings { secret_access_key: Some("guess".into()), ..config.clone() },
        S3Settings { bucket: "missing".into(), ..config },
    ];
    for (number, config) in wrong.into_iter().enumerate() {
        let answer = S3Bucket::new(config)?.get("owned", 0..1).await;
        assert!(matches!(answer, Err(Error::Misconfigured { .. })), "{number}: {answer:?}");
    }
    Ok(())
}

/// Under its old id, B would tell C that the writes never happened, and they would be lost.
#[tokio::test]
async fn an_old_or_empty_ceph_disk_joins_under_a_new_id_and_nothing_is_lost() -> Result<()> {
    let options = Options { osd_gib: 2, ..Options::default() };
    let cluster = Cluster::temporary(Shape { monitors: 3, ..ONE_CELL }, options).await?;
    let bucket = S3Bucket::new(cluster.s3_config(0))?;
    let [a, b, c] = ["osd-0", "osd-1", "osd-2"];
    let objects: Vec<_> =
        (0..20).map(|seed| (format!("object-{seed}"), noise(seed, 100_000))).collect();
    let read_all = || {
        let read = async |(name, bytes): &(String, Vec<u8>)| {
            ensure_same(&bucket.get(name, 0..u64::MAX).await?, bytes)
        };
        future::try_join_all(objects.iter().map(read))
    };
    let ids =
        async || cluster.ceph(0, &["osd", "stat"]).await?["num_osds"].as_u64().context("no count");

    let old = TempDir::new()?;
    cluster.kill(b).await?;
    copy_disk(&cluster.data(b), old.path())?;
    cluster.start(b).await?;
    assert_eq!(ids().await?, 3, "a disk that has lost nothing keeps its id");

    bucket.put("settled", "all three are in service".into()).await?;
    cluster.kill(c).await?;
    future::try_join_all(
        objects.iter().map(|(name, bytes)| bucket.put(name, bytes.clone().into())),
    )
    .await?;
    tokio::try_join!(cluster.kill(a), cluster.kill(b))?;
    cluster.empty_disk(b)?;
    copy_disk(old.path(), &cluster.data(b))?;
    tokio::try_join!(cluster.start(b), cluster.start(c))?;
    assert_eq!(ids().await?, 4);
    let answer = tokio::time::timeout(Duration::from_secs(5), read_all()).await;
    assert!(answer.is_err(), "reads must wait for A: {answer:?}");
    cluster.start(a).await?;
    read_all().await?;

    for name in ["mon-0", c] {
        cluster.kill(name).await?;
        cluster.empty_disk(name)?;
        cluster.start(name).await?;
    }
    assert_eq!(ids().await?, 5);
    read_all().await.map(drop)
}
