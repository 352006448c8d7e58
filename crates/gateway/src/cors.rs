//! CORS: lets pages of other sites, such as those that run transformers.js, read our replies.
//!
//! A browser is never allowed to add its own credentials, so a page gets only what is public or what
//! its own token opens. But "public" may mean one network, into which a colleague's browser carries any
//! page. So a site gets in only on the word of the operator or of the legacy hub.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{MatchedPath, Request};
use axum::http::header::{
    ACCESS_CONTROL_ALLOW_HEADERS, ACCESS_CONTROL_ALLOW_METHODS, ACCESS_CONTROL_ALLOW_ORIGIN,
    ACCESS_CONTROL_EXPOSE_HEADERS, ACCESS_CONTROL_MAX_AGE, ACCESS_CONTROL_REQUEST_METHOD, VARY,
};
use axum::http::{HeaderValue, Method, StatusCode};
use axum::response::{IntoResponse, Response};
use quick_cache::sync::Cache;
use tokio::time::Instant;

use crate::FallbackServer;

const REMEMBERED_ORIGINS: usize = 1024;
/// A scheme, the longest name of a host, and a port.
const LONGEST_ORIGIN: usize = 300;
const ASKED_AGAIN_AFTER: Duration = Duration::from_secs(60);

/// Which sites' pages may read our replies.
pub struct Cors(Rule);

enum Rule {
    Fixed(HeaderValue),
    /// With its last answer for each origin, and when it was last asked.
    AsOn(Arc<dyn FallbackServer>, Cache<Vec<u8>, (bool, Instant)>),
}

#[tessera_runtime::boxed]
impl Cors {
    /// Those of one origin, which may be `*`.
    pub fn of(origin: HeaderValue) -> Self {
        Self(Rule::Fixed(origin))
    }

    /// Those that the legacy hub lets read.
    pub fn as_on(hub: Arc<dyn FallbackServer>) -> Self {
        Self(Rule::AsOn(hub, Cache::new(REMEMBERED_ORIGINS)))
    }

    /// Whether a request is for one of our own routes. The legacy hub speaks for the others.
    pub fn concerns(request: &Request) -> bool {
        request.extensions().get::<MatchedPath>().is_some()
    }

    /// The `Access-Control-Allow-Origin` for a request with this `Origin`.
    pub async fn allowed(&self, origin: Option<&HeaderValue>) -> Option<HeaderValue> {
        let (hub, answers) = match &self.0 {
            Rule::Fixed(allowed) => return Some(allowed.clone()),
            Rule::AsOn(hub, answers) => (hub, answers),
        };
        let origin = origin.filter(|it| it.len() <= LONGEST_ORIGIN)?;
        let may_read = match answers.get(origin.as_bytes()) {
            Some((answer, asked)) if asked.elapsed() < ASKED_AGAIN_AFTER => answer,
            last => {
                let before = last.is_some_and(|(answer, _)| answer);
                let answer = hub.lets_pages_read(origin).await.unwrap_or(before);
                if answer && !before {
                    tracing::info!(
                        ?origin,
                        "a site that the legacy hub lets in will need allow_origin"
                    );
                }
                answers.insert(origin.as_bytes().to_vec(), (answer, Instant::now()));
                answer
            }
        };
        may_read.then(|| origin.clone())
    }

    /// The answer, if this is a browser that asks whether it may send a request. It gives no leave
    /// unless [`Self::let_read`] names an origin in it.
    pub fn preflight(&self, request: &Request) -> Option<Response> {
        let asks = request.method() == Method::OPTIONS
            && request.headers().contains_key(ACCESS_CONTROL_REQUEST_METHOD);
        // `*` does not cover `Authorization`.
        let leave = [
            (ACCESS_CONTROL_ALLOW_METHODS, "*"),
            (ACCESS_CONTROL_ALLOW_HEADERS, "*, authorization"),
            (ACCESS_CONTROL_MAX_AGE, "7200"),
        ];
        asks.then(|| (StatusCode::NO_CONTENT, leave).into_response())
    }

    /// Every reply gets this, whoever asked, since a cache may keep it and give it to a browser.
    pub fn let_read(&self, allowed: Option<HeaderValue>, response: &mut Response) {
        let headers = response.headers_mut();
        if matches!(self.0, Rule::AsOn(..)) {
            headers.append(VARY, HeaderValue::from_static("origin"));
        }
        if let Some(allowed) = allowed {
            headers.insert(ACCESS_CONTROL_ALLOW_ORIGIN, allowed);
            headers.insert(ACCESS_CONTROL_EXPOSE_HEADERS, HeaderValue::from_static("*"));
        }
    }
}
