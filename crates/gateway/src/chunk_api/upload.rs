//! The two steps before a shard: asking what is stored already, and sending what is not.

use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use axum::http::StatusCode;
use bytes::Bytes;
use futures::{Stream, stream};
use serde_json::{Value, json};
use tessera_runtime::{ErrorKind, Timestamp, background};
use tessera_store::{OfferedPack, Reach};
use tessera_xet::xorb::{Parser, WireChunk};
use tessera_xet::{DedupAnswer, ListedChunk, ListedPack};

use super::Named;
use super::pass::Shown;
use crate::Shared;
use crate::body::Incoming;
use crate::error::{Error, Result};
use crate::limits::try_charge;
use crate::request::{Path, Query};

/// A client's upload waits for each answer, and can do without one.
const QUERY_PATIENCE: Duration = Duration::from_secs(30);
/// For how long a client may reuse an answer. It is well inside the collector's default grace.
const ANSWER_LIFETIME: Duration = Duration::from_secs(7 * 24 * 3600);
/// How much of a pack is decoded at a time.
const BATCH_BYTES: usize = 512 << 10;

pub(super) async fn query(
    State(gateway): State<Shared>,
    Shown(pass): Shown,
    Path(Named { hash }): Path<Named>,
    query: Query,
) -> Result<Vec<u8>> {
    let reach = if query.is_set("exact") { Reach::Holders } else { Reach::Guesses };
    let offered =
        match tokio::time::timeout(QUERY_PATIENCE, gateway.hub.offer_chunks(&pass, &hash, reach))
            .await
        {
            Ok(Ok(offered)) => offered,
            Ok(Err(error)) if error.kind() == ErrorKind::Denied => return Err(error.into()),
            // Any other status would be retried, and a miss costs only space.
            Ok(Err(_)) | Err(_) => Vec::new(),
        };
    if offered.is_empty() {
        return Err(Error::new(StatusCode::NOT_FOUND, "nothing is known to resemble this chunk"));
    }
    let key = gateway.hub.signer().derive_key("dedup answers");
    Ok(background(move || answer(key, offered)).await)
}

fn answer(key: [u8; 32], offered: Vec<OfferedPack>) -> Vec<u8> {
    let now = Timestamp::now();
    let mut answer = DedupAnswer::new(key, now.seconds(), (now + ANSWER_LIFETIME).seconds());
    for OfferedPack { hash, chunks } in offered {
        let listed = |(hash, plain_bytes)| ListedChunk { hash, plain_bytes };
        let chunks = chunks.into_iter().map(listed).collect();
        answer.offer(ListedPack { hash, chunks });
    }
    answer.encode()
}

pub(super) async fn pack(
    State(gateway): State<Shared>,
    pass: Result<Shown>,
    Path(Named { hash }): Path<Named>,
    body: Body,
) -> Result<Json<Value>> {
    let mut body = Incoming::new(body);
    let received = async {
        let Shown(pass) = pass?;
        // One batch, as it arrived and decoded. The store counts the pack itself.
        try_charge(2 * BATCH_BYTES).await?;
        gateway.hub.receive_pack(&pass, hash, decoded(&mut body)).await?;
        gateway.hub.note_pack_received(&pass, body.received_bytes);
        Ok::<_, Error>(())
    }
    .await;
    body.drain().await;
    received.map(|()| Json(json!({ "was_inserted": true })))
}

/// The plain chunks of a body, a batch at a time.
fn decoded(body: &mut Incoming) -> impl Stream<Item = std::io::Result<Vec<Bytes>>> + Send {
    let state = (body, Some(Parser::new()), Vec::<WireChunk>::new());
    stream::try_unfold(state, |(body, mut parser, mut parsed)| async move {
        let batch_length = loop {
            let mut plain_bytes = 0;
            let full = parsed.iter().position(|chunk| {
                plain_bytes += chunk.plain_bytes();
                plain_bytes > BATCH_BYTES
            });
            match (full, &mut parser) {
                (Some(length), _) => break length,
                (None, None) => break parsed.len(),
                (None, Some(open)) => match body.next().await? {
                    Some(piece) => open.push(piece, &mut parsed).map_err(std::io::Error::other)?,
                    None => parser
                        .take()
                        .expect("it is open")
                        .finish()
                        .map_err(std::io::Error::other)?,
                },
            }
        };
        if batch_length == 0 {
            return Ok(None);
        }
        let batch: Vec<_> = parsed.drain(..batch_length).collect();
        let plain =
            background(move || batch.iter().map(decode_owned).collect::<Result<Vec<_>, _>>()).await;
        Ok(Some((plain.map_err(std::io::Error::other)?, (body, parser, parsed))))
    })
}

/// A raw chunk is a slice of the network's buffer, which the cache must not keep alive.
fn decode_owned(chunk: &WireChunk) -> tessera_xet::Result<Bytes> {
    chunk
        .decode()
        .map(|plain| if plain.is_unique() { plain } else { Bytes::copy_from_slice(&plain) })
}
