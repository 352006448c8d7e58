//! CORS: lets pages of other sites, such as those that run transformers.js, read our replies.
//!
//! A browser is never allowed to add its own credentials, so a page gets only what is public or what
//! its own token opens.

use axum::extract::{MatchedPath, Request};
use axum::http::header::{
    ACCESS_CONTROL_ALLOW_HEADERS, ACCESS_CONTROL_ALLOW_METHODS, ACCESS_CONTROL_ALLOW_ORIGIN,
    ACCESS_CONTROL_EXPOSE_HEADERS, ACCESS_CONTROL_MAX_AGE, ACCESS_CONTROL_REQUEST_METHOD,
};
use axum::http::{HeaderValue, Method, StatusCode};
use axum::response::{IntoResponse, Response};

/// The origin whose pages may read, which may be `*`.
#[derive(Clone)]
pub struct Browsers(HeaderValue);

impl Browsers {
    /// For the value of `Access-Control-Allow-Origin`.
    pub fn of(origin: HeaderValue) -> Self {
        Self(origin)
    }

    /// Whether a request is for one of our own routes. The legacy hub speaks for the others.
    pub fn concerns(request: &Request) -> bool {
        request.extensions().get::<MatchedPath>().is_some()
    }

    /// The answer, if this is a browser that asks whether it may send a request.
    pub fn preflight(&self, request: &Request) -> Option<Response> {
        let asks = request.method() == Method::OPTIONS
            && request.headers().contains_key(ACCESS_CONTROL_REQUEST_METHOD);
        // `*` does not cover `Authorization`.
        let leave = [
            (ACCESS_CONTROL_ALLOW_METHODS, "*"),
            (ACCESS_CONTROL_ALLOW_HEADERS, "*, authorization"),
            (ACCESS_CONTROL_MAX_AGE, "7200"),
        ];
        asks.then(|| {
            (StatusCode::NO_CONTENT, leave, [(ACCESS_CONTROL_ALLOW_ORIGIN, self.0.clone())])
                .into_response()
        })
    }

    /// Every reply gets this, whoever asked, since a cache may keep it and give it to a browser.
    pub fn let_read(&self, response: &mut Response) {
        let headers = response.headers_mut();
        headers.insert(ACCESS_CONTROL_ALLOW_ORIGIN, self.0.clone());
        headers.insert(ACCESS_CONTROL_EXPOSE_HEADERS, HeaderValue::from_static("*"));
    }
}
