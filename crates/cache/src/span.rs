//! Parts of objects, and the units in which gateways keep them.
//!
//! An object in S3 has one keeper, so that a fetch stays one request. On own disks each *stripe* of it has
//! another, so that a popular pack is sent over many links and lies in many caches.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tessera_chunking::Hash;
use tessera_objects::{ObjectKey, volume_in};

use crate::blocks::BLOCK_BYTES;

/// A request costs little beside so many bytes, and the smallest cache holds several.
const STRIPE_BYTES: u64 = 16 * BLOCK_BYTES;

/// Part of an object.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Span {
    /// The object.
    pub object: ObjectKey,
    /// Its whole length, which says where its last block ends.
    pub object_bytes: u64,
    /// The part.
    pub range: Range<u64>,
}

impl Span {
    /// Whether its object is kept in stripes.
    pub fn is_striped(&self) -> bool {
        volume_in(&self.object.name).is_some()
    }

    /// Decides who keeps its first byte. It is the same on every node, and evenly spread.
    pub fn keeper_digest(&self) -> u128 {
        match self.is_striped() {
            true => digest(&format!("{} {}", self.object, self.range.start / STRIPE_BYTES)),
            false => self.object_digest(),
        }
    }

    pub(crate) fn object_digest(&self) -> u128 {
        digest(&self.object.to_string())
    }

    /// Its parts that each have one keeper.
    pub(crate) fn by_keeper(&self) -> Vec<Self> {
        if !self.is_striped() {
            return vec![self.clone()];
        }
        let Range { start, end } = self.range;
        let stripes =
            (start / STRIPE_BYTES..end.div_ceil(STRIPE_BYTES)).map(|it| it * STRIPE_BYTES);
        stripes.map(|from| self.part(start.max(from)..end.min(from + STRIPE_BYTES))).collect()
    }

    pub(crate) fn part(&self, range: Range<u64>) -> Self {
        Self { range, ..self.clone() }
    }

    pub(crate) fn blocks(&self) -> Range<u32> {
        (self.range.start / BLOCK_BYTES) as u32..self.range.end.div_ceil(BLOCK_BYTES) as u32
    }
}

fn digest(text: &str) -> u128 {
    let hash = Hash::of_chunk(text.as_bytes());
    u128::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is longer"))
}
