//! Downloads of files that are stored as Xet encodes them, and so are sent as they are.
//!
//! The packs are still invented, so that a download reveals no real one and needs few requests
//! however scattered its file is. But their chunks are the real ones, so a reconstruction needs the
//! tables of every pack in its range, and holds only while those chunks keep their encoding.

use axum::extract::State;
use axum::http::header::CONTENT_RANGE;
use axum::http::{HeaderMap, StatusCode};
use axum::response::Response;
use futures::{StreamExt, TryStreamExt, future};
use tessera_chunking::{Hash, Sha256};
use tessera_store::Frame;
use tessera_xet::reconstruction::{FetchV1, Term, V1};

use crate::Shared;
use crate::bridge::{Wanted, content_range, respond, unsatisfiable};
use crate::error::{ApiError, Result};
use crate::request::Path;

/// About 16 MiB.
const FRAMES_PER_PACK: usize = 256;

/// How to fetch `frames`, which begin at `start` of a file, to a reader who wants it from `wanted`.
pub(super) fn reconstruction(
    content: &str,
    file: &Sha256,
    wanted: u64,
    mut start: u64,
    frames: &[Frame],
) -> V1 {
    let mut answer = V1 { offset_into_first_range: wanted - start, ..V1::default() };
    for frames in frames.chunks(FRAMES_PER_PACK) {
        let plain_bytes: u32 = frames.iter().map(|frame| frame.plain_bytes).sum();
        let (end, chunks) = (start + u64::from(plain_bytes), 0..frames.len() as u32);
        let pack =
            Hash::of_chunk(&[start, end].map(u64::to_le_bytes).concat()).keyed(file.as_bytes());
        let (url, bytes) = (format!("{content}/frames/{start}/{end}"), 0..=wire_bytes(frames) - 1);
        answer.terms.push(Term { pack, plain_bytes, chunks: chunks.clone() });
        answer.fetches.insert(pack, vec![FetchV1 { chunks, url, bytes }]);
        start = end;
    }
    answer
}

pub(super) async fn fetch(
    State(gateway): State<Shared>,
    Path((ticket, start, end)): Path<(String, u64, u64)>,
    request: HeaderMap,
) -> Result<Response> {
    let ticket = gateway.hub.content_ticket(&ticket)?;
    let missing = || ApiError::new(StatusCode::NOT_FOUND, "the file has no such frames");
    if start >= end || end > ticket.size || end - start > tessera_xet::xorb::MAX_PLAIN_BYTES as u64
    {
        return Err(missing());
    }
    let (_, frames) = gateway.hub.list_frames(&ticket, start..end).await?.ok_or_else(missing)?;
    let length = wire_bytes(&frames);
    let (status, wire) = match Wanted::of(&request, length) {
        Wanted::Whole => (StatusCode::OK, 0..length),
        Wanted::One(range) => (StatusCode::PARTIAL_CONTENT, range),
        Wanted::Several(_) | Wanted::Nothing => return Ok(unsatisfiable(length)),
    };
    let (mut position, kept) = (0, wire.clone());
    let frames = gateway.hub.read_frames(&ticket, start..end).await?.map_ok(move |frame| {
        let (from, to) = (position, position + frame.len() as u64);
        position = to;
        let at = |offset: u64| (offset.clamp(from, to) - from) as usize;
        frame.slice(at(kept.start)..at(kept.end))
    });
    let frames = frames.try_filter(|part| future::ready(!part.is_empty())).boxed();
    let mut response = respond(status, wire.end - wire.start, frames).await?;
    if status == StatusCode::PARTIAL_CONTENT {
        response.headers_mut().insert(CONTENT_RANGE, content_range(&wire, length));
    }
    Ok(response)
}

fn wire_bytes(frames: &[Frame]) -> u64 {
    frames.iter().map(|frame| u64::from(frame.wire_bytes)).sum()
}
