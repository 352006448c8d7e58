//! Takes a pack from a client: checks its name, and stores it in our own encoding.

use std::collections::BTreeMap;
use std::pin::pin;

use bytes::Bytes;
use futures::{Stream, StreamExt};
use tessera_chunking::Hash;
use tessera_formats::{Encoded, encode};
use tessera_runtime::background;

use super::Upload;
use crate::write::{Chunk, Filling};
use crate::{Error, Pinned, Result, Store};

/// A chunk of a client's pack.
pub struct Received {
    /// Its bytes.
    pub plain: Bytes,
    /// How it was sent, if it is to be stored so.
    pub frame: Option<Bytes>,
}

impl From<Bytes> for Received {
    fn from(plain: Bytes) -> Self {
        Self { plain, frame: None }
    }
}

impl Store {
    /// Whether chunks are kept as Xet encodes them.
    pub fn keeps_xet_frames(&self) -> bool {
        self.0.config.xet_at_rest
    }

    /// Stores the pack whose decoded chunks arrive in `batches`, and lets the sender name it.
    ///
    /// Each chunk must own its memory. The answer is the same whether or not the pack was there
    /// before.
    pub async fn receive_pack<E>(
        &self,
        upload: &Upload,
        declared: Hash,
        batches: impl Stream<Item = Result<Vec<impl Into<Received> + Send>, E>> + Send,
    ) -> Result<()>
    where
        E: Into<Box<dyn std::error::Error + Send + Sync>> + Send,
    {
        let turn = self.0.memory.turn(upload.id).await;
        let (mut batches, mut filling) = (pin!(batches), Filling::new(self));
        if turn.is_none() {
            filling.move_to_disk().await?;
        }
        while let Some(batch) = batches.next().await {
            let batch = batch.map_err(|error| Error::Body(error.into().into()))?;
            self.add_chunks(&mut filling, batch.into_iter().map(Into::into).collect()).await?;
        }
        if filling.chunks().is_empty() {
            return Err(Error::WrongPackSize);
        }
        let plain_bytes = filling.chunks().plain_bytes() as u64;
        let (pack, _memory) = filling.finish(upload.id).await?;
        if pack.hash != declared {
            return Err(Error::WrongPackHash { declared, actual: pack.hash });
        }
        let store = async {
            self.pin(&upload.pin_key(pack.hash.as_bytes()), Pinned::Packs(vec![pack.hash])).await?;
            self.store_pinned(&pack).await
        };
        // The sender has shown the bytes, which is all that a grant says.
        let sent = BTreeMap::from([(pack.hash, pack.table.present())]);
        let (stored, granted) = futures::join!(store, self.grant(upload.grantee, &sent));
        stored.and(granted)?;
        self.0.metrics.new_bytes.inc_by(plain_bytes);
        Ok(())
    }

    async fn add_chunks(&self, filling: &mut Filling, batch: Vec<Received>) -> Result<()> {
        let prepare = |Received { plain, frame }| {
            let as_sent = frame.map(|frame| Encoded::of_xet_frame(frame, plain.len()));
            (as_sent.unwrap_or_else(|| encode(&plain)), Chunk::new(plain))
        };
        let prepared: Vec<_> = background(move || batch.into_iter().map(prepare).collect()).await;
        for (encoded, Chunk { hash, plain }) in prepared {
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
