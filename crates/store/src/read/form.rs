//! The two forms in which a chunk is cached and sent: plain, or encoded as it is stored.
//!
//! The cache has one entry for a chunk, so both kinds of reader share it. The entry is encoded once
//! any reader has wanted it so, and is then decoded for each reader who does not. Decoding is twice
//! as fast as encoding, and an encoded entry takes a third less memory.
//!
//! Invariant (exact): stored bytes enter the cache only after they were decoded and passed their
//! chunk's checksum. An object store that answers with other bytes, which might be those of another
//! tenant's chunk in the same pack, is therefore caught here and not by the client.

use std::cell::RefCell;

use bytes::Bytes;
use tessera_cache::MemoryCache;
use tessera_chunking::{Hash, MAX_CHUNK_BYTES};
use tessera_formats::{Codec, Entry, Error, Frame, encode};
use tessera_runtime::Buffer;

use super::plan::Piece;

thread_local! {
    /// Where a chunk is decoded only to be verified.
    static SCRATCH: RefCell<Vec<u8>> = RefCell::new(vec![0; MAX_CHUNK_BYTES]);
}

/// Whether a reader wants chunks plain, or encoded as they are stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Form {
    /// The file's own bytes, so every frame is raw.
    Plain,
    /// Whole chunks as they are stored. Only the part of a chunk at either end of a range is raw.
    Stored,
}

impl Form {
    /// Verifies the bytes that were fetched for a chunk, and makes its entry in the cache.
    pub(super) fn keep(self, entry: &Entry, stored: &[u8]) -> Result<Bytes, Error> {
        if self == Self::Stored
            && let Some(encoded) = encoded_entry(entry, entry.codec, stored)
        {
            let length = entry.plain_bytes as usize;
            SCRATCH.with_borrow_mut(|plain| entry.decode_into(stored, &mut plain[..length]))?;
            return Ok(encoded);
        }
        decode(entry, stored)
    }

    /// A piece in this form, from its chunk's entry in `cache`.
    pub(super) fn frame(
        self,
        piece: &Piece,
        mut cached: Bytes,
        cache: &MemoryCache<Hash>,
    ) -> Result<Frame, Error> {
        let (entry, plain_bytes) = (piece.entry(), piece.entry().plain_bytes as usize);
        cache.mark_read(&entry.hash);
        let may_be_encoded = self == Self::Stored && piece.within.len() == plain_bytes;
        if may_be_encoded && cached.len() == plain_bytes && entry.codec != Codec::Raw {
            // Encoding it again costs less than fetching it again.
            let again = encode(&cached);
            if let Some(encoded) = encoded_entry(entry, again.codec, &again.bytes) {
                cache.insert(entry.hash, encoded.clone());
                cached = encoded;
            }
        }
        if cached.len() < plain_bytes {
            let codec = Codec::from_tag(cached[0]).expect("an encoded entry starts with its codec");
            if may_be_encoded {
                return Ok(Frame { codec, plain_bytes, bytes: cached.slice(1..) });
            }
            cached = decode(&Entry { codec, ..entry.clone() }, &cached[1..])?;
        }
        Ok(Frame::raw(cached.slice(piece.within.clone())))
    }
}

/// An encoded entry is the codec's number and then the stored bytes. It is recognised by being
/// shorter than its chunk, so there is none for a chunk that would not be.
fn encoded_entry(entry: &Entry, codec: Codec, stored: &[u8]) -> Option<Bytes> {
    (1 + stored.len() < entry.plain_bytes as usize).then(|| {
        let mut encoded = Buffer::new(1 + stored.len());
        encoded[0] = codec as u8;
        encoded[1..].copy_from_slice(stored);
        encoded.freeze()
    })
}

fn decode(entry: &Entry, stored: &[u8]) -> Result<Bytes, Error> {
    let mut plain = Buffer::new(entry.plain_bytes as usize);
    entry.decode_into(stored, &mut plain).map(|()| plain.freeze())
}
