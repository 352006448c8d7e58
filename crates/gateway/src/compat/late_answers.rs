//! Keeps an answer that came too late for one round of a HEAD (`stale_cache.rs`), for a later round.
//!
//! Otherwise a legacy hub that always takes longer than a round would never answer through a gateway,
//! although the client would have waited for it.
//!
//! Invariant (fresh): an answer is given only for the same path and headers, and only if work on it
//! began after the client's download did.

use std::time::Duration;

use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use quick_cache::sync::Cache;
use tessera_chunking::{Sha256, Sha256Hasher};
use tokio::time::Instant;

const KEPT_ANSWERS: usize = 1000;
/// Clients and proxies give these a new value in each request.
const TRACING_HEADERS: [&str; 3] = ["traceparent", "x-amzn-trace-id", "x-request-id"];

type Answer = Shared<BoxFuture<'static, Option<(StatusCode, HeaderMap)>>>;

/// The answers that came too late for their round, each with the time at which work on it began.
pub(super) struct LateAnswers(Cache<Sha256, (Instant, Answer)>);

#[tessera_runtime::boxed]
impl LateAnswers {
    pub(super) fn new() -> Self {
        Self(Cache::new(KEPT_ANSWERS))
    }

    /// What the rounds of one HEAD have in common.
    pub(super) fn key(path: &str, headers: &HeaderMap) -> Sha256 {
        let mut hasher = Sha256Hasher::new();
        hasher.update(path.as_bytes());
        for (name, value) in headers {
            if !TRACING_HEADERS.contains(&name.as_str()) {
                hasher.update(&[b"\n", name.as_str().as_bytes(), b":", value.as_bytes()].concat());
            }
        }
        hasher.finish()
    }

    /// Lets `answer` go on. It gives nothing if it has failed.
    pub(super) fn keep(
        &self,
        key: Sha256,
        began: Instant,
        answer: impl Future<Output = Option<Response>> + Send + 'static,
    ) {
        let head = answer.map(|answer| answer.map(|it| (it.status(), it.headers().clone())));
        let head = head.boxed().shared();
        tokio::spawn(head.clone());
        self.0.insert(key, (began, head));
    }

    /// An answer that is fresh enough for a client which has been asking for at least `waited`.
    pub(super) async fn get(&self, key: Sha256, waited: Duration) -> Option<Response> {
        let (_, answer) = self.0.get(&key).filter(|(began, _)| began.elapsed() < waited)?;
        Some(answer.await?.into_response())
    }
}
