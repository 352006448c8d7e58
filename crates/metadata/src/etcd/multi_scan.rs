//! Scans one range in many partitions, with one request to each group.

use std::ops::Range;

use bytes::Bytes;
use futures::future;

use super::EtcdEngine;
use super::batches::{MAX_TXN_OPERATIONS, SCAN_GRACE, entries, stored_key};
use super::wire::RequestOp;
use crate::engine::Page;
use crate::{Partition, Result};

const RANGES_PER_REQUEST: usize = MAX_TXN_OPERATIONS / 2;

pub(super) async fn scan_each(
    engine: &EtcdEngine,
    partitions: &[Partition],
    range: Range<Bytes>,
    limit: usize,
) -> Result<Vec<Page>> {
    let mut places_by_group = vec![Vec::new(); engine.groups.len()];
    for (place, partition) in partitions.iter().enumerate() {
        places_by_group[usize::from(partition.0) % engine.groups.len()].push(place);
    }
    let read = |&place: &usize| {
        let [start, end] = [&range.start, &range.end].map(|key| stored_key(partitions[place], key));
        RequestOp::range(start, end, limit.min(i32::MAX as usize) as i64)
    };
    let mut requests = Vec::new();
    for (lanes, places) in engine.groups.iter().zip(&places_by_group) {
        for places in places.chunks(RANGES_PER_REQUEST) {
            let reads = places.iter().map(read).collect();
            requests.push(lanes.group.read(reads, engine.freshness, SCAN_GRACE));
        }
    }
    let results = future::try_join_all(requests).await?.into_iter().flat_map(|it| it.results);
    let mut pages = vec![Page::new(); partitions.len()];
    for (&place, result) in places_by_group.iter().flatten().zip(results) {
        pages[place] = entries(result)?;
    }
    Ok(pages)
}
