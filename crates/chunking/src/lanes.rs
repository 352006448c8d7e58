//! Skips bytes that hold no boundary, on any processor.
//!
//! Each step of the hash waits for the one before, so two stretches are rolled side by side. Eight
//! steps share one shift: the entries that they add are shifted beforehand.

use gearhash::{DEFAULT_TABLE, Hasher};

use crate::chunker::{CUT_BELOW, CUT_MASK, WINDOW_BYTES};

const LANES: usize = 2;
const STRETCH_BYTES: usize = 1024;
const GROUP_BYTES: usize = 8;

/// For each place in a group, the table shifted by the number of steps that follow in that group.
static SHIFTED: [[u64; 256]; GROUP_BYTES] = {
    let (mut tables, mut entry) = ([[0; 256]; GROUP_BYTES], 0);
    while entry < 256 * GROUP_BYTES {
        let (place, byte) = (entry / 256, entry % 256);
        tables[place][byte] = DEFAULT_TABLE[byte] << (GROUP_BYTES - 1 - place);
        entry += 1;
    }
    tables
};

/// How much of `bytes` has no boundary, its first window aside. That is most of the way to the first.
pub(crate) fn skip(bytes: &[u8]) -> usize {
    let stretches = |clear| bytes.get(clear - WINDOW_BYTES..)?.first_chunk();
    let mut clear = WINDOW_BYTES;
    while stretches(clear).is_some_and(|it| !has_boundary(it)) {
        clear += LANES * STRETCH_BYTES;
    }
    clear.min(bytes.len())
}

fn has_boundary(bytes: &[u8; WINDOW_BYTES + LANES * STRETCH_BYTES]) -> bool {
    let mut hashes = [0_u64; LANES];
    // Returns whether a boundary ends in the group at `start` of any lane, if that `is_wanted`.
    let mut roll = |start: usize, is_wanted: bool| {
        for (lane, hash) in hashes.iter_mut().enumerate() {
            *hash <<= GROUP_BYTES;
            for (place, table) in SHIFTED.iter().enumerate() {
                let at = lane * STRETCH_BYTES + start + place;
                *hash = hash.wrapping_add(table[usize::from(bytes[at])]);
                // The early shift has lost the hash's highest bits, so this is only a sign.
                if is_wanted && *hash < CUT_BELOW << (GROUP_BYTES - 1 - place) {
                    std::hint::cold_path();
                    if ends_in_boundary(&bytes[..=at]) {
                        return true;
                    }
                }
            }
        }
        false
    };
    let window = WINDOW_BYTES / GROUP_BYTES;
    (0..window).for_each(|group| _ = roll(GROUP_BYTES * group, false));
    (window..window + STRETCH_BYTES / GROUP_BYTES).any(|group| {
        prefetch(bytes.as_ptr_range().end.wrapping_add(LANES * GROUP_BYTES * group));
        roll(GROUP_BYTES * group, true)
    })
}

/// The processor does not foresee the next stretches by itself.
#[inline(always)]
#[allow(unsafe_code, reason = "there is no portable way to ask")]
fn prefetch(_address: *const u8) {
    // SAFETY: every x86-64 has SSE, and any address may be prefetched.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(_address.cast());
    }
}

#[cold]
#[inline(never)]
fn ends_in_boundary(bytes: &[u8]) -> bool {
    let mut hash = Hasher::default();
    hash.update(&bytes[bytes.len() - WINDOW_BYTES..]);
    hash.is_match(CUT_MASK)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_stops_shortly_before_the_first_boundary_wherever_that_falls() {
        let mut bytes = vec![0; 1 << 20];
        blake3::Hasher::new().finalize_xof().fill(&mut bytes);
        let (mut hash, mut start) = (Hasher::default(), 0);
        let mut boundaries = 0;
        while let Some(length) = hash.next_match(&bytes[start..], CUT_MASK) {
            let end = start + length;
            let shifts = if boundaries == 0 { LANES * STRETCH_BYTES } else { GROUP_BYTES };
            for before in (WINDOW_BYTES + 1..=length).rev().take(shifts) {
                let clear = skip(&bytes[end - before..]);
                assert!(clear < before && before <= clear + LANES * STRETCH_BYTES);
            }
            (start, boundaries) = (end, boundaries + 1);
        }
        assert!(boundaries > 8);
    }
}
