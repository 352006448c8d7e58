//! The read path: from a root and a byte range to verified bytes.
//!
//! Invariant (exact): every byte handed out comes from a chunk that passed its checksum after it
//! was decoded, at the place that the manifest and the pack's table give it.
//!
//! A manifest names packs and chunk numbers, so there is no chunk index to ask. `plan` turns a range into
//! pieces of chunks, `fetch` gets the chunks that the cache lacks, `ahead` decides how early, and `deadlines`
//! in what order. `locations` and `guess` spare a cold read two round trips. `form` says whether a chunk is
//! cached and sent plain or encoded. A stream holds one small batch and reads ahead only into the cache, so a
//! slow reader costs little memory.

mod ahead;
mod cold;
mod congestion;
mod deadlines;
mod fetch;
mod fetch_limits;
mod form;
mod guess;
mod inspect;
mod located_tables;
mod locations;
mod open;
mod plan;
mod prefetch;
mod readahead_limit;
pub(crate) mod reader;
mod samples;
mod single;
mod together;
mod waiting_room;
pub(crate) mod whole;

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use futures::future::try_join_all;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use tessera_cache::{Expected, MemoryCache};
use tessera_chunking::Hash;
use tessera_formats::{Frame, Index, Page};
use tessera_objects::ObjectKey;
use tessera_runtime::Loader;
use tessera_runtime::phase::inherit;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use self::ahead::ReadAhead;
pub use self::cold::ColdReader;
use self::deadlines::Timetable;
use self::fetch::{Fetching, Interest};
pub use self::form::Form;
use self::guess::Guess;
pub(crate) use self::inspect::{PackReading, READ_BACK_BYTES};
pub(crate) use self::located_tables::LocatedPack;
pub use self::locations::Locations;
pub(crate) use self::open::OpenPack;
use self::open::{OpenPacks, Route};
use self::plan::Piece;
pub use self::reader::PackReader;
pub(crate) use self::single::{Provide, SingleReading};
use self::waiting_room::{Claim, WaitingRoom};
pub use self::whole::UnreadablePack;
use crate::{Error, Manifest, Result, Root, Settings, Store};

/// The most tables that are loaded for a read that may never come.
const EXPECTED_PACKS: usize = 16;
/// They take about a megabyte.
const LIKELY_OBJECTS: usize = 4096;

/// The caches and the fetches in progress that all readers share.
pub(crate) struct Reading {
    pub(crate) chunks: MemoryCache<Hash>,
    packs: OpenPacks,
    fetching: Fetching,
    /// Every open stream holds a clone, which counts them.
    streams: Arc<()>,
    /// What the cache can keep for readers who have yet to come to it.
    waiting_room_bytes: u64,
    waiting_room: WaitingRoom,
    read_ahead_bytes: u64,
    pub(crate) indexes: Loader<Hash, Arc<Index>>,
    pub(crate) pages: Loader<(Hash, u32), Arc<Page>>,
    /// The objects of packs whose downloads this node has only steered.
    likely_objects: Loader<Hash, ObjectKey>,
}

impl Reading {
    pub(crate) fn new(settings: &Settings) -> Self {
        // A table or a page takes some 64 KiB, and describes a thousand times that or more.
        let descriptions = (settings.cache_bytes >> 22).max(64) as usize;
        Self {
            chunks: MemoryCache::new(settings.cache_bytes),
            packs: OpenPacks::new(settings.cache_bytes / 8),
            fetching: Fetching::new(settings),
            streams: Arc::default(),
            waiting_room_bytes: settings.cache_bytes / 2,
            waiting_room: WaitingRoom::default(),
            read_ahead_bytes: settings.read_ahead_bytes,
            indexes: Cache::new(descriptions).into(),
            pages: Cache::new(descriptions).into(),
            likely_objects: Cache::new(LIKELY_OBJECTS).into(),
        }
    }
}

#[tessera_runtime::boxed]
impl Store {
    /// The bytes of a file in `range`, which must lie within it.
    ///
    /// While an engine is unavailable the stream stalls; it fails only when patience runs out.
    pub fn read(&self, root: &Root, range: Range<u64>) -> BoxStream<'static, Result<Bytes>> {
        self.read_frames(root, range, Form::Plain, None).map_ok(|frame| frame.bytes).boxed()
    }

    /// The same in either form. If many gateways may be reading the file, they share the fetches
    /// that begin while `is_crowded` is true.
    pub fn read_frames(
        &self,
        root: &Root,
        range: Range<u64>,
        form: Form,
        is_crowded: Option<Arc<AtomicBool>>,
    ) -> BoxStream<'static, Result<Frame>> {
        // A keeper gathers a whole fetch before it sends any, so each takes twice as long.
        let is_shared = is_crowded.as_ref().is_some_and(|it| it.load(Ordering::Relaxed));
        let least_ahead_bytes = if is_shared { 2 * self.0.reading.read_ahead_bytes } else { 0 };
        assert!(range.start <= range.end && range.end <= root.size, "{range:?} of {}", root.size);
        if let Manifest::Embedded(bytes) = &root.manifest {
            let bytes = bytes.slice(range.start as usize..range.end as usize);
            return stream::iter((!bytes.is_empty()).then_some(Ok(Frame::raw(bytes)))).boxed();
        }
        let Reading { streams, waiting_room_bytes, read_ahead_bytes, .. } = &self.0.reading;
        let read_ahead_bytes = read_ahead_bytes.max(&least_ahead_bytes);
        let share_bytes = waiting_room_bytes / Arc::strong_count(streams) as u64;
        let reader = Reader {
            store: self.clone(),
            counted: Some((streams.clone(), self.0.reading.waiting_room.enter())),
            is_crowded,
            form,
            manifest: root.manifest.clone(),
            locations: self.locations_to_use(root),
            ahead: ReadAhead::new(range.clone(), share_bytes, *read_ahead_bytes),
            timetable: Timetable::new(range.clone()),
            planning: VecDeque::new(),
            expected: Arc::default(),
            remaining: range,
        };
        stream::try_unfold(reader, Reader::next_batch)
            .map_ok(|batch| stream::iter(batch.into_iter().map(Ok)))
            .try_flatten()
            .boxed()
    }

    /// Loads the tables that a read of `range` will need first. They are a thousandth of its bytes,
    /// but cost it two round trips. Where downloads are steered, another node will probably serve it,
    /// so only a long manifest is loaded, from which that node is chosen.
    pub async fn expect_read(&self, root: &Root, range: Range<u64>) -> Result<()> {
        const EXPECTED_BYTES: u64 = 256 << 20;
        if self.blocks().are_downloads_steered() {
            let Some(pages) = root.manifest.pages() else { return Ok(()) };
            return self.open_manifest(pages, &root.locations).await;
        }
        let range = range.start..range.end.min(range.start + EXPECTED_BYTES);
        let mut packs = Vec::new();
        for placed in self.first_runs(&root.manifest, range, plan::MAX_PIECES).await? {
            if packs.len() < EXPECTED_PACKS && !packs.contains(&placed.run.pack) {
                packs.push(placed.run.pack);
            }
        }
        try_join_all(packs.iter().map(|pack| self.open_pack(pack))).await.map(drop)
    }

    /// Plans `range`, with any guesses at its chunks, which must be kept until those are requested.
    /// There are none unless the chunks are `due`.
    async fn plan_located(
        &self,
        (manifest, locations): (&Manifest, Option<&Locations>),
        range: Range<u64>,
        due: Option<Instant>,
    ) -> Result<(Vec<Piece>, Vec<Arc<Guess>>)> {
        let guesses = match locations {
            Some(locations) => {
                Box::pin(self.open_located((manifest, locations), range.clone(), due)).await?
            }
            None => Vec::new(),
        };
        Ok((self.plan(manifest, range).await?, guesses))
    }

    /// The hashes and lengths of the chunks that overlap `range`, and where the first one starts.
    /// A list ends after about 65,536 chunks, which is 512 MiB of the smallest that Xet cuts.
    pub async fn list_chunks(
        &self,
        root: &Root,
        range: Range<u64>,
    ) -> Result<(u64, Vec<(Hash, u32)>)> {
        if let Manifest::Embedded(bytes) = &root.manifest {
            let only = (!bytes.is_empty()).then(|| (Hash::of_chunk(bytes), bytes.len() as u32));
            return Ok((0, only.into_iter().collect()));
        }
        let (mut start, mut rest, mut chunks) = (range.start, range, Vec::new());
        while !rest.is_empty() && chunks.len() < 1 << 16 {
            let pieces = self.plan(&root.manifest, rest.clone()).await?;
            // Only the very first piece can begin inside its chunk.
            start -= pieces[0].within.start as u64;
            rest.start += pieces.iter().map(|piece| piece.within.len() as u64).sum::<u64>();
            tessera_runtime::charge(4 * size_of::<(Hash, u32)>() * pieces.len()).await;
            chunks.extend(pieces.iter().map(|it| (it.entry().hash, it.entry().plain_bytes)));
            tokio::task::coop::consume_budget().await;
        }
        Ok((start, chunks))
    }
}

struct Reader {
    store: Store,
    /// Until its last batch, after which it reads nothing ahead, however long that takes to send.
    counted: Option<(Arc<()>, Claim)>,
    is_crowded: Option<Arc<AtomicBool>>,
    form: Form,
    manifest: Manifest,
    locations: Option<Arc<Locations>>,
    remaining: Range<u64>,
    ahead: ReadAhead,
    timetable: Timetable,
    /// Prefetches that are still loading tables, by the offset at which they start.
    planning: VecDeque<(u64, AbortOnDropHandle<()>)>,
    /// The chunks that are being fetched ahead. Their fetches may end with this reader.
    expected: Arc<Mutex<Vec<Expected<Error>>>>,
}

impl Reader {
    async fn next_batch(mut self) -> Result<Option<(Vec<Frame>, Self)>> {
        let Range { start, end } = self.remaining;
        if start == end {
            return Ok(None);
        }
        if let Some((pages, locations)) = self.manifest.pages().zip(self.locations.as_ref())
            && !self.store.0.reading.indexes.contains_key(pages)
        {
            Box::pin(self.store.open_manifest(pages, locations)).await?;
        }
        self.timetable.follow(start);
        // A read that is one batch looks for its chunks only once.
        let is_short = self.ahead.is_needless(start..end);
        let share = self.counted.as_mut().filter(|_| !is_short).map(|(_, claim)| {
            claim.share(self.ahead.wanted_bytes(start), self.store.0.reading.chunks.unread_bytes())
        });
        while let Some(step) = share.and_then(|share| self.ahead.next(start, share)) {
            let range = step.start..self.end_of_short_run(step).await;
            self.ahead.skip_to(range.end);
            let prefetch = self.prefetch(range.clone());
            self.planning.extend(prefetch.map(|task| (range.start, task)));
        }
        let batch = start..end.min(start + self.ahead.batch_bytes());
        // A batch that overtook its prefetch would cut one large fetch in two.
        while let Some((_, task)) = self.planning.pop_front_if(|(from, _)| *from < batch.end) {
            task.await.ok();
        }
        let due = (self.timetable.due_at(start), self.route());
        // A prefetch has used the locations for any other batch.
        let file = (&self.manifest, self.locations.as_deref().filter(|_| is_short));
        let (mut pieces, guesses) =
            self.store.plan_located(file, batch.clone(), unless_shared(due)).await?;
        let batch = start..start + pieces.iter().map(|it| it.within.len() as u64).sum::<u64>();
        // Its last chunk might be gone from the cache by the next batch, so all of it goes now.
        let last = pieces.last_mut().expect("a batch is not empty");
        let rest =
            (end - batch.end).min((last.entry().plain_bytes as usize - last.within.end) as u64);
        last.within.end += rest as usize;
        let batch = start..batch.end + rest;
        let interest = if is_short { Interest::New } else { Interest::Counted };
        let requested = self.store.request(&pieces, interest, due, self.form);
        drop(guesses);
        if requested.began_fetch {
            self.ahead.was_too_early(batch.end);
        }
        let mut frames = Vec::with_capacity(pieces.len());
        for (piece, chunk) in pieces.iter().zip(requested.chunks) {
            let frame = self.form.frame(piece, chunk.wait().await?, &self.store.0.reading.chunks);
            frames.push(frame.map_err(|error| Error::damaged(&piece.pack.hash, error))?);
        }
        self.store.0.metrics.read_bytes.inc_by(batch.end - batch.start);
        self.remaining.start = batch.end;
        self.counted.take_if(|_| self.remaining.is_empty());
        Ok(Some((frames, self)))
    }

    fn route(&self) -> Route {
        let is_crowded = self.is_crowded.as_ref().is_some_and(|it| it.load(Ordering::Relaxed));
        if is_crowded { Route::ForACrowd } else { Route::Cached }
    }

    /// Where a step had better end: cutting a run in two would cost another request.
    async fn end_of_short_run(&self, step: Range<u64>) -> u64 {
        let furthest = self.remaining.end.min(step.end + (step.end - step.start) / 2);
        if furthest == step.end {
            return step.end;
        }
        let runs = self.store.runs(&self.manifest, step.end - 1..step.end).await;
        let end = runs.ok().and_then(|runs| Some(runs.last()?.end()));
        end.filter(|end| *end <= furthest).unwrap_or(step.end)
    }

    /// Starts to bring a range into the cache. Any error is met again by the batch that needs it.
    fn prefetch(&self, range: Range<u64>) -> Option<AbortOnDropHandle<()>> {
        let (store, manifest) = (self.store.clone(), self.manifest.clone());
        let (due, form) = ((self.timetable.due_at(range.start), self.route()), self.form);
        let (locations, expected) = (self.locations.clone(), self.expected.clone());
        let is_first = range.start == self.remaining.start;
        let interest = if is_first { Interest::New } else { Interest::Further };
        let mut prefetch = Box::pin(async move {
            let file = (&manifest, locations.as_deref());
            if let Ok((pieces, _guesses)) =
                store.plan_located(file, range, unless_shared(due)).await
            {
                let chunks = store.request(&pieces, interest, due, form).chunks;
                let mut expected = expected.lock();
                expected.retain(|chunk| !chunk.is_over());
                expected.extend(chunks.into_iter().filter_map(|chunk| chunk.expect_later()));
            }
        });
        // With the tables at hand there is nothing to wait for, and a task would be wasted.
        let waits = (&mut prefetch).now_or_never().is_none();
        waits.then(|| AbortOnDropHandle::new(tokio::spawn(inherit(prefetch))))
    }
}

/// When chunks are due, unless a crowd wants them. Their keeper then fetches them for all, so nobody guesses.
fn unless_shared((at, route): (Instant, Route)) -> Option<Instant> {
    matches!(route, Route::Cached).then_some(at)
}
