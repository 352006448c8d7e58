//! Keeps `huggingface_hub` from falling back on an older file in its cache.
//!
//! Invariant (fresh): when it asks what a revision means, it meets neither ten seconds of silence
//! nor a server's error, for it takes both as leave to use what it has. `journal/stale-caches.md`
//! shows what each release does with each answer. No other client is treated this way.
//!
//! The guard goes around all else that a node does, so that no delay or refusal can pass it by, and
//! so that failures are counted before they are disguised.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::{Request, State};
use axum::http::header::{CONNECTION, CONTENT_LENGTH, LOCATION};
use axum::http::{HeaderValue, Method, StatusCode, Uri};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use tessera_runtime::ErrorKind;
use tokio::time::timeout;

use crate::client::{Client, library_release};
use crate::error::Error;

/// Goes before the path of a HEAD that is sent again. Old releases drop a redirect's query.
pub(super) const AGAIN: &str = "/~/{round}";
const ROUND: Duration = Duration::from_secs(7);
/// Two minutes in all, like any other hold. The newest release follows 20 redirects.
const LAST_ROUND: u8 = 16;
/// The gateway gives up just before the guard would, so that the failure is counted.
const LAST_TRY: Duration = Duration::from_millis(6500);
/// Later releases also fall back if a tree cannot be listed, or the default branch not be resolved.
const LAST_RELEASE_THAT_FAILS: (u32, u32) = (1, 23);
/// Parsing it raises an error that no release catches.
const NOWHERE: &str = "http://[";

/// Wraps all that clients' address serves. `public_url` is as in [`crate::Settings`].
pub fn guard_caches(router: Router, public_url: Option<&str>) -> Router {
    let base = public_url.and_then(|url| url.parse::<Uri>().ok()).unwrap_or_default();
    router.layer(from_fn_with_state(base.path().trim_end_matches('/').into(), guard))
}

async fn guard(State(root): State<Arc<str>>, request: Request, next: Next) -> Response {
    match Question::of(&request) {
        Some(Question::File { round, path }) => {
            let again = format!("{root}/~/{}/{path}", round.saturating_add(1));
            // The HEAD has ten seconds.
            let mut answer = Box::pin(next.run(request));
            let response = match timeout(ROUND, &mut answer).await {
                Ok(response) => response,
                Err(_) if round >= LAST_ROUND => unknown_version(),
                Err(_) => {
                    // It may be about to break a seal, which the next round would wait for anew.
                    tokio::spawn(timeout(ROUND, answer));
                    // Only a relative redirect is followed on HEAD. Closing lets a load balancer
                    // choose another node.
                    let headers = [(LOCATION, again), (CONNECTION, "close".into())];
                    return (StatusCode::TEMPORARY_REDIRECT, headers).into_response();
                }
            };
            spoil_file(response)
        }
        Some(Question::Snapshot) => spoil_snapshot(next.run(request).await),
        None => next.run(request).await,
    }
}

/// Whether the guard would turn silence on this request into a failure.
pub(crate) fn is_last_round(request: &Request) -> bool {
    matches!(Question::of(request), Some(Question::File { round: LAST_ROUND.., .. }))
}

/// Bounds the answer to such a request.
pub(crate) async fn in_last_round(answer: impl Future<Output = Response>) -> Response {
    timeout(LAST_TRY, answer).await.unwrap_or_else(|_| unknown_version())
}

/// The requests whose failure makes the client use what it has.
enum Question<'a> {
    /// The HEAD of a download. Its `path` has neither [`AGAIN`] nor a first `/`.
    File { round: u8, path: &'a str },
    /// One of the listings with which `snapshot_download` and `resolve_revision` begin.
    /// They have no time limit.
    Snapshot,
}

impl<'a> Question<'a> {
    fn of(request: &'a Request) -> Option<Self> {
        Client::of(request.headers()).filter(|client| *client == Client::Library)?;
        let path = request.uri().path().strip_prefix('/')?;
        if request.method() == Method::HEAD && path.contains("/resolve/") {
            let again = path.strip_prefix("~/").and_then(|rest| rest.split_once('/'));
            let (round, path) = again.unwrap_or(("0", path));
            return Some(Self::File { round: round.parse().unwrap_or(LAST_ROUND), path });
        }
        // The route follows the repository's kind, owner and name.
        let mut route = path.strip_prefix("api/")?.split('/').skip(2);
        let falls_back = match route.next().map(|_name| route.next())? {
            Some("revision") => true,
            Some("tree") | None => library_release(request.headers())
                .is_none_or(|release| release > LAST_RELEASE_THAT_FAILS),
            Some(_) => false,
        };
        falls_back.then_some(Self::Snapshot)
    }
}

fn unknown_version() -> Response {
    let reason = "the file's present version cannot be found out; try again";
    Error::of_kind(ErrorKind::Retry, reason).into_response()
}

/// Whether it says only that we cannot answer, and nothing of the file or of the caller's rights.
fn is_failure(status: StatusCode) -> bool {
    status.is_server_error() || matches!(status.as_u16(), 408 | 409 | 413 | 429)
}

/// Turns a failure into a redirect that cannot be followed. The only errors that the client does not
/// swallow say that something is absent, which would be another wrong answer.
fn spoil_file(mut response: Response) -> Response {
    if is_failure(response.status()) {
        *response.status_mut() = StatusCode::TEMPORARY_REDIRECT;
        response.headers_mut().insert(LOCATION, HeaderValue::from_static(NOWHERE));
    }
    response
}

/// The client then fails to parse the body, where an error in JSON would pass for a listing.
fn spoil_snapshot(response: Response) -> Response {
    if !is_failure(response.status()) {
        return response;
    }
    let (mut head, _) = response.into_parts();
    head.status = StatusCode::TEMPORARY_REDIRECT;
    head.headers.remove(CONTENT_LENGTH);
    (head, "unavailable").into_response()
}
