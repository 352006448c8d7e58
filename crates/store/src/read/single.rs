//! Reads a file for its hash, in steps that are under way side by side. The same reading serves as its
//! inspection. Unlike a download, it holds what it has read ahead, so its speed does not rest on the cache.
//!
//! Invariant (saved): a chunk of a pack that is to be inspected is handed out only once this reading has
//! read it back, as `inspect.rs` does. So what has been hashed has been inspected.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::{BoxFuture, try_join_all};
use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use tessera_chunking::Hash;
use tessera_formats::ChunkSet;
use tessera_runtime::apart;
use tokio::time::Instant;

use super::fetch::Interest;
use super::inspect::DEFERENCE;
use super::plan::Piece;
use super::{Form, OpenPack, PackReading, Route};
use crate::{Error, Result, Root, Store};

/// A step usually takes one request.
const STEP_BYTES: u64 = 4 << 20;
/// With a quarter of a second for each, these bring a copy 100 MB/s.
const COPY_STEPS_AT_ONCE: usize = 6;
/// Beyond this many, what has been read of packs is forgotten, and may be read again.
const REMEMBERED_PACKS: usize = 256;

/// How the chunks of one pack are to be read.
pub(crate) enum Provide {
    /// From the cache if they are there.
    AnyWay,
    /// Past every cache. With it comes the pack's table, if that is known to be current.
    ReadBack(Option<Arc<OpenPack>>),
}

/// What has been read back of each pack. The files of a shard share it.
#[derive(Default)]
pub(crate) struct SingleReading(Mutex<BTreeMap<Hash, Arc<Progress>>>);

struct Progress {
    reading: PackReading,
    sound: Mutex<ChunkSet>,
}

/// The next few megabytes, which are on their way whether or not anyone waits for them.
type Step = BoxFuture<'static, Result<Vec<Bytes>>>;

/// Chunks that one step has to read back.
type Unread = (Arc<Progress>, ChunkSet);

#[tessera_runtime::boxed]
impl SingleReading {
    /// The memory of each step of a reading of so many `bytes`. It holds its chunks plain and stored,
    /// and its reader may hold those of the step before.
    pub(crate) fn memory_of_steps(bytes: u64) -> impl Iterator<Item = u64> {
        (0..bytes).step_by(STEP_BYTES as usize).map(move |start| 3 * STEP_BYTES.min(bytes - start))
    }

    /// The bytes of a file in `range`, step by step. So many steps are under way `at_once`.
    pub(crate) fn read<'a>(
        &'a self,
        store: &'a Store,
        (root, range): (&'a Root, Range<u64>),
        at_once: usize,
        provide: impl Fn(&Hash) -> Provide + Send + 'a,
    ) -> BoxStream<'a, Result<Vec<Bytes>>> {
        let begin = move |pieces: Vec<Piece>| begin(store, self.unread(&pieces, &provide), pieces);
        plans(store, root, range).map_ok(begin).try_buffered(at_once).boxed()
    }

    /// The steps of a reading that inspects nothing. Each begins when it is taken from the stream.
    pub(crate) fn uninspected_steps<'a>(
        store: &'a Store,
        root: &'a Root,
        range: Range<u64>,
    ) -> BoxStream<'a, Result<Step>> {
        plans(store, root, range).map_ok(|pieces| begin(store, Vec::new(), pieces)).boxed()
    }

    fn unread(&self, pieces: &[Piece], provide: &dyn Fn(&Hash) -> Provide) -> Vec<Unread> {
        let (mut wanted, mut packs) = (BTreeMap::<_, ChunkSet>::new(), self.0.lock());
        pieces.iter().for_each(|it| wanted.entry(it.pack.hash).or_default().insert(it.number));
        if packs.len() > REMEMBERED_PACKS {
            packs.retain(|pack, _| wanted.contains_key(pack));
        }
        let unread = wanted.into_iter().filter_map(|(pack, chunks)| {
            let Provide::ReadBack(current) = provide(&pack) else { return None };
            let progress = packs.entry(pack).or_insert_with(|| {
                Arc::new(Progress {
                    reading: PackReading::new(pack, current),
                    sound: Mutex::default(),
                })
            });
            let unread = chunks.difference(&progress.sound.lock());
            (!unread.is_empty()).then(|| (progress.clone(), unread))
        });
        unread.collect()
    }
}

#[tessera_runtime::boxed]
impl Store {
    /// A whole file, for a copy that its upload is waiting for. The upload's own chunks are passing through
    /// the cache, and would push out what a download reads ahead. So while memory is plentiful, this holds it.
    pub fn read_for_a_copy(&self, root: &Root) -> BoxStream<'static, Result<Bytes>> {
        let bytes = SingleReading::memory_of_steps(root.size).take(COPY_STEPS_AT_ONCE).sum::<u64>();
        let memory = self.0.memory.take_if_plentiful(bytes as usize);
        let Some(memory) = memory.filter(|_| !root.manifest.is_embedded()) else {
            return self.read(root, 0..root.size);
        };
        let reading = (self.clone(), root.clone(), 0..root.size);
        let steps = stream::try_unfold(reading, |(store, root, rest)| async move {
            let plan = next_plan(&store, &root, rest).await?;
            Ok(plan.map(|(pieces, rest)| (begin(&store, Vec::new(), pieces), (store, root, rest))))
        });
        let read_bytes = self.0.metrics.read_bytes.clone();
        let pieces = steps.try_buffered(COPY_STEPS_AT_ONCE).map_ok(move |step: Vec<Bytes>| {
            let _held_by_this_closure = &memory;
            read_bytes.inc_by(step.iter().map(|piece| piece.len() as u64).sum());
            stream::iter(step).map(Ok)
        });
        pieces.try_flatten().boxed()
    }
}

fn plans<'a>(
    store: &'a Store,
    root: &'a Root,
    range: Range<u64>,
) -> impl Stream<Item = Result<Vec<Piece>>> + 'a {
    stream::try_unfold(range, move |rest| next_plan(store, root, rest))
}

/// The pieces of the next step, and the range that is left after it.
async fn next_plan(
    store: &Store,
    root: &Root,
    Range { start, end }: Range<u64>,
) -> Result<Option<(Vec<Piece>, Range<u64>)>> {
    if start == end {
        return Ok(None);
    }
    let mut pieces = store.plan(&root.manifest, start..end.min(start + STEP_BYTES)).await?;
    let planned = start + pieces.iter().map(|it| it.within.len() as u64).sum::<u64>();
    // Otherwise the next step would fetch this chunk again.
    let last = pieces.last_mut().expect("the range is not empty");
    let rest = (end - planned).min(u64::from(last.entry().plain_bytes) - last.within.end as u64);
    last.within.end += rest as usize;
    Ok(Some((pieces, planned + rest..end)))
}

fn begin(store: &Store, unread: Vec<Unread>, pieces: Vec<Piece>) -> Step {
    Box::pin(apart(take_step(store.clone(), unread, pieces)))
}

async fn take_step(store: Store, unread: Vec<Unread>, pieces: Vec<Piece>) -> Result<Vec<Bytes>> {
    let (cache, read_back) = (&store.0.reading.chunks, Mutex::new(HashMap::new()));
    // A copy to the legacy hub, or the file's first pull, may be about to want it.
    let keep = |hash, chunk: Bytes| {
        cache.insert(hash, chunk.clone());
        read_back.lock().insert(hash, chunk);
    };
    let is_unread = |piece: &Piece| {
        let has = |(progress, chunks): &Unread| {
            progress.reading.pack == piece.pack.hash && chunks.contains(piece.number)
        };
        unread.iter().any(has)
    };
    let others = Vec::from_iter(pieces.iter().filter(|piece| !is_unread(piece)).cloned());
    let due = (Instant::now() + DEFERENCE, Route::Alone);
    let mut requested = store.request(&others, Interest::New, due, Form::Plain).chunks.into_iter();
    try_join_all(unread.iter().map(async |(progress, chunks)| {
        progress.reading.read_chunks(&store, chunks, &keep).await?;
        let mut sound = progress.sound.lock();
        *sound = sound.union(chunks);
        Ok::<_, Error>(())
    }))
    .await?;

    let mut bytes = Vec::with_capacity(pieces.len());
    for piece in &pieces {
        let chunk = match is_unread(piece) {
            true => read_back.lock()[&piece.entry().hash].clone(),
            false => requested.next().expect("it was requested").wait().await?,
        };
        let frame = Form::Plain.frame(piece, chunk, cache);
        bytes.push(frame.map_err(|error| Error::damaged(&piece.pack.hash, error))?.bytes);
    }
    Ok(bytes)
}
