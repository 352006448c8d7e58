//! curl resumes a download after a rename or a restore.

use std::net::IpAddr;

use anyhow::{Result, ensure};
use lab_cluster::Node;
use lab_driver::Protocol;
use lab_scenarios::files::noise;
use reqwest::header::{RANGE, USER_AGENT};
use serde_json::json;

use crate::{Site, model_at, push};

const SIZE: usize = 300_000;

/// The status that curl ends with, after any redirects.
async fn curl(node: &Node, path: &str, resumes: bool) -> Result<u16> {
    curl_from([127, 0, 0, 1], node, path, resumes).await
}

async fn curl_from(address: [u8; 4], node: &Node, path: &str, resumes: bool) -> Result<u16> {
    let client = reqwest::Client::builder().local_address(IpAddr::from(address)).build()?;
    let mut request = client.get(format!("{}/{path}", node.url));
    if resumes {
        request = request.header(RANGE, "bytes=1000-");
    }
    Ok(request.header(USER_AGENT, "curl/8.0.1").send().await?.status().as_u16())
}

#[tokio::test]
async fn a_resume_under_an_old_name_gets_only_the_version_that_it_began() -> Result<()> {
    const MOVED: &str = "ada/engine/resolve/best/w.bin";
    const STEADY: &str = "ada/engine/resolve/run-1/w.bin";
    let node = Node::start().await?;
    let model = model_at(&node);
    model.create(false).await?;
    for (seed, branch) in [(1, "run-1"), (2, "run-2")] {
        model.create_branch(branch, "main").await?;
        model.push(Protocol::WholeFile, branch, "w.bin", noise(seed, SIZE)).await?;
    }
    model.create_tag("best", "run-1").await?;
    ensure!(curl(&node, MOVED, false).await? == 200 && curl(&node, STEADY, false).await? == 200);
    model.delete_tag("best").await?;
    model.create_tag("best", "run-2").await?;
    let names = json!({ "fromRepo": "ada/engine", "toRepo": "ada/motor" });
    model.client().post("/api/repos/move", &names).await?;

    assert_eq!(curl(&node, MOVED, true).await?, 412);
    assert_eq!(curl(&node, STEADY, true).await?, 206);
    assert_eq!(curl(&node, MOVED, false).await?, 200);
    Ok(())
}

#[tokio::test]
async fn after_a_restore_only_a_download_that_began_since_is_resumed() -> Result<()> {
    const URL: &str = "ada/engine/resolve/main/w.bin";
    let (_cell, old, new) = Site::two_on_one_cell().await?;
    let node = old.start().await?;
    push(&node, "w.bin", &noise(1, SIZE)).await?;
    assert_eq!(curl(&node, URL, false).await?, 200);
    let backup = old.back_up().await?;
    push(&node, "w.bin", &noise(2, SIZE)).await?;
    assert_eq!(curl(&node, URL, false).await?, 200);
    drop(node);

    new.run(&["restore", &backup]).await?;
    let node = new.start().await?;
    for _ in 0..2 {
        assert_eq!(curl(&node, URL, true).await?, 412);
        assert_eq!(curl_from([127, 0, 0, 2], &node, URL, false).await?, 200);
    }
    assert_eq!(curl(&node, URL, false).await?, 200);
    assert_eq!(curl(&node, URL, true).await?, 206);
    Ok(())
}
