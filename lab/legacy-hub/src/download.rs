//! Files, whole or by one range.

use std::io;
use std::ops::Range;
use std::sync::atomic::Ordering;

use axum::body::Body;
use axum::http::response::Builder;
use axum::http::{StatusCode, header};
use axum::response::Response;
use futures::TryStreamExt;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};

use crate::estate::{File, Name};
use crate::objects::Object;
use crate::refusal::{Refusal, Reply};
use crate::routes::Call;
use crate::ticket::Ticket;

/// What must be escaped in a path that is part of a URL.
const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'/').remove(b'.').remove(b'-').remove(b'_');

/// Answers `resolve`, or with `in_cache` the route that `resolve` redirects small files to.
pub(crate) fn resolve(
    call: &Call,
    name: &Name,
    revision: &str,
    path: &str,
    in_cache: bool,
) -> Reply {
    let estate = call.hub.estate.read();
    let repository = call.caller.readable(&estate, name)?;
    if path != "README.md" {
        call.caller.pass_gate(&call.hub.options, name)?;
    }
    let commit = repository.history.revision(revision, call.quirks())?;
    let missing = || Refusal::no_entry(path).detail("x-repo-commit", &commit.id);
    let file = commit.tree.get(path).ok_or_else(missing)?;
    let etag = format!("\"{}\"", file.etag());
    let response = Response::builder().header("x-repo-commit", &commit.id);
    match file {
        File::Inline { blob_id, .. }
            if call.quirks().resolve_cache && !repository.private && !in_cache =>
        {
            let (kind, path) = (name.kind(), utf8_percent_encode(path, ESCAPED));
            let cached = format!("/api/resolve-cache/{kind}/{}/{}/{path}", name.id, commit.id);
            redirect(
                response.header("x-linked-etag", etag),
                &format!("{cached}?etag=%22{blob_id}%22"),
            )
        }
        File::Inline { size, .. } => {
            send(call, response.header(header::ETAG, etag), *size, |range| {
                Ok(file.git_bytes()[range.start as usize..range.end as usize].to_vec().into())
            })
        }
        File::Large { sha256, size, .. } => {
            // A pointer that was pushed with git may name an object that was never uploaded.
            let absent = Object { sha256: format!("absent-{sha256}"), size: *size, recipe: None };
            let object = repository.objects.get(&**sha256).map_or(&absent, |held| &held.object);
            response
                .status(StatusCode::FOUND)
                .header(header::LOCATION, url(call, object))
                .header("x-linked-etag", etag)
                .header("x-linked-size", *size)
                .body(Body::empty())
                .map_err(Refusal::invalid)
        }
    }
}

/// A 307 to another path of this hub. Its length is that of its own message, and not of a file.
pub(crate) fn redirect(response: Builder, path: &str) -> Reply {
    let message = format!("Temporary Redirect. Redirecting to {path}");
    response
        .status(StatusCode::TEMPORARY_REDIRECT)
        .header(header::LOCATION, path)
        .header(header::CONTENT_LENGTH, message.len())
        .body(message.into())
        .map_err(Refusal::invalid)
}

/// A signed URL for the object's bytes.
pub(crate) fn url(call: &Call, object: &Object) -> String {
    let mirror = call.hub.mirrors.choose(object);
    call.hub.signer.url(mirror.unwrap_or(&call.origin), &Ticket::Download(object.clone()))
}

pub(crate) fn object(call: &Call, object: &Object) -> Reply {
    let response = Response::builder().header(header::ETAG, format!("\"{}\"", object.sha256));
    send(call, response, object.size, |range| match call.hub.objects.read(object, range) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            Err(Refusal::new(StatusCode::NOT_FOUND, "The object is missing from storage"))
        }
        blocks => {
            let hub = call.hub.clone();
            Ok(Body::from_stream(blocks?.inspect_ok(move |block| {
                hub.requests.sent_bytes.fetch_add(block.len() as u64, Ordering::Relaxed);
            })))
        }
    })
}

fn send(
    call: &Call,
    mut response: Builder,
    size: u64,
    read: impl FnOnce(Range<u64>) -> Result<Body, Refusal>,
) -> Reply {
    let wanted = call.headers.get(header::RANGE).and_then(|text| parse(text.to_str().ok()?, size));
    if let Some(range) = &wanted {
        if range.is_empty() {
            let refusal = Refusal::new(StatusCode::RANGE_NOT_SATISFIABLE, "No such range");
            return Err(refusal.detail("content-range", format!("bytes */{size}")));
        }
        let sent = format!("bytes {}-{}/{size}", range.start, range.end - 1);
        response = response.status(StatusCode::PARTIAL_CONTENT).header(header::CONTENT_RANGE, sent);
    }
    let range = wanted.unwrap_or(0..size);
    response
        .header(header::ACCEPT_RANGES, "bytes")
        .header(header::CONTENT_LENGTH, range.end - range.start)
        .body(read(range)?)
        .map_err(Refusal::invalid)
}

/// One range, clamped to the file. Anything else is ignored, as HTTP allows.
fn parse(header: &str, size: u64) -> Option<Range<u64>> {
    Some(match header.strip_prefix("bytes=")?.split_once('-')? {
        ("", suffix) => size.saturating_sub(suffix.parse().ok()?)..size,
        (first, "") => first.parse().ok()?..size,
        (first, last) => first.parse().ok()?..size.min(last.parse::<u64>().ok()?.saturating_add(1)),
    })
}
