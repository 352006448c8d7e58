//! Keeps a range's client waiting while its file is checked, which can take half an hour.
//!
//! Clients give up after some seconds of silence, but wait for as long as bytes keep coming. So
//! the range's next bytes are fetched on the side, and sent one at a time.
//!
//! Invariant (exact): the last byte of a range is never dripped, and nothing follows dripped bytes
//! until they have been compared with the check's own (`models/reading.pml`).

use std::ops::Range;
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use futures::future::{BoxFuture, OptionFuture};
use futures::{StreamExt, TryStreamExt, stream};
use tessera_hub::Result;
use tessera_legacy as legacy;
use tokio::time::{Instant, sleep_until};

use super::relay::Body;

/// The first byte goes after two of these, when the reply's status has gone and can no longer tell of a failure.
const PAUSE: Duration = Duration::from_secs(3);
/// The last bytes of a range must last. Clients give up after ten seconds of silence at the earliest.
const LONG_PAUSE: Duration = Duration::from_secs(7);
const FEW_BYTES: u64 = 1024;
/// They last for hours.
const FETCHED_BYTES: u64 = 4096;

/// Where dripped bytes come from.
pub(super) trait Side: Send + Sync + 'static {
    /// A range as the legacy hub sends it.
    fn fetch(&self, range: Range<u64>) -> Body;

    /// Records that a client holds wrong bytes, from which it must not resume.
    fn note_spoiled(&self) -> BoxFuture<'_, ()>;
}

struct Drip<S> {
    side: S,
    checked: Body,
    /// What the client has yet to be sent.
    left: Range<u64>,
    /// What it has been sent, and `checked` has yet to give.
    dripped: BytesMut,
    /// The start of `left`, or its fetch.
    fetched: Bytes,
    fetch: Option<BoxFuture<'static, Result<BytesMut>>>,
}

/// The bytes that `checked` gives for `range`, with no long silence between them.
pub(super) fn without_silence(checked: Body, range: Range<u64>, side: impl Side) -> Body {
    let (dripped, fetched, fetch) = Default::default();
    let drip = Drip { side, checked, left: range, dripped, fetched, fetch };
    stream::try_unfold(drip, async |mut drip| Ok(drip.next().await?.map(|it| (it, drip)))).boxed()
}

impl<S: Side> Drip<S> {
    async fn next(&mut self) -> Result<Option<Bytes>> {
        let is_sparing = !self.fetched.is_empty() && self.left.end - self.left.start < FEW_BYTES;
        let mut due = Instant::now() + if is_sparing { LONG_PAUSE } else { PAUSE };
        loop {
            tokio::select! {
                biased;
                piece = self.checked.try_next() => {
                    let Some(piece) = piece? else { return Ok(None) };
                    let rest = self.beyond_dripped(piece).await?;
                    if !rest.is_empty() {
                        (self.fetched, self.fetch) = Default::default();
                        return Ok(Some(self.sent(rest)));
                    }
                }
                Some(fetched) = OptionFuture::from(self.fetch.as_mut()) => {
                    // The check meets the hub's errors for itself.
                    (self.fetched, self.fetch) = (fetched.unwrap_or_default().freeze(), None);
                }
                () = sleep_until(due) => {
                    if !self.fetched.is_empty() {
                        let byte = self.fetched.split_to(1);
                        self.dripped.extend_from_slice(&byte);
                        return Ok(Some(self.sent(byte)));
                    }
                    let Range { start, end } = self.left;
                    if self.fetch.is_none() && end - start > 1 {
                        self.fetch = Some(self.fetch_twice(start..(end - 1).min(start + FETCHED_BYTES)));
                    }
                    due = Instant::now() + PAUSE;
                }
            }
        }
    }

    /// Some clients resume a broken range by themselves, and keep what they have. So one bad transfer must give them nothing.
    fn fetch_twice(&self, range: Range<u64>) -> BoxFuture<'static, Result<BytesMut>> {
        let [first, second] = [range.clone(), range].map(|range| self.side.fetch(range));
        Box::pin(async {
            let first: BytesMut = first.try_collect().await?;
            let second: BytesMut = second.try_collect().await?;
            Ok(if first == second { first } else { BytesMut::new() })
        })
    }

    fn sent(&mut self, piece: Bytes) -> Bytes {
        self.left.start += piece.len() as u64;
        piece
    }

    /// What is left of a checked piece, unless its start is not what was dripped.
    async fn beyond_dripped(&mut self, mut piece: Bytes) -> Result<Bytes> {
        let overlap = piece.len().min(self.dripped.len());
        if piece[..overlap] != self.dripped.split_to(overlap) {
            self.side.note_spoiled().await;
            let reason = "two fetches of a file have brought different bytes".into();
            return Err(legacy::Error::Unknown { reason }.into());
        }
        piece.advance(overlap);
        Ok(piece)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicBool, Ordering};

    use futures::FutureExt;
    use tokio::time::{sleep, timeout};

    use super::*;

    const HOURS: Duration = Duration::from_secs(5 * 3600);

    /// It sends each offset's lowest byte, plus this.
    struct Hub(u8, Arc<AtomicBool>);

    impl Side for Hub {
        fn fetch(&self, range: Range<u64>) -> Body {
            stream::iter([Ok(range.map(|at| (at as u8).wrapping_add(self.0)).collect())]).boxed()
        }

        fn note_spoiled(&self) -> BoxFuture<'_, ()> {
            async { self.1.store(true, Ordering::Relaxed) }.boxed()
        }
    }

    /// Each half of the range comes after a long silence.
    fn checked(range: Range<u64>) -> Body {
        let middle = range.start.midpoint(range.end);
        let half = |half| sleep(HOURS).map(|()| Hub(0, Arc::default()).fetch(half));
        stream::iter([range.start..middle, middle..range.end]).then(half).flatten().boxed()
    }

    #[tokio::test(start_paused = true)]
    async fn a_client_that_waits_ten_seconds_for_a_byte_outlasts_a_check_of_hours() {
        let mut body = without_silence(checked(7..65_000), 7..65_000, Hub(0, Arc::default()));
        let mut got = Vec::new();
        while let Some(piece) = timeout(Duration::from_secs(9), body.next()).await.unwrap() {
            got.extend(piece.unwrap());
        }
        assert_eq!(got, Vec::from_iter((7..65_000).map(|at| at as u8)));
    }

    #[tokio::test(start_paused = true)]
    async fn no_byte_of_one_bad_transfer_is_dripped() {
        /// Its first transfer is bad.
        struct Flaky(AtomicBool);

        impl Side for Flaky {
            fn fetch(&self, range: Range<u64>) -> Body {
                Hub(self.0.swap(false, Ordering::Relaxed).into(), Arc::default()).fetch(range)
            }

            fn note_spoiled(&self) -> BoxFuture<'_, ()> {
                panic!("a wrong byte was sent")
            }
        }
        let mut body = without_silence(checked(0..8), 0..8, Flaky(true.into()));
        assert_eq!(timeout(HOURS / 2, body.next()).await.unwrap().unwrap().unwrap()[..], [0]);
        assert_eq!(body.try_collect::<BytesMut>().await.unwrap()[..], [1, 2, 3, 4, 5, 6, 7]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_range_does_not_end_on_wrong_bytes_that_were_dripped() {
        let is_spoiled = Arc::<AtomicBool>::default();
        let body = without_silence(checked(0..8), 0..8, Hub(1, is_spoiled.clone()));
        let mut pieces = body.collect::<Vec<_>>().await;
        assert!(pieces.pop().unwrap().is_err() && is_spoiled.load(Ordering::Relaxed));
        assert_eq!(pieces.into_iter().map(|it| it.unwrap().len()).sum::<usize>(), 7);
    }
}
