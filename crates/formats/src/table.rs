//! The table at the front of a pack, and verified access to the chunks that it lists.
//!
//! Invariant (exact): [`Entry::decode`] and [`Entry::decode_into`] succeed only with the length and
//! checksum of the *plain* bytes, so they catch a fault in the codec as well as one in the disk.
//!
//! ```text
//! header    "TPAK" | version u8 | chunk count u32                     (integers are little-endian)
//! entries   hash [32] | plain bytes u32 | stored bytes u32 | checksum u32 | codec u8
//! trailer   checksum of the header and entries u32
//! chunks    stored bytes, back to back; one that was swept has none
//! ```

use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};
use tessera_chunking::{Hash, MAX_CHUNK_BYTES, TreeHasher};

use crate::codec::{self, Codec, checksum};
use crate::{ChunkSet, Error, MAX_PACK_CHUNKS, Result};

const MAGIC: &[u8; 4] = b"TPAK";
const VERSION: u8 = 1;
const HEADER_BYTES: usize = 9;
pub(crate) const ENTRY_BYTES: usize = 45;
const TRAILER_BYTES: usize = 4;
const FORMAT: &str = "pack's table";

/// One chunk of a pack.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    /// The chunk's name.
    pub hash: Hash,
    /// Its length when decoded.
    pub plain_bytes: u32,
    /// Where its stored bytes lie in the object. This is empty once it has been swept.
    pub stored: Range<u64>,
    /// How the stored bytes are encoded.
    pub codec: Codec,
    /// The [`checksum`] of the plain bytes.
    pub checksum: u32,
}

impl Entry {
    /// Whether the object still holds this chunk.
    pub fn is_present(&self) -> bool {
        !self.stored.is_empty()
    }

    /// [`Self::stored`], as indices into the whole object.
    pub fn span(&self) -> Range<usize> {
        self.stored.start as usize..self.stored.end as usize
    }

    /// Decodes and verifies the chunk. A raw one is not copied.
    pub fn decode(&self, stored: Bytes) -> Result<Bytes> {
        if self.codec == Codec::Raw {
            return self.verify(&stored).map(|()| stored);
        }
        let mut plain = vec![0; self.plain_bytes as usize];
        self.decode_into(&stored, &mut plain)?;
        Ok(plain.into())
    }

    /// The verified chunk, if the whole `object` has it and it is sound.
    pub fn read_from(&self, object: &Bytes) -> Option<Bytes> {
        let stored = object.get(self.span()).filter(|_| self.is_present())?;
        self.decode(object.slice_ref(stored)).ok()
    }

    /// Decodes and verifies the chunk into `plain`, which must be [`Self::plain_bytes`] long.
    pub fn decode_into(&self, stored: &[u8], plain: &mut [u8]) -> Result<()> {
        assert_eq!(plain.len(), self.plain_bytes as usize);
        codec::decode(self.codec, stored, plain).ok_or(Error::DamagedChunk(self.hash))?;
        self.verify(plain)
    }

    /// Checks plain bytes, such as those from a cache, against the length and checksum.
    pub fn verify(&self, plain: &[u8]) -> Result<()> {
        let intact = plain.len() == self.plain_bytes as usize && checksum(plain) == self.checksum;
        intact.then_some(()).ok_or(Error::DamagedChunk(self.hash))
    }
}

/// A pack's chunks, by number. Swept chunks keep their place, so a pack never changes its name.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Table {
    entries: Vec<Entry>,
}

impl Table {
    /// The longest that a table can be.
    pub const MAX_BYTES: u32 = Self::bytes_for(MAX_PACK_CHUNKS);

    /// The length of the table of a pack with so many chunks.
    pub const fn bytes_for(chunks: u32) -> u32 {
        (HEADER_BYTES + TRAILER_BYTES) as u32 + ENTRY_BYTES as u32 * chunks
    }

    /// How many chunks a table of this length has, if it is of the first version.
    pub fn chunks_in_version_one(table_bytes: u32) -> u32 {
        table_bytes.saturating_sub(Self::bytes_for(0)) / ENTRY_BYTES as u32
    }

    /// Places entries back to back after the table, keeping only the lengths of their ranges.
    pub(crate) fn lay_out(mut entries: Vec<Entry>) -> Self {
        let mut end = u64::from(Self::bytes_for(entries.len() as u32));
        for Entry { stored, .. } in &mut entries {
            *stored = end..end + (stored.end - stored.start);
            end = stored.end;
        }
        Self { entries }
    }

    /// Reads and verifies the table at the start of `object`. What follows it may be missing.
    pub fn parse(object: &[u8]) -> Result<Self> {
        const DAMAGED: Error = Error::Damaged(FORMAT);
        let mut header = object.strip_prefix(MAGIC).ok_or(DAMAGED)?;
        let version = header.try_get_u8().map_err(|_| DAMAGED)?;
        let count = header.try_get_u32_le().map_err(|_| DAMAGED)?;
        if count > MAX_PACK_CHUNKS {
            return Err(DAMAGED);
        }
        let table = object.get(..Self::bytes_for(count) as usize).ok_or(DAMAGED)?;
        let (body, trailer) = table.split_at(table.len() - TRAILER_BYTES);
        if trailer != checksum(body).to_le_bytes() {
            return Err(DAMAGED);
        }
        // The checksum comes first, so that a flipped bit is not mistaken for a later release.
        if version != VERSION {
            return Err(Error::UnknownVersion { format: FORMAT, version });
        }
        let entries = body[HEADER_BYTES..].chunks_exact(ENTRY_BYTES).map(parse_entry);
        Ok(Self::lay_out(entries.collect::<Option<_>>().ok_or(DAMAGED)?))
    }

    /// The table at the start of `object`, if it is sound and is that of `pack`.
    pub fn of_pack(pack: Hash, object: &[u8]) -> Option<Self> {
        Self::parse(object).ok().filter(|table| table.pack_hash() == pack)
    }

    pub(crate) fn write(&self, object: &mut Vec<u8>) {
        assert!(object.is_empty());
        object.put_slice(MAGIC);
        object.put_u8(VERSION);
        object.put_u32_le(self.entries.len() as u32);
        self.entries.iter().for_each(|entry| write_entry(entry, object));
        object.put_u32_le(checksum(object));
    }

    /// Every chunk that the pack has ever had, by number.
    pub fn entries(&self) -> &[Entry] {
        &self.entries
    }

    /// Recomputes the pack's name.
    pub fn pack_hash(&self) -> Hash {
        let chunks = self.entries.iter().map(|entry| (entry.hash, u64::from(entry.plain_bytes)));
        chunks.collect::<TreeHasher>().pack_hash()
    }

    /// The chunks that the object still holds.
    pub fn present(&self) -> ChunkSet {
        (0..).zip(&self.entries).filter(|(_, entry)| entry.is_present()).map(|(n, _)| n).collect()
    }

    /// The length of the table itself.
    pub fn table_bytes(&self) -> u32 {
        Self::bytes_for(self.entries.len() as u32)
    }

    /// The length of the whole object.
    pub fn object_bytes(&self) -> u64 {
        self.entries.last().map_or(self.table_bytes().into(), |entry| entry.stored.end)
    }
}

pub(crate) fn write_entry(entry: &Entry, out: &mut Vec<u8>) {
    out.put_slice(entry.hash.as_bytes());
    out.put_u32_le(entry.plain_bytes);
    out.put_u32_le(entry.span().len() as u32);
    out.put_u32_le(entry.checksum);
    out.put_u8(entry.codec as u8);
}

pub(crate) fn parse_entry(mut bytes: &[u8]) -> Option<Entry> {
    let mut hash = [0; 32];
    bytes.copy_to_slice(&mut hash);
    let (plain_bytes, stored_bytes) = (bytes.get_u32_le(), bytes.get_u32_le());
    let (checksum, codec) = (bytes.get_u32_le(), Codec::from_tag(bytes.get_u8())?);
    let stored = 0..u64::from(stored_bytes);
    ((1..=MAX_CHUNK_BYTES as u32).contains(&plain_bytes) && stored_bytes <= plain_bytes)
        .then_some(Entry { hash: Hash(hash), plain_bytes, stored, codec, checksum })
}
