//! What the legacy hub is asked stays within bounds as a history or an estate grows, and the answers stay right.

use std::time::Instant;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use lab_cluster::{ADMIN_TOKEN, LEGACY_TOKEN, Liar, Lie};
use lab_driver::Client;
use lab_legacy_hub::{GitBackedHub, Quirks};
use reqwest::Method;

use crate::real_hub::{ID, Site};
use crate::world::{ADA, BOB, Setup, World, texts, weights, write_note};

async fn resume(site: &Site) -> Result<u16> {
    let path = format!("{}/resolve/main/base.bin", site.model.web());
    let request = site.ada.request(Method::GET, &path).header("user-agent", "curl/8.5.0");
    Ok(request.header("range", "bytes=5-").send().await?.status().as_u16())
}

#[tokio::test]
async fn a_resume_looks_only_at_new_commits_but_at_all_that_a_merge_brings() -> Result<()> {
    let hub = GitBackedHub::start(LEGACY_TOKEN, Quirks::real_hub())?;
    let git = hub.create(ID)?;
    let base = git.commit("main").large("base.bin", &weights(0)).make()?;
    git.commit("work").parent(&base).large("base.bin", &weights(1)).make()?;
    git.commit("work").large("base.bin", &weights(0)).make()?;
    for _ in 0..40 {
        git.commit("main").make()?;
    }
    let liar = Liar::in_front_of(&hub.url).await?;
    let site = Site::through(&liar.url, hub).await?;
    assert_eq!(resume(&site).await?, 302);

    git.commit("main").make()?;
    let lookups = liar.tell(Lie::edit(|_, path| path.contains("/paths-info/"), |_| {}));
    assert_eq!(resume(&site).await?, 302);
    ensure!((1..10).contains(&lookups.times()), "{} lookups", lookups.times());

    // The log has the other version below the commit whose answer is known.
    git.commit("main").merge("work").make()?;
    assert_eq!(resume(&site).await?, 412);
    Ok(())
}

#[tokio::test]
async fn every_request_of_a_whole_migration_counts_against_the_limit() -> Result<()> {
    const PER_SECOND: f64 = 25.0;
    let world = World::start().await?;
    let _second_worker = world.another_worker().await?;
    for number in 0..12 {
        world.old_model(&format!("lab/model-{number}")).await?;
    }
    Client::new(&world.gateway.url).token(ADA).get("/api/whoami-v2").await?;
    let (before, began) = (world.legacy.requests().await?, Instant::now());
    world.migrate(&["start", "--request-rate=25"]).await?;
    world.wait().await?;
    world.migrate(&["verify"]).await?;
    let mut made = world.legacy.requests().await?;
    made.iter_mut().for_each(|(route, count)| *count -= before.get(route).unwrap_or(&0));
    // A busy machine only makes the time longer. The operator's own commands take no turns.
    let allowed = PER_SECOND * (began.elapsed().as_secs_f64() + 3.0);
    ensure!(made.values().sum::<u64>() as f64 <= allowed, "{allowed} were allowed: {made:?}");
    Ok(())
}

async fn first_page(client: &Client, query: &str) -> Result<Vec<String>> {
    Ok(texts(&client.get(&format!("/api/models?{query}")).await?, "id"))
}

#[tokio::test]
async fn a_listing_among_many_repositories_reads_few_and_shows_only_what_is_current() -> Result<()>
{
    let world = World::with(Setup::default()).await?;
    world.switch_all().await?;
    let anyone = Client::new(&world.gateway.url);
    let (ada, bob) = (anyone.token(ADA), anyone.token(BOB));
    let operator = anyone.token(ADMIN_TOKEN);
    let mut all = Vec::from_iter((0..2100).map(|it| format!("owner{}/model{it}", it / 7)));
    let create = async |id: &String| operator.model(id).create(false).await;
    stream::iter(&all).map(create).buffered(16).try_collect::<()>().await?;
    for (id, is_private) in [("ada/gone", false), ("ada/open", false), ("ada/secret", true)] {
        ada.model(id).create(is_private).await?;
    }
    let newest = "sort=lastModified&limit=3";
    assert_eq!(first_page(&ada, newest).await?, ["ada/secret", "ada/open", "ada/gone"]);

    ada.model("ada/gone").delete().await?;
    bob.model("bob/new").create(true).await?;
    write_note(&ada.model("ada/open"), "later").await?;
    assert_eq!(first_page(&bob, newest).await?[..2], ["ada/open", "bob/new"]);
    assert_eq!(first_page(&anyone, "search=ada/").await?, ["ada/open"]);

    let mut found = texts(&anyone.list("/api/models?search=model1&limit=400").await?.into(), "id");
    all.retain(|id| id.contains("model1"));
    found.sort();
    all.sort();
    assert_eq!(found, all);
    let sorted = anyone.list("/api/models?sort=createdAt&direction=1&limit=900").await?;
    ensure!(sorted.len() == 2101, "{} are listed", sorted.len());
    ensure!(sorted.is_sorted_by_key(|it| it["createdAt"].as_str().map(str::to_owned)));
    assert_eq!(sorted.last().context("none is listed")?["id"], "ada/open");

    // Nobody has to wait for the changes of other owners either.
    operator.model("cy/needle").create(false).await?;
    write_note(&operator.model("owner0/model0"), "later").await?;
    assert_eq!(first_page(&anyone, "search=needle").await?, ["cy/needle"]);
    assert_eq!(first_page(&anyone, newest).await?[..2], ["owner0/model0", "cy/needle"]);
    Ok(())
}
