//! The tree coder's kernels for x86-64. `kernel.rs` says what each function does.

use std::arch::x86_64::{
    __m128i, __m512i, _mm_add_epi8, _mm_adds_epu8, _mm_cmpeq_epi8, _mm_max_epu8, _mm_movemask_epi8,
    _mm_or_si128, _mm_set1_epi8, _mm_shuffle_epi8, _mm_unpackhi_epi64, _mm_xor_si128,
    _mm512_cmpge_epu8_mask, _mm512_mask_blend_epi8, _mm512_mask_expand_epi8,
    _mm512_maskz_compress_epi8, _mm512_maskz_expand_epi8, _mm512_movepi8_mask,
    _mm512_permutex2var_epi8, _mm512_set1_epi8,
};

use bytemuck::cast;

use super::kernel::{self, Block, SLACK, for_each_word};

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
    pub(super) fn split(
        self,
        blocks: &[Block],
        pivot: u8,
        mut left: &mut [u8],
        mut right: &mut [u8],
        words: &mut [[u8; 8]],
    ) {
        for (block, output) in blocks.iter().zip(words) {
            let block = cast(*block);
            let word = _mm512_cmpge_epu8_mask(block, _mm512_set1_epi8(pivot as i8));
            put::<64>(
                &mut left,
                cast(_mm512_maskz_compress_epi8(!word, block)),
                word.count_zeros(),
            );
            put::<64>(&mut right, cast(_mm512_maskz_compress_epi8(word, block)), word.count_ones());
            *output = word.to_le_bytes();
        }
    }

    #[target_feature(enable = "avx512vpopcntdq,popcnt")]
    pub(super) fn count_ones(self, bitmap: &[u8]) -> usize {
        kernel::count_ones(bitmap)
    }

    #[target_feature(enable = "avx512bw,avx512vbmi2,popcnt")]
    pub(super) fn merge(
        self,
        bitmap: &[u8],
        mut left: &[u8],
        mut right: &[u8],
        blocks: &mut [Block],
    ) {
        for_each_word(bitmap, blocks, |word, block| {
            let lefts =
                _mm512_maskz_expand_epi8(!word, cast(*take::<64>(&mut left, word.count_zeros())));
            let rights = cast(*take::<64>(&mut right, word.count_ones()));
            *block = cast(_mm512_mask_expand_epi8(lefts, word, rights));
        });
    }
}

/// Proof of a byte shuffle, with which tables do the same for up to sixteen bytes at a time.
#[derive(Clone, Copy, Debug)]
pub(super) struct Ssse3(());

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

impl Ssse3 {
    pub(super) fn detect() -> Option<Self> {
        (is_x86_feature_detected!("ssse3") && is_x86_feature_detected!("popcnt"))
            .then_some(Self(()))
    }

    #[target_feature(enable = "ssse3")]
    pub(super) fn translate(self, bytes: &[u8], table: &[u8; 256], output: &mut [u8]) {
        // A shuffle looks up one row of sixteen entries. Exponents lie in a few rows.
        let rows = (0..).zip(table.as_chunks::<16>().0).filter(|(_, row)| **row != [0; 16]);
        let rows = rows.map(|(number, row): (u8, _)| (cast([number << 4; 16]), cast(*row)));
        let rows: Vec<(__m128i, __m128i)> = rows.collect();
        let (blocks, rest) = bytes.as_chunks::<SLACK>();
        for (block, output) in blocks.iter().zip(output.as_chunks_mut::<SLACK>().0) {
            let (block, mut found): ([__m128i; 4], [__m128i; 4]) = (cast(*block), cast([0_u64; 8]));
            for (first, row) in &rows {
                for (found, bytes) in found.iter_mut().zip(block) {
                    // A byte of another row gets a negative index, which picks nothing.
                    let index = _mm_adds_epu8(_mm_xor_si128(bytes, *first), _mm_set1_epi8(0x70));
                    *found = _mm_or_si128(*found, _mm_shuffle_epi8(*row, index));
                }
            }
            *output = cast(found);
        }
        kernel::translate(rest, table, &mut output[bytes.len() - rest.len()..]);
    }

    #[target_feature(enable = "ssse3,popcnt")]
    pub(super) fn split(
        self,
        blocks: &[Block],
        pivot: u8,
        mut left: &mut [u8],
        mut right: &mut [u8],
        words: &mut [[u8; 8]],
    ) {
        for (block, word) in blocks.iter().zip(words) {
            // Within one block the compiler can prove every index.
            let (lefts, rights) = (&mut left[..SLACK], &mut right[..SLACK]);
            let (mut all, mut shuffled) = (0_u64, [[[0_u8; 8]; 2]; 8]);
            for (quarter, ranks) in cast::<_, [__m128i; 4]>(*block).into_iter().enumerate() {
                let raised = _mm_max_epu8(ranks, _mm_set1_epi8(pivot as i8));
                let bits = _mm_movemask_epi8(_mm_cmpeq_epi8(raised, ranks)) as u16;
                all |= u64::from(bits) << (16 * quarter);
                let [first, second] = bits.to_le_bytes().map(|it| cast(SPLITS[usize::from(it)]));
                shuffled[2 * quarter] = cast(_mm_shuffle_epi8(ranks, first));
                shuffled[2 * quarter + 1] =
                    cast(_mm_shuffle_epi8(_mm_unpackhi_epi64(ranks, ranks), second));
            }
            // The stores come last, since a load may have to wait until their addresses are known.
            for (eighth, [low, high]) in shuffled.into_iter().enumerate() {
                let before = (all & ((1 << (8 * eighth)) - 1)).count_ones() as usize;
                lefts[8 * eighth - before..][..8].copy_from_slice(&low);
                rights[before..][..8].copy_from_slice(&high);
            }
            *word = all.to_le_bytes();
            let went_right = all.count_ones() as usize;
            (left, right) = (&mut left[SLACK - went_right..], &mut right[went_right..]);
        }
    }

    #[target_feature(enable = "popcnt")]
    pub(super) fn count_ones(self, bitmap: &[u8]) -> usize {
        kernel::count_ones(bitmap)
    }

    #[target_feature(enable = "ssse3,popcnt")]
    pub(super) fn merge(
        self,
        bitmap: &[u8],
        mut left: &[u8],
        mut right: &[u8],
        blocks: &mut [Block],
    ) {
        for_each_word(bitmap, blocks, |word, block| {
            // Within one block the compiler can prove every index.
            let mut lefts = &take::<SLACK>(&mut left, word.count_zeros())[..];
            let mut rights = &take::<SLACK>(&mut right, word.count_ones())[..];
            for (quarter, output) in block.as_chunks_mut::<16>().0.iter_mut().enumerate() {
                let bits = (word >> (16 * quarter)) as u16;
                let [first, second] = bits.to_le_bytes().map(usize::from);
                let shuffle = _mm_add_epi8(cast(MERGES[0][first]), cast(MERGES[1][second]));
                let complement = _mm_xor_si128(shuffle, _mm_set1_epi8(-1));
                *output = cast(_mm_or_si128(
                    _mm_shuffle_epi8(
                        cast(*take::<16>(&mut lefts, 16 - bits.count_ones())),
                        complement,
                    ),
                    _mm_shuffle_epi8(cast(*take::<16>(&mut rights, bits.count_ones())), shuffle),
                ));
            }
        });
    }
}

/// Reads a whole vector, and moves on by the `used` bytes of it that count.
#[inline(always)]
fn take<'a, const N: usize>(input: &mut &'a [u8], used: u32) -> &'a [u8; N] {
    let vector = input.first_chunk().expect("every region has slack");
    *input = &input[used as usize..];
    vector
}

/// Writes a whole vector, and moves on by the `used` bytes of it that count.
#[inline(always)]
fn put<const N: usize>(output: &mut &mut [u8], vector: [u8; N], used: u32) {
    *output.first_chunk_mut().expect("every region has slack") = vector;
    *output = &mut std::mem::take(output)[used as usize..];
}
