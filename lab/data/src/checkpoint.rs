//! One checkpoint file: a header, then stretches of weights and zeros, made on demand.

use std::io::{self, Write};
use std::ops::Range;

use sha2::{Digest, Sha256};

use crate::Precision;

/// Whole files pass through a buffer of this size, which stays in the processor's cache.
const BLOCK_BYTES: u64 = 128 << 10;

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

    /// Fills `out` with the bytes at `offset`, which must all lie within the file.
    pub fn fill(&self, mut offset: u64, mut out: &mut [u8]) {
        assert!(offset + out.len() as u64 <= self.size(), "a read past the end of a checkpoint");
        if let Some(header) = self.header.get(offset as usize..) {
            let (part, rest) = out.split_at_mut(header.len().min(out.len()));
            part.copy_from_slice(&header[..part.len()]);
            offset += part.len() as u64;
            out = rest;
        }
        let mut index = self.ends.partition_point(|&end| end <= offset);
        while !out.is_empty() {
            let (extent, left) = (self.extents[index], self.ends[index] - offset);
            let (part, rest) = out.split_at_mut(out.len().min(left as usize));
            match extent.stream {
                Some(stream) => {
                    self.precision.fill(stream, extent.offset + extent.length - left, part);
                }
                None => part.fill(0),
            }
            offset += part.len() as u64;
            out = rest;
            index += 1;
        }
    }

    /// The bytes in `range`.
    pub fn read(&self, range: Range<u64>) -> Vec<u8> {
        let mut bytes = vec![0; (range.end - range.start) as usize];
        self.fill(range.start, &mut bytes);
        bytes
    }

    /// The whole file.
    pub fn to_vec(&self) -> Vec<u8> {
        self.read(0..self.size())
    }

    /// Whether the file holds exactly `bytes` at `offset`.
    pub fn matches(&self, offset: u64, bytes: &[u8]) -> bool {
        let mut buffer = [0; 8 << 10];
        let offsets = (offset..).step_by(buffer.len());
        offset + bytes.len() as u64 <= self.size()
            && bytes.chunks(buffer.len()).zip(offsets).all(|(actual, offset)| {
                let expected = &mut buffer[..actual.len()];
                self.fill(offset, expected);
                expected == actual
            })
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
