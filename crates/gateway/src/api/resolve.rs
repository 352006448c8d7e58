//! `resolve`: from a path to a URL that names the content.
//!
//! Invariant (fresh): HEAD and GET alike are redirected, inline files too. A client that resumes or
//! fetches ranges does so at the signed URL, and so can never mix two versions. `resume.rs` deals
//! with the clients that come back here instead.

use axum::extract::State;
use axum::http::{HeaderMap, Method, StatusCode};
use axum::response::{IntoResponse, Response};
use tessera_hub::Resolved;

use crate::Shared;
use crate::error::Result;
use crate::request::{BaseUrl, Reader, Target};

pub(super) async fn resolve(
    State(gateway): State<Shared>,
    reader: Reader,
    base: BaseUrl,
    target: Target,
    method: Method,
    headers: HeaderMap,
) -> Result<Response> {
    let Target { name, revision, path } = &target;
    let hub = &gateway.hub;
    let resolve = |caller| async move { hub.resolve(&caller, name, revision, path).await };
    let (resolved, _) = reader.read(hub, resolve).await?;
    let cookie =
        super::resume::check(&gateway.hub, (&method, &headers), &target, &resolved).await?;
    let cookie = cookie.map(|cookie| [("set-cookie", cookie)]);
    let Resolved { commit, file, ticket, receipt } = resolved;
    let always = [
        ("location", base.content(&ticket)),
        ("x-repo-commit", commit.to_string()),
        ("x-linked-etag", format!("\"{}\"", file.etag())),
        ("x-linked-size", file.size.to_string()),
    ];
    let chunked = file.xet_hash.map(|hash| {
        let query = receipt.map(|receipt| format!("?receipt={receipt}")).unwrap_or_default();
        let token_url = format!("{}/api/{name}/xet-read-token/{commit}{query}", base.0);
        [("x-xet-hash", hash.to_string()), ("link", format!("<{token_url}>; rel=\"xet-auth\""))]
    });
    let fixed = [("cache-control", "no-store"), ("accept-ranges", "bytes")];
    Ok((StatusCode::FOUND, always, chunked, cookie, fixed, ()).into_response())
}
