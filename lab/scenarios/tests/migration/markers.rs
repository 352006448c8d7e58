//! The branches by which a switch dates a list of refs get in nobody's way.

use anyhow::{Context, Result, bail, ensure};
use axum::http::Method;
use futures::future::try_join_all;
use lab_cluster::Lie;
use lab_driver::Repository;
use lab_scenarios::eventually;
use serde_json::json;

use crate::world::{Setup, World, status, texts, write_note};

const ID: &str = "ada/model";
const COMMENT: &str = "/api/models/ada/model/discussions/1/comment";

async fn comment(model: &Repository) -> Result<u16> {
    Ok(model.client().request(Method::POST, COMMENT).send().await?.status().as_u16())
}

async fn branches(model: &Repository) -> Result<Vec<String>> {
    Ok(texts(&model.refs().await?["branches"], "name"))
}

#[tokio::test]
async fn a_repository_switches_under_steady_comments_although_its_refs_are_cached() -> Result<()> {
    let setup = Setup { legacy: &["--delay=20ms"], ..Setup::default() };
    let (world, liar) = World::with_liar(setup).await?;
    let (model, direct) = (world.old_model(ID).await?, world.direct(ID));
    let _page = liar.tell(Lie::answer(COMMENT, json!({})));
    ensure!(comment(&model).await? == 200);
    let mut cached = liar.tell(Lie::refs(ID, direct.refs().await?));
    let refresh = async {
        while cached.told(20).await.is_ok() {
            cached = liar.tell(Lie::refs(ID, direct.refs().await?));
        }
        bail!("the refs are no longer asked for")
    };
    let comments = (0..3).map(async |_| {
        while matches!(comment(&model).await?, 200 | 503) {}
        Ok(())
    });
    tokio::select! {
        failed = refresh => return failed,
        ended = async { tokio::try_join!(world.switch_all(), try_join_all(comments)) } => ended?,
    };
    ensure!(branches(&direct).await? == ["main"] && branches(&model).await? == ["main"]);
    Ok(())
}

#[tokio::test]
async fn a_users_branch_is_not_taken_for_a_marker() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    let (model, direct) = (world.old_model(ID).await?, world.direct(ID));
    for (way, digit) in [(&model, "0"), (&direct, "a")] {
        way.create_branch(&format!("tessera-marker-{}", digit.repeat(32)), "main").await?;
    }
    let (own, _page) = (branches(&direct).await?, liar.tell(Lie::answer(COMMENT, json!({}))));
    ensure!(comment(&model).await? == 200);
    ensure!(branches(&model).await? == own, "a gateway hides them");

    let stale = liar.tell(Lie::refs(ID, direct.refs().await?));
    world.migrate(&["start"]).await?;
    eventually("a marker is made", async || Ok(branches(&direct).await? != own)).await?;
    let marker = branches(&direct).await?.into_iter().find(|it| !own.contains(it));
    assert_eq!(status(model.create_branch(&marker.context("no marker")?, "main").await), 400);
    stale.end();
    write_note(&model, "second").await?;
    world.switch_all().await?;
    ensure!(branches(&model).await? == own && branches(&direct).await? == own);
    Ok(())
}
