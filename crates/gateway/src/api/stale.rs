//! Keeps `huggingface_hub` from falling back on an older file in its cache.
//!
//! Invariant (fresh): when it asks what a revision means, it meets neither ten seconds of silence
//! nor a server's error, for it takes both as leave to use what it has. `journal/stale-caches.md`
//! shows what each release does with each answer. No other client is treated this way.

use std::time::Duration;

use axum::extract::{RawPathParams, Request};
use axum::http::header::{CONNECTION, LOCATION, USER_AGENT};
use axum::http::{HeaderValue, Method, StatusCode, Uri};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use tessera_runtime::ErrorKind;
use tokio::time::timeout;

use crate::error::Error;
use crate::request::BaseUrl;

/// Goes before the path of a HEAD that is sent again. Old releases drop a redirect's query.
pub(super) const AGAIN: &str = "/~/{round}";
const ROUND: Duration = Duration::from_secs(7);
/// Two minutes in all, like any other hold. The newest release follows 20 redirects.
const LAST_ROUND: u8 = 16;
/// Parsing it raises an error that no release catches.
const NOWHERE: &str = "http://[";

/// For `resolve`, whose HEAD has ten seconds.
pub(super) async fn guard_file(
    base: Result<BaseUrl, Error>,
    parameters: RawPathParams,
    request: Request,
    next: Next,
) -> Response {
    let (Ok(base), true) = (base, request.method() == Method::HEAD && falls_back(&request)) else {
        return next.run(request).await;
    };
    let uri = request.uri().clone();
    let mut answer = Box::pin(next.run(request));
    let response = match timeout(ROUND, &mut answer).await {
        Ok(response) => response,
        Err(_) => {
            // It may be about to break a seal, which the next round would have to wait for anew.
            tokio::spawn(timeout(ROUND, answer));
            let round = parameters.iter().find(|(name, _)| *name == "round");
            match round.map(|(_, round)| round.parse().unwrap_or(LAST_ROUND)) {
                Some(LAST_ROUND..) => {
                    let reason = "the file's present version cannot be found out; try again";
                    Error::of_kind(ErrorKind::Retry, reason).into_response()
                }
                round => return again(&base, uri.path(), round),
            }
        }
    };
    make_fatal(response, Some(HeaderValue::from_static(NOWHERE)))
}

/// For the listing with which `snapshot_download` begins. That has no time limit.
pub(super) async fn guard_snapshot(request: Request, next: Next) -> Response {
    let falls_back = falls_back(&request);
    let response = next.run(request).await;
    if falls_back { spoil_snapshot(response) } else { response }
}

/// For code that refuses a request before it reaches these routes. It returns what must be done to
/// that refusal, so that the client does not take it as leave to use its cache.
pub fn guard_refusal(request: &Request) -> fn(Response) -> Response {
    let path = request.uri().path();
    if !falls_back(request) {
        std::convert::identity
    } else if request.method() == Method::HEAD {
        |response| make_fatal(response, Some(HeaderValue::from_static(NOWHERE)))
    } else if path.starts_with("/api/") && path.contains("/revision/") {
        spoil_snapshot
    } else {
        std::convert::identity
    }
}

/// The client then fails to parse the body, where an error in JSON would pass for a listing.
fn spoil_snapshot(response: Response) -> Response {
    if !response.status().is_server_error() {
        return response;
    }
    let (mut head, _) = make_fatal(response, None).into_parts();
    head.headers.remove("content-length");
    (head, "unavailable").into_response()
}

fn falls_back(request: &Request) -> bool {
    let agent = request.headers().get(USER_AGENT).and_then(|agent| agent.to_str().ok());
    agent.is_some_and(|agent| agent.contains("hf_hub/"))
}

/// Only a relative redirect is followed on HEAD. Closing lets a load balancer choose another node.
fn again(base: &BaseUrl, path: &str, round: Option<u8>) -> Response {
    let path = match round {
        Some(_) => path.splitn(4, '/').last().unwrap_or_default(),
        None => &path[1..],
    };
    let base = base.0.parse::<Uri>().unwrap_or_default();
    let (root, round) = (base.path().trim_end_matches('/'), round.unwrap_or(0) + 1);
    let headers = [(LOCATION, format!("{root}/~/{round}/{path}")), (CONNECTION, "close".into())];
    (StatusCode::TEMPORARY_REDIRECT, headers).into_response()
}

/// Turns a server's error into a redirect that cannot be followed. The only errors that the client
/// does not swallow say that something is absent, which would be another wrong answer.
fn make_fatal(mut response: Response, location: Option<HeaderValue>) -> Response {
    if response.status().is_server_error() {
        *response.status_mut() = StatusCode::TEMPORARY_REDIRECT;
        response.headers_mut().extend(location.map(|location| (LOCATION, location)));
    }
    response
}
