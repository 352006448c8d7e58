//! The one place where the stored bytes of a pack become its chunks.
//!
//! Every way of reading is asynchronous, so that a codec may fetch whatever else it needs.
//!
//! Invariant (exact): a chunk leaves here only if it has passed its checksum. Those that are used to
//! judge or rewrite a pack must have their hashes too.

use std::collections::{BTreeMap, VecDeque};

use bytes::{Buf, Bytes};
use tessera_chunking::{Hash, MAX_CHUNK_BYTES};
use tessera_formats::{ChunkSet, Entry, Error, Pack, Table};
use tessera_runtime::{Buffer, background};

use super::Form;

/// These decode in a quarter of a millisecond, so it is done in place.
const CHUNKS_PER_TURN: usize = 8;

/// Some chunks of one pack, as they were fetched.
pub struct PackReader {
    chunks: Vec<Fetched>,
}

struct Fetched {
    number: u32,
    entry: Entry,
    stored: Bytes,
}

impl Fetched {
    fn proven(&self) -> Option<Bytes> {
        let plain = self.entry.decode(self.stored.clone()).ok()?;
        (Hash::of_chunk(&plain) == self.entry.hash).then_some(plain)
    }
}

#[tessera_runtime::boxed]
impl PackReader {
    /// Those of the `wanted` chunks that `table` places within `object`, which may be cut short.
    pub fn of_object(table: &Table, object: &Bytes, wanted: &ChunkSet) -> Self {
        let entries = (0..).zip(table.entries());
        let entries = entries.filter(|(number, it)| it.is_present() && wanted.contains(*number));
        let chunks = entries.filter_map(|(number, entry)| {
            let stored = object.slice_ref(object.get(entry.span())?);
            Some(Fetched { number, entry: entry.clone(), stored })
        });
        Self { chunks: chunks.collect() }
    }

    /// The present chunks with these ascending `numbers`. The `pieces` begin with the first of them,
    /// and reach to the end of the last.
    pub(crate) fn of_span(table: &Table, numbers: &[u32], pieces: Vec<Bytes>) -> Self {
        let (mut pieces, mut position) = (Pieces(pieces.into()), None);
        let chunks = numbers.iter().map(|&number| {
            let entry = table.entries()[number as usize].clone();
            let span = entry.span();
            pieces.skip(span.start - position.replace(span.end).unwrap_or(span.start));
            Fetched { number, entry, stored: pieces.take(span.len()) }
        });
        Self { chunks: chunks.collect() }
    }

    /// Each chunk's entry in the cache. A reader is waiting, so this does not leave its thread.
    pub(super) async fn for_cache(self, form: Form) -> Vec<(u32, Result<Bytes, Error>)> {
        let mut entries = Vec::with_capacity(self.chunks.len());
        for Fetched { number, entry, stored } in self.chunks {
            entries.push((number, form.keep(&entry, &stored)));
            if entries.len().is_multiple_of(CHUNKS_PER_TURN) {
                tokio::task::yield_now().await;
            }
        }
        entries
    }

    /// Fails unless every chunk passes its checksum. If it `keeps` them, it returns their plain bytes.
    pub(super) async fn read_back(self, keeps: bool) -> Result<Vec<(Hash, Bytes)>, Error> {
        background(move || {
            let (mut scratch, mut kept) = (Buffer::new(MAX_CHUNK_BYTES), Vec::new());
            for Fetched { entry, stored, .. } in self.chunks {
                match keeps {
                    true => kept.push((entry.hash, Form::Plain.keep(&entry, &stored)?)),
                    false => {
                        entry.decode_into(&stored, &mut scratch[..entry.plain_bytes as usize])?
                    }
                }
            }
            Ok(kept)
        })
        .await
    }

    /// The plain bytes of each chunk that has its hash.
    pub async fn sound_chunks(self) -> BTreeMap<u32, Bytes> {
        let plain = |chunk: &Fetched| Some((chunk.number, chunk.proven()?));
        background(move || self.chunks.iter().filter_map(plain).collect()).await
    }

    /// The numbers of those chunks. Their bytes are not kept.
    pub(crate) async fn sound_numbers(self) -> ChunkSet {
        let number = |chunk: &Fetched| chunk.proven().map(|_| chunk.number);
        background(move || self.chunks.iter().filter_map(number).collect()).await
    }

    /// A pack with only the `survivors` of the one in `object`, or `None` if any of them is damaged.
    pub async fn compact(table: Table, object: Bytes, survivors: ChunkSet) -> Option<Pack> {
        let stored = move |entry: &Entry| {
            object.get(entry.span()).map(|found| object.slice_ref(found)).unwrap_or_default()
        };
        background(move || Pack::compact(&table, &survivors, stored).ok()).await
    }
}

/// The table at the start of `object`. The pack's name vouches for it, and its hashes for the chunks.
pub(crate) async fn table_of(pack: Hash, object: &Bytes) -> Option<Table> {
    let object = object.clone();
    background(move || Table::of_pack(pack, &object)).await
}

/// The bytes of a span, to be taken in order. There are as many as were asked for.
struct Pieces(VecDeque<Bytes>);

impl Pieces {
    fn skip(&mut self, mut length: usize) {
        while let Some(piece) = self.0.pop_front_if(|piece| piece.len() <= length) {
            length -= piece.len();
        }
        if length > 0 {
            self.0[0].advance(length);
        }
    }

    fn take(&mut self, length: usize) -> Bytes {
        if self.0[0].len() >= length {
            return self.0[0].split_to(length);
        }
        let mut joined = Vec::with_capacity(length);
        for piece in &self.0 {
            joined.extend_from_slice(&piece[..piece.len().min(length - joined.len())]);
            if joined.len() == length {
                break;
            }
        }
        self.skip(length);
        joined.into()
    }
}
