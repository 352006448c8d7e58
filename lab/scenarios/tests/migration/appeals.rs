//! Where a token's record says no, the legacy hub is asked, and about a repository that it lacks, in a stand-in.

use std::time::Duration;

use anyhow::{Result, ensure};
use axum::response::IntoResponse;
use lab_cluster::{LEGACY_TOKEN, Lie};
use lab_driver::Client;
use lab_scenarios::{GitClone, eventually};
use reqwest::{Method, StatusCode};
use serde_json::json;

use crate::attachment::restart_with;
use crate::front::Asked;
use crate::grants::{id_of, show};
use crate::rights::{
    SHORT_MEMORY, ensure_closed, ensure_readable, import, is_refused, secret, through,
};
use crate::trials::with_three;
use crate::withdrawn::{CAT, is_whoami};
use crate::world::{ADA, BOB, Setup, World, ensure_refused, texts, write_note};

async fn listed(url: &str, token: &str) -> Result<Vec<String>> {
    Ok(texts(&Client::new(url).token(token).list("/api/models").await?.into(), "id"))
}

#[tokio::test]
async fn a_guest_and_a_narrow_token_that_come_after_the_switch_work_and_keep_the_hub_on()
-> Result<()> {
    let legacy = &["--user=cat:hf_cat:lab", "--narrow-tokens=hf_cat:lab/a", "--guests=bob:lab/b"];
    let mut world = World::with(Setup { legacy, ..Setup::default() }).await?;
    for id in ["lab/a", "lab/b"] {
        secret(&world, id).await?;
    }
    world.switch_all().await?;
    for (token, own, other) in [(CAT, "lab/a", "lab/b"), (BOB, "lab/b", "lab/a")] {
        show(&world, token).await?;
        ensure_readable(&through(&world, token, own)).await?;
        ensure_closed(&through(&world, token, other)).await?;
        assert_eq!(listed(&world.gateway.url, token).await?, [own]);
    }
    write_note(&through(&world, CAT, "lab/a"), "mine").await?;
    ensure!(is_refused(write_note(&through(&world, BOB, "lab/b"), "mine").await), "a guest writes");

    let removal = world.gateway.operator.run(&["org", "remove", "lab", "bob"]).await;
    ensure!(removal.is_err(), "the guest is said to be out");
    ensure_refused(
        world.migrate(&["verify"]).await,
        &["unknown-rights", &id_of(CAT), &id_of(BOB)],
    )?;
    import(&world, "hf_cat cat lab", &["--only=lab/a"]).await?;
    world.migrate(&["waive", "lab/b", "unknown-rights"]).await?;
    world.turn_off().await?;
    ensure_readable(&through(&world, CAT, "lab/a")).await?;
    ensure_closed(&through(&world, BOB, "lab/b")).await
}

#[tokio::test]
async fn the_hubs_yes_opens_neither_what_was_hidden_here_nor_another_incarnation() -> Result<()> {
    let world =
        World::with(Setup { legacy: &["--guests=bob:lab/remade"], ..Setup::default() }).await?;
    let hidden = world.old_model("lab/hidden").await?;
    secret(&world, "lab/remade").await?;
    world.switch_all().await?;
    let hiding = hidden.client().request(Method::PUT, &hidden.api("settings"));
    hiding.json(&json!({ "private": true })).send().await?.error_for_status()?;
    world.direct("lab/remade").delete().await?;
    secret(&world, "lab/remade").await?;
    for id in ["lab/hidden", "lab/remade"] {
        ensure_closed(&through(&world, BOB, id)).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_stranger_who_may_upload_for_pull_requests_sends_no_chunks_and_commits_nothing()
-> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    world.old_model("ada/open").await?;
    let is_an_upload = |_: &_, path: &str| {
        path.contains("/ada/open") && (path.contains("/preupload/") || path.ends_with("/batch"))
    };
    let _anybody = liar.tell(Lie::demoted(BOB, ADA).only(is_an_upload));
    let model = through(&world, BOB, "ada/open");
    for has_switched in [false, true] {
        if has_switched {
            world.switch_all().await?;
        }
        ensure!(
            is_refused(model.client().get(&model.api("xet-write-token/main")).await),
            "he may send chunks"
        );
        ensure!(is_refused(write_note(&model, "mine").await), "he may commit");
    }
    Ok(())
}

#[tokio::test]
async fn a_reading_member_makes_her_first_repository_after_the_start_and_without_the_hub()
-> Result<()> {
    for has_hub in [true, false] {
        let legacy = &[
            "--user=cat:hf_cat:lab",
            "--reading-members=cat:lab",
            "--user=dan:hf_reader:lab",
            "--read-only-tokens=hf_reader",
        ];
        let mut world = World::with(Setup { legacy, ..Setup::default() }).await?;
        secret(&world, "lab/one").await?;
        show(&world, CAT).await?;
        show(&world, "hf_reader").await?;
        world.switch_all().await?;
        if !has_hub {
            world.turn_off().await?;
        }
        let own = through(&world, CAT, "cat/first");
        own.create(true).await?;
        write_note(&own, "mine").await?;
        ensure!(is_refused(through(&world, CAT, "lab/two").create(true).await));
        ensure!(is_refused(through(&world, "hf_reader", "dan/first").create(true).await));
        if has_hub {
            assert_eq!(listed(&world.gateway.url, CAT).await?, ["lab/one", "cat/first"]);
            // Only the stand-in that a right rests on is left.
            assert_eq!(listed(&world.legacy.url, LEGACY_TOKEN).await?.len(), 2);
            world.turn_off().await?;
            write_note(&own, "still").await?;
        }
    }
    Ok(())
}

#[tokio::test]
async fn a_writer_whose_repositories_are_all_archived_makes_another() -> Result<()> {
    let setup = Setup { legacy: &["--user=cat:hf_cat"], ..Setup::default() };
    let answer =
        |asked: Asked| async {
            let is_an_upload = String::from_utf8_lossy(&asked.body).contains("\"upload\"");
            match is_an_upload && asked.path().starts_with("/cat/old.git/") {
                true => Ok((StatusCode::FORBIDDEN, axum::Json(json!({ "error": "archived" })))
                    .into_response()),
                false => asked.forward().await,
            }
        };
    let (world, _front) = World::with_front(setup, answer).await?;
    secret(&world, "ada/live").await?;
    Client::new(&world.legacy.url).token(CAT).model("cat/old").create(true).await?;
    show(&world, CAT).await?;
    world.migrate(&["waive", "cat/old", "closed"]).await?;
    world.switch_all().await?;
    Ok(through(&world, CAT, "cat/new").create(true).await?)
}

#[tokio::test]
async fn a_released_hub_that_takes_no_uploads_takes_no_rights() -> Result<()> {
    for spares_the_operator in [true, false] {
        let closed = std::sync::Arc::new(std::sync::OnceLock::new());
        let is_closed = closed.clone();
        let answer = move |asked: Asked| {
            let is_spared = spares_the_operator
                && asked.has("authorization", &format!("Bearer {LEGACY_TOKEN}"));
            let is_refused = is_closed.get().is_some()
                && !is_spared
                && String::from_utf8_lossy(&asked.body).contains("\"upload\"");
            async move {
                match is_refused {
                    true => Ok((StatusCode::FORBIDDEN, axum::Json(json!({ "error": "moved" })))
                        .into_response()),
                    false => asked.forward().await,
                }
            }
        };
        let setup = Setup { legacy: &["--user=cat:hf_cat:lab"], nodes: SHORT_MEMORY, bug: None };
        let (mut world, _front) = World::with_front(setup, answer).await?;
        secret(&world, "lab/one").await?;
        secret(&world, "ada/own").await?;
        show(&world, CAT).await?;
        world.switch_all().await?;
        world.migrate(&["verify"]).await?;
        closed.get_or_init(|| ());
        for token in [ADA, CAT] {
            let words = format!("which keeps its rights token={}", id_of(token));
            let is_examined = async || {
                write_note(
                    &through(&world, token, "lab/one"),
                    &format!("{:?}", std::time::Instant::now()),
                )
                .await?;
                Ok(world.gateway.process.log().contains(&words))
            };
            eventually("it has been examined", is_examined).await?;
        }
        restart_with(&mut world.gateway, None).await?;
        for token in [ADA, CAT] {
            write_note(&through(&world, token, "lab/one"), token).await?;
        }
    }
    Ok(())
}

#[tokio::test]
async fn a_token_that_comes_once_its_refusal_is_gone_stays_out_of_the_copy() -> Result<()> {
    let (world, liar) = with_three().await?;
    world.switch_all().await?;
    world.model("lab/c").duplicate("lab/copy").await?;
    world.model("lab/c").delete().await?;
    // As the collector does, once it cannot be undeleted.
    #[derive(serde::Serialize, serde::Deserialize)]
    struct Mark;
    impl tessera_metadata::Record for Mark {
        const TABLE: &'static str = "recallable";
    }
    let metadata = crate::kept_tokens::metadata_at(&world.gateway).await?;
    let marks: Vec<_> = futures::TryStreamExt::try_collect(metadata.scan_table::<Mark>()).await?;
    metadata.delete(&marks[0].0).await?;
    let _refused = liar.tell(Lie::demoted(CAT, BOB).only(|_, path| path.contains("/lab/c.git")));
    show(&world, CAT).await?;
    ensure!(through(&world, CAT, "lab/copy").refs().await.is_err(), "Cat reads the copy");
    ensure_readable(&through(&world, CAT, "lab/a")).await
}

#[tokio::test]
async fn a_token_that_is_shown_once_while_the_hub_cannot_identify_it_outlives_its_gateway()
-> Result<()> {
    let (mut world, liar) = with_three().await?;
    world.old_model("lab/open").await?;
    let failing = liar.tell(Lie::refuse(is_whoami, 503, "").sparing(LEGACY_TOKEN));
    through(&world, CAT, "lab/open").resolve("main", crate::world::NOTE).await?;
    world.gateway.process.kill();
    failing.end();
    world.gateway.process.restart().await?;
    world.switch_all().await?;
    world.turn_off().await?;
    ensure_readable(&through(&world, CAT, "lab/a")).await
}

#[tokio::test]
async fn a_held_listing_takes_over_the_trials_of_a_gateway_that_has_died() -> Result<()> {
    let (mut world, liar) = with_three().await?;
    world.switch_all().await?;
    world.worker.process.kill();
    let other = world.another_gateway().await?;
    let slow =
        liar.tell(Lie::late(Duration::from_secs(3600)).only(|_, path| path.contains("/lab/c.git")));
    let metadata = crate::kept_tokens::metadata_at(&world.gateway).await?;
    show(&world, CAT).await?;
    #[derive(serde::Serialize, serde::Deserialize)]
    struct Round(tessera_runtime::Timestamp);
    impl tessera_metadata::Record for Round {
        const TABLE: &'static str = "migration-long-round";
    }
    let is_leased =
        async || Ok(futures::StreamExt::count(metadata.scan_table::<Round>()).await > 0);
    eventually("the round has its lease", is_leased).await?;
    world.gateway.process.kill();
    slow.end();
    assert_eq!(listed(&other.url, CAT).await?, ["lab/a", "lab/b", "lab/c"]);
    Ok(())
}

#[tokio::test]
async fn a_member_who_was_always_kept_out_of_one_repository_makes_others_after_the_start()
-> Result<()> {
    let setup = Setup { legacy: &["--user=cat:hf_cat:lab"], nodes: SHORT_MEMORY, bug: None };
    let (world, liar) = World::with_liar(setup).await?;
    for id in ["lab/a", "lab/b"] {
        secret(&world, id).await?;
    }
    let _kept_out = liar.tell(Lie::demoted(CAT, BOB).only(|_, path| path.contains("/lab/b")));
    show(&world, CAT).await?;
    world.migrate(&["start", "--no-switch"]).await?;
    let model = through(&world, CAT, "lab/new");
    eventually("he makes one", async || Ok(model.create(true).await.is_ok())).await?;
    ensure_closed(&through(&world, CAT, "lab/b")).await
}

#[tokio::test]
#[should_panic = "known issue"]
async fn known_issue_a_token_for_all_of_an_owners_repositories_reads_those_made_later() {
    let outcome = async {
        let legacy = &["--user=ada:hf_narrow", "--narrow-tokens=hf_narrow:ada/one"];
        let world = World::with(Setup { legacy, ..Setup::default() }).await?;
        secret(&world, "ada/one").await?;
        show(&world, "hf_narrow").await?;
        world.switch_all().await?;
        world.model("ada/later").create(true).await?;
        anyhow::Ok(through(&world, "hf_narrow", "ada/later").refs().await)
    };
    assert!(is_refused(outcome.await.unwrap()), "known issue");
}

#[tokio::test]
async fn only_a_members_grant_writes_after_the_switch_and_it_deletes_nothing() -> Result<()> {
    let legacy = &["--user=cat:hf_cat:lab", "--reading-members=cat:lab"];
    let (world, liar) = World::with_liar(Setup { legacy, ..Setup::default() }).await?;
    secret(&world, "lab/a").await?;
    world.old_model("lab/open").await?;
    world.switch_all().await?;
    show(&world, CAT).await?;
    // As far as any question shows, both may write in both. So it looks if a hub judges a push last of all.
    let is_either = |_: &_, path: &str| path.contains("/lab/a") || path.contains("/lab/open");
    let cats = liar.tell(Lie::demoted(CAT, ADA).only(is_either));
    write_note(&through(&world, CAT, "lab/a"), "mine").await?;
    ensure!(is_refused(through(&world, CAT, "lab/a").delete().await), "Cat deletes it");
    let model = through(&world, CAT, "lab/a");
    let hiding = model
        .client()
        .request(Method::PUT, &model.api("settings"))
        .json(&json!({ "private": true }));
    assert_eq!(hiding.send().await?.status(), 403);
    world.model("lab/a").create_branch("side", "main").await?;
    ensure!(is_refused(model.delete_branch("side").await), "Cat deletes a branch");
    let clone = GitClone::new(&world.gateway, "lab/a", CAT, "").await?;
    ensure!(clone.run("git push -qf origin HEAD~:main").await.is_err(), "Cat forces a push");
    cats.end();
    let _bobs = liar.tell(Lie::demoted(BOB, ADA).only(is_either));
    for id in ["lab/a", "lab/open"] {
        ensure!(is_refused(write_note(&through(&world, BOB, id), "mine").await), "Bob writes");
    }
    Ok(())
}

#[tokio::test]
async fn a_token_that_the_hub_keeps_out_of_datasets_gets_none_that_is_made_here() -> Result<()> {
    let (world, liar) = with_three().await?;
    let ada = world.model("lab/a").client().clone();
    ada.at(&world.legacy.url).dataset("lab/old").create(true).await?;
    world.switch_all().await?;
    ada.dataset("lab/new").create(true).await?;
    let is_a_dataset = |_: &_, path: &str| path.contains("/datasets");
    let _models_only = liar.tell(Lie::demoted(CAT, BOB).only(is_a_dataset));
    show(&world, CAT).await?;
    ensure!(is_refused(ada.token(CAT).dataset("lab/new").refs().await), "Cat reads it");
    Ok(())
}

#[tokio::test]
async fn nor_does_it_if_the_hub_puts_one_stand_in_off() -> Result<()> {
    let (world, liar) = with_three().await?;
    let ada = world.model("lab/a").client().clone();
    ada.at(&world.legacy.url).dataset("lab/old").create(true).await?;
    world.switch_all().await?;
    ada.dataset("lab/new").create(true).await?;
    let _models_only = liar.tell(Lie::demoted(CAT, BOB).only(|_, path| path.contains("/datasets")));
    let put_off = liar.tell(Lie::refuse(|_, path| path.ends_with("/repos/create"), 429, "").once());
    show(&world, CAT).await?;
    ensure!(is_refused(ada.token(CAT).dataset("lab/new").refs().await), "Cat reads it");
    ensure!(put_off.times() == 1);
    Ok(())
}

#[tokio::test]
async fn leave_to_upload_to_a_public_repository_gives_a_limited_token_nothing() -> Result<()> {
    let legacy = &["--user=cat:hf_cat:lab", "--narrow-tokens=hf_cat:lab/a"];
    let (world, liar) = World::with_liar(Setup { legacy, ..Setup::default() }).await?;
    for id in ["lab/a", "lab/b"] {
        secret(&world, id).await?;
    }
    world.old_model("lab/open").await?;
    world.switch_all().await?;
    let _anybody = liar.tell(Lie::demoted(CAT, ADA).only(|_, path| path.contains("/lab/open")));
    for request in ["first", "second"] {
        let outcome = write_note(&through(&world, CAT, "lab/open"), request).await;
        ensure!(is_refused(outcome), "Cat writes with her {request} request");
    }
    Ok(())
}

#[tokio::test]
async fn a_demotion_counts_after_verify_although_the_hub_makes_no_stand_in() -> Result<()> {
    let legacy = &["--user=cat:hf_cat:lab", "--user=cat:hf_reader", "--read-only-tokens=hf_reader"];
    let (world, liar) = World::with_liar(Setup { legacy, nodes: SHORT_MEMORY, bug: None }).await?;
    secret(&world, "lab/a").await?;
    show(&world, CAT).await?;
    world.switch_all().await?;
    world.migrate(&["verify"]).await?;
    let _no_more = liar.tell(Lie::refuse(|_, path| path.ends_with("/repos/create"), 403, ""));
    let _reader =
        liar.tell(Lie::demoted(CAT, "hf_reader").only(|method, path| !is_whoami(method, path)));
    let model = through(&world, CAT, "lab/a");
    let now = || format!("{:?}", std::time::Instant::now());
    eventually("Cat is refused", async || Ok(is_refused(write_note(&model, &now()).await))).await
}

#[tokio::test]
async fn a_guest_who_is_refused_a_read_cannot_write_by_a_rate_limit() -> Result<()> {
    let legacy = &["--user=cat:hf_cat:lab", "--reading-members=cat:lab"];
    let nodes = &["--legacy-token-lifetime=2s", "--legacy-token-grace=10m"];
    let (world, liar) = World::with_liar(Setup { legacy, nodes, bug: None }).await?;
    secret(&world, "lab/a").await?;
    world.switch_all().await?;
    show(&world, CAT).await?;
    let (model, is_it) =
        (through(&world, CAT, "lab/a"), |_: &_, path: &str| path.contains("/lab/a"));
    let grant = liar.tell(Lie::demoted(CAT, ADA).only(is_it));
    write_note(&model, "mine").await?;
    grant.end();
    let _removed = liar.tell(Lie::demoted(CAT, BOB).only(|method, path| !is_whoami(method, path)));
    eventually("Cat is refused", async || Ok(is_refused(model.refs().await))).await?;
    let _limited = liar.tell(Lie::refuse(|_, _| true, 429, ""));
    ensure!(write_note(&model, "again").await.is_err(), "Cat writes");
    Ok(())
}

#[tokio::test]
async fn a_slow_stand_in_does_not_hide_a_repository_from_its_guest() -> Result<()> {
    let setup = Setup { legacy: &["--guests=bob:lab/a"], ..Setup::default() };
    let (world, liar) = World::with_liar(setup).await?;
    secret(&world, "lab/a").await?;
    world.switch_all().await?;
    show(&world, BOB).await?;
    let _slow = liar
        .tell(Lie::late(Duration::from_secs(5)).only(|_, path| path == "/api/repos/create").once());
    ensure_readable(&through(&world, BOB, "lab/a")).await
}
