//! The tree coder's kernels for x86-64. `kernel.rs` says what each function does.

use std::arch::x86_64::{
    __m128i, __m512i, _mm_cmpeq_epi8, _mm_cvtsi64_si128, _mm_cvtsi128_si64, _mm_max_epu8,
    _mm_movemask_epi8, _mm_set_epi64x, _mm_set1_epi8, _mm_shuffle_epi8, _mm512_cmpge_epu8_mask,
    _mm512_mask_blend_epi8, _mm512_mask_expand_epi8, _mm512_maskz_compress_epi8,
    _mm512_maskz_expand_epi8, _mm512_movepi8_mask, _mm512_permutex2var_epi8, _mm512_set1_epi8,
};

use bytemuck::cast;

use super::kernel::{self, Block, for_each_word};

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
                _mm512_maskz_expand_epi8(!word, cast(take::<64>(&mut left, word.count_zeros())));
            let rights = cast(take::<64>(&mut right, word.count_ones()));
            *block = cast(_mm512_mask_expand_epi8(lefts, word, rights));
        });
    }
}

/// Proof of a byte shuffle, with which tables do the same for eight bytes at a time.
#[derive(Clone, Copy, Debug)]
pub(super) struct Ssse3(());

/// For each byte of a bitmap, where each output comes from: 0 to 7 is left, and 8 to 15 right.
static MERGES: [[u8; 8]; 256] = {
    let (mut shuffles, mut step) = ([[0; 8]; 256], 0);
    while step < 256 * 8 {
        let (bits, bit) = (step / 8, step % 8);
        let rights = (bits & ((1usize << bit) - 1)).count_ones() as u8;
        shuffles[bits][bit] = if bits >> bit & 1 == 1 { 8 + rights } else { bit as u8 - rights };
        step += 1;
    }
    shuffles
};

/// The inverse of each of [`MERGES`].
static SPLITS: [[u8; 16]; 256] = {
    let (mut shuffles, mut step) = ([[0; 16]; 256], 0);
    while step < 256 * 8 {
        let (bits, bit) = (step / 8, step % 8);
        shuffles[bits][MERGES[bits][bit] as usize] = bit as u8;
        step += 1;
    }
    shuffles
};

impl Ssse3 {
    pub(super) fn detect() -> Option<Self> {
        (is_x86_feature_detected!("ssse3") && is_x86_feature_detected!("popcnt"))
            .then_some(Self(()))
    }

    #[target_feature(enable = "ssse3")]
    pub(super) fn translate(self, bytes: &[u8], table: &[u8; 256], output: &mut [u8]) {
        kernel::translate(bytes, table, output);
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
        for (ranks, bits) in
            blocks.as_flattened().as_chunks().0.iter().zip(words.as_flattened_mut())
        {
            let ranks = _mm_cvtsi64_si128(i64::from_le_bytes(*ranks));
            let raised = _mm_max_epu8(ranks, _mm_set1_epi8(pivot as i8));
            *bits = _mm_movemask_epi8(_mm_cmpeq_epi8(raised, ranks)) as u8;
            let shuffled = _mm_shuffle_epi8(ranks, cast(SPLITS[usize::from(*bits)]));
            let [lefts, rights] = cast::<__m128i, [[u8; 8]; 2]>(shuffled);
            put(&mut left, lefts, bits.count_zeros());
            put(&mut right, rights, bits.count_ones());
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
        for (&bits, output) in bitmap.iter().zip(blocks.as_flattened_mut().as_chunks_mut().0) {
            let lefts = i64::from_le_bytes(take(&mut left, bits.count_zeros()));
            let rights = i64::from_le_bytes(take(&mut right, bits.count_ones()));
            let shuffle = _mm_cvtsi64_si128(i64::from_le_bytes(MERGES[usize::from(bits)]));
            let merged = _mm_shuffle_epi8(_mm_set_epi64x(rights, lefts), shuffle);
            *output = _mm_cvtsi128_si64(merged).to_le_bytes();
        }
    }
}

/// Reads a whole vector, and moves on by the `used` bytes of it that count.
#[inline(always)]
fn take<const N: usize>(input: &mut &[u8], used: u32) -> [u8; N] {
    let vector = *input.first_chunk().expect("every region has slack");
    *input = &input[used as usize..];
    vector
}

/// Writes a whole vector, and moves on by the `used` bytes of it that count.
#[inline(always)]
fn put<const N: usize>(output: &mut &mut [u8], vector: [u8; N], used: u32) {
    *output.first_chunk_mut().expect("every region has slack") = vector;
    *output = &mut std::mem::take(output)[used as usize..];
}
