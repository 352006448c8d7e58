//! How the steps of a long walk over the store are repeated, overlapped and paid for.

use futures::{StreamExt, TryStreamExt, stream};
use tessera_chunking::Hash;
use tessera_metadata::{Key, Metadata, Partition};
use tessera_runtime::ErrorKind;
use tessera_store::PackRecord;

use crate::{Error, Result, Settings};

/// What a request that moves no bytes counts for against a rate limit.
pub(crate) const REQUEST_BYTES: u64 = 64 << 10;

/// Repeats a step while an engine is unavailable, so that an election does not cost a whole run.
pub(crate) async fn patiently<T, F>(settings: &Settings, step: impl Fn() -> F) -> Result<T>
where
    F: Future<Output = Result<T>>,
{
    let may_pass = |error: &Error| error.kind() == ErrorKind::Retry;
    // One step may outlast all our patience, which therefore runs from its first failure.
    match step().await {
        Err(error) if may_pass(&error) => {
            tessera_runtime::patiently(settings.patience, may_pass, step).await
        }
        outcome => outcome,
    }
}

/// Does `work` for each item, some at once, and stops at the first failure.
pub(crate) async fn each<T, F>(items: Vec<T>, at_once: usize, work: impl Fn(T) -> F) -> Result<()>
where
    F: Future<Output = Result<()>>,
{
    stream::iter(items).map(Ok).try_for_each_concurrent(at_once, work).await
}

/// The inverse of [`PackRecord::key`].
pub(crate) fn pack_of(key: &Key<PackRecord>) -> Hash {
    Hash::from_bytes(key.suffix().try_into().expect("made by PackRecord::key"))
}

/// About how many bytes the store holds. Packs are spread by hash, so any partition is a fair sample.
pub(crate) async fn estimate_size(metadata: &Metadata, sample: Partition) -> Result<u64> {
    let records = metadata.scan_all(Key::<PackRecord>::new(sample));
    let bytes = records.try_fold(0, async |sum, (_, record)| Ok(sum + record.value.object_bytes));
    Ok(bytes.await? * metadata.partitions().len() as u64)
}
