//! Takes a pack from a client: checks its name, and stores it in our own encoding.

use std::collections::BTreeMap;
use std::pin::pin;

use bytes::Bytes;
use futures::{Stream, StreamExt};
use tessera_chunking::Hash;
use tessera_formats::{MAX_PACK_BYTES, PackBuilder};
use tessera_runtime::compute;

use super::Upload;
use crate::write::Chunk;
use crate::{Error, Pinned, Result, Store};

impl Store {
    /// Stores the pack whose decoded chunks arrive in `batches`, and lets the sender name it.
    ///
    /// `wire_bytes` is how much the client said that it would send. Each chunk must own its memory.
    /// The answer is the same whether or not the pack was there before.
    pub async fn receive_pack<E>(
        &self,
        upload: &Upload,
        declared: Hash,
        wire_bytes: u64,
        batches: impl Stream<Item = Result<Vec<Bytes>, E>> + Send,
    ) -> Result<()>
    where
        E: Into<Box<dyn std::error::Error + Send + Sync>> + Send,
    {
        // The encoded chunks, and then the object that they are copied into.
        let _memory = self
            .0
            .memory
            .reserve(upload.repository, 2 * wire_bytes.min(MAX_PACK_BYTES as u64))
            .await;
        let (mut batches, mut builder) = (pin!(batches), PackBuilder::new());
        while let Some(batch) = batches.next().await {
            let batch = batch.map_err(|error| Error::Body(error.into().into()))?;
            let store = self.clone();
            builder = compute(move || store.add_chunks(builder, batch)).await?;
        }
        if builder.is_empty() {
            return Err(Error::WrongPackSize);
        }
        let plain_bytes = builder.plain_bytes() as u64;
        let pack = compute(|| builder.finish()).await;
        if pack.hash != declared {
            return Err(Error::WrongPackHash { declared, actual: pack.hash });
        }
        self.pin(&upload.pin_key(pack.hash.as_bytes()), Pinned::Packs(vec![pack.hash])).await?;
        self.store_pinned(&pack).await?;
        self.0.metrics.new_bytes.inc_by(plain_bytes);
        self.grant(upload.grantee, &BTreeMap::from([(pack.hash, pack.table.present())])).await
    }

    fn add_chunks(&self, mut builder: PackBuilder, batch: Vec<Bytes>) -> Result<PackBuilder> {
        for Chunk { hash, plain } in batch.into_iter().map(Chunk::new) {
            if !builder.fits(plain.len()) {
                return Err(Error::WrongPackSize);
            }
            builder.push(hash, &plain);
            // The file's SHA-256 is about to be checked, which reads them again.
            self.0.reading.chunks.insert(hash, plain);
        }
        Ok(builder)
    }
}
