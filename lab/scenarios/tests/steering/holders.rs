//! Downloads from the store's own disks.

use anyhow::Result;
use futures::future::try_join_all;
use lab_cluster::{ADMIN_TOKEN, DiskServers, Node};
use lab_driver::{Client, Protocol};
use lab_scenarios::eventually;
use lab_scenarios::files::{ensure_same, noise};

use crate::{PATH, get, redirect_of, restart_with};

/// Each has homes of its own, so they do not all go to one gateway by chance.
const REPOSITORIES: u64 = 12;
const SIZE: usize = 100_000;

#[tokio::test]
async fn cold_downloads_go_to_the_gateway_beside_their_disk_until_it_dies() -> Result<()> {
    let disks = DiskServers::start(3).await?;
    let start = async |machine| -> Result<Node> {
        // With a cache, a gateway that was once chosen by chance would keep those downloads.
        let options = disks.node().args(&["--cache-memory", "0"]);
        let mut node = options.env("TESSERA_MACHINE", machine).start().await?;
        let url = node.url.clone();
        restart_with(&mut node, "TESSERA_DIRECT_URL", &url).await.map(|()| node)
    };
    let (front, mut holder) = (start("front").await?, start("disk-1").await?);
    let others = [start("one").await?, start("another").await?];
    let _steers_away = front.gates.close("serving-in-place")?;
    let (client, mut urls) = (Client::new(&front.url).token(ADMIN_TOKEN), Vec::new());
    for number in 0..REPOSITORIES {
        let model = client.model(&format!("ada/model-{number}"));
        model.create(false).await?;
        model.push(Protocol::WholeFile, "main", PATH, noise(number, SIZE)).await?;
        urls.push(model.resolve("main", PATH).await?.url);
    }
    // A gateway counts a download only once it begins, so nothing makes the holder look busy.
    let all_go_to = async |nodes: &[Node]| -> Result<bool> {
        let targets = try_join_all(urls.iter().map(async |url| redirect_of(get(url)?).await));
        let is_right =
            |url: &String| nodes.iter().any(|it| url.starts_with(&format!("{}/", it.url)));
        Ok(targets.await?.iter().all(|it| it.as_ref().is_some_and(is_right)))
    };
    let only_holder = std::slice::from_ref(&holder);
    eventually("all go to the holder", async || all_go_to(only_holder).await).await?;
    for (number, url) in (0..).zip(&urls) {
        let answer = get(&format!("{}?steered", url.replace(&front.url, &holder.url)))?.send();
        ensure_same(&answer.await?.bytes().await?, &noise(number, SIZE))?;
    }
    holder.process.kill();
    eventually("all go to the others", async || all_go_to(&others).await).await
}
