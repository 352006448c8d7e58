//! The steps of a commit that use this API: `validate-yaml`, `preupload`, and the commit itself.

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use bytes::Bytes;
use serde::Deserialize;
use serde_json::{Value, json};
use tessera_catalog::CommitId;
use tessera_hub::{Access, Announced, Caller, hold};

use super::lines::{Line, Lines};
use crate::body::{Incoming, JsonBody};
use crate::error::{Error, Result};
use crate::limits::try_charge;
use crate::request::{Asking, BaseUrl, Query, Target};
use crate::{Gateway, Shared};

/// Model cards are only files here, so every one is valid.
pub(super) async fn validate_yaml(body: Body) -> Json<Value> {
    Incoming::new(body).drain().await;
    Json(json!({ "errors": [], "warnings": [] }))
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub(super) struct Preupload {
    files: Vec<AnnouncedJson>,
    git_ignore: Option<String>,
}

#[derive(Deserialize)]
struct AnnouncedJson {
    path: String,
    size: u64,
    #[serde(default)]
    sample: String,
}

pub(super) async fn preupload(
    State(gateway): State<Shared>,
    Asking(caller): Asking,
    Target { name, revision, .. }: Target,
    query: Query,
    JsonBody(request): JsonBody<Preupload>,
) -> Result<Json<Value>> {
    refuse_pull_requests(&query)?;
    let announce = |AnnouncedJson { path, size, sample }| Announced {
        path,
        size,
        sample: STANDARD.decode(sample).unwrap_or_default(),
    };
    try_charge(request.files.len() * 1024).await?;
    let files: Vec<_> = request.files.into_iter().map(announce).collect();
    let (hub, rules) = (&gateway.hub, request.git_ignore.map(Bytes::from));
    let place = || hub.preupload_unless_ignored(&caller, (&name, &revision), &files, rules.clone());
    let answers = files.iter().zip(hold(place).await?).map(|(file, placement)| {
        // Old clients know nothing of `shouldIgnore`, and need a true mode for every file.
        let lfs = placement.map_or_else(|| file.suits_lfs(None), |it| it.lfs);
        let mode = if lfs { "lfs" } else { "regular" };
        let mut answer =
            json!({ "path": file.path, "uploadMode": mode, "shouldIgnore": placement.is_none() });
        if let Some(current) = placement.and_then(|it| it.current) {
            answer["oid"] = current.etag().into();
        }
        answer
    });
    Ok(Json(json!({ "files": answers.collect::<Vec<_>>() })))
}

pub(super) async fn commit(
    State(gateway): State<Shared>,
    Asking(caller): Asking,
    base: BaseUrl,
    target: Target,
    query: Query,
    body: Body,
) -> Result<Json<Value>> {
    let mut body = Incoming::new(body);
    let outcome = take_commit(&gateway, &caller, &target, &query, Lines::new(&mut body)).await;
    body.drain().await;
    let id = outcome?.to_string();
    let url = format!("{}/commit/{id}", base.web(&target.name));
    Ok(Json(json!({ "success": true, "commitOid": id, "commitUrl": url, "hookOutput": "" })))
}

async fn take_commit(
    gateway: &Gateway,
    caller: &Caller,
    target: &Target,
    query: &Query,
    mut lines: Lines<'_>,
) -> Result<CommitId> {
    refuse_pull_requests(query)?;
    let hub = &gateway.hub;
    if caller.is_anonymous() {
        // This refuses, before a long line has been read for somebody who could never write.
        hub.open(caller, &target.name, Access::Write).await?;
    }
    let misplaced = || Error::invalid("a commit has one `header`, on its first line");
    let Some(Line::Header(header)) = lines.next().await? else { return Err(misplaced()) };
    let mut draft = hub.begin_commit(caller, &target.name, &target.revision, header).await?;
    while let Some(line) = lines.next().await? {
        let Line::Operation(operation) = line else { return Err(misplaced()) };
        hub.add_to_commit(&mut draft, operation).await?;
    }
    Ok(hub.finish_commit(draft).await?)
}

/// Ignoring the wish would put on the branch what was meant for review.
fn refuse_pull_requests(query: &Query) -> Result<()> {
    match query.is_set("create_pr") {
        true => Err(Error::invalid("this hub has no pull requests: commit to a branch instead")),
        false => Ok(()),
    }
}
