//! Skips bytes that hold no boundary, with AVX-512.
//!
//! The hash can be rebuilt anywhere from the window before it, so eight stretches of the input are
//! rolled side by side, one in each lane of a vector. What makes that pay is the table lookup: the
//! table is split into eight planes of 256 bytes, and a byte shuffle looks up 64 bytes of one plane.

use std::arch::x86_64::{
    __m512i, _MM_HINT_T0, _mm_prefetch, _mm512_add_epi64, _mm512_cmplt_epu64_mask,
    _mm512_mask_blend_epi8, _mm512_min_epu64, _mm512_movepi8_mask, _mm512_permutex2var_epi8,
    _mm512_set1_epi64, _mm512_setzero_si512, _mm512_unpackhi_epi8, _mm512_unpackhi_epi16,
    _mm512_unpackhi_epi32, _mm512_unpacklo_epi8, _mm512_unpacklo_epi16, _mm512_unpacklo_epi32,
};
use std::array::from_fn;
use std::sync::LazyLock;

use bytemuck::cast;

use crate::chunker::{CUT_BELOW, WINDOW_BYTES};

const LANES: usize = 8;
/// How much of each stretch is loaded at a time.
const STEP_BYTES: usize = 16;
/// Longer stretches waste less on their windows, and more beyond the boundary.
const LONGEST_STRETCH_BYTES: usize = 1024;

type Planes = [[__m512i; 4]; 8];

/// Byte `n` of every entry of the table, for each `n`.
static PLANES: LazyLock<Planes> = LazyLock::new(|| {
    from_fn(|byte| cast(gearhash::DEFAULT_TABLE.map(|entry| entry.to_le_bytes()[byte])))
});

/// Like [`crate::lanes::skip`], unless the processor is older than Ice Lake or Zen 4.
#[allow(unsafe_code, reason = "processor features are detected at run time")]
pub(crate) fn skip(bytes: &[u8]) -> Option<usize> {
    let can = is_x86_feature_detected!("avx512bw") && is_x86_feature_detected!("avx512vbmi");
    // SAFETY: the processor has the features that the function enables.
    (can && bytes.len() > WINDOW_BYTES).then(|| unsafe { skip_stretches(bytes) })
}

#[target_feature(enable = "avx512bw,avx512vbmi")]
fn skip_stretches(bytes: &[u8]) -> usize {
    let (planes, mut clear) = (&*PLANES, WINDOW_BYTES);
    loop {
        let stretch =
            ((bytes.len() - clear) / LANES).min(LONGEST_STRETCH_BYTES) / STEP_BYTES * STEP_BYTES;
        if stretch == 0 {
            return clear;
        }
        let lanes = from_fn(|lane| {
            bytes[clear - WINDOW_BYTES + lane * stretch..][..WINDOW_BYTES + stretch].as_chunks().0
        });
        let clear_lanes = lanes_with_a_boundary(planes, lanes).trailing_zeros() as usize;
        clear += clear_lanes * stretch;
        if clear_lanes < LANES {
            return clear;
        }
    }
}

/// A bit for each lane. Each starts with the window before its stretch.
#[target_feature(enable = "avx512bw,avx512vbmi")]
fn lanes_with_a_boundary(planes: &Planes, lanes: [&[[u8; STEP_BYTES]]; LANES]) -> u8 {
    let (mut hashes, mut least) = (_mm512_setzero_si512(), _mm512_setzero_si512());
    for step in 0..lanes[0].len() {
        if step == WINDOW_BYTES / STEP_BYTES {
            least = _mm512_set1_epi64(-1);
        }
        // The processor does not foresee the next eight stretches by itself.
        let ahead = lanes[LANES - 1].as_ptr_range().end.cast::<[i8; 64]>().wrapping_add(2 * step);
        _mm_prefetch::<_MM_HINT_T0>(ahead.cast());
        _mm_prefetch::<_MM_HINT_T0>(ahead.wrapping_add(1).cast());
        let even = cast([lanes[0][step], lanes[2][step], lanes[4][step], lanes[6][step]]);
        let odd = cast([lanes[1][step], lanes[3][step], lanes[5][step], lanes[7][step]]);
        for bytes in [_mm512_unpacklo_epi8(even, odd), _mm512_unpackhi_epi8(even, odd)] {
            for entries in look_up(planes, bytes) {
                hashes = _mm512_add_epi64(_mm512_add_epi64(hashes, hashes), entries);
                least = _mm512_min_epu64(least, hashes);
            }
        }
    }
    _mm512_cmplt_epu64_mask(least, _mm512_set1_epi64(CUT_BELOW as i64))
}

/// The table's entries for 64 bytes. Vector `n` has those for the `n`th pair of each 16 bytes.
#[inline]
#[target_feature(enable = "avx512bw,avx512vbmi")]
fn look_up(planes: &Planes, bytes: __m512i) -> [__m512i; 8] {
    let is_high = _mm512_movepi8_mask(bytes);
    let plane = |byte: usize| {
        let [first, second, third, fourth] = planes[byte];
        let low = _mm512_permutex2var_epi8(first, bytes, second);
        _mm512_mask_blend_epi8(is_high, low, _mm512_permutex2var_epi8(third, bytes, fourth))
    };
    let zip8 = |a, b| (_mm512_unpacklo_epi8(a, b), _mm512_unpackhi_epi8(a, b));
    let zip16 = |a, b| (_mm512_unpacklo_epi16(a, b), _mm512_unpackhi_epi16(a, b));
    let zip32 = |a, b| (_mm512_unpacklo_epi32(a, b), _mm512_unpackhi_epi32(a, b));
    let halves = |byte: usize| {
        let (low, high) =
            (zip8(plane(byte), plane(byte + 1)), zip8(plane(byte + 2), plane(byte + 3)));
        let ((a, b), (c, d)) = (zip16(low.0, high.0), zip16(low.1, high.1));
        [a, b, c, d]
    };
    let (low, high) = (halves(0), halves(4));
    let [(a, b), (c, d), (e, f), (g, h)] = from_fn(|quarter| zip32(low[quarter], high[quarter]));
    [a, b, c, d, e, f, g, h]
}
