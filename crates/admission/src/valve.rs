//! Lets a download's stream take pieces while it has credit, and keeps its client waiting otherwise.
//!
//! Invariant (exact): the stream gives its source's bytes in their order. It only delays and cuts them.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64};
use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use tessera_runtime::phase::{Phase, timed};
use tokio::sync::Notify;
use tokio::time::timeout;

use crate::Download;

/// `huggingface_hub` gives up after ten seconds of silence, which is the least of any client.
const LONGEST_SILENCE: Duration = Duration::from_secs(4);
/// The first piece costs a read from the object store, so it comes as late as it safely can.
const FIRST_SILENCE: Duration = Duration::from_secs(8);
/// With so little each time, one piece keeps a client waiting for a quarter of an hour.
const KEEP_ALIVE_BYTES: usize = 256;
const UNLIMITED: i64 = i64::MAX;

/// What one download's stream shares with the scheduler. The stream takes no lock.
#[derive(Default)]
pub(crate) struct Valve {
    /// The bytes that the stream may still take. A piece can overdraw it.
    credit: AtomicI64,
    /// The bytes that it has taken since the scheduler last looked.
    taken: AtomicU64,
    is_waiting: AtomicBool,
    opened: Notify,
}

impl Valve {
    pub(crate) fn is_open(&self) -> bool {
        self.credit.load(Relaxed) > 0
    }

    /// Whether its client is ready for more, and only credit is lacking.
    pub(crate) fn wants_credit(&self) -> bool {
        self.is_waiting.load(Relaxed) && !self.is_open()
    }

    pub(crate) fn open(&self) {
        self.credit.store(UNLIMITED, Relaxed);
        self.opened.notify_one();
    }

    pub(crate) fn close(&self) {
        self.credit.store(0, Relaxed);
    }

    pub(crate) fn grant(&self, bytes: i64) {
        self.credit.fetch_add(bytes, Relaxed);
        self.opened.notify_one();
    }

    /// Cancels what it has taken beyond its credit, and says how much that was.
    pub(crate) fn collect_overdraft(&self) -> u64 {
        self.credit.fetch_max(0, Relaxed).min(0).unsigned_abs()
    }

    pub(crate) fn collect_taken(&self) -> u64 {
        self.taken.swap(0, Relaxed)
    }

    /// Waits until it is open, and says whether that happened in time.
    async fn wait(&self, longest: Duration) -> bool {
        let opening = async {
            while !self.is_open() {
                self.opened.notified().await;
            }
        };
        self.is_waiting.store(true, Relaxed);
        // It is boxed so that the streams which never wait stay small.
        let is_open = Box::pin(timed(Phase::Admission, timeout(longest, opening))).await.is_ok();
        self.is_waiting.store(false, Relaxed);
        is_open
    }
}

pub(crate) fn regulate<E>(
    download: Download,
    source: impl Stream<Item = Result<Bytes, E>> + Unpin,
) -> impl Stream<Item = Result<Bytes, E>> {
    let start = (download, source, Bytes::new(), FIRST_SILENCE);
    stream::try_unfold(start, |(download, mut source, mut unsent, silence)| async move {
        let valve = &download.valve;
        let may_run = valve.is_open() || valve.wait(silence).await;
        while unsent.is_empty() {
            let Some(piece) = source.next().await else { return Ok(None) };
            unsent = piece?;
        }
        let length = if may_run { unsent.len() } else { unsent.len().min(KEEP_ALIVE_BYTES) };
        valve.credit.fetch_sub(length as i64, Relaxed);
        valve.taken.fetch_add(length as u64, Relaxed);
        Ok(Some((unsent.split_to(length), (download, source, unsent, LONGEST_SILENCE))))
    })
}
