//! The dashboard, in a real browser, against a real node.

use std::time::Duration;

use anyhow::Result;
use lab_cluster::{ADMIN_TOKEN, DiskServers, LegacyHub, Node};
use lab_data::Recipe;
use lab_driver::{Client, Protocol, Repository};
use lab_scenarios::{eventually, files};

use crate::browser::{Browser, ENTER};

async fn new_model(client: &Client, id: &str) -> Result<Repository> {
    let model = client.model(id);
    model.create(false).await?;
    Ok(model)
}

#[tokio::test]
async fn it_needs_the_token_and_shows_what_versions_share() -> Result<()> {
    let (mut node, browser) = tokio::try_join!(Node::start(), Browser::start())?;
    let ada = Client::new(&node.url).token(&node.operator.create_token("ada").await?);
    let first = files::noise(1, 16_000_000);
    let second = [&first[..12_000_000], &files::noise(2, 4_000_000)].concat();
    let model = new_model(&ada, "ada/small").await?;
    model.push(Protocol::WholeFile, "main", "first.bin", first).await?;
    model.push(Protocol::WholeFile, "main", "<img src=x>.bin", second).await?;
    let other = new_model(&ada, "ada/large").await?;
    other.push(Protocol::Xet, "main", "zeros.bin", vec![0; 68_000_000]).await?;

    browser.open(&node.operator.admin_url).await?;
    browser.type_into("#token", &format!("wrong{ENTER}")).await?;
    browser.sees("#sign-in", "That is not the operator's token").await?;
    browser.type_into("#token", &format!("{ADMIN_TOKEN}{ENTER}")).await?;
    browser.sees("#health", "Healthy").await?;
    browser.sees("#savings", "100 MB").await?;
    browser.sees("#savings", "files in 2 repositories").await?;
    browser.sees("#nodes", "gateway, worker").await?;
    browser.sees("#groups", "1 group").await?;
    browser.sees("#cells", "cell 0").await?;
    browser.sees("#audit", "POST tokens").await?;

    browser.sees("#sharing", "zeros.bin").await?;
    browser.click("#repositories a[href*=small]").await?;
    browser.sees("#sharing", "<img src=x>.bin").await?;
    browser.sees("#sharing", "100% new of 16 MB").await?;
    browser.sees("#sharing", "25% new of 16 MB").await?;
    browser.type_into("#repositories input", "nothing").await?;
    browser.sees("#repositories", "None.").await?;

    browser.click("#collection .pause").await?;
    browser.sees("#collection .pause", "Resume").await?;
    assert_eq!(node.operator.json(&["gc", "status"]).await?["pace"]["paused"], true);
    browser.ensure_no_complaints().await?;

    node.process.kill();
    browser.sees("#problems", "out of date").await
}

#[tokio::test]
async fn it_shows_own_disks_and_the_volumes_that_are_short_of_copies() -> Result<()> {
    let (mut disks, browser) = tokio::try_join!(DiskServers::start(3), Browser::start())?;
    let node = disks.node().args(&["--repair-after", "3s"]).start().await?;
    let model = new_model(&Client::new(&node.url).token(ADMIN_TOKEN), "ada/small").await?;
    model.push(Protocol::WholeFile, "main", "a.bin", files::noise(1, 1_000_000)).await?;
    browser.open(&format!("{}/#token={ADMIN_TOKEN}", node.operator.admin_url)).await?;
    browser.sees("#disks", "3 of 3").await?;
    browser.sees("#health", "Healthy").await?;
    disks.servers[1].kill();
    browser.sees("#disks", "silent for").await?;
    browser.sees("#problems", "short of copies").await?;
    browser.ensure_no_complaints().await
}

/// Makes the page see a thousand copies of the real node, of which one is silent and ten cannot reach its cell.
const A_THOUSAND_NODES: &str = r#"(() => {
  const real = fetch;
  window.fetch = async (url, options) => {
    const response = await real(url, options);
    if (url !== "api/nodes") return response;
    const answer = await response.json();
    const copy = (_, number) => ({ ...answer.nodes[0], name: `node-${number}`,
      state: number === 777 ? "silent" : "live", unreached: number < 10 ? ["cell 0"] : [] });
    return Response.json({ ...answer, nodes: Array.from({ length: 1000 }, copy) });
  };
})()"#;

#[tokio::test]
async fn a_thousand_nodes_fit_on_one_screen_and_the_silent_one_comes_first() -> Result<()> {
    let (node, browser) = tokio::try_join!(Node::start(), Browser::start())?;
    browser.open(&format!("{}/#token={ADMIN_TOKEN}", node.operator.admin_url)).await?;
    browser.resize(1400, 900).await?;
    browser.sees("#nodes", "gateway, worker").await?;
    browser.evaluate(A_THOUSAND_NODES).await?;
    browser.sees("#nodes .figures", "999").await?;
    browser.sees("#nodes tr:nth-child(2)", "node-777").await?;
    browser.sees("#cells td:last-child", "10").await?;
    assert_eq!(browser.evaluate("document.querySelectorAll('.squares i').length").await?, 1000);
    assert_eq!(
        browser.evaluate("document.querySelector('#nodes').offsetHeight < 900").await?,
        true
    );
    browser.type_into("#nodes input", "node-512").await?;
    browser.sees("#nodes tr:nth-child(2)", "node-512").await?;
    browser.ensure_no_complaints().await
}

#[tokio::test]
async fn it_steers_a_migration_and_names_what_is_stuck() -> Result<()> {
    let legacy = LegacyHub::start_with(&["--user=ada:hf_ada"]).await?;
    let ada = Client::new(&legacy.url).token("hf_ada");
    for (seed, name) in [(1, "ada/sound"), (2, "ada/rotten")] {
        let model = new_model(&ada, name).await?;
        let pushed =
            model.push(Protocol::WholeFile, "main", "a.bin", files::noise(seed, 300_000)).await?;
        if name == "ada/rotten" {
            let object = legacy.file(&pushed.pointer.sha256);
            std::fs::write(object, files::noise(3, 300_000))?;
        }
    }
    let (node, browser) =
        tokio::try_join!(Node::options().legacy(&legacy.url).start(), Browser::start())?;
    browser.open(&format!("{}/#token={ADMIN_TOKEN}", node.operator.admin_url)).await?;
    browser.sees("#migration", "2 legacy").await?;
    assert_eq!(browser.evaluate("location.hash").await?, "");

    browser.type_into("#migration input", &format!("40 MB/s{ENTER}")).await?;
    eventually("the limit is set", async || {
        Ok(node.operator.json(&["migrate", "status"]).await?["limit_bytes_per_second"]
            == 40_000_000)
    })
    .await?;
    node.operator.run(&["migrate", "start"]).await?;
    browser.sees("#accounts", "1 of 2").await?;
    browser.sees("#blocked", "ada/rotten").await?;
    browser.click("#migration .pause").await?;
    browser.sees("#migration", "Paused.").await?;
    browser.ensure_no_complaints().await?;
    Ok(())
}

/// Run it with `cargo xtask nextest --run-ignored only screenshot`.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "it takes two minutes, and rewrites docs/dashboard.png"]
async fn screenshot() -> Result<()> {
    let accounts = ["vision", "speech", "agents", "ada", "robotics", "search", "proteins"];
    let legacy =
        LegacyHub::start_with(&[&format!("--user=ada:hf_ada:{}", accounts.join(","))]).await?;
    let ada = Client::new(&legacy.url).token("hf_ada");
    let mut pulled = Vec::new();
    for seed in 0..40 {
        let size = ["base", "large", "small", "distilled", "chat", "mini"][seed / accounts.len()];
        let model = new_model(&ada, &format!("{}/{size}", accounts[seed % accounts.len()])).await?;
        let (weight_bytes, versions) =
            if seed == 0 { (96 << 20, 12) } else { (32 << 20, 1 + seed % 5) };
        for version in 0..versions as u32 {
            let (path, recipe) = (
                format!("step-{}.safetensors", 500 * (version + 1)),
                Recipe::new(seed as u64, weight_bytes),
            );
            model.push(Protocol::WholeFile, "main", &path, recipe.version(version).build()).await?;
            pulled.push((model.clone(), path));
        }
    }

    let options = || Node::options().legacy(&legacy.url);
    let node = options().args(&["--name", "gateway-1"]).start().await?;
    let _second =
        options().args(&["--name", "worker-1", "--roles", "worker"]).beside(&node).start().await?;
    let large = ["migrate", "start", "--repository", "models/vision/base"];
    node.operator.run(&large).await?;
    node.operator.run(&["migrate", "wait", "--repository", "models/vision/base"]).await?;
    node.operator.run(&["gc", "run"]).await?;
    node.operator.run(&["migrate", "start", "--rate", "30MB/s"]).await?;
    let traffic = async {
        for turn in 0..u32::MAX {
            let (model, path) =
                &pulled[(turn as usize * 7) % pulled.len() % (1 + turn as usize % 40)];
            model.at(&node.url).pull(Protocol::BOTH[turn as usize % 2], "main", path).await?;
            if turn % 12 == 0 {
                let checkpoint = Recipe::new(1, 32 << 20).version(2 + turn / 12).build();
                pulled[12]
                    .0
                    .at(&node.url)
                    .push(Protocol::WholeFile, "main", "latest.safetensors", checkpoint)
                    .await?;
            }
        }
        anyhow::Ok(())
    };
    let picture = async {
        tokio::time::sleep(Duration::from_secs(90)).await;
        let browser = Browser::start().await?;
        browser.open(&format!("{}/#token={ADMIN_TOKEN}", node.operator.admin_url)).await?;
        browser.sees("#repositories", "vision/base").await?;
        browser.click("#repositories a[href$='vision%2Fbase']").await?;
        browser.sees("#sharing", "step-6000").await?;
        browser.screenshot(&crate::in_repository("docs/dashboard.png")).await
    };
    tokio::select! { failure = traffic => failure, taken = picture => taken }
}
