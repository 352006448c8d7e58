//! Some releases of hf_xet sleep for hours after a second error that they would retry.

use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use lab_cluster::Node;
use lab_driver::Protocol;
use lab_scenarios::files::{MIB, noise};
use lab_scenarios::{Kind, RealClient, User};
use lab_tools::python::{Release, XET_1_2, XET_1_4};
use serde_json::json;
use tokio::time::timeout;

const PROGRAM: &str = "\
import os, traceback
id = arguments['id']
revision = api.repo_info(id).sha if arguments['at_commit'] else 'main'
try:
    hub.hf_hub_download(id, 'weights', revision=revision)
except Exception:
    assert 'in xet_get' in traceback.format_exc(), 'it did not use Xet'
    os._exit(0)  # hf_xet 1.4 may crash if Python shuts down while it still fetches.
raise AssertionError('it succeeded')
";

async fn download_damaged(release: Release, size: usize, at_commit: bool) -> Result<()> {
    let mut node = Node::start().await?;
    let token = node.operator.create_token("ada").await?;
    let user = User { endpoint: node.url.clone(), name: "ada".into(), token };
    let model = user.model(&user.create_repository("model").await?);
    model.push(Protocol::WholeFile, "main", "weights", noise(1, size)).await?;
    let (pack, _) = node.objects()?.into_iter().max_by_key(|it| it.1).context("no pack")?;
    let mut stored = std::fs::read(&pack)?;
    stored[20_000] ^= 1;
    std::fs::write(pack, stored)?;
    node.process.restart().await?;

    let client = RealClient::new(Kind::Python(release), &user)?;
    let download = client.python(PROGRAM, json!({ "id": model.id(), "at_commit": at_commit }));
    timeout(Duration::from_secs(150), download).await.context("it is asleep")?.map(drop)
}

#[tokio::test]
async fn an_old_hf_xet_fails_on_a_damaged_file_and_does_not_sleep() -> Result<()> {
    let runs = [XET_1_2, XET_1_4].into_iter().flat_map(|release| {
        [download_damaged(release, 8 * MIB, true), download_damaged(release, 17 * MIB, false)]
    });
    try_join_all(runs).await.map(drop)
}
