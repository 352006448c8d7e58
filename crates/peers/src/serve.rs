//! Answering a peer. Only a node of this store can sign a request, since it reads anyone's bytes.
//!
//! A keeper sends one stripe only so often. It names a *relay* to each further asker, a new one for as many bytes
//! again. So a stripe has as many senders as its popularity needs, and its disks still send it once.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::extract::{Path, RawQuery, State};
use axum::http::StatusCode;
use axum::http::header::CONTENT_LENGTH;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use futures::{TryFutureExt, stream};
use parking_lot::Mutex;
use tessera_accounts::Signer;
use tessera_cache::{BlockCache, Span};
use tokio::time::Instant;

use crate::{AS_RELAY, PATH, PURPOSE, TURN};

/// In each round, one gateway sends so much of one stripe. That is about an eighth of a link of 2 Gb/s.
const BYTES_PER_TURN: u64 = 8 << 20;
const ROUND: Duration = Duration::from_millis(250);

/// When this round began, and how much of each stripe has been asked for in it.
struct Demand(Mutex<(Instant, HashMap<u128, u64>)>);

impl Demand {
    /// Counts a request. The first turn, 0, is the keeper's own.
    fn turn_for(&self, stripe: u128, bytes: u64) -> u64 {
        let mut round = self.0.lock();
        if round.0.elapsed() >= ROUND {
            *round = (Instant::now(), HashMap::new());
        }
        let asked = round.1.entry(stripe).or_default();
        std::mem::replace(asked, *asked + bytes) / BYTES_PER_TURN
    }
}

/// The one route that peers use, to be served on the address that clients use.
pub fn routes(blocks: BlockCache, signer: Signer) -> Router {
    let demand = Arc::new(Demand(Mutex::new((Instant::now(), HashMap::new()))));
    Router::new()
        .route(&format!("{PATH}/{{span}}"), get(answer))
        .with_state((blocks, signer, demand))
}

async fn answer(
    State((blocks, signer, demand)): State<(BlockCache, Signer, Arc<Demand>)>,
    Path(signed): Path<String>,
    RawQuery(query): RawQuery,
) -> Response {
    let Ok(span) = signer.verify::<Span>(PURPOSE, &signed) else {
        return StatusCode::FORBIDDEN.into_response();
    };
    let (length, is_relay) =
        (span.range.end - span.range.start, query.as_deref() == Some(AS_RELAY));
    if span.is_striped()
        && !is_relay
        && let turn @ 1.. = demand.turn_for(span.keeper_digest(), length)
    {
        return (StatusCode::NO_CONTENT, [(TURN, turn)]).into_response();
    }
    let pieces = async move {
        match is_relay {
            true => blocks.get_as_relay(&span).await,
            false => blocks.get_as_keeper(&span).await,
        }
    };
    let body =
        pieces.map_ok(|pieces| stream::iter(pieces.into_iter().map(Ok))).try_flatten_stream();
    ([(CONTENT_LENGTH, length)], Body::from_stream(body)).into_response()
}
