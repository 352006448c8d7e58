//! Splits an array of numbers into byte planes, and codes each plane as suits it.
//!
//! In weights, the byte with the exponent takes few values and the mantissa is noise. A chunk may
//! start in the middle of a number; that only changes which plane is which.
//!
//! ```text
//! width u8 | for each plane: coding u8, length u32, bytes | the bytes after the last whole number
//! ```

use std::cell::RefCell;

use bytes::{Buf, BufMut};
use tessera_chunking::MAX_CHUNK_BYTES;

use super::{is_worthwhile, transpose, tree};

const RAW: u8 = 0;
const TREE: u8 = 2;

/// How wide the numbers are, and which of their bytes look predictable.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Layout {
    pub(super) width: usize,
    pub(super) coded: [bool; 4],
}

thread_local! {
    /// The planes of the chunk in hand, back to back.
    static PLANES: RefCell<Vec<u8>> = RefCell::new(vec![0; MAX_CHUNK_BYTES]);
}

pub(super) fn encode(plain: &[u8], layout: Layout, stored: &mut Vec<u8>) {
    let count = plain.len() / layout.width;
    let (numbers, rest) = plain.split_at(count * layout.width);
    stored.reserve(plain.len() + 1024);
    stored.put_u8(layout.width as u8);
    PLANES.with_borrow_mut(|planes| {
        let planes = &mut planes[..numbers.len()];
        transpose::split(numbers, layout.width, planes);
        for (plane, coded) in planes.chunks_exact(count).zip(layout.coded) {
            encode_plane(plane, coded, stored);
        }
    });
    stored.put_slice(rest);
}

pub(super) fn encode_plane(plane: &[u8], coded: bool, stored: &mut Vec<u8>) {
    let header = stored.len();
    stored.put_bytes(0, 5);
    let body = stored.len();
    if coded {
        tree::encode(plane, stored);
        stored[header] = TREE;
    }
    if !coded || !is_worthwhile(stored.len() - body, plane.len()) {
        stored.truncate(body);
        stored.put_slice(plane);
        stored[header] = RAW;
    }
    let length = (stored.len() - body) as u32;
    stored[header + 1..body].copy_from_slice(&length.to_le_bytes());
}

pub(super) fn decode(mut stored: &[u8], plain: &mut [u8]) -> Option<()> {
    let width = usize::from(stored.try_get_u8().ok()?);
    if ![1, 2, 4].contains(&width) || plain.len() < width {
        return None;
    }
    let count = plain.len() / width;
    let (numbers, rest) = plain.split_at_mut(count * width);
    PLANES.with_borrow_mut(|room| {
        let mut planes: [&[u8]; 4] = Default::default();
        for (plane, room) in planes.iter_mut().zip(room.chunks_exact_mut(count)).take(width) {
            *plane = decode_plane(&mut stored, room)?;
        }
        transpose::join(&planes[..width], numbers);
        (stored.len() == rest.len()).then(|| rest.copy_from_slice(stored))
    })
}

/// The next plane, which is as long as `room`, and is decoded into that if need be.
pub(super) fn decode_plane<'a, 'b: 'a>(
    stored: &mut &'b [u8],
    room: &'a mut [u8],
) -> Option<&'a [u8]> {
    let coding = stored.try_get_u8().ok()?;
    let length = stored.try_get_u32_le().ok()? as usize;
    let body = stored.split_off(..length)?;
    match coding {
        RAW if length == room.len() => Some(body),
        TREE => tree::decode(body, room).map(|()| &*room),
        _ => None,
    }
}
