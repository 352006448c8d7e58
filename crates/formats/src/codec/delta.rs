//! Codes a chunk of floating-point numbers by how far each is from the one at its place in a *base*.
//!
//! A number is read as an integer in numeric order, so that a small step is a small *difference* whatever the
//! exponent. Differences wrap, and have their sign in the lowest bit. So any bytes come back exactly, numbers or not.
//! `journal/delta-codec.md` has the measurements.
//!
//! ```text
//! width u8 | lead u8 | the bytes before the first whole number, and after the last | form u8 | differences
//! PLANES:  as planes.rs codes numbers
//! SMALL:   a list
//! SPARSE:  changed u32 | a list of the unchanged numbers before each changed one | a list of differences
//! list:    a plane with a byte for each value, 255 for a larger one | if there are any: length u32, those as planes
//! ```

use std::cell::RefCell;

use bytes::{Buf, BufMut};
use memchr::memchr_iter;
use tessera_chunking::MAX_CHUNK_BYTES;

use super::planes::{self, Layout};

const PLANES: u8 = 0;
const SMALL: u8 = 1;
const SPARSE: u8 = 2;
const LARGER: u8 = u8::MAX;
/// A prefix code spends a bit on each unchanged number, so gaps are shorter if under one in so many has changed.
const SPARSE_BELOW: usize = 5;
/// With more than one larger value in so many, their marks cost more than a second plane.
const PLANES_ABOVE: usize = 3;

/// How long the numbers are.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Width {
    /// As in bf16 and fp16.
    Two = 2,
    /// As in fp32.
    Four = 4,
}

/// Where a chunk's numbers lie.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Alignment {
    /// How long each is.
    pub width: Width,
    /// The chunk's offset from the start of any number before it.
    pub offset: u64,
}

#[derive(Default)]
struct Work {
    differences: Vec<u8>,
    lists: [Vec<[u8; 2]>; 2],
    small: Vec<u8>,
}

thread_local! {
    static WORK: RefCell<Work> = RefCell::default();
}

/// The step from one number to another, and back, for each width.
macro_rules! steps {
    ($module:ident, $bytes:literal, $unsigned:ty, $signed:ty) => {
        mod $module {
            const TOP: u32 = <$signed>::BITS - 1;

            /// It is its own inverse.
            fn in_order(bits: $signed) -> $signed {
                bits ^ (bits >> TOP & <$signed>::MAX)
            }

            pub(super) fn add(base: [u8; $bytes], difference: [u8; $bytes]) -> [u8; $bytes] {
                let coded = <$unsigned>::from_le_bytes(difference);
                let step = (coded >> 1 ^ (coded & 1).wrapping_neg()) as $signed;
                in_order(in_order(<$signed>::from_le_bytes(base)).wrapping_add(step)).to_le_bytes()
            }

            pub(super) fn subtract_all(numbers: &[u8], base: &[u8], differences: &mut [u8]) {
                let pairs = numbers.as_chunks().0.iter().zip(base.as_chunks().0);
                for (difference, (new, old)) in differences.as_chunks_mut().0.iter_mut().zip(pairs)
                {
                    let [new, old] = [new, old].map(|it| in_order(<$signed>::from_le_bytes(*it)));
                    let step = new.wrapping_sub(old);
                    *difference = (step << 1 ^ step >> TOP).to_le_bytes();
                }
            }

            /// Turns differences into numbers, in place.
            pub(super) fn add_all(base: &[u8], numbers: &mut [u8]) {
                for (number, old) in numbers.as_chunks_mut().0.iter_mut().zip(base.as_chunks().0) {
                    *number = add(*old, *number);
                }
            }
        }
    };
}

steps!(two, 2, u16, i16);
steps!(four, 4, u32, i32);

/// Codes a chunk against a `base` of the same length. A wrong base or alignment only makes the result long.
pub fn encode_delta(plain: &[u8], base: &[u8], Alignment { width, offset }: Alignment) -> Vec<u8> {
    assert!(
        plain.len() == base.len() && plain.len() <= MAX_CHUNK_BYTES,
        "it is a chunk and its base"
    );
    let bytes = width as usize;
    let lead = (offset.wrapping_neg() as usize % bytes).min(plain.len());
    let end = plain.len() - (plain.len() - lead) % bytes;
    let mut stored = [&[bytes as u8, lead as u8], &plain[..lead], &plain[end..]].concat();
    let (numbers, base) = (&plain[lead..end], &base[lead..end]);
    if numbers.is_empty() {
        return stored;
    }
    WORK.with_borrow_mut(|Work { differences, lists: [gaps, changes], small }| {
        differences.resize(numbers.len(), 0);
        match width {
            Width::Two => two::subtract_all(numbers, base, differences),
            Width::Four => four::subtract_all(numbers, base, differences),
        }
        let values = differences.as_chunks().0;
        let form = if width == Width::Two { form_for(values) } else { PLANES };
        stored.put_u8(form);
        match form {
            PLANES => encode_planes(differences, bytes, &mut stored),
            SMALL => encode_list(values, small, &mut stored),
            _ => {
                find_changes(values, gaps, changes);
                stored.put_u32_le(changes.len() as u32);
                encode_list(gaps, small, &mut stored);
                encode_list(changes, small, &mut stored);
            }
        }
    });
    stored
}

/// Fills `plain` exactly, or fails. A wrong base gives wrong bytes, so the caller checks them against their checksum.
pub fn decode_delta(mut stored: &[u8], base: &[u8], plain: &mut [u8]) -> Option<()> {
    let (width, lead) = (stored.try_get_u8().ok()?, stored.try_get_u8().ok()?);
    let (width, lead) = (usize::from(width), usize::from(lead));
    if ![2, 4].contains(&width) || base.len() != plain.len() || plain.len() > MAX_CHUNK_BYTES {
        return None;
    }
    let end = plain.len() - plain.len().checked_sub(lead)? % width;
    for loose in [0..lead, end..plain.len()] {
        plain[loose.clone()].copy_from_slice(stored.split_off(..loose.len())?);
    }
    let (numbers, base) = (&mut plain[lead..end], &base[lead..end]);
    if numbers.is_empty() {
        return stored.is_empty().then_some(());
    }
    WORK.with_borrow_mut(|Work { lists: [gaps, changes], small, .. }| {
        match (stored.try_get_u8().ok()?, width) {
            (PLANES, _) => planes::decode(std::mem::take(&mut stored), numbers)?,
            (SMALL, 2) => decode_list(&mut stored, small, numbers.as_chunks_mut().0)?,
            (SPARSE, 2) => {
                let changed = stored.try_get_u32_le().ok()? as usize;
                for list in [&mut *gaps, &mut *changes] {
                    list.resize((changed <= numbers.len() / 2).then_some(changed)?, [0; 2]);
                    decode_list(&mut stored, small, list)?;
                }
                numbers.copy_from_slice(base);
                let mut left = numbers.as_chunks_mut().0.iter_mut();
                for (gap, difference) in gaps.iter().zip(changes) {
                    let number = left.nth(u16::from_le_bytes(*gap).into())?;
                    *number = two::add(*number, *difference);
                }
                return stored.is_empty().then_some(());
            }
            _ => return None,
        }
        if width == 2 {
            two::add_all(base, numbers)
        } else {
            four::add_all(base, numbers)
        }
        stored.is_empty().then_some(())
    })
}

fn form_for(values: &[[u8; 2]]) -> u8 {
    // Sums as narrow as the values fill whole vectors, and a block's cannot overflow.
    let count_from = |least: u16| {
        let is_counted = |value: &[u8; 2]| u16::from(u16::from_le_bytes(*value) >= least);
        let blocks = values.chunks(1 << 15).map(|block| block.iter().map(is_counted).sum::<u16>());
        blocks.map(usize::from).sum::<usize>()
    };
    if count_from(1) * SPARSE_BELOW < values.len() {
        SPARSE
    } else if count_from(LARGER.into()) * PLANES_ABOVE > values.len() {
        PLANES
    } else {
        SMALL
    }
}

fn find_changes(values: &[[u8; 2]], gaps: &mut Vec<[u8; 2]>, changes: &mut Vec<[u8; 2]>) {
    gaps.clear();
    changes.clear();
    let mut next = 0;
    for (number, block) in values.chunks(u64::BITS as usize).enumerate() {
        let mut flags = [0; u64::BITS as usize];
        flags.iter_mut().zip(block).for_each(|(flag, value)| *flag = u8::from(*value != [0; 2]));
        // The product gathers the lowest bit of each byte.
        let bits =
            |eight: &[u8; 8]| u64::from_le_bytes(*eight).wrapping_mul(0x0102_0408_1020_4080) >> 56;
        let mut changed = flags.as_chunks().0.iter().rev().fold(0, |all, it| all << 8 | bits(it));
        while changed != 0 {
            let place = number * u64::BITS as usize + changed.trailing_zeros() as usize;
            gaps.push(((place - next) as u16).to_le_bytes());
            changes.push(values[place]);
            (next, changed) = (place + 1, changed & (changed - 1));
        }
    }
}

fn encode_planes(numbers: &[u8], width: usize, stored: &mut Vec<u8>) {
    planes::encode(numbers, Layout { width, coded: [true; 4] }, stored);
}

fn encode_list(values: &[[u8; 2]], small: &mut Vec<u8>, stored: &mut Vec<u8>) {
    if values.is_empty() {
        return;
    }
    small.clear();
    small.extend(values.iter().map(|it| u16::from_le_bytes(*it).min(LARGER.into()) as u8));
    planes::encode_plane(small, true, stored);
    let larger = Vec::from_iter(memchr_iter(LARGER, small).map(|place| values[place]));
    if !larger.is_empty() {
        let mut coded = Vec::new();
        encode_planes(larger.as_flattened(), 2, &mut coded);
        stored.put_u32_le(coded.len() as u32);
        stored.put_slice(&coded);
    }
}

fn decode_list(stored: &mut &[u8], room: &mut Vec<u8>, values: &mut [[u8; 2]]) -> Option<()> {
    if values.is_empty() {
        return Some(());
    }
    room.resize(values.len(), 0);
    let small = planes::decode_plane(stored, room)?;
    values.iter_mut().zip(small).for_each(|(value, byte)| *value = u16::from(*byte).to_le_bytes());
    let mut larger = vec![[0; 2]; memchr_iter(LARGER, small).count()];
    if !larger.is_empty() {
        let length = stored.try_get_u32_le().ok()? as usize;
        planes::decode(stored.split_off(..length)?, larger.as_flattened_mut())?;
        memchr_iter(LARGER, small).zip(larger).for_each(|(place, value)| values[place] = value);
    }
    Some(())
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    const PAIRS: Alignment = Alignment { width: Width::Two, offset: 0 };

    fn round_trip(plain: &[u8], base: &[u8], alignment: Alignment) -> Vec<u8> {
        let (stored, mut decoded) = (encode_delta(plain, base, alignment), vec![7; plain.len()]);
        assert_eq!(decode_delta(&stored, base, &mut decoded), Some(()));
        assert!(decoded == plain);
        stored
    }

    /// A base, and the same with one byte in so many moved by less than a limit.
    fn pairs() -> impl Strategy<Value = (Vec<u8>, Vec<u8>, Alignment)> {
        let base = prop_oneof![vec(any::<u8>(), 0..9), vec(any::<u8>(), 0..3000)];
        let (spacing, width) =
            (prop_oneof![1..4usize, 1..900usize], prop_oneof![Just(Width::Two), Just(Width::Four)]);
        (base, spacing, 1..=255u8, width, 0..8u64).prop_map(
            |(base, spacing, limit, width, offset)| {
                let mut plain = base.clone();
                plain.iter_mut().step_by(spacing).for_each(|it| *it = it.wrapping_add(*it % limit));
                (plain, base, Alignment { width, offset })
            },
        )
    }

    proptest! {
        #[test]
        fn any_bytes_come_back_from_any_base((plain, base, alignment) in pairs()) {
            round_trip(&plain, &base, alignment);
        }

        #[test]
        fn damage_never_panics_and_a_cut_is_noticed(
            (plain, base, alignment) in pairs(), place: prop::sample::Index, flipped in 1..=255u8,
        ) {
            let (mut stored, mut room) = (encode_delta(&plain, &base, alignment), plain);
            let place = place.index(stored.len());
            prop_assert!(decode_delta(&stored[..place], &base, &mut room).is_none());
            stored[place] ^= flipped;
            let _either = decode_delta(&stored, &base, &mut room);
        }
    }

    #[test]
    fn the_longest_gap_and_a_change_in_every_number_fit_the_longest_chunk() {
        let (base, mut plain) = (vec![0; MAX_CHUNK_BYTES], vec![0; MAX_CHUNK_BYTES]);
        assert_eq!(round_trip(&plain, &base, PAIRS), [2, 0, SPARSE, 0, 0, 0, 0]);
        plain[MAX_CHUNK_BYTES - 1] = 1;
        assert!(round_trip(&plain, &base, PAIRS).len() < 64);
        assert_eq!(round_trip(&[1, 0].repeat(MAX_CHUNK_BYTES / 2), &base, PAIRS)[2], SMALL);
        assert_eq!(round_trip(&[1, 9].repeat(MAX_CHUNK_BYTES / 2), &base, PAIRS)[2], PLANES);
    }

    #[test]
    fn a_step_across_zero_or_an_exponent_is_small() {
        for (old, new, difference) in
            [(0x8000, 0x0000, 2), (0x0000, 0x8001, 3), (0x3f7f, 0x3f80, 2)]
        {
            let ([old, new], mut found) = ([old, new].map(u16::to_le_bytes), [0; 2]);
            two::subtract_all(&new, &old, &mut found);
            assert_eq!(found, [difference, 0]);
        }
    }
}
