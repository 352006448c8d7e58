//! Reading request bodies, with bounds on their size and on their silence.

use std::io;
use std::time::Duration;

use axum::body::{Body, BodyDataStream};
use axum::extract::{FromRequest, Request};
use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use serde::de::DeserializeOwned;
use tokio::time::timeout;

use crate::Shared;
use crate::error::{Error, Result};

/// A sender that says nothing for this long has gone, and must not keep what it holds.
const LONGEST_SILENCE: Duration = Duration::from_secs(300);

const LONGEST_DRAIN: Duration = Duration::from_secs(20);

/// Several times the largest batch that any client sends.
const MAX_SMALL_BYTES: usize = 2 << 20;

/// A body that is read as it arrives.
pub(crate) struct Incoming {
    pieces: BodyDataStream,
    ended: bool,
}

impl Incoming {
    pub(crate) fn new(body: Body) -> Self {
        Self { pieces: body.into_data_stream(), ended: false }
    }

    /// The next piece. A body that breaks off gives an error, and never just ends.
    pub(crate) async fn next(&mut self) -> io::Result<Option<Bytes>> {
        if self.ended {
            return Ok(None);
        }
        let piece = match timeout(LONGEST_SILENCE, self.pieces.next()).await {
            Ok(piece) => piece.transpose().map_err(io::Error::other),
            Err(_) => {
                Err(io::Error::new(io::ErrorKind::TimedOut, "nothing arrived for five minutes"))
            }
        };
        self.ended = !matches!(piece, Ok(Some(_)));
        piece
    }

    pub(crate) fn stream(&mut self) -> impl Stream<Item = io::Result<Bytes>> + Send {
        stream::try_unfold(self, |body| async { Ok(body.next().await?.map(|piece| (piece, body))) })
    }

    /// Reads and drops the rest of a body that is about to be refused. Clients send all before
    /// they listen, so otherwise they would show a broken connection instead of the reason.
    pub(crate) async fn drain(mut self) {
        let _ =
            timeout(LONGEST_DRAIN, async { while let Ok(Some(_)) = self.next().await {} }).await;
    }
}

pub(crate) fn broke_off(error: io::Error) -> Error {
    Error::invalid(format!("the request's body broke off: {error}"))
}

/// A whole body, which must be small.
pub(crate) struct Small(pub(crate) Vec<u8>);

impl FromRequest<Shared> for Small {
    type Rejection = Error;

    async fn from_request(request: Request, _: &Shared) -> Result<Self> {
        let (mut body, mut whole) = (Incoming::new(request.into_body()), Vec::new());
        while let Some(piece) = body.next().await.map_err(broke_off)? {
            if whole.len() + piece.len() > MAX_SMALL_BYTES {
                body.drain().await;
                return Err(Error::too_large("this request is limited to 2 MiB: split it"));
            }
            whole.extend_from_slice(&piece);
        }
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
