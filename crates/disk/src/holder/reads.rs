//! The reads that a disk has under way and has lately been offered, by which it knows what to decline.
//!
//! A disk that is asked for more than it can give makes every read wait, and only it can see that. So it says so at
//! once to a caller that has other holders to ask (`journal/machines-on-disks.md`). Only it can see, too, that many
//! nodes are each reading the same bytes, which they had better share (`journal/popular-content.md`).

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// About two round trips between busy machines. A shorter wait is not worth another.
const LONGEST_PROMPT_READ: Duration = Duration::from_millis(6);
/// A disk declines repeats for a while once this share of its latest callers have found it behind. Every disk is
/// behind now and then, and a keeper is no quicker than one that has room.
const STRAINED_SHARE: f32 = 0.4;
const LATEST_CALLERS: f32 = 16.0;
const STRAINED_FOR: Duration = Duration::from_secs(2);
/// Bytes that are asked for less often would not stay in a keeper's cache.
const REPEAT_WITHIN: Duration = Duration::from_secs(2);
/// A shorter read is probably of a table, which nodes that want different chunks all need.
const LEAST_REPEAT_BYTES: u64 = 128 << 10;
const MOST_OFFERS: usize = 512;

#[derive(Default)]
pub(super) struct Reads {
    /// When each began, the oldest first.
    under_way: Mutex<Vec<Instant>>,
    /// The moving share of callers who have found it behind, and when that was last a strain.
    strain: Mutex<(f32, Option<Instant>)>,
    /// The oldest first.
    offers: Mutex<VecDeque<(Instant, String, Range<u64>)>>,
}

pub(super) struct Read<'a>(&'a Reads, Instant);

impl Reads {
    pub(super) fn begin(&self) -> Read<'_> {
        let (mut all, now) = (self.under_way.lock(), Instant::now());
        all.push(now);
        Read(self, now)
    }

    pub(super) fn are_behind(&self) -> bool {
        let oldest = self.under_way.lock().first().copied();
        let are_behind = oldest.is_some_and(|began| began.elapsed() > LONGEST_PROMPT_READ);
        let (share, strained_at) = &mut *self.strain.lock();
        *share += (f32::from(are_behind) - *share) / LATEST_CALLERS;
        if are_behind && *share >= STRAINED_SHARE {
            *strained_at = Some(Instant::now());
        }
        are_behind
    }

    /// Notes an offer, and says whether it should be declined for repeating another.
    pub(super) fn is_repeated(&self, name: &str, range: &Range<u64>) -> bool {
        let bytes = range.end.saturating_sub(range.start);
        let is_strained = self.strain.lock().1.is_some_and(|at| at.elapsed() < STRAINED_FOR);
        if !is_strained || bytes < LEAST_REPEAT_BYTES {
            return false;
        }
        let (mut offers, now) = (self.offers.lock(), Instant::now());
        let old = offers.partition_point(|(at, ..)| now - *at > REPEAT_WITHIN);
        let surplus = offers.len().saturating_sub(MOST_OFFERS);
        offers.drain(..old.max(surplus));
        let middle = range.start + bytes / 2;
        let is_repeated = offers.iter().any(|it| it.2.contains(&middle) && it.1 == name);
        offers.push_back((now, name.to_owned(), range.clone()));
        is_repeated
    }
}

impl Drop for Read<'_> {
    fn drop(&mut self) {
        let mut all = self.0.under_way.lock();
        let place = all.iter().position(|began| *began == self.1);
        all.remove(place.expect("it was put there as it began"));
    }
}
