//! Gets chunks that the cache lacks: neighbours in one request, and each chunk once however many
//! readers want it.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tessera_chunking::Hash;
use tessera_formats::Codec;
use tessera_objects::ObjectKey;
use tessera_runtime::compute;
use tokio::sync::{Semaphore, SetOnce};

use super::plan::Piece;
use super::{OpenPack, Reading};
use crate::{Error, Result, Store};

/// A request costs an object store about as much as this many unwanted bytes in another.
const LARGEST_GAP_BYTES: u64 = 512 << 10;

type Arrival = Arc<SetOnce<Result<Bytes>>>;

/// The fetches under way.
pub(super) struct Fetching {
    arrivals: Mutex<HashMap<(Hash, u32), Arrival>>,
    memory_kib: Semaphore,
    capacity_kib: u64,
}

impl Fetching {
    pub(super) fn new(memory_bytes: u64) -> Self {
        let capacity_kib = (memory_bytes >> 10).max(1);
        Self {
            arrivals: Mutex::default(),
            memory_kib: Semaphore::new(capacity_kib as usize),
            capacity_kib,
        }
    }
}

/// Whether a request should make its chunks look more popular.
#[derive(Clone, Copy)]
pub(super) enum Interest {
    New,
    /// The same reader asked for them earlier, when reading ahead.
    Counted,
}

pub(super) enum Chunk {
    Here(Bytes),
    Coming(Arrival),
}

impl Chunk {
    pub(super) async fn wait(self) -> Result<Bytes> {
        match self {
            Self::Here(plain) => Ok(plain),
            Self::Coming(arrival) => arrival.wait().await.clone(),
        }
    }
}

pub(super) struct Requested {
    /// The whole chunk of each piece.
    pub(super) chunks: Vec<Chunk>,
    /// Whether any was neither in the cache nor on its way.
    pub(super) began_fetch: bool,
}

impl Store {
    /// One whole chunk.
    pub(crate) async fn chunk(&self, pack: &Hash, number: u32) -> Result<Bytes> {
        let pack = self.open_pack(pack).await?;
        let entry = pack.table.entries().get(number as usize);
        let length =
            entry.ok_or_else(|| Error::damaged(&pack.hash, "a chunk is missing"))?.plain_bytes;
        let piece = Piece { pack, number, within: 0..length as usize };
        self.request(&[piece], Interest::New).chunks.remove(0).wait().await
    }

    /// Finds each piece's chunk in the cache or on its way, and starts fetching the rest.
    pub(super) fn request(&self, pieces: &[Piece], interest: Interest) -> Requested {
        let reading = &self.0.reading;
        let mut missing: BTreeMap<Hash, (&Arc<OpenPack>, Vec<u32>)> = BTreeMap::new();
        let mut chunks = Vec::with_capacity(pieces.len());
        for piece in pieces {
            let hash = &piece.entry().hash;
            let cached = match interest {
                Interest::New => reading.chunks.get(hash),
                Interest::Counted => reading.chunks.peek(hash),
            };
            chunks.push(cached.map(Chunk::Here).unwrap_or_else(|| {
                let mut arrivals = reading.fetching.arrivals.lock();
                // It may have arrived just now.
                if let Some(plain) = reading.chunks.peek(hash) {
                    return Chunk::Here(plain);
                }
                let arrival =
                    arrivals.entry((piece.pack.hash, piece.number)).or_insert_with(|| {
                        let (_, numbers) =
                            missing.entry(piece.pack.hash).or_insert((&piece.pack, Vec::new()));
                        numbers.push(piece.number);
                        Arrival::default()
                    });
                Chunk::Coming(arrival.clone())
            }));
        }
        let began_fetch = !missing.is_empty();
        for (pack, mut numbers) in missing.into_values() {
            numbers.sort_unstable();
            for neighbours in neighbours(pack, &numbers) {
                tokio::spawn(self.clone().deliver(pack.clone(), neighbours));
            }
        }
        Requested { chunks, began_fetch }
    }

    /// Fetches chunks, and hands them to the cache and to whoever waits for them.
    async fn deliver(self, pack: Arc<OpenPack>, numbers: Arc<[u32]>) {
        let Reading { chunks: cache, fetching, .. } = &self.0.reading;
        let entries = pack.table.entries();
        let plain_bytes: u64 =
            numbers.iter().map(|&n| u64::from(entries[n as usize].plain_bytes)).sum();
        self.0.metrics.missed_bytes.inc_by(plain_bytes);
        // The stored bytes and the decoded ones are in memory together.
        let needed_kib = ((2 * plain_bytes) >> 10).min(fetching.capacity_kib);
        let _memory = fetching.memory_kib.acquire_many(needed_kib as u32).await;

        let fetched = self.with_pack(pack.clone(), |pack| self.fetch(pack, numbers.clone())).await;
        for (position, &number) in numbers.iter().enumerate() {
            let chunk =
                fetched.as_ref().map(|chunks| chunks[position].clone()).map_err(Error::clone);
            if let Ok(plain) = &chunk {
                cache.insert(entries[number as usize].hash, plain.clone());
            }
            let arrival = fetching.arrivals.lock().remove(&(pack.hash, number));
            arrival.expect("only its fetch removes it").set(chunk).ok();
        }
        self.0.metrics.cached_bytes.set(cache.used_bytes() as i64);
    }

    /// Fetches, decodes and verifies some chunks, whose numbers ascend.
    async fn fetch(&self, pack: Arc<OpenPack>, numbers: Arc<[u32]>) -> Result<Vec<Bytes>> {
        let places: Option<Vec<_>> = numbers.iter().map(|&number| stored(&pack, number)).collect();
        let places = places.ok_or(Error::Gone { pack: pack.hash })?;
        let span = places[0].start..places[places.len() - 1].end;
        let bytes = self.fetch_range(&pack.object, span.clone()).await?;
        compute(move || {
            let decode = |(&number, place): (&u32, Range<u64>)| {
                let entry = &pack.table.entries()[number as usize];
                let stored = bytes
                    .slice((place.start - span.start) as usize..(place.end - span.start) as usize);
                // In the cache, a slice would keep the whole fetch alive.
                let stored = if entry.codec == Codec::Raw {
                    Bytes::copy_from_slice(&stored)
                } else {
                    stored
                };
                let plain = entry.decode(stored);
                plain.map_err(|error| Error::damaged(&pack.hash, error))
            };
            numbers.iter().zip(places).map(decode).collect()
        })
        .await
    }

    pub(super) async fn fetch_range(&self, object: &ObjectKey, range: Range<u64>) -> Result<Bytes> {
        let bytes = self.objects().get(object, range).await?;
        self.0.metrics.fetches.inc();
        self.0.metrics.fetched_bytes.inc_by(bytes.len() as u64);
        Ok(bytes)
    }
}

/// Where a chunk is in its pack's object, unless it has been swept.
fn stored(pack: &OpenPack, number: u32) -> Option<Range<u64>> {
    let entry = &pack.table.entries()[number as usize];
    entry.is_present().then(|| entry.stored.clone())
}

/// Splits ascending chunk numbers into groups that are each worth one request. A group may skip
/// chunks, but wastes at most half as many bytes as it uses.
fn neighbours(pack: &OpenPack, numbers: &[u32]) -> Vec<Arc<[u32]>> {
    let (mut used, mut wasted) = (0, 0);
    let mut groups = Vec::new();
    let mut group: Vec<u32> = Vec::new();
    for run in numbers.chunk_by(|a, b| a + 1 == *b) {
        let bytes =
            |chunks: Range<u32>| pack.plain_span(chunks).map_or(0, |span| span.len() as u64);
        let run_bytes = bytes(run[0]..run[run.len() - 1] + 1);
        let gap = group.last().map_or(0, |last| bytes(last + 1..run[0]));
        if gap > LARGEST_GAP_BYTES || 2 * (wasted + gap) > used + run_bytes {
            groups.push(std::mem::take(&mut group).into());
            (used, wasted) = (run_bytes, 0);
        } else {
            (used, wasted) = (used + run_bytes, wasted + gap);
        }
        group.extend_from_slice(run);
    }
    groups.push(group.into());
    groups
}
