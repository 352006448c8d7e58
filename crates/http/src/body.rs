//! Reading request bodies, with bounds on their size, their silence and their memory.

use std::io;
use std::sync::LazyLock;
use std::time::Duration;

use axum::body::{Body, BodyDataStream, HttpBody};
use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use tessera_runtime::phase::{Phase, timed};
use tessera_runtime::{Budget, Charge, Meter};
use tokio::time::timeout;

use crate::error::{Error, Result};
use crate::limits::{Pace, try_charge};

/// A sender that says nothing for this long has gone, and must not keep what it holds.
const LONGEST_SILENCE: Duration = Duration::from_secs(300);

/// So many long bodies without a token are kept at once, and half as many from one address. The others
/// wait unread, since a connection that is read from grows buffers of its own.
static STRANGERS_PLACES: LazyLock<Budget> = LazyLock::new(|| Budget::new(32));

/// Waits for the next piece of a body, for as long as a sender may be silent.
pub async fn unless_silent<T>(piece: impl Future<Output = T>) -> io::Result<T> {
    let piece = timed(Phase::Send, timeout(LONGEST_SILENCE, piece)).await;
    piece.map_err(|_| io::Error::new(io::ErrorKind::TimedOut, "nothing arrived for five minutes"))
}

/// A body that is read as it arrives.
pub struct Incoming {
    pieces: BodyDataStream,
    declared_bytes: Option<u64>,
    /// How much has arrived so far.
    pub received_bytes: u64,
    pace: Pace,
    ended: bool,
    is_from_stranger: bool,
    /// One of [`STRANGERS_PLACES`].
    place: Option<Charge>,
}

#[tessera_runtime::boxed]
impl Incoming {
    /// Nothing is read until a piece is asked for.
    pub fn new(body: Body) -> Self {
        let declared_bytes = body.size_hint().exact();
        Self {
            pieces: body.into_data_stream(),
            declared_bytes,
            received_bytes: 0,
            pace: Pace::default(),
            ended: false,
            is_from_stranger: false,
            place: None,
        }
    }

    /// Says whether its sender has no account. To be kept, a long body must then wait for a place.
    #[must_use]
    pub fn of_stranger(self, is_from_stranger: bool) -> Self {
        Self { is_from_stranger, ..self }
    }

    /// The next piece. A body that breaks off gives an error, and never just ends.
    pub async fn next(&mut self) -> io::Result<Option<Bytes>> {
        self.place = None;
        self.receive().await
    }

    async fn receive(&mut self) -> io::Result<Option<Bytes>> {
        if self.ended {
            return Ok(None);
        }
        let piece = unless_silent(self.pieces.next()).await;
        let piece = piece.and_then(|piece| piece.transpose().map_err(io::Error::other));
        match &piece {
            Ok(Some(piece)) => self.received_bytes += piece.len() as u64,
            Ok(None) | Err(_) => self.ended = true,
        }
        piece
    }

    /// The next piece of a body that is kept in charged memory, which a slow sender may lose.
    pub async fn next_to_keep(&mut self) -> Result<Option<Bytes>> {
        let Some(meter) = Meter::current() else {
            return self.next().await.map_err(Error::BrokeOff);
        };
        let (mut pace, mut place) = (std::mem::take(&mut self.pace), self.place.take());
        let is_long = self.declared_bytes.unwrap_or(self.received_bytes) > Meter::FREE_BYTES;
        if self.is_from_stranger && is_long && place.is_none() {
            let waiting = place.insert(STRANGERS_PLACES.open(meter.holder().get())).grow(1);
            let waiting = Box::pin(timeout(Meter::LONGEST_WAIT, waiting));
            waiting.await.map_err(|_| Error::NoMemoryLeft)?;
        }
        let is_wanted_back = || meter.is_wanted_back() || place.iter().any(Charge::is_wanted_back);
        let piece = pace.wait(is_wanted_back, self.receive()).await.ok_or(Error::TooSlow)?;
        let piece = piece.map_err(Error::BrokeOff)?;
        pace.bytes += piece.as_ref().map_or(0, Bytes::len);
        (self.pace, self.place) = (pace, place.filter(|_| piece.is_some()));
        Ok(piece)
    }

    /// The whole body. It is charged as it arrives, so a length that is only declared costs nothing.
    pub async fn whole(&mut self, most_bytes: usize, limit: &str) -> Result<Vec<u8>> {
        let longest = self.declared_bytes.map_or(most_bytes, |bytes| bytes as usize);
        if longest > most_bytes {
            return Err(Error::TooLong(limit.to_owned()));
        }
        let mut whole = Vec::new();
        while let Some(piece) = self.next_to_keep().await? {
            let length = whole.len() + piece.len();
            if length > most_bytes {
                return Err(Error::TooLong(limit.to_owned()));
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

    /// The remaining pieces.
    pub fn stream(&mut self) -> impl Stream<Item = io::Result<Bytes>> + Send {
        stream::try_unfold(self, |body| async { Ok(body.next().await?.map(|piece| (piece, body))) })
    }
}

/// The most that JSON or a form can take once it is parsed, into whatever type. Punctuation costs
/// the most: three bytes can make a map, for which several hundred are allocated.
pub fn parsed_bytes(text: &[u8]) -> usize {
    let cost = |byte: &u8| match byte {
        b'{' => 1024,
        b'[' | b',' | b'&' => 192,
        _ => 3,
    };
    text.iter().map(cost).sum()
}
