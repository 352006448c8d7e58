//! Shards: the request in which a client states its files, and is told that they are saved.

use std::convert::Infallible;
use std::time::Duration;

use axum::Json;
use axum::body::{Body, HttpBody};
use axum::extract::State;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use futures::stream;
use serde_json::{Value, json};
use tessera_runtime::background;
use tessera_store::{StatedFile, Term};
use tessera_xet::{ListedFile, Shard};
use tokio::task::JoinHandle;
use tracing::Instrument;

use super::pass::Shown;
use crate::Shared;
use crate::body::{Incoming, broke_off};
use crate::error::{Error, Result};

/// Clients split shards near 64 MiB, but never one file's terms.
const MAX_SHARD_BYTES: usize = 256 << 20;
/// For all the shards that are being read at once.
pub(crate) const SHARD_MEMORY_KIB: u32 = 1 << 20;
/// Far inside the five minutes of silence after which a client sends its shard again.
const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);

/// The routes before `/v2`, whose clients wait in silence.
pub(super) async fn answer_once(
    State(gateway): State<Shared>,
    pass: Result<Shown>,
    body: Body,
) -> Result<Json<Value>> {
    begin(gateway, pass, body).await?.await.expect("a shard does not panic")?;
    Ok(Json(json!({ "result": 1 })))
}

/// `/v2`: progress keeps the client waiting, and only an error in a frame is shown to its user.
pub(super) async fn answer_as_it_goes(
    State(gateway): State<Shared>,
    pass: Result<Shown>,
    body: Body,
) -> Result<Response> {
    let frames = stream::unfold(Some(begin(gateway, pass, body).await?), |task| async {
        let mut task = task?;
        let (frame, task) = match tokio::time::timeout(PROGRESS_INTERVAL, &mut task).await {
            Err(_) => (json!({ "type": "validating", "verified": 0, "total": 1 }), Some(task)),
            Ok(outcome) => match outcome.expect("a shard does not panic") {
                Ok(()) => (json!({ "type": "result" }), None),
                Err(error) => (error_frame(error), None),
            },
        };
        Some((Ok::<_, Infallible>(format!("{frame}\n")), task))
    });
    Ok(([(CONTENT_TYPE, "application/x-ndjson")], Body::from_stream(frames)).into_response())
}

fn error_frame(Error { status, message, .. }: Error) -> Value {
    let retryable =
        matches!(status, StatusCode::SERVICE_UNAVAILABLE | StatusCode::INSUFFICIENT_STORAGE);
    json!({ "type": "error", "message": message, "retryable": retryable })
}

/// Reads a shard, and starts to accept it in a task that outlives the connection.
async fn begin(gateway: Shared, pass: Result<Shown>, body: Body) -> Result<JoinHandle<Result<()>>> {
    let declared_bytes = body
        .size_hint()
        .exact()
        .map_or(MAX_SHARD_BYTES, |bytes| MAX_SHARD_BYTES.min(bytes as usize));
    let mut body = Incoming::new(body);
    let read = async {
        let Shown(pass) = pass?;
        let repository = gateway.hub.admit_upload(&pass).await?.repository;
        // The body, and the same again once it is parsed.
        let _memory =
            gateway.shard_memory_kib.take(repository.account(), (declared_bytes >> 9) as u32).await;
        Ok::<_, Error>((pass, files(&mut body).await?))
    };
    let read = read.await;
    body.drain().await;
    let (pass, files) = read?;
    let accept = async move { Ok(gateway.hub.accept_files(&pass, &files).await?) };
    Ok(tokio::spawn(accept.in_current_span()))
}

/// A shard also lists its packs' chunks, but we believe only our own tables.
async fn files(body: &mut Incoming) -> Result<Vec<StatedFile>> {
    let mut whole = Vec::new();
    while let Some(piece) = body.next().await.map_err(broke_off)? {
        if whole.len() + piece.len() > MAX_SHARD_BYTES {
            return Err(Error::too_large("a shard is limited to 256 MiB"));
        }
        whole.extend_from_slice(&piece);
    }
    let shard = background(move || Shard::parse(&whole)).await.map_err(Error::invalid)?;
    Ok(shard.files.into_iter().map(stated).collect())
}

fn stated(ListedFile { hash, terms, sha256 }: ListedFile) -> StatedFile {
    let term = |tessera_xet::Term { pack, chunks, plain_bytes, verification }| Term {
        pack,
        chunks,
        plain_bytes,
        verification,
    };
    StatedFile { file_hash: hash, sha256, terms: terms.into_iter().map(term).collect() }
}

#[cfg(test)]
mod tests {
    use super::{Error, StatusCode, error_frame};

    #[test]
    fn a_frame_invites_another_try_only_if_the_shard_was_not_at_fault() {
        let retryable = |status| {
            let error = Error::new(StatusCode::from_u16(status).unwrap(), "no");
            error_frame(error)["retryable"] == true
        };
        assert_eq!([503, 507, 400, 403].map(retryable), [true, true, false, false]);
    }
}
