//! Reading by chunks: what to fetch, the fetches themselves, and a file's real list of chunks.

use axum::Json;
use axum::extract::State;
use axum::http::header::CONTENT_RANGE;
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use bytes::BufMut;
use serde::Serialize;
use tessera_http::{RequestedRange, content_range, try_charge};
use tessera_hub::ContentTicket;
use tessera_peers::FRONT_SHORT_BYTES;
use tessera_store::{FileId, Form};
use tessera_xet::reconstruction::{FetchV1, Term, V1, V2};

use super::Named;
use super::framing::Segment;
use super::pass::{Shown, shown_pass};
use crate::Shared;
use crate::bridge::{Served, Steerable, mark_for, part_marked_in, respond, unsatisfiable};
use crate::compat::xet_damage::Fetch;
use crate::error::{Error, Result};
use crate::request::{BaseUrl, Path, Query, count_against};

/// How much of a file one chunk list covers. It covers less if the chunks are tiny.
const LISTED_BYTES: u64 = 512 << 20;
/// A reconstruction takes at most 2 KiB of memory for each segment of 16 MiB.
const FILE_BYTES_PER_ANSWER_BYTE: u64 = 8 << 10;
/// Tells a load balancer that a front gateway would serve this fetch itself (`docs/operate/proxies.md`).
const SHORT: &str = "short-";

pub(super) async fn reconstruction_v1(
    gateway: State<Shared>,
    base: BaseUrl,
    file: Path<Named>,
    request: HeaderMap,
) -> Result<Response> {
    reconstruction::<V1>(gateway, base, file, request).await
}

pub(super) async fn reconstruction_v2(
    gateway: State<Shared>,
    base: BaseUrl,
    file: Path<Named>,
    request: HeaderMap,
) -> Result<Response> {
    reconstruction::<V2>(gateway, base, file, request).await
}

async fn reconstruction<Answer: From<V1> + Serialize>(
    State(gateway): State<Shared>,
    base: BaseUrl,
    Path(Named { hash }): Path<Named>,
    request: HeaderMap,
) -> Result<Response> {
    let pass = shown_pass(&gateway, &request)?;
    let ticket = gateway.hub.locate(&pass, &hash).await?;
    // By now the holder is in memory.
    count_against(&gateway.hub.holder_of(pass.token).await?);
    let range = match RequestedRange::of(&request, ticket.size) {
        RequestedRange::Whole => 0..ticket.size,
        RequestedRange::One(range) => range,
        // Clients page past the end, and take this for the end.
        RequestedRange::Several(_) | RequestedRange::Nothing => {
            return Ok(unsatisfiable(ticket.size));
        }
    };
    try_charge(((range.end - range.start) / FILE_BYTES_PER_ANSWER_BYTE) as usize).await?;
    let file = FileId { repository: ticket.repository, sha256: ticket.sha256 };
    gateway.hub.prefetch(file, Some(range.clone()));
    let short = if range.end - range.start < FRONT_SHORT_BYTES { SHORT } else { "" };
    let content = base.content(&gateway.hub.sign_content(&ticket));
    let (segments, offset_into_first_range) = Segment::covering(ticket.size, range);
    let mut answer = V1 { offset_into_first_range, ..V1::default() };
    let segments = Vec::from_iter(segments);
    let mark = mark_for(&gateway, segments.len());
    for (segment, chunks) in segments {
        let (pack, plain, wire) =
            (segment.name(&ticket.sha256), segment.in_file(&chunks), segment.on_wire(&chunks));
        // The chunks are named only because old clients merge fetches that have the same URL.
        let url =
            format!("{content}/{}/{short}{}-{}{mark}", segment.number, chunks.start, chunks.end);
        answer.terms.push(Term {
            pack,
            plain_bytes: (plain.end - plain.start) as u32,
            chunks: chunks.clone(),
        });
        answer
            .fetches
            .insert(pack, vec![FetchV1 { chunks, url, bytes: wire.start..=wire.end - 1 }]);
    }
    Ok(Json(Answer::from(answer)).into_response())
}

pub(super) async fn fetch(
    State(gateway): State<Shared>,
    Path((ticket, number, last_part)): Path<(String, u64, String)>,
    steerable: Steerable,
    request: HeaderMap,
) -> Result<Response> {
    let steerable = steerable.for_xet(part_marked_in(&last_part));
    let begin = |ticket| begin_fetch(&gateway, (ticket, number), &steerable, &request);
    gateway.hub.admit_ticket(&ticket, begin).await?
}

async fn begin_fetch(
    gateway: &Shared,
    (ticket, number): (ContentTicket, u64),
    steerable: &Steerable,
    request: &HeaderMap,
) -> Result<Response> {
    let segment = Segment::of(ticket.size, number)
        .ok_or_else(|| Error::new(StatusCode::NOT_FOUND, "the file has no such segment"))?;
    let (status, wire) = match RequestedRange::of(request, segment.wire_bytes()) {
        RequestedRange::Whole => (StatusCode::OK, 0..segment.wire_bytes()),
        RequestedRange::One(range) => (StatusCode::PARTIAL_CONTENT, range),
        RequestedRange::Several(_) | RequestedRange::Nothing => {
            return Ok(unsatisfiable(segment.wire_bytes()));
        }
    };
    let range = segment.in_file(&Segment::chunks_in(&wire));
    let fetch = Fetch::of(&gateway.hub, &ticket, request);
    let begin = || steerable.read(gateway, &ticket, range.clone(), Form::Plain);
    let plain = match fetch.admit(&ticket, range.clone(), begin).await? {
        Served::Here(plain) => fetch.watch(plain),
        Served::Elsewhere(redirect) => return Ok(redirect),
    };
    let mut response =
        respond(status, wire.end - wire.start, segment.frame(wire.clone(), plain)).await?;
    if status == StatusCode::PARTIAL_CONTENT {
        response.headers_mut().insert(CONTENT_RANGE, content_range(&wire, segment.wire_bytes()));
    }
    Ok(response)
}

/// Our own addition to the protocol, with which a client reuses chunks that it has on disk: the
/// offset of the chunk that holds byte `offset`, and from that chunk on each one's hash and length.
pub(super) async fn chunk_list(
    State(gateway): State<Shared>,
    Shown(pass): Shown,
    Path(Named { hash }): Path<Named>,
    query: Query,
) -> Result<Vec<u8>> {
    let offset = query
        .get("offset")
        .map_or(Ok(0), str::parse)
        .map_err(|_| Error::invalid("offset must be a number"))?;
    let ticket = gateway.hub.locate(&pass, &hash).await?;
    let (start, chunks) = gateway.hub.list_chunks(&ticket, offset, LISTED_BYTES).await?;
    let mut body = start.to_le_bytes().to_vec();
    for (hash, plain_bytes) in chunks {
        body.put_slice(hash.as_bytes());
        body.put_u32_le(plain_bytes);
    }
    Ok(body)
}
