//! A gateway that answers a pull's real requests from memory, and decides nothing.
//!
//! Every path is the one reference file, and every token is good. So a run against it costs only what
//! the protocols cost: their connections, their requests in a row, and the bytes.

use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;

use anyhow::Result;
use axum::extract::{Path, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::serve::ListenerExt;
use axum::{Json, Router};
use bytes::Bytes;
use lab_data::Checkpoint;
use rand::seq::IndexedRandom;
use serde_json::json;
use tessera_chunking::Hash;
use tessera_xet::reconstruction::{FetchV1, Term, V1, V2};
use tessera_xet::xorb::{HEADER_BYTES, raw_header};
use tokio::net::TcpListener;

use super::load::REFERENCE_FILE;

const CHUNK_BYTES: u64 = 64 << 10;
const FRAMED_BYTES: u64 = CHUNK_BYTES + HEADER_BYTES as u64;
const CHUNKS_IN_A_FETCH: u64 = 256;
const COMMIT: &str = "0123456789abcdef0123456789abcdef01234567";

struct StandIn {
    plain: Bytes,
    /// The same bytes, as the chunk protocol sends them.
    framed: Bytes,
    url: String,
    /// The stand-ins that send bytes. Each download is sent to any of them.
    senders: Vec<String>,
}

type Shared = State<Arc<StandIn>>;

/// Serves `file` until this process ends.
pub(super) async fn start(
    address: SocketAddr,
    file: &Checkpoint,
    senders: Vec<String>,
) -> Result<()> {
    let (plain, mut framed) = (Bytes::from(file.to_vec()), Vec::new());
    for chunk in plain.chunks(CHUNK_BYTES as usize) {
        framed.extend(raw_header(chunk.len()));
        framed.extend_from_slice(chunk);
    }
    let url = format!("http://{address}");
    let routes = Router::new()
        .route("/api/models/{owner}/{name}/revision/main", get(Json(json!({ "sha": COMMIT }))))
        .route("/{owner}/{name}/resolve/{revision}/{*path}", get(resolve))
        .route("/xet-read-token", get(Json(json!({ "casUrl": url, "accessToken": "any" }))))
        .route("/v2/reconstructions/{hash}", get(reconstruct))
        .route("/short-fetch", get(async |it: Shared, asked| part(&it.framed, &asked)))
        .route(
            &format!("/{REFERENCE_FILE}"),
            get(async |it: Shared, asked| part(&it.plain, &asked)),
        )
        .with_state(Arc::new(StandIn { plain, framed: framed.into(), url, senders }));
    let listener = TcpListener::bind(address).await?.tap_io(|it| drop(it.set_nodelay(true)));
    tokio::spawn(axum::serve(listener, routes).into_future());
    Ok(())
}

impl StandIn {
    fn sender(&self) -> &str {
        self.senders.choose(&mut rand::rng()).unwrap_or(&self.url)
    }
}

/// Like a real gateway, it offers chunks on a branch only to a client that asks for them.
async fn resolve(
    State(it): Shared,
    Path((_, _, revision, _)): Path<(String, String, String, String)>,
    asked: HeaderMap,
) -> Response {
    let file = [
        ("x-repo-commit", COMMIT.to_owned()),
        ("x-linked-etag", REFERENCE_FILE.into()),
        ("x-linked-size", it.plain.len().to_string()),
        ("location", format!("{}/{REFERENCE_FILE}", it.sender())),
    ];
    let accepted = asked.get(header::ACCEPT).and_then(|it| it.to_str().ok());
    let chunks = (revision == COMMIT || accepted.is_some_and(|it| it.contains("xet"))).then(|| {
        let link = format!("<{}/xet-read-token>; rel=\"xet-auth\"", it.url);
        [("x-xet-hash", Hash::default().to_string()), ("link", link)]
    });
    (StatusCode::FOUND, file, chunks, ()).into_response()
}

async fn reconstruct(State(it): Shared, asked: HeaderMap) -> Json<V2> {
    let (size, url) = (it.plain.len() as u64, format!("{}/short-fetch", it.sender()));
    let range = range_in(&asked).unwrap_or(0..size);
    let (first, end) = (range.start / CHUNK_BYTES, range.end.div_ceil(CHUNK_BYTES));
    let mut plan = V1 { offset_into_first_range: range.start % CHUNK_BYTES, ..V1::default() };
    for start in (first..end).step_by(CHUNKS_IN_A_FETCH as usize) {
        let (pack, end) = (Hash::default(), end.min(start + CHUNKS_IN_A_FETCH));
        let chunks = start as u32..end as u32;
        let plain_bytes = (size.min(end * CHUNK_BYTES) - start * CHUNK_BYTES) as u32;
        let bytes = start * FRAMED_BYTES..=(end * FRAMED_BYTES).min(it.framed.len() as u64) - 1;
        plan.terms.push(Term { pack, plain_bytes, chunks: chunks.clone() });
        plan.fetches.entry(pack).or_default().push(FetchV1 { chunks, url: url.clone(), bytes });
    }
    Json(plan.into())
}

fn part(all: &Bytes, asked: &HeaderMap) -> Response {
    let Some(range) = range_in(asked) else { return all.clone().into_response() };
    let part = all.slice(range.start as usize..range.end as usize);
    (StatusCode::PARTIAL_CONTENT, part).into_response()
}

fn range_in(headers: &HeaderMap) -> Option<Range<u64>> {
    let range = headers.get(header::RANGE)?.to_str().ok()?.strip_prefix("bytes=")?;
    let (first, last) = range.split_once('-')?;
    Some(first.parse().ok()?..last.parse::<u64>().ok()? + 1)
}

#[cfg(test)]
mod tests {
    use lab_data::Recipe;
    use lab_driver::{Client, Protocol};

    use super::*;
    use crate::main_job::load::{Puller, pull};
    use crate::main_job::record::Outcome;
    use crate::main_job::users::programs;

    #[tokio::test]
    async fn every_program_gets_the_right_bytes() -> Result<()> {
        let (address, file) = (lab_cluster::free_address()?, Recipe::new(1, 20_000_000).build());
        start(address, &file, Vec::new()).await?;
        let model = Client::new(&format!("http://{address}")).model("ada/model");
        assert_eq!(model.commit_of("main").await?, COMMIT);
        for program in Protocol::BOTH.into_iter().flat_map(programs) {
            for range in [0..file.size(), 70_000..200_001] {
                let outcome = pull(&model, Puller::Real(*program), "a/b", &file, range).await?;
                assert_eq!(outcome, Outcome::Verified, "{program:?}");
            }
        }
        Ok(())
    }
}
