//! Refuses a range that the file lacks, and the rest of a file to a client that holds the start of other bytes.

use axum::http::header::{CONTENT_RANGE, RANGE};
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use tessera_http::{Extent, RequestedRange, passes_if_match, resumes_another_file};
use tessera_hub::{ContentTicket, Hub};

use crate::compat::client::Client;
use crate::error::{Error, Result};

/// Refuses a request that is meant for another version than the one with this quoted `etag`.
pub(crate) fn refuse_other_version(request: &HeaderMap, etag: &str, size: u64) -> Result<()> {
    // For a stale `If-Range`, HTTP would send the whole file.
    let keeps_its_start = || match Client::of(request) {
        // It skips as much as it has, and appends the rest.
        Some(Client::Wget) => request.contains_key(RANGE),
        // If it has as many bytes as that, it takes its download for finished.
        Some(Client::Curl) => matches!(RequestedRange::of(request, size), RequestedRange::Nothing),
        _ => false,
    };
    if !passes_if_match(request, etag) || resumes_another_file(request, etag) && keeps_its_start() {
        let reason =
            "this file is not the version that the request names: download it from its start";
        return Err(Error::new(StatusCode::PRECONDITION_FAILED, reason));
    }
    Ok(())
}

/// Refuses to resume a file of which wrong bytes were once sent. Only clients that check the whole,
/// and readers who give their range an end, are served a part of it.
pub(super) async fn refuse_spoiled_start(
    hub: &Hub,
    ticket: &ContentTicket,
    request: &HeaderMap,
) -> Result<()> {
    let trusts_its_start =
        Extent::of(request) == Extent::Rest && Client::of(request) != Some(Client::Aria2);
    if trusts_its_start && Box::pin(hub.was_spoiled(ticket)).await? {
        let reason = "damaged bytes of this file were once sent, and the part that you have may hold \
                      them: download it from its start (force_download=True), or give the range an end";
        return Err(Error::new(StatusCode::PRECONDITION_FAILED, reason));
    }
    Ok(())
}

pub(crate) fn unsatisfiable(size: u64) -> Response {
    let message = format!("the Range header is malformed, or lies outside these {size} bytes");
    (
        [(CONTENT_RANGE, format!("bytes */{size}"))],
        Error::new(StatusCode::RANGE_NOT_SATISFIABLE, message),
    )
        .into_response()
}
