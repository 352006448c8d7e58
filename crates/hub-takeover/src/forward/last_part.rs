//! Keeps a download in parts from ending before its file has been read whole.
//!
//! If the operator has set a check size, a longer file may not be [checked](super::pulls) first, and its parts are sent as
//! they come. But a client reports success only once it has them all. So one near the end is sent a
//! byte at a time, which keeps the client waiting, until the file's hash has been seen to be right.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use quick_cache::sync::Cache;
use tessera_hub::Result;
use tessera_reading::HELD_END_BYTES;
use tessera_runtime::phase::{Phase, timed};
use tessera_store::FileId;
use tokio::runtime::Handle;
use tokio::time::{sleep, timeout};

use super::pulls::DOWNLOADED_PART_BYTES;
use super::relay::{Body, Origin};
use super::relayed_parts::{Parts, Tally};

/// A gateway that has been asked for so many parts of a file takes that for a download of all of it.
/// Someone who reads only the last tensor does not wait.
pub(super) const PARTS_OF_A_DOWNLOAD: u64 = 8;
/// A client may ask for all the parts of a file of this size before it has been sent any.
pub(super) const ASKED_AT_ONCE_BYTES: u64 = 4 << 30;
/// Beyond that, a file is read only for clients that have taken one byte in so many of it.
/// A few requests could otherwise make the legacy hub send terabytes.
pub(super) const READ_PER_TAKEN: u64 = 16;
/// Only the end of a range waits, since many readers ask for all the rest and take a little. What is
/// left of it must still count as a part, if its client asks again.
const HELD_BYTES: u64 = 4 * DOWNLOADED_PART_BYTES;
/// Clients give up after ten seconds of silence at the earliest.
const DRIP: Duration = Duration::from_secs(2);
/// That lasts for a day and a half.
const DRIPPED_BYTES: u64 = 64 << 10;
const _: () = assert!(DRIPPED_BYTES < HELD_END_BYTES, "no more may be left of an early range");
/// A reading ends when no client has waited for it for this long.
const ABANDONED_AFTER: Duration = Duration::from_secs(120);
const REMEMBERED_FILES: usize = 1024;

pub(super) struct LastParts {
    /// By file and by the size that its pointer states.
    files: Cache<(FileId, u64), Arc<Download>>,
}

/// The counters that all downloads of one file's parts share.
#[derive(Default)]
pub(super) struct Download {
    parts: AtomicU64,
    taken_bytes: AtomicU64,
    /// How often a last part has been found still waiting.
    waits: AtomicU64,
}

impl LastParts {
    pub(super) fn new() -> Self {
        Self { files: Cache::new(REMEMBERED_FILES) }
    }

    /// Counts a range as soon as it is asked for, if it is long enough to be a part of a download.
    pub(super) fn count(&self, origin: &Origin, range: &Range<u64>) -> Option<Arc<Download>> {
        if range.end - range.start < DOWNLOADED_PART_BYTES {
            return None;
        }
        let new = || Ok::<_, ()>(Arc::default());
        let download = self.files.get_or_insert_with(&(origin.file, origin.size), new).ok()?;
        download.parts.fetch_add(1, Ordering::Relaxed);
        Some(download)
    }

    /// Relays a range that has not been checked. `download` is what [`Self::count`] gave for it.
    pub(super) fn relay(
        &self,
        download: Option<Arc<Download>>,
        origin: Origin,
        range: Range<u64>,
    ) -> Body {
        let Some(download) = download else { return origin.relay(range) };
        // The very last part may be too short to be told from a footer.
        if origin.size - range.end >= DOWNLOADED_PART_BYTES {
            return download.pass_on(&origin, range);
        }
        let held = range.end.saturating_sub(HELD_BYTES).max(range.start)..range.end;
        let start = download.pass_on(&origin, range.start..held.start);
        let end = async move {
            if !download.is_of_whole_file(origin.size) && !Tally(&origin).shows_a_download().await?
            {
                return Ok(download.pass_on(&origin, held));
            }
            drip(Wait { verdict: origin.verdict(), download, origin, is_over: false }, held).await
        };
        start.chain(end.try_flatten_stream()).boxed()
    }
}

impl Download {
    fn pass_on(self: &Arc<Self>, origin: &Origin, range: Range<u64>) -> Body {
        if range.is_empty() {
            return stream::empty().boxed();
        }
        let (download, file, mut taken) = (self.clone(), origin.clone(), 0);
        let count = move |piece: Bytes| {
            let before = taken;
            taken += piece.len() as u64;
            download.taken_bytes.fetch_add(piece.len() as u64, Ordering::Relaxed);
            let ends_a_part = before / DOWNLOADED_PART_BYTES < taken / DOWNLOADED_PART_BYTES;
            let file = ends_a_part.then(|| file.clone());
            async move {
                if let Some(file) = file {
                    Tally(&file).add(Parts::Taken).await?;
                }
                Ok(piece)
            }
        };
        origin.passing(range).and_then(count).boxed()
    }

    /// Whether enough has been asked for, and taken, to make it likely that someone wants all of it.
    /// This gateway knows that much even while the metadata has no room for the tally.
    fn is_of_whole_file(&self, file_bytes: u64) -> bool {
        let earned = self.taken_bytes.load(Ordering::Relaxed).saturating_mul(READ_PER_TAKEN);
        self.parts.load(Ordering::Relaxed) >= PARTS_OF_A_DOWNLOAD
            && file_bytes.saturating_sub(ASKED_AT_ONCE_BYTES) <= earned
    }
}

/// A last part that waits for the verdict on its file.
struct Wait {
    verdict: BoxFuture<'static, Result<()>>,
    download: Arc<Download>,
    origin: Origin,
    is_over: bool,
}

impl Drop for Wait {
    /// What was taken has paid for this reading. If everyone leaves that, it pays for no other.
    fn drop(&mut self) {
        let Some(runtime) = Handle::try_current().ok().filter(|_| !self.is_over) else { return };
        let (download, origin) = (self.download.clone(), self.origin.clone());
        let waits = download.waits.fetch_add(1, Ordering::Relaxed) + 1;
        runtime.spawn(async move {
            sleep(ABANDONED_AFTER).await;
            if download.waits.load(Ordering::Relaxed) == waits {
                download.taken_bytes.store(0, Ordering::Relaxed);
                Tally(&origin).forget_taken().await;
            }
        });
    }
}

/// Sends the start of `range` byte by byte until the file has a verdict, and then the rest.
async fn drip(wait: Wait, range: Range<u64>) -> Result<Body> {
    let start = wait.origin.relay(range.start..range.start + DRIPPED_BYTES);
    let start = Bytes::from(start.try_collect::<Vec<_>>().await?.concat());
    let next = move |state: Option<(Wait, usize)>| {
        let (start, range) = (start.clone(), range.clone());
        async move {
            let Some((mut wait, sent)) = state else { return Result::<_>::Ok(None) };
            wait.download.waits.fetch_add(1, Ordering::Relaxed);
            let Ok(verdict) = timed(Phase::FileCheck, timeout(DRIP, &mut wait.verdict)).await
            else {
                let byte = start.slice(sent..start.len().min(sent + 1));
                let sent = sent + byte.len();
                return Ok(Some((stream::iter([Ok(byte)]).boxed(), Some((wait, sent)))));
            };
            wait.is_over = true;
            verdict?;
            Ok(Some((wait.origin.passing(range.start + sent as u64..range.end), None)))
        }
    };
    Ok(stream::try_unfold(Some((wait, 0)), next).try_flatten().boxed())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_of_200_gigabytes_is_read_only_for_clients_that_have_taken_much_of_it() {
        let is_read = |taken_bytes: u64| {
            let (parts, taken_bytes) = (100.into(), taken_bytes.into());
            Download { parts, taken_bytes, ..Download::default() }.is_of_whole_file(200 << 30)
        };
        assert!(!is_read(1 << 30));
        assert!(is_read(20 << 30));
    }
}
