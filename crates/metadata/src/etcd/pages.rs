//! Reads a long range as of one instant, in requests that are each small.
//!
//! etcd builds a whole answer in memory, and a read through the log holds up every call behind it.
//! So the first page is read as any scan is, and the others at the revision at which it was read.
//! The guard has etcd keep five minutes of revisions. A range that takes longer than that fails.
//!
//! etcd also visits every key in a request's range, whatever its limit, and holds writers up meanwhile.
//! So a request's range ends a few pages ahead, or a long partition would cost the square of its length.

use std::ops::Range;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::{self, BoxStream};

use super::batches::{SCAN_GRACE, entries, stored_key};
use super::group::{Freshness, Group};
use super::wire::RequestOp;
use crate::engine::Page;
use crate::{Partition, Result};

/// etcd limits a page by its keys, so each limit is chosen from the sizes in the page before.
const PAGE_BYTES: usize = 2 << 20;
const FIRST_PAGE_KEYS: usize = 64;
const MOST_PAGE_KEYS: usize = 2048;

/// A request's range is about this many times as wide as the page before it.
const WIDTH_MARGIN: u64 = 8;

struct Cursor {
    start: Bytes,
    /// Where the next request's range ends, which may be before the end of the whole range.
    end: Bytes,
    limit: usize,
    /// Zero until the first page has been read, which to etcd means the latest.
    revision: i64,
}

pub(super) fn pages(
    group: &Group,
    partition: Partition,
    range: Range<Bytes>,
) -> BoxStream<'_, Result<Page>> {
    let Range { start, end: last_end } = range;
    let first = Cursor { start, end: last_end.clone(), limit: FIRST_PAGE_KEYS, revision: 0 };
    let pages = stream::try_unfold(Some(first), move |cursor| {
        let last_end = last_end.clone();
        async move {
            let Some(Cursor { start, end, limit, revision }) = cursor else { return Ok(None) };
            let (from, to) = (stored_key(partition, &start), stored_key(partition, &end));
            let read = RequestOp::range(from, to, limit as i64).at_revision(revision);
            let mut answer = group.read(vec![read], Freshness::Linearizable, SCAN_GRACE).await?;
            let page = entries(answer.results.pop().expect("each read has a result"))?;
            let revision = if revision == 0 { answer.revision } else { revision };
            let bytes: usize = page.iter().map(|(key, entry)| key.len() + entry.value.len()).sum();
            let next = match page.get(limit - 1) {
                Some((last, _)) => Some(Cursor {
                    start: [last, &[0][..]].concat().into(),
                    end: guess_end(&page[0].0, last)
                        .map_or(last_end.clone(), |it| it.min(last_end)),
                    limit: (limit * PAGE_BYTES / bytes.max(1))
                        .clamp(1, MOST_PAGE_KEYS.min(4 * limit)),
                    revision,
                }),
                None => (end < last_end).then_some(Cursor {
                    start: end,
                    end: last_end,
                    limit,
                    revision,
                }),
            };
            Ok(Some((page, next)))
        }
    });
    pages.boxed()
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
    use super::guess_end;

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
