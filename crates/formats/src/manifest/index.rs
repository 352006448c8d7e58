//! Finds the page of a long manifest that covers a byte offset.

use std::ops::Range;

use super::{encode_versioned, parse_versioned};
use crate::{Error, MAX_PACK_CHUNKS, Result};

const FORMAT: &str = "manifest's index";

/// Chunk 0 of a manifest's pack. The pages are chunks 1, 2 and so on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Index {
    /// Zero, and then the offset in the file at which each page ends.
    bounds: Vec<u64>,
}

impl Index {
    /// The number of the index within its pack.
    pub const CHUNK: u32 = 0;

    /// The index of pages that cover so many bytes each.
    pub(super) fn encode(page_bytes: &[u64]) -> Vec<u8> {
        encode_versioned(&page_bytes)
    }

    /// Reads the plain bytes of chunk 0.
    pub fn parse(bytes: &[u8]) -> Result<Self> {
        let page_bytes: Vec<u64> = parse_versioned(FORMAT, bytes)?;
        if page_bytes.len() >= MAX_PACK_CHUNKS as usize || page_bytes.contains(&0) {
            return Err(Error::Damaged(FORMAT));
        }
        let (mut bounds, mut end) = (vec![0], 0u64);
        for bytes in page_bytes {
            end = end.checked_add(bytes).ok_or(Error::Damaged(FORMAT))?;
            bounds.push(end);
        }
        Ok(Self { bounds })
    }

    /// The chunk number of the page that covers `offset`, and the offset at which that page starts.
    /// There is none at or past the end of the file.
    pub fn page_at(&self, offset: u64) -> Option<(u32, u64)> {
        let chunk = self.bounds.partition_point(|&bound| bound <= offset);
        (chunk < self.bounds.len()).then(|| (chunk as u32, self.bounds[chunk - 1]))
    }

    /// Each page's chunk number and the bytes of the file that it covers, in order.
    pub fn pages(&self) -> impl ExactSizeIterator<Item = (u32, Range<u64>)> + '_ {
        self.bounds.windows(2).enumerate().map(|(page, ends)| (page as u32 + 1, ends[0]..ends[1]))
    }

    /// The length of the file.
    pub fn bytes(&self) -> u64 {
        self.bounds[self.bounds.len() - 1]
    }
}
