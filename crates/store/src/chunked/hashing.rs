//! Takes the SHA-256 of a stated file from its stored chunks, and reads the reused ones back on the way.

use futures::TryStreamExt;
use tessera_chunking::{Hash, Sha256Hasher};
use tessera_runtime::background;

use super::accept::Shard;
use crate::{RepositoryId, Result, Root, Store};

/// With 30 ms to the bucket, these bring a file about as fast as one core hashes it.
const MOST_STEPS_AT_ONCE: u64 = 24;
/// A short stretch comes between new packs, which set its upload's pace and need the memory.
const FEWEST_STEPS_AT_ONCE: u64 = 8;
const BYTES_PER_STEP_AT_ONCE: u64 = 16 << 20;
/// Hashing gives its memory to a waiting file only after so many steps, since it must then restart its read.
const LEAST_STEPS: u32 = 8;

/// How far the SHA-256 of a file has got, by its repository and file hash. Hashing stops when its
/// client hangs up, as some do after two minutes, so their next attempt must not start from nothing.
/// A finished one is kept too, since the rest of its shard may take longer.
pub(crate) type PartialDigests =
    quick_cache::sync::Cache<(RepositoryId, Hash), (u64, Sha256Hasher)>;

#[tessera_runtime::boxed]
impl Store {
    /// Gives `hasher` a file's bytes from `offset` to `end`, and shows `note` how far it has got.
    /// So many `parts` of the file are being hashed side by side.
    pub(super) async fn hash_from(
        &self,
        Shard { upload, inspection, .. }: &Shard<'_>,
        (root, end): (&Root, u64),
        ((mut offset, mut hasher), repeats, parts): ((u64, Sha256Hasher), u64, usize),
        note: impl Fn((u64, Sha256Hasher)),
    ) -> Result<Sha256Hasher> {
        let payer = self.payer(upload.repository);
        let most =
            (root.size / BYTES_PER_STEP_AT_ONCE).clamp(FEWEST_STEPS_AT_ONCE, MOST_STEPS_AT_ONCE);
        while offset < end {
            let steps = self.0.verifying.steps(payer, end - offset, most as usize / parts);
            let (memory, at_once) = steps.await;
            let mut steps = inspection.read((root, offset..end), at_once);
            let (mut next, mut taken) = (steps.try_next().await, 0);
            while let Some(chunks) = next? {
                // The turn ends with the hashing, so a slow object store keeps nobody else waiting.
                let turn = self.0.verifying.take(payer, repeats).await;
                let bytes = chunks.iter().map(|chunk| chunk.len() as u64).sum();
                self.0.metrics.read_bytes.inc_by(bytes);
                offset += bytes;
                let hashing = background(move || {
                    let _turn = turn;
                    chunks.iter().for_each(|chunk| hasher.update(chunk));
                    hasher
                });
                (hasher, next) = futures::join!(hashing, steps.try_next());
                note((offset, hasher.clone()));
                taken += 1;
                if taken >= LEAST_STEPS && memory.is_wanted_back() {
                    break;
                }
            }
        }
        Ok(hasher)
    }
}
