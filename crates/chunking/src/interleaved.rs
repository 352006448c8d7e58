//! SHA-256 of two messages on one core.
//!
//! Each round of a message waits for the one before, so the processor's SHA unit is often idle.
//! The rounds of a second message fill those gaps. A third gains nothing, since there are
//! too few registers (`journal/write-cost.md`).

use std::arch::x86_64::{
    __m128i, _mm_add_epi32, _mm_alignr_epi8, _mm_sha256msg1_epu32, _mm_sha256msg2_epu32,
    _mm_sha256rnds2_epu32, _mm_shuffle_epi8, _mm_shuffle_epi32,
};

use bytemuck::cast;

/// The standard's constants: the fractions of the cube roots of the first 64 primes.
const ROUND_CONSTANTS: [[u32; 4]; 16] = [
    [0x428a2f98, 0x71374491, 0xb5c0fbcf, 0xe9b5dba5],
    [0x3956c25b, 0x59f111f1, 0x923f82a4, 0xab1c5ed5],
    [0xd807aa98, 0x12835b01, 0x243185be, 0x550c7dc3],
    [0x72be5d74, 0x80deb1fe, 0x9bdc06a7, 0xc19bf174],
    [0xe49b69c1, 0xefbe4786, 0x0fc19dc6, 0x240ca1cc],
    [0x2de92c6f, 0x4a7484aa, 0x5cb0a9dc, 0x76f988da],
    [0x983e5152, 0xa831c66d, 0xb00327c8, 0xbf597fc7],
    [0xc6e00bf3, 0xd5a79147, 0x06ca6351, 0x14292967],
    [0x27b70a85, 0x2e1b2138, 0x4d2c6dfc, 0x53380d13],
    [0x650a7354, 0x766a0abb, 0x81c2c92e, 0x92722c85],
    [0xa2bfe8a1, 0xa81a664b, 0xc24b8b70, 0xc76c51a3],
    [0xd192e819, 0xd6990624, 0xf40e3585, 0x106aa070],
    [0x19a4c116, 0x1e376c08, 0x2748774c, 0x34b0bcb5],
    [0x391c0cb3, 0x4ed8aa4a, 0x5b9cca4f, 0x682e6ff3],
    [0x748f82ee, 0x78a5636f, 0x84c87814, 0x8cc70208],
    [0x90befffa, 0xa4506ceb, 0xbef9a3f7, 0xc67178f2],
];

/// Whether this processor has the instructions.
pub(crate) fn is_available() -> bool {
    is_x86_feature_detected!("sha") && is_x86_feature_detected!("ssse3")
}

/// Takes each state over its message's blocks. The messages must be equally long.
#[allow(unsafe_code, reason = "processor features are detected at run time")]
pub(crate) fn compress(states: &mut [[u32; 8]; 2], messages: [&[[u8; 64]]; 2]) {
    assert!(is_available() && messages[0].len() == messages[1].len());
    // SAFETY: the processor has the features that the function enables.
    unsafe { compress_with_sha(states, messages) }
}

#[target_feature(enable = "sha,ssse3")]
fn compress_with_sha(states: &mut [[u32; 8]; 2], messages: [&[[u8; 64]]; 2]) {
    // The instructions want the state's words in two vectors, in this order.
    let mut halves: [[__m128i; 2]; 2] =
        states.map(|[a, b, c, d, e, f, g, h]| cast([f, e, b, a, h, g, d, c]));
    let big_endian = cast([3_u8, 2, 1, 0, 7, 6, 5, 4, 11, 10, 9, 8, 15, 14, 13, 12]);
    for (first, second) in messages[0].iter().zip(messages[1]) {
        let before = halves;
        let mut words = [cast::<_, [__m128i; 4]>(*first), cast(*second)];
        for vector in words.as_flattened_mut() {
            *vector = _mm_shuffle_epi8(*vector, big_endian);
        }
        // Spelt out, so that the words stay in registers.
        macro_rules! steps {
            ($($step:literal)*) => {$(
                for lane in 0..2 {
                    four_rounds::<$step>(&mut halves[lane], &mut words[lane]);
                }
            )*};
        }
        steps!(0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15);
        for (now, before) in halves.as_flattened_mut().iter_mut().zip(before.as_flattened()) {
            *now = _mm_add_epi32(*now, *before);
        }
    }
    *states = halves.map(|halves| {
        let [f, e, b, a, h, g, d, c]: [u32; 8] = cast(halves);
        [a, b, c, d, e, f, g, h]
    });
}

/// `words` holds the last sixteen of the message's schedule, as a ring.
#[inline]
#[target_feature(enable = "sha,ssse3")]
fn four_rounds<const STEP: usize>([abef, cdgh]: &mut [__m128i; 2], words: &mut [__m128i; 4]) {
    if STEP >= 4 {
        let (oldest, second) = (words[STEP % 4], words[(STEP + 1) % 4]);
        let (third, newest) = (words[(STEP + 2) % 4], words[(STEP + 3) % 4]);
        let sum = _mm_add_epi32(
            _mm_sha256msg1_epu32(oldest, second),
            _mm_alignr_epi8::<4>(newest, third),
        );
        words[STEP % 4] = _mm_sha256msg2_epu32(sum, newest);
    }
    let inputs = _mm_add_epi32(words[STEP % 4], cast(ROUND_CONSTANTS[STEP]));
    *cdgh = _mm_sha256rnds2_epu32(*cdgh, *abef, inputs);
    *abef = _mm_sha256rnds2_epu32(*abef, *cdgh, _mm_shuffle_epi32::<0x0e>(inputs));
}
