//! When a download's URL stops working.

use anyhow::{Context, Result, ensure};
use lab_cluster::Lie;
use lab_driver::{Content, Edit, Protocol, Repository, XetSession};
use lab_scenarios::eventually;
use reqwest::Method;
use serde_json::json;
use tessera_accounts::REVOCATION_DELAY;

use crate::ceilings::{leave_on_the_hub, limit_as_before};
use crate::grants::{GRANT_ADA, id_of};
use crate::rights::{SHORT_MEMORY, secret};
use crate::salvage::legacy_id;
use crate::trials::{copy_all, lose_and_salvage};
use crate::world::{ADA, BOB, Setup, WEIGHTS, World, status, weights};

/// The paths of the URLs that are given for `weights(0)`: by its name, by its hash, and to Xet.
pub(crate) async fn urls_of(model: &Repository) -> Result<Vec<String>> {
    let resolved = model.resolve("main", WEIGHTS).await?;
    let by_hash = model.batch_download(&Content::from(weights(0)).pointer().await).await?;
    let (hash, pass) = resolved.xet.context("no Xet")?;
    let session = XetSession::open(model.client(), &pass).await?;
    let fetches = session.reconstruction(&hash, &(0..1)).await?.fetches;
    let fetch = fetches.into_values().flatten().next().context("nothing to fetch")?;
    let urls = [resolved.url, by_hash.url, fetch.url];
    urls.iter().map(|url| Ok(reqwest::Url::parse(url)?.path().to_owned())).collect()
}

pub(crate) async fn ensure_status(gateway: &str, paths: &[String], expected: u16) -> Result<()> {
    for (number, path) in paths.iter().enumerate() {
        let status = reqwest::get(format!("{gateway}{path}")).await?.status();
        ensure!(status == expected, "URL {number} gets {status}, and not {expected}");
    }
    Ok(())
}

#[tokio::test]
async fn a_private_files_urls_end_with_their_token_on_every_gateway() -> Result<()> {
    for is_switched in [false, true] {
        let world = World::start().await?;
        let (public, other) = (world.old_model("ada/open").await?, world.another_gateway().await?);
        secret(&world, "ada/closed").await?;
        if is_switched {
            world.switch_all().await?;
        }
        let (open, closed) = (urls_of(&public).await?, urls_of(&world.model("ada/closed")).await?);
        for gateway in [&world.gateway.url, &other.url] {
            ensure_status(gateway, &closed, 200).await?;
        }
        world.gateway.operator.run(&["token", "revoke", &id_of(ADA)]).await?;
        ensure_status(&world.gateway.url, &closed, 403).await?;
        tokio::time::sleep(REVOCATION_DELAY).await;
        ensure_status(&other.url, &closed, 403).await?;
        ensure_status(&other.url, &open, 200).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_repositorys_urls_end_although_the_answer_to_its_deletion_is_lost() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    secret(&world, "lab/other").await?;
    secret(&world, "ada/model").await?;
    copy_all(&world).await?;
    let model = world.model("ada/model");
    let (urls, id) = (urls_of(&model).await?, legacy_id(&model).await?);
    let lost = liar.tell(Lie::refuse(|method, _| method == "DELETE", 502, ""));
    ensure!(status(model.delete().await) == 503);
    world.direct("ada/model").delete().await?;
    lost.end();
    model.create(true).await?;
    model.delete().await?;
    ensure_status(&world.gateway.url, &urls, 404).await?;

    // The hub's word has destroyed nothing.
    world.migrate(&["salvage", "ada/model", &id, GRANT_ADA]).await?;
    ensure_status(&world.gateway.url, &urls_of(&model).await?, 200).await
}

#[tokio::test]
async fn a_private_files_urls_end_with_their_users_role() -> Result<()> {
    for is_switched in [false, true] {
        let (mut world, liar) = World::with_liar(Setup::default()).await?;
        secret(&world, "lab/closed").await?;
        if is_switched {
            world.switch_all().await?;
        }
        let (urls, other) =
            (urls_of(&world.model("lab/closed")).await?, world.another_gateway().await?);
        ensure_status(&other.url, &urls, 200).await?;
        let _left = is_switched.then(|| leave_on_the_hub(&liar, "ada"));
        match is_switched {
            true => _ = world.gateway.operator.run(&["org", "remove", "lab", "ada"]).await?,
            false => limit_as_before(&mut world.gateway, "ada", None).await?,
        }
        ensure_status(&world.gateway.url, &urls, 403).await?;
        tokio::time::sleep(REVOCATION_DELAY).await;
        ensure_status(&other.url, &urls, 403).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_private_files_urls_end_with_a_right_that_the_legacy_hub_takes_away() -> Result<()> {
    let (world, liar) = World::with_liar(Setup { nodes: SHORT_MEMORY, ..Setup::default() }).await?;
    secret(&world, "lab/closed").await?;
    copy_all(&world).await?;
    let urls = urls_of(&world.model("lab/closed")).await?;
    ensure_status(&world.gateway.url, &urls, 200).await?;
    let _removed = liar.tell(Lie::demoted(ADA, BOB));
    eventually("the URLs end", async || {
        Ok(ensure_status(&world.gateway.url, &urls, 403).await.is_ok())
    })
    .await
}

#[tokio::test]
async fn a_private_files_urls_need_a_grant_after_a_salvage() -> Result<()> {
    let world = World::start().await?;
    secret(&world, "lab/other").await?;
    secret(&world, "lab/closed").await?;
    copy_all(&world).await?;
    let urls = urls_of(&world.model("lab/closed")).await?;
    lose_and_salvage(&world, "lab/closed").await?;
    ensure_status(&world.gateway.url, &urls, 200).await?;
    world.migrate(&["grant", "lab/closed", &format!("{}:none", id_of(ADA))]).await?;
    ensure_status(&world.gateway.url, &urls, 403).await
}

#[tokio::test]
async fn hiding_a_repository_ends_the_urls_of_all_but_its_readers() -> Result<()> {
    let world = World::start().await?;
    let (model, other) = (world.old_model("ada/model").await?, world.another_gateway().await?);
    let strangers = [model.client().anonymous(), model.client().clone().token(BOB)];
    let mut theirs = urls_of(&strangers[0].model("ada/model")).await?;
    world.switch_all().await?;
    for stranger in strangers {
        theirs.extend(urls_of(&stranger.model("ada/model")).await?);
    }
    let hers = urls_of(&model).await?;
    ensure_status(&other.url, &theirs, 200).await?;
    let hide = model.client().request(Method::PUT, &model.api("settings"));
    hide.json(&json!({ "private": true })).send().await?.error_for_status()?;
    for gateway in [&world.gateway.url, &other.url] {
        ensure_status(gateway, &theirs, 403).await?;
        ensure_status(gateway, &hers, 200).await?;
    }
    Ok(())
}

#[tokio::test]
async fn urls_from_before_a_rename_on_the_legacy_hub_end_with_their_rights_too() -> Result<()> {
    let world = World::with(Setup { legacy: &["--git"], ..Setup::default() }).await?;
    let ada = world.old_model("lab/open").await?.client().clone();
    secret(&world, "lab/closed").await?;
    let mut urls = urls_of(&ada.anonymous().model("lab/open")).await?;
    urls.extend(urls_of(&ada.model("lab/closed")).await?);
    copy_all(&world).await?;
    let rename = async |token: &str, from: &str, to: &str| {
        let request = ada.clone().token(token).request(Method::POST, "/api/repos/move");
        request.json(&json!({ "fromRepo": from, "toRepo": to })).send().await?.error_for_status()
    };
    rename(ADA, "lab/open", "lab/shown").await?;
    rename(ADA, "lab/closed", "lab/shut").await?;
    ensure_status(&world.gateway.url, &urls, 200).await?;
    world.switch_all().await?;
    let hide = ada.request(Method::PUT, "/api/models/lab/shown/settings");
    hide.json(&json!({ "private": true })).send().await?.error_for_status()?;
    rename(lab_cluster::ADMIN_TOKEN, "lab/shut", "bob/his").await?;
    ensure_status(&world.gateway.url, &urls, 403).await
}

#[tokio::test]
async fn a_name_that_is_used_again_revives_no_url() -> Result<()> {
    for is_the_first_name in [true, false] {
        let world = World::with(Setup { legacy: &["--git"], ..Setup::default() }).await?;
        let ada = world.old_model("lab/open").await?.client().clone();
        secret(&world, "lab/closed").await?;
        let mut urls = urls_of(&ada.anonymous().model("lab/open")).await?;
        urls.extend(urls_of(&ada.model("lab/closed")).await?);
        let rename = async |token: &str, from: &str, to: &str| {
            ada.token(token)
                .post("/api/repos/move", &json!({ "fromRepo": from, "toRepo": to }))
                .await
        };
        for (first, second) in [("lab/open", "lab/shown"), ("lab/closed", "lab/shut")] {
            rename(ADA, first, second).await?;
            if is_the_first_name {
                ada.model(first).create(false).await?;
                rename(ADA, first, &format!("{first}-too")).await?;
            }
        }
        world.switch_all().await?;
        let hide = ada.request(Method::PUT, "/api/models/lab/shown/settings");
        hide.json(&json!({ "private": true })).send().await?.error_for_status()?;
        for (second, third) in [("lab/shown", "bob/one"), ("lab/shut", "bob/two")] {
            rename(lab_cluster::ADMIN_TOKEN, second, third).await?;
            if !is_the_first_name {
                // A private repository's old name can be taken only privately at first.
                ada.model(second).create(true).await?;
                let show = ada.request(Method::PUT, &ada.model(second).api("settings"));
                show.json(&json!({ "private": false })).send().await?.error_for_status()?;
            }
        }
        ensure_status(&world.gateway.url, &urls, 403).await?;
    }
    Ok(())
}

#[tokio::test]
async fn hiding_ends_no_url_of_a_reader_whose_token_was_not_looked_at() -> Result<()> {
    for is_switched in [false, true] {
        let world =
            World::with(Setup { legacy: &["--user=cat:hf_cat:lab"], ..Setup::default() }).await?;
        let model = world.old_model("lab/model").await?;
        if is_switched {
            world.switch_all().await?;
        }
        let examinations = world.gateway.gates.close("token-before-its-turn")?;
        let urls = async |token| urls_of(&model.client().token(token).model("lab/model")).await;
        let (members, strangers) = (urls("hf_cat").await?, urls(BOB).await?);
        examinations.open();
        world.switch_all().await?;
        let hide = model.client().request(Method::PUT, &model.api("settings"));
        hide.json(&json!({ "private": true })).send().await?.error_for_status()?;
        ensure_status(&world.gateway.url, &members, 200).await?;
        ensure_status(&world.gateway.url, &strangers, 403).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_readers_url_outlasts_renames_whose_names_are_used_again() -> Result<()> {
    let world = World::with(Setup { legacy: &["--git"], ..Setup::default() }).await?;
    let model = world.old_model("lab/first").await?;
    let (ada, urls) = (model.client(), urls_of(&model).await?);
    let rename = async |from: &str, to: &str| {
        ada.post("/api/repos/move", &json!({ "fromRepo": from, "toRepo": to })).await
    };
    rename("lab/first", "lab/second").await?;
    world.switch_all().await?;
    rename("lab/second", "lab/third").await?;
    rename("lab/third", "lab/second").await?;
    ensure_status(&world.gateway.url, &urls, 200).await?;
    rename("lab/second", "lab/fourth").await?;
    ada.model("lab/second").create(true).await?;
    ensure_status(&world.gateway.url, &urls, 200).await
}

#[tokio::test]
async fn what_the_hub_shows_past_a_gate_is_served_to_strangers_until_the_switch() -> Result<()> {
    for card in [b"the card".to_vec(), weights(1)] {
        let world =
            World::with(Setup { legacy: &["--gated=ada/model"], ..Setup::default() }).await?;
        let (model, direct) = (world.old_model("ada/model").await?, world.direct("ada/model"));
        match card.len() < 100 {
            true => _ = direct.commit("main", &[Edit::Inline("README.md", &card)]).await?,
            false => {
                _ = direct.push(Protocol::WholeFile, "main", "README.md", card.clone()).await?
            }
        }
        let (mut urls, pointer) = (Vec::new(), Content::from(weights(0)).pointer().await);
        for stranger in [model.client().anonymous(), model.client().token(BOB)] {
            let model = stranger.model("ada/model");
            let url = model.resolve("main", "README.md").await?.url;
            ensure!(reqwest::get(&url).await?.error_for_status()?.bytes().await? == card);
            ensure!(model.batch_download(&pointer).await.is_err(), "the card has opened the gate");
            urls.push(url.replace(&world.gateway.url, ""));
        }
        world.migrate(&["waive", "ada/model", "gated"]).await?;
        world.switch_all().await?;
        tokio::time::sleep(REVOCATION_DELAY).await;
        ensure_status(&world.gateway.url, &urls, 403).await?;
    }
    Ok(())
}
