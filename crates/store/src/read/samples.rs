//! Estimates how much of a read a node has in its cache, so that the read can be steered there.
//!
//! The node that steers picks a few chunks from the manifest. Each node that it asks looks only in
//! its own memory. Samples are chunks and not files, so they also find what a node has cached for
//! another version or another repository. A wrong estimate costs only time.

use std::ops::Range;

use tessera_chunking::Hash;

use crate::{Result, Root, Store};

const SAMPLES: u64 = 12;
/// Only so much of a long read is sampled, so that a page or two of its manifest are enough.
const SAMPLED_BYTES: u64 = 256 << 20;

#[tessera_runtime::boxed]
impl Store {
    /// Some chunks, as a pack and a number each, that are spread evenly over the start of `range`.
    pub async fn sample_chunks(&self, root: &Root, range: Range<u64>) -> Result<Vec<(Hash, u32)>> {
        let length = (range.end - range.start).min(SAMPLED_BYTES);
        let runs = self.first_runs(&root.manifest, range.start..range.start + length, 4096).await?;
        let offsets = (0..SAMPLES).map(|at| range.start + length * (2 * at + 1) / (2 * SAMPLES));
        let samples = offsets.filter_map(|offset| {
            let placed = runs.get(runs.partition_point(|placed| placed.end() <= offset))?;
            let (run, run_bytes) = (placed.run, u64::from(placed.run.bytes));
            // The exact chunk would need the pack's table, and a neighbour serves as well.
            let within = (offset - placed.start) % run_bytes * u64::from(run.count) / run_bytes;
            Some((run.pack, run.first + within as u32))
        });
        Ok(samples.collect())
    }

    /// Whether a chunk is in this node's memory. Asking does not make it more likely to stay.
    pub fn has_cached(&self, (pack, number): &(Hash, u32)) -> bool {
        let reading = &self.0.reading;
        let Some(pack) = reading.packs.peek(pack) else { return false };
        let entry = pack.table.entries().get(*number as usize);
        entry.is_some_and(|entry| reading.chunks.peek(&entry.hash).is_some())
    }
}
