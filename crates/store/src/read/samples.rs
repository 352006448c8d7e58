//! Estimates how much of a read a node has in its cache or on its disks, so that the read can be steered there.
//!
//! The node that steers picks a few chunks from the manifest. Each node that it asks looks only in
//! its own memory. Samples are chunks and not files, so they also find what a node has cached for
//! another version or another repository. A wrong estimate costs only time.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use futures::future::join_all;
use tessera_chunking::Hash;
use tessera_objects::ObjectKey;
use tokio::time::timeout;

use crate::{Error, Result, Root, Store};

const SAMPLES: u64 = 12;
/// Only so much of a long read is sampled, so that a page or two of its manifest are enough.
const SAMPLED_BYTES: u64 = 256 << 20;
/// A download is steered without the holders of a pack whose records take longer to read.
const HOLDERS_WITHIN: Duration = Duration::from_millis(12);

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

    /// The same chunks, each with the machines that probably have it on their disks. A longer read than
    /// is sampled lies on too many machines for any of them to be named.
    pub async fn sample_with_holders(
        &self,
        root: &Root,
        range: Range<u64>,
    ) -> Result<Vec<((Hash, u32), Vec<String>)>> {
        let (samples, objects) = (self.sample_chunks(root, range.clone()).await?, self.objects());
        let may_be_held = range.end - range.start <= SAMPLED_BYTES
            && objects.cells().any(|cell| objects.has_volumes(cell));
        let packs = BTreeSet::from_iter(samples.iter().map(|it| it.0).filter(|_| may_be_held));
        let look_ups = packs.into_iter().map(|pack| {
            timeout(HOLDERS_WITHIN, async move {
                Some((pack, objects.holders_of(&self.likely_object(root, pack).await?).await))
            })
        });
        let found = join_all(Vec::from_iter(look_ups)).await;
        let holders = BTreeMap::from_iter(found.into_iter().flatten().flatten());
        let machines = |pack| holders.get(&pack).map(|it| it.machines.clone()).unwrap_or_default();
        Ok(samples.into_iter().map(|sample| (sample, machines(sample.0))).collect())
    }

    /// The object that held one of a file's packs at some time.
    async fn likely_object(&self, root: &Root, pack: Hash) -> Option<ObjectKey> {
        let reading = &self.0.reading;
        if let Some(open) = reading.packs.peek(&pack) {
            return Some(open.object.clone());
        }
        if let Some(located) = root.locations.packs().find(|it| it.pack == pack) {
            return Some(located.object);
        }
        let load = || {
            let store = self.clone();
            async move { store.glance_at(&pack).await.map(|it| it.object).ok_or(Error::Gone { pack }) }
        };
        reading.likely_objects.get_or_load(&pack, load).await.ok()
    }

    /// Whether a chunk is in this node's memory. Asking does not make it more likely to stay.
    pub fn has_cached(&self, (pack, number): &(Hash, u32)) -> bool {
        let reading = &self.0.reading;
        let Some(pack) = reading.packs.peek(pack) else { return false };
        let entry = pack.table.entries().get(*number as usize);
        entry.is_some_and(|entry| reading.chunks.peek(&entry.hash).is_some())
    }
}
