//! Answering a peer. Only a node of this store can sign a request, since it reads anyone's bytes.

use axum::Router;
use axum::body::Body;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::http::header::CONTENT_LENGTH;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use futures::{TryFutureExt, stream};
use tessera_accounts::Signer;
use tessera_cache::{BlockCache, Span};

use crate::{PATH, PURPOSE};

/// The one route that peers use, to be served on the address that clients use.
pub fn routes(blocks: BlockCache, signer: Signer) -> Router {
    Router::new().route(&format!("{PATH}/{{span}}"), get(answer)).with_state((blocks, signer))
}

async fn answer(
    State((blocks, signer)): State<(BlockCache, Signer)>,
    Path(signed): Path<String>,
) -> Response {
    let Ok(span) = signer.verify::<Span>(PURPOSE, &signed) else {
        return StatusCode::FORBIDDEN.into_response();
    };
    let length = span.range.end - span.range.start;
    let pieces = async move { blocks.get_as_keeper(&span).await };
    let body =
        pieces.map_ok(|pieces| stream::iter(pieces.into_iter().map(Ok))).try_flatten_stream();
    ([(CONTENT_LENGTH, length)], Body::from_stream(body)).into_response()
}
