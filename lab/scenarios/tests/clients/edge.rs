//! What caches, browsers and proxies rely on.

use anyhow::{Result, ensure};
use lab_cluster::{ADMIN_TOKEN, Node};
use lab_driver::{Client, Edit, Protocol, Repository};
use lab_scenarios::files::noise;
use lab_scenarios::{Deployment, Kind, RealClient, User};
use lab_tools::python::{HUB_0_16, HUB_0_25, XET_1_2, XET_1_4, XET_1_9};
use reqwest::{Method, Response};
use serde_json::json;

use crate::matrix::for_each;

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

async fn ensure_requests_fit_100_mb(count: u32, size: u64) -> Result<()> {
    let node = Node::start().await?;
    let model = public_file(&node).await?;
    let objects =
        Vec::from_iter((0..count).map(|it| json!({ "oid": format!("{it:064}"), "size": size })));
    let batch =
        json!({ "operation": "upload", "transfers": ["basic", "multipart"], "objects": objects });
    let answer = model.client().post("/ada/model.git/info/lfs/objects/batch", &batch).await?;
    let part = answer["objects"][0]["actions"]["upload"]["header"]["chunk_size"].as_str();
    let longest = part.map_or(Ok(size), str::parse)?;
    assert!(longest <= 100_000_000, "{count} of {size} bytes are sent {longest} at a time");
    Ok(())
}

#[tokio::test]
async fn the_parts_of_a_large_batch_are_no_longer_than_100_mb() -> Result<()> {
    ensure_requests_fit_100_mb(100, 5_000_000_000).await
}

#[tokio::test]
async fn a_file_of_more_than_one_part_is_asked_for_in_parts() -> Result<()> {
    ensure_requests_fit_100_mb(1, 150 << 20).await
}

#[tokio::test]
async fn python_creates_and_commits_under_a_path_prefix() -> Result<()> {
    const PROGRAM: &str = "\
for kind in ['model', 'dataset']:
    made = api.create_repo(arguments, repo_type=kind)
    assert (made.repo_id, made.repo_type) == (arguments, kind), repr(made)
    api.create_repo(arguments, repo_type=kind, exist_ok=True)
    api.upload_file(path_or_fileobj=b'text', path_in_repo='note', repo_id=arguments, repo_type=kind)
    assert open(hub.hf_hub_download(arguments, 'note', repo_type=kind)).read() == 'text'
";
    let listener = tokio::net::TcpListener::bind(lab_cluster::free_address()?).await?;
    let endpoint = format!("http://{}/hub", listener.local_addr()?);
    let node = Node::options().args(&["--public-url", &endpoint]).start().await?;
    let gateway = Client::new(&node.url);
    let forward = async move |head: axum::http::request::Parts, body: bytes::Bytes| {
        let request = gateway.request(head.method, &head.uri.to_string());
        let reply = request.headers(head.headers).body(body).send().await.unwrap();
        axum::http::Response::from(reply).map(axum::body::Body::new)
    };
    let (proxy, mut server) = (axum::Router::new().fallback(forward), tokio::task::JoinSet::new());
    server.spawn(
        axum::serve(listener, axum::Router::new().nest_service("/hub", proxy)).into_future(),
    );
    let user =
        User { endpoint, name: "ada".into(), token: node.operator.create_token("ada").await? };
    for_each(
        [HUB_0_16, HUB_0_25, XET_1_2, XET_1_4, XET_1_9].map(Kind::Python),
        async |index, kind| {
            RealClient::new(kind, &user)?
                .python(PROGRAM, json!(format!("ada/m{index}")))
                .await
                .map(drop)
        },
    )
    .await
}
