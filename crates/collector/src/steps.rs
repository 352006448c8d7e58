//! How the steps of a long walk over the store are repeated, overlapped and paid for.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tessera_chunking::Hash;
use tessera_metadata::Key;
use tessera_runtime::ErrorKind;
use tessera_store::PackRecord;
use tokio::time::{Instant, sleep};

use crate::{Result, Settings};

/// What a request that moves no bytes counts for against a rate limit.
pub(crate) const REQUEST_BYTES: u64 = 64 << 10;

const FIRST_PAUSE: Duration = Duration::from_millis(20);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);

/// Repeats a step while an engine is unavailable, so that an election does not cost a whole run.
pub(crate) async fn patiently<T, F>(settings: &Settings, step: impl Fn() -> F) -> Result<T>
where
    F: Future<Output = Result<T>>,
{
    let (mut first_failure, mut pause) = (None, FIRST_PAUSE);
    loop {
        match step().await {
            Err(error)
                if error.kind() == ErrorKind::Retry
                    && first_failure.get_or_insert_with(Instant::now).elapsed()
                        < settings.patience =>
            {
                tracing::debug!(%error, "trying again");
            }
            outcome => return outcome,
        }
        sleep(pause).await;
        pause = LONGEST_PAUSE.min(pause * 2);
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
