//! How a range of a file is sent to a client that can decode chunks itself, and how that sends a pack.
//!
//! The range is a sequence of frames. Decoded and joined, they are exactly its bytes.
//!
//! ```text
//! frame     codec u8 | plain bytes u32 | sent bytes u32 | the sent bytes     (little-endian)
//! ```
//!
//! A frame carries no checksum, because the client checks what it decodes against the file's hashes.

use bytes::{Buf, BufMut, Bytes, BytesMut};
use tessera_chunking::MAX_CHUNK_BYTES;
use tessera_runtime::Buffer;

use crate::codec::{self, Codec, Encoded};
use crate::{Error, Result};

const HEADER_BYTES: usize = 9;
const DAMAGED: Error = Error::Damaged("frame");

/// Some consecutive bytes of a file: a whole chunk in any codec, or any bytes as they are.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Frame {
    /// How `bytes` is encoded.
    pub codec: Codec,
    /// The length when decoded.
    pub plain_bytes: usize,
    /// What is sent.
    pub bytes: Bytes,
}

impl Frame {
    /// The name by which a client asks for frames, and by which a gateway says that it sends them.
    /// A client that asks for it knows exactly the codecs of version 1 of the pack format.
    pub const MEDIA_TYPE: &str = "application/vnd.tessera.frames.v1";

    /// Bytes that are not encoded. There may be any number of them.
    pub fn raw(bytes: Bytes) -> Self {
        Self { codec: Codec::Raw, plain_bytes: bytes.len(), bytes }
    }

    /// The plain bytes, which have yet to be verified.
    pub fn decode(self) -> Result<Bytes> {
        if self.codec == Codec::Raw {
            return Ok(self.bytes);
        }
        let mut plain = vec![0; self.plain_bytes];
        codec::decode(self.codec, &self.bytes, &mut plain).ok_or(DAMAGED)?;
        Ok(plain.into())
    }

    /// A frame that holds one chunk: its plain bytes, and its form in a pack. Numbers stay as their
    /// sender coded them, which saves coding them again. A zstd frame could hide other bytes.
    pub fn into_chunk(self) -> Result<(Bytes, Encoded)> {
        let Self { codec, plain_bytes, bytes } = self;
        let mut plain = Buffer::new(plain_bytes);
        codec::decode(codec, &bytes, &mut plain).ok_or(DAMAGED)?;
        let encoded = if codec == Codec::Planes && codec::is_worthwhile(bytes.len(), plain_bytes) {
            let (bytes, checksum) = (Buffer::copy_of(&bytes), codec::checksum(&plain));
            Encoded { codec, bytes, plain_bytes: plain_bytes as u32, checksum }
        } else {
            codec::encode(&plain)
        };
        Ok((plain.freeze(), encoded))
    }

    /// Headers and bodies, in the order in which they are sent. Raw bytes that are longer than a
    /// chunk go as several frames, so a client never needs more memory than that for one.
    pub fn on_wire(mut self) -> Vec<Bytes> {
        let mut parts = Vec::with_capacity(2);
        while !self.bytes.is_empty() {
            let body = self.bytes.split_to(self.bytes.len().min(MAX_CHUNK_BYTES));
            // A codec that is added later must be decoded before it is sent under this media type.
            let plain_bytes = match self.codec {
                Codec::Raw => body.len(),
                Codec::Zstd | Codec::Planes => self.plain_bytes,
            };
            let mut header = Vec::with_capacity(HEADER_BYTES);
            header.put_u8(self.codec as u8);
            header.put_u32_le(plain_bytes as u32);
            header.put_u32_le(body.len() as u32);
            parts.extend([header.into(), body]);
        }
        parts
    }
}

impl From<Encoded> for Frame {
    fn from(Encoded { codec, bytes, plain_bytes, .. }: Encoded) -> Self {
        Self { codec, plain_bytes: plain_bytes as usize, bytes }
    }
}

/// Cuts a body into frames as it arrives.
#[derive(Debug, Default)]
pub struct FrameParser(BytesMut);

impl FrameParser {
    /// Takes the next piece of the body.
    pub fn push(&mut self, piece: &[u8]) {
        self.0.extend_from_slice(piece);
    }

    /// Whether all that was pushed has been taken as frames.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The next frame, or `None` until all of it has been pushed.
    pub fn next_frame(&mut self) -> Result<Option<Frame>> {
        let Some(mut header) = self.0.get(..HEADER_BYTES) else { return Ok(None) };
        let codec = Codec::from_tag(header.get_u8()).ok_or(DAMAGED)?;
        let [plain_bytes, sent_bytes] = [(); 2].map(|()| header.get_u32_le() as usize);
        let least_bytes = if codec == Codec::Raw { plain_bytes.max(1) } else { 1 };
        if plain_bytes > MAX_CHUNK_BYTES || !(least_bytes..=plain_bytes).contains(&sent_bytes) {
            return Err(DAMAGED);
        }
        if self.0.len() < HEADER_BYTES + sent_bytes {
            return Ok(None);
        }
        self.0.advance(HEADER_BYTES);
        Ok(Some(Frame { codec, plain_bytes, bytes: self.0.split_to(sent_bytes).freeze() }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encode;

    #[test]
    fn frames_come_back_however_the_body_is_cut() {
        let (text, long) = (b"loss 0.25\n".repeat(500), vec![7; 2 * MAX_CHUNK_BYTES + 1]);
        let encoded = encode(&text);
        let chunk = Frame { codec: encoded.codec, plain_bytes: text.len(), bytes: encoded.bytes };
        let body = [chunk, Frame::raw(long.clone().into())].map(Frame::on_wire).concat().concat();
        assert!(body.len() < long.len() + text.len() / 2);
        for piece_bytes in [1, 10, 70_000, body.len()] {
            let (mut parser, mut plain) = (FrameParser::default(), Vec::new());
            for piece in body.chunks(piece_bytes) {
                parser.push(piece);
                while let Some(frame) = parser.next_frame().unwrap() {
                    plain.extend(frame.decode().unwrap());
                }
            }
            assert!(plain == [&text[..], &long].concat());
        }
    }

    #[test]
    fn a_sent_chunk_is_stored_as_we_would_have_coded_it_however_it_came() {
        let number =
            |at: u32| [(at.wrapping_mul(2_654_435_761) >> 13) as u8, 60 + (at % 11 % 3) as u8];
        let numbers = Vec::from_iter((0..30_000).flat_map(number));
        assert_eq!(encode(&numbers).codec, Codec::Planes);
        for plain in [numbers, b"loss 0.25\n".repeat(500)] {
            let ours = encode(&plain);
            for frame in [Frame::from(ours.clone()), Frame::raw(plain.clone().into())] {
                let (decoded, stored) = frame.into_chunk().unwrap();
                assert!(decoded == plain && stored.bytes == ours.bytes);
                assert_eq!((stored.codec, stored.checksum), (ours.codec, ours.checksum));
            }
            let cut_short = Frame { bytes: ours.bytes.slice(1..), ..Frame::from(ours.clone()) };
            assert!(cut_short.into_chunk().is_err());
        }
    }

    #[test]
    fn an_impossible_header_is_refused_before_its_body_is_waited_for() {
        for (codec, plain, sent) in [(9, 5, 5), (0, 5, 4), (0, 0, 0), (1, 5, 6), (1, 1 << 30, 5)] {
            let mut parser = FrameParser::default();
            parser
                .push(&[&[codec][..], &u32::to_le_bytes(plain), &u32::to_le_bytes(sent)].concat());
            assert!(parser.next_frame().is_err(), "{codec} {plain} {sent}");
        }
    }
}
