//! Finds earlier copies of a new file's chunks, with no index of chunks.
//!
//! Duplicates come in long stretches of a few earlier files. So the finder picks such *sources*,
//! and as the new file goes by it learns the packs around the matching offset of each. Sources come
//! from the caller or else the repository's recent files, and then from hints.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use futures::future::{OptionFuture, join_all};
use futures::{StreamExt, stream};
use tessera_chunking::{Hash, Sha256};
use tessera_formats::ChunkSet;
use tokio::time::timeout;

use super::concurrent_imports::{ConcurrentImports, Ended};
use super::known::Known;
use super::{Chunk, Guess, WINDOW_BYTES};
use crate::hint::SeenHint;
use crate::manifest::chunks_of;
use crate::recent::SMALLEST_FILE_BYTES;
use crate::unresponsive_cells::Waiting;
use crate::upload::UploadRecords;
use crate::{Error, FileId, Pin, Pinned, Recent, RepositoryId, Result, Root, Store};

pub(super) const MAX_SOURCES: usize = 6;
pub(super) const RECENT_SOURCES: usize = 2;
/// How far a source is learned on either side of where the new file is thought to be in it.
const REACH_BYTES: Range<u64> = 4 * WINDOW_BYTES as u64..512 << 20;
/// Only a file that was cut into far smaller chunks than Xet makes has this many runs within reach.
const MOST_RUNS_LEARNED: usize = 1 << 16;
/// Bounds what one step pins and loads, however fragmented its source.
const MAX_PACKS_PER_STEP: usize = 1024;
const TABLES_AT_ONCE: usize = 32;
/// How often one window is searched, while other imports keep ending or claiming its chunks.
const MAX_SEARCHES: usize = 32;
/// Past this, storing a window again is better than holding the upload up.
const TIME_LIMIT: Duration = Duration::from_secs(20);
/// The packs of a candidate have not been checked, and may lie in a cell that does not answer.
const CANDIDATE_TIME_LIMIT: Duration = Duration::from_secs(4);

pub(super) struct Finder<'a> {
    store: &'a Store,
    records: &'a UploadRecords,
    size: u64,
    /// Present for an import.
    other_imports: Option<&'a ConcurrentImports<'a>>,
    ended: Ended,
    /// Samples of later windows that were found to have no hint, which need not be read again.
    without_hints: BTreeSet<Hash>,
    sources: Vec<Source>,
    /// The repositories whose recent files have been tried.
    visited: BTreeSet<RepositoryId>,
    damaged: Vec<(Sha256, Root)>,
    /// For a part, whose file's size is unknown: see [`Guess::candidates`].
    candidates: Vec<FileId>,
    /// Roots that were read as the write began, in case they are its first sources.
    pub(super) roots_at_hand: Vec<(FileId, Root)>,
}

struct Source {
    file: FileId,
    root: Root,
    /// Offsets in the source, less the matching offsets in the new file.
    shift: i64,
    learned: Range<u64>,
}

/// The chunks that a part of a source uses, by pack.
pub(super) type Stretch = BTreeMap<Hash, ChunkSet>;

#[tessera_runtime::boxed]
impl<'a> Finder<'a> {
    pub(super) fn new(
        store: &'a Store,
        records: &'a UploadRecords,
        size: u64,
        other_imports: Option<&'a ConcurrentImports<'a>>,
    ) -> Self {
        Self {
            store,
            records,
            size,
            other_imports,
            ended: Ended::new(),
            without_hints: BTreeSet::new(),
            sources: Vec::new(),
            visited: BTreeSet::new(),
            damaged: Vec::new(),
            candidates: Vec::new(),
            roots_at_hand: Vec::new(),
        }
    }

    /// Starts with these files of the same repository, and learns the start of each.
    pub(super) async fn begin_with(
        &mut self,
        like: impl IntoIterator<Item = (FileId, Root)>,
        known: &mut Known,
    ) -> Result<()> {
        like.into_iter().for_each(|(file, root)| self.add_source(file, root, 0));
        within_limit(self.follow(0, known)).await
    }

    pub(super) fn repository(&self) -> RepositoryId {
        self.records.repository
    }

    /// Starts with the `recent` files of the repository, or if it has none with those of its account, which
    /// may have been read.
    pub(super) async fn begin_with_recent(
        &mut self,
        (recent, of_account): (Recent, Option<Recent>),
        known: &mut Known,
    ) -> Result<()> {
        let repository = self.records.repository;
        if self.size < SMALLEST_FILE_BYTES || !self.sources.is_empty() {
            return Ok(());
        }
        within_limit(async {
            self.visited.insert(repository);
            let recent = self.store.or_of_account(repository, recent, of_account).await;
            self.open(recent.resembling(self.size).take(RECENT_SOURCES).collect(), 0).await?;
            self.follow(0, known).await
        })
        .await
    }

    /// Starts in the middle of a file, for one of its parts.
    pub(super) async fn begin_at(&mut self, guess: Guess, known: &mut Known) -> Result<()> {
        self.visited.extend(guess.like.iter().chain(&guess.candidates).map(|it| it.repository));
        self.candidates = guess.candidates;
        within_limit(async {
            self.open(guess.like, 0).await?;
            self.follow(guess.offset, known).await
        })
        .await
    }

    /// Each source, newest first, with the range of it that has been learned.
    pub(super) fn learned(&self) -> Vec<(&Root, Range<u64>)> {
        let sources = self.sources.iter().rev();
        sources.map(|it| (&it.root, it.learned.start..it.learned.end.min(it.root.size))).collect()
    }

    pub(super) fn source_files(&self) -> Vec<FileId> {
        self.sources.iter().map(|source| source.file).collect()
    }

    /// Adds to `known` whatever may hold the chunks of a window that starts at `offset`, and to
    /// `seen` the hints that this took. The windows `ahead` share its trips to the metadata, so a write
    /// that falls behind its bytes makes fewer.
    pub(super) async fn look_for(
        &mut self,
        (window, offset): (&[Chunk], u64),
        ahead: &[&[Chunk]],
        known: &mut Known,
        seen: &mut BTreeMap<Hash, SeenHint>,
    ) -> Result<()> {
        let (mut later, mut start) = (Vec::new(), offset + bytes_in(window));
        for window in ahead {
            later.extend(unknown_samples(window, start..self.size, known));
            start += bytes_in(window);
        }
        // Such a file is about to write all its hints, beside its last pack. To claim some first would add a commit
        // to its wait, and gain only if another import had the same new chunks at the same moment.
        let is_ending_a_version = start == self.size && !self.own_sources().is_empty();
        for _ in 0..MAX_SEARCHES {
            within_limit(self.search((window, offset), &later, known, seen)).await?;
            let Some(other_imports) = self.other_imports else { break };
            let mut unknown = unknown_samples(window, offset..self.size, known);
            unknown.extend(later.iter().filter(|(chunk, _)| {
                self.without_hints.contains(chunk) && known.place_of(chunk).is_none()
            }));
            let is_done = async {
                if other_imports.has_waited(&unknown, seen, &mut self.ended).await? {
                    return Ok(false);
                }
                // A search asks about twice as many chunks as a file has hints.
                unknown.retain(|(chunk, at)| {
                    !is_ending_a_version && chunk.is_sampled_in(*at, self.size)
                });
                other_imports.claim(&unknown, seen).await
            };
            if is_done.await.unwrap_or(true) {
                break;
            }
            self.without_hints.clear();
        }
        window.iter().for_each(|chunk| _ = self.without_hints.remove(&chunk.hash));
        Ok(())
    }

    /// Its sources in the repository that is being written to.
    pub(super) fn own_sources(&self) -> Vec<Root> {
        let own = self.sources.iter().filter(|it| it.file.repository == self.records.repository);
        own.map(|source| source.root.clone()).collect()
    }

    /// Other repositories' roots of this very file that were seen to be damaged.
    pub(super) fn damaged_twins(&self, sha256: &Sha256) -> impl Iterator<Item = &Root> {
        self.damaged.iter().filter(move |(other, _)| other == sha256).map(|(_, root)| root)
    }

    async fn search(
        &mut self,
        (window, offset): (&[Chunk], u64),
        later: &[(Hash, u64)],
        known: &mut Known,
        seen: &mut BTreeMap<Hash, SeenHint>,
    ) -> Result<()> {
        self.follow(offset, known).await?;
        if let Some(best) = self.best_candidate(window, offset, known).await? {
            self.open(vec![best], 0).await?;
            self.follow(offset, known).await?;
        }
        let mut samples = unknown_samples(window, offset..self.size, known);
        samples.retain(|(chunk, _)| !self.without_hints.contains(chunk));
        let later = later.iter().filter(|(chunk, _)| {
            !samples.is_empty()
                && !self.without_hints.contains(chunk)
                && known.place_of(chunk).is_none()
        });
        let chunks = Vec::from_iter(samples.iter().chain(later).map(|(chunk, _)| *chunk));
        for (place, (chunk, hint)) in chunks.iter().zip(self.store.hints(&chunks).await).enumerate()
        {
            let is_later = place >= samples.len();
            if is_later && hint.is_none() {
                self.without_hints.insert(*chunk);
            }
            if !is_later || hint.is_none() {
                seen.insert(*chunk, hint);
            }
        }
        // A file that is still being imported has no root, however many of these hints name it.
        let mut rootless = BTreeSet::new();
        for &(ref chunk, at) in &samples {
            let repository = self.records.repository;
            for holders in seen[chunk].iter().flat_map(|hint| hint.value.in_turn(repository)) {
                if known.place_of(chunk).is_none() {
                    for (file, there) in holders {
                        if !rootless.contains(&file) {
                            self.open(vec![file], there as i64 - at as i64).await?;
                            rootless.extend(Some(file).filter(|file| !self.has_source(file)));
                        }
                    }
                    self.follow(offset, known).await?;
                }
            }
        }
        Ok(())
    }

    /// The candidate that has the most of a window's unknown chunks at about the same offset. They
    /// are compared once, with the first window that is mostly unknown.
    async fn best_candidate(
        &mut self,
        window: &[Chunk],
        offset: u64,
        known: &Known,
    ) -> Result<Option<FileId>> {
        if self.candidates.is_empty() {
            return Ok(None);
        }
        let hashes = window.iter().map(|chunk| chunk.hash);
        let unknown = &BTreeSet::from_iter(hashes.filter(|it| known.place_of(it).is_none()));
        if 2 * unknown.len() <= window.len() {
            return Ok(None);
        }
        let (store, files) = (self.store, std::mem::take(&mut self.candidates));
        let keys = Vec::from_iter(files.iter().map(|it| Root::key(it.repository, &it.sha256)));
        let roots = files.into_iter().zip(store.metadata().get_many(&keys).await?);
        let scores = Vec::from_iter(roots.map(|(file, root)| async move {
            let root = root?.value;
            let there = offset..root.size.min(offset + WINDOW_BYTES as u64);
            let listing = timeout(CANDIDATE_TIME_LIMIT, store.list_chunks(&root, there));
            let (_, chunks) = listing.await.ok()?.ok()?;
            let shared = chunks.iter().filter(|(hash, _)| unknown.contains(hash)).count();
            (shared > 0).then_some((file, shared))
        }));
        let scores: Vec<_> = stream::iter(scores).buffered(TABLES_AT_ONCE).collect().await;
        Ok(scores.into_iter().flatten().rev().max_by_key(|(_, shared)| *shared).map(|it| it.0))
    }

    /// Makes sources of those files that still exist. Only the first file to have a chunk gets its
    /// hint, so the newest like file of each repository that is met is taken too.
    async fn open(&mut self, mut files: Vec<FileId>, shift: i64) -> Result<()> {
        let (store, size) = (self.store, self.size);
        let mut met = Vec::from_iter(files.iter().map(|file| file.repository));
        met.retain(|it| size >= SMALLEST_FILE_BYTES && self.visited.insert(*it));
        let mut roots =
            BTreeMap::from_iter(self.roots_at_hand.drain(..).map(|(file, it)| (file, Some(it))));
        let recent = join_all(met.into_iter().map(|repository| store.recent(repository)));
        let (recent, read) = futures::join!(recent, self.read_roots(&files, &mut roots));
        read?;
        for newest in recent.iter().filter_map(|recent| recent.of_like_size(size).next()) {
            files.extend(Some(newest).filter(|newest| !files.contains(newest)));
        }
        self.read_roots(&files, &mut roots).await?;
        for source in self.sources.iter_mut().filter(|source| files.contains(&source.file)) {
            source.shift = shift;
        }
        files.retain(|file| !self.has_source(file));
        for file in files {
            if let Some(Some(root)) = roots.remove(&file) {
                self.add_source(file, root, shift);
            }
        }
        Ok(())
    }

    /// Adds to `roots` those of `files` that are neither there nor sources.
    async fn read_roots(
        &self,
        files: &[FileId],
        roots: &mut BTreeMap<FileId, Option<Root>>,
    ) -> Result<()> {
        let unread = files.iter().filter(|it| !roots.contains_key(it) && !self.has_source(it));
        let unread = Vec::from_iter(unread.copied());
        let keys = Vec::from_iter(unread.iter().map(|it| Root::key(it.repository, &it.sha256)));
        let read = self.store.metadata().get_many(&keys).await?;
        roots.extend(unread.into_iter().zip(read.into_iter().map(|root| Some(root?.value))));
        Ok(())
    }

    fn has_source(&self, file: &FileId) -> bool {
        self.sources.iter().any(|source| source.file == *file)
    }

    fn add_source(&mut self, file: FileId, root: Root, shift: i64) {
        if self.sources.len() == MAX_SOURCES {
            self.sources.remove(0);
        }
        self.sources.push(Source { file, root, shift, learned: 0..0 });
    }

    /// Learns more of every source that the new file, now at `offset`, is about to run out of.
    async fn follow(&mut self, offset: u64, known: &mut Known) -> Result<()> {
        let reach = self.size.clamp(REACH_BYTES.start, REACH_BYTES.end);
        let (mut followed, mut stretches, mut damaged) = (Vec::new(), Vec::new(), Vec::new());
        for (at, source) in self.sources.iter_mut().enumerate() {
            let there = offset.saturating_add_signed(source.shift);
            let needed = there..source.root.size.min(there + reach / 2);
            if needed.is_empty()
                || (source.learned.start <= needed.start && needed.end <= source.learned.end)
            {
                continue;
            }
            source.learned = there.saturating_sub(reach)..there + reach;
            let (manifest, range) = (&source.root.manifest, source.learned.clone());
            let runs = self.store.first_runs(manifest, range, MOST_RUNS_LEARNED);
            let runs = Box::pin(self.store.unless_silent(manifest.pages(), Waiting::ForNone, runs));
            let Some(runs) = self.store.0.late_packs.unless_late(manifest.pages(), runs).await
            else {
                continue;
            };
            match runs {
                Ok(runs) => {
                    chunks_of(&runs, stretches.push_mut(Stretch::new()));
                    followed.push(at);
                }
                Err(error) if error.is_engine() => return Err(error),
                Err(_) => damaged.push(at),
            }
        }
        let unsound = self.learn(&stretches, known).await?;
        for (at, stretch) in followed.into_iter().zip(&stretches) {
            damaged.extend(unsound.iter().any(|pack| stretch.contains_key(pack)).then_some(at));
        }
        for at in damaged {
            let Source { file, root, .. } = &self.sources[at];
            if self.damaged.len() < MAX_SOURCES && self.damaged_twins(&file.sha256).count() == 0 {
                self.damaged.push((file.sha256, root.clone()));
            }
        }
        Ok(())
    }

    /// Pins the packs of all these stretches at once, then checks them, and then lets the write use
    /// them. Returns those that are damaged or gone.
    pub(super) async fn learn(
        &self,
        stretches: &[Stretch],
        known: &mut Known,
    ) -> Result<Vec<Hash>> {
        // A pack that several stretches use is learned from the first.
        let (mut chosen, mut distinct) = (Vec::new(), BTreeSet::new());
        for stretch in stretches {
            let new =
                stretch.keys().filter(|pack| !known.has_pack(pack) && distinct.insert(**pack));
            chosen.extend(new.take(MAX_PACKS_PER_STEP).map(|pack| (*pack, stretch)));
        }
        if chosen.is_empty() {
            return Ok(Vec::new());
        }
        let located = self.sources.iter().flat_map(|source| source.root.locations.packs());
        let located = Vec::from_iter(located.filter(|it| distinct.contains(&it.pack)));
        let (store, pin) = (self.store, Pin::of(Pinned::Packs(Vec::from_iter(distinct))));
        let along =
            OptionFuture::from(self.other_imports.map(ConcurrentImports::begin)).await.flatten();
        let mut records = self
            .records
            .pin_and_check(&[(&self.records.next_pin(), &pin)], along, &located)
            .await?;

        let (mut tables, mut unsound) = (Vec::new(), Vec::new());
        for (pack, stretch) in chosen {
            match records.remove(&pack) {
                Some(record) => tables.push(async move {
                    let (usable, open) =
                        (record.usable(), Box::pin(store.open_recorded(pack, record)));
                    (usable, stretch, store.0.late_packs.unless_late(Some(&pack), open).await)
                }),
                None => unsound.push(pack),
            }
        }
        let mut tables = stream::iter(tables).buffered(TABLES_AT_ONCE);
        while let Some((usable, stretch, pack)) = tables.next().await {
            let Some(Ok(pack)) = pack else { continue };
            let entries = pack.table.entries();
            let chunks = usable.iter().map(|number| (entries[number as usize].hash, number));
            known.learn(pack.hash, chunks.collect(), &stretch[&pack.hash]);
        }
        Ok(unsound)
    }
}

/// Runs a part of the search. If it fails or takes too long, the write goes on without it.
async fn within_limit(search: impl Future<Output = Result<()>>) -> Result<()> {
    match timeout(TIME_LIMIT, search).await {
        Ok(Err(Error::Retired)) => return Err(Error::Retired),
        Ok(Err(error)) => tracing::warn!(%error, "a window may be stored twice"),
        Err(_) => tracing::warn!("the search for duplicates timed out"),
        Ok(Ok(())) => {}
    }
    Ok(())
}

fn bytes_in(window: &[Chunk]) -> u64 {
    window.iter().map(|chunk| chunk.plain.len() as u64).sum()
}

/// The chunks of a window that are worth asking about, each with its offset in the file. The window
/// begins the `rest` of that.
fn unknown_samples(window: &[Chunk], rest: Range<u64>, known: &Known) -> Vec<(Hash, u64)> {
    let (mut samples, mut offset) = (Vec::new(), rest.start);
    for chunk in window {
        // It may have been sampled nearer the start of another file.
        if chunk.hash.is_sampled_in(offset / 2, rest.end) && known.place_of(&chunk.hash).is_none() {
            samples.push((chunk.hash, offset));
        }
        offset += chunk.plain.len() as u64;
    }
    samples
}
