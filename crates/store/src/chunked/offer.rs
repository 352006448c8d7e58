//! Answers a client's dedup query about one chunk with chunks that it probably need not send.
//!
//! The answer is a promise, so the packs behind it are pinned and checked first. It need not hold
//! the chunk that was asked about: a new checkpoint's first chunk is usually new, and the rest is not.
//!
//! The answer lists [excerpts](super::excerpt) of files that the client may read, with each distinct
//! chunk once. Where the chunks are stored changes neither the names nor the boundaries.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::ops::Range;

use futures::future::OptionFuture;
use futures::{StreamExt, TryStreamExt, stream};
use tessera_chunking::{Hash, Sha256};
use tessera_formats::{ChunkSet, Entry, MAX_PACK_BYTES, MAX_PACK_CHUNKS};
use tessera_metadata::Key;
use tessera_runtime::charge;

use super::Upload;
use super::excerpt::{Excerpt, Offer, Source};
use super::guess::{Guess, Stretch};
use crate::manifest::PlacedRun;
use crate::read::OpenPack;
use crate::recent::OWN_RELATIVES;
use crate::unresponsive_cells::Waiting;
use crate::{
    Blocked, FileId, Locations, Manifest, PackRecord, Pin, Pinned, RepositoryId, Result, Root,
    Store,
};

/// Each takes 48 bytes of the answer.
const MAX_LISTED_CHUNKS: usize = 512 << 10;
/// They must fit in one pin.
const MAX_PACKS: usize = 8192;
/// Of one stretch. Only a file of tiny chunks has more.
const MAX_RUNS: usize = 1 << 16;
/// So many of a stretch's runs are loaded before anything is charged for them.
const FEW_RUNS: usize = 512;
const LOADS_AT_ONCE: usize = 32;

/// An excerpt of a file, which the client takes for a pack, or a pack that it has sent before.
#[derive(Clone, Debug)]
pub struct OfferedPack {
    /// The name by which terms refer to it.
    pub hash: Hash,
    /// The hash and length of each chunk.
    pub chunks: Vec<(Hash, u32)>,
}

/// Which files an answer may list.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reach {
    /// Only those that are known to hold the chunk that was asked about.
    Holders,
    /// Also those that the upload probably resembles.
    Guesses,
}

/// Files with their roots, if they may be offered.
type Roots = BTreeMap<FileId, Option<Root>>;

/// A stretch of a file, and the runs that overlap it.
struct Candidate {
    source: Source,
    manifest: Manifest,
    locations: Locations,
    range: Range<u64>,
    runs: Vec<PlacedRun>,
}

impl Store {
    /// Promises an upload the chunks around `chunk`, and those of files that it probably resembles.
    ///
    /// `may_read` says whether the uploader may read another repository.
    pub async fn offer<F: Future<Output = bool>>(
        &self,
        upload: &Upload,
        chunk: &Hash,
        may_read: impl Fn(RepositoryId) -> F,
    ) -> Result<Vec<OfferedPack>> {
        self.offer_within(Reach::Guesses, upload, chunk, may_read).await
    }

    /// The same, with or without the guesses.
    pub async fn offer_within<F: Future<Output = bool>>(
        &self,
        reach: Reach,
        upload: &Upload,
        chunk: &Hash,
        may_read: impl Fn(RepositoryId) -> F,
    ) -> Result<Vec<OfferedPack>> {
        let guess = async {
            match reach {
                Reach::Holders => Ok(Guess::default()),
                Reach::Guesses => self.guess(upload, &may_read).await,
            }
        };
        // An upload's first answer is usually of the files that its announcement saw.
        let mut likely = Vec::new();
        if reach == Reach::Guesses && !self.0.checked_uploads.has(upload) {
            let recent = self.likely_recent(upload.repository);
            likely.extend(recent.files().iter().take(OWN_RELATIVES).map(|(file, _)| *file));
        }
        let (asked, guess, roots) = futures::try_join!(
            self.around(upload, chunk, &may_read),
            guess,
            self.offerable_roots(upload.repository, likely)
        )?;
        let stretches = asked.into_iter().chain(guess.stretches).collect();
        let sent = OptionFuture::from(guess.sent_after.map(|it| self.offer_sent(upload, it)));
        let (sent, excerpts) =
            futures::join!(sent, self.offer_excerpts(upload, (stretches, roots), guess.instalment));
        let mut offered = excerpts?;
        offered.extend(sent.transpose()?.into_iter().flatten());
        Ok(offered)
    }

    async fn offer_excerpts(
        &self,
        upload: &Upload,
        stretches: (Vec<Stretch>, Roots),
        instalment: Option<Key<Pin>>,
    ) -> Result<Vec<OfferedPack>> {
        let chosen = self.choose(upload.repository, stretches).await?;
        if chosen.is_empty() {
            if let Some(instalment) = instalment {
                self.records_of(upload).pin(&instalment, Pinned::Packs(Vec::new())).await?;
            }
            return Ok(Vec::new());
        }
        let records = self.promise(upload, &chosen, instalment).await?;
        Ok(self.describe(chosen, records).await)
    }

    /// The runs of as many of `stretches`, in order, as one answer can list. A run whose chunks
    /// have all been chosen before is left out, so that its table need not be read. Some `roots` may have been read.
    async fn choose(
        &self,
        own: RepositoryId,
        (stretches, mut roots): (Vec<Stretch>, Roots),
    ) -> Result<Vec<Candidate>> {
        let unread = stretches.iter().map(|it| it.file).filter(|it| !roots.contains_key(it));
        let unread = Vec::from_iter(BTreeSet::from_iter(unread));
        roots.extend(self.offerable_roots(own, unread).await?);
        // Of files that share a short name, only one can be offered.
        let mut named = BTreeMap::new();
        let found = stretches.into_iter().filter_map(|Stretch { file, range }| {
            let is_named = *named.entry(Source::from(file)).or_insert(file) == file;
            Some(self.candidate(file.into(), roots[&file].clone().filter(|_| is_named)?, range))
        });
        let loads = Vec::from_iter(found);
        let mut loaded = stream::iter(loads).buffered(LOADS_AT_ONCE);
        let (mut chosen, mut seen, mut chunks) = (Vec::new(), HashMap::<_, ChunkSet>::new(), 0);
        while let Some(candidate) = loaded.next().await {
            let Some(mut candidate) = candidate else { continue };
            if !self.load_further_runs(&mut candidate).await {
                continue;
            }
            let before = chunks;
            candidate.runs.retain(|placed| {
                if chunks >= MAX_LISTED_CHUNKS || seen.len() >= MAX_PACKS {
                    return false;
                }
                let seen = seen.entry(placed.run.pack).or_default();
                let new = placed.chunks().filter(|&number| !seen.contains(number)).count();
                if candidate.range.start <= placed.start && placed.end() <= candidate.range.end {
                    seen.insert_range(placed.chunks());
                }
                chunks += new;
                new > 0
            });
            // The chunk in each form that it has in an answer.
            charge(192 * (chunks - before)).await;
            if !candidate.runs.is_empty() {
                chosen.push(candidate);
            }
        }
        Ok(chosen)
    }

    /// Loads the runs after a candidate's first few, charging for each lot first. `false` if it cannot.
    async fn load_further_runs(
        &self,
        Candidate { manifest, range, runs, .. }: &mut Candidate,
    ) -> bool {
        let mut most = FEW_RUNS;
        while runs.len() == most && most < MAX_RUNS {
            charge(2 * most * size_of::<PlacedRun>()).await;
            let rest = runs[most - 1].end().min(range.end)..range.end;
            let Some(further) = self.offerable_runs(manifest, rest, most).await else {
                return false;
            };
            runs.extend(further);
            most *= 2;
        }
        true
    }

    /// The roots of these files. There is none for one that has gone or is blocked, or for one outside the
    /// uploader's `own` repository whose short name leads to another.
    async fn offerable_roots(&self, own: RepositoryId, files: Vec<FileId>) -> Result<Roots> {
        // Otherwise anyone could make another file of a blocked one's chunks, and download that.
        let block = |file: &FileId| Blocked::key(file.repository.partition(), &file.sha256);
        let (own, others): (Vec<_>, Vec<_>) =
            files.into_iter().partition(|it| it.repository == own);
        let own_keys = own.iter().map(|it| (Root::key(it.repository, &it.sha256), block(it)));
        let (own_keys, blocks) =
            (Vec::from_iter(own_keys), Vec::from_iter(others.iter().map(block)));
        let lookups = Vec::from_iter(others.iter().map(|&file| self.source_root(file.into())));
        let (own_found, found, blocked) = futures::try_join!(
            self.patiently(|| self.metadata().get_each(&own_keys)),
            stream::iter(lookups).buffered(LOADS_AT_ONCE).try_collect::<Vec<_>>(),
            self.patiently(|| self.metadata().get_many(&blocks)),
        )?;
        let own_found = own_found.into_iter().map(|(root, block)| (root.map(|it| it.value), block));
        let found =
            others.iter().zip(found).map(|(file, it)| Some(it.filter(|it| it.0 == *file)?.1));
        let roots = own_found.chain(found.zip(blocked));
        let roots = roots.map(|(root, block)| root.filter(|_| block.is_none()));
        Ok(own.iter().chain(&others).copied().zip(roots).collect())
    }

    /// There is none for a file that cannot be read.
    async fn candidate(&self, source: Source, root: Root, range: Range<u64>) -> Option<Candidate> {
        let runs = self.offerable_runs(&root.manifest, range.clone(), FEW_RUNS).await?;
        let Root { manifest, locations, .. } = root;
        Some(Candidate { source, manifest, locations, range, runs })
    }

    async fn offerable_runs(
        &self,
        manifest: &Manifest,
        range: Range<u64>,
        most: usize,
    ) -> Option<Vec<PlacedRun>> {
        let runs = self.first_runs(manifest, range, most);
        self.unless_silent(manifest.pages(), Waiting::ForNone, runs).await.ok()
    }

    /// Pins the packs of the runs and of their manifests, and then reads the records of those that are sound.
    async fn promise(
        &self,
        upload: &Upload,
        chosen: &[Candidate],
        instalment: Option<Key<Pin>>,
    ) -> Result<BTreeMap<Hash, PackRecord>> {
        let (mut packs, mut files) = (BTreeSet::new(), BTreeMap::new());
        for Candidate { source, manifest, runs, .. } in chosen {
            packs.extend(runs.iter().map(|placed| placed.run.pack));
            if let Manifest::Paged(pages) = manifest {
                packs.insert(*pages);
            }
            files.insert(*source, manifest.clone());
        }
        // A pin is named for what it holds, so that asking again never takes a promise back.
        let names = files.keys().map(|&source| Excerpt { source, offset: 0 }.name());
        let label = names.chain(packs.iter().copied()).flat_map(|name| name.0);
        let key = upload.pin_key(Sha256::of(&label.collect::<Vec<_>>()).as_bytes());
        let located = chosen.iter().flat_map(|it| it.locations.packs());
        let located = Vec::from_iter(located.filter(|it| packs.contains(&it.pack)));
        let offer = Some(Offer { grantee: upload.grantee, files });
        let pin = Pin { offer, ..Pin::of(Pinned::Packs(Vec::from_iter(packs))) };
        let empty = Pin::of(Pinned::Packs(Vec::new()));
        let pins = [(&key, &pin)].into_iter().chain(instalment.iter().map(|key| (key, &empty)));
        self.records_of(upload).pin_and_check(&pins.collect::<Vec<_>>(), None, &located).await
    }

    async fn describe(
        &self,
        chosen: Vec<Candidate>,
        records: BTreeMap<Hash, PackRecord>,
    ) -> Vec<OfferedPack> {
        let usable: BTreeMap<_, _> =
            records.iter().map(|(pack, it)| (*pack, it.usable())).collect();
        // A pack's whole table is loaded, however few of its chunks are listed.
        let entries = records.values().filter_map(|it| it.present.ranges().last()).map(|it| it.end);
        charge(entries.sum::<u32>() as usize * size_of::<Entry>()).await;
        let opening: Vec<_> =
            records.into_iter().map(|(pack, it)| self.open_recorded(pack, it)).collect();
        let opened: Vec<_> = stream::iter(opening).buffered(LOADS_AT_ONCE).collect().await;
        let tables: HashMap<_, _> = opened.into_iter().flatten().map(|it| (it.hash, it)).collect();
        let mut listing = Listing::default();
        for Candidate { source, manifest, range, runs, .. } in chosen {
            // The manifest is needed to make sense of the client's terms.
            if let Manifest::Paged(pages) = &manifest
                && tables.get(pages).is_none_or(|it| usable[pages].len() < it.table.entries().len())
            {
                continue;
            }
            for placed in runs {
                let Some(pack) = tables.get(&placed.run.pack) else { continue };
                for (offset, number) in chunks_within(&placed, pack, &range) {
                    if usable[&pack.hash].contains(number) {
                        let entry = &pack.table.entries()[number as usize];
                        listing.push(Excerpt { source, offset }, entry.hash, entry.plain_bytes);
                    }
                }
            }
            tokio::task::yield_now().await;
        }
        listing.packs
    }
}

/// The offset in its file and the number in its pack of each chunk of a run that overlaps `range`.
/// Of a run that repeats, two passes are enough to meet every chunk.
fn chunks_within(placed: &PlacedRun, pack: &OpenPack, range: &Range<u64>) -> Vec<(u64, u32)> {
    let pass_bytes = u64::from(placed.run.bytes);
    let skipped_passes = range.start.saturating_sub(placed.start) / pass_bytes;
    let (mut offset, mut chunks) = (placed.start + skipped_passes * pass_bytes, Vec::new());
    for number in placed.chunks().chain(placed.chunks()) {
        let Some(entry) = pack.table.entries().get(number as usize) else { break };
        let end = offset + u64::from(entry.plain_bytes);
        if range.start < end && offset < range.end.min(placed.end()) {
            chunks.push((offset, number));
        }
        offset = end;
    }
    chunks
}

/// Gathers chunks into excerpts.
#[derive(Default)]
struct Listing {
    packs: Vec<OfferedPack>,
    listed: HashSet<Hash>,
    /// Where the last excerpt ends, and how many bytes it has.
    last: Option<(Excerpt, usize)>,
}

impl Listing {
    /// Adds the chunk that starts at `place`, unless the same chunk has been listed already.
    fn push(&mut self, place: Excerpt, hash: Hash, plain_bytes: u32) {
        if self.listed.len() >= MAX_LISTED_CHUNKS || !self.listed.insert(hash) {
            return;
        }
        let mut bytes = plain_bytes as usize;
        match (self.last, self.packs.last_mut()) {
            (Some((end, so_far)), Some(pack))
                if end == place
                    && so_far + bytes <= MAX_PACK_BYTES
                    && pack.chunks.len() < MAX_PACK_CHUNKS as usize =>
            {
                pack.chunks.push((hash, plain_bytes));
                bytes += so_far;
            }
            _ => self
                .packs
                .push(OfferedPack { hash: place.name(), chunks: vec![(hash, plain_bytes)] }),
        }
        self.last =
            Some((Excerpt { offset: place.offset + u64::from(plain_bytes), ..place }, bytes));
    }
}
