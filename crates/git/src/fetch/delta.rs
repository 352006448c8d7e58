//! Writes an object as a change to another, in git's format. Gitoxide only reads that.

use std::collections::HashMap;

use crate::parse::common_ends;

/// A match is looked for at every such step of the base.
const BLOCK_BYTES: usize = 32;
const LONGEST_COPY: usize = 0xff_ffff;
const LONGEST_INSERT: usize = 127;
/// Where more than this differs, only the common start and end are copied.
const MOST_SEARCHED_BYTES: usize = 4 << 20;

/// The instructions that make `new` from `base`.
pub(super) fn delta(base: &[u8], new: &[u8]) -> Vec<u8> {
    let mut out = Vec::new();
    for mut length in [base.len(), new.len()] {
        while length >= 0x80 {
            out.push(length as u8 | 0x80);
            length >>= 7;
        }
        out.push(length as u8);
    }
    let (start, end) = common_ends(base, new);
    let (old, middle) = (&base[start..base.len() - end], &new[start..new.len() - end]);
    copy(&mut out, 0, start);
    let mut blocks = HashMap::new();
    if old.len().max(middle.len()) <= MOST_SEARCHED_BYTES {
        blocks.extend(
            old.chunks_exact(BLOCK_BYTES)
                .enumerate()
                .rev()
                .map(|(n, block)| (block, n * BLOCK_BYTES)),
        );
    }
    let (mut at, mut written) = (0, 0);
    while !blocks.is_empty() && at + BLOCK_BYTES <= middle.len() {
        let Some(&from) = blocks.get(&middle[at..at + BLOCK_BYTES]) else {
            at += 1;
            continue;
        };
        let ahead = old[from..].iter().zip(&middle[at..]).take_while(|it| it.0 == it.1).count();
        let behind = old[..from].iter().rev().zip(middle[written..at].iter().rev());
        let behind = behind.take_while(|it| it.0 == it.1).count();
        insert(&mut out, &middle[written..at - behind]);
        copy(&mut out, start + from - behind, behind + ahead);
        (at, written) = (at + ahead, at + ahead);
    }
    insert(&mut out, &middle[written..]);
    copy(&mut out, base.len() - end, end);
    out
}

fn copy(out: &mut Vec<u8>, from: usize, length: usize) {
    for at in (from..from + length).step_by(LONGEST_COPY) {
        let length = (from + length - at).min(LONGEST_COPY);
        // Four bytes of an offset and three of a length follow, of which each has a flag and is left out if 0.
        let (numbers, flags) = ((at as u64 | (length as u64) << 32).to_le_bytes(), out.len());
        out.push(0x80);
        for (place, byte) in numbers.into_iter().enumerate().filter(|it| it.1 != 0) {
            out[flags] |= 1 << place;
            out.push(byte);
        }
    }
}

fn insert(out: &mut Vec<u8>, bytes: &[u8]) {
    for some in bytes.chunks(LONGEST_INSERT) {
        out.push(some.len() as u8);
        out.extend(some);
    }
}
