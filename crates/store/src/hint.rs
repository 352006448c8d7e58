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

use crate::hint_holders::Holders;
use crate::{Holder, RepositoryId, Result, Root, Store};

const WRITES_AT_ONCE: usize = 16;
const ATTEMPTS: usize = 4;
/// A client can choose chunks that are all sampled. So a file gets this many samples, and one more
/// for each [`BYTES_PER_SAMPLE`]. Both are several times what chance gives.
const FIRST_SAMPLES: u64 = 64;
const BYTES_PER_SAMPLE: u64 = 4 << 20;
/// What one sample takes, until its hint has been written.
const SAMPLE_MEMORY_BYTES: usize = 256;

/// A file of some repository.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FileId {
    /// The repository.
    pub repository: RepositoryId,
    /// The file's content.
    pub sha256: Sha256,
}

/// Where a sampled chunk was seen. `hint_holders.rs` decides which files it keeps.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hint {
    /// The latest files to hold it: newest first, and one to a repository.
    pub places: Vec<Holder>,
    /// The oldest file that has had to make room among those.
    pub oldest: Option<Holder>,
    /// The oldest public file that has had to.
    pub oldest_public: Option<Holder>,
}

impl Record for Hint {
    const TABLE: &'static str = tessera_metadata::table!("hint", ByKeyAfterSplit);
    const REPEATABLE: bool = true;
}

impl Hint {
    /// The key of a chunk's hint. A collision only makes a hint useless, so half a hash is plenty.
    pub fn key(metadata: &Metadata, chunk: &Hash) -> Key<Self> {
        let (whole, half) = (chunk.as_bytes(), &chunk.as_bytes()[..16]);
        let partition = metadata.partition_after_split(half);
        Key::new(partition.unwrap_or_else(|| metadata.partition_of(whole))).with(half)
    }

    fn leads_to(&self, repository: RepositoryId) -> bool {
        self.offerable().any(|(file, _)| file.repository == repository)
    }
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
    /// If it is known beforehand.
    file_bytes: Option<u64>,
    /// Each with the offset at which it first appears.
    chunks: BTreeMap<Hash, (u64, Source)>,
    /// Those of their hints that the file's upload has read or written on its way.
    pub(crate) seen: BTreeMap<Hash, SeenHint>,
    /// Whether any of its chunks, sampled or not, came from an earlier file of its repository.
    pub(crate) has_inherited: bool,
}

/// One hint that a file is added to.
pub(crate) struct Addition {
    key: Key<Hint>,
    offset: u64,
    /// The hint as it was just before.
    before: SeenHint,
}

impl Addition {
    /// The hint as it was just before, if there was one.
    pub(crate) fn earlier(&self) -> Option<&Hint> {
        self.before.as_ref().map(|before| &before.value)
    }
}

impl Samples {
    pub(crate) fn of_file(bytes: u64) -> Self {
        Self { file_bytes: Some(bytes), ..Self::default() }
    }

    pub(crate) fn consider(&mut self, chunk: &Hash, offset: u64, source: Source) {
        self.has_inherited |= source == Source::Inherited;
        let has_room = (self.chunks.len() as u64) < FIRST_SAMPLES + offset / BYTES_PER_SAMPLE;
        let is_sampled = chunk.is_sampled_in(offset, self.file_bytes.unwrap_or(u64::MAX));
        if has_room && source != Source::Inherited && is_sampled {
            self.chunks.entry(*chunk).or_insert((offset, source));
        } else if !self.chunks.contains_key(chunk) {
            self.seen.remove(chunk);
        }
    }

    pub(crate) fn memory_bytes(&self) -> usize {
        self.chunks.len() * SAMPLE_MEMORY_BYTES
    }
}

#[tessera_runtime::boxed]
impl Store {
    /// The hints for some chunks, in the order asked. A failure counts as having none.
    pub(crate) async fn hints(&self, chunks: &[Hash]) -> Vec<SeenHint> {
        let keys: Vec<_> = chunks.iter().map(|chunk| Hint::key(self.metadata(), chunk)).collect();
        let hints = self.metadata().glance().get_many(&keys).await;
        hints.unwrap_or_else(|_| vec![None; chunks.len()])
    }

    /// Adds a file to the hints of its samples, and returns what each held before.
    pub(crate) async fn write_hints(&self, file: FileId, samples: Samples) -> Vec<Addition> {
        let (Samples { chunks, mut seen, .. }, holders) = (samples, &Holders::new(self));
        // A new chunk probably has no hint, so its hint is written on that condition without a read.
        let is_unread = |(chunk, (_, source)): (&Hash, &(u64, Source))| {
            (*source != Source::New && !seen.contains_key(chunk)).then_some(*chunk)
        };
        let unread: Vec<_> = chunks.iter().filter_map(is_unread).collect();
        seen.extend(unread.iter().copied().zip(self.hints(&unread).await));

        let mut by_partition: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for (chunk, (offset, _)) in chunks {
            let (key, before) = (Hint::key(self.metadata(), &chunk), seen.remove(&chunk).flatten());
            let additions = by_partition.entry(key.partition()).or_default();
            additions.push(Addition { key, offset, before });
        }
        let batches = by_partition.values_mut().flat_map(|hints| hints.chunks_mut(MAX_OPERATIONS));
        let writes: Vec<_> = batches.map(|batch| self.add_to_hints(file, batch, holders)).collect();
        stream::iter(writes).buffer_unordered(WRITES_AT_ONCE).count().await;
        by_partition.into_values().flatten().collect()
    }

    /// Adds a file to hints of one partition, on condition that they are as they were seen. So of
    /// two uploads that write one hint, the second has seen the first.
    async fn add_to_hints(
        &self,
        file: FileId,
        hints: &mut [Addition],
        holders: &Holders<'_>,
    ) -> Result<()> {
        for _ in 0..ATTEMPTS {
            let mut transaction = Transaction::new(hints[0].key.partition());
            for Addition { key, offset, before: seen } in &*hints {
                let mut hint = seen.as_ref().map(|seen| seen.value.clone()).unwrap_or_default();
                if holders.add(&mut hint, (file, *offset)).await {
                    transaction.require(key, seen.as_ref().map(|seen| seen.version));
                    transaction.put(key, &hint);
                }
            }
            if transaction.is_empty() || self.commit(transaction).await?.is_some() {
                break;
            }
            let keys: Vec<_> = hints.iter().map(|hint| hint.key.clone()).collect();
            for (hint, now) in hints.iter_mut().zip(self.metadata().get_many(&keys).await?) {
                hint.before = now;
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
        let mut samples = Samples::of_file(root.size);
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

#[cfg(test)]
mod tests {
    use super::{FIRST_SAMPLES, Hash, Samples, Source};

    #[test]
    fn only_the_hints_of_a_files_samples_are_remembered() {
        let mut samples = Samples::default();
        let chunks = (0u32..).map(|number| Hash::of_chunk(&number.to_le_bytes()));
        for chunk in chunks.filter(|chunk| chunk.is_sampled_at(1)).take(100) {
            samples.seen.insert(chunk, None);
            samples.consider(&chunk, 1, Source::New);
        }
        assert_eq!(samples.seen.len() as u64, FIRST_SAMPLES);
    }
}
