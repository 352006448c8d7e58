//! Excerpts: the invented packs that dedup answers list.
//!
//! Real packs are shared between tenants, so their names and boundaries would tell a client that
//! someone else had stored the same bytes. An excerpt is consecutive chunks of one file, and its
//! name says only which file that is and where in it they start. Nothing is stored for it.
//!
//! Invariant (knowing a hash grants nothing): anyone can make up such a name. An upload may use it
//! only if the file was offered to that same upload, or if its sender may read the file now. So an
//! offer that a client remembers is worth nothing once the file has been purged.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tessera_chunking::Hash;
use tessera_formats::{MAX_PACK_CHUNKS, Run};

use super::{Grantee, StatedFile, StoredPin, Upload};
use crate::read::OpenPack;
use crate::unresponsive_cells::Waiting;
use crate::{Blocked, Error, FileId, Manifest, RepositoryId, Result, Root, Store};

/// Few real packs have a name that decodes to this. Those that do are told apart by their grants.
const TAG: [u8; 2] = *b"x1";
const LOOKUPS_AT_ONCE: usize = 16;
/// How much of a file is looked up in its manifest at a time.
const WALK_BYTES: u64 = 16 << 20;

/// A file, named briefly enough to fit in the name of a pack.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Source {
    pub(super) repository: RepositoryId,
    sha256_prefix: [u8; 8],
}

impl From<FileId> for Source {
    fn from(FileId { repository, sha256 }: FileId) -> Self {
        Self { repository, sha256_prefix: *sha256.0.first_chunk().expect("a hash is longer") }
    }
}

/// The files of one dedup answer. It lies in that answer's pin, and so ends with the upload.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Offer {
    pub(super) grantee: Grantee,
    pub(super) files: BTreeMap<Source, Manifest>,
}

/// The chunks of a file from one byte offset on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Excerpt {
    pub(super) source: Source,
    pub(super) offset: u64,
}

impl Excerpt {
    /// Clients index packs by the first bytes of their names, so the fields are scrambled.
    pub(super) fn name(&self) -> Hash {
        let Source { repository, sha256_prefix } = &self.source;
        let fields =
            [repository.as_bytes(), &sha256_prefix[..], &self.offset.to_le_bytes()[..6], &TAG];
        Hash(scramble(fields.concat().try_into().expect("the fields fill a hash")))
    }

    pub(super) fn parse(name: &Hash) -> Option<Self> {
        let fields = scramble(name.0);
        let (repository, rest) = fields.strip_suffix(&TAG)?.split_first_chunk()?;
        let (&sha256_prefix, offset) = rest.split_first_chunk()?;
        let source = Source { repository: RepositoryId::from_bytes(*repository), sha256_prefix };
        let offset = offset.iter().rev().fold(0, |high, &byte| high << 8 | u64::from(byte));
        Some(Self { source, offset })
    }
}

/// Three Feistel rounds, which are their own inverse. They mix the bytes and conceal nothing.
fn scramble(mut bytes: [u8; 32]) -> [u8; 32] {
    for (from, to) in [(16, 0), (0, 16), (16, 0)] {
        let mask = Hash::of_chunk(&bytes[from..from + 16]);
        bytes[to..to + 16].iter_mut().zip(mask.0).for_each(|(byte, mask)| *byte ^= mask);
    }
    bytes
}

/// The files that one shard may take excerpts of.
pub(super) struct Sources(BTreeMap<Source, Manifest>);

impl Sources {
    /// The manifest and offset that a name stands for. Any other name needs a grant.
    pub(super) fn find(&self, name: &Hash) -> Option<(&Manifest, u64)> {
        let Excerpt { source, offset } = Excerpt::parse(name)?;
        Some((self.0.get(&source)?, offset))
    }
}

/// Consecutive chunks of a real pack.
pub(super) type Part = (Hash, Range<u32>);

/// The parts that hold `chunks`, if the chunks of all `parts` are numbered from zero.
fn select(parts: &[Part], chunks: &Range<u32>) -> Vec<Part> {
    let (mut selected, mut start) = (Vec::new(), 0);
    for (pack, numbers) in parts {
        let end = start + numbers.len() as u32;
        let (from, to) = (chunks.start.max(start), chunks.end.min(end));
        if from < to {
            selected.push((*pack, numbers.start + (from - start)..numbers.start + (to - start)));
        }
        start = end;
    }
    selected
}

#[tessera_runtime::boxed]
impl Store {
    /// The root that a short name stands for: the first of the repository's that fits it.
    pub(super) async fn source_root(&self, source: Source) -> Result<Option<(FileId, Root)>> {
        let prefix = source.repository.key::<Root>().with(source.sha256_prefix);
        let found = self.patiently(|| self.metadata().scan(&prefix, None, 1)).await?.pop();
        Ok(found.map(|(key, root)| {
            let (repository, sha256) = Root::identify(&key);
            (FileId { repository, sha256 }, root.value)
        }))
    }

    /// Finds the files whose excerpts `files` name, and leaves out those that they may not use.
    pub(super) async fn sources<F: Future<Output = bool>>(
        &self,
        (upload, pins): (&Upload, &[StoredPin]),
        files: &[StatedFile],
        may_read: impl Fn(RepositoryId) -> F,
    ) -> Result<Sources> {
        let terms = files.iter().flat_map(|file| &file.terms);
        let mut wanted: BTreeSet<_> =
            terms.filter_map(|term| Some(Excerpt::parse(&term.pack)?.source)).collect();
        let partitions = self.metadata().partitions().len();
        wanted.retain(|source| usize::from(source.repository.partition().0) < partitions);
        let mut found = BTreeMap::new();
        let offers = pins.iter().filter_map(|(_, pin)| pin.value.offer.as_ref());
        for offer in offers.filter(|offer| offer.grantee == upload.grantee) {
            let files = offer.files.iter().filter(|(source, _)| wanted.remove(source));
            found.extend(files.map(|(source, manifest)| (*source, manifest.clone())));
        }
        // The rest were offered to earlier uploads, which the client remembers.
        for batch in Vec::from_iter(wanted).chunks(LOOKUPS_AT_ONCE) {
            let lookups = batch.iter().map(async |&source| {
                let Source { repository, .. } = source;
                if repository != upload.repository && !may_read(repository).await {
                    return Ok::<_, Error>(None);
                }
                let Some((file, root)) = self.source_root(source).await? else { return Ok(None) };
                let block = Blocked::key(repository.partition(), &file.sha256);
                let is_blocked = self.patiently(|| self.metadata().get(&block)).await?.is_some();
                Ok((!is_blocked).then_some((source, root.manifest)))
            });
            let roots = futures::future::try_join_all(lookups).await?;
            // The shard is about to be refused, and made-up names must not cost a lookup each.
            let is_hopeless = roots.iter().all(Option::is_none);
            found.extend(roots.into_iter().flatten());
            if is_hopeless {
                break;
            }
        }
        Ok(Sources(found))
    }

    /// Where the chunks of each term really lie. A term that runs past its file's end comes out short.
    pub(super) async fn parts_of(
        &self,
        terms: &[super::Term],
        sources: &Sources,
    ) -> Result<Vec<Vec<Part>>> {
        let mut ends = BTreeMap::<Hash, u32>::new();
        for term in terms {
            let end = ends.entry(term.pack).or_default();
            *end = term.chunks.end.max(*end);
        }
        let walks: Vec<_> = ends
            .into_iter()
            .map(async |(name, end)| {
                let parts = match sources.find(&name) {
                    Some((manifest, offset)) => self.walk(manifest, offset, end).await?,
                    None => vec![(name, 0..MAX_PACK_CHUNKS)],
                };
                Ok::<_, Error>((name, parts))
            })
            .collect();
        let parts: BTreeMap<_, _> =
            stream::iter(walks).buffered(LOOKUPS_AT_ONCE).try_collect().await?;
        Ok(terms.iter().map(|term| select(&parts[&term.pack], &term.chunks)).collect())
    }

    /// The table of a pack whose chunks a shard names.
    pub(super) async fn open_named(&self, pack: Hash) -> Result<Arc<OpenPack>> {
        self.unless_silent(Some(&pack), Waiting::ForWritableCells, self.open_pack(&pack)).await
    }

    /// Where at least `count` chunks of a file lie, starting with the one that holds `offset`.
    async fn walk(&self, manifest: &Manifest, mut offset: u64, count: u32) -> Result<Vec<Part>> {
        let (mut parts, mut found) = (Vec::new(), 0);
        loop {
            let runs =
                self.first_runs(manifest, offset..offset + WALK_BYTES, (count - found) as usize);
            let runs =
                self.unless_silent(manifest.pages(), Waiting::ForWritableCells, runs).await?;
            if runs.is_empty() {
                return Ok(parts);
            }
            for placed in runs {
                let Run { pack, bytes, .. } = placed.run;
                while offset < placed.end() {
                    let within = ((offset - placed.start) % u64::from(bytes)) as u32;
                    let mut chunks = placed.chunks();
                    if within > 0 {
                        let open = self.open_named(pack).await?;
                        let span = open.plain_span(chunks.clone());
                        let span = span.filter(|span| span.end - span.start == bytes);
                        let span = span.ok_or_else(|| Error::damaged(&pack, "a run misfits it"))?;
                        chunks.start = open.chunk_at(span.start + within).0;
                    }
                    offset += u64::from(bytes - within);
                    found += chunks.len() as u32;
                    parts.push((pack, chunks));
                    if found >= count {
                        return Ok(parts);
                    }
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_gives_back_its_excerpt_and_differs_from_its_neighbours_at_the_start() {
        let source =
            Source { repository: RepositoryId::from_bytes([1; 16]), sha256_prefix: [2; 8] };
        let [first, last] = [0, 2 << 40].map(|offset| Excerpt { source, offset });
        assert_eq!(Excerpt::parse(&last.name()), Some(last));
        assert_ne!(first.name().0[..8], last.name().0[..8]);
    }
}
