//! Reads one table in every partition, with few calls where the table is small.
//!
//! A call costs far more than an empty range, so a thin table is read in wide windows of partitions.
//! etcd visits every key of a range whatever the limit, so a full table is read in narrow ones.

use std::pin::Pin;
use std::task::{Context, Poll};

use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt, TryStreamExt};
use tessera_runtime::phase::{Phase, timed};

use crate::engine::Page;
use crate::record::decode;
use crate::{Key, Metadata, Partition, Record, Result, Versioned};

/// The partitions of each group in the first window, and the least and the most in any.
const FIRST_WIDTH: usize = 16;
const LEAST_WIDTH: usize = 2;
const MOST_WIDTH: usize = 512;
const WIDENING: usize = 8;
/// A window is made so wide that it should hold about this many records for each group.
const WINDOW_RECORDS: usize = 2000;
/// A partition that has more is read to its end by itself.
const FIRST_PAGE_RECORDS: usize = 500;

/// Records with their keys, in order.
pub struct Records<R>(BoxStream<'static, Result<(Key<R>, Versioned<R>)>>);

impl<R> Stream for Records<R> {
    type Item = Result<(Key<R>, Versioned<R>)>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        self.0.poll_next_unpin(context)
    }
}

impl Metadata {
    /// Every record of a table, by partition and then by key. Like [`Self::scan_all`], it is no
    /// snapshot, but never misses a record that stands from its first poll to its last.
    pub fn scan_table<R: Record + Send + 'static>(&self) -> Records<R> {
        Records(self.scan_partitions([]).try_flatten().boxed())
    }

    /// The same for the keys that start with `part`, with one item for each partition.
    pub fn scan_partitions<R: Record + Send + 'static>(
        &self,
        part: impl AsRef<[u8]>,
    ) -> BoxStream<'static, Result<Records<R>>> {
        let prefix = Key::<R>::new(Partition(0)).with(part);
        let start = (self.clone(), prefix, self.partitions(), FIRST_WIDTH);
        let windows = stream::try_unfold(start, |(metadata, prefix, mut rest, width)| async move {
            let groups = metadata.groups();
            let window = Vec::from_iter(rest.by_ref().take(width * groups));
            if window.is_empty() {
                return Result::Ok(None);
            }
            metadata.calls.count("wide_scan", prefix.as_bytes());
            let read = metadata.engine().scan_each(&window, prefix.range(None), FIRST_PAGE_RECORDS);
            let pages = timed(Phase::Metadata, read).await?;
            let found: usize = pages.iter().map(Page::len).sum();
            let fitting = width * groups * WINDOW_RECORDS / found.max(1);
            let width = fitting.min(width * WIDENING).clamp(LEAST_WIDTH, MOST_WIDTH);
            let partitions = window.into_iter().zip(pages).map(|(partition, page)| {
                metadata.continued(Key::from_bytes(partition, prefix.as_bytes().to_vec()), page)
            });
            Ok(Some((stream::iter(Vec::from_iter(partitions)), (metadata, prefix, rest, width))))
        });
        windows.try_flatten().boxed()
    }

    /// The records of a first page, and then those that follow it.
    fn continued<R: Record + Send + 'static>(
        &self,
        prefix: Key<R>,
        page: Page,
    ) -> Result<Records<R>> {
        let records = page.into_iter().map(|(key, entry)| {
            let key = Key::from_bytes(prefix.partition(), key.to_vec());
            decode(&key, &entry).map(|record| (key, record))
        });
        let records: Vec<_> = records.collect::<Result<_>>()?;
        let last = records.get(FIRST_PAGE_RECORDS - 1).map(|(key, _)| key.clone());
        let rest = last.map(|last| self.scan_all_after(prefix, Some(last)));
        Ok(Records(stream::iter(records).map(Ok).chain(stream::iter(rest).flatten()).boxed()))
    }
}

#[cfg(test)]
mod tests {
    use serde::{Deserialize, Serialize};

    use super::*;

    #[derive(Serialize, Deserialize)]
    struct Note;

    impl Record for Note {
        const TABLE: &'static str = "note";
    }

    #[tokio::test]
    async fn a_table_is_read_whole_and_in_order_however_it_is_spread() {
        let (metadata, mut keys) = (Metadata::in_memory(1000), Vec::new());
        for (partition, count) in [(0, 1), (15, 500), (16, 1201), (17, 2400), (500, 499), (999, 2)]
        {
            let key = |number: u16| Key::new(Partition(partition)).with(number.to_be_bytes());
            keys.extend((0..count).map(key));
        }
        for key in &keys {
            metadata.put(key, &Note).await.unwrap();
        }
        let found = metadata.scan_table::<Note>().map_ok(|(key, _)| key);
        assert_eq!(found.try_collect::<Vec<_>>().await.unwrap(), keys);
        assert_eq!(metadata.scan_partitions::<Note>([9]).count().await, 1000);
    }
}
