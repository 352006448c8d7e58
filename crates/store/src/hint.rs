//! Hints: from a sampled chunk to files that hold it, and so probably hold its neighbours.
//!
//! A hint may be stale or lost. That costs space, never a promise: whatever one leads to is pinned
//! and checked like anything else.

use std::collections::BTreeMap;

use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use tessera_chunking::{Hash, Sha256};
use tessera_metadata::{Key, MAX_OPERATIONS, Metadata, Record, Transaction};

use crate::{RepositoryId, Result, Root, Store};

/// Xet clients ask about one chunk in this many, and about each file's first.
pub(crate) const XET_SAMPLING: u64 = 1024;
const DENSEST_SAMPLING: u64 = 16;
/// More than one, because the newest may be purged, or private to someone else.
pub(crate) const PLACES_PER_HINT: usize = 4;
const WRITES_AT_ONCE: usize = 16;

/// A file of some repository.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FileId {
    /// The repository.
    pub repository: RepositoryId,
    /// The file's content.
    pub sha256: Sha256,
}

/// Where a sampled chunk was seen.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Hint {
    /// Files and the chunk's offset in each: newest first, and one to a repository.
    pub places: Vec<(FileId, u64)>,
}

impl Record for Hint {
    const TABLE: &'static str = "hint";
    const REPEATABLE: bool = true;
}

impl Hint {
    /// The key of a chunk's hint. A collision only makes a hint useless, so half a hash is plenty.
    pub fn key(metadata: &Metadata, chunk: &Hash) -> Key<Self> {
        Key::new(metadata.partition_of(chunk.as_bytes())).with(&chunk.as_bytes()[..16])
    }
}

/// Whether a chunk at this offset of a file gets a hint.
///
/// Sampling is dense at the start of a file and thins out to Xet's rate, so a small file is found
/// too, and a large one is found before much of it has been stored again. Each rate samples all
/// that the thinner ones do.
pub(crate) fn is_sampled(chunk: &Hash, offset: u64) -> bool {
    let one_in = (1 << (offset >> 17).max(1).ilog2()).clamp(DENSEST_SAMPLING, XET_SAMPLING);
    offset == 0 || chunk.last_word().is_multiple_of(one_in)
}

/// The sampled chunks of one file, each with the offset at which it first appears.
#[derive(Default)]
pub(crate) struct Samples(BTreeMap<Hash, u64>);

impl Samples {
    pub(crate) fn consider(&mut self, chunk: &Hash, offset: u64) {
        if is_sampled(chunk, offset) {
            self.0.entry(*chunk).or_insert(offset);
        }
    }
}

impl Store {
    /// The hints for some chunks, in the order asked. A failure counts as having none.
    pub(crate) async fn hints(&self, chunks: &[Hash]) -> Vec<Hint> {
        let keys: Vec<_> = chunks.iter().map(|chunk| Hint::key(self.metadata(), chunk)).collect();
        match self.metadata().glance().get_many(&keys).await {
            Ok(hints) => hints
                .into_iter()
                .map(|hint| hint.map(|hint| hint.value).unwrap_or_default())
                .collect(),
            Err(_) => vec![Hint::default(); chunks.len()],
        }
    }

    pub(crate) async fn write_hints(&self, file: FileId, samples: Samples) {
        let (chunks, offsets): (Vec<_>, Vec<_>) = samples.0.into_iter().unzip();
        let mut by_partition: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for ((chunk, offset), mut hint) in chunks.iter().zip(offsets).zip(self.hints(&chunks).await)
        {
            // An import has claimed most of its new chunks already.
            if hint.places == [(file, offset)] {
                continue;
            }
            hint.places.retain(|(other, _)| other.repository != file.repository);
            hint.places.insert(0, (file, offset));
            hint.places.truncate(PLACES_PER_HINT);
            let key = Hint::key(self.metadata(), chunk);
            by_partition.entry(key.partition()).or_default().push((key, hint));
        }
        let mut writes = Vec::new();
        for batch in by_partition.values().flat_map(|hints| hints.chunks(MAX_OPERATIONS)) {
            let mut transaction = Transaction::new(batch[0].0.partition());
            for (key, hint) in batch {
                transaction.put(key, hint);
            }
            writes.push(self.commit(transaction));
        }
        stream::iter(writes).buffer_unordered(WRITES_AT_ONCE).count().await;
    }

    /// Writes a file's hints anew, from its manifest and its packs' tables.
    pub async fn rebuild_hints(&self, file: FileId, root: &Root) -> Result<()> {
        const STRETCH_BYTES: u64 = 1 << 30;
        let mut samples = Samples::default();
        let mut offset = 0;
        while offset < root.size && !root.manifest.is_embedded() {
            let (_, chunks) =
                self.list_chunks(root, offset..root.size.min(offset + STRETCH_BYTES)).await?;
            for (chunk, plain_bytes) in chunks {
                samples.consider(&chunk, offset);
                offset += u64::from(plain_bytes);
            }
        }
        self.write_hints(file, samples).await;
        Ok(())
    }
}
