//! Which bytes a series of files share, sampled finely enough to draw.

use std::collections::BTreeMap;

use tessera_chunking::Hash;
use tessera_formats::ChunkSet;

use crate::{Result, Root, Store};

#[tessera_runtime::boxed]
impl Store {
    /// For each file, and each of `samples` evenly spaced places in it, the position in `files` of
    /// the first file that has the chunk there.
    ///
    /// Only manifests are read, so a place within a run is found by taking its chunks to be equal.
    pub async fn lineage(&self, files: &[Root], samples: u64) -> Result<Vec<Vec<usize>>> {
        let mut earlier: Vec<BTreeMap<Hash, ChunkSet>> = Vec::new();
        let mut lineage = Vec::new();
        for root in files {
            let mut origins = Vec::new();
            for sample in 0..samples {
                let offset = (2 * sample + 1) * root.size / (2 * samples);
                let runs = self.runs(&root.manifest, offset..offset + 1).await?;
                let origin = runs.first().and_then(|placed| {
                    let (run, pass_bytes) = (placed.run, u64::from(placed.run.bytes));
                    let passed = (offset - placed.start) % pass_bytes * u64::from(run.count);
                    let chunk = run.first + (passed / pass_bytes) as u32;
                    let has_it = |set: &ChunkSet| set.contains(chunk);
                    earlier.iter().position(|packs| packs.get(&run.pack).is_some_and(has_it))
                });
                origins.push(origin.unwrap_or(earlier.len()));
            }
            lineage.push(origins);
            earlier.push(self.listed_chunks(&root.manifest).await?);
        }
        Ok(lineage)
    }
}
