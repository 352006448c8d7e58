//! Lets a part share the chunks that its ends cut in two (`journal/parts.md`).
//!
//! A short run of unknown chunks beside a known one is compared with what lies there in a source. If
//! the bytes are the same, the source's chunks take its place. At an end of the part, one of those may
//! reach beyond it. The same step finds the chunks that the source's own parts once cut in two.
//!
//! Invariant (saved): the chunks that are put in are cut from the part's own bytes, and only what
//! overhangs comes from the source. So a wrong match could cost space, and never a byte.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::BytesMut;
use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use tessera_chunking::{Chunker, Hash, MAX_CHUNK_BYTES};

use super::Chunk;
use super::known::Known;
use crate::{Root, Store};

/// Cutting nearly always falls into step again within so much.
const LONGEST_RUN_BYTES: u64 = 8 * MAX_CHUNK_BYTES as u64;
const TIME_LIMIT: Duration = Duration::from_secs(4);

/// A chunk at one end of a part, of which only some belongs to the part.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Overhang {
    pub(crate) chunk: Hash,
    pub(crate) inside_bytes: u64,
    pub(crate) outside_bytes: u64,
}

pub(super) struct PartBoundaries {
    /// How much of the part lies beyond the present window.
    left_bytes: u64,
    /// If so, it takes over no chunk that ends where a part of its source did.
    cuts_as_if_whole: bool,
    /// The chunk before that window.
    last_chunk: Option<Hash>,
    /// The sources that have been listed, for as long as they are looked in.
    stretches: Vec<Arc<Stretch>>,
    /// At the part's start, and at its end.
    pub(super) overhangs: [Option<Overhang>; 2],
}

/// Consecutive unknown chunks.
struct Run<'a> {
    chunks: &'a [Chunk],
    /// The chunk before them, and the one after.
    neighbours: [Option<Hash>; 2],
    /// Whether they begin the part, and whether they end it.
    is_at_end: [bool; 2],
}

/// Some consecutive chunks of a source.
struct Stretch {
    root: Root,
    range: Range<u64>,
    chunks: Vec<(Hash, Range<u64>)>,
}

#[tessera_runtime::boxed]
impl PartBoundaries {
    pub(super) fn new(part_bytes: u64, cuts_as_if_whole: bool) -> Self {
        Self {
            left_bytes: part_bytes,
            cuts_as_if_whole,
            last_chunk: None,
            stretches: Vec::new(),
            overhangs: [None; 2],
        }
    }

    /// Replaces what runs it can in the next window, looking in a range of each of the `sources`.
    pub(super) async fn mend(
        &mut self,
        store: &Store,
        window: &mut Vec<Chunk>,
        sources: Vec<(&Root, Range<u64>)>,
        known: &Known,
    ) {
        self.left_bytes -= length(window);
        self.stretches.retain(|stretch| sources.iter().any(|source| stretch.is_of(source)));
        let mending = async {
            for source in sources {
                self.mend_from(store, window, source, known).await;
            }
        };
        tokio::time::timeout(TIME_LIMIT, mending).await.ok();
        self.last_chunk = window.last().map(|chunk| chunk.hash);
    }

    async fn mend_from(
        &mut self,
        store: &Store,
        window: &mut Vec<Chunk>,
        source: (&Root, Range<u64>),
        known: &Known,
    ) {
        let is_known = |chunk: &Chunk| known.place_of(&chunk.hash).is_some();
        let mut end = window.len();
        // From the back, so that what is put in moves no run that is still to come.
        while let Some(last) = window[..end].iter().rposition(|chunk| !is_known(chunk)) {
            let places = window[..last].iter().rposition(is_known).map_or(0, |at| at + 1)..last + 1;
            end = places.start;
            if length(&window[places.clone()]) > LONGEST_RUN_BYTES {
                continue;
            }
            let before = window[..places.start].last().map(|it| it.hash).or(self.last_chunk);
            let run = Run {
                chunks: &window[places.clone()],
                neighbours: [before, window.get(places.end).map(|it| it.hash)],
                is_at_end: [before.is_none(), self.left_bytes == 0 && places.end == window.len()],
            };
            let Some(stretch) = self.stretch(store, &source).await else { return };
            if let Some((chunks, overhangs)) = stretch.recut(store, &run, known).await
                && (!self.cuts_as_if_whole || chunks.iter().all(ends_by_its_content))
            {
                window.splice(places, chunks);
                self.overhangs = [0, 1].map(|end| self.overhangs[end].or(overhangs[end]));
            }
        }
    }

    async fn stretch(
        &mut self,
        store: &Store,
        source: &(&Root, Range<u64>),
    ) -> Option<Arc<Stretch>> {
        if let Some(listed) = self.stretches.iter().find(|stretch| stretch.is_of(source)) {
            return Some(listed.clone());
        }
        let listed = Stretch::list(store, source.0, source.1.clone()).await?;
        Some(self.stretches.push_mut(listed.into()).clone())
    }
}

impl Stretch {
    async fn list(store: &Store, root: &Root, range: Range<u64>) -> Option<Self> {
        let (mut offset, listed) = store.list_chunks(root, range.clone()).await.ok()?;
        let place = |(hash, bytes)| {
            offset += u64::from(bytes);
            (hash, offset - u64::from(bytes)..offset)
        };
        Some(Self { root: root.clone(), range, chunks: listed.into_iter().map(place).collect() })
    }

    fn is_of(&self, (root, range): &(&Root, Range<u64>)) -> bool {
        (self.root.file_hash, &self.range) == (root.file_hash, range)
    }

    /// The source's chunks that hold the bytes of `run`, if it has those beside the same neighbour.
    async fn recut(
        &self,
        store: &Store,
        run: &Run<'_>,
        known: &Known,
    ) -> Option<(Vec<Chunk>, [Option<Overhang>; 2])> {
        let span_of = |hash| self.chunks.iter().find(|it| Some(it.0) == hash).map(|it| &it.1);
        let start = match run.neighbours.map(span_of) {
            [Some(before), _] => before.end,
            [None, after] => after?.start.checked_sub(length(run.chunks))?,
        };
        let ours = start..start + length(run.chunks);
        let first = self.chunks.partition_point(|(_, span)| span.end <= ours.start);
        let theirs =
            &self.chunks[first..self.chunks.partition_point(|(_, span)| span.start < ours.end)];
        let ends = [theirs.first()?, theirs.last()?];
        let outside =
            [ours.start.checked_sub(ends[0].1.start)?, ends[1].1.end.checked_sub(ours.end)?];
        if [0, 1].into_iter().any(|end| outside[end] > 0 && !run.is_at_end[end])
            || theirs.iter().any(|(hash, _)| known.place_of(hash).is_none())
        {
            return None;
        }
        let read = |range| store.read(&self.root, range).try_collect::<BytesMut>();
        let mut bytes = read(ends[0].1.start..ours.start).await.ok()?;
        bytes.extend(run.chunks.iter().map(|chunk| chunk.plain.clone()));
        bytes.unsplit(read(ours.end..ends[1].1.end).await.ok()?);
        let cut = |(hash, span): &(Hash, Range<u64>)| {
            let chunk = Chunk::new(bytes.split_to((span.end - span.start) as usize).freeze());
            (chunk.hash == *hash).then_some(chunk)
        };
        let overhangs = [0, 1].map(|end| {
            let ((chunk, span), outside_bytes) = (ends[end].clone(), outside[end]);
            let inside_bytes = span.end - span.start - outside_bytes;
            (outside_bytes > 0).then_some(Overhang { chunk, inside_bytes, outside_bytes })
        });
        Some((theirs.iter().map(cut).collect::<Option<_>>()?, overhangs))
    }
}

fn length(chunks: &[Chunk]) -> u64 {
    chunks.iter().map(|chunk| chunk.plain.len() as u64).sum()
}

fn ends_by_its_content(chunk: &Chunk) -> bool {
    let mut cut = Vec::new();
    Chunker::new().push(chunk.plain.clone(), &mut cut);
    cut.first().is_some_and(|first| first.len() == chunk.plain.len())
}
