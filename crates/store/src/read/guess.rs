//! Fetches that begin before their pack's table has arrived, at the place where the chunks should be.
//!
//! Invariant (exact): a guess only supplies stored bytes, of the very object that the table is from.
//! They are cut by that table and checked like any others. What it lacks or spoils is fetched again.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{Shared, pending};
use tessera_chunking::MAX_CHUNK_BYTES;
use tessera_objects::ObjectKey;
use tessera_runtime::phase::inherit;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use super::deadlines::Due;
use crate::Store;

/// One such fetch. It ends, and gives back its bytes and their share of `read_memory`, when nobody holds it.
pub(super) struct Guess {
    pub(super) range: Range<u64>,
    pub(super) due: Due,
    bytes: Shared<oneshot::Receiver<Bytes>>,
    _task: AbortOnDropHandle<()>,
}

#[tessera_runtime::boxed]
impl Guess {
    /// `None` if no memory is free. A guess keeps its memory while it waits for a table, so if it
    /// queued, the guesses of one read could wait for each other.
    pub(super) fn begin(
        store: &Store,
        object: &ObjectKey,
        range: Range<u64>,
        at: Instant,
    ) -> Option<Arc<Self>> {
        let (due, length, (sender, bytes)) =
            (Due::new(at), range.end - range.start, oneshot::channel());
        let owned = (store.clone(), object.clone(), range.clone(), due.clone());
        let fetch_and_keep = async move {
            let (store, object, range, due) = owned;
            store.0.metrics.fetches.inc();
            let get = store.blocks().get_unless_crowded(&object, range);
            let fetched = store.0.reading.fetching.ask_cell(object.cell, length, &due, get).await;
            if let Ok(bytes) = fetched {
                sender.send(bytes).ok();
                pending::<()>().await;
            }
        };
        let task =
            store.0.reading.fetching.memory.try_run(object.cell, 2 * length, fetch_and_keep)?;
        let _task = AbortOnDropHandle::new(tokio::spawn(inherit(task)));
        Some(Arc::new(Self { range, due, bytes: bytes.shared(), _task }))
    }

    pub(super) fn covers(&self, stored: &Range<u64>) -> bool {
        self.range.start <= stored.start && stored.end <= self.range.end
    }

    /// A part of the object, unless it lies elsewhere or the fetch has failed.
    pub(super) async fn get(&self, stored: Range<u64>) -> Option<Bytes> {
        let within = |offset| (offset - self.range.start) as usize;
        let bytes = self.bytes.clone().await.ok()?;
        self.covers(&stored).then(|| bytes.slice(within(stored.start)..within(stored.end)))
    }
}

/// The stored bytes that should hold the whole chunks around `within` of a run, if all of the run
/// is compressed about equally.
pub(super) fn estimate(stored: &Range<u32>, plain_bytes: u32, within: Range<u64>) -> Range<u64> {
    let plain_bytes = u64::from(plain_bytes);
    let margin = MAX_CHUNK_BYTES as u64 + plain_bytes / 1024;
    let scale = |at: u64| u64::from(stored.start) + at * stored.len() as u64 / plain_bytes;
    scale(within.start.saturating_sub(margin))..scale(plain_bytes.min(within.end + margin))
}
