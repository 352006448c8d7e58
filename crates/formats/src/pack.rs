//! Builds packs, from new chunks or from the survivors of a sweep.
//!
//! Invariant (reachable): compaction keeps the number, hash and length of every chunk, swept or
//! not. So the pack keeps its name, and no manifest changes.

use bytes::Bytes;
use tessera_chunking::Hash;

use crate::{ChunkSet, Codec, Encoded, Entry, Error, Result, Table, encode};

/// The most plain bytes in a pack. Both limits are Xet's, so that any upload fits as it is.
pub const MAX_PACK_BYTES: usize = 64 << 20;

/// The most chunks in a pack.
pub const MAX_PACK_CHUNKS: u32 = 8192;

/// A pack that is ready to be stored.
#[derive(Clone, PartialEq, Eq)]
pub struct Pack {
    /// Its name, which depends on the plain chunks alone.
    pub hash: Hash,
    /// The table, parsed.
    pub table: Table,
    /// How much of the object's front is the table.
    pub table_bytes: u32,
    /// Its object: the table, and then each stored chunk. Joining them would double the memory.
    pub parts: Vec<Bytes>,
}

impl Pack {
    /// A pack with only the `survivors` of the one that `table` describes.
    ///
    /// `stored` gives a survivor's stored bytes from the old object. They are verified, so that
    /// damage is never carried into a new object.
    pub fn compact(
        table: &Table,
        survivors: &ChunkSet,
        mut stored: impl FnMut(&Entry) -> Bytes,
    ) -> Result<Self> {
        if !table.present().contains_all(survivors) {
            return Err(Error::Damaged("pack's list of chunks"));
        }
        let mut entries = table.entries().to_vec();
        let mut chunks = Vec::with_capacity(survivors.len());
        for (number, entry) in (0..).zip(&mut entries) {
            let chunk = if survivors.contains(number) {
                let chunk = stored(entry);
                entry.decode(chunk.clone())?;
                chunk
            } else {
                Bytes::new()
            };
            entry.stored = 0..chunk.len() as u64;
            chunks.push(chunk);
        }
        Ok(Self::assemble(entries, chunks))
    }

    /// Its object, in one piece.
    pub fn object(&self) -> Bytes {
        self.parts.concat().into()
    }

    fn assemble(entries: Vec<Entry>, chunks: Vec<Bytes>) -> Self {
        let lengths = entries.iter().map(|entry| entry.span().len());
        assert!(lengths.eq(chunks.iter().map(Bytes::len)), "every chunk is at hand");
        let table = Table::lay_out(entries);
        let mut front = Vec::with_capacity(table.table_bytes() as usize);
        table.write(&mut front);
        let stored = chunks.into_iter().filter(|chunk| !chunk.is_empty());
        let parts = std::iter::once(front.into()).chain(stored).collect();
        Self { hash: table.pack_hash(), table_bytes: table.table_bytes(), table, parts }
    }
}

impl std::fmt::Debug for Pack {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "Pack({}, {} bytes)", self.hash, self.table.object_bytes())
    }
}

/// Gathers chunks into a pack.
#[derive(Debug, Default)]
pub struct PackBuilder {
    entries: Vec<Entry>,
    chunks: Vec<Bytes>,
    plain_bytes: usize,
}

impl PackBuilder {
    /// A builder with no chunks.
    pub fn new() -> Self {
        Self::default()
    }

    /// Whether there is room for one more chunk of this length.
    pub fn fits(&self, plain_bytes: usize) -> bool {
        self.len() < MAX_PACK_CHUNKS as usize && self.plain_bytes + plain_bytes <= MAX_PACK_BYTES
    }

    /// Encodes and appends a chunk that [fits](Self::fits), and returns its number.
    pub fn push(&mut self, hash: Hash, plain: &[u8]) -> u32 {
        self.push_encoded(hash, encode(plain))
    }

    /// Like [`Self::push`], for a chunk that was encoded elsewhere, such as on another thread.
    pub fn push_encoded(&mut self, hash: Hash, chunk: Encoded) -> u32 {
        let Encoded { codec, bytes, plain_bytes, checksum } = chunk;
        assert!(self.fits(plain_bytes as usize), "the pack is full");
        let stored = 0..bytes.len() as u64;
        self.entries.push(Entry { hash, plain_bytes, stored, codec, checksum });
        self.chunks.push(bytes);
        self.plain_bytes += plain_bytes as usize;
        self.len() as u32 - 1
    }

    /// Appends a chunk whose bytes are not to be had, so that later ones keep their numbers.
    pub fn push_absent(&mut self, hash: Hash, plain_bytes: u32) -> u32 {
        let nothing = Encoded { codec: Codec::Raw, bytes: Bytes::new(), plain_bytes, checksum: 0 };
        self.push_encoded(hash, nothing)
    }

    /// Gives up the stored bytes of the chunks so far, for the caller to keep somewhere else.
    pub fn take_stored(&mut self) -> Vec<Bytes> {
        std::mem::take(&mut self.chunks)
    }

    /// Takes back all that [`Self::take_stored`] has given, in order.
    pub fn put_back(&mut self, stored: Vec<Bytes>) {
        self.chunks.splice(..0, stored);
    }

    /// The number of chunks so far.
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// Whether there are no chunks yet.
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// The plain length of the chunks so far.
    pub fn plain_bytes(&self) -> usize {
        self.plain_bytes
    }

    /// Names the pack and lays out its object.
    pub fn finish(self) -> Pack {
        Pack::assemble(self.entries, self.chunks)
    }
}
