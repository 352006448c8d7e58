//! Compresses one chunk at a time, choosing how from a small sample.
//!
//! A chunk never grows: if nothing saves a sixteenth of it, it is stored raw.

mod delta;
mod planes;
mod sample;
mod transpose;
mod tree;
mod zstd;

use std::cell::RefCell;

use bytes::Bytes;
use tessera_chunking::MAX_CHUNK_BYTES;
use tessera_runtime::Buffer;

pub use self::delta::{Alignment, Width, decode_delta, encode_delta};
use self::sample::Shape;

thread_local! {
    /// Where a chunk is coded before its length is known. It stays in the core's cache.
    static CODED: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

/// How a chunk is stored. The numbers are part of the pack format.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum Codec {
    /// The plain bytes.
    Raw = 0,
    /// One zstd frame: for text, runs of zeros and whatever else repeats itself.
    Zstd = 1,
    /// Numbers of one, two or four bytes, split into byte planes that are coded separately.
    Planes = 2,
}

impl Codec {
    /// The codec that has this number, if this release knows one.
    pub fn from_tag(tag: u8) -> Option<Self> {
        [Self::Raw, Self::Zstd, Self::Planes].into_iter().find(|codec| *codec as u8 == tag)
    }
}

/// A chunk as a pack holds it.
#[derive(Clone, Debug)]
pub struct Encoded {
    /// How `bytes` is encoded.
    pub codec: Codec,
    /// The stored bytes.
    pub bytes: Bytes,
    /// The length before encoding.
    pub plain_bytes: u32,
    /// The [`checksum`] before encoding.
    pub checksum: u32,
}

/// CRC-32C, which guards every table and every chunk.
pub fn checksum(bytes: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(bytes)
}

/// Encodes a chunk of between one and [`MAX_CHUNK_BYTES`] bytes.
pub fn encode(plain: &[u8]) -> Encoded {
    assert!((1..=MAX_CHUNK_BYTES).contains(&plain.len()), "a chunk of {} bytes", plain.len());
    CODED.with_borrow_mut(|stored| encode_through(plain, stored))
}

fn encode_through(plain: &[u8], stored: &mut Vec<u8>) -> Encoded {
    stored.clear();
    let codec = match Shape::of(plain) {
        Shape::Noise => Codec::Raw,
        Shape::Repetitive => {
            zstd::compress(plain, stored);
            Codec::Zstd
        }
        Shape::Numbers(layout) => {
            planes::encode(plain, layout, stored);
            Codec::Planes
        }
    };
    let (codec, bytes) = if codec != Codec::Raw && is_worthwhile(stored.len(), plain.len()) {
        (codec, Buffer::copy_of(stored))
    } else {
        (Codec::Raw, Buffer::copy_of(plain))
    };
    Encoded { codec, bytes, plain_bytes: plain.len() as u32, checksum: checksum(plain) }
}

/// Fills `plain` exactly, or fails. The caller checks the result against the checksum.
pub(crate) fn decode(codec: Codec, stored: &[u8], plain: &mut [u8]) -> Option<()> {
    match codec {
        Codec::Raw => (stored.len() == plain.len()).then(|| plain.copy_from_slice(stored)),
        Codec::Zstd => zstd::decompress(stored, plain),
        Codec::Planes => planes::decode(stored, plain),
    }
}

/// Decoding costs something on every cold read, so a tiny saving is declined.
pub(crate) fn is_worthwhile(stored_bytes: usize, plain_bytes: usize) -> bool {
    stored_bytes < plain_bytes - plain_bytes / 16
}
