//! While the legacy hub is on, its answer for a token and a repository overrules what Tessera has recorded.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use axum::response::IntoResponse;
use lab_cluster::Lie;
use lab_driver::Client;
use lab_scenarios::eventually;
use reqwest::Method;
use serde_json::json;
use tokio::time::sleep;

use crate::front::Asked;
use crate::grants::show;
use crate::rights::{
    SHORT_MEMORY, ensure_closed, ensure_readable, import, is_refused, secret, through,
};
use crate::trials::limit_cat;
use crate::withdrawn::{CAT, is_whoami, with_cat};
use crate::world::{BOB, Setup, World, ensure_refused, status, texts, write_note};

const LIFETIME: Duration = Duration::from_secs(2);
const TWO_SECONDS: &[&str] = &["--legacy-token-lifetime=2s"];

/// Lets the hub's earlier answers lapse, and then has the token's record renewed by a request about no repository.
async fn renew_after_a_lifetime(world: &World, token: &str) -> Result<()> {
    sleep(LIFETIME).await;
    Ok(Client::new(&world.gateway.url).token(token).get("/api/whoami-v2").await.map(drop)?)
}

#[tokio::test]
async fn a_member_whom_the_hub_lowers_stops_writing_within_a_lifetime() -> Result<()> {
    let (mut world, _liar) = with_cat(TWO_SECONDS).await?;
    let (old, new) = (through(&world, CAT, "lab/one"), through(&world, CAT, "lab/new"));
    new.create(true).await?;
    write_note(&old, "as a writer").await?;
    world.legacy.process.launch.arguments.push("--reading-members=cat:lab".into());
    world.legacy.process.restart().await?;
    renew_after_a_lifetime(&world, CAT).await?;
    for model in [&old, &new] {
        ensure!(is_refused(write_note(model, "as a reader").await), "Cat may write");
    }
    ensure_readable(&old).await
}

#[tokio::test]
async fn a_fresh_record_hides_no_refusal_in_a_repository_outside_its_sample() -> Result<()> {
    let legacy =
        &["--user=cat:hf_cat:lab", "--user=dan:hf_reader:lab", "--reading-members=dan:lab"];
    let (world, liar) = World::with_liar(Setup { legacy, nodes: TWO_SECONDS, bug: None }).await?;
    for id in ["lab/a", "lab/b", "lab/c"] {
        secret(&world, id).await?;
    }
    show(&world, CAT).await?;
    world.switch_all().await?;
    let model = through(&world, CAT, "lab/c");
    write_note(&model, "before").await?;
    let _limit = limit_cat(&liar);
    renew_after_a_lifetime(&world, CAT).await?;
    ensure!(is_refused(write_note(&model, "after").await), "Cat may write");
    Ok(())
}

#[tokio::test]
async fn a_token_that_is_refused_in_all_its_users_repositories_is_out_until_that_ends() -> Result<()>
{
    let setup = Setup { legacy: &["--user=ada:hf_second"], nodes: TWO_SECONDS, bug: None };
    let (world, liar) = World::with_liar(setup).await?;
    secret(&world, "ada/one").await?;
    let one = through(&world, "hf_second", "ada/one");
    show(&world, "hf_second").await?;
    world.switch_all().await?;
    ensure_readable(&one).await?;

    let suspended =
        liar.tell(Lie::demoted("hf_second", BOB).only(|method, path| !is_whoami(method, path)));
    sleep(LIFETIME).await;
    ensure_closed(&one).await?;
    suspended.end();
    eventually("it writes again", async || Ok(write_note(&one, "back").await.is_ok())).await
}

#[tokio::test]
async fn a_repository_that_takes_nobodys_uploads_limits_no_token() -> Result<()> {
    let setup = Setup { legacy: &["--user=cat:hf_cat"], ..Setup::default() };
    let (world, liar) = World::with_liar(setup).await?;
    Client::new(&world.legacy.url).token(CAT).model("cat/archived").create(true).await?;
    let archive = |answer: &mut serde_json::Value| {
        if answer["objects"][0]["actions"]["upload"].is_object() {
            answer["objects"][0]["actions"].take();
            answer["objects"][0]["error"] = json!({ "code": 403, "message": "It is archived" });
        }
    };
    let is_its_batch = |_: &Method, path: &str| path.starts_with("/cat/archived.git/");
    let archived = liar.tell(Lie::edit(is_its_batch, archive));
    through(&world, CAT, "cat/new").create(true).await?;
    ensure!(archived.times() > 0);
    Ok(())
}

#[tokio::test]
async fn a_token_keeps_the_end_that_the_hub_states() -> Result<()> {
    let setup = Setup { legacy: &["--user=cat:hf_cat:lab"], ..Setup::default() };
    let (mut world, liar) = World::with_liar(setup).await?;
    secret(&world, "lab/one").await?;
    let ending = |date: &'static str| {
        liar.tell(Lie::edit(is_whoami, move |it| {
            if it["name"] == "cat" {
                it["auth"] = json!({ "expiresAt": date });
            }
        }))
    };
    let later = ending("2100-01-01T00:00:00.000Z");
    show(&world, CAT).await?;
    world.switch_all().await?;
    ensure_readable(&through(&world, CAT, "lab/one")).await?;
    later.end();

    let _past = ending("2020-01-01T00:00:00.000Z");
    world.turn_off().await?;
    world.gateway.process.restart().await?;
    ensure_closed(&through(&world, CAT, "lab/one")).await?;
    ensure_readable(&world.model("lab/one")).await
}

#[tokio::test]
async fn tokens_outlast_a_silent_hub_only_for_the_grace() -> Result<()> {
    let (mut world, liar) = with_cat(SHORT_MEMORY).await?;
    world.old_model("lab/open").await?;
    world.switch_all().await?;
    let model = through(&world, CAT, "lab/one");
    let outage = liar.tell(Lie::refuse(|_, _| true, 502, ""));
    eventually("it is told to wait", async || Ok(status(model.refs().await) == 503)).await?;
    ensure_readable(&through(&world, CAT, "lab/open")).await.context("a public read")?;
    through(&world, CAT, "lab/open").refs().await.context("public refs")?;
    outage.end();
    eventually("it works again", async || Ok(model.refs().await.is_ok())).await?;

    let _outage = liar.tell(Lie::refuse(|_, _| true, 502, ""));
    world.gateway.process.launch.arguments.push("--legacy-token-grace=1h".into());
    world.gateway.process.restart().await?;
    ensure_readable(&model).await
}

#[tokio::test]
async fn the_gate_of_a_private_repository_is_named_until_it_is_waived() -> Result<()> {
    let mut world =
        World::with(Setup { legacy: &["--gated=ada/release"], ..Setup::default() }).await?;
    secret(&world, "ada/release").await?;
    world.migrate(&["start"]).await?;
    world.blocked_by("gated").await?;
    world.migrate(&["waive", "models/ada/release", "gated"]).await?;
    world.switch_all().await?;
    world.turn_off().await?;
    ensure_readable(&world.model("ada/release")).await
}

#[tokio::test]
async fn a_listing_shows_a_guest_and_a_limited_token_what_the_hub_does() -> Result<()> {
    for page_size in ["--page-size=2", "--page-size=100"] {
        let legacy = &[
            "--user=cat:hf_cat:lab",
            "--narrow-tokens=hf_cat:lab/b,hf_cat:lab/h",
            "--guests=bob:lab/d,bob:lab/i",
            page_size,
        ];
        let world = World::with(Setup { legacy, ..Setup::default() }).await?;
        for name in 'a'..='j' {
            world.direct(&format!("lab/{name}")).create(!"acefg".contains(name)).await?;
        }
        for token in [CAT, BOB] {
            for query in ["/api/models", "/api/models?author=lab&limit=3"] {
                let listed = async |url: &str| {
                    anyhow::Ok(texts(
                        &Client::new(url).token(token).list(query).await?.into(),
                        "id",
                    ))
                };
                let (there, here) =
                    (listed(&world.legacy.url).await?, listed(&world.gateway.url).await?);
                ensure!(
                    there.len() == 7 && here == there,
                    "{token} is shown {here:?}, not {there:?}"
                );
            }
        }
    }
    Ok(())
}

#[tokio::test]
async fn a_listing_hides_what_a_token_may_not_read_before_its_limit_is_known() -> Result<()> {
    let legacy = &["--user=cat:hf_cat:lab", "--narrow-tokens=hf_cat:lab/a,hf_cat:lab/c"];
    let world = World::with(Setup { legacy, ..Setup::default() }).await?;
    let listed = async || {
        let client = Client::new(&world.gateway.url).token(CAT);
        anyhow::Ok(texts(&client.list("/api/models").await?.into(), "id"))
    };
    world.direct("lab/a").create(true).await?;
    world.model("lab/a").client().token(CAT).model("lab/a").refs().await?;
    assert_eq!(listed().await?, ["lab/a"]);
    for name in ["lab/b", "lab/c"] {
        world.model(name).create(true).await?;
    }
    assert_eq!(listed().await?, ["lab/a", "lab/c"]);
    Ok(())
}

#[tokio::test]
async fn the_first_start_tries_a_hub_that_nothing_has_probed() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    world.old_model("ada/model").await?;
    let is_revision = |_: &_, path: &str| path.contains("scratch") && path.contains("/revision/");
    let _stale = liar.tell(Lie::edit(is_revision, |it| it["sha"] = "1".repeat(40).into()));
    ensure_refused(world.migrate(&["start"]).await, &["does not show a write at once"])
}

#[tokio::test]
async fn a_reading_member_makes_her_first_repository_and_keeps_it() -> Result<()> {
    let legacy = &["--user=cat:hf_cat:lab", "--reading-members=cat:lab"];
    let mut world = World::with(Setup { legacy, ..Setup::default() }).await?;
    secret(&world, "lab/one").await?;
    let own = through(&world, CAT, "cat/first");
    own.create(true).await?;
    write_note(&own, "before").await?;
    ensure!(is_refused(through(&world, CAT, "lab/two").create(true).await));
    world.switch_all().await?;
    world.turn_off().await?;
    write_note(&own, "after").await?;
    ensure!(is_refused(write_note(&through(&world, CAT, "lab/one"), "mine").await));
    Ok(())
}

#[tokio::test]
async fn a_writer_by_a_grant_commits_and_blocks_the_switch() -> Result<()> {
    let legacy = &["--user=cat:hf_cat:lab", "--user=cat:hf_capped:lab"];
    let (world, liar) = World::with_liar(Setup { legacy, ..Setup::default() }).await?;
    secret(&world, "lab/hers").await?;
    secret(&world, "lab/proposals").await?;
    let _reader = liar.tell(Lie::edit(is_whoami, |it| {
        if it["name"] == "cat" {
            it["orgs"][0]["roleInOrg"] = "read".into();
        }
    }));
    write_note(&through(&world, CAT, "lab/hers"), "mine").await?;
    import(&world, "hf_capped cat lab", &["--read-only"]).await?;
    ensure!(is_refused(write_note(&through(&world, "hf_capped", "lab/hers"), "mine").await));
    // Here the hub would take her uploads, but only for a pull request.
    let _proposals =
        liar.tell(Lie::refuse(|_, path| path.contains("proposals/preupload"), 403, ""));
    ensure!(is_refused(write_note(&through(&world, CAT, "lab/proposals"), "mine").await));
    world.migrate(&["start"]).await?;
    world.blocked_by("unknown-rights").await?;
    Ok(write_note(&through(&world, CAT, "lab/hers"), "still").await.map(drop)?)
}

#[tokio::test]
async fn an_owner_hides_a_repository_before_its_switch() -> Result<()> {
    let answer = |asked: Asked| async {
        match asked.path().ends_with("/settings") && asked.head.method == Method::PUT {
            true => Ok(axum::Json(json!({ "by": "the hub" })).into_response()),
            false => asked.forward().await,
        }
    };
    let (world, _front) = World::with_front(Setup::default(), answer).await?;
    let model = world.old_model("ada/oops").await?;
    let hiding = model.client().request(Method::PUT, &model.api("settings"));
    let reply = hiding.json(&json!({ "private": true })).send().await?.error_for_status()?;
    ensure!(reply.text().await?.contains("the hub"));
    Ok(())
}

#[tokio::test]
async fn a_detach_names_the_repositories_in_which_no_token_has_been_tried() -> Result<()> {
    let mut world = World::start().await?;
    secret(&world, "ada/last").await?;
    let sweep = world.worker.gates.close("sweep-before-trials")?;
    world.migrate(&["start"]).await?;
    sweep.reached().await?;
    let detach = async || world.migrate(&["detach", "--unverified"]).await;
    eventually("the listing has ended", async || {
        Ok(ensure_refused(detach().await, &["have not switched"]).is_err())
    })
    .await?;
    world.legacy.process.kill();
    let detach = async || world.migrate(&["detach", "--unverified"]).await;
    ensure_refused(detach().await, &["models/ada/last", "import-tokens"])?;
    import(&world, "hf_ada ada", &["--only=ada"]).await?;
    world.migrate(&["waive", "models/ada/last", "denied"]).await?;
    detach().await?;
    world.worker.process.kill();
    crate::attachment::restart_with(&mut world.gateway, None).await?;
    eventually("it serves", async || Ok(ensure_readable(&world.model("ada/last")).await.is_ok()))
        .await
}

#[tokio::test]
async fn archived_repositories_make_no_reader_a_writer() -> Result<()> {
    let legacy = &["--user=cat:hf_cat:lab", "--reading-members=cat:lab"];
    let (world, liar) = World::with_liar(Setup { legacy, ..Setup::default() }).await?;
    // The start needs a repository to which the operator may write.
    secret(&world, "ada/live").await?;
    secret(&world, "lab/old").await?;
    let archive = |answer: &mut serde_json::Value| {
        if answer["objects"][0]["actions"]["upload"].is_object() {
            answer["objects"][0]["actions"].take();
            answer["objects"][0]["error"] = json!({ "code": 403, "message": "It is archived" });
        }
    };
    let is_its_batch = |_: &Method, path: &str| path.starts_with("/lab/old.git/");
    let archived = liar.tell(Lie::edit(is_its_batch, archive));
    show(&world, CAT).await?;
    world.migrate(&["waive", "models/lab/old", "closed"]).await?;
    world.switch_all().await?;
    ensure!(archived.times() > 0);
    ensure!(is_refused(through(&world, CAT, "lab/new").create(true).await), "Cat may create");
    Ok(())
}

#[tokio::test]
async fn leave_to_upload_without_a_commit_blocks_no_switch() -> Result<()> {
    let legacy = &["--user=cat:hf_cat:lab"];
    let (world, liar) = World::with_liar(Setup { legacy, ..Setup::default() }).await?;
    secret(&world, "lab/theirs").await?;
    let _reader = liar.tell(Lie::edit(is_whoami, |it| {
        if it["name"] == "cat" {
            it["orgs"][0]["roleInOrg"] = "read".into();
        }
    }));
    let model = through(&world, CAT, "lab/theirs");
    let asking = model.client().request(Method::POST, &model.api("preupload/main"));
    asking.json(&json!({ "files": [] })).send().await?.error_for_status()?;
    world.switch_all().await?;
    Ok(())
}

#[tokio::test]
async fn a_released_hub_that_is_closed_to_a_user_takes_no_rights() -> Result<()> {
    let setup = Setup { legacy: &["--user=ada:hf_second"], nodes: TWO_SECONDS, bug: None };
    let (world, liar) = World::with_liar(setup).await?;
    secret(&world, "ada/one").await?;
    show(&world, "hf_second").await?;
    world.switch_all().await?;
    world.migrate(&["verify"]).await?;
    let _closed =
        liar.tell(Lie::demoted("hf_second", BOB).only(|method, path| !is_whoami(method, path)));
    for round in ["one", "two", "three"] {
        renew_after_a_lifetime(&world, "hf_second").await?;
        write_note(&through(&world, "hf_second", "ada/one"), round).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_listing_reads_a_users_own_list_once() -> Result<()> {
    let setup = Setup { legacy: &["--page-size=2", "--user=cat:hf_cat"], ..Setup::default() };
    let asked = std::sync::Arc::new(std::sync::atomic::AtomicUsize::new(0));
    let (counter, order) = (asked.clone(), std::sync::atomic::Ordering::Relaxed);
    let answer = move |asked: Asked| {
        let is_cats =
            asked.head.headers.get("authorization").is_some_and(|it| it == "Bearer hf_cat");
        counter.fetch_add(usize::from(is_cats && asked.path() == "/api/models"), order);
        async move { asked.forward().await }
    };
    let (world, _front) = World::with_front(setup, answer).await?;
    for number in 0..30 {
        world.direct(&format!("ada/m{number:02}")).create(number >= 10).await?;
    }
    show(&world, CAT).await?;
    ensure!(Client::new(&world.gateway.url).token(CAT).list("/api/models").await?.len() == 10);
    ensure!(asked.load(order) < 25, "{} requests for five pages", asked.load(order));
    Ok(())
}

#[tokio::test]
async fn a_closed_hub_takes_no_rights_when_its_verdict_is_withdrawn() -> Result<()> {
    let setup = Setup { legacy: &["--user=ada:hf_second"], nodes: TWO_SECONDS, bug: None };
    let (world, liar) = World::with_liar(setup).await?;
    for id in ["ada/one", "ada/deleted"] {
        secret(&world, id).await?;
    }
    show(&world, "hf_second").await?;
    world.switch_all().await?;
    world.model("ada/deleted").delete().await?;
    world.migrate(&["verify"]).await?;
    let _closed =
        liar.tell(Lie::demoted("hf_second", BOB).only(|method, path| !is_whoami(method, path)));
    world.gateway.operator.run(&["undelete", "ada/deleted"]).await?;
    ensure!(world.migrate(&["status"]).await?["phase"] == "switched", "the verdict stands");
    for round in ["one", "two"] {
        renew_after_a_lifetime(&world, "hf_second").await?;
        write_note(&through(&world, "hf_second", "ada/one"), round).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_restore_keeps_an_end_that_the_hub_has_stated_since_the_backup() -> Result<()> {
    let (mut world, liar) = with_cat(&[]).await?;
    world.migrate(&["verify"]).await?;
    crate::restores::back_up(&world).await?;
    let _ended = liar.tell(Lie::edit(is_whoami, |it| {
        if it["name"] == "cat" {
            it["auth"] = json!({ "expiresAt": "2020-01-01T00:00:00Z" });
        }
    }));
    world.turn_off().await?;
    crate::restores::restore(&mut world).await?;
    ensure_readable(&world.model("lab/one")).await?;
    ensure_closed(&through(&world, CAT, "lab/one")).await
}

#[tokio::test]
async fn hiding_a_repository_sends_the_hub_no_commit_that_it_could_hold() -> Result<()> {
    let answer = |asked: Asked| async {
        match asked.path() {
            path if path.ends_with("/oops/settings") => Ok(axum::Json(json!({})).into_response()),
            path if path.contains("/oops/commit/") => std::future::pending().await,
            _ => asked.forward().await,
        }
    };
    let (world, _front) = World::with_front(Setup::default(), answer).await?;
    let model = world.old_model("ada/oops").await?;
    let hiding = model.client().request(Method::PUT, &model.api("settings"));
    let hiding = hiding.json(&json!({ "private": true })).timeout(Duration::from_secs(60));
    hiding.send().await?.error_for_status()?;
    Ok(())
}
