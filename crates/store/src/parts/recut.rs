//! Cuts a file's seams again, so that it has the chunks, and so the Xet hash, that it would have if it had come whole.
//!
//! A chunk is *forced* if something other than its bytes decided where it ends. Cutting begins at each
//! of those, and goes on until it ends a chunk where a listed one ends. It holds one part's chunks at a time.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use bytes::{Bytes, BytesMut};
use futures::TryStreamExt;
use tessera_chunking::{Chunker, Hash, MAX_CHUNK_BYTES};

use super::ends::{Listing, REMNANTS_PER_PACK};
use super::{Part, Parts};
use crate::{Result, Root};

/// Cutting nearly always falls into step again within so much. Within a run of one byte it never does.
const FIRST_READ_BYTES: u64 = 4 * MAX_CHUNK_BYTES as u64;
const LONGEST_READ_BYTES: u64 = 4 << 20;
/// For the chunks that wait to be listed, and for those that are remembered.
const MOST_CHUNKS: usize = 1 << 16;

pub(super) struct Recut<'a> {
    parts: &'a Parts,
    /// Each part's chunks, which of their bytes are its own, and where those end in the file.
    spans: Vec<(Root, Range<u64>, u64)>,
    /// The end of the chunks that it has been given.
    offset: u64,
    cutting: Option<Cutting>,
    /// The next chunks of the file. They wait until the `new` ones among them have a pack.
    waiting: Vec<Hash>,
    new: BTreeMap<Hash, Bytes>,
    known: BTreeMap<Hash, Listing>,
}

struct Cutting {
    chunker: Chunker,
    began_at: u64,
    read_to: u64,
    /// The end of the chunks that have been taken from `ahead`.
    cut_at: u64,
    ahead: VecDeque<Bytes>,
}

#[tessera_runtime::boxed]
impl<'a> Recut<'a> {
    pub(super) fn new(parts: &'a Parts, all: &[Part]) -> Self {
        let mut end = 0;
        let place = |part: &Part| {
            end += part.size();
            (part.root.clone(), part.span(), end)
        };
        let (spans, (cutting, waiting, new, known)) =
            (all.iter().map(place).collect(), Default::default());
        Self { parts, spans, offset: 0, cutting, waiting, new, known }
    }

    /// Takes the next part's chunks, each with whether it is forced. Returns the file's next chunks, if any are ready.
    pub(super) async fn take(&mut self, chunks: &[(Listing, bool)]) -> Result<Vec<Listing>> {
        let (size, mut ready) = (self.size(), Vec::new());
        self.known.extend(chunks.iter().map(|(it, _)| (it.hash, *it)));
        for (chunk, is_forced) in chunks {
            let start = self.offset;
            self.offset += u64::from(chunk.bytes);
            let mut cutting = match self.cutting.take() {
                Some(cutting) => cutting,
                None if *is_forced && self.offset < size => Cutting::at(start),
                None => {
                    self.waiting.push(chunk.hash);
                    continue;
                }
            };
            while cutting.cut_at < self.offset {
                let plain = self.cut(&mut cutting).await?;
                let hash = *self.waiting.push_mut(Hash::of_chunk(&plain));
                if !self.known.contains_key(&hash) {
                    self.new.insert(hash, plain);
                }
                if self.new.len() == REMNANTS_PER_PACK {
                    ready.extend(self.flush().await?);
                }
            }
            self.cutting = (cutting.cut_at > self.offset).then_some(cutting);
        }
        if self.offset == size || self.waiting.len().max(self.known.len()) >= MOST_CHUNKS {
            ready.extend(self.flush().await?);
            self.known.clear();
        }
        Ok(ready)
    }

    fn size(&self) -> u64 {
        self.spans.last().map_or(0, |(.., end)| *end)
    }

    async fn cut(&self, cutting: &mut Cutting) -> Result<Bytes> {
        loop {
            if let Some(plain) = cutting.ahead.pop_front() {
                cutting.cut_at += plain.len() as u64;
                return Ok(plain);
            }
            let at = self.spans.partition_point(|(.., end)| *end <= cutting.read_to);
            let (root, span, end) = &self.spans[at];
            let (left, so_far) = (end - cutting.read_to, cutting.read_to - cutting.began_at);
            let length = so_far.clamp(FIRST_READ_BYTES, LONGEST_READ_BYTES).min(left);
            let range = span.end - left..span.end - left + length;
            let bytes: BytesMut = self.parts.store.read(root, range).try_collect().await?;
            cutting.read_to += bytes.len() as u64;
            let mut cut = Vec::new();
            cutting.chunker.push(bytes.freeze(), &mut cut);
            if cutting.read_to == self.size() {
                cut.extend(cutting.chunker.finish());
            }
            // A slice would keep its whole read in memory until it has a pack.
            cutting.ahead = cut.iter().map(|plain| Bytes::copy_from_slice(plain)).collect();
        }
    }

    async fn flush(&mut self) -> Result<Vec<Listing>> {
        if !self.new.is_empty() {
            let new = std::mem::take(&mut self.new).into_values().collect();
            let stored = self.parts.store_remnants(new).await?;
            self.known.extend(stored.iter().map(|it| (it.hash, *it)));
        }
        Ok(self.waiting.drain(..).map(|hash| self.known[&hash]).collect())
    }
}

impl Cutting {
    fn at(offset: u64) -> Self {
        let (chunker, ahead) = Default::default();
        Self { chunker, began_at: offset, read_to: offset, cut_at: offset, ahead }
    }
}
