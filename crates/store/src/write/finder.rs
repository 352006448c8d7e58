//! Finds earlier copies of a new file's chunks, with no index of chunks.
//!
//! Duplicates come in long stretches of a few earlier files. So the finder picks such *sources*,
//! and as the new file goes by it learns the packs around the matching offset of each. Sources come
//! from the caller, from hints, and from the repository's recent files.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use futures::{StreamExt, stream};
use tessera_chunking::{Hash, Sha256};
use tessera_formats::ChunkSet;

use super::known::Known;
use super::rivals::{Ended, Rivals};
use super::{Chunk, WINDOW_BYTES};
use crate::hint::is_sampled;
use crate::manifest::chunks_of;
use crate::pin::Pins;
use crate::{Error, FileId, Pinned, Result, Root, Store};

const MAX_SOURCES: usize = 6;
const RECENT_SOURCES: usize = 2;
/// How far a source is learned on either side of where the new file is thought to be in it.
const REACH_BYTES: Range<u64> = 4 * WINDOW_BYTES as u64..512 << 20;
/// Bounds what one step pins and loads, however fragmented its source.
const MAX_PACKS_PER_STEP: usize = 1024;
const TABLES_AT_ONCE: usize = 32;
/// How often one window is searched, while other imports keep ending or claiming its chunks.
const MAX_SEARCHES: usize = 32;
/// Past this, storing a window again is better than holding the upload up.
const TIME_LIMIT: Duration = Duration::from_secs(20);

pub(super) struct Finder<'a> {
    store: &'a Store,
    pins: &'a Pins,
    size: u64,
    like: &'a [Sha256],
    /// Present for an import.
    rivals: Option<&'a Rivals<'a>>,
    ended: Ended,
    sources: Vec<Source>,
    pinned: BTreeSet<Hash>,
    damaged: Vec<(Sha256, Root)>,
}

struct Source {
    file: FileId,
    root: Root,
    /// Offsets in the source, less the matching offsets in the new file.
    shift: i64,
    learned: Range<u64>,
}

impl<'a> Finder<'a> {
    pub(super) fn new(
        store: &'a Store,
        pins: &'a Pins,
        size: u64,
        like: &'a [Sha256],
        rivals: Option<&'a Rivals<'a>>,
    ) -> Self {
        Self {
            store,
            pins,
            size,
            like,
            rivals,
            ended: Ended::new(),
            sources: Vec::new(),
            pinned: BTreeSet::new(),
            damaged: Vec::new(),
        }
    }

    /// Adds to `known` whatever may hold the chunks of a window that starts at `offset`.
    pub(super) async fn look_for(
        &mut self,
        window: &[Chunk],
        offset: u64,
        known: &mut Known,
    ) -> Result<()> {
        for _ in 0..MAX_SEARCHES {
            match tokio::time::timeout(TIME_LIMIT, self.search(window, offset, known)).await {
                Ok(Err(Error::Retired)) => return Err(Error::Retired),
                Ok(Err(error)) => tracing::warn!(%error, "a window may be stored twice"),
                Err(_) => tracing::warn!("the search for duplicates timed out"),
                Ok(Ok(())) => {}
            }
            let Some(rivals) = self.rivals else { break };
            let unknown = unknown_samples(window, offset, known);
            if rivals.claim(&unknown, &mut self.ended).await.unwrap_or(true) {
                break;
            }
        }
        Ok(())
    }

    /// Other repositories' roots of this very file that were seen to be damaged.
    pub(super) fn damaged_twins(&self, sha256: &Sha256) -> impl Iterator<Item = &Root> {
        self.damaged.iter().filter(move |(other, _)| other == sha256).map(|(_, root)| root)
    }

    async fn search(&mut self, window: &[Chunk], offset: u64, known: &mut Known) -> Result<()> {
        let repository = self.pins.repository;
        for &sha256 in std::mem::take(&mut self.like).iter().take(MAX_SOURCES) {
            self.open(FileId { repository, sha256 }, 0).await?;
        }
        self.follow(offset, known).await?;
        self.ask_hints(window, offset, known).await?;

        let has_relative = self.sources.iter().any(|source| source.file.repository == repository);
        if offset == 0
            && !has_relative
            && window.iter().any(|chunk| known.place_of(&chunk.hash).is_none())
        {
            for file in self.store.resembling(repository, self.size, RECENT_SOURCES).await {
                self.open(file, 0).await?;
            }
            self.follow(offset, known).await?;
        }
        Ok(())
    }

    async fn ask_hints(&mut self, window: &[Chunk], offset: u64, known: &mut Known) -> Result<()> {
        let (chunks, offsets): (Vec<_>, Vec<_>) =
            unknown_samples(window, offset, known).into_iter().unzip();
        for ((chunk, at), hint) in chunks.iter().zip(offsets).zip(self.store.hints(&chunks).await) {
            for (file, there) in hint.places {
                if known.place_of(chunk).is_none() {
                    self.open(file, there as i64 - at as i64).await?;
                    self.follow(offset, known).await?;
                }
            }
        }
        Ok(())
    }

    /// Makes a file a source, if it still exists.
    async fn open(&mut self, file: FileId, shift: i64) -> Result<()> {
        if let Some(source) = self.sources.iter_mut().find(|source| source.file == file) {
            source.shift = shift;
        } else if let Some(root) = self.store.root(file.repository, &file.sha256).await? {
            if self.sources.len() == MAX_SOURCES {
                self.sources.remove(0);
            }
            self.sources.push(Source { file, root, shift, learned: 0..0 });
        }
        Ok(())
    }

    /// Learns more of every source that the new file, now at `offset`, is about to run out of.
    async fn follow(&mut self, offset: u64, known: &mut Known) -> Result<()> {
        let reach = self.size.clamp(REACH_BYTES.start, REACH_BYTES.end);
        for at in 0..self.sources.len() {
            let source = &mut self.sources[at];
            let there = offset.saturating_add_signed(source.shift);
            let needed = there..source.root.size.min(there + reach / 2);
            if needed.is_empty()
                || (source.learned.start <= needed.start && needed.end <= source.learned.end)
            {
                continue;
            }
            source.learned = there.saturating_sub(reach)..there + reach;
            let (file, root, range) = (source.file, source.root.clone(), source.learned.clone());
            let whole = match self.store.runs(&root.manifest, range).await {
                Ok(runs) => {
                    let mut in_use = BTreeMap::new();
                    chunks_of(&runs, &mut in_use);
                    self.learn(&in_use, known).await?
                }
                Err(error) if error.is_engine() => return Err(error),
                Err(_) => false,
            };
            if !whole
                && self.damaged.len() < MAX_SOURCES
                && self.damaged_twins(&file.sha256).count() == 0
            {
                self.damaged.push((file.sha256, root));
            }
        }
        Ok(())
    }

    /// Pins packs, then checks them, and then lets the write use them. False if any is damaged.
    pub(super) async fn learn(
        &mut self,
        in_use: &BTreeMap<Hash, ChunkSet>,
        known: &mut Known,
    ) -> Result<bool> {
        let store = self.store;
        let packs = in_use.keys().copied().filter(|pack| !known.has_pack(pack));
        let packs: Vec<_> = packs.take(MAX_PACKS_PER_STEP).collect();
        let unpinned: Vec<_> =
            packs.iter().filter(|pack| !self.pinned.contains(pack)).copied().collect();
        if !unpinned.is_empty() {
            store.pin(&self.pins.next(), Pinned::Packs(unpinned.clone())).await?;
            self.pinned.extend(unpinned);
        }
        let usable = store.usable(&packs).await?;
        let whole = usable.len() == packs.len();
        let tables = usable
            .into_iter()
            .map(|(pack, chunks)| async move { (store.open_pack(&pack).await, chunks) });
        let mut tables = stream::iter(tables.collect::<Vec<_>>()).buffered(TABLES_AT_ONCE);
        while let Some((pack, chunks)) = tables.next().await {
            let Ok(pack) = pack else { continue };
            let entries = pack.table.entries();
            known.learn(
                pack.hash,
                chunks.iter().map(|number| (entries[number as usize].hash, number)),
                &in_use[&pack.hash],
            );
        }
        Ok(whole)
    }
}

/// The chunks of a window that are worth asking about, each with its offset in the file.
fn unknown_samples(window: &[Chunk], mut offset: u64, known: &Known) -> Vec<(Hash, u64)> {
    let mut samples = Vec::new();
    for chunk in window {
        // It may have been sampled nearer the start of another file.
        if is_sampled(&chunk.hash, offset / 2) && known.place_of(&chunk.hash).is_none() {
            samples.push((chunk.hash, offset));
        }
        offset += chunk.plain.len() as u64;
    }
    samples
}
