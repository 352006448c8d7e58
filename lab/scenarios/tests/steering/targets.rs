//! Nobody is steered to a gateway that would not serve them, although its heartbeat is recent.

use anyhow::{Context, Result};
use futures::future::try_join_all;
use lab_cluster::{Cluster, LegacyHub, Node, Options, Shape};
use lab_s3::{Config, Fault, S3, Verb};
use lab_scenarios::files::ensure_same;
use lab_scenarios::{Relay, eventually};
use rustix::process::{Pid, Signal, kill_process};

use crate::{Site, file, get, redirect_of, restart_with, status_of};

#[tokio::test]
async fn nobody_is_steered_to_a_frozen_or_dead_gateway_until_it_is_back() -> Result<()> {
    let mut site = Site::start().await?;
    site.target.process.pause()?;
    site.ensure_served_in_place().await.context("frozen")?;
    site.target.process.resume()?;
    site.steered_url().await?;

    site.target.process.kill();
    site.ensure_served_in_place().await.context("dead")?;
    site.target.process.restart().await?;
    site.steered_url().await.map(drop)
}

#[tokio::test]
async fn a_gateway_that_is_stopped_gets_no_more_downloads_and_finishes_its_own() -> Result<()> {
    let mut site = Site::start().await?;
    // Not through the relay, whose buffers would take much of the file.
    let url = site.steered_url().await?.replace(&site.relay.url, &site.target.url);
    let download = get(&url)?.send().await?;
    let pid = Pid::from_raw(site.target.process.pid() as i32).context("no such process")?;
    kill_process(pid, Signal::TERM)?;
    let readiness = format!("{}/health/ready", site.target.operator.admin_url);
    eventually("it drains", async || Ok(status_of(&readiness).await? == 503)).await?;
    site.ensure_served_in_place().await?;

    let has_stopped_listening =
        async || Ok(std::net::TcpStream::connect(site.target.address).is_err());
    eventually("it stops listening", has_stopped_listening).await?;
    ensure_same(&download.bytes().await?, &file())?;
    assert!(site.target.process.wait().await?.success());
    Ok(())
}

#[tokio::test]
async fn nobody_is_steered_to_a_gateway_that_lacks_the_stores_legacy_hub() -> Result<()> {
    let (mut site, legacy) = (Site::start().await?, LegacyHub::start_with(&[]).await?);
    let url = site.public_url().await?;
    let token = ("TESSERA_LEGACY_TOKEN".into(), lab_cluster::LEGACY_TOKEN.into());
    site.front.process.launch.environment.push(token);
    restart_with(&mut site.front, "TESSERA_LEGACY", &legacy.url).await?;
    let readiness = format!("{}/health/ready", site.target.url);
    eventually("the target is not ready", async || Ok(status_of(&readiness).await? == 503)).await?;
    assert_eq!(redirect_of(get(&url)?).await?, None);
    Ok(())
}

#[tokio::test]
async fn nobody_is_steered_to_a_gateway_that_no_cell_answers() -> Result<()> {
    let cell = S3::start().await?;
    let config = Config::new("", &[&cell])?;
    let options = Node::options().args(&config.arguments());
    let site = Site::start_with(options).await?;
    // Nodes confirm a cell by listing or reading its claims. The front gateway can still read the file.
    cell.misbehave(|request| {
        (request.verb == Verb::List || request.key.contains("owner/")).then_some(Fault::Hold)
    });
    eventually("it is passed over", async || Ok(site.redirect().await?.is_none())).await?;
    cell.behave();
    site.steered_url().await.map(drop)
}

/// Has the target reach these servers through relays of its own, and then cuts it off from them.
async fn cut_target_off(site: &mut Site, config: &Config, urls: &[String]) -> Result<()> {
    let relays = try_join_all(urls.iter().map(|url| Relay::to(url))).await?;
    let path = config.arguments()[1];
    let reroute = |text: String, (url, relay): (&String, &Relay)| text.replace(url, &relay.url);
    std::fs::write(path, urls.iter().zip(&relays).fold(std::fs::read_to_string(path)?, reroute))?;
    site.target.process.restart().await?;
    site.steered_url().await?;
    drop(relays);
    eventually("it is passed over", async || Ok(site.redirect().await?.is_none())).await
}

#[tokio::test]
async fn nobody_is_steered_to_a_gateway_that_lacks_a_cell_which_others_reach() -> Result<()> {
    let (first, second) = tokio::try_join!(S3::start(), S3::start())?;
    let config = Config::new("write_cells = [0]", &[&first, &second])?;
    let mut site = Site::start_with(Node::options().args(&config.arguments())).await?;
    cut_target_off(&mut site, &config, std::slice::from_ref(&second.endpoint)).await?;

    // Once no gateway reaches that cell, one is as good as another.
    second.misbehave(|_| Some(Fault::Hold));
    site.steered_url().await.map(drop)
}

#[tokio::test]
async fn nobody_is_steered_to_a_gateway_that_lacks_an_etcd_group() -> Result<()> {
    let shape =
        Shape { nodes: 0, workers: 0, etcd_groups: 2, cells: 0, monitors: 0, osds: 0, disks: 0 };
    let (cluster, cell) =
        (Cluster::temporary(shape, Options::default()).await?, S3::start().await?);
    let groups = cluster.etcd_config().groups;
    let config = Config::new(&format!("partitions = 8\n[etcd]\ngroups = {groups:?}"), &[&cell])?;
    let mut site = Site::start_with(Node::options().args(&config.arguments())).await?;
    cut_target_off(&mut site, &config, &groups[1]).await
}

#[tokio::test]
async fn nobody_is_steered_to_a_gateway_whose_metadata_store_hangs() -> Result<()> {
    let site = Site::start().await?;
    let metadata = site.target.gates.close("availability-before-read")?;
    eventually("it is passed over", async || Ok(site.redirect().await?.is_none())).await?;
    metadata.open();
    site.steered_url().await.map(drop)
}

#[tokio::test]
async fn a_gateway_at_a_dead_ones_address_does_not_answer_for_it() -> Result<()> {
    let mut site = Site::start().await?;
    site.target.process.launch.environment.push(("TESSERA_NAME".into(), "successor".into()));
    let own_url = site.target.url.clone();
    restart_with(&mut site.target, "TESSERA_DIRECT_URL", &own_url).await?;
    // Both are candidates, and equally idle, until the dead one's heartbeat is too old.
    for stretch in [0, 1].repeat(5) {
        let request = get(&site.public_url().await?)?;
        let url = redirect_of(request.header("range", format!("bytes={}-", stretch << 24))).await?;
        assert!(url.as_ref().is_none_or(|url| url.starts_with(&own_url)), "{url:?}");
    }
    Ok(())
}

/// Which answer it is depends on this machine's host.
#[tokio::test]
async fn a_gateway_tells_anyone_whether_it_is_prompt() -> Result<()> {
    let node = lab_cluster::Node::options().start().await?;
    let answer = crate::get(&format!("{}/health/prompt", node.url))?.send().await?;
    let (status, text) = (answer.status().as_u16(), answer.text().await?);
    assert!(
        status == 200 && text == "prompt\n" || status == 503 && text.contains("host"),
        "{text}"
    );
    Ok(())
}
