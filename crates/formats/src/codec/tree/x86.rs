//! The tree coder's kernels for x86-64. `kernel.rs` says what each function does.

use std::arch::x86_64::{
    __m128i, __m256i, __m512i, _mm_shuffle_epi8, _mm_unpackhi_epi64, _mm256_add_epi8,
    _mm256_adds_epu8, _mm256_and_si256, _mm256_blendv_epi8, _mm256_cmpeq_epi8, _mm256_max_epu8,
    _mm256_movemask_epi8, _mm256_or_si256, _mm256_set_m128i, _mm256_set1_epi8, _mm256_set1_epi32,
    _mm256_shuffle_epi8, _mm256_xor_si256, _mm512_cmpge_epu8_mask, _mm512_mask_blend_epi8,
    _mm512_mask_expand_epi8, _mm512_maskz_compress_epi8, _mm512_maskz_expand_epi8,
    _mm512_movepi8_mask, _mm512_permutex2var_epi8, _mm512_set1_epi8,
};

use bytemuck::cast;

use super::kernel::{self, Block, SLACK, Sides, Word};

/// Proof of AVX-512 with byte compression and expansion: Ice Lake, Zen 4 and later.
#[derive(Clone, Copy, Debug)]
pub(super) struct Avx512(());

impl Avx512 {
    pub(super) fn detect() -> Option<Self> {
        let is_present = is_x86_feature_detected!("avx512bw")
            && is_x86_feature_detected!("avx512vbmi")
            && is_x86_feature_detected!("avx512vbmi2")
            && is_x86_feature_detected!("avx512vpopcntdq")
            && is_x86_feature_detected!("popcnt");
        is_present.then_some(Self(()))
    }

    #[target_feature(enable = "avx512bw,avx512vbmi")]
    pub(super) fn translate(self, bytes: &[u8], table: &[u8; 256], output: &mut [u8]) {
        let [first, second, third, fourth]: [__m512i; 4] = cast(*table);
        let (blocks, rest) = bytes.as_chunks();
        for (block, output) in blocks.iter().zip(output.as_chunks_mut().0) {
            let block = cast::<Block, __m512i>(*block);
            let low = _mm512_permutex2var_epi8(first, block, second);
            let high = _mm512_permutex2var_epi8(third, block, fourth);
            *output =
                cast::<_, Block>(_mm512_mask_blend_epi8(_mm512_movepi8_mask(block), low, high));
        }
        kernel::translate(rest, table, &mut output[bytes.len() - rest.len()..]);
    }

    #[target_feature(enable = "avx512bw,avx512vbmi2,popcnt")]
    pub(super) fn split<const LEAVES: usize>(
        self,
        blocks: &[Block],
        pivot: u8,
        mut left: &mut [u8],
        mut right: &mut [u8],
        words: &mut [Word],
    ) {
        for (block, output) in blocks.iter().zip(words) {
            let block = cast(*block);
            let word = _mm512_cmpge_epu8_mask(block, _mm512_set1_epi8(pivot as i8));
            if LEAVES < 1 {
                put(&mut left, cast(_mm512_maskz_compress_epi8(!word, block)), word.count_zeros());
            }
            if LEAVES < 2 {
                put(&mut right, cast(_mm512_maskz_compress_epi8(word, block)), word.count_ones());
            }
            *output = word.to_le_bytes();
        }
    }

    #[target_feature(enable = "avx512vpopcntdq,popcnt")]
    pub(super) fn count_ones(self, bitmap: &[u8]) -> usize {
        kernel::count_ones(bitmap)
    }

    #[target_feature(enable = "avx512bw,avx512vbmi2,popcnt")]
    pub(super) fn merge<'a, const LEAVES: usize>(
        self,
        words: &[Word],
        leaves: [u8; LEAVES],
        (mut left, mut right): Sides<'a>,
        blocks: &mut [Block],
    ) -> Sides<'a> {
        for (word, block) in words.iter().zip(blocks) {
            let word = u64::from_le_bytes(*word);
            let lefts = match leaves.first() {
                Some(leaf) => _mm512_set1_epi8(*leaf as i8),
                None => _mm512_maskz_expand_epi8(!word, cast(*take(&mut left, word.count_zeros()))),
            };
            *block = cast(match leaves.get(1) {
                Some(leaf) => _mm512_mask_blend_epi8(word, lefts, _mm512_set1_epi8(*leaf as i8)),
                None => {
                    _mm512_mask_expand_epi8(lefts, word, cast(*take(&mut right, word.count_ones())))
                }
            });
        }
        (left, right)
    }
}

/// Proof of AVX2, whose byte shuffle does the same with tables, for sixteen bytes in each half.
#[derive(Clone, Copy, Debug)]
pub(super) struct Avx2(());

/// For each byte of a bitmap, a shuffle that moves the lefts to the low half and the rights to the
/// high half.
static SPLITS: [[u8; 16]; 256] = {
    let (mut shuffles, mut step) = ([[0; 16]; 256], 0);
    while step < 256 * 8 {
        let (bits, bit) = (step / 8, step % 8);
        let rights = (bits & ((1usize << bit) - 1)).count_ones() as usize;
        shuffles[bits][if bits >> bit & 1 == 1 { 8 + rights } else { bit - rights }] = bit as u8;
        step += 1;
    }
    shuffles
};

/// For two bytes of a bitmap, the sum of an entry from each table is a shuffle that picks from the
/// right, and its complement one that picks from the left: a negative index picks nothing.
static MERGES: [[[u8; 16]; 256]; 2] = {
    let ([mut first, mut second], mut step) = ([[[0; 16]; 256]; 2], 0);
    while step < 256 * 8 {
        let (bits, bit) = (step / 8, step % 8);
        let rights = (bits & ((1usize << bit) - 1)).count_ones() as u8;
        let lefts = bit as u8 - rights;
        (first[bits][bit], second[bits][8 + bit]) =
            if bits >> bit & 1 == 1 { (rights, rights) } else { (!lefts, !(lefts + 8)) };
        // The second half's rights start so much later, and its lefts so much earlier.
        first[bits][8 + bit] = bits.count_ones() as u8;
        step += 1;
    }
    [first, second]
};

impl Avx2 {
    pub(super) fn detect() -> Option<Self> {
        let is_present = is_x86_feature_detected!("avx2")
            && is_x86_feature_detected!("bmi2")
            && is_x86_feature_detected!("popcnt");
        is_present.then_some(Self(()))
    }

    #[target_feature(enable = "avx2")]
    pub(super) fn translate(self, bytes: &[u8], table: &[u8; 256], output: &mut [u8]) {
        // A shuffle looks up one row of sixteen entries. Exponents lie in a few rows.
        let rows = (0..).zip(table.as_chunks::<16>().0).filter(|(_, row)| **row != [0; 16]);
        let rows = rows.map(|(number, row): (u8, _)| (cast([number << 4; 32]), cast([*row; 2])));
        let rows: Vec<(__m256i, __m256i)> = rows.collect();
        let (steps, rest) = bytes.as_chunks::<128>();
        for (step, output) in steps.iter().zip(output.as_chunks_mut::<128>().0) {
            let (step, mut found): ([__m256i; 4], [__m256i; 4]) = (cast(*step), cast([0_u64; 16]));
            for (first, row) in &rows {
                for (found, bytes) in found.iter_mut().zip(step) {
                    // A byte of another row gets a negative index, which picks nothing.
                    let index =
                        _mm256_adds_epu8(_mm256_xor_si256(bytes, *first), _mm256_set1_epi8(0x70));
                    *found = _mm256_or_si256(*found, _mm256_shuffle_epi8(*row, index));
                }
            }
            *output = cast(found);
        }
        kernel::translate(rest, table, &mut output[bytes.len() - rest.len()..]);
    }

    #[target_feature(enable = "avx2,bmi2,popcnt")]
    pub(super) fn split<const LEAVES: usize>(
        self,
        blocks: &[Block],
        pivot: u8,
        mut left: &mut [u8],
        mut right: &mut [u8],
        words: &mut [Word],
    ) {
        // The bits come first, so that no store's address waits for the load just before it.
        for (block, word) in blocks.iter().zip(&mut *words) {
            let bits = |ranks| {
                let raised = _mm256_max_epu8(ranks, _mm256_set1_epi8(pivot as i8));
                _mm256_movemask_epi8(_mm256_cmpeq_epi8(raised, ranks))
            };
            let [low, high]: [__m256i; 2] = cast(*block);
            *word = cast([bits(low), bits(high)]);
        }
        if LEAVES == 2 {
            return;
        }
        for (block, word) in blocks.iter().zip(words) {
            // Within one block the compiler can prove every index.
            let (lefts, rights) = (&mut left[..SLACK], &mut right[..SLACK]);
            let (all, mut shuffled) = (u64::from_le_bytes(*word), [[[0_u8; 8]; 2]; 8]);
            let shuffle = |eighth: usize| cast(SPLITS[usize::from(word[eighth])]);
            for (quarter, ranks) in cast::<_, [__m128i; 4]>(*block).into_iter().enumerate() {
                shuffled[2 * quarter] = cast(_mm_shuffle_epi8(ranks, shuffle(2 * quarter)));
                let ranks = _mm_unpackhi_epi64(ranks, ranks);
                shuffled[2 * quarter + 1] = cast(_mm_shuffle_epi8(ranks, shuffle(2 * quarter + 1)));
            }
            // The stores come last, since a load may have to wait until their addresses are known.
            for (eighth, [low, high]) in shuffled.into_iter().enumerate() {
                let before = (all & ((1 << (8 * eighth)) - 1)).count_ones() as usize;
                if LEAVES == 0 {
                    lefts[8 * eighth - before..][..8].copy_from_slice(&low);
                }
                rights[before..][..8].copy_from_slice(&high);
            }
            let went_right = all.count_ones() as usize;
            (left, right) = (&mut left[SLACK - went_right..], &mut right[went_right..]);
        }
    }

    #[target_feature(enable = "avx2,popcnt")]
    pub(super) fn count_ones(self, bitmap: &[u8]) -> usize {
        kernel::count_ones(bitmap)
    }

    #[target_feature(enable = "avx2,bmi2,popcnt")]
    pub(super) fn merge<'a, const LEAVES: usize>(
        self,
        words: &[Word],
        leaves: [u8; LEAVES],
        (mut left, mut right): Sides<'a>,
        blocks: &mut [Block],
    ) -> Sides<'a> {
        let leaf = |side: usize| leaves.get(side).map(|leaf| _mm256_set1_epi8(*leaf as i8));
        for (word, block) in words.iter().zip(blocks) {
            let all = u64::from_le_bytes(*word);
            if let (Some(left), Some(right)) = (leaf(0), leaf(1)) {
                let pick = |bits| _mm256_blendv_epi8(left, right, spread(bits));
                *block = cast([pick(all as u32), pick((all >> 32) as u32)]);
                continue;
            }
            // Within one block the compiler can prove every index.
            let lefts = if LEAVES == 0 { take(&mut left, all.count_zeros()) } else { &[0; SLACK] };
            let rights = take(&mut right, all.count_ones());
            let rights_before = |quarter: usize| (all & ((1 << (16 * quarter)) - 1)).count_ones();
            let sixteen = |side: &Block, at: usize| cast(*side[at..].first_chunk::<16>().unwrap());
            let mut halves = [_mm256_set1_epi8(0); 2];
            for (half, merged) in halves.iter_mut().enumerate() {
                let (low, high) = (2 * half, 2 * half + 1);
                let entry = |byte: usize| cast(MERGES[byte % 2][usize::from(word[byte])]);
                let shuffle = _mm256_add_epi8(
                    _mm256_set_m128i(entry(2 * high), entry(2 * low)),
                    _mm256_set_m128i(entry(2 * high + 1), entry(2 * low + 1)),
                );
                let (to_low, to_high) = (rights_before(low) as usize, rights_before(high) as usize);
                let rights = _mm256_set_m128i(sixteen(rights, to_high), sixteen(rights, to_low));
                let rights = _mm256_shuffle_epi8(rights, shuffle);
                *merged = if let Some(leaf) = leaf(0) {
                    _mm256_blendv_epi8(rights, leaf, shuffle)
                } else {
                    let lefts = _mm256_set_m128i(
                        sixteen(lefts, 16 * high - to_high),
                        sixteen(lefts, 16 * low - to_low),
                    );
                    let complement = _mm256_xor_si256(shuffle, _mm256_set1_epi8(-1));
                    _mm256_or_si256(_mm256_shuffle_epi8(lefts, complement), rights)
                };
            }
            *block = cast(halves);
        }
        (left, right)
    }
}

/// A byte for each bit: all ones if it is set.
#[inline]
#[target_feature(enable = "avx2")]
fn spread(bits: u32) -> __m256i {
    let places: __m256i = cast([0x8040_2010_0804_0201_u64; 4]);
    let bytes = cast([[0_u8; 8], [1; 8], [2; 8], [3; 8]]);
    let repeated = _mm256_shuffle_epi8(_mm256_set1_epi32(bits as i32), bytes);
    _mm256_cmpeq_epi8(_mm256_and_si256(repeated, places), places)
}

/// Reads a whole block, and moves on by the `used` bytes of it that count.
#[inline(always)]
fn take<'a>(input: &mut &'a [u8], used: u32) -> &'a Block {
    let block = input.first_chunk().expect("every region has slack");
    *input = &input[used as usize..];
    block
}

/// Writes a whole block, and moves on by the `used` bytes of it that count.
#[inline(always)]
fn put(output: &mut &mut [u8], block: Block, used: u32) {
    *output.first_chunk_mut().expect("every region has slack") = block;
    *output = &mut std::mem::take(output)[used as usize..];
}
