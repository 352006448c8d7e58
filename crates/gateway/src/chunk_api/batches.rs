//! Splits the body of a pack into batches of chunks, whether it is in Xet's form or in our frames.

use std::io;

use bytes::Bytes;
use futures::{Stream, stream};
use tessera_formats::{Encoded, Frame, FrameParser, MAX_PACK_CHUNKS};
use tessera_http::{Incoming, Limits};
use tessera_store::SentChunk;
use tessera_xet::xorb::{Parser, WireChunk};

/// How much of a pack is decoded at a time.
pub(super) const BATCH_BYTES: usize = 512 << 10;
/// However short a chunk is, it may keep a network buffer of this size alive.
const LEAST_CHUNK_BYTES: usize = 8 << 10;

/// Nothing is kept of a pack that fails so.
fn malformed(cause: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, cause)
}

/// One form of a pack's body.
pub(super) trait Splitter: Default + Send {
    type Chunk: SentChunk;

    /// Takes the next piece of the body, and appends the chunks that it completes.
    fn split(&mut self, piece: Bytes, chunks: &mut Vec<Self::Chunk>) -> io::Result<()>;
    /// Checks that the body did not end in the middle of a chunk.
    fn end(self) -> io::Result<()>;
    /// The longer of a chunk's two lengths.
    fn bytes_of(chunk: &Self::Chunk) -> usize;
}

pub(super) struct XetChunk(WireChunk);

impl SentChunk for XetChunk {
    fn unpack(self) -> Result<(Bytes, Encoded), Box<dyn std::error::Error + Send + Sync>> {
        self.0.decode()?.unpack()
    }
}

impl Splitter for Parser {
    type Chunk = XetChunk;

    fn split(&mut self, piece: Bytes, chunks: &mut Vec<XetChunk>) -> io::Result<()> {
        let mut parsed = Vec::new();
        self.push(piece, &mut parsed).map_err(malformed)?;
        chunks.extend(parsed.into_iter().map(XetChunk));
        Ok(())
    }

    fn end(self) -> io::Result<()> {
        self.finish().map_err(malformed)
    }

    fn bytes_of(XetChunk(chunk): &XetChunk) -> usize {
        chunk.plain_bytes().max(chunk.stored_bytes())
    }
}

impl Splitter for FrameParser {
    type Chunk = Frame;

    fn split(&mut self, piece: Bytes, chunks: &mut Vec<Frame>) -> io::Result<()> {
        self.push(&piece);
        while let Some(frame) = self.next_frame().map_err(malformed)? {
            if chunks.len() == MAX_PACK_CHUNKS as usize {
                return Err(malformed("a pack holds at most 8,192 chunks"));
            }
            chunks.push(frame);
        }
        Ok(())
    }

    fn end(self) -> io::Result<()> {
        self.is_empty().then_some(()).ok_or_else(|| malformed("it ends within a frame"))
    }

    fn bytes_of(frame: &Frame) -> usize {
        frame.plain_bytes
    }
}

/// The chunks of a body, a batch at a time. Each batch has a turn until the next is asked for.
pub(super) fn batches<S: Splitter>(
    body: &mut Incoming,
    limits: &Limits,
) -> impl Stream<Item = io::Result<Vec<S::Chunk>>> + Send {
    let state = (body, Some(S::default()), Vec::new(), None);
    stream::try_unfold(state, move |(body, mut splitter, mut parsed, last_turn)| async move {
        drop(last_turn);
        let batch_length = loop {
            let mut bytes = 0;
            let full = parsed.iter().position(|chunk| {
                bytes += S::bytes_of(chunk).max(LEAST_CHUNK_BYTES);
                bytes > BATCH_BYTES
            });
            match (full, &mut splitter) {
                (Some(length), _) => break length,
                (None, None) => break parsed.len(),
                (None, Some(open)) => match body.next().await? {
                    Some(piece) => open.split(piece, &mut parsed)?,
                    None => splitter.take().expect("it is open").end()?,
                },
            }
        };
        if batch_length == 0 {
            return Ok(None);
        }
        let batch = parsed.drain(..batch_length).collect();
        Ok(Some((batch, (body, splitter, parsed, Some(limits.turn_to_decode().await)))))
    })
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;

    use axum::body::Body;
    use futures::StreamExt;
    use std::time::Duration;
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
            assert!(gives_a_batch(&mut batches::<Parser>(&mut body, &limits).boxed()).await);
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
            let opened = open.push_mut(batches::<Parser>(body, &limits).boxed());
            assert_eq!(meter.run(gives_a_batch(opened)).await, Ok(number != most));
        }
    }
}
