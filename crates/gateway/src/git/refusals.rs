//! Refuses so that git shows why.

use std::sync::Arc;

use axum::body::Body;
use axum::http::header::{CONTENT_LENGTH, CONTENT_TYPE};
use axum::http::{HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use parking_lot::Mutex;
use tessera_git::Service;
use tessera_git::wire::{in_error_band, put_line};

use crate::error::{Error, Result};

/// Git shows the body of a refusal of `info/refs`, if that is plain text.
pub fn refuse_advertisement(refusal: Error) -> Response {
    let text = format!("{}\n", refusal.message());
    let (mut head, _) = refusal.into_response().into_parts();
    head.headers.remove(CONTENT_LENGTH);
    head.headers.insert(CONTENT_TYPE, HeaderValue::from_static("text/plain; charset=utf-8"));
    Response::from_parts(head, text.into())
}

/// Of a POST's refusal git shows only the status. So it gets a 200 whose first line is a fatal error,
/// unless it is to send its credentials. Only a push `has_bands` from the start.
pub fn refuse_request(refusal: Error, has_bands: bool) -> Result<Response> {
    if refusal.status() == StatusCode::UNAUTHORIZED {
        return Err(refusal);
    }
    let (mut line, mut service) = (Vec::new(), Service::Fetch);
    match has_bands {
        true => (line, service) = (in_error_band(refusal.message()), Service::Push),
        false => put_line(&mut line, &format!("ERR {}", refusal.message())),
    }
    Ok(([(CONTENT_TYPE, format!("application/x-{}-result", service.name()))], line).into_response())
}

/// The body of a request that was to be passed on, and whose repository has switched since.
#[derive(Clone)]
pub(super) struct Overtaken(pub(super) Arc<Mutex<Body>>);

/// Refuses a fetch that was passed on with this `body`. If that is for a switch, the gateway serves it after all,
/// since git would not try again.
pub fn refuse_passed_fetch(refusal: Error, body: Bytes) -> Result<Response> {
    refuse_unless_overtaken(refusal, false, body.into())
}

/// The same for a push, of whose `body` nothing has been sent to the legacy hub.
pub fn refuse_unless_overtaken(refusal: Error, has_bands: bool, body: Body) -> Result<Response> {
    let overtaken =
        (refusal.status() == StatusCode::GONE).then(|| Overtaken(Arc::new(body.into())));
    let mut response = refuse_request(refusal, has_bands)?;
    overtaken.map(|it| response.extensions_mut().insert(it));
    Ok(response)
}
