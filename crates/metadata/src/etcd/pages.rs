//! Reads a long range as of one instant, in requests that are each small.
//!
//! etcd builds a whole answer in memory, and a read through the log holds up every call behind it.
//! So the first page is read as any scan is, and the others at the revision at which it was read.
//! The guard has etcd keep five minutes of revisions. A range that takes longer than that fails.
//!
//! etcd also visits every key in a request's range, whatever its limit, and holds writers up meanwhile.
//! So a request's range ends a few pages ahead, or a long partition would cost the square of its length.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use tessera_runtime::apart;

use super::answer::Answer;
use super::assignments::Assignment;
use super::batches::{SCAN_GRACE, entries, read_with_assignments, stored_key};
use super::group::{Freshness, Group};
use super::lanes::Lanes;
use super::router::Router;
use super::wire::{KeyValue, RequestOp};
use crate::engine::Page;
use crate::{Error, Partition, Result};

/// etcd limits a page by its keys, so each limit is chosen from the sizes in the page before.
const PAGE_BYTES: usize = 2 << 20;
const FIRST_PAGE_KEYS: usize = 64;
const MOST_PAGE_KEYS: usize = 2048;

/// A request's range is about this many times as wide as the page before it.
const WIDTH_MARGIN: u64 = 8;

/// What is left to read of a range of stored keys.
pub(super) struct Cursor {
    rest: Range<Bytes>,
    /// Where the next request's range ends, which may be before the end of the whole range.
    end: Bytes,
    limit: usize,
    /// Over how many partitions the next range reaches, if this one has less than a page.
    stride: u32,
}

impl Cursor {
    pub(super) fn new(range: Range<Bytes>) -> Self {
        Self { end: range.end.clone(), rest: range, limit: FIRST_PAGE_KEYS, stride: 1 }
    }

    pub(super) fn with_at_most(self, keys: usize) -> Self {
        Self { limit: self.limit.min(keys), ..self }
    }

    pub(super) fn read(&self) -> RequestOp {
        RequestOp::range(self.rest.start.clone(), self.end.clone(), self.limit as i64)
    }

    /// What is left once [`Self::read`] has given `page`.
    pub(super) fn after(self, page: &[KeyValue]) -> Option<Self> {
        let Self { rest: Range { end: last_end, .. }, end, limit, stride } = self;
        let Some(last) = page.get(limit - 1) else {
            let next = partitions_beyond(&end, stride).filter(|next| *next < last_end);
            let next = next.unwrap_or_else(|| last_end.clone());
            let rest = Some(end..last_end).filter(|rest| rest.start < rest.end)?;
            return Some(Self { end: next, rest, limit, stride: stride.saturating_mul(4) });
        };
        let bytes: usize = page.iter().map(|found| found.key.len() + found.value.len()).sum();
        let guess = guess_end(&page[0].key, &last.key).filter(|guess| *guess < last_end);
        Some(Self {
            end: guess.unwrap_or_else(|| last_end.clone()),
            rest: [&last.key, &[0][..]].concat().into()..last_end,
            limit: (limit * PAGE_BYTES / bytes.max(1)).clamp(1, MOST_PAGE_KEYS.min(4 * limit)),
            stride: 1,
        })
    }
}

/// The group that has the partition at the first page has the other pages too, even if it then moves.
/// A read may take a member's turn to poll or probe, and a stream often stands still, so each runs apart.
pub(super) fn pages(
    router: &Router,
    partition: Partition,
    range: Range<Bytes>,
) -> BoxStream<'_, Result<Page>> {
    let first = Cursor::new(stored_key(partition, &range.start)..stored_key(partition, &range.end));
    let start = (Some(first), None::<(Arc<Lanes>, i64)>);
    let pages = stream::try_unfold(start, move |(cursor, source)| async move {
        let Some(cursor) = cursor else { return Ok(None) };
        let (mut answer, source) = match source {
            None => {
                let read = |lanes, _| apart(first_page(lanes, partition, cursor.read()));
                router.read(partition, Freshness::Linearizable, read).await?
            }
            Some((lanes, revision)) => {
                // A page of an earlier revision cannot change, so it needs no stamp.
                let read = vec![cursor.read().at_revision(revision)];
                let group = lanes.group.clone();
                let read = async move {
                    group.read_records(read, None, Freshness::Linearizable, SCAN_GRACE).await
                };
                let answer = apart(read).await?;
                (answer, (lanes, revision))
            }
        };
        let result = answer.results.swap_remove(0);
        let next = cursor.after(result.found());
        Ok(Some((entries(result)?, (next, Some(source)))))
    });
    pages.boxed()
}

/// The answer comes with its group and revision.
async fn first_page(
    lanes: Arc<Lanes>,
    partition: Partition,
    read: RequestOp,
) -> Result<(Assignment, (Answer, (Arc<Lanes>, i64)))> {
    let (assignments, answer) = read_with_assignments(
        &lanes.group,
        vec![read],
        &[partition].into(),
        Freshness::Linearizable,
        SCAN_GRACE,
    )
    .await?;
    let revision = answer.revision;
    Ok((assignments[&partition], (answer, (lanes, revision))))
}

/// A range of stored keys, with each page as of when it is read. Name the `partition` if only its commits
/// write to the range, so that other commits do not delay the reads.
pub(super) fn latest(
    group: &Group,
    partition: Option<Partition>,
    range: Range<Bytes>,
) -> BoxStream<'_, Result<Vec<KeyValue>>> {
    let pages = stream::try_unfold(Some(Cursor::new(range)), move |cursor| async move {
        let Some(cursor) = cursor else { return Ok(None) };
        let (read, fresh) = (vec![cursor.read()], Freshness::Linearizable);
        let mut answer = match partition {
            Some(_) => group.read_records(read, partition, fresh, SCAN_GRACE).await?,
            None => group.read(read, fresh, SCAN_GRACE).await?,
        };
        let malformed = || Error::DamagedStore { cause: "etcd returned a malformed page".into() };
        let page = answer.results.swap_remove(0).range.ok_or_else(malformed)?.kvs;
        let next = cursor.after(&page);
        Ok(Some((page, next)))
    });
    pages.boxed()
}

/// The start of the partition that is `count` after that of `key`, which its first three bytes name.
fn partitions_beyond(key: &[u8], count: u32) -> Option<Bytes> {
    let byte = |place| key.get(place).copied().unwrap_or(0);
    let number = u32::from_be_bytes([0, byte(0), byte(1), byte(2)]).checked_add(count)?;
    let [0, start @ ..] = number.to_be_bytes() else { return None };
    Some(start.to_vec().into())
}

/// A key beyond `last`, and about [`WIDTH_MARGIN`] times as far from it as `first` is. Most keys end
/// with a hash, so they are evenly spaced. A wrong guess costs one request.
fn guess_end(first: &[u8], last: &[u8]) -> Option<Bytes> {
    // Two of the bytes that they share leave room for a carry.
    let shared = first.iter().zip(last).take_while(|(a, b)| a == b).count().saturating_sub(2);
    let number = |key: &[u8]| {
        u64::from_be_bytes(std::array::from_fn(|place| key.get(shared + place).map_or(0, |it| *it)))
    };
    let width = (number(last) - number(first)).checked_add(1)?.checked_mul(WIDTH_MARGIN)?;
    Some([&last[..shared], &number(last).checked_add(width)?.to_be_bytes()].concat().into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn small_pages_cover_many_partitions_and_make_etcd_visit_each_key_only_a_few_times() {
        let records = |partition| {
            let key = move |it: u64| [&b"node/"[..], &(it << 55).to_be_bytes()].concat();
            (0..512).map(move |it| stored_key(Partition(partition), &key(it)))
        };
        let keys = Vec::from_iter((0..512).flat_map(records));
        let mut next = Some(Cursor::new(Bytes::from_static(&[0])..Bytes::from_static(&[255; 2])));
        let (mut read, mut visited) = (Vec::new(), 0);
        while let Some(cursor) = next.map(|it| it.with_at_most(128)) {
            let place = |bound: &Bytes| keys.partition_point(|key| key < bound);
            let range = &keys[place(&cursor.rest.start)..place(&cursor.end)];
            let page = &range[..range.len().min(cursor.limit)];
            visited += range.len();
            read.extend_from_slice(page);
            let found = |key: &Bytes| KeyValue { key: key.to_vec(), ..KeyValue::default() };
            next = cursor.after(&Vec::from_iter(page.iter().map(found)));
        }
        assert!(read == keys);
        assert!(visited <= 20 * keys.len(), "{}", visited / keys.len());
    }

    #[test]
    fn a_guess_is_a_few_pages_ahead() {
        let end = guess_end(b"node/\x10\xff", b"node/\x11\x01").unwrap();
        assert!(end.starts_with(b"node/\x11\x11"), "{end:?}");
    }

    #[test]
    fn a_guess_is_never_before_the_next_key() {
        let keys: [&[u8]; 6] = [b"", b"a", b"a\0", b"a\xff\xff\xff", &[b'b'; 20], &[0xff; 9]];
        for (place, first) in keys.iter().enumerate() {
            for last in &keys[place..] {
                let next = [last, &[0][..]].concat();
                assert!(guess_end(first, last).is_none_or(|end| end > next), "{first:?} {last:?}");
            }
        }
    }
}
