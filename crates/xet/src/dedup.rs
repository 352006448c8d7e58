//! The answer to a dedup query: a shard with packs, no files, and a footer.

use bytes::{Buf, BufMut};
use tessera_chunking::Hash;

use crate::records::RECORD_BYTES;
use crate::shard::encode_sections;
use crate::{Error, ListedPack, Result, Shard};

const FOOTER_BYTES: usize = 200;
const FOOTER_VERSION: u64 = 1;

/// Packs in which a client may find its chunks.
///
/// Chunk hashes are listed under a key, so the client recognises those of the chunks that it has,
/// and learns nothing with which to claim the others.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DedupAnswer {
    /// The key. All zeros means that the hashes are plain.
    pub key: [u8; 32],
    /// When the answer was made, in Unix seconds.
    pub created_seconds: u64,
    /// When clients should forget it, in Unix seconds.
    pub expires_seconds: u64,
    /// The packs, with their chunks' hashes [as listed](Self::listed_hash).
    pub packs: Vec<ListedPack>,
}

impl DedupAnswer {
    /// An answer that offers nothing yet.
    pub fn new(key: [u8; 32], created_seconds: u64, expires_seconds: u64) -> Self {
        Self { key, created_seconds, expires_seconds, packs: Vec::new() }
    }

    /// Adds a pack, given with the plain hashes of its chunks.
    pub fn offer(&mut self, mut pack: ListedPack) {
        pack.chunks.iter_mut().for_each(|chunk| chunk.hash = self.listed_hash(&chunk.hash));
        self.packs.push(pack);
    }

    /// How this answer lists the chunk with that name.
    pub fn listed_hash(&self, chunk: &Hash) -> Hash {
        if self.key == [0; 32] { *chunk } else { chunk.keyed(&self.key) }
    }

    /// The body of the answer.
    pub fn encode(&self) -> Vec<u8> {
        let mut body = encode_sections(&[], &self.packs, FOOTER_BYTES as u32);
        let (files_at, packs_at) = (RECORD_BYTES as u64, 2 * RECORD_BYTES as u64);
        let footer_at = body.len() as u64;
        // Clients build their own lookup tables, so all three are empty.
        for word in [FOOTER_VERSION, files_at, packs_at, footer_at, 0, footer_at, 0, footer_at, 0] {
            body.put_u64_le(word);
        }
        body.put_slice(&self.key);
        body.put_u64_le(self.created_seconds);
        body.put_u64_le(self.expires_seconds);
        // Six spare words and three optional totals.
        body.put_bytes(0, 9 * 8);
        body.put_u64_le(footer_at);
        body
    }

    /// Reads an answer.
    pub fn parse(body: &[u8]) -> Result<Self> {
        let (sections, footer) =
            body.split_last_chunk::<FOOTER_BYTES>().ok_or(Error::Truncated("dedup answer"))?;
        let packs = Shard::parse(sections)?.packs;
        let mut footer = &footer[..];
        if footer.get_u64_le() != FOOTER_VERSION {
            return Err(Error::Malformed { format: "dedup answer", reason: "it has no footer" });
        }
        footer.advance(8 * 8);
        let mut key = [0; 32];
        footer.copy_to_slice(&mut key);
        let (created_seconds, expires_seconds) = (footer.get_u64_le(), footer.get_u64_le());
        Ok(Self { key, created_seconds, expires_seconds, packs })
    }
}
