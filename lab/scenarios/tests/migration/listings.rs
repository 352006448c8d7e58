//! A list of repositories meets each of its conditions, or is refused.

use anyhow::{Context, Result};
use lab_cluster::Lie;
use lab_driver::Client;
use reqwest::Method;
use serde_json::Value;

use crate::world::{ADA, Setup, World, status, texts, write_note};

async fn listed(client: &Client, query: &str) -> lab_driver::Result<Vec<String>> {
    Ok(texts(&client.list(&format!("/api/models?author=ada&{query}")).await?.into(), "id"))
}

#[tokio::test]
async fn a_listing_is_filtered_and_sorted_as_asked_or_else_refused() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    let ada = Client::new(&world.gateway.url).token(ADA);
    for id in ["ada/old-a", "ada/old-z"] {
        world.old_model(id).await?;
    }
    // The hub's dates have steps of a second, so these two would have the same.
    let backdate = |all: &mut Value| {
        for it in all.as_array_mut().into_iter().flatten().filter(|it| it["id"] == "ada/old-z") {
            it["lastModified"] = "2020-02-02T00:00:00.000Z".into();
        }
    };
    let _dated = liar.tell(Lie::edit(|_, path| path == "/api/models", backdate));
    assert_eq!(listed(&ada, "sort=lastModified&direction=1").await?, ["ada/old-z", "ada/old-a"]);

    world.switch_all().await?;
    ada.model("ada/new").create(false).await?;
    write_note(&ada.model("ada/old-z"), "later").await?;
    let newest_first = ["ada/old-z", "ada/new", "ada/old-a"];
    assert_eq!(listed(&ada, "sort=lastModified&limit=1").await?, newest_first);
    assert_eq!(listed(&ada, "sort=createdAt&direction=-1&full=True").await?[0], "ada/new");
    assert_eq!(listed(&ada, "search=old&search=z").await?, ["ada/old-z"]);
    assert!(listed(&ada, "gated=True").await?.is_empty());
    for query in ["filter=scratch", "pipeline_tag=translation", "sort=downloads", "author=bob"] {
        assert_eq!(status(listed(&ada, query).await), 400, "{query}");
    }
    Ok(())
}

#[tokio::test]
async fn a_gated_repository_is_not_called_open() -> Result<()> {
    let world = World::with(Setup { legacy: &["--gated=ada/model"], ..Setup::default() }).await?;
    let model = world.old_model("ada/model").await?;
    assert_eq!(model.info("main").await?["gated"], true);
    assert_eq!(model.client().list("/api/models").await?[0]["gated"], true);
    assert!(listed(model.client(), "gated=False").await?.is_empty());
    Ok(())
}

#[tokio::test]
async fn deleting_what_was_listed_neither_hides_nor_repeats_the_rest() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    let ada = Client::new(&world.gateway.url).token(ADA);
    let newest_first = |all: &mut Value| all.as_array_mut().into_iter().for_each(|it| it.reverse());
    let _reversed = liar.tell(Lie::edit(|_, path| path == "/api/models", newest_first));
    let mut all: Vec<_> = (0..45).map(|number| format!("ada/{number}")).collect();
    for id in &all {
        world.direct(id).create(false).await?;
    }
    all.reverse();

    // Keeping only the first deletes more than a cursor remembers behind it.
    assert_eq!(list_and_delete(&ada, 20, 1).await?, all);
    Ok(())
}

#[tokio::test]
async fn deletions_hide_nothing_on_a_hub_that_pages_by_offset() -> Result<()> {
    for (limit, kept) in [(20, 0), (20, 15), (7, 0), (33, 1)] {
        let legacy = &["--offset-pages", "--page-size=20"];
        let world = World::with(Setup { legacy, ..Setup::default() }).await?;
        let all: Vec<_> = (0..70).map(|number| format!("ada/{number}")).collect();
        for id in &all {
            world.direct(id).create(false).await?;
        }
        let ada = Client::new(&world.gateway.url).token(ADA);
        assert_eq!(list_and_delete(&ada, limit, kept).await?, all, "{limit} at a time");
    }
    Ok(())
}

/// Lists Ada's repositories, and deletes all but the first few of each page before it asks for the next.
async fn list_and_delete(ada: &Client, limit: usize, kept: usize) -> Result<Vec<String>> {
    let (mut shown, mut next) = (Vec::new(), Some(format!("/api/models?author=ada&limit={limit}")));
    while let Some(path) = next {
        let reply = ada.request(Method::GET, &path).send().await?.error_for_status()?;
        let link = reply.headers().get("link").map(|link| link.to_str()).transpose()?;
        next = link.and_then(|link| link.split(['<', '>']).nth(1)).map(str::to_owned);
        let page = texts(&reply.json().await?, "id");
        for id in page.iter().skip(kept) {
            ada.model(id).delete().await?;
        }
        shown.extend(page);
    }
    Ok(shown)
}

#[tokio::test]
async fn a_listing_that_outlives_the_legacy_hub_is_told_to_begin_again() -> Result<()> {
    let (mut world, all) = (World::start().await?, ["ada/a", "ada/b"]);
    for id in all {
        world.old_model(id).await?;
    }
    let ada = Client::new(&world.gateway.url).token(ADA);
    let first = ada.request(Method::GET, "/api/models?author=ada&limit=1").send().await?;
    let next = first.headers()["link"].to_str()?.split(['<', '>']).nth(1).context("no link")?;
    world.switch_all().await?;
    world.turn_off().await?;

    let refusal = ada.request(Method::GET, next).send().await?;
    assert_eq!(refusal.status(), 400);
    assert!(refusal.text().await?.contains("list again from the start"));
    assert_eq!(listed(&ada, "limit=1").await?, all);
    Ok(())
}
