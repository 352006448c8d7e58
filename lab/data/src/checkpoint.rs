//! One checkpoint file: a header, then stretches of weights and zeros, made on demand.

use std::io::{self, Write};
use std::ops::Range;

use sha2::{Digest, Sha256};

use crate::Precision;
use crate::weights::PAGE_BYTES;

/// Whole files pass through a buffer of this size, which stays in the processor's cache.
const BLOCK_BYTES: u64 = 128 << 10;
static ZEROS: [u8; PAGE_BYTES] = [0; PAGE_BYTES];

/// A stretch of the body. Versions share bytes exactly where they share a stream.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Extent {
    /// The stream of weights, or `None` for zeros.
    pub(crate) stream: Option<u64>,
    pub(crate) offset: u64,
    pub(crate) length: u64,
}

/// A file in the safetensors format that takes no space. [`crate::Recipe::build`] makes one.
#[derive(Debug, Clone)]
pub struct Checkpoint {
    precision: Precision,
    header: Vec<u8>,
    extents: Vec<Extent>,
    /// Where each extent ends in the file.
    ends: Vec<u64>,
}

impl Checkpoint {
    pub(crate) fn new(precision: Precision, header: Vec<u8>, extents: Vec<Extent>) -> Self {
        let ends = extents.iter().scan(header.len() as u64, |end, extent| {
            *end += extent.length;
            Some(*end)
        });
        Self { precision, ends: ends.collect(), header, extents }
    }

    /// The file's size in bytes.
    pub fn size(&self) -> u64 {
        self.ends.last().copied().unwrap_or(self.header.len() as u64)
    }

    /// Gives `visit` the bytes in `range` in order, each piece as two slices of one length whose
    /// exclusive or it is. So the bytes can be compared without first being written anywhere.
    fn pieces(&self, range: Range<u64>, mut visit: impl FnMut(&[u8], &[u8])) {
        assert!(range.end <= self.size(), "a read past the end of a checkpoint");
        let (mut offset, mut index) =
            (range.start, self.ends.partition_point(|&end| end <= range.start));
        while offset < range.end {
            let ([a, b], end) = if offset < self.header.len() as u64 {
                ([&self.header[offset as usize..], &ZEROS], range.end)
            } else {
                index += usize::from(offset == self.ends[index]);
                let (extent, end) = (self.extents[index], self.ends[index]);
                let within = extent.offset + extent.length - (end - offset);
                let page = extent.stream.map(|stream| self.precision.page(stream, within));
                (page.unwrap_or([&ZEROS; 2]), end.min(range.end))
            };
            let length = a.len().min(b.len()).min((end - offset) as usize);
            visit(&a[..length], &b[..length]);
            offset += length as u64;
        }
    }

    /// Fills `out` with the bytes at `offset`, which must all lie within the file.
    pub fn fill(&self, offset: u64, mut out: &mut [u8]) {
        self.pieces(offset..offset + out.len() as u64, |a, b| {
            let part = out.split_off_mut(..a.len()).expect("the pieces add up to the range");
            part.iter_mut().zip(a).zip(b).for_each(|((byte, a), b)| *byte = a ^ b);
        });
    }

    /// The bytes in `range`.
    pub fn read(&self, range: Range<u64>) -> Vec<u8> {
        let mut bytes = Vec::with_capacity((range.end - range.start) as usize);
        self.pieces(range, |a, b| bytes.extend(a.iter().zip(b).map(|(a, b)| a ^ b)));
        bytes
    }

    /// The whole file.
    pub fn to_vec(&self) -> Vec<u8> {
        self.read(0..self.size())
    }

    /// Whether the file holds exactly `bytes` at `offset`.
    pub fn matches(&self, offset: u64, mut bytes: &[u8]) -> bool {
        let (end, mut differences) = (offset + bytes.len() as u64, 0);
        if end > self.size() {
            return false;
        }
        self.pieces(offset..end, |a, b| {
            let part = bytes.split_off(..a.len()).expect("the pieces add up to the range");
            let each = part.iter().zip(a).zip(b).map(|((byte, a), b)| byte ^ a ^ b);
            differences |= each.fold(0, |all, one| all | one);
        });
        differences == 0
    }

    /// Writes the whole file, in constant memory.
    pub fn write_to(&self, mut out: impl Write) -> io::Result<()> {
        let mut buffer = vec![0; BLOCK_BYTES as usize];
        for offset in (0..self.size()).step_by(buffer.len()) {
            let block = &mut buffer[..BLOCK_BYTES.min(self.size() - offset) as usize];
            self.fill(offset, block);
            out.write_all(block)?;
        }
        out.flush()
    }

    /// The file's SHA-256, in hexadecimal.
    pub fn sha256(&self) -> String {
        let mut hasher = Sha256::new();
        self.write_to(&mut hasher).expect("hashing cannot fail");
        hex::encode(hasher.finalize())
    }

    /// The bytes that `checkpoints` would take if every shared byte were stored once.
    pub fn distinct_bytes<'a>(checkpoints: impl IntoIterator<Item = &'a Self>) -> u64 {
        let mut total = 0;
        let mut stretches = Vec::new();
        for checkpoint in checkpoints {
            total += checkpoint.header.len() as u64;
            stretches.extend(checkpoint.extents.iter().filter_map(|extent| {
                Some((extent.stream?, extent.offset, extent.offset + extent.length))
            }));
        }
        stretches.sort_unstable();
        let mut counted = (0, 0);
        for (stream, start, end) in stretches {
            let start = if stream == counted.0 { start.max(counted.1) } else { start };
            total += end.saturating_sub(start);
            counted = (stream, end.max(start));
        }
        total
    }
}
