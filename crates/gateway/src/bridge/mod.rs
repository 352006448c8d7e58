//! The bridge: whole files and byte ranges at signed URLs, rebuilt from chunks.
//!
//! Invariant (exact): a response holds bytes of one file, since its URL names the content. If
//! they cannot all be had the connection breaks, which no client takes for success.

mod admit;
mod body;
mod conditions;
mod frames;
mod read;
mod steer;

use std::ops::Range;

use axum::Router;
use axum::body::Body;
use axum::extract::State;
use axum::http::header::{
    ACCEPT_RANGES, CACHE_CONTROL, CONTENT_DISPOSITION, CONTENT_RANGE, CONTENT_TYPE, ETAG,
    X_CONTENT_TYPE_OPTIONS,
};
use axum::http::{HeaderMap, HeaderValue, Method, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use tessera_admission::Part;
use tessera_chunking::{Sha256, Sha256Hasher};
use tessera_http::{RequestedRange, content_range};
use tessera_hub::ContentTicket;
use tessera_store::Form;

pub(crate) use self::admit::{mark_for, part_marked_in};
pub(crate) use self::body::{Source, respond};
pub(crate) use self::conditions::{refuse_other_version, unsatisfiable};
pub(crate) use self::steer::{Served, Steerable};
use crate::compat::client::Client;
use crate::error::{Error, Result};
use crate::request::Path;
use crate::{Gateway, Shared};

const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_');

pub(crate) fn routes() -> Router<Shared> {
    Router::new().route("/content/{ticket}", get(content))
}

pub(crate) async fn content(
    State(gateway): State<Shared>,
    Path(ticket): Path<String>,
    steerable: Steerable,
    method: Method,
    request: HeaderMap,
) -> Result<Response> {
    let (gateway, steerable, method, request) = (&gateway, &steerable, &method, &request);
    let begin = |mut ticket: ContentTicket| async move {
        ticket.holder = ticket.holder.or(steerable.holder);
        match answer(gateway, steerable, &ticket, method, request).await {
            // The file's pointer states a wrong size. As on the legacy hub, the true bytes are served.
            Err(Error { true_size: Some(size), .. }) => {
                let ticket = ContentTicket { size, ..ticket };
                Box::pin(answer(gateway, steerable, &ticket, method, request)).await
            }
            response => response,
        }
    };
    gateway.hub.admit_ticket(&ticket, begin).await?
}

async fn answer(
    gateway: &Gateway,
    steerable: &Steerable,
    ticket: &ContentTicket,
    method: &Method,
    request: &HeaderMap,
) -> Result<Response> {
    let (size, etag) = (ticket.size, format!("\"{}\"", ticket.etag()));
    refuse_other_version(request, &etag, size)?;
    let resumes_another_file = tessera_http::resumes_another_file(request, &etag);
    if !resumes_another_file {
        conditions::refuse_spoiled_start(&gateway.hub, ticket, request).await?;
    }
    let digest = match ticket.digest() {
        None if Client::of(request) == Some(Client::Aria2) => {
            Some(Box::pin(hash(gateway, ticket)).await?)
        }
        known => known,
    };
    let is_unchanged = tessera_http::has_version(request, &etag);
    let wanted = if resumes_another_file {
        RequestedRange::Whole
    } else {
        RequestedRange::of(request, size)
    };
    let range = match &wanted {
        // HEAD must not wait for the object store, but should notice that a file was deleted.
        _ if method == Method::HEAD || is_unchanged => 0..0,
        RequestedRange::Whole => 0..size,
        RequestedRange::One(range) => range.clone(),
        RequestedRange::Nothing if size > 0 => return Ok(unsatisfiable(size)),
        RequestedRange::Nothing | RequestedRange::Several(_) => 0..0,
    };
    let is_framed = !range.is_empty() && !resumes_another_file && frames::are_accepted(request);
    let form = if is_framed { Form::Stored } else { Form::Plain };
    let source = match steerable.read(gateway, ticket, range, form).await? {
        Served::Here(source) if is_framed => return frames::respond(source).await,
        Served::Here(source) => source,
        Served::Elsewhere(redirect) => return Ok(redirect),
    };
    let mut response = match wanted {
        _ if is_unchanged => StatusCode::NOT_MODIFIED.into_response(),
        RequestedRange::Whole => respond(StatusCode::OK, size, source).await?,
        // Old hf_transfer probes even an empty file with a range, and dies on a 416.
        RequestedRange::Nothing if size == 0 => {
            let mut response = respond(StatusCode::OK, 0, source).await?;
            response.headers_mut().insert(CONTENT_RANGE, HeaderValue::from_static("bytes */0"));
            response
        }
        RequestedRange::Nothing => return Ok(unsatisfiable(size)),
        RequestedRange::One(range) => {
            let mut response =
                respond(StatusCode::PARTIAL_CONTENT, range.end - range.start, source).await?;
            response.headers_mut().insert(CONTENT_RANGE, content_range(&range, size));
            response
        }
        RequestedRange::Several(ranges) => several(gateway, ticket, ranges),
    };
    describe(ticket, etag, digest, response.headers_mut());
    response.headers_mut().insert(CACHE_CONTROL, cache_control(gateway, ticket));
    Ok(response)
}

/// Reads an inline file that is only on the legacy hub, which does not know its SHA-256.
async fn hash(gateway: &Gateway, ticket: &ContentTicket) -> Result<Sha256> {
    let mut bytes = gateway.hub.read(ticket, 0..ticket.size).await?;
    let mut hasher = Sha256Hasher::new();
    while let Some(piece) = bytes.try_next().await? {
        hasher.update(&piece);
    }
    Ok(hasher.finish())
}

fn cache_control(gateway: &Gateway, ticket: &ContentTicket) -> HeaderValue {
    match (&ticket.while_public, gateway.hub.settings().public_cache_time.as_secs()) {
        (None, _) => HeaderValue::from_static("private, max-age=3600, immutable"),
        // A cache may keep it, and must ask each time whether it is still to be served.
        (Some(_), 0) => HeaderValue::from_static("public, no-cache"),
        (Some(_), seconds) => format!("public, max-age={seconds}").try_into().expect("it is ASCII"),
    }
}

fn describe(ticket: &ContentTicket, etag: String, digest: Option<Sha256>, headers: &mut HeaderMap) {
    let printable = |text: String| HeaderValue::try_from(text).expect("it is printable ASCII");
    headers.insert(ETAG, printable(etag));
    // aria2 checks its finished file against this, wherever the parts came from.
    if let Some(sha256) = digest {
        headers.insert("digest", printable(format!("SHA-256={}", STANDARD.encode(sha256.0))));
    }
    headers.insert(ACCEPT_RANGES, HeaderValue::from_static("bytes"));
    // Users' files must never run as pages of this site.
    headers.insert(X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
    if let Some(commit) = ticket.commit {
        headers.insert("x-repo-commit", printable(commit.to_string()));
    }
    if !ticket.file_name.is_empty() {
        let name = utf8_percent_encode(&ticket.file_name, ESCAPED);
        let disposition = format!("attachment; filename*=UTF-8''{name}");
        headers.insert(CONTENT_DISPOSITION, printable(disposition));
    }
}

/// Several ranges as `multipart/byteranges`, read one after another.
fn several(gateway: &Gateway, ticket: &ContentTicket, ranges: Vec<Range<u64>>) -> Response {
    let boundary = format!("{:032x}", tessera_runtime::random::<u128>());
    let content_type = format!("multipart/byteranges; boundary={boundary}");
    let end = Bytes::from(format!("\r\n--{boundary}--\r\n"));
    let bytes = ranges.iter().map(|range| range.end - range.start).sum();
    let owned = (gateway.hub.clone(), ticket.clone());
    let parts = stream::iter(ranges).then(move |range| {
        let (hub, ticket) = owned.clone();
        let (first, last, size) = (range.start, range.end - 1, ticket.size);
        let head = format!("\r\n--{boundary}\r\nContent-Type: application/octet-stream\r\nContent-Range: bytes {first}-{last}/{size}\r\n\r\n");
        async move { hub.read(&ticket, range).await.map(|bytes| stream::iter([Ok(head.into())]).chain(bytes)) }
    });
    let body = parts.try_flatten().chain(stream::iter([Ok(end)])).boxed();
    let body = match admit::admit(gateway, ticket, bytes, Part::Whole) {
        Some(download) => download.regulate(body),
        None => body,
    };
    let mut response = Response::new(Body::from_stream(body));
    *response.status_mut() = StatusCode::PARTIAL_CONTENT;
    response
        .headers_mut()
        .insert(CONTENT_TYPE, content_type.try_into().expect("it is printable ASCII"));
    response
}
