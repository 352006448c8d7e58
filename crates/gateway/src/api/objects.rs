//! A repository's LFS files: listing them, copying them to another, and deleting them for good.

use axum::Json;
use axum::extract::State;
use axum::http::HeaderMap;
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use serde_json::{Value, json};
use tessera_catalog::File;
use tessera_chunking::Sha256;
use tessera_hub::{Error as HubError, RepositoryName, hold};

use super::json::known_date;
use super::paging::Paging;
use super::repositories::{KindJson, kind_of};
use super::unsupported_options::UnsupportedOptions;
use crate::Shared;
use crate::audit::Audit;
use crate::body::JsonBody;
use crate::compat::cookies::set_cookies;
use crate::compat::listed_refs;
use crate::error::Result;
use crate::request::{Asking, Target};

pub(super) async fn list(
    State(gateway): State<Shared>,
    Asking(caller): Asking,
    target: Target,
    paging: Paging,
) -> Result<Response> {
    let limit = paging.limit(1000).await;
    let mut cookie = None;
    // Before the listing, so that what comes in between counts as unseen. Only a listing that succeeds hands it out.
    if paging.cursor().is_none() {
        let seen = hold(|| gateway.hub.catalog().refs_to_hand_out(&target.name)).await?;
        cookie = Some(listed_refs::cookie(&target.name, seen));
    }
    let page =
        hold(|| gateway.hub.lfs_files_to_show(&caller, &target.name, paging.cursor(), limit))
            .await?;
    let reply = paging
        .reply(page, |file| {
            json!({
                "fileOid": file.sha256,
                "oid": File::lfs(file.sha256, file.size).blob.to_string(),
                "size": file.size,
                "filename": file.path,
                "ref": file.reached_by,
                "pushedAt": known_date(file.pushed_at),
            })
        })
        .await;
    Ok((set_cookies(cookie), reply).into_response())
}

#[derive(Deserialize)]
pub(super) struct Purge {
    deletions: Deletions,
    #[serde(flatten)]
    unknown: UnsupportedOptions,
}

/// `rewriteHistory` is not read: commit ids never change, and the files vanish from them all.
#[derive(Deserialize)]
struct Deletions {
    sha: Vec<Sha256>,
}

pub(super) async fn purge(
    State(gateway): State<Shared>,
    Asking(caller): Asking,
    target: Target,
    audit: Audit,
    headers: HeaderMap,
    JsonBody(request): JsonBody<Purge>,
) -> Result<Json<Value>> {
    const FILES_PER_ENTRY: usize = 1000;
    request.unknown.refuse()?;
    let (hub, name, mut files) = (&gateway.hub, &target.name, request.deletions.sha);
    files.sort_unstable();
    files.dedup();
    let subject = |files| json!({ "repository": name.to_string(), "files": files });
    let subjects: Vec<_> = files.chunks(FILES_PER_ENTRY).map(subject).collect();
    let admission = hub.admit_purge(&caller, name, &files, listed_refs::last(&headers, name));
    audit.record_steps(&caller, admission, subjects, |purge| hub.carry_out(purge)).await?;
    Ok(Json(json!({})))
}

#[derive(Deserialize)]
pub(super) struct Copy {
    target: Destination,
    files: Vec<Copied>,
}

#[derive(Deserialize)]
struct Destination {
    r#type: Option<KindJson>,
    name: String,
}

#[derive(Deserialize)]
struct Copied {
    sha256: Sha256,
}

pub(super) async fn copy(
    State(gateway): State<Shared>,
    Asking(caller): Asking,
    Target { name: from, .. }: Target,
    JsonBody(request): JsonBody<Copy>,
) -> Result<Json<Value>> {
    let to = RepositoryName::within(kind_of(request.target.r#type), &request.target.name)?;
    let to = gateway.hub.own_spelling(&caller, to).await?;
    let files: Vec<_> = request.files.iter().map(|file| file.sha256).collect();
    let missing = gateway.hub.copy_objects(&caller, &from, &to, &files).await?;
    let failure =
        |sha256| json!({ "sha256": sha256, "error": HubError::ObjectNotFound(sha256).to_string() });
    Ok(Json(json!({ "failed": missing.into_iter().map(failure).collect::<Vec<_>>() })))
}
