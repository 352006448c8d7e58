//! Files, whole or by one range.

use std::io;
use std::ops::Range;

use axum::body::Body;
use axum::http::response::Builder;
use axum::http::{StatusCode, header};
use axum::response::Response;
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use rand::seq::IndexedRandom;

use crate::estate::{File, Name};
use crate::objects::Object;
use crate::refusal::{Refusal, Reply};
use crate::routes::Call;
use crate::ticket::Ticket;

pub(crate) fn resolve(call: &Call, name: &Name, revision: &str, path: &str) -> Reply {
    let estate = call.hub.estate.read();
    let repository = call.caller.readable(&estate, name)?;
    let commit = repository.revision(revision)?;
    let missing = || Refusal::no_entry(path).detail("x-repo-commit", &commit.id);
    let file = commit.tree.get(path).ok_or_else(missing)?;
    let etag = format!("\"{}\"", file.etag());
    let response = Response::builder().header("x-repo-commit", &commit.id);
    match file {
        File::Inline { base64, size, .. } => {
            send(call, response.header(header::ETAG, etag), *size, |range| {
                let bytes = BASE64_STANDARD.decode(&**base64).map_err(io::Error::other)?;
                Ok(bytes[range.start as usize..range.end as usize].to_vec().into())
            })
        }
        File::Large { sha256, size } => response
            .status(StatusCode::FOUND)
            .header(header::LOCATION, url(call, &repository.objects[&**sha256].object))
            .header("x-linked-etag", etag)
            .header("x-linked-size", *size)
            .body(Body::empty())
            .map_err(Refusal::invalid),
    }
}

/// A signed URL for the object's bytes.
pub(crate) fn url(call: &Call, object: &Object) -> String {
    let mirror = object.recipe.and(call.hub.options.mirrors.choose(&mut rand::rng()));
    call.hub.signer.url(mirror.unwrap_or(&call.origin), &Ticket::Download(object.clone()))
}

pub(crate) fn object(call: &Call, object: &Object) -> Reply {
    let response = Response::builder().header(header::ETAG, format!("\"{}\"", object.sha256));
    send(call, response, object.size, |range| match call.hub.objects.read(object, range) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            Err(Refusal::new(StatusCode::NOT_FOUND, "The object is missing from storage"))
        }
        blocks => Ok(Body::from_stream(blocks?)),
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
