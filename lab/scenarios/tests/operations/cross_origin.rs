//! A page of another site, in real Chromium.

use anyhow::{Result, ensure};
use lab_cluster::{ADMIN_TOKEN, Node};
use lab_driver::{Client, Protocol};
use lab_scenarios::files::noise;
use serde_json::json;

use crate::browser::Browser;

#[tokio::test]
async fn a_page_of_another_site_reads_what_is_public_or_its_token_opens() -> Result<()> {
    // Another port is another origin.
    let (other_site, browser) = (Node::start().await?, Browser::start().await?);
    let node = Node::options().args(&["--allow-origin", &other_site.url]).start().await?;
    for (id, private) in [("ada/public", false), ("ada/private", true)] {
        let model = Client::new(&node.url).token(ADMIN_TOKEN).model(id);
        model.create(private).await?;
        model.push(Protocol::WholeFile, "main", "model.onnx", noise(1, 100_000)).await?;
    }
    browser.open(&format!("{}/api/models", other_site.url)).await?;
    let bearer = format!("Bearer {ADMIN_TOKEN}");
    for (id, headers, expected) in [
        ("ada/public", json!({}), json!([200, 100_000, true])),
        ("ada/public", json!({ "Range": "bytes=0-9" }), json!([206, 10, true])),
        ("ada/private", json!({ "Authorization": bearer }), json!([200, 100_000, true])),
        ("ada/private", json!({ "Authorization": "Bearer wrong" }), json!([401])),
    ] {
        let read = format!(
            "fetch('{}/{id}/resolve/main/model.onnx', {{ headers: {headers} }}).then(async it =>
                it.ok ? [it.status, (await it.arrayBuffer()).byteLength, it.headers.has('x-repo-commit')] : [it.status])",
            node.url
        );
        let got = browser.evaluate(&read).await?;
        ensure!(got == expected, "{id} with {headers}: {got}");
    }
    Ok(())
}
