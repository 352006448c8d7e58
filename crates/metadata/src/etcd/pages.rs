//! Reads a long range as of one instant, in requests that are each small.
//!
//! etcd builds a whole answer in memory, and a read through the log holds up every call behind it.
//! So the first page is read as any scan is, and the others at the revision at which it was read.
//! The guard has etcd keep five minutes of revisions. A range that takes longer than that fails.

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

struct Cursor {
    range: Range<Bytes>,
    limit: usize,
    /// Zero until the first page has been read, which to etcd means the latest.
    revision: i64,
}

pub(super) fn pages(
    group: &Group,
    partition: Partition,
    range: Range<Bytes>,
) -> BoxStream<'_, Result<Page>> {
    let first = Cursor { range, limit: FIRST_PAGE_KEYS, revision: 0 };
    let pages = stream::try_unfold(Some(first), move |cursor| async move {
        let Some(Cursor { range, limit, revision }) = cursor else { return Ok(None) };
        let (start, end) = (stored_key(partition, &range.start), stored_key(partition, &range.end));
        let read = RequestOp::range(start, end, limit as i64).at_revision(revision);
        let mut answer = group.read(vec![read], Freshness::Linearizable, SCAN_GRACE).await?;
        let page = entries(answer.results.pop().expect("each read has a result"))?;
        let bytes: usize = page.iter().map(|(key, entry)| key.len() + entry.value.len()).sum();
        let next = page.get(limit - 1).map(|(last, _)| Cursor {
            range: [last, &[0][..]].concat().into()..range.end,
            limit: (limit * PAGE_BYTES / bytes.max(1)).clamp(1, MOST_PAGE_KEYS.min(4 * limit)),
            revision: if revision == 0 { answer.revision } else { revision },
        });
        Ok(Some((page, next)))
    });
    pages.boxed()
}
