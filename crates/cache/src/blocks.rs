//! Objects as they are stored, cached in blocks by the gateway that keeps each.

use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, join_all, try_join_all};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::registry::Registry;
use quick_cache::sync::Cache;
use tessera_objects::{Error, NoDeleting, ObjectKey, Objects};
use tessera_runtime::Buffer;
use tessera_runtime::phase::{Phase, inherit, timed};
use tokio::time::Instant;

use crate::{DiskCache, MemoryCache, Promised, SharedFetches, Span};

/// About one stored chunk, so that rounding a range out to whole blocks wastes little.
pub(crate) const BLOCK_BYTES: u64 = 64 << 10;

/// Once its disks have declined an object, it is read through its keepers for this long.
const CROWDED_FOR: Duration = Duration::from_secs(1);
const MOST_CROWDED_OBJECTS: usize = 1024;

/// A digest of an object's key, and a block's number in it.
pub(crate) type BlockId = (u128, u32);

/// The other gateways.
pub trait Keepers: Send + Sync + 'static {
    /// Whether downloads are sent to the gateway that caches them. Asking a keeper then only adds a
    /// hop, except when a crowd makes many gateways read the same objects.
    fn are_downloads_steered(&self) -> bool;

    /// Exactly the bytes of a span, from its keeper. `None` if that is this node, or if the keeper
    /// does not answer: nobody waits for a peer.
    fn ask<'a>(&'a self, span: &'a Span) -> BoxFuture<'a, Option<Vec<Bytes>>>;

    /// The same for a node that relays a stripe, from one that is nearer to the stripe's keeper.
    fn ask_upstream<'a>(&'a self, span: &'a Span) -> BoxFuture<'a, Option<Vec<Bytes>>> {
        let _ = span;
        Box::pin(async { None })
    }

    /// Says how long this node then took to get the span by itself, which shows whether the keeper
    /// or the object store was at fault.
    fn note_own_fetch(&self, span: &Span, took: Duration) {
        let _ = (span, took);
    }
}

/// A way to an object's bytes that may do better than the object itself.
pub trait Source: Send + Sync + 'static {
    /// Exactly the bytes of `range`. Only if it `may_decline` can it fail as [`Error::Busy`].
    fn get<'a>(
        &'a self,
        object: &'a ObjectKey,
        range: Range<u64>,
        may_decline: bool,
    ) -> BoxFuture<'a, Result<Bytes, Error>>;
}

/// Reads objects through the cache. Clones share it.
#[derive(Clone)]
pub struct BlockCache(Arc<Shared>);

struct Shared {
    objects: Objects<NoDeleting>,
    memory: MemoryCache<BlockId>,
    disk: Option<DiskCache>,
    keeps_nothing: bool,
    flights: SharedFetches<BlockId, Error>,
    keepers: OnceLock<Box<dyn Keepers>>,
    /// When each object was last declined.
    crowded: Cache<ObjectKey, Instant>,
    source: OnceLock<Arc<dyn Source>>,
    from_peers: Counter,
    from_memory: Counter,
    from_disk: Counter,
    from_objects: Counter,
}

#[tessera_runtime::boxed]
impl BlockCache {
    /// A cache in front of `objects`. With no memory and no disk it only passes reads on.
    pub fn new(objects: Objects<NoDeleting>, memory_bytes: u64, disk: Option<DiskCache>) -> Self {
        Self(Arc::new(Shared {
            keeps_nothing: memory_bytes == 0 && disk.is_none(),
            memory: MemoryCache::new(memory_bytes),
            flights: SharedFetches::default(),
            keepers: OnceLock::new(),
            crowded: Cache::new(MOST_CROWDED_OBJECTS),
            source: OnceLock::new(),
            from_peers: Counter::default(),
            from_memory: Counter::default(),
            from_disk: Counter::default(),
            from_objects: Counter::default(),
            objects,
            disk,
        }))
    }

    /// Asks `source` for what it lacks, and not the objects themselves.
    #[must_use]
    pub fn reading_through(self, source: Arc<dyn Source>) -> Self {
        assert!(self.0.source.set(source).is_ok(), "a cache has one source");
        self
    }

    /// From now on, asks each object's keeper first. Until then this node keeps everything.
    pub fn share_with(&self, keepers: impl Keepers) {
        assert!(self.0.keepers.set(Box::new(keepers)).is_ok(), "a node has one set of peers");
    }

    /// See [`Keepers::are_downloads_steered`].
    pub fn are_downloads_steered(&self) -> bool {
        self.0.keepers.get().is_some_and(|keepers| keepers.are_downloads_steered())
    }

    /// Whether [`Self::get`] first tries the object store itself. The reader of a steered download
    /// caches its chunks, and nobody else will ask for its blocks.
    pub fn is_bypassed(&self, is_for_a_crowd: bool) -> bool {
        !is_for_a_crowd && self.are_downloads_steered() && self.0.disk.is_none()
    }

    /// The bytes of a span, in pieces. They have not been verified.
    pub async fn get(&self, span: &Span, is_for_a_crowd: bool) -> Result<Vec<Bytes>, Error> {
        let mut is_shared = is_for_a_crowd || !self.are_downloads_steered();
        // However large a crowd is, only three machines have the object on their own disks.
        let is_held_here = async || self.0.objects.holders_of(&span.object).await.include_own;
        if self.is_bypassed(false) && (!is_for_a_crowd || is_held_here().await) {
            match self.get_unless_crowded(&span.object, span.range.clone()).await {
                Err(Error::Busy) => is_shared = true,
                bytes => return Ok(vec![bytes?]),
            }
        }
        let Some(keepers) = self.0.keepers.get().filter(|_| is_shared) else {
            return self.get_as_keeper(span).await;
        };
        let parts = span.by_keeper();
        let gets = parts.iter().map(|part| self.get_through(&**keepers, part));
        Ok(try_join_all(Vec::from_iter(gets)).await?.concat())
    }

    async fn get_through(&self, keepers: &dyn Keepers, span: &Span) -> Result<Vec<Bytes>, Error> {
        if let Some(pieces) = timed(Phase::Peer, keepers.ask(span)).await {
            self.0.from_peers.inc_by(span.range.end - span.range.start);
            return Ok(pieces);
        }
        let began = Instant::now();
        let pieces = self.get_as_keeper(span).await?;
        keepers.note_own_fetch(span, began.elapsed());
        Ok(pieces)
    }

    /// Like [`Self::get`], but never asks a peer, so nodes that disagree cannot chase each other.
    pub async fn get_as_keeper(&self, span: &Span) -> Result<Vec<Bytes>, Error> {
        self.get_kept(span, false).await
    }

    /// The same, except that what it lacks comes from [upstream](Keepers::ask_upstream) if it can.
    pub async fn get_as_relay(&self, span: &Span) -> Result<Vec<Bytes>, Error> {
        self.get_kept(span, true).await
    }

    async fn get_kept(&self, span: &Span, is_relay: bool) -> Result<Vec<Bytes>, Error> {
        if self.0.keeps_nothing || span.range.end > span.object_bytes {
            return Ok(vec![self.get_uncached(&span.object, span.range.clone()).await?]);
        }
        let Shared { memory, flights, from_memory, .. } = &*self.0;
        let (object, mut missing) = (span.object_digest(), Vec::new());
        let promise = |number| match memory.get(&(object, number)) {
            Some(block) => {
                from_memory.inc_by(block.len() as u64);
                Promised::Here(block)
            }
            None => {
                let id = (object, number);
                flights.join(id, memory, &id, || missing.push(number), |()| {})
            }
        };
        let promised: Vec<_> = span.blocks().map(promise).collect();
        if !missing.is_empty() {
            tokio::spawn(inherit(self.clone().load(span.clone(), missing, is_relay)));
        }
        let mut pieces = Vec::with_capacity(promised.len());
        for (number, block) in span.blocks().zip(promised) {
            let (block, start) = (block.wait().await?, u64::from(number) * BLOCK_BYTES);
            memory.mark_read(&(object, number));
            let end = block.len().min((span.range.end - start) as usize);
            pieces.push(block.slice(span.range.start.saturating_sub(start) as usize..end));
        }
        Ok(pieces)
    }

    /// From the object store, past the cache.
    pub async fn get_uncached(
        &self,
        object: &ObjectKey,
        range: Range<u64>,
    ) -> Result<Bytes, Error> {
        self.offer_get(object, range, false).await
    }

    /// The same, unless the object had better be read through its keepers. That is [`Error::Busy`].
    pub async fn get_unless_crowded(
        &self,
        object: &ObjectKey,
        range: Range<u64>,
    ) -> Result<Bytes, Error> {
        if self.0.crowded.get(object).is_some_and(|at| at.elapsed() < CROWDED_FOR) {
            return Err(Error::Busy);
        }
        let answer = self.offer_get(object, range, true).await;
        if let Err(Error::Busy) = answer {
            self.0.crowded.insert(object.clone(), Instant::now());
        }
        answer
    }

    async fn offer_get(
        &self,
        object: &ObjectKey,
        range: Range<u64>,
        may_decline: bool,
    ) -> Result<Bytes, Error> {
        let get = match self.0.source.get() {
            Some(source) => source.get(object, range, may_decline),
            None => Box::pin(self.0.objects.offer_get(object, range, may_decline)),
        };
        self.counted(get).await
    }

    /// From this very object, for a reader who doubts what it was given.
    pub async fn get_directly(
        &self,
        object: &ObjectKey,
        range: Range<u64>,
    ) -> Result<Bytes, Error> {
        self.counted(self.0.objects.get(object, range)).await
    }

    async fn counted(
        &self,
        get: impl Future<Output = Result<Bytes, Error>>,
    ) -> Result<Bytes, Error> {
        let bytes = timed(Phase::ObjectStore, get).await?;
        self.0.from_objects.inc_by(bytes.len() as u64);
        Ok(bytes)
    }

    /// Lands the flights of some blocks, whose numbers ascend.
    async fn load(self, span: Span, mut numbers: Vec<u32>, is_relay: bool) {
        let object = span.object_digest();
        if let Some(disk) = &self.0.disk {
            let found = disk.read(numbers.iter().map(|&number| (object, number))).await;
            numbers.retain(|&number| !found.iter().any(|(id, _)| id.1 == number));
            for (id, block) in found {
                self.0.from_disk.inc_by(block.len() as u64);
                self.land(id, Ok(block));
            }
        }
        let runs = numbers
            .chunk_by(|a, b| a + 1 == *b)
            .map(|run| self.load_run(&span, object, run, is_relay));
        join_all(runs.collect::<Vec<_>>()).await;
    }

    async fn load_run(&self, span: &Span, object: u128, run: &[u32], is_relay: bool) {
        let start = u64::from(run[0]) * BLOCK_BYTES;
        let end = span.object_bytes.min(start + run.len() as u64 * BLOCK_BYTES);
        let ids = run.iter().map(|&number| (object, number));
        let relayed = match self.0.keepers.get().filter(|_| is_relay) {
            Some(keepers) => keepers.ask_upstream(&span.part(start..end)).await,
            None => None,
        };
        let loaded = match relayed {
            Some(pieces) => {
                self.0.from_peers.inc_by(end - start);
                Ok(pieces.concat().into())
            }
            None => self.get_uncached(&span.object, start..end).await,
        };
        match loaded {
            Ok(bytes) => {
                let copies = bytes.chunks(BLOCK_BYTES as usize).map(Buffer::copy_of);
                let blocks: Vec<_> = ids
                    .zip(copies)
                    .inspect(|(id, block)| self.land(*id, Ok(block.clone())))
                    .collect();
                if let Some(disk) = &self.0.disk {
                    disk.write_behind(blocks);
                }
            }
            Err(error) => ids.for_each(|id| self.land(id, Err(error.clone()))),
        }
    }

    fn land(&self, id: BlockId, block: Result<Bytes, Error>) {
        self.0.flights.land(&id, &self.0.memory, id, block);
    }

    /// Adds counts of stored bytes, by where they were found.
    pub fn register_metrics(&self, registry: &mut Registry) {
        let Shared { from_peers, from_memory, from_disk, from_objects, .. } = &*self.0;
        for (name, help, counter) in [
            ("cache_peer_bytes", "Stored bytes that came from another gateway", from_peers),
            ("cache_memory_bytes", "Stored bytes that were found in memory", from_memory),
            ("cache_disk_bytes", "Stored bytes that were found on disk", from_disk),
            ("fetched_bytes", "Stored bytes fetched from the object store for reads", from_objects),
        ] {
            registry.register(name, help, counter.clone());
        }
    }
}
