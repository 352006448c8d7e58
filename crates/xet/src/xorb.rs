//! Chunks on the wire, as uploads and fetches carry them.
//!
//! ```text
//! for each chunk   version u8 = 0 | stored length u24 | scheme u8 | plain length u24 | stored bytes
//! optionally       a footer that starts with "XETBLOB", which nothing needs
//! ```
//!
//! Lengths are checked against the protocol's limits before anything is decompressed, and a chunk
//! that expands past its stated length is refused there and then.

use std::io::Write;

use bytes::{Bytes, BytesMut};
use lz4_flex::frame::FrameEncoder;
use tessera_chunking::MAX_CHUNK_BYTES;

use crate::{Error, Result, lz4};

/// The length of the header before each chunk.
pub const HEADER_BYTES: usize = 8;

/// The most plain bytes in a xorb.
pub const MAX_PLAIN_BYTES: usize = 64 << 20;

/// The most chunks in a xorb.
pub const MAX_CHUNKS: usize = 8192;

/// The longest body: the chunks, with room for their headers and a footer.
pub const MAX_BODY_BYTES: usize = MAX_PLAIN_BYTES + (1 << 20);

/// LZ4 can make a chunk slightly longer, and a client need not notice.
const MAX_STORED_BYTES: usize = MAX_CHUNK_BYTES + 1024;

const FOOTER_MAGIC: &[u8] = b"XETBLOB";

/// How a chunk is compressed on the wire.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scheme {
    /// Not at all.
    Raw = 0,
    /// As one LZ4 frame.
    Lz4 = 1,
    /// Bytes 0, 4, 8..., then 1, 5, 9... and so on, as one LZ4 frame.
    GroupedLz4 = 2,
}

/// One chunk as it arrived. Decoding is a separate step, so that any thread can take it.
#[derive(Clone, Debug)]
pub struct WireChunk {
    scheme: Scheme,
    plain_bytes: usize,
    stored: Bytes,
}

impl WireChunk {
    /// The length that [`Self::decode`] gives if it succeeds. It is never zero.
    pub fn plain_bytes(&self) -> usize {
        self.plain_bytes
    }

    /// The length that it has on the wire, without its header.
    pub fn stored_bytes(&self) -> usize {
        self.stored.len()
    }

    /// The plain bytes. A raw chunk is not copied.
    pub fn decode(&self) -> Result<Bytes> {
        Ok(match self.scheme {
            Scheme::Raw => self.stored.clone(),
            Scheme::Lz4 => self.decompress()?.into(),
            Scheme::GroupedLz4 => ungroup(&self.decompress()?).into(),
        })
    }

    fn decompress(&self) -> Result<Vec<u8>> {
        lz4::decompress(&self.stored, self.plain_bytes)
            .ok_or(malformed("a chunk is not an LZ4 frame of its stated length"))
    }
}

/// Splits a body into chunks as it streams in.
#[derive(Debug, Default)]
pub struct Parser {
    /// The start of a header or of a chunk, from earlier inputs.
    carried: BytesMut,
    header: Option<Header>,
    in_footer: bool,
    body_bytes: usize,
    plain_bytes: usize,
    chunk_count: usize,
}

impl Parser {
    /// A parser at the start of a body.
    pub fn new() -> Self {
        Self::default()
    }

    /// Takes the next bytes of the body, and appends the chunks that they complete.
    pub fn push(&mut self, mut input: Bytes, chunks: &mut Vec<WireChunk>) -> Result<()> {
        self.body_bytes += input.len();
        if self.body_bytes > MAX_BODY_BYTES {
            return Err(malformed("it is longer than 65 MiB"));
        }
        while !self.in_footer {
            let wanted = self.header.map_or(HEADER_BYTES, |header| header.stored_bytes);
            let Some(piece) = self.take(&mut input, wanted) else { break };
            match self.header.take() {
                Some(Header { scheme, plain_bytes, .. }) => {
                    chunks.push(WireChunk { scheme, plain_bytes, stored: piece });
                }
                None if piece.starts_with(FOOTER_MAGIC) => self.in_footer = true,
                None => self.start_chunk(Header::parse(&piece)?)?,
            }
        }
        Ok(())
    }

    /// Checks that the body did not end in the middle of a chunk.
    pub fn finish(self) -> Result<()> {
        let is_whole = self.header.is_none() && self.carried.is_empty();
        is_whole.then_some(()).ok_or(Error::Truncated("xorb"))
    }

    fn start_chunk(&mut self, header: Header) -> Result<()> {
        self.chunk_count += 1;
        self.plain_bytes += header.plain_bytes;
        if self.chunk_count > MAX_CHUNKS || self.plain_bytes > MAX_PLAIN_BYTES {
            return Err(malformed("it holds more than 8,192 chunks or 64 MiB"));
        }
        self.header = Some(header);
        Ok(())
    }

    /// The next `wanted` bytes, which are copied only if they span inputs.
    fn take(&mut self, input: &mut Bytes, wanted: usize) -> Option<Bytes> {
        if self.carried.is_empty() && input.len() >= wanted {
            return Some(input.split_to(wanted));
        }
        let missing = wanted - self.carried.len();
        self.carried.reserve(missing);
        self.carried.extend_from_slice(&input.split_to(missing.min(input.len())));
        (self.carried.len() == wanted).then(|| std::mem::take(&mut self.carried).freeze())
    }
}

#[derive(Clone, Copy, Debug)]
struct Header {
    scheme: Scheme,
    stored_bytes: usize,
    plain_bytes: usize,
}

impl Header {
    fn parse(bytes: &[u8]) -> Result<Self> {
        let length = |at: usize| u32::from_le_bytes([bytes[at], bytes[at + 1], bytes[at + 2], 0]);
        let (stored_bytes, plain_bytes) = (length(1) as usize, length(5) as usize);
        let scheme = match (bytes[0], bytes[4]) {
            (0, 0) => Scheme::Raw,
            (0, 1) => Scheme::Lz4,
            (0, 2) => Scheme::GroupedLz4,
            _ => return Err(malformed("a chunk has an unknown version or compression scheme")),
        };
        if !(1..=MAX_CHUNK_BYTES).contains(&plain_bytes) || stored_bytes > MAX_STORED_BYTES {
            return Err(malformed("a chunk is empty or longer than 128 KiB"));
        }
        if scheme == Scheme::Raw && stored_bytes != plain_bytes {
            return Err(malformed("a raw chunk states two different lengths"));
        }
        Ok(Self { scheme, stored_bytes, plain_bytes })
    }

    fn encode(self) -> [u8; HEADER_BYTES] {
        assert!((1..=MAX_CHUNK_BYTES).contains(&self.plain_bytes), "{self:?}");
        let [s0, s1, s2, ..] = self.stored_bytes.to_le_bytes();
        let [p0, p1, p2, ..] = self.plain_bytes.to_le_bytes();
        [0, s0, s1, s2, self.scheme as u8, p0, p1, p2]
    }
}

/// The chunks of a body that is all at hand, not yet decoded.
pub fn split(body: Bytes) -> Result<Vec<WireChunk>> {
    let (mut parser, mut chunks) = (Parser::new(), Vec::new());
    parser.push(body, &mut chunks)?;
    parser.finish().map(|()| chunks)
}

/// The plain chunks of a body that is all at hand.
pub fn decode(body: Bytes) -> Result<Vec<Bytes>> {
    split(body)?.iter().map(WireChunk::decode).collect()
}

/// The header that goes before so many plain bytes.
pub fn raw_header(plain_bytes: usize) -> [u8; HEADER_BYTES] {
    Header { scheme: Scheme::Raw, stored_bytes: plain_bytes, plain_bytes }.encode()
}

/// Appends a chunk to `body`: raw, if `scheme` does not make it shorter.
pub fn encode_chunk(plain: &[u8], scheme: Scheme, body: &mut Vec<u8>) {
    let compressed = match scheme {
        Scheme::Raw => None,
        Scheme::Lz4 => Some(compress(plain)),
        Scheme::GroupedLz4 => Some(compress(&group(plain))),
    };
    let (scheme, stored) = match &compressed {
        Some(stored) if stored.len() < plain.len() => (scheme, &stored[..]),
        _ => (Scheme::Raw, plain),
    };
    body.extend(Header { scheme, stored_bytes: stored.len(), plain_bytes: plain.len() }.encode());
    body.extend_from_slice(stored);
}

/// A whole body, with no footer.
pub fn encode(chunks: impl IntoIterator<Item = impl AsRef<[u8]>>, scheme: Scheme) -> Vec<u8> {
    let mut body = Vec::new();
    chunks.into_iter().for_each(|chunk| encode_chunk(chunk.as_ref(), scheme, &mut body));
    body
}

fn compress(bytes: &[u8]) -> Vec<u8> {
    let mut frame = FrameEncoder::new(Vec::with_capacity(bytes.len()));
    frame.write_all(bytes).expect("a vector takes any write");
    frame.finish().expect("a vector takes any write")
}

fn group(plain: &[u8]) -> Vec<u8> {
    let (words, rest) = plain.as_chunks::<4>();
    let mut grouped = Vec::with_capacity(plain.len());
    for byte in 0..4 {
        grouped.extend(words.iter().map(|word| (u32::from_le_bytes(*word) >> (8 * byte)) as u8));
        grouped.extend(rest.get(byte));
    }
    grouped
}

fn ungroup(grouped: &[u8]) -> Vec<u8> {
    let mut plain = vec![0; grouped.len()];
    let (words, rest) = plain.as_chunks_mut::<4>();
    let mut remaining = grouped;
    let groups = [0, 1, 2, 3].map(|byte| {
        let group;
        (group, remaining) = remaining.split_at(words.len() + usize::from(byte < rest.len()));
        group
    });
    let bytes = groups[0].iter().zip(groups[1]).zip(groups[2].iter().zip(groups[3]));
    for (word, ((a, b), (c, d))) in words.iter_mut().zip(bytes) {
        *word = [*a, *b, *c, *d];
    }
    for (byte, group) in rest.iter_mut().zip(groups) {
        *byte = group[words.len()];
    }
    plain
}

fn malformed(reason: &'static str) -> Error {
    Error::Malformed { format: "xorb", reason }
}
