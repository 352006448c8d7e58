//! The steps of a commit that use this API: `validate-yaml`, `preupload`, and the commit itself.

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use axum::http::HeaderMap;
use axum::response::IntoResponse;
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use bytes::Bytes;
use serde::Deserialize;
use serde_json::{Value, json};
use tessera_catalog::CommitId;
use tessera_chunking::Sha256;
use tessera_http::{Incoming, try_charge};
use tessera_hub::{Access, Announced, Caller, Draft, Effect, Error as HubError, Prepared, hold};

use super::detached_commit::finish_commit;
use super::ndjson::{Line, Lines};
use crate::audit::Audit;
use crate::body::JsonBody;
use crate::compat::client::is_our_client;
use crate::compat::cookies::set_cookies;
use crate::compat::preuploads;
use crate::compat::releases::Quirk;
use crate::compat::self_copies;
use crate::compat::web_urls::WebUrls;
use crate::error::{Error, Result};
use crate::request::{Pusher, Query, Target};
use crate::{Gateway, Shared};

/// Model cards are only files here, so every one is valid.
pub(super) async fn validate_yaml() -> Json<Value> {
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
    Pusher(caller): Pusher,
    target: Target,
    query: Query,
    headers: HeaderMap,
    JsonBody(request): JsonBody<Preupload>,
) -> Result<impl IntoResponse> {
    let Target { name, revision, .. } = &target;
    refuse_pull_requests(&query)?;
    let announce = |AnnouncedJson { path, size, sample }| Announced {
        path,
        size,
        sample: STANDARD.decode(sample).unwrap_or_default(),
    };
    try_charge(request.files.len() * 1024).await?;
    let files: Vec<_> = request.files.into_iter().map(announce).collect();
    let (hub, rules) = (&gateway.hub, request.git_ignore.map(Bytes::from));
    let place = || hub.preupload_unless_ignored(&caller, (name, revision), &files, rules.clone());
    let placements = hold(place).await?;
    let cookie = preuploads::cookie(&headers, &target, Prepared::of(&files, &placements));
    // Such a client then sends every file, and `commit` sees to it that no empty commit is made.
    let drops = Quirk::DropsUnchangedFiles.applies(&headers);
    let skips = Quirk::SkipsUnchangedCommits.applies(&headers);
    let is_told = |may_be_stale| if may_be_stale { !skips } else { !drops };
    let answers = files.iter().zip(placements).map(|(file, placement)| {
        // Old clients know nothing of `shouldIgnore`, and need a true mode for every file.
        let lfs = placement.map_or_else(|| file.suits_lfs(None), |it| it.lfs);
        let mode = if lfs { "lfs" } else { "regular" };
        let mut answer =
            json!({ "path": file.path, "uploadMode": mode, "shouldIgnore": placement.is_none() });
        if let Some(current) =
            placement.filter(|it| is_told(it.may_be_stale)).and_then(|it| it.current)
        {
            answer["oid"] = current.etag().into();
        }
        if placement.is_some_and(|it| it.may_be_stale || it.is_unborn) && is_our_client(&headers) {
            answer["mayBeStale"] = true.into();
        }
        answer
    });
    Ok((set_cookies(cookie), Json(json!({ "files": answers.collect::<Vec<_>>() }))))
}

pub(super) async fn commit(
    State(gateway): State<Shared>,
    Pusher(caller): Pusher,
    (urls, audit): (WebUrls, Audit),
    target: Target,
    query: Query,
    headers: HeaderMap,
    body: Body,
) -> Result<impl IntoResponse> {
    let mut body = Incoming::new(body);
    let draft = take_commit(&gateway, &caller, &target, &query, Lines::new(&mut body)).await;
    let (hub, mut draft) = (&gateway.hub, draft?);
    self_copies::check(&headers, &target, &draft.proposal)?;
    audit.attach_to(&mut draft);
    // The catalog makes a proposal once, whatever has become of its branch since.
    if let Some(push) = headers.get("x-tessera-push") {
        let sender = format!("{}\0{}\0", caller.token_id(), draft.proposal.branch);
        let hash = Sha256::of(&[sender.as_bytes(), push.as_bytes()].concat());
        draft.proposal.id = CommitId(*hash.0.first_chunk().expect("a hash is longer"));
    }
    draft.is_from_retrying_client = Quirk::RetriesCommits.applies(&headers);
    draft.prepared = preuploads::last(&headers, &target);
    let effect =
        match Quirk::SkipsUnchangedCommits.applies(&headers) || query.is_set("unless_unchanged") {
            true => Box::pin(hub.effect_of(&mut draft)).await?,
            false => Effect::New,
        };
    let id = match effect {
        Effect::New => finish_commit(&gateway, draft).await?,
        Effect::Unchanged(head) => head,
        Effect::Repeat(earlier) => return Err(HubError::MadeAlready(earlier).into()),
    };
    let url = format!("{}/commit/{id}", urls.of(&target.name));
    let id = id.to_string();
    let reply = json!({ "success": true, "commitOid": id, "commitUrl": url, "hookOutput": "" });
    Ok((set_cookies(self_copies::forget(&headers)), Json(reply)))
}

async fn take_commit(
    gateway: &Gateway,
    caller: &Caller,
    target: &Target,
    query: &Query,
    mut lines: Lines<'_>,
) -> Result<Draft> {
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
        match line {
            Line::Operation(operation) => hub.add_to_commit(&mut draft, operation).await?,
            Line::Kept(path) => draft.keep(path).await?,
            Line::Header(_) => return Err(misplaced()),
        }
    }
    Ok(draft)
}

/// Ignoring the wish would put on the branch what was meant for review.
fn refuse_pull_requests(query: &Query) -> Result<()> {
    match query.is_set("create_pr") {
        true => Err(Error::invalid("this hub has no pull requests: commit to a branch instead")),
        false => Ok(()),
    }
}
