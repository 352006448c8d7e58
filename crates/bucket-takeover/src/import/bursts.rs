//! Reads an object that the application may still write in the legacy bucket.
//!
//! MinIO keeps a key's writers waiting until every GET of it has been read. So each answer is short and
//! is read at full speed, and a copy waits for the operator's limits only between answers.

use futures::{StreamExt, TryStreamExt, stream};
use tessera_keyspace::Object;

use super::Importer;
use crate::legacy::{Download, Result};

const BURST_BYTES: u64 = 8 << 20;

#[tessera_runtime::boxed]
impl Importer {
    /// Takes the place of `whole`, an unread answer with all of an object's bytes.
    pub(super) async fn in_bursts(
        &self,
        (bucket, key): (&str, &str),
        object: &Object,
        whole: Download,
    ) -> Result<Download> {
        if object.size <= BURST_BYTES {
            return in_memory(whole).await;
        }
        let (bucket, key) = (bucket.to_owned(), key.to_owned());
        let source = (self.legacy.clone(), self.rates.clone(), bucket, key, object.clone());
        let burst = move |start: u64| {
            let (legacy, rates, bucket, key, object) = source.clone();
            async move {
                rates.admit_request().await;
                let range = start..object.size.min(start.saturating_add(BURST_BYTES));
                in_memory(legacy.read((&bucket, &key), &object, range).await?).await
            }
        };
        let starts = (0..object.size).step_by(BURST_BYTES as usize);
        Ok(stream::iter(starts).then(burst).try_flatten().boxed())
    }
}

async fn in_memory(answer: Download) -> Result<Download> {
    let pieces: Vec<_> = answer.try_collect().await?;
    Ok(stream::iter(pieces).map(Ok).boxed())
}
