//! Reading request bodies, with bounds on their size, their silence and their memory.

use std::io;
use std::time::Duration;

use axum::body::{Body, BodyDataStream, HttpBody};
use axum::extract::{FromRequest, Request};
use axum::http::StatusCode;
use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use serde::de::DeserializeOwned;
use tessera_runtime::Meter;
use tessera_runtime::phase::{Phase, timed};
use tokio::time::timeout;

use crate::Shared;
use crate::error::{Error, Result};
use crate::limits::{Pace, try_charge};

/// A sender that says nothing for this long has gone, and must not keep what it holds.
const LONGEST_SILENCE: Duration = Duration::from_secs(300);

const LONGEST_DRAIN: Duration = Duration::from_secs(20);

/// Several times the largest batch that any client sends.
const MAX_SMALL_BYTES: usize = 2 << 20;

/// A body that is read as it arrives.
pub(crate) struct Incoming {
    pieces: BodyDataStream,
    declared_bytes: Option<u64>,
    /// How much has arrived so far.
    pub(crate) received_bytes: u64,
    pace: Pace,
    ended: bool,
}

impl Incoming {
    pub(crate) fn new(body: Body) -> Self {
        let declared_bytes = body.size_hint().exact();
        Self {
            pieces: body.into_data_stream(),
            declared_bytes,
            received_bytes: 0,
            pace: Pace::default(),
            ended: false,
        }
    }

    /// The next piece. A body that breaks off gives an error, and never just ends.
    pub(crate) async fn next(&mut self) -> io::Result<Option<Bytes>> {
        if self.ended {
            return Ok(None);
        }
        let piece = match timed(Phase::Send, timeout(LONGEST_SILENCE, self.pieces.next())).await {
            Ok(piece) => piece.transpose().map_err(io::Error::other),
            Err(_) => {
                Err(io::Error::new(io::ErrorKind::TimedOut, "nothing arrived for five minutes"))
            }
        };
        match &piece {
            Ok(Some(piece)) => self.received_bytes += piece.len() as u64,
            Ok(None) | Err(_) => self.ended = true,
        }
        piece
    }

    /// The next piece of a body that is kept in charged memory, which a slow sender may lose.
    pub(crate) async fn next_to_keep(&mut self) -> Result<Option<Bytes>> {
        let Some(meter) = Meter::current() else { return self.next().await.map_err(broke_off) };
        let mut pace = std::mem::take(&mut self.pace);
        let Some(piece) = pace.wait(&meter, self.next()).await else {
            // To drain such a body would only keep the connection for longer.
            self.ended = true;
            let reason = "this request arrived too slowly while the hub was busy: send it again";
            return Err(Error::new(StatusCode::SERVICE_UNAVAILABLE, reason));
        };
        let piece = piece.map_err(broke_off)?;
        pace.bytes += piece.as_ref().map_or(0, Bytes::len);
        self.pace = pace;
        Ok(piece)
    }

    /// The whole body. It is charged as it arrives, so a length that is only declared costs nothing.
    pub(crate) async fn whole(&mut self, most_bytes: usize, limit: &str) -> Result<Vec<u8>> {
        let longest = self.declared_bytes.map_or(most_bytes, |bytes| bytes as usize);
        let mut whole = Vec::new();
        while let Some(piece) = self.next_to_keep().await? {
            let length = whole.len() + piece.len();
            if length.max(longest) > most_bytes {
                return Err(Error::too_large(limit));
            }
            if length > whole.capacity() {
                let capacity = (2 * whole.capacity()).min(longest).max(length);
                try_charge(capacity - whole.capacity()).await?;
                whole.reserve_exact(capacity - whole.len());
            }
            whole.extend_from_slice(&piece);
        }
        Ok(whole)
    }

    pub(crate) fn stream(&mut self) -> impl Stream<Item = io::Result<Bytes>> + Send {
        stream::try_unfold(self, |body| async { Ok(body.next().await?.map(|piece| (piece, body))) })
    }

    /// Reads and drops the rest of a body that is about to be refused. Clients send all before
    /// they listen, so otherwise they would show a broken connection instead of the reason.
    pub(crate) async fn drain(mut self) {
        if let Some(meter) = Meter::current().filter(|_| !self.ended) {
            meter.shrink_to(0).await;
        }
        let _ =
            timeout(LONGEST_DRAIN, async { while let Ok(Some(_)) = self.next().await {} }).await;
    }
}

fn broke_off(error: io::Error) -> Error {
    Error::invalid(format!("the request's body broke off: {error}"))
}

/// The most that JSON or a form can take once it is parsed, into whatever type. Punctuation costs
/// the most: three bytes can make a map, for which several hundred are allocated.
fn parsed_bytes(text: &[u8]) -> usize {
    let cost = |byte: &u8| match byte {
        b'{' => 1024,
        b'[' | b',' | b'&' => 192,
        _ => 3,
    };
    text.iter().map(cost).sum()
}

/// A whole body, which must be small. The memory to parse it has been charged too.
pub(crate) struct Small(pub(crate) Vec<u8>);

impl FromRequest<Shared> for Small {
    type Rejection = Error;

    async fn from_request(request: Request, _: &Shared) -> Result<Self> {
        let mut body = Incoming::new(request.into_body());
        let whole = body.whole(MAX_SMALL_BYTES, "this request is limited to 2 MiB: split it").await;
        body.drain().await;
        let whole = whole?;
        try_charge(parsed_bytes(&whole)).await?;
        Ok(Self(whole))
    }
}

/// A small JSON body, whatever its content type. No body at all reads as `{}`.
pub(crate) struct JsonBody<T>(pub(crate) T);

impl<T: DeserializeOwned> FromRequest<Shared> for JsonBody<T> {
    type Rejection = Error;

    async fn from_request(request: Request, gateway: &Shared) -> Result<Self> {
        let Small(bytes) = Small::from_request(request, gateway).await?;
        parse_json(if bytes.is_empty() { b"{}" } else { &bytes }).map(Self)
    }
}

pub(crate) fn parse_json<'a, T: serde::Deserialize<'a>>(bytes: &'a [u8]) -> Result<T> {
    serde_json::from_slice(bytes)
        .map_err(|error| Error::invalid(format!("malformed JSON: {error}")))
}
