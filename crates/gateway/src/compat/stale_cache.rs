//! Keeps `huggingface_hub` from falling back on an older file in its cache.
//!
//! Invariant (fresh): when it asks what a revision means, it meets neither ten seconds of silence
//! nor a server's error, since after either it returns its cached file. `journal/stale-caches.md`
//! shows what each release does with each answer. No other client is treated this way.
//!
//! This is the outermost layer, so that it sees every delay and refusal, and so that the metrics
//! count a failure before its status is rewritten.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::{Request, State};
use axum::http::header::{CONNECTION, CONTENT_LENGTH, LOCATION};
use axum::http::{HeaderValue, Method, StatusCode, Uri};
use axum::middleware::{Next, from_fn, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use tessera_runtime::ErrorKind;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::client::Client;
use super::late_answers::LateAnswers;
use super::releases::Quirk;
use crate::error::{Error, Unexplained};

/// Goes before the path of a HEAD that is sent again. Old releases drop a redirect's query.
pub(crate) const ROUND_PREFIX: &str = "/~/{round}";
const ROUND: Duration = Duration::from_secs(7);
/// Two minutes in all, like any other hold. The newest release follows 20 redirects.
const LAST_ROUND: u8 = 16;
/// The gateway gives up just before the guard would, so that the failure is counted.
const LAST_TRY: Duration = Duration::from_millis(6500);
/// Parsing it raises an error that no release catches.
const INVALID_URL: &str = "http://[";

/// In a request's extensions. It is cancelled just before the request's connection is closed to make
/// room, and an answer that is then ready at once is still sent.
#[derive(Clone)]
pub struct Closing(pub CancellationToken);

/// Wraps all that clients' address serves. `public_url` is as in [`crate::Settings`].
pub fn guard_caches(router: Router, public_url: Option<&str>) -> Router {
    let base = public_url.and_then(|url| url.parse::<Uri>().ok()).unwrap_or_default();
    let root = base.path().trim_end_matches('/').to_owned();
    router
        .layer(from_fn_with_state(Arc::new(Guard { root, late: LateAnswers::new() }), guard))
        .layer(from_fn(fail_before_closing))
}

/// Whether [`guard_caches`] does anything to this request. Any other may go past it, which is cheaper.
pub fn needs_cache_guard(request: &Request) -> bool {
    Lookup::of(request).is_some()
}

/// The client also uses its cache if its connection is closed. It is not sent on to the next round,
/// because a round's number must prove how long ago its download began.
async fn fail_before_closing(request: Request, next: Next) -> Response {
    let (spoil, closing): (fn(Response) -> Response, _) =
        match (Lookup::of(&request), request.extensions().get::<Closing>()) {
            (Some(Lookup::File { .. }), Some(closing)) => (force_file_error, closing.0.clone()),
            (Some(Lookup::Snapshot), Some(closing)) => (force_snapshot_error, closing.0.clone()),
            _ => return next.run(request).await,
        };
    let answer = closing.run_until_cancelled(next.run(request)).await;
    answer.unwrap_or_else(|| spoil(unknown_version()))
}

struct Guard {
    root: String,
    late: LateAnswers,
}

async fn guard(State(guard): State<Arc<Guard>>, request: Request, next: Next) -> Response {
    match Lookup::of(&request) {
        Some(Lookup::File { round, path }) => {
            let again = format!("{}/~/{}/{path}", guard.root, round.saturating_add(1));
            // Nothing shows a later round that the answer to a first one is fresh enough.
            let key = (round > 0).then(|| LateAnswers::key(path, request.headers()));
            let earlier =
                async { guard.late.get(key?, ROUND * round.min(LAST_ROUND).into()).await };
            // The HEAD has ten seconds.
            let (began, mut answer) = (Instant::now(), Box::pin(next.run(request)));
            tokio::select! {
                biased;
                response = &mut answer => return force_file_error(response),
                Some(response) = earlier => return response,
                () = sleep(ROUND) => {}
            }
            if round >= LAST_ROUND {
                return force_file_error(unknown_version());
            }
            // It may also be about to break a seal, which the next round would wait for anew.
            let rest = async { timeout(ROUND, answer).await.ok().filter(|it| !is_failure(it)) };
            match key {
                Some(key) => guard.late.keep(key, began, rest),
                None => drop(tokio::spawn(rest)),
            }
            // Only a relative redirect is followed on HEAD. Closing lets a load balancer choose
            // another node.
            let headers = [(LOCATION, again), (CONNECTION, "close".into())];
            (StatusCode::TEMPORARY_REDIRECT, headers).into_response()
        }
        Some(Lookup::Snapshot) => force_snapshot_error(next.run(request).await),
        None => next.run(request).await,
    }
}

/// Whether the guard would turn silence on this request into a failure.
pub(crate) fn is_last_round(request: &Request) -> bool {
    matches!(Lookup::of(request), Some(Lookup::File { round: LAST_ROUND.., .. }))
}

/// Bounds the answer to such a request.
pub(crate) async fn in_last_round(answer: impl Future<Output = Response>) -> Response {
    timeout(LAST_TRY, answer).await.unwrap_or_else(|_| unknown_version())
}

/// The requests whose failure makes the client use its cache.
enum Lookup<'a> {
    /// The HEAD of a download. Its `path` has neither [`ROUND_PREFIX`] nor a first `/`.
    File { round: u8, path: &'a str },
    /// One of the listings with which `snapshot_download` and `resolve_revision` begin.
    /// They have no time limit.
    Snapshot,
}

impl<'a> Lookup<'a> {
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
            Some("tree") | None => Quirk::UsesCacheIfListingFails.applies(request.headers()),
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
fn is_failure(response: &Response) -> bool {
    response.status().is_server_error()
        || matches!(response.status().as_u16(), 408 | 409 | 413 | 429)
        || response.extensions().get::<Unexplained>().is_some()
}

/// Turns a failure into a redirect that cannot be followed. The only errors that the client does not
/// swallow say that something is absent, which would be another wrong answer.
fn force_file_error(mut response: Response) -> Response {
    // These it would swallow too. Here something is absent: the revision cannot be had whole.
    if let Some(code) = response.headers_mut().get_mut("x-error-code")
        && matches!(code.as_bytes(), b"Pruned" | b"Blocked")
    {
        *code = HeaderValue::from_static("RevisionNotFound");
    }
    if is_failure(&response) {
        *response.status_mut() = StatusCode::TEMPORARY_REDIRECT;
        response.headers_mut().insert(LOCATION, HeaderValue::from_static(INVALID_URL));
    }
    response
}

/// Gives a failure a body that cannot be parsed, since an error in JSON would pass for a listing.
fn force_snapshot_error(response: Response) -> Response {
    if !is_failure(&response) {
        return response;
    }
    let (mut head, _) = response.into_parts();
    head.status = StatusCode::TEMPORARY_REDIRECT;
    head.headers.remove(CONTENT_LENGTH);
    (head, "unavailable").into_response()
}

#[cfg(test)]
mod tests {
    use axum::body::Body;
    use tower_service::Service;

    use super::*;

    /// Every answer takes nine seconds, and says when it was asked for.
    fn slow_node() -> Router {
        let began = Instant::now();
        let answer = async move || {
            let asked = began.elapsed().as_secs();
            sleep(Duration::from_secs(9)).await;
            [("asked", asked.to_string())]
        };
        guard_caches(Router::new().fallback(answer), None)
    }

    async fn head(node: &mut Router, round: u8, token: &str) -> Option<u64> {
        let request = Request::head(format!("/~/{round}/ada/model/resolve/main/file"))
            .header("user-agent", "hf_hub/1.8.0")
            .header("x-amzn-trace-id", round.to_string())
            .header("authorization", token);
        let response = node.call(request.body(Body::empty()).unwrap()).await.unwrap();
        response.headers().get("asked")?.to_str().ok()?.parse().ok()
    }

    #[tokio::test(start_paused = true)]
    async fn an_answer_that_is_too_late_for_its_round_serves_a_later_one() {
        let node = &mut slow_node();
        assert_eq!(head(node, 0, "ada").await, None);
        assert_eq!(head(node, 1, "ada").await, None);
        assert_eq!(head(node, 2, "ada").await, Some(7));
    }

    #[tokio::test(start_paused = true)]
    async fn it_serves_no_other_caller_and_no_download_that_began_after_it() {
        for (pause_s, token) in [(0, "eve"), (8, "ada")] {
            let node = &mut slow_node();
            assert_eq!(head(node, 1, "ada").await, None);
            sleep(Duration::from_secs(pause_s)).await;
            assert_eq!(head(node, 2, token).await, None);
        }
    }
}
