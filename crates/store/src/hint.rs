//! Hints: from a sampled chunk to files that hold it, and so probably hold its neighbours.
//!
//! A hint may be stale or lost. That costs space, never a promise: whatever one leads to is pinned
//! and checked like anything else.
//!
//! Most of a checkpoint's chunks come from earlier files of its repository, which have given them
//! hints already. So a file writes hints only for its other chunks, and whoever follows a hint also
//! looks at the newest files of the repository that it leads to.

use std::collections::BTreeMap;

use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use tessera_chunking::{Hash, Sha256};
use tessera_metadata::{Key, MAX_OPERATIONS, Metadata, Record, Transaction, Versioned};

use crate::{RepositoryId, Result, Root, Store};

/// Xet clients ask about one chunk in this many, and about each file's first.
pub(crate) const XET_SAMPLING: u64 = 1024;
const DENSEST_SAMPLING: u64 = 16;
/// More than one, because the newest may be purged, or private to someone else.
pub(crate) const PLACES_PER_HINT: usize = 4;
const WRITES_AT_ONCE: usize = 16;
const ATTEMPTS: usize = 4;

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

    fn leads_to(&self, repository: RepositoryId) -> bool {
        self.places.iter().any(|(file, _)| file.repository == repository)
    }

    /// Notes that a file has the chunk at this offset. Returns whether that changed anything.
    pub(crate) fn add(&mut self, place @ (file, _): (FileId, u64)) -> bool {
        if self.places.contains(&place) {
            return false;
        }
        self.places.retain(|(other, _)| other.repository != file.repository);
        self.places.insert(0, place);
        self.places.truncate(PLACES_PER_HINT);
        true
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

/// Where a file got one of its chunks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Source {
    /// Its own upload stored the chunk.
    New,
    /// An earlier file of its repository has it.
    Inherited,
    /// It was stored already, for all that is known only by another repository.
    Foreign,
}

/// A hint as it was read, or `None` if there was none.
pub(crate) type SeenHint = Option<Versioned<Hint>>;

/// The sampled chunks of one file that need hints.
#[derive(Default)]
pub(crate) struct Samples {
    /// Each with the offset at which it first appears.
    chunks: BTreeMap<Hash, (u64, Source)>,
    /// The hints that the file's upload has read or written on its way.
    pub(crate) seen: BTreeMap<Hash, SeenHint>,
}

impl Samples {
    pub(crate) fn consider(&mut self, chunk: &Hash, offset: u64, source: Source) {
        if source != Source::Inherited && is_sampled(chunk, offset) {
            self.chunks.entry(*chunk).or_insert((offset, source));
        }
    }
}

impl Store {
    /// The hints for some chunks, in the order asked. A failure counts as having none.
    pub(crate) async fn hints(&self, chunks: &[Hash]) -> Vec<SeenHint> {
        let keys: Vec<_> = chunks.iter().map(|chunk| Hint::key(self.metadata(), chunk)).collect();
        let hints = self.metadata().glance().get_many(&keys).await;
        hints.unwrap_or_else(|_| vec![None; chunks.len()])
    }

    pub(crate) async fn write_hints(&self, file: FileId, Samples { chunks, mut seen }: Samples) {
        // A new chunk probably has no hint, so its hint is written on that condition without a read.
        let is_unread = |(chunk, (_, source)): (&Hash, &(u64, Source))| {
            (*source != Source::New && !seen.contains_key(chunk)).then_some(*chunk)
        };
        let unread: Vec<_> = chunks.iter().filter_map(is_unread).collect();
        seen.extend(unread.iter().copied().zip(self.hints(&unread).await));

        let mut by_partition: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for (chunk, (offset, _)) in chunks {
            let (key, hint) = (Hint::key(self.metadata(), &chunk), seen.remove(&chunk).flatten());
            by_partition.entry(key.partition()).or_default().push((key, offset, hint));
        }
        let batches = by_partition.values_mut().flat_map(|hints| hints.chunks_mut(MAX_OPERATIONS));
        let writes: Vec<_> = batches.map(|batch| self.add_to_hints(file, batch)).collect();
        stream::iter(writes).buffer_unordered(WRITES_AT_ONCE).count().await;
    }

    /// Adds a file to hints of one partition, on condition that they are as they were seen. So of
    /// two uploads that write one hint, the second has seen the first.
    async fn add_to_hints(
        &self,
        file: FileId,
        hints: &mut [(Key<Hint>, u64, SeenHint)],
    ) -> Result<()> {
        for _ in 0..ATTEMPTS {
            let mut transaction = Transaction::new(hints[0].0.partition());
            for (key, offset, seen) in &*hints {
                let mut hint = seen.as_ref().map(|seen| seen.value.clone()).unwrap_or_default();
                if hint.add((file, *offset)) {
                    transaction.require(key, seen.as_ref().map(|seen| seen.version));
                    transaction.put(key, &hint);
                }
            }
            if transaction.is_empty() || self.commit(transaction).await?.is_some() {
                break;
            }
            let keys: Vec<_> = hints.iter().map(|(key, ..)| key.clone()).collect();
            for (hint, now) in hints.iter_mut().zip(self.metadata().get_many(&keys).await?) {
                hint.2 = now;
            }
        }
        Ok(())
    }

    /// Writes a file's hints anew, from its manifest and its packs' tables.
    pub async fn rebuild_hints(&self, file: FileId, root: &Root) -> Result<()> {
        self.write_hints(file, self.samples_of(root).await?).await;
        Ok(())
    }

    /// Gives a file those hints that no longer lead to its repository, because the earlier file
    /// from which it inherited their chunks has been purged.
    pub async fn take_over_hints(&self, file: FileId, root: &Root) -> Result<()> {
        let mut samples = self.samples_of(root).await?;
        let chunks: Vec<_> = samples.chunks.keys().copied().collect();
        for (chunk, hint) in chunks.iter().zip(self.hints(&chunks).await) {
            if hint.as_ref().is_some_and(|hint| hint.value.leads_to(file.repository)) {
                samples.chunks.remove(chunk);
            }
            samples.seen.insert(*chunk, hint);
        }
        self.write_hints(file, samples).await;
        Ok(())
    }

    async fn samples_of(&self, root: &Root) -> Result<Samples> {
        const STRETCH_BYTES: u64 = 1 << 30;
        let mut samples = Samples::default();
        let mut offset = 0;
        while offset < root.size && !root.manifest.is_embedded() {
            let (_, chunks) =
                self.list_chunks(root, offset..root.size.min(offset + STRETCH_BYTES)).await?;
            for (chunk, plain_bytes) in chunks {
                samples.consider(&chunk, offset, Source::Foreign);
                offset += u64::from(plain_bytes);
            }
        }
        Ok(samples)
    }
}
