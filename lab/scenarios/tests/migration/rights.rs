//! Nobody may do more through a gateway than the legacy hub would let them.

use anyhow::{Context, Result, ensure};
use lab_cluster::{LEGACY_TOKEN, Lie};
use lab_driver::{Client, Content, Edit, Protocol, Repository, XetSession};
use lab_scenarios::eventually;
use reqwest::Method;
use serde_json::json;

use crate::world::{
    ADA, BOB, Setup, WEIGHTS, World, ensure_file, ensure_refused, first_large_file, weights,
};

pub(crate) const SHORT_MEMORY: &[&str] = &["--legacy-token-lifetime=100ms"];

pub(crate) fn through(world: &World, token: &str, id: &str) -> Repository {
    Client::new(&world.gateway.url).token(token).model(id)
}

/// Makes a private repository of Ada's on the legacy hub, with `weights(0)`.
pub(crate) async fn secret(world: &World, id: &str) -> Result<()> {
    let direct = world.direct(id);
    direct.create(true).await?;
    direct.push(Protocol::WholeFile, "main", WEIGHTS, weights(0)).await?;
    Ok(())
}

pub(crate) fn is_refused<T>(outcome: lab_driver::Result<T>) -> bool {
    outcome.is_err_and(|error| matches!(error.status(), Some(401 | 403 | 404)))
}

pub(crate) async fn ensure_readable(model: &Repository) -> Result<()> {
    model.batch_download(&Content::from(weights(0)).pointer().await).await?;
    ensure_file(model, "main", WEIGHTS, &weights(0)).await
}

/// Insists that `weights(0)` can be had neither by its path nor by its hash.
pub(crate) async fn ensure_closed(model: &Repository) -> Result<()> {
    let pointer = Content::from(weights(0)).pointer().await;
    ensure!(is_refused(model.batch_download(&pointer).await), "it was given by hash");
    ensure!(is_refused(model.resolve("main", WEIGHTS).await), "it was given by path");
    // A pass may be issued on the strength of a file that was resolved a moment ago.
    let revision = model.resolve("main", "README.md").await.map_or("main".into(), |it| it.commit);
    let url = model.api(&format!("xet-read-token/{revision}"));
    if let Ok(session) = XetSession::open(model.client(), &url).await {
        let status = session.reconstruction(&pointer.sha256, &(0..1)).await.err();
        ensure!(status.and_then(|it| it.status()) == Some(403), "the chunk API let it in");
    }
    Ok(())
}

pub(crate) async fn import(world: &World, line: &str, flags: &[&str]) -> Result<()> {
    let file = tempfile::NamedTempFile::new()?;
    std::fs::write(&file, line)?;
    let path = file.path().to_string_lossy();
    world.migrate(&[&["import-tokens", &path], flags].concat()).await.map(drop)
}

#[tokio::test]
async fn a_gated_repository_is_read_only_by_those_whom_the_hub_lets_in() -> Result<()> {
    let legacy = &["--user=cat:hf_cat", "--gated=ada/model", "--guests=cat:ada/model"];
    let mut world = World::with(Setup { legacy, ..Setup::default() }).await?;
    let model = world.old_model("ada/model").await?;
    model.commit("main", &[Edit::Inline("README.md", b"Ask Ada.")]).await?;
    let ours = world.gateway.operator.create_token("dan").await?;
    let outsiders = [BOB, "hf_unknown", &ours].map(|token| through(&world, token, "ada/model"));
    let guest = through(&world, "hf_cat", "ada/model");
    for is_copied in [false, true] {
        if is_copied {
            world.migrate(&["start"]).await?;
            world.blocked_by("gated").await?;
        }
        for outsider in &outsiders {
            ensure_closed(outsider).await?;
        }
        ensure_readable(&guest).await?;
        ensure_readable(&model).await?;
    }

    world.migrate(&["waive", "ada/model", "gated"]).await?;
    world.wait().await?;
    world.turn_off().await?;
    for outsider in outsiders.iter().chain([&guest]) {
        ensure_closed(outsider).await?;
    }
    ensure_readable(&model).await
}

#[tokio::test]
async fn a_repository_that_is_gated_after_it_was_copied_is_not_given_by_hash() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    world.old_model("ada/model").await?;
    world.migrate(&["start", "--no-switch"]).await?;
    world.wait().await?;
    let gate = |model: &mut serde_json::Value| model["gated"] = json!("manual");
    let _gated = liar.tell(Lie::edit(|_, path| path.ends_with("ada/model"), gate));
    let pointer = Content::from(weights(0)).pointer().await;
    for token in ["hf_unknown", BOB] {
        ensure!(is_refused(through(&world, token, "ada/model").batch_download(&pointer).await));
    }
    ensure_readable(&world.model("ada/model")).await
}

#[tokio::test]
async fn a_pass_ends_when_its_repository_is_gated_on_the_hub_before_the_start() -> Result<()> {
    let (world, liar) = World::with_liar(Setup { nodes: SHORT_MEMORY, ..Setup::default() }).await?;
    let model = world.old_model("ada/model").await?;
    let file = model.push(Protocol::WholeFile, "main", "rooted.bin", weights(1)).await?.pointer;
    let url = model.api("xet-read-token/main");
    let session = XetSession::open(&model.client().anonymous(), &url).await?;
    session.reconstruction(&file.sha256, &(0..1)).await?;

    let gate = |model: &mut serde_json::Value| model["gated"] = json!("manual");
    let _gated = liar.tell(Lie::edit(|_, path| path.ends_with("ada/model"), gate));
    eventually("the pass ends", async || {
        Ok(is_refused(session.reconstruction(&file.sha256, &(0..1)).await))
    })
    .await
}

#[tokio::test]
async fn a_plain_token_acts_for_its_namesake_on_the_hub_only_on_the_operators_word() -> Result<()> {
    let world = World::with(Setup { legacy: &["--user=dan:hf_dan"], ..Setup::default() }).await?;
    let dan = world.gateway.operator.create_token("dan").await?;
    let direct = Client::new(&world.legacy.url).token("hf_dan").model("dan/later");
    direct.create(true).await?;
    let model = through(&world, &dan, "dan/later");
    ensure!(is_refused(model.refs().await) && is_refused(model.delete().await));
    world.gateway.operator.run(&["token", "create", "dan", "--same-accounts"]).await?;
    model.push(Protocol::WholeFile, "main", WEIGHTS, weights(0)).await?;
    world.switch_all().await?;
    ensure_readable(&model).await
}

#[tokio::test]
async fn a_token_for_one_repository_never_reads_another_and_blocks_the_switch() -> Result<()> {
    let legacy = &["--user=ada:hf_narrow", "--narrow-tokens=hf_narrow:ada/one"];
    let mut world = World::with(Setup { legacy, ..Setup::default() }).await?;
    secret(&world, "ada/one").await?;
    secret(&world, "ada/two").await?;
    let [one, two] = ["ada/one", "ada/two"].map(|id| through(&world, "hf_narrow", id));
    ensure_closed(&two).await?;
    ensure!(one.client().list("/api/models").await?.iter().all(|it| it["id"] != "ada/two"));
    ensure_readable(&one).await?;
    one.push(Protocol::Xet, "main", "more.bin", weights(1)).await?;

    world.migrate(&["start"]).await?;
    world.blocked_by("unknown-rights").await?;
    import(&world, "hf_narrow ada", &["--only=ada/one"]).await?;
    world.migrate(&["start", "--repository=ada/one", "--repository=ada/two"]).await?;
    world.wait().await?;
    world.turn_off().await?;
    ensure_readable(&one).await?;
    ensure_closed(&two).await?;
    ensure!(is_refused(two.delete().await));
    Ok(())
}

#[tokio::test]
async fn a_limit_that_shows_only_later_is_remembered_after_the_switch() -> Result<()> {
    let legacy = &["--user=ada:hf_narrow", "--narrow-tokens=hf_narrow:ada/one"];
    let world = World::with(Setup { legacy, ..Setup::default() }).await?;
    secret(&world, "ada/one").await?;
    ensure_readable(&through(&world, "hf_narrow", "ada/one")).await?;
    secret(&world, "ada/two").await?;
    let two = through(&world, "hf_narrow", "ada/two");
    ensure_closed(&two).await?;

    world.migrate(&["waive", "*", "unknown-rights"]).await?;
    world.switch_all().await?;
    ensure_closed(&two).await
}

#[tokio::test]
async fn a_token_that_the_hub_calls_fine_grained_has_no_rights_without_the_hub() -> Result<()> {
    let legacy = &["--user=ada:hf_fine"];
    let (mut world, liar) = World::with_liar(Setup { legacy, ..Setup::default() }).await?;
    secret(&world, "ada/one").await?;
    world.switch_all().await?;
    let _fine = liar.tell(Lie::edit(
        |_, path| path == "/api/whoami-v2",
        |it| it["auth"] = json!({ "accessToken": { "role": "fineGrained" } }),
    ));
    ensure!(is_refused(through(&world, "hf_fine", "ada/new").create(true).await));
    ensure!(world.turn_off().await?.concat().contains(&crate::grants::id_of("hf_fine")));
    ensure_closed(&through(&world, "hf_fine", "ada/one")).await
}

#[tokio::test]
async fn a_guest_of_a_private_repository_reads_it_and_blocks_its_switch() -> Result<()> {
    let world =
        World::with(Setup { legacy: &["--guests=bob:ada/one"], ..Setup::default() }).await?;
    secret(&world, "ada/one").await?;
    through(&world, BOB, "ada/one").resolve("main", WEIGHTS).await?;
    world.migrate(&["start"]).await?;
    world.blocked_by("unknown-rights").await?;
    ensure_readable(&through(&world, BOB, "ada/one")).await
}

#[tokio::test]
async fn a_member_who_may_only_read_neither_purges_nor_deletes() -> Result<()> {
    let legacy = &["--user=cat:hf_cat:lab", "--reading-members=cat:lab"];
    let mut world = World::with(Setup { legacy, ..Setup::default() }).await?;
    secret(&world, "lab/model").await?;
    Client::new(&world.legacy.url).token("hf_cat").model("cat/own").create(true).await?;
    let sha256 = first_large_file(&world.model("lab/model")).await?;
    ensure!(is_refused(through(&world, "hf_cat", "lab/model").purge(&sha256).await));
    world.switch_all().await?;
    world.turn_off().await?;

    import(&world, "hf_imported dan lab:read", &[]).await?;
    world
        .gateway
        .operator
        .run(&["org", "add", "lab", "eve", "--role=read", "--same-accounts"])
        .await?;
    let eve = world.gateway.operator.create_token("eve").await?;
    for token in ["hf_cat", "hf_imported", &eve] {
        let model = through(&world, token, "lab/model");
        ensure!(is_refused(model.purge(&sha256).await) && is_refused(model.delete().await));
        ensure_readable(&model).await?;
    }
    through(&world, "hf_cat", "cat/own").delete().await?;
    world.gateway.operator.run(&["org", "add", "lab", "eve"]).await?;
    Ok(through(&world, &eve, "lab/model").delete().await?)
}

#[tokio::test]
async fn a_token_that_the_hub_has_revoked_loses_its_passes_and_upload_urls() -> Result<()> {
    let (world, liar) = World::with_liar(Setup { nodes: SHORT_MEMORY, ..Setup::default() }).await?;
    secret(&world, "ada/one").await?;
    world.switch_all().await?;
    let model = world.model("ada/one");
    let (hash, url) = model.resolve("main", WEIGHTS).await?.xet.context("no chunks on offer")?;
    let session = XetSession::open(model.client(), &url).await?;
    session.reconstruction(&hash, &(0..1)).await?;
    let content = Content::from(weights(1));
    let pointer = content.pointer().await;
    let actions = model.batch_upload(&pointer).await?.context("it was not asked for")?;

    // The token itself is never shown again.
    let _revoked = liar.tell(Lie::demoted(ADA, "hf_unknown"));
    eventually("the pass ends", async || {
        Ok(is_refused(session.reconstruction(&hash, &(0..1)).await))
    })
    .await?;
    ensure!(is_refused(Client::new(&world.gateway.url).verify(&actions, &pointer).await));
    ensure!(Client::new(&world.gateway.url).put(&actions, &pointer, &content).await.is_err());
    Ok(())
}

#[tokio::test]
async fn a_legacy_user_named_like_one_of_our_accounts_gets_none_of_its_rights() -> Result<()> {
    let legacy = &["--user=acme:hf_acme", "--user=dan:hf_dan", "--user=eve:hf_eve:acme"];
    let world = World::with(Setup { legacy, ..Setup::default() }).await?;
    Client::new(&world.legacy.url).token(BOB).model("bob/old").create(true).await?;
    world.switch_all().await?;
    let operator = &world.gateway.operator;
    operator.run(&["org", "add", "acme", "dan"]).await?;
    let (dan, bob) = (operator.create_token("dan").await?, operator.create_token("bob").await?);
    for (token, id) in [(&dan, "acme/new"), (&dan, "dan/new"), (&bob, "bob/new")] {
        through(&world, token, id).create(true).await?;
        through(&world, token, id).push(Protocol::Xet, "main", WEIGHTS, weights(0)).await?;
    }
    for token in ["hf_acme", "hf_dan", "hf_eve"] {
        for id in ["acme/new", "dan/new"] {
            ensure_closed(&through(&world, token, id)).await?;
            ensure!(is_refused(through(&world, token, id).delete().await));
        }
    }
    // The hub had Bob before we did, and the operator vouches for Dan.
    ensure_readable(&through(&world, BOB, "bob/new")).await?;
    import(&world, "hf_dan dan", &["--same-accounts"]).await?;
    ensure_readable(&through(&world, "hf_dan", "acme/new")).await
}

#[tokio::test]
async fn a_name_that_the_hub_had_first_is_not_taken_for_a_new_account() -> Result<()> {
    let world = World::with(Setup { legacy: &["--user=acme:hf_acme"], ..Setup::default() }).await?;
    Client::new(&world.gateway.url).token("hf_acme").get("/api/whoami-v2").await?;
    Client::new(&world.legacy.url).token(BOB).model("bob/old").create(true).await?;
    let operator = &world.gateway.operator;
    let commands: [&[&str]; 3] =
        [&["org", "create", "acme"], &["org", "add", "acme", "dan"], &["org", "add", "new", "bob"]];
    for command in commands {
        ensure_refused(operator.run(command).await, &["the legacy hub has an account named"])?;
    }
    for name in ["acme", "bob"] {
        let issued = operator.run(&["token", "create", name, "--new-user"]).await;
        ensure_refused(issued, &["is the name of an account already"])?;
    }
    ensure!(operator.json(&["token", "create", "bob"]).await?["shared_with_legacy"] == true);
    ensure!(operator.json(&["token", "create", "dan"]).await?["shared_with_legacy"] == false);
    Ok(())
}

#[tokio::test]
async fn our_account_has_no_rights_in_what_its_namesake_makes_on_the_hub() -> Result<()> {
    let legacy = &["--user=dan:hf_dan:acme"];
    let world = World::with(Setup { legacy, ..Setup::default() }).await?;
    let operator = &world.gateway.operator;
    let dan = operator.run(&["token", "create", "dan", "--new-user"]).await?.trim().to_owned();
    operator.run(&["org", "add", "acme", "dan"]).await?;
    for owner in ["dan", "acme"] {
        let theirs =
            Client::new(&world.legacy.url).token("hf_dan").model(&format!("{owner}/theirs"));
        for model in [theirs, through(&world, &dan, &format!("{owner}/ours"))] {
            model.create(true).await?;
            model.push(Protocol::WholeFile, "main", WEIGHTS, weights(0)).await?;
        }
    }
    for has_switched in [false, true] {
        if has_switched {
            world.switch_all().await?;
        }
        for owner in ["dan", "acme"] {
            let theirs = through(&world, &dan, &format!("{owner}/theirs"));
            ensure_closed(&theirs).await?;
            ensure!(is_refused(theirs.delete().await));
            ensure_readable(&through(&world, &dan, &format!("{owner}/ours"))).await?;
        }
        let listed = Client::new(&world.gateway.url).token(&dan).list("/api/models").await?;
        let ends_in_ours = |it: &serde_json::Value| it["id"].to_string().ends_with("/ours\"");
        ensure!(listed.len() == 2 && listed.iter().all(ends_in_ours), "{listed:?}");
    }
    operator.run(&["org", "create", "acme", "--same-accounts"]).await?;
    ensure_readable(&through(&world, &dan, "acme/theirs")).await?;
    ensure_closed(&through(&world, &dan, "dan/theirs")).await
}

#[tokio::test]
async fn tokens_that_had_no_repository_to_be_tried_on_gain_nothing_at_the_switch() -> Result<()> {
    let legacy = &[
        "--user=ada:hf_reader",
        "--read-only-tokens=hf_reader",
        "--user=cat:hf_cat:lab",
        "--reading-members=cat:lab",
    ];
    let mut world = World::with(Setup { legacy, ..Setup::default() }).await?;
    for token in ["hf_reader", "hf_cat"] {
        Client::new(&world.gateway.url).token(token).get("/api/whoami-v2").await?;
    }
    // No token is shown again while the hub lives, and the gateway forgets what it has seen.
    world.gateway.process.terminate().await?;
    world.gateway.process.restart().await?;
    secret(&world, "ada/one").await?;
    secret(&world, "lab/one").await?;
    world.switch_all().await?;
    world.turn_off().await?;
    for (token, id) in [("hf_reader", "ada/one"), ("hf_cat", "lab/one")] {
        ensure!(is_refused(through(&world, token, id).delete().await), "{token} may write");
        ensure_readable(&through(&world, token, id)).await?;
        through(&world, ADA, id).delete().await?;
    }
    Ok(())
}

#[tokio::test]
async fn no_request_tells_a_private_name_from_one_that_is_not_in_use() -> Result<()> {
    let world = World::start().await?;
    secret(&world, "ada/secret").await?;
    let routes = [
        "/api/models/ID/revision/%09",
        "/api/models/ID/revision/..%2Fx",
        "/api/models/ID/revision/main",
        "/api/models/ID/commits/%00",
        "/api/models/ID/tree/%0A",
        "/api/models/ID/refs",
        "/ID/resolve/%09/a",
        "/ID/resolve/main/..%2Fa",
    ];
    for (token, route) in [BOB, "hf_unknown"].into_iter().flat_map(|it| routes.map(|to| (it, to))) {
        let answer = async |id| {
            let client = Client::new(&world.gateway.url).token(token);
            let reply = client.request(Method::GET, &route.replace("ID", id)).send().await?;
            anyhow::Ok((reply.status(), reply.text().await?.replace(id, "ID")))
        };
        let (private, unused) = (answer("ada/secret").await?, answer("ada/unused").await?);
        ensure!(private == unused, "{route} gives {private:?}, and not {unused:?}");
    }
    Ok(())
}

#[tokio::test]
async fn the_legacy_operators_token_does_not_operate_tessera() -> Result<()> {
    let world = World::start().await?;
    let admin = Client::new(&world.gateway.operator.admin_url).token(LEGACY_TOKEN);
    ensure!(is_refused(admin.get("/api/tokens").await));
    let minting = admin.request(Method::POST, "/api/tokens").json(&json!({ "user": "ada" }));
    ensure!(minting.send().await?.status().is_client_error());
    Ok(())
}

#[tokio::test]
async fn an_owner_whom_the_hub_refused_by_mistake_gets_her_rights_back() -> Result<()> {
    let setup = Setup { legacy: &["--user=ada:hf_new"], nodes: SHORT_MEMORY, ..Setup::default() };
    let (world, liar) = World::with_liar(setup).await?;
    secret(&world, "ada/one").await?;
    world.switch_all().await?;
    secret(&world, "ada/two").await?;
    let [one, two] = ["ada/one", "ada/two"].map(|id| through(&world, "hf_new", id));
    let pointer = Content::from(weights(1)).pointer().await;

    let mistake =
        liar.tell(Lie::demoted("hf_new", BOB).only(|_, path| path.ends_with("/objects/batch")));
    eventually("her token is taken to be limited", async || {
        Ok(is_refused(two.batch_upload(&pointer).await)
            && is_refused(one.batch_upload(&pointer).await))
    })
    .await?;
    drop(mistake);
    eventually("it has its rights again", async || Ok(one.batch_upload(&pointer).await.is_ok()))
        .await?;
    ensure_readable(&one).await
}

#[tokio::test]
async fn a_token_that_only_reads_gets_its_rights_back_too() -> Result<()> {
    let legacy = &["--user=ada:hf_reader", "--read-only-tokens=hf_reader"];
    let setup = Setup { legacy, nodes: SHORT_MEMORY, ..Setup::default() };
    let (world, liar) = World::with_liar(setup).await?;
    secret(&world, "ada/one").await?;
    world.switch_all().await?;
    let one = through(&world, "hf_reader", "ada/one");

    let is_batch = |_: &_, path: &str| path.ends_with("/objects/batch");
    let mistake = liar.tell(Lie::demoted("hf_reader", BOB).only(is_batch));
    ensure_closed(&one).await?;
    drop(mistake);
    eventually("it reads again", async || Ok(ensure_readable(&one).await.is_ok())).await?;
    ensure!(is_refused(one.delete().await));
    Ok(())
}

#[tokio::test]
async fn a_hub_that_forgets_every_token_closes_no_switched_repository_within_the_grace()
-> Result<()> {
    let nodes = &[SHORT_MEMORY[0], "--legacy-token-grace=1h"];
    let setup = Setup { legacy: &["--user=ada:hf_second"], nodes, ..Setup::default() };
    let (world, liar) = World::with_liar(setup).await?;
    secret(&world, "ada/one").await?;
    let one = through(&world, "hf_second", "ada/one");
    ensure_readable(&one).await?;
    world.switch_all().await?;

    let lying = liar.tell(Lie::refuse(|_, path| path == "/api/whoami-v2", 401, ""));
    // Trying a token takes fewer requests than this, so the gateway has acted on the lie.
    eventually("the hub has been asked again and again", async || {
        ensure_readable(&one).await?;
        Ok(lying.times() > 32)
    })
    .await?;
    one.push(Protocol::Xet, "main", WEIGHTS, weights(1)).await?;
    Ok(())
}
