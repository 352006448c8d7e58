//! Contents for test files, the same for the same seed.

use anyhow::{Result, bail, ensure};
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};

/// One mebibyte.
pub const MIB: usize = 1 << 20;

/// Bytes that do not compress, so that whatever is saved on them is due to deduplication.
pub fn noise(seed: u64, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    SmallRng::seed_from_u64(seed).fill_bytes(&mut bytes);
    bytes
}

/// 16-bit floats, which are stored in about two thirds of their bytes, as real weights are.
pub fn weights(seed: u64, length: usize) -> Vec<u8> {
    let mut bytes = noise(seed, length);
    bytes.iter_mut().skip(1).step_by(2).for_each(|high| *high = *high & 0x81 | 0x3c);
    bytes
}

/// Stretches of noise, of 16-bit floats, of text and of zeros, so that every codec is used.
pub fn mixture(seed: u64, length: usize) -> Vec<u8> {
    let mut bytes = noise(seed, length);
    for (index, stretch) in bytes.chunks_mut(700_000).enumerate() {
        match index % 4 {
            0 => stretch.iter_mut().skip(1).step_by(2).for_each(|high| *high = *high & 0x81 | 0x3c),
            1 => stretch.iter_mut().for_each(|byte| *byte = b"aaab "[usize::from(*byte) % 5]),
            2 => stretch.fill(0),
            _ => {}
        }
    }
    bytes
}

/// The checkpoint after `previous`: a new header of another length, and an eighth of the bytes
/// replaced, in two places.
pub fn next_checkpoint(previous: &[u8], seed: u64) -> Vec<u8> {
    let mut next = [&noise(seed, 1_100), &previous[1_000..]].concat();
    let edit = previous.len() / 16;
    for (index, sixteenth) in [(1, 3 + seed % 4), (2, 9 + seed % 5)] {
        let start = sixteenth as usize * edit;
        next[start..start + edit].copy_from_slice(&noise(seed << 8 | index, edit));
    }
    next
}

/// Fails with the place of the first difference, where `assert_eq!` would print megabytes.
pub fn ensure_same(got: &[u8], expected: &[u8]) -> Result<()> {
    if got != expected
        && let Some(offset) = got.iter().zip(expected).position(|(a, b)| a != b)
    {
        bail!("the bytes differ at offset {offset} of {}", expected.len());
    }
    ensure!(got.len() == expected.len(), "got {} bytes of {}", got.len(), expected.len());
    Ok(())
}
