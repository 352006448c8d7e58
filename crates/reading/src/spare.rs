//! Fetches the rest of a part on a spare connection, if its own has stalled while a user waits.
//!
//! A file is hashed in order, so one bad connection holds up all its pulls. The first connection stays
//! until the spare has overtaken it, so a hub that is merely slow loses nothing.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::time::Duration;

use bytes::{Buf, Bytes};
use futures::future::OptionFuture;
use futures::{StreamExt, TryStreamExt, stream};
use tessera_legacy::{Body, Result};
use tokio::time::{Instant, sleep};

use crate::unknown;

/// A connection is judged after it has been waited for this long. That doubles with each spare of its
/// part, and with the reading's first few that were of no use.
const FIRST_PATIENCE: Duration = Duration::from_secs(2);
const MOST_DOUBLINGS: u32 = 3;
/// It has stalled if the last part to end was so many times as fast.
const STALLED_RATIO: f64 = 8.0;

/// What the parts of one reading share.
#[derive(Default)]
pub(crate) struct Traffic {
    /// How much has arrived, in any order.
    pub(crate) arrived_bytes: AtomicU64,
    /// Whether any user has waited for the reading.
    pub(crate) is_pulled: AtomicBool,
    /// Of the last part to end, or zero.
    bytes_per_second: AtomicU64,
    useless_spares: AtomicU32,
}

struct Connection {
    body: Body,
    /// The offset in the file of its next byte.
    at: u64,
}

impl Connection {
    async fn next(&mut self) -> Result<Bytes> {
        let piece = self.body.try_next().await?.ok_or_else(|| unknown("a part ends early"))?;
        self.at += piece.len() as u64;
        Ok(piece)
    }
}

struct Race<F> {
    leader: Connection,
    spare: Option<Connection>,
    open: F,
    range: Range<u64>,
    traffic: Arc<Traffic>,
    /// Time in which the part's reader was busy does not count.
    waited: Duration,
    patience: Duration,
    /// What `waited` and the leader's offset were when it was last judged.
    judged: (Duration, u64),
}

/// The bytes of `range`, which `body` has begun to fetch. `open` fetches some of them again.
pub(crate) fn with_spare(
    (body, range): (Body, Range<u64>),
    traffic: Arc<Traffic>,
    open: impl Fn(Range<u64>) -> Body + Send + 'static,
) -> Body {
    let (leader, waited) = (Connection { body, at: range.start }, Duration::ZERO);
    let judged = (waited, range.start);
    let patience = FIRST_PATIENCE * (1 << traffic.useless_spares.load(Relaxed).min(MOST_DOUBLINGS));
    let race = Race { leader, spare: None, open, range, traffic, waited, patience, judged };
    stream::try_unfold(race, async |mut race| Ok(race.next().await?.map(|it| (it, race)))).boxed()
}

impl<F: Fn(Range<u64>) -> Body> Race<F> {
    async fn next(&mut self) -> Result<Option<Bytes>> {
        while self.leader.at < self.range.end {
            let (began, given) = (Instant::now(), self.leader.at);
            let until_judged = (self.judged.0 + self.patience).saturating_sub(self.waited);
            let from_spare = OptionFuture::from(self.spare.as_mut().map(Connection::next));
            let piece = tokio::select! {
                biased;
                piece = self.leader.next() => Some(piece?),
                Some(piece) = from_spare => self.take_from_spare(piece, given),
                () = sleep(until_judged) => None,
            };
            self.waited += began.elapsed();
            if self.leader.at >= self.range.end {
                self.drop_spare();
                let rate = (self.range.end - self.range.start) as f64 / self.waited.as_secs_f64();
                // A part that was waiting for its reader says nothing of the hub.
                if !self.waited.is_zero() {
                    self.traffic.bytes_per_second.store(rate as u64, Relaxed);
                }
            } else if self.waited >= self.judged.0 + self.patience {
                self.judge();
            }
            if piece.is_some() {
                return Ok(piece);
            }
        }
        Ok(None)
    }

    /// What the spare has brought beyond `given`. With that it takes the lead.
    fn take_from_spare(&mut self, piece: Result<Bytes>, given: u64) -> Option<Bytes> {
        let Ok(mut piece) = piece else {
            self.spare = None;
            return None;
        };
        self.leader = self.spare.take_if(|spare| spare.at > given)?;
        piece.advance(piece.len() - (self.leader.at - given) as usize);
        Some(piece)
    }

    fn drop_spare(&mut self) {
        self.traffic.useless_spares.fetch_add(self.spare.take().is_some().into(), Relaxed);
    }

    fn judge(&mut self) {
        let (waited, at) = std::mem::replace(&mut self.judged, (self.waited, self.leader.at));
        let (moved, left) = (self.leader.at - at, self.leader.at..self.range.end);
        let usual = self.traffic.bytes_per_second.load(Relaxed) as f64;
        let has_stalled = moved as f64 * STALLED_RATIO
            <= usual * (self.waited - waited).as_secs_f64()
            && moved < left.end - left.start;
        self.drop_spare();
        if has_stalled && self.traffic.is_pulled.load(Relaxed) {
            self.spare = Some(Connection { at: left.start, body: (self.open)(left) });
            self.patience *= 2;
        }
    }
}
