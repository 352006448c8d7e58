//! Reads the one LZ4 frame of a chunk, in time and memory that its own two lengths bound.
//!
//! A frame declares how large its blocks may be, and a general decoder clears that much memory: up
//! to 8 MiB for a chunk of one byte. A chunk states its plain length, so here each block is decoded
//! straight into its place. The frame's checksums are skipped, since every chunk is hashed next.

use lz4_flex::block::{decompress_into, decompress_into_with_dict};

const MAGIC: [u8; 4] = [0x04, 0x22, 0x4d, 0x18];

/// The version, a reserved bit, and the flag for a dictionary, which nobody could supply.
const FIXED_FLAGS: u8 = 0b1100_0011;
const VERSION_1: u8 = 0b0100_0000;
const INDEPENDENT_BLOCKS: u8 = 0b0010_0000;
const BLOCK_CHECKSUMS: u8 = 0b0001_0000;
const CONTENT_SIZE: u8 = 0b0000_1000;

/// In a block's length, this says that the block is not compressed.
const RAW_BLOCK: u32 = 1 << 31;

/// What `frame` holds, if that is exactly `plain_bytes` long.
pub(crate) fn decompress(mut frame: &[u8], plain_bytes: usize) -> Option<Vec<u8>> {
    let mut take = |bytes: usize| frame.split_off(..bytes);
    let (magic, flags) = (take(MAGIC.len())?, take(1)?[0]);
    if magic != MAGIC || flags & FIXED_FLAGS != VERSION_1 {
        return None;
    }
    let has = |flag| flags & flag != 0;
    // The blocks' greatest size, perhaps the content's size, and the checksum of this header.
    take(if has(CONTENT_SIZE) { 10 } else { 2 })?;

    let (mut plain, mut filled) = (vec![0; plain_bytes], 0);
    loop {
        let length = u32::from_le_bytes(take(4)?.try_into().ok()?);
        if length == 0 {
            return (filled == plain_bytes).then_some(plain);
        }
        let block = take((length & !RAW_BLOCK) as usize)?;
        let (earlier, rest) = plain.split_at_mut(filled);
        filled += if length & RAW_BLOCK != 0 {
            rest.get_mut(..block.len())?.copy_from_slice(block);
            block.len()
        } else if has(INDEPENDENT_BLOCKS) {
            decompress_into(block, rest).ok()?
        } else {
            decompress_into_with_dict(block, rest, earlier).ok()?
        };
        take(if has(BLOCK_CHECKSUMS) { 4 } else { 0 })?;
    }
}
