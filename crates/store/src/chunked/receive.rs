//! Takes a pack from a client: checks its name, and stores it in our own encoding.

use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use tessera_chunking::Hash;
use tessera_formats::{Encoded, Frame, encode};
use tessera_runtime::{Buffer, background};
use tokio::sync::{OwnedSemaphorePermit as Reservation, Semaphore};

use super::Upload;
use crate::write::{Chunk, PackBuffer};
use crate::{Error, Result, Store};

/// Less of a broken pack than this is not worth its records.
const SMALLEST_KEPT_BYTES: usize = 2 << 20;
const BATCHES_AT_ONCE: usize = 8;
/// A gateway's batch as it arrived, plain, and encoded.
const BATCH_MEMORY_BYTES: usize = 2 << 20;

/// A chunk as a client sent it. It is decoded, hashed and coded again in one turn on a thread, while
/// it is in that core's cache.
pub trait SentChunk: Send + 'static {
    /// Its plain bytes, which must keep no other memory alive, and its form in a pack.
    fn unpack(self) -> Result<(Bytes, Encoded), Malformed>;
}

/// Why a chunk cannot be decoded.
type Malformed = Box<dyn std::error::Error + Send + Sync>;

/// The chunks of one batch, each with its form in a pack.
type Unpacked = Result<Vec<(Encoded, Chunk)>, Malformed>;

/// The plain bytes.
impl SentChunk for Bytes {
    fn unpack(self) -> Result<(Bytes, Encoded), Malformed> {
        Ok((Buffer::copy_of(&self), encode(&self)))
    }
}

impl SentChunk for Frame {
    fn unpack(self) -> Result<(Bytes, Encoded), Malformed> {
        Ok(self.into_chunk()?)
    }
}

impl Store {
    /// Stores the pack whose chunks arrive in `batches`, and lets the sender name it.
    ///
    /// The answer is the same whether or not the pack was there before. If its connection breaks off, what
    /// has come is kept as a shorter pack, to be offered when the upload is repeated.
    pub async fn receive_pack<C: SentChunk, E>(
        &self,
        upload: &Upload,
        declared: Hash,
        batches: impl Stream<Item = Result<Vec<C>, E>> + Send,
    ) -> Result<()>
    where
        E: Into<Box<dyn std::error::Error + Send + Sync>> + Send,
    {
        let turn = self.0.memory.turn(upload.id).await;
        let batches = pin!(batches.map_err(Into::into));
        let mut batches = pin!(self.unpack_ahead(batches));
        let mut filling = PackBuffer::new(self, upload.repository);
        if turn.is_none() {
            filling.move_to_disk().await?;
        }
        let broken = loop {
            match batches.next().await {
                Some(Ok((batch, _room))) => self.add_chunks(&mut filling, batch).await?,
                Some(Err(error)) => {
                    let kind = error.downcast_ref().map(std::io::Error::kind);
                    let was_cut = kind.is_some_and(|kind| kind != std::io::ErrorKind::InvalidData);
                    if !was_cut || filling.chunks().plain_bytes() < SMALLEST_KEPT_BYTES {
                        return Err(Error::Body(error.into()));
                    }
                    break Some(Error::Body(error.into()));
                }
                None => break None,
            }
        };
        if filling.chunks().is_empty() {
            return Err(Error::WrongPackSize);
        }
        let plain_bytes = filling.chunks().plain_bytes() as u64;
        let (pack, _memory) = filling.finish(upload.id).await?;
        if pack.hash != declared && broken.is_none() {
            return Err(Error::WrongPackHash { declared, actual: pack.hash });
        }
        // The sender has shown the bytes, which is all that a grant says.
        let (key, grant) =
            (upload.pin_key(pack.hash.as_bytes()), self.granting(upload.grantee, &pack));
        let along = (self.noting(upload, &pack), grant);
        self.records_of(upload).pin_and_store(key, &pack, Some(along)).await?;
        self.0.metrics.new_bytes.inc_by(plain_bytes);
        broken.map_or(Ok(()), Err)
    }

    /// Unpacks batches in their order, up to the first that fails to arrive.
    ///
    /// A thread that sleeps between batches waits for a core each time, and the sender waits with it. So while
    /// memory is plentiful, the next few are handed over as they come.
    fn unpack_ahead<'a, C: SentChunk>(
        &'a self,
        batches: impl Stream<Item = Result<Vec<C>, Malformed>> + Unpin + 'a,
    ) -> impl Stream<Item = Result<(Unpacked, Reservation), Malformed>> + 'a {
        // The caller has room for one batch.
        let own_room = Arc::new(Semaphore::new(1));
        let arrivals = stream::try_unfold((batches, own_room), async |(mut batches, own_room)| {
            let (memory, wait_for_own) = (&self.0.memory, || own_room.clone().acquire_owned());
            let take_spare = || memory.take_if_plentiful(BATCH_MEMORY_BYTES);
            if take_spare().is_none() {
                drop(wait_for_own().await);
            }
            // No spare memory is kept before a batch has come, since its sender may be silent.
            let Some(batch) = batches.try_next().await? else { return Ok(None) };
            let free = own_room.clone().try_acquire_owned().ok();
            let room = match free.or_else(take_spare) {
                Some(room) => room,
                None => wait_for_own().await.expect("never closed"),
            };
            Ok(Some(((batch, room), (batches, own_room))))
        });
        // `try_buffered` would let a failure overtake the batches that came before it.
        arrivals.map(unpack).buffered(BATCHES_AT_ONCE)
    }

    async fn add_chunks(&self, filling: &mut PackBuffer, batch: Unpacked) -> Result<()> {
        for (encoded, Chunk { hash, plain }) in batch.map_err(|error| Error::Body(error.into()))? {
            if !filling.chunks().fits(plain.len()) {
                return Err(Error::WrongPackSize);
            }
            filling.push(hash, encoded);
            // The file's SHA-256 is about to be checked, which reads them again.
            self.0.reading.chunks.insert(hash, plain);
        }
        filling.settle().await
    }
}

async fn unpack<C: SentChunk>(
    arrival: Result<(Vec<C>, Reservation), Malformed>,
) -> Result<(Unpacked, Reservation), Malformed> {
    let (batch, room) = arrival?;
    let unpacked = batch.into_iter().map(SentChunk::unpack);
    let hashed = unpacked.map(|it| it.map(|(plain, encoded)| (encoded, Chunk::new(plain))));
    Ok((background(|| hashed.collect()).await, room))
}
