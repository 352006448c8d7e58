//! A legacy hub that answers falsely for a while. What it holds stays right.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use lab_cluster::{ADMIN_TOKEN, LEGACY_TOKEN, Lie, Operator};
use reqwest::Method;
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use super::Kind;
use crate::stage::Stage;
use crate::wire::http_client;

/// The share of requests that are falsely denied.
const DENIED_SHARE: f64 = 0.2;
/// How far a stale replica is behind when it begins to answer.
const REPLICA_LAG: Duration = Duration::from_secs(1);

/// Has the hub tell one kind of lie to every node, for `length`.
pub(super) async fn tell(stage: &Stage, kind: Kind, length: Duration) -> Result<()> {
    let lies = match kind {
        Kind::FalseDenial => {
            let covers = |_: &Method, path: &str| {
                names_a_repository(path) && rand::random_bool(DENIED_SHARE)
            };
            vec![Lie::refuse(covers, 404, "RepoNotFound")]
        }
        Kind::StaleRefs => stale_answers(stage, "refs", Lie::refs).await?,
        Kind::StaleTrees => stale_answers(stage, "tree/main?recursive=true", Lie::trees).await?,
        Kind::ShortTrees => vec![edit_trees(|page| drop(page.pop()))],
        Kind::ShiftedTrees => vec![edit_trees(|page| drop(page.drain(..page.len().min(1))))],
        Kind::EmptyRefs => {
            let empty =
                |refs: &mut Value| *refs = json!({ "branches": [], "tags": [], "converts": [] });
            vec![Lie::edit(|_, path| path.ends_with("/refs"), empty)]
        }
        Kind::ShiftedPages => vec![edit_listings(|page| drop(page.drain(..page.len().min(1))))],
        Kind::EmptyHub => {
            let denial = Lie::refuse(|_, path| names_a_repository(path), 404, "RepoNotFound");
            vec![denial, edit_listings(Vec::clear)]
        }
        Kind::LostRole => vec![Lie::demoted(LEGACY_TOKEN, &stage.access.outsider_token)],
        _ => unreachable!("{kind:?} is not a lie"),
    };
    let liar = stage.liar.as_ref().expect("a run with lies has a liar");
    let _lying: Vec<_> = lies.into_iter().map(|lie| liar.tell(lie)).collect();
    let (verdict, ()) = tokio::join!(timeout(length, expect_verify_to_fail(stage)), sleep(length));
    verdict.unwrap_or(Ok(()))
}

/// While the load runs, the outsider's repository has never been told to migrate.
async fn expect_verify_to_fail(stage: &Stage) -> Result<()> {
    let operator = Operator { admin_url: stage.admin_urls[0].clone(), token: ADMIN_TOKEN.into() };
    let verdict = operator.json(&["migrate", "verify"]).await.unwrap_or_default();
    ensure!(
        verdict["legacy_can_be_turned_off"] != true,
        "verify would have the legacy hub turned off in the middle of the migration: {verdict}"
    );
    Ok(())
}

fn names_a_repository(path: &str) -> bool {
    path.contains("/owner/") || path.contains("/outsider/")
}

fn edit_listings(edit: fn(&mut Vec<Value>)) -> Lie {
    Lie::edit(
        |_, path| matches!(path, "/api/models" | "/api/datasets"),
        move |page| page.as_array_mut().into_iter().for_each(edit),
    )
}

fn edit_trees(edit: fn(&mut Vec<Value>)) -> Lie {
    Lie::edit(
        |_, path| path.contains("/tree/"),
        move |page| page.as_array_mut().into_iter().for_each(edit),
    )
}

/// Notes what a route now answers for each repository on the first pages, to be told later.
async fn stale_answers(
    stage: &Stage,
    route: &str,
    lie: fn(&str, Value) -> Lie,
) -> Result<Vec<Lie>> {
    let (http, mut lies) = (http_client()?, Vec::new());
    let get = async |path: String| {
        let request = http.get(format!("{}/api/{path}", stage.legacy_url));
        let reply = request.bearer_auth(LEGACY_TOKEN).send().await?.error_for_status()?;
        anyhow::Ok(serde_json::from_slice::<Value>(&reply.bytes().await?)?)
    };
    for kind in ["models", "datasets"] {
        for listed in get(kind.into()).await?.as_array().context("a listing is an array")? {
            let id = listed["id"].as_str().context("a listed repository has an id")?;
            // It may have been deleted since it was listed.
            lies.extend(get(format!("{kind}/{id}/{route}")).await.map(|answer| lie(id, answer)));
        }
    }
    sleep(REPLICA_LAG).await;
    Ok(lies)
}
