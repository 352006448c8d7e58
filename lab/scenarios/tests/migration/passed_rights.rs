//! A request that is passed on to the legacy hub obeys what Tessera's own routes obey.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use anyhow::{Result, ensure};
use axum::response::IntoResponse;
use lab_driver::{Client, Edit, Protocol};
use lab_scenarios::eventually;
use reqwest::{Method, RequestBuilder, StatusCode};
use serde_json::json;
use tessera_accounts::Access;
use tessera_chunking::Sha256;

use crate::ceilings::limit_as_before;
use crate::denials::collect;
use crate::front::Asked;
use crate::git::{Checkout, ID, world_with_git};
use crate::restores::{back_up, restore};
use crate::rights::import;
use crate::urls::{ensure_status, urls_of};
use crate::world::{
    ADA, BOB, NOTE, Setup, WEIGHTS, World, ensure_file, ensure_refused, status, weights, write_note,
};

fn ada(world: &World) -> Client {
    Client::new(&world.gateway.url).token(ADA)
}

async fn answer(request: RequestBuilder) -> Result<(u16, String)> {
    let reply = request.send().await?;
    Ok((reply.status().as_u16(), reply.text().await?))
}

async fn rename(client: &Client, from: &str, to: &str) -> u16 {
    status(client.post("/api/repos/move", &json!({ "fromRepo": from, "toRepo": to })).await)
}

/// Makes Ada a reader of `lab`, although the hub lets her write there.
async fn demote(world: &mut World) -> Result<()> {
    limit_as_before(&mut world.gateway, "ada", Some(Access::Read)).await?;
    eventually("her commits are refused", async || {
        Ok(status(write_note(&world.model(ID), "first").await) == 403)
    })
    .await
}

#[tokio::test]
async fn a_reader_fetches_with_git_and_cannot_push() -> Result<()> {
    let (mut world, _liar) = world_with_git(Setup::default()).await?;
    demote(&mut world).await?;
    let checkout = Checkout::of(&world, ID, ADA).await?;
    ensure_refused(checkout.push_note("second", "").await, &["403"])?;
    ensure_file(&world.model(ID), "main", NOTE, b"first").await
}

#[tokio::test]
async fn a_rename_needs_the_right_to_its_new_name() -> Result<()> {
    let (mut world, _liar) = world_with_git(Setup::default()).await?;
    world.old_model("ada/own").await?;
    demote(&mut world).await?;
    ensure!(rename(&ada(&world), "ada/own", "lab/official").await == 403);
    ensure!(rename(&ada(&world), "ada/own", "ada/other").await == 200);
    Ok(())
}

#[tokio::test]
async fn a_rename_needs_room_under_its_new_owner() -> Result<()> {
    let (world, _liar) = world_with_git(Setup::default()).await?;
    let operator = &world.gateway.operator;
    for account in ["ada", "lab"] {
        operator.run(&["quota", "set", account, "1MB"]).await?;
    }
    ensure!(rename(&ada(&world), ID, "ada/code").await == 403);
    ensure!(rename(&ada(&world), ID, "lab/other").await == 200);
    operator.run(&["quota", "set", "ada", "3MB"]).await?;
    ensure!(rename(&ada(&world), "lab/other", "ada/code").await == 200);
    Ok(())
}

#[tokio::test]
async fn a_push_needs_room_for_what_git_carries() -> Result<()> {
    let (world, _liar) = world_with_git(Setup::default()).await?;
    world.gateway.operator.run(&["quota", "set", "lab", "1MB"]).await?;
    let checkout = Checkout::of(&world, ID, ADA).await?;
    checkout.push_note("small", "").await?;
    checkout.run("head -c 3000000 /dev/urandom > inline.dat").await?;
    ensure_refused(checkout.push_note("large", "").await, &["storage quota exceeded"])?;
    ensure_file(&world.direct(ID), "main", NOTE, b"small").await
}

#[tokio::test]
async fn another_site_cannot_write_with_a_token_that_the_browser_remembers() -> Result<()> {
    let (world, _liar) = world_with_git(Setup::default()).await?;
    for (origin, expected) in [("https://other.example", 403), (&world.gateway.url, 200)] {
        let request = ada(&world).anonymous().request(Method::POST, "/api/repos/move");
        let request = request.basic_auth("ada", Some(ADA)).header("origin", origin);
        let form = json!({ "fromRepo": ID, "toRepo": "lab/taken" }).to_string();
        let (status, _) = answer(request.header("content-type", "text/plain").body(form)).await?;
        ensure!(status == expected, "{origin} got {status}");
    }
    Ok(())
}

#[tokio::test]
async fn a_private_repository_answers_a_stranger_as_a_missing_one_does() -> Result<()> {
    let (world, _liar) = world_with_git(Setup::default()).await?;
    let ada = ada(&world);
    let answers = async |name: &str| {
        let mut all = Vec::new();
        for stranger in [ada.anonymous(), ada.token(BOB), ada.token("a password")] {
            let renaming = json!({ "fromRepo": name, "toRepo": "bob/mine" }).to_string();
            for (method, path, body) in [
                (Method::GET, format!("/{name}"), ""),
                (Method::GET, format!("/api/v1/repos/{name}"), ""),
                (Method::GET, format!("/{name}.git/info/refs?service=git-upload-pack"), ""),
                (Method::GET, format!("/{name}.git/info/refs?service=git-receive-pack"), ""),
                (Method::POST, format!("/{name}.git/git-upload-pack"), "0000"),
                (Method::POST, format!("/{name}.git/git-receive-pack"), "0000"),
                (Method::POST, format!("/api/models/{name}/like"), ""),
                (Method::POST, "/api/actions".to_owned(), name),
                (Method::POST, "/api/repos/move".to_owned(), &renaming),
            ] {
                let request = stranger.request(method, &path).header("cookie", "session=1");
                let (status, text) = answer(request.body(body.to_owned())).await?;
                all.push(format!("{path} {status} {text}").replace(name, "NAME"));
            }
        }
        anyhow::Ok(all)
    };
    let ensure_hidden = async |names: &[&str]| {
        let missing = answers("ada/absent").await?;
        for name in names {
            for (told, expected) in answers(name).await?.iter().zip(&missing) {
                ensure!(told == expected, "{name}: {told}, and not {expected}");
            }
        }
        Ok(())
    };
    for id in ["ada/secret", "ada/former"] {
        world.direct(id).create(true).await?;
    }
    ensure!(rename(&ada, "ada/former", "ada/zeus").await == 200);
    ensure_hidden(&["ada/secret", "ada/former"]).await?;
    world.switch_all().await?;
    world.model("ada/native").create(true).await?;
    ensure_hidden(&["ada/secret", "ada/former", "ada/native"]).await?;
    ensure!(answer(ada.request(Method::GET, "/ada/former")).await?.0 == 410);

    // The hub still shows what has been hidden here.
    let hiding = ada.request(Method::PUT, &format!("/api/models/{ID}/settings"));
    ensure!(answer(hiding.json(&json!({ "private": true }))).await?.0 == 200);
    let path = format!("/api/resolve-cache/models/{ID}/main/{NOTE}");
    ensure!(answer(ada.anonymous().request(Method::GET, &path)).await?.0 == 401);
    Ok(())
}

#[tokio::test]
async fn no_other_spelling_of_our_own_routes_is_passed_on() -> Result<()> {
    let (world, _liar) = world_with_git(Setup::default()).await?;
    let batch = "/lab/code.git/info/lfs/objects/batch";
    for (method, written, meant) in [
        (Method::POST, "/lab/code.git/info/lfs/objects/batch/", Some(batch)),
        (Method::POST, "//lab/code.git/INFO/lfs/objects/%62atch", Some(batch)),
        (Method::POST, "/lab%2Fcode.git/info/lfs/objects/batch", Some(batch)),
        (Method::POST, "/lab/code.git/info/lfs/objects%5Cbatch;x", None),
        (Method::GET, "/api/models/?author=Lab", Some("/api/models?author=Lab")),
        (Method::GET, "//lab/code/resolve/a%2Fb/C%23d", Some("/lab/code/resolve/a%2Fb/C%23d")),
    ] {
        let reply = ada(&world).request(method, written).send().await?;
        let location = reply.headers().get("location").and_then(|it| it.to_str().ok());
        let status = if meant.is_some() { 307 } else { 400 };
        ensure!(reply.status() == status && location == meant, "{written}: {reply:?}");
    }
    Ok(())
}

#[tokio::test]
async fn a_block_outlasts_the_branch_that_had_the_file() -> Result<()> {
    let (world, _liar) = world_with_git(Setup::default()).await?;
    let checkout = Checkout::of(&world, ID, ADA).await?;
    for (model, secret) in [(world.direct(ID), "unrecorded"), (world.model(ID), "recorded")] {
        model.create_branch("side", "main").await?;
        let commit = model.commit("side", &[Edit::Inline("env.txt", secret.as_bytes())]).await?;
        let file = Sha256::of(secret.as_bytes()).to_string();
        world.gateway.operator.run(&["block", "add", &file]).await?;
        model.delete_branch("side").await?;
        ensure_refused(checkout.run(&format!("git fetch origin {commit}")).await, &["blocked"])?;
        let path = format!("/api/resolve-cache/models/{ID}/{commit}/env.txt");
        ensure!(answer(ada(&world).request(Method::GET, &path)).await?.0 == 403);
        Checkout::of(&world, ID, BOB).await?;
    }
    let by_blob = "git fetch origin $(printf recorded | git hash-object --stdin)";
    ensure_refused(checkout.run(by_blob).await, &["blocked"])
}

/// The path and query by which the hub itself serves the weights.
async fn signed_by_the_hub(world: &World) -> Result<String> {
    let path = format!("/api/resolve-cache/models/{ID}/main/{WEIGHTS}");
    let redirect = ada(world).anonymous().request(Method::GET, &path).send().await?;
    Ok(redirect.headers()["location"].to_str()?.replace(&world.gateway.url, ""))
}

#[tokio::test]
async fn a_url_that_the_hub_has_signed_ends_when_a_killed_prune_is_run_again() -> Result<()> {
    let (world, _liar) = world_with_git(Setup::default()).await?;
    let (anybody, link) = (ada(&world).anonymous(), signed_by_the_hub(&world).await?);
    let follow = || anybody.request(Method::GET, &link).send();
    ensure!(follow().await?.bytes().await? == weights(0));
    world.switch_all().await?;
    world.model(ID).push(Protocol::WholeFile, "main", WEIGHTS, weights(1)).await?;

    let (mut other, prune) = (world.another_gateway().await?, ["prune", ID, "--keep-last", "1"]);
    let gate = other.gates.close("prune-before-spreading")?;
    let mut command = other.operator.command(&prune)?.spawn()?;
    gate.reached().await?;
    other.process.kill();
    command.kill().await?;
    world.gateway.operator.run(&prune).await?;
    assert_eq!(follow().await?.status(), 410);
    Ok(())
}

#[tokio::test]
async fn a_url_that_the_hub_has_signed_ends_with_its_file() -> Result<()> {
    let (world, _liar) = world_with_git(Setup::default()).await?;
    let (anybody, model) = (ada(&world).anonymous(), world.model(ID));
    let link = signed_by_the_hub(&world).await?;
    let follow = || anybody.request(Method::GET, &link).send();
    ensure!(link.starts_with('/') && follow().await?.bytes().await? == weights(0), "{link}");
    world.switch_all().await?;
    let files = json!({ "deletions": { "sha": [Sha256::of(&weights(0)).to_string()] } });
    ada(&world).post(&format!("/api/models/{ID}/lfs-files/batch"), &files).await?;
    ensure!(follow().await?.status() == 410);
    model.delete().await?;
    ensure!(follow().await?.status() == 401);
    Ok(())
}

#[tokio::test]
async fn a_limit_that_the_hub_lacks_holds_for_a_cookie_and_a_password_too() -> Result<()> {
    const CREDENTIALS: [(&str, &str); 2] =
        [("cookie", "session=ada"), ("authorization", "Basic YWRhOnNlc2FtZQ==")];
    let log_in = |mut asked: Asked| {
        let is_adas = CREDENTIALS.iter().any(|(name, value)| asked.has(name, value));
        if is_adas && asked.path() != "/api/whoami-v2" {
            asked.head.headers.insert("authorization", format!("Bearer {ADA}").parse().unwrap());
        }
        asked.forward()
    };
    let (mut world, _front) =
        World::with_front(Setup { legacy: &["--git"], ..Setup::default() }, log_in).await?;
    world.old_model(ID).await?;
    world.old_model("ada/own").await?;
    demote(&mut world).await?;
    for (name, value) in CREDENTIALS {
        let ask =
            |method, path: &str| ada(&world).anonymous().request(method, path).header(name, value);
        for (from, to, expected) in [
            (ID, "lab/other", 403),
            ("ada/own", "lab/own", 403),
            ("ada/own", "ada/other", 200),
            ("ada/other", "ada/own", 200),
        ] {
            let body = json!({ "fromRepo": from, "toRepo": to });
            let told = answer(ask(Method::POST, "/api/repos/move").json(&body)).await?;
            ensure!(told.0 == expected, "{name}, {from} to {to}: {told:?}");
        }
        for (service, expected) in [("upload", 200), ("receive", 403)] {
            let path = format!("/{ID}.git/info/refs?service=git-{service}-pack");
            let told = answer(ask(Method::GET, &path)).await?;
            ensure!(told.0 == expected, "{name}, {service}: {told:?}");
        }
    }
    Ok(())
}

#[tokio::test]
async fn a_hiding_that_is_passed_on_holds_on_every_gateway_once_it_is_acknowledged() -> Result<()> {
    let is_hidden = Arc::new(AtomicBool::new(false));
    let hide = move |asked: Asked| {
        let is_settings = asked.path().ends_with("/settings");
        let is_hidden = is_hidden.fetch_or(is_settings, SeqCst);
        async move {
            if is_settings {
                return Ok("{}".into_response());
            } else if !(is_hidden && asked.path().starts_with("/api/models")) {
                return asked.forward().await;
            }
            let (head, body) = asked.forward().await?.into_parts();
            let text = String::from_utf8(axum::body::to_bytes(body, usize::MAX).await?.into())?;
            Ok((head, text.replace(r#""private":false"#, r#""private":true "#)).into_response())
        }
    };
    let (world, _front) = World::with_front(Setup::default(), hide).await?;
    let (model, other) = (world.old_model(ID).await?, world.another_gateway().await?);
    let urls = urls_of(&Client::new(&other.url).model(ID)).await?;
    for gateway in [&world.gateway.url, &other.url] {
        ensure_status(gateway, &urls, 200).await?;
    }
    let hiding = ada(&world).request(Method::PUT, &model.api("settings"));
    ensure!(answer(hiding.json(&json!({ "private": true, "gated": false }))).await?.0 == 200);
    for gateway in [&world.gateway.url, &other.url] {
        ensure_status(gateway, &urls, 403).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_block_holds_for_the_blob_and_the_tree_of_a_commit_that_no_gateway_saw() -> Result<()> {
    let (world, _liar) = world_with_git(Setup::default()).await?;
    let (checkout, direct) = (Checkout::of(&world, ID, ADA).await?, world.direct(ID));
    // In their tree's pack, the secret is a delta of the longer file.
    let secret = String::from_iter((0..500).map(|it| format!("{it}\n")));
    let longer = format!("{secret}500\n");
    direct.create_branch("side", "main").await?;
    let files = [("d/a", &*secret), ("d/b", &longer), ("e/a", &secret[2..]), ("e/b", &longer)];
    let files = files.map(|(path, text)| Edit::Inline(path, text.as_bytes()));
    let commit = direct.commit("side", &files).await?;
    checkout.run("git fetch -q").await?;
    direct.delete_branch("side").await?;
    world
        .gateway
        .operator
        .run(&["block", "add", &Sha256::of(secret.as_bytes()).to_string()])
        .await?;
    let stranger = Checkout::of(&world, ID, BOB).await?;
    let fetch = async |path: &str| {
        let id = checkout.run(&format!("git rev-parse {commit}:{path}")).await?;
        stranger.run(&format!("git fetch origin {id}")).await
    };
    for path in ["d/a", "d"] {
        ensure_refused(fetch(path).await, &["blocked"])?;
    }
    for path in ["d/b", "e"] {
        fetch(path).await?;
    }
    Ok(())
}

/// A world in which [`ID`] has switched, and the path of a URL that the hub itself has signed for its weights.
async fn with_the_hubs_own_url() -> Result<(World, [String; 1])> {
    let world = World::start().await?;
    world.old_model(ID).await?;
    let url = [world.direct(ID).resolve("main", WEIGHTS).await?.url.replace(&world.legacy.url, "")];
    ensure_status(&world.gateway.url, &url, 200).await?;
    world.switch_all().await?;
    Ok((world, url))
}

#[tokio::test]
async fn a_url_from_the_hub_itself_ends_with_a_purge_that_a_restore_repeats() -> Result<()> {
    let (mut world, url) = with_the_hubs_own_url().await?;
    back_up(&world).await?;
    world.model(ID).purge(&Sha256::of(&weights(0)).to_string()).await?;
    collect(&world).await?;
    restore(&mut world).await?;
    ensure!(status(world.model(ID).resolve("main", WEIGHTS).await) == 404);
    ensure_status(&world.gateway.url, &url, 410).await
}

#[tokio::test]
async fn a_url_from_the_hub_itself_stays_ended_after_a_restore_from_before_the_switch() -> Result<()>
{
    let mut world = World::start().await?;
    world.old_model(ID).await?;
    let url = [world.direct(ID).resolve("main", WEIGHTS).await?.url.replace(&world.legacy.url, "")];
    back_up(&world).await?;
    world.switch_all().await?;
    world.model(ID).purge(&Sha256::of(&weights(0)).to_string()).await?;
    restore(&mut world).await?;
    ensure_status(&world.gateway.url, &url, 410).await
}

#[tokio::test]
async fn a_url_from_the_hub_itself_ends_with_the_first_order_to_switch() -> Result<()> {
    // The same URLs with the signature in their path.
    let unmarked = async |mut asked: Asked| {
        if let Some(rest) = asked.path().strip_prefix("/files/") {
            asked.head.uri = format!("/storage/{}", rest.replace('/', "?signature=")).parse()?;
        }
        asked.forward().await
    };
    let (world, _front) = World::with_front(Setup::default(), unmarked).await?;
    world.old_model(ID).await?;
    let url = world.direct(ID).resolve("main", WEIGHTS).await?.url.replace(&world.legacy.url, "");
    let urls = [url.replace("/storage/", "/files/").replace("?signature=", "/"), url];
    world.migrate(&["start", "--no-switch"]).await?;
    ensure_status(&world.gateway.url, &urls, 200).await?;
    world.switch_all().await?;
    ensure_status(&world.gateway.url, &urls, 410).await?;
    world.migrate(&["start", "--no-switch"]).await?;
    ensure_status(&world.gateway.url, &urls, 410).await
}

#[tokio::test]
#[should_panic = "known issue"]
async fn known_issue_a_url_that_is_signed_in_its_path_outlives_a_deletion_if_it_gives_json() {
    let path = format!("/files/{}", Sha256::of(b"a signature"));
    let storage = async |asked: Asked| match asked.path().starts_with("/files/") {
        true => Ok(axum::response::IntoResponse::into_response(axum::Json(["a private file"]))),
        false => asked.forward().await,
    };
    let answer = async {
        let (world, _front) = World::with_front(Setup::default(), storage).await?;
        let model = world.old_model(ID).await?;
        world.switch_all().await?;
        model.delete().await?;
        anyhow::Ok(reqwest::get(format!("{}{path}", world.gateway.url)).await?.status())
    };
    assert_ne!(answer.await.unwrap(), 200, "known issue");
}

#[tokio::test]
async fn a_page_whose_query_only_looks_signed_outlives_the_first_order_to_switch() -> Result<()> {
    let pages = async |asked: Asked| {
        let headers = match &*asked.path() {
            "/issues" => [("content-type", "application/json"), ("vary", "cookie")],
            "/reset" => [("content-type", "text/html"), ("vary", "cookie")],
            "/stored" => [("content-type", "text/html"), ("accept-ranges", "bytes")],
            _ => return asked.forward().await,
        };
        Ok(axum::response::IntoResponse::into_response((headers, "{}")))
    };
    let (world, _front) = World::with_front(Setup::default(), pages).await?;
    world.old_model(ID).await?;
    world.switch_all().await?;
    let pages = ["/issues?assignee=0", "/reset?token=a"].map(String::from);
    ensure_status(&world.gateway.url, &pages, 200).await?;
    let files = ["/issues?X-Sig=0", "/issues?hmacsig=0", "/stored?token=a"].map(String::from);
    ensure_status(&world.gateway.url, &files, 410).await
}

#[tokio::test]
async fn an_upload_goes_to_the_hub_by_the_links_that_a_gateway_gave_out() -> Result<()> {
    // As for a pull request, the hub takes a stranger's files.
    let lenient = |mut asked: Asked| {
        if asked.path().ends_with("/objects/batch") && asked.has("authorization", "Bearer hf_bob") {
            asked.head.headers.insert("authorization", format!("Bearer {ADA}").parse().unwrap());
        }
        asked.forward()
    };
    let legacy = &["--multipart-threshold=3MB", "--part-size=3MB"];
    let (world, _front) = World::with_front(Setup { legacy, ..Setup::default() }, lenient).await?;
    world.old_model(ID).await?;
    world.migrate(&["start", "--no-switch"]).await?;
    let (route, http) = (format!("/{ID}.git/info/lfs/objects/batch"), reqwest::Client::new());
    for bytes in [weights(1), [weights(2), weights(3)].concat()] {
        let objects = json!([{ "oid": Sha256::of(&bytes).to_string(), "size": bytes.len() }]);
        let batch =
            json!({ "operation": "upload", "transfers": ["multipart"], "objects": objects });
        let offer = ada(&world).token(BOB).post(&route, &batch).await?;
        let upload = &offer["objects"][0]["actions"]["upload"];
        let href = upload["href"].as_str().unwrap_or_default();
        ensure!(href.starts_with(&world.gateway.url), "{offer}");
        let last = if bytes.len() > 3_000_000 {
            for (number, part) in ["00001", "00002"].into_iter().zip(bytes.chunks(3_000_000)) {
                let url = upload["header"][number].as_str().unwrap_or_default();
                http.put(url).body(part.to_vec()).send().await?.error_for_status()?;
            }
            http.post(href).json(&json!({}))
        } else {
            http.put(href).body(bytes)
        };
        last.send().await?.error_for_status()?;
        let held = ada(&world).at(&world.legacy.url).post(&route, &batch).await?;
        ensure!(held["objects"][0]["actions"].is_null(), "{held}");
    }
    Ok(())
}

#[tokio::test]
async fn a_hub_that_sends_strangers_to_its_login_gives_no_private_name_away() -> Result<()> {
    for status in [StatusCode::FOUND, StatusCode::OK] {
        let pages = move |asked: Asked| async move {
            let path = asked.path();
            if !path.starts_with("/ada/") || path.matches('/').count() > 2 {
                return asked.forward().await;
            }
            Ok((status, [("location", format!("/login?next={path}"))], path).into_response())
        };
        let (world, _front) = World::with_front(Setup::default(), pages).await?;
        world.direct("ada/secret").create(true).await?;
        world.switch_all().await?;
        for name in ["/ada/secret", "/ada/absent"] {
            let page =
                ada(&world).anonymous().request(Method::GET, name).header("cookie", "session=1");
            let reply = page.send().await?;
            ensure!(reply.status() == status, "{name}: {reply:?}");
            ensure!(reply.headers()["location"] == format!("/login?next={name}"), "{reply:?}");
            ensure!(reply.text().await? == name);
        }
    }
    Ok(())
}

#[tokio::test]
async fn a_block_holds_on_a_hub_that_speaks_only_gits_older_protocol() -> Result<()> {
    // It serves any object by its id, to those who ask in that protocol.
    let older = async |mut asked: Asked| {
        asked.head.headers.remove("git-protocol");
        let is_by_id = asked.has("x-by-id", "1");
        if is_by_id { Ok("secret".into_response()) } else { asked.forward().await }
    };
    let (world, _front) =
        World::with_front(Setup { legacy: &["--git"], ..Setup::default() }, older).await?;
    world.old_model(ID).await?;
    let blob = tessera_catalog::BlobId::of(b"secret").to_string();
    let requests = [
        (Method::POST, "git-upload-pack".to_owned(), format!("0032want {blob}\n00000009done\n")),
        (Method::GET, format!("objects/{}/{}", &blob[..2], &blob[2..]), String::new()),
    ];
    for expected in ["secret", "blocked"] {
        for (method, route, body) in requests.clone() {
            let request = ada(&world).request(method, &format!("/{ID}.git/{route}"));
            let (_, text) = answer(request.header("x-by-id", "1").body(body)).await?;
            ensure!(text.contains(expected), "{route}: {text}");
        }
        world.gateway.operator.run(&["block", "add", &Sha256::of(b"secret").to_string()]).await?;
    }
    Checkout::of(&world, ID, BOB).await.map(drop)
}

#[tokio::test]
async fn a_purge_ends_no_download_of_the_same_bytes_from_a_space() -> Result<()> {
    let as_a_space = |mut asked: Asked| {
        let target = asked.head.uri.to_string().replace("/spaces/lab/demo", "/lab/twin");
        asked.head.uri = target.parse().unwrap();
        asked.forward()
    };
    let (world, _front) = World::with_front(Setup::default(), as_a_space).await?;
    world.old_model("lab/twin").await?;
    let (model, file) = (world.old_model(ID).await?, Sha256::of(&weights(0)).to_string());
    world.switch_all().await?;
    model.purge(&file).await?;
    let batch =
        json!({ "operation": "download", "objects": [{ "oid": file, "size": weights(0).len() }] });
    let offer = ada(&world).post("/spaces/lab/demo.git/info/lfs/objects/batch", &batch).await?;
    let by_hash = offer["objects"][0]["actions"]["download"]["href"].as_str().unwrap_or_default();
    for url in [by_hash, &format!("{}/spaces/lab/demo/resolve/main/{WEIGHTS}", world.gateway.url)] {
        let reply = reqwest::get(url).await?.error_for_status()?;
        ensure!(reply.url().as_str().starts_with(&world.gateway.url), "{reply:?}");
        ensure!(reply.bytes().await? == weights(0));
    }
    Ok(())
}

#[tokio::test]
async fn a_reader_makes_no_repository_by_the_hubs_own_form() -> Result<()> {
    let form = |mut asked: Asked| {
        if asked.has("cookie", "session=ada") {
            asked.head.headers.insert("authorization", format!("Bearer {ADA}").parse().unwrap());
        }
        if asked.path() == "/new" {
            asked.head.uri = "/api/repos/create".parse().unwrap();
        }
        asked.forward()
    };
    let (mut world, _front) = World::with_front(Setup::default(), form).await?;
    world.old_model(ID).await?;
    demote(&mut world).await?;
    for (header, value) in [("cookie", "session=ada"), ("authorization", "Bearer hf_ada")] {
        let request = ada(&world).anonymous().request(Method::POST, "/new").header(header, value);
        let told = answer(request.json(&json!({ "uid": 7, "name": header }))).await?;
        ensure!(told.0 == 403, "{header}: {told:?}");
    }
    Ok(())
}

#[tokio::test]
async fn a_token_that_was_imported_to_read_in_an_organisation_does_not_push_there() -> Result<()> {
    let (world, _liar) = world_with_git(Setup::default()).await?;
    import(&world, "hf_ada ada lab:read", &[]).await?;
    let checkout = Checkout::of(&world, ID, ADA).await?;
    ensure_refused(checkout.push_note("second", "").await, &["403"])
}
