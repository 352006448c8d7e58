//! Refuses writes that a page of another site may have made a user's browser send.
//!
//! We challenge with `Basic`, so a browser may remember a token and add it to any request for this
//! address. It sends another site's POST without asking us first, if that looks like a form.

use axum::http::StatusCode;
use axum::http::header::{AUTHORIZATION, CONTENT_TYPE, ORIGIN};
use axum::http::request::Parts;

use crate::error::{Error, Result};

/// Refuses a request that changes something, unless a program must have sent it.
///
/// No browser adds a bearer token by itself. No page of ours sends one, so any request that says
/// that it comes from a page may come from another site. Old browsers do not say so, but the only form
/// that can hold JSON is `text/plain`, which no client posts.
pub(crate) fn refuse_forgery(request: &Parts) -> Result<()> {
    let headers = &request.headers;
    let starts_with = |name, prefix: &[u8]| {
        let start = headers.get(name).and_then(|value| value.as_bytes().get(..prefix.len()));
        start.is_some_and(|start| start.eq_ignore_ascii_case(prefix))
    };
    if request.method.is_safe() {
        return Ok(());
    }
    let is_from_page = headers.contains_key(ORIGIN) || headers.contains_key("sec-fetch-site");
    let is_text = starts_with(CONTENT_TYPE, b"text/plain");
    let is_forgeable = match starts_with(AUTHORIZATION, b"basic ") {
        true => is_from_page || is_text,
        false => is_from_page && is_text,
    };
    let refusal = "another site may have sent this request: use a bearer token and a JSON body";
    if is_forgeable { Err(Error::new(StatusCode::FORBIDDEN, refusal)) } else { Ok(()) }
}
