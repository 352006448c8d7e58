//! The two steps before a shard: asking what is stored already, and sending what is not.

use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use axum::http::StatusCode;
use bytes::Bytes;
use futures::{Stream, stream};
use serde_json::{Value, json};
use tessera_http::{Incoming, Limits, try_charge};
use tessera_runtime::{ErrorKind, Timestamp, background};
use tessera_store::{OfferedPack, Reach};
use tessera_xet::xorb::{Parser, WireChunk};
use tessera_xet::{DedupAnswer, ListedChunk, ListedPack};

use super::Named;
use super::pass::Shown;
use crate::Shared;
use crate::error::{Error, Result};
use crate::request::{Path, Query};

/// A client's upload waits for each answer, and can do without one.
const QUERY_PATIENCE: Duration = Duration::from_secs(30);
/// For how long a client may reuse an answer. It is well inside the collector's default grace.
const ANSWER_LIFETIME: Duration = Duration::from_secs(7 * 24 * 3600);
/// How much of a pack is decoded at a time.
const BATCH_BYTES: usize = 512 << 10;
/// However short a chunk is, it may keep a network buffer of this size alive.
const LEAST_CHUNK_BYTES: usize = 8 << 10;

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

/// Only our own client sends this. The others' uploads stay open until they time out.
pub(super) async fn close(State(gateway): State<Shared>, Shown(pass): Shown) -> Result<()> {
    Ok(gateway.hub.close_upload(&pass).await?)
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
        gateway.hub.receive_pack(&pass, hash, decoded(&mut body, &gateway.limits)).await?;
        gateway.hub.note_pack_received(&pass, body.received_bytes);
        Ok::<_, Error>(())
    }
    .await;
    body.drain().await;
    received.map(|()| Json(json!({ "was_inserted": true })))
}

/// The plain chunks of a body, a batch at a time. Each batch has a turn until the next is asked for.
fn decoded(
    body: &mut Incoming,
    limits: &Limits,
) -> impl Stream<Item = std::io::Result<Vec<Bytes>>> + Send {
    let state = (body, Some(Parser::new()), Vec::<WireChunk>::new(), None);
    stream::try_unfold(state, move |(body, mut parser, mut parsed, last_turn)| async move {
        drop(last_turn);
        let batch_length = loop {
            let mut bytes = 0;
            let full = parsed.iter().position(|chunk| {
                bytes += chunk.plain_bytes().max(chunk.stored_bytes()).max(LEAST_CHUNK_BYTES);
                bytes > BATCH_BYTES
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
        let turn = limits.turn_to_decode().await;
        let plain =
            background(move || batch.iter().map(decode_owned).collect::<Result<Vec<_>, _>>()).await;
        Ok(Some((plain.map_err(std::io::Error::other)?, (body, parser, parsed, Some(turn)))))
    })
}

/// A raw chunk is a slice of the network's buffer, which the cache must not keep alive.
fn decode_owned(chunk: &WireChunk) -> tessera_xet::Result<Bytes> {
    chunk
        .decode()
        .map(|plain| if plain.is_unique() { plain } else { Bytes::copy_from_slice(&plain) })
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;

    use futures::StreamExt;
    use tessera_runtime::{Budget, Holder, Meter, SharedHolder, simulation};
    use tessera_xet::xorb::{self, Scheme};

    use super::*;
    use tessera_http::BATCHES_PER_THREAD;

    /// A body that sends these bytes, and then nothing.
    fn unfinished(bytes: Vec<u8>) -> Incoming {
        let pieces = stream::iter([Ok::<_, Infallible>(bytes)]).chain(stream::pending());
        Incoming::new(Body::from_stream(pieces))
    }

    /// Whether a batch comes without any more being sent, or any other batch being finished.
    async fn gives_a_batch(batches: &mut (impl Stream + Unpin)) -> bool {
        tokio::time::timeout(Duration::from_secs(1), batches.next()).await.is_ok()
    }

    #[tokio::test(start_paused = true)]
    async fn padded_or_tiny_chunks_do_not_pile_up_while_their_sender_is_silent() {
        let _simulation = simulation::enter(0, None);
        let mut padded = xorb::encode([[0; 100]], Scheme::Lz4);
        padded[1..4].copy_from_slice(&[0, 0, 2]);
        padded.resize(xorb::HEADER_BYTES + (128 << 10), 0);
        for sent in [padded.repeat(5), xorb::encode([[0]; 100], Scheme::Raw)] {
            let (mut body, limits) = (unfinished(sent), Limits::new(0));
            assert!(gives_a_batch(&mut decoded(&mut body, &limits).boxed()).await);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn one_account_has_only_a_few_batches_in_the_queue_that_all_share() {
        let _simulation = simulation::enter(0, None);
        let (limits, zeros) = (Limits::new(0), xorb::encode(vec![[0; 64 << 10]; 9], Scheme::Lz4));
        let most = BATCHES_PER_THREAD as usize * tessera_runtime::background_threads();
        let mut bodies: Vec<_> = (0..most + 2).map(|_| unfinished(zeros.clone())).collect();
        let mut open = Vec::new();
        for (number, body) in bodies.iter_mut().enumerate() {
            let meter = Meter::new(Budget::new(0), SharedHolder::default());
            meter.holder().set(Holder::account(if number <= most { "mallory" } else { "ada" }));
            let batches = open.push_mut(decoded(body, &limits).boxed());
            assert_eq!(meter.run(gives_a_batch(batches)).await, Ok(number != most));
        }
    }
}
