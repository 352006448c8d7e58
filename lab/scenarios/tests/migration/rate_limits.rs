//! A legacy hub that limits the requests of each token, or of strangers.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;

use anyhow::{Result, ensure};
use axum::response::{IntoResponse, Response};
use lab_scenarios::eventually;
use reqwest::StatusCode;

use crate::front::Asked;
use crate::grants::show;
use crate::rights::{ensure_readable, secret, through};
use crate::withdrawn::CAT;
use crate::world::{NOTE, Setup, World};

fn too_many() -> Result<Response> {
    Ok((StatusCode::TOO_MANY_REQUESTS, [("retry-after", "300")]).into_response())
}

#[tokio::test]
async fn trials_stop_at_a_users_limit_and_what_he_has_read_stays_readable() -> Result<()> {
    let (allowed, refused) =
        (Arc::new(AtomicUsize::new(usize::MAX)), Arc::new(AtomicUsize::new(0)));
    let counters = (allowed.clone(), refused.clone());
    let answer = move |asked: Asked| {
        let is_over = asked.has("authorization", "Bearer hf_cat")
            && counters.0.fetch_update(SeqCst, SeqCst, |left| left.checked_sub(1)).is_err();
        counters.1.fetch_add(usize::from(is_over && asked.path().starts_with("/lab/m")), SeqCst);
        async move { if is_over { too_many() } else { asked.forward().await } }
    };
    let legacy = &["--user=cat:hf_cat:lab,team", "--user=ada:hf_ada:lab,team"];
    let setup = Setup { legacy, nodes: &["--legacy-token-grace=1h"], bug: None };
    let (world, _front) = World::with_front(setup, answer).await?;
    for number in 0..8 {
        world.direct(&format!("lab/m{number}")).create(true).await?;
    }
    secret(&world, "team/used").await?;
    show(&world, CAT).await?;
    allowed.store(2, SeqCst);
    world.migrate(&["start", "--account=lab"]).await?;
    eventually("his limit is spent", async || Ok(refused.load(SeqCst) > 0)).await?;
    for _ in 0..3 {
        ensure_readable(&through(&world, CAT, "team/used")).await?;
    }
    // Each trial that was under way hears of it once.
    ensure!(refused.load(SeqCst) <= 8, "{} trials were refused", refused.load(SeqCst));
    Ok(())
}

#[tokio::test]
async fn a_limit_on_strangers_holds_up_no_public_read_with_a_new_token() -> Result<()> {
    let refused = Arc::new(AtomicUsize::new(0));
    let counter = refused.clone();
    let answer = move |asked: Asked| {
        let is_over =
            !asked.head.headers.contains_key("authorization") && asked.path().contains("/resolve/");
        counter.fetch_add(usize::from(is_over), SeqCst);
        async move { if is_over { too_many() } else { asked.forward().await } }
    };
    let setup = Setup { legacy: &["--user=cat:hf_cat"], ..Setup::default() };
    let (world, _front) = World::with_front(setup, answer).await?;
    world.old_model("ada/open").await?;
    through(&world, CAT, "ada/open").resolve("main", NOTE).await?;
    ensure!(refused.load(SeqCst) == 1, "the hub refused {} requests", refused.load(SeqCst));
    Ok(())
}

#[tokio::test]
async fn a_member_whom_the_hub_has_refused_does_not_return_by_his_limit() -> Result<()> {
    let stage = Arc::new(AtomicUsize::new(0));
    let shared = stage.clone();
    let answer = move |asked: Asked| {
        let is_his = asked.has("authorization", "Bearer hf_cat") && asked.path().contains("/lab/c");
        let stage = if is_his { shared.load(SeqCst) } else { 0 };
        async move {
            match stage {
                0 => asked.forward().await,
                1 => {
                    Ok((StatusCode::NOT_FOUND, [("x-error-code", "RepoNotFound")]).into_response())
                }
                _ => too_many(),
            }
        }
    };
    let nodes = &["--legacy-token-lifetime=1h"];
    let (world, _front) =
        World::with_front(Setup { legacy: &["--user=cat:hf_cat:lab"], nodes, bug: None }, answer)
            .await?;
    secret(&world, "lab/c").await?;
    show(&world, CAT).await?;
    let model = through(&world, CAT, "lab/c");
    stage.store(1, SeqCst);
    crate::rights::ensure_closed(&model).await?;
    stage.store(2, SeqCst);
    let pointer = lab_driver::Content::from(crate::world::weights(0)).pointer().await;
    let asking =
        tokio::time::timeout(std::time::Duration::from_secs(3), model.batch_download(&pointer));
    ensure!(!matches!(asking.await, Ok(Ok(_))), "he is let in");
    Ok(())
}
