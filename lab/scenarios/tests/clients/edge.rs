//! What caches, browsers and proxies rely on.

use anyhow::{Result, ensure};
use lab_cluster::{ADMIN_TOKEN, Node};
use lab_driver::{Client, Edit, Protocol, Repository};
use lab_scenarios::Deployment;
use lab_scenarios::files::noise;
use reqwest::{Method, Response};
use serde_json::json;

async fn get(url: &str, known: Option<&str>) -> Result<Response> {
    let request = reqwest::Client::builder().no_proxy().build()?.get(url);
    Ok(known.into_iter().fold(request, |it, tag| it.header("if-none-match", tag)).send().await?)
}

pub(crate) async fn a_client_that_has_the_file_gets_a_304(on: &Deployment) -> Result<()> {
    let user = on.user().await?;
    let model = user.model(&format!("{}/model", user.name));
    model.create(false).await?;
    for (route, path) in [("resolve", "large"), ("raw", "large"), ("resolve", "small")] {
        let (url, mut older) =
            (format!("{}/{}/{route}/main/{path}", user.endpoint, model.id()), None);
        for seed in [1, 2] {
            model.push(Protocol::WholeFile, "main", "large", noise(seed, 1000)).await?;
            model.commit("main", &[Edit::Inline("small", &[b'0' + seed as u8])]).await?;
            let whole = get(&url, older.as_deref()).await?;
            ensure!(whole.status() == 200, "{url}");
            let tag = whole.headers()["etag"].to_str()?.to_owned();
            for known in [tag.clone(), format!("\"other\", W/{tag}")] {
                let reply = get(&url, Some(&known)).await?;
                ensure!(reply.status() == 304 && reply.headers()["etag"] == tag, "{reply:?}");
            }
            older = Some(tag);
        }
    }
    Ok(())
}

pub(crate) async fn a_revision_is_found_although_a_proxy_has_decoded_its_slashes(
    on: &Deployment,
) -> Result<()> {
    let user = on.user().await?;
    let model = user.model(&format!("{}/model", user.name));
    model.create(false).await?;
    model.create_branch("run/7", "main").await?;
    let files = ["7/other", "a", "b", "c"];
    model.commit("run/7", &files.map(|path| Edit::Inline(path, path.as_bytes()))).await?;
    let url = |rest| format!("{}/{}/resolve/{rest}", user.endpoint, model.id());
    ensure!(get(&url("run/7/7/other"), None).await?.text().await? == "7/other");
    for (rest, code) in [("run/7/absent", "EntryNotFound"), ("run/8/a", "RevisionNotFound")] {
        ensure!(get(&url(rest), None).await?.headers()["x-error-code"] == code, "{rest}");
    }
    let listed =
        model.client().list(&format!("/api/models/{}/tree/run/7?limit=1", model.id())).await?;
    let paths = Vec::from_iter(listed.iter().filter_map(|it| it["path"].as_str()));
    ensure!(paths.ends_with(&["7", "a", "b", "c"]), "{paths:?}");
    Ok(())
}

async fn public_file(node: &Node) -> Result<Repository> {
    let model = Client::new(&node.url).token(ADMIN_TOKEN).model("ada/model");
    model.create(false).await?;
    model.push(Protocol::WholeFile, "main", "weights", noise(1, 100_000)).await?;
    Ok(model)
}

#[tokio::test]
async fn a_public_file_has_one_url_which_ends_when_it_is_hidden_blocked_or_purged() -> Result<()> {
    let first = Node::options().args(&["--url-lifetime=1ms"]).start().await?;
    let second = Node::options().beside(&first).start().await?;
    let model = public_file(&second).await?;
    let stranger = Client::new(&first.url).model(model.id());
    let file = stranger.resolve("main", "weights").await?;
    let elsewhere = stranger.at(&second.url).resolve("main", "weights").await?.url;
    ensure!(elsewhere == file.url.replace(&first.url, &second.url));
    ensure!(get(&file.url, None).await?.headers()["cache-control"] == "public, no-cache");
    let tag = format!("\"{}\"", file.etag);
    let statuses = async || {
        let mut statuses = Vec::new();
        for (url, known) in [(&file.url, None), (&elsewhere, None), (&file.url, Some(&*tag))] {
            // Its owner's read must not open it to others.
            model.resolve("main", "weights").await.ok();
            statuses.push(get(url, known).await?.status().as_u16());
        }
        anyhow::Ok(statuses)
    };
    for (private, expected) in [(true, [403; 3]), (false, [200, 200, 304])] {
        let settings = model.client().request(Method::PUT, "/api/models/ada/model/settings");
        settings.json(&json!({ "private": private })).send().await?.error_for_status()?;
        ensure!(statuses().await? == expected, "private: {private}");
    }
    second.operator.run(&["block", "add", &file.etag]).await?;
    ensure!(statuses().await? == [403; 3]);
    second.operator.run(&["block", "remove", &file.etag]).await?;
    model.purge(&file.etag).await?;
    ensure!(statuses().await? == [404; 3]);
    Ok(())
}

#[tokio::test]
async fn a_private_file_is_never_for_a_shared_cache() -> Result<()> {
    let node = Node::options().args(&["--public-cache-time=1h"]).start().await?;
    let (public, private) =
        (public_file(&node).await?, Client::new(&node.url).token(ADMIN_TOKEN).model("ada/private"));
    private.create(true).await?;
    private.push(Protocol::WholeFile, "main", "weights", noise(1, 100_000)).await?;
    for (model, said) in
        [(public, "public, max-age=3600"), (private, "private, max-age=3600, immutable")]
    {
        let url = model.resolve("main", "weights").await?.url;
        ensure!(get(&url, None).await?.headers()["cache-control"] == said);
    }
    Ok(())
}

#[tokio::test]
async fn the_operator_chooses_whose_pages_may_read() -> Result<()> {
    for (setting, allowed) in
        [("https://app.example.com/", Some("https://app.example.com")), ("none", None)]
    {
        let node = Node::options().args(&["--allow-origin", setting]).start().await?;
        let reply = get(&format!("{}/api/models", node.url), None).await?;
        ensure!(
            reply.headers().get("access-control-allow-origin").map(|it| it.to_str().unwrap())
                == allowed
        );
    }
    Ok(())
}

#[tokio::test]
async fn a_download_url_outlasts_its_time_only_while_it_moves_and_its_rights_stand() -> Result<()> {
    let node = Node::options().args(&["--url-lifetime=20s"]).start().await?;
    let model = public_file(&node).await?;
    model.push(Protocol::WholeFile, "main", "large", noise(2, 8 << 20)).await?;
    let moving = model.resolve("main", "large").await?.url;
    model.commit("main", &[Edit::Inline("note", b"later")]).await?;
    let idle = model.resolve("main", "large").await?.url;
    let http = reqwest::Client::builder().no_proxy().build()?;
    let range = async || http.get(&moving).header("range", "bytes=5-9").send().await;
    lab_scenarios::eventually("the idle URL has expired", async || {
        range().await?.error_for_status()?;
        Ok(http.head(&idle).send().await?.status() == 403)
    })
    .await?;
    ensure!(range().await?.bytes().await? == noise(2, 8 << 20)[5..10]);
    let settings = model.client().request(Method::PUT, "/api/models/ada/model/settings");
    settings.json(&json!({ "private": true })).send().await?.error_for_status()?;
    ensure!(range().await?.status() == 403);
    Ok(())
}
