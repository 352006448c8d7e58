//! Takes a pack from a client: checks its name, and stores it in our own encoding.

use std::pin::pin;

use bytes::Bytes;
use futures::{Stream, StreamExt};
use tessera_chunking::Hash;
use tessera_formats::encode;
use tessera_runtime::{Buffer, background};

use super::Upload;
use crate::write::{Chunk, Filling};
use crate::{Error, Result, Store};

impl Store {
    /// Stores the pack whose decoded chunks arrive in `batches`, and lets the sender name it.
    ///
    /// Each chunk must own its memory. The answer is the same whether or not the pack was there
    /// before.
    pub async fn receive_pack<E>(
        &self,
        upload: &Upload,
        declared: Hash,
        batches: impl Stream<Item = Result<Vec<Bytes>, E>> + Send,
    ) -> Result<()>
    where
        E: Into<Box<dyn std::error::Error + Send + Sync>> + Send,
    {
        let turn = self.0.memory.turn(upload.id).await;
        let (mut batches, mut filling) = (pin!(batches), Filling::new(self, upload.repository));
        if turn.is_none() {
            filling.move_to_disk().await?;
        }
        while let Some(batch) = batches.next().await {
            let batch = batch.map_err(|error| Error::Body(error.into().into()))?;
            self.add_chunks(&mut filling, batch).await?;
        }
        if filling.chunks().is_empty() {
            return Err(Error::WrongPackSize);
        }
        let plain_bytes = filling.chunks().plain_bytes() as u64;
        let (pack, _memory) = filling.finish(upload.id).await?;
        if pack.hash != declared {
            return Err(Error::WrongPackHash { declared, actual: pack.hash });
        }
        // The sender has shown the bytes, which is all that a grant says.
        let (key, grant) =
            (upload.pin_key(pack.hash.as_bytes()), self.granting(upload.grantee, &pack));
        self.0.checked_uploads.add(upload, self.pin_and_store(key, &pack, Some(grant)).await?);
        self.0.metrics.new_bytes.inc_by(plain_bytes);
        Ok(())
    }

    async fn add_chunks(&self, filling: &mut Filling, batch: Vec<Bytes>) -> Result<()> {
        let prepare = |plain: Bytes| (encode(&plain), Chunk::new(plain));
        let prepared: Vec<_> = background(move || batch.into_iter().map(prepare).collect()).await;
        for (encoded, Chunk { hash, plain }) in prepared {
            if !filling.chunks().fits(plain.len()) {
                return Err(Error::WrongPackSize);
            }
            filling.push(hash, encoded);
            // The file's SHA-256 is about to be checked, which reads them again.
            self.0.reading.chunks.insert(hash, Buffer::copy_of(&plain));
        }
        filling.settle().await
    }
}
