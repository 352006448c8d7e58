//! Xet's own encoding, kept at rest so that it can be sent to its clients as it is.

use bytes::Bytes;
use tessera_xet::xorb::{self, Scheme};

use super::sample::Shape;
use super::{Codec, Encoded, checksum};

/// Encodes a chunk as a Xet client would.
pub fn encode_as_xet(plain: &[u8]) -> Encoded {
    let scheme = match Shape::of(plain) {
        Shape::Noise => Scheme::Raw,
        Shape::Repetitive => Scheme::Lz4,
        Shape::Numbers(_) => Scheme::GroupedLz4,
    };
    let mut frame = Vec::new();
    xorb::encode_chunk(plain, scheme, &mut frame);
    Encoded::of_xet_frame(frame.into(), plain.len())
}

impl Encoded {
    /// A chunk as a Xet client sent it, which is known to decode to so many bytes.
    pub fn of_xet_frame(frame: Bytes, plain_bytes: usize) -> Self {
        let checksum = checksum(&frame);
        Self { codec: Codec::Xet, bytes: frame, plain_bytes: plain_bytes as u32, checksum }
    }
}

pub(crate) fn decode(frame: Bytes) -> Option<Bytes> {
    let [plain] = xorb::decode(frame).ok()?.try_into().ok()?;
    Some(plain)
}
