//! Stands in for the cookie of a HEAD, for the downloads of `huggingface_hub` that go on without it.
//!
//! Before 1.0 it throws its cookies away when a connection fails, and hf_transfer never has any.
//! `HfFileSystem` sends the same GET and must have the newest content, but it asks the API first, and
//! is given a cookie there. Each node knows only of the HEADs that it has answered.

use std::time::Duration;

use axum::http::header::{AUTHORIZATION, COOKIE, RANGE, USER_AGENT};
use axum::http::{HeaderMap, HeaderValue};
use quick_cache::sync::Cache;
use tessera_chunking::Sha256;
use tokio::time::Instant;

use crate::bridge::Extent;
use crate::client::library_release;
use crate::request::Target;

const REMEMBERED_HEADS: usize = 10_000;
/// Only a download that has less than 10 MiB starts again without a range.
const MEMORY: Duration = Duration::from_secs(600);

/// The ETag that each client was last told for each path, and when.
pub(crate) struct Heads(Cache<Sha256, (String, Instant)>);

impl Heads {
    pub(crate) fn new() -> Self {
        Self(Cache::new(REMEMBERED_HEADS))
    }

    pub(super) fn note(&self, head: &HeaderMap, target: &Target, etag: String) {
        if is_forgetful(head) {
            self.0.insert(key(head, target), (etag, Instant::now()));
        }
    }

    /// Whether a GET without cookies begins a download whose HEAD named other content.
    pub(super) fn was_overtaken(&self, get: &HeaderMap, target: &Target, etag: &str) -> bool {
        // hf_transfer asks for one byte, and fetches the rest from wherever that came from.
        let is_probe = get.get(RANGE).is_some_and(|range| range == "bytes=0-0");
        let is_other = |(named, at): (String, Instant)| named != etag && at.elapsed() < MEMORY;
        lacks_cookies(get)
            && (is_probe || Extent::of(get) == Extent::Start)
            && self.0.get(&key(get, target)).is_some_and(is_other)
    }

    /// A HEAD is good for only one refusal, since the GET may have nothing to do with it.
    pub(super) fn forget(&self, get: &HeaderMap, target: &Target) {
        self.0.remove(&key(get, target));
    }
}

/// Whether one of these releases has sent no cookie.
pub(crate) fn lacks_cookies(request: &HeaderMap) -> bool {
    !request.contains_key(COOKIE) && is_forgetful(request)
}

/// Earlier releases know nothing of Xet, and so go on at the signed URL.
fn is_forgetful(request: &HeaderMap) -> bool {
    matches!(library_release(request), Some((0, 30..)))
}

fn key(request: &HeaderMap, Target { name, revision, path }: &Target) -> Sha256 {
    let [token, agent] =
        [AUTHORIZATION, USER_AGENT].map(|it| request.get(it).map(HeaderValue::as_bytes));
    Sha256::of(format!("{token:?}{agent:?}{name}\0{revision}\0{path}").as_bytes())
}
