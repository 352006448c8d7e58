//! A list of repositories meets each of its conditions, or is refused.

use anyhow::Result;
use lab_cluster::Lie;
use lab_driver::Client;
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
