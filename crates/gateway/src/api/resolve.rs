//! `resolve`: from a path to a URL that names the content.
//!
//! Invariant (fresh): HEAD and GET alike are redirected, inline files too. A client that resumes or
//! fetches ranges does so at the signed URL, and so can never mix two versions. `compat/resume.rs` deals
//! with the clients that come back here instead. wget's HEAD is answered in place, since wget
//! would take a partial file of any version to the signed URL, where nothing is known of its path.
//! Some releases of `huggingface_hub` get that URL in a reply which they do not follow.

use axum::extract::{MatchedPath, State};
use axum::http::header::RANGE;
use axum::http::{HeaderMap, Method, StatusCode};
use axum::response::{IntoResponse, Response};
use tessera_http::RequestedRange;
use tessera_hub::Resolved;
use tessera_store::FileId;

use super::raw;
use crate::Shared;
use crate::bridge::{self, Steerable};
use crate::compat::client::Client;
use crate::compat::cookies::set_cookies;
use crate::compat::decoded_slashes::{lacks_revision, rejoin};
use crate::compat::long_names::refuse_if_taken_for_commit;
use crate::compat::releases::Quirk;
use crate::compat::resume::{ResolveRequest, Verdict};
use crate::compat::xet_headers::withholds_xet;
use crate::error::Result;
use crate::request::{BaseUrl, Path, RevisionReader, Target};

pub(super) async fn resolve(
    State(gateway): State<Shared>,
    reader: RevisionReader,
    base: BaseUrl,
    (route, target): (MatchedPath, Target),
    steerable: Steerable,
    method: Method,
    mut headers: HeaderMap,
) -> Result<Response> {
    let (hub, asked @ Target { name, revision, path }) = (&gateway.hub, &target);
    let resolve = |caller| async move {
        match hub.resolve(&caller, name, revision, path).await {
            Err(error) if lacks_revision(&error) && path.contains('/') => {
                let meant = Box::pin(rejoin(hub, &caller, asked)).await?.ok_or(error)?;
                let resolved = Box::pin(hub.resolve(&caller, name, &meant.revision, &meant.path));
                Ok((resolved.await?, Some(meant)))
            }
            resolved => Ok((resolved?, None)),
        }
    };
    let ((mut resolved, meant), caller) = reader.read(hub, asked, resolve).await?;
    let target = meant.as_ref().unwrap_or(&target);
    if method == Method::HEAD {
        refuse_if_taken_for_commit(&headers, &target.revision)?;
    }
    if let Some(sha256) = resolved.file.lfs.filter(|_| route.as_str().ends_with(raw::ROUTE)) {
        return raw::pointer(&method, &headers, sha256, &resolved.file);
    }
    if method == Method::HEAD && withholds_xet(&headers, target, resolved.commit, &resolved.file) {
        resolved.file.xet_hash = None;
    }
    let etag = format!("\"{}\"", resolved.file.etag());
    bridge::refuse_other_version(&headers, &etag, resolved.file.size)?;
    // A HEAD may only be checking its client's cache. That wastes one short read, of a file that is in use.
    // It begins before the notes for old clients, which take a read and a commit.
    if let Some(sha256) = resolved.file.lfs {
        let file = FileId { repository: resolved.repository, sha256 };
        match RequestedRange::of(&headers, resolved.file.size) {
            RequestedRange::Whole => hub.prefetch(file, None),
            RequestedRange::One(range) => hub.prefetch(file, Some(range)),
            RequestedRange::Several(_) | RequestedRange::Nothing => {}
        }
    }
    let request = ResolveRequest {
        hub,
        caller: &caller,
        method: &method,
        headers: &headers,
        target,
        asked_name: name,
        resolved: &resolved,
    };
    let cookies = match request.check().await? {
        Verdict::Serve { cookies } => set_cookies(cookies),
        Verdict::Refuse(refusal) => return Ok(refusal),
    };
    let Resolved { repository, commit, file, ticket, receipt } = resolved;
    let always = [
        ("x-repo-commit", commit.to_string()),
        ("x-linked-etag", etag),
        ("x-linked-size", file.size.to_string()),
    ];
    let chunked = file.xet_hash.map(|hash| {
        // Some clients keep a pass for each URL, and a duplicate can bring a name and its commits back.
        let query = match receipt {
            Some(receipt) => format!("?receipt={receipt}"),
            None => format!("?incarnation={repository}"),
        };
        let token_url = format!("{}/api/{name}/xet-read-token/{commit}{query}", base.0);
        [("x-xet-hash", hash.to_string()), ("link", format!("<{token_url}>; rel=\"xet-auth\""))]
    });
    // The reply to wget is that of the signed URL, which may be cached. A path's content can change.
    let fixed = [("cache-control", "no-store"), ("accept-ranges", "bytes")];
    let response = if method == Method::HEAD && Client::of(&headers) == Some(Client::Wget) {
        // Only a GET has a range. After a 416, wget would send none, and keep whatever file it has.
        headers.remove(RANGE);
        Box::pin(bridge::content(State(gateway), Path(ticket), steerable, method, headers)).await?
    } else if method == Method::HEAD && Quirk::FollowsEveryRedirect.applies(&headers) {
        // A second HEAD would lose Xet's headers, and if it failed the library would use its cache.
        // It reads a `Location` whatever the status.
        let location = base.content(&ticket);
        [("location", location), ("content-length", file.size.to_string())].into_response()
    } else {
        (StatusCode::FOUND, [("location", base.content(&ticket))]).into_response()
    };
    Ok((always, chunked, cookies, fixed, response).into_response())
}
