//! `tessera slow`.

use std::time::Duration;

use anyhow::{Result, ensure};
use lab_cluster::Node;
use lab_driver::{Client, Protocol};
use lab_scenarios::eventually;
use lab_scenarios::files::noise;

#[tokio::test]
async fn any_node_lists_a_slow_download_with_its_user_and_repository() -> Result<()> {
    let first = Node::start().await?;
    let mut second = Node::options().beside(&first).start().await?;
    let model = Client::new(&first.url)
        .token(&first.operator.create_token("ada").await?)
        .model("ada/model");
    model.create(false).await?;
    model.push(Protocol::WholeFile, "main", "weights", noise(1, 100_000)).await?;
    let url = model.resolve("main", "weights").await?.url.replace(&first.url, &second.url);
    let gate = second.gates.close("download-before-recheck")?;
    let download = tokio::spawn(reqwest::Client::builder().no_proxy().build()?.get(url).send());
    gate.reached().await?;
    // This is what makes it slow.
    tokio::time::sleep(Duration::from_millis(200)).await;
    gate.open();
    let reply = download.await??.error_for_status()?;
    let id = reply.headers()["x-request-id"].to_str()?.to_owned();
    reply.bytes().await?;

    let find = async |arguments: &[&str]| {
        let slow = first.operator.json(&[&["slow", "--limit=1000"], arguments].concat()).await?;
        anyhow::Ok(
            slow["requests"].as_array().into_iter().flatten().find(|it| it["id"] == id).cloned(),
        )
    };
    eventually("it is listed", async || Ok(find(&[]).await?.is_some())).await?;
    for arguments in [&[][..], &["--user=ada", "--repository=ada/model", "--within=1h"]] {
        let found = find(arguments).await?.unwrap_or_default();
        ensure!(found["user"] == "ada" && found["repository"] == "models/ada/model", "{found}");
        ensure!(
            found["route"] == "GET /content/{ticket}"
                && found["total_seconds"].as_f64() >= Some(0.2)
        );
    }
    for other in ["--user=bob", "--repository=ada/other"] {
        ensure!(find(&[other]).await?.is_none(), "{other}");
    }
    ensure!(first.operator.run(&["slow", "--limit=1000"]).await?.contains(&id));
    second.process.kill();
    ensure!(
        first.operator.json(&["slow"]).await?["silent"].as_array().is_some_and(|it| it.len() == 1)
    );
    Ok(())
}
