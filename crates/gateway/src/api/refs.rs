//! Branches, tags and history.

use std::collections::BTreeMap;

use axum::Json;
use axum::extract::State;
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use serde_json::{Value, json};
use tessera_catalog::RefName;
use tessera_http::try_charge;
use tessera_hub::{DEFAULT_BRANCH, hold};

use super::json::date;
use super::paging::Paging;
use super::unsupported_options::{UnsupportedOptions, unsupported};
use crate::Shared;
use crate::body::JsonBody;
use crate::error::Result;
use crate::request::{Asking, Browsing, Query, Target};

pub(super) async fn list(
    State(gateway): State<Shared>,
    Browsing(caller): Browsing,
    target: Target,
    query: Query,
) -> Result<Json<Value>> {
    let refs = hold(|| gateway.hub.refs(&caller, &target.name)).await?;
    try_charge(refs.len() * 3072).await?;
    let mut messages = BTreeMap::new();
    if query.is_set("include_messages") {
        messages = gateway.hub.tag_messages(&caller, &target.name).await?;
    }
    let under = |folder: &str| -> Value {
        let listed = refs.iter().filter_map(|(name, commit)| {
            let message = messages.get(name).filter(|message| message.commit == *commit);
            let full_name = name.to_string();
            let name = full_name.strip_prefix(folder)?;
            let mut entry =
                json!({ "name": name, "ref": full_name, "targetCommit": commit.to_string() });
            if let Some(message) = message {
                entry["message"] = message.text.as_str().into();
            }
            Some(entry)
        });
        listed.collect()
    };
    Ok(Json(json!({
        "branches": under("refs/heads/"),
        "tags": under("refs/tags/"),
        "converts": under("refs/convert/"),
        "pullRequests": if query.is_set("include_prs") { under("refs/pr/") } else { json!([]) },
    })))
}

pub(super) async fn default_branch(
    State(gateway): State<Shared>,
    Browsing(caller): Browsing,
    target: Target,
) -> Result<Json<Value>> {
    let branch = hold(|| gateway.hub.default_branch(&caller, &target.name)).await?;
    Ok(Json(json!({ "defaultBranch": branch.short() })))
}

pub(super) async fn history(
    State(gateway): State<Shared>,
    Browsing(caller): Browsing,
    Target { name, revision, .. }: Target,
    paging: Paging,
) -> Result<Response> {
    // Pages have no numbers here, and whoever counted them up would get the first for ever.
    if paging.query.get("p").is_some_and(|page| page != "0") {
        return Err(unsupported("p"));
    }
    let limit = paging.limit(100).await;
    let page =
        hold(|| gateway.hub.history(&caller, &name, &revision, paging.cursor(), limit)).await?;
    let total = match &page.items[..] {
        _ if paging.cursor().is_some() => None,
        all if page.next.is_none() => Some(all.len() as u64),
        // This is how `@huggingface/hub` asks for the count, which is dear on the legacy hub.
        [newest] if limit == 1 => {
            Some(hold(|| gateway.hub.count_commits(&caller, &name, newest.id)).await?)
        }
        _ => None,
    };
    let reply = paging.reply(page, |commit| {
        json!({
            "id": commit.id.to_string(),
            "title": commit.title,
            "message": commit.message,
            "date": date(commit.date),
            "authors": commit.authors.iter().map(|user| json!({ "user": user })).collect::<Vec<_>>(),
        })
    }).await;
    Ok((total.map(|total| [("x-total-count", total)]), reply).into_response())
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub(super) struct NewBranch {
    starting_point: Option<String>,
    #[serde(flatten)]
    unknown: UnsupportedOptions,
}

pub(super) async fn create_branch(
    State(gateway): State<Shared>,
    Asking(caller): Asking,
    target: Target,
    JsonBody(request): JsonBody<NewBranch>,
) -> Result<Json<Value>> {
    request.unknown.refuse()?;
    let start = request.starting_point.as_deref().unwrap_or(DEFAULT_BRANCH);
    gateway.hub.create_ref(&caller, &target.name, &RefName::Branch(target.revision), start).await?;
    Ok(Json(json!({})))
}

#[derive(Deserialize)]
pub(super) struct NewTag {
    tag: String,
    message: Option<String>,
    #[serde(flatten)]
    unknown: UnsupportedOptions,
}

pub(super) async fn create_tag(
    State(gateway): State<Shared>,
    Asking(caller): Asking,
    target: Target,
    JsonBody(request): JsonBody<NewTag>,
) -> Result<Json<Value>> {
    request.unknown.refuse()?;
    let (tag, message) = (RefName::Tag(request.tag), request.message.unwrap_or_default());
    gateway.hub.create_ref_with(&caller, &target.name, &tag, &target.revision, &message).await?;
    Ok(Json(json!({})))
}

pub(super) async fn delete_branch(
    State(gateway): State<Shared>,
    Asking(caller): Asking,
    target: Target,
) -> Result<Json<Value>> {
    gateway.hub.delete_ref(&caller, &target.name, &RefName::Branch(target.revision)).await?;
    Ok(Json(json!({})))
}

pub(super) async fn delete_tag(
    State(gateway): State<Shared>,
    Asking(caller): Asking,
    target: Target,
) -> Result<Json<Value>> {
    gateway.hub.delete_ref(&caller, &target.name, &RefName::Tag(target.revision)).await?;
    Ok(Json(json!({})))
}
