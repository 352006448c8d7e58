//! Compresses blocks of two messages at once, with the SHA extensions of x86.
//!
//! Each round of SHA-256 waits for the one before, so one message leaves the unit half idle.

use std::arch::x86_64::{
    __m128i, _mm_add_epi32, _mm_alignr_epi8, _mm_set_epi64x, _mm_sha256msg1_epu32,
    _mm_sha256msg2_epu32, _mm_sha256rnds2_epu32, _mm_shuffle_epi8, _mm_shuffle_epi32,
};

use bytemuck::cast;

use crate::sha256::{Block, State};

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

/// Advances both states by as many blocks each, unless the processor lacks the extensions.
#[allow(unsafe_code, reason = "processor features are detected at run time")]
pub(crate) fn compress(states: [&mut State; 2], blocks: [&[Block]; 2]) -> bool {
    let can = is_x86_feature_detected!("sha") && is_x86_feature_detected!("ssse3");
    if can {
        // SAFETY: the processor has the features that the function enables.
        unsafe { compress_both(states, blocks) }
    }
    can
}

#[target_feature(enable = "sha,ssse3")]
fn compress_both(states: [&mut State; 2], blocks: [&[Block]; 2]) {
    let [mut one, mut other] = states.each_ref().map(|state| Lane::new(state));
    for (ones, others) in blocks[0].iter().zip(blocks[1]) {
        one.begin(ones);
        other.begin(others);
        macro_rules! rounds {
            ($($step:literal)*) => { $(one.four_rounds::<$step>(); other.four_rounds::<$step>();)* };
        }
        rounds!(0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15);
        one.end();
        other.end();
    }
    (*states[0], *states[1]) = (one.state(), other.state());
}

/// One message, in the order of words that the instructions want.
struct Lane {
    before: [__m128i; 2],
    abef: __m128i,
    cdgh: __m128i,
    schedule: [__m128i; 4],
}

impl Lane {
    fn new(&[a, b, c, d, e, f, g, h]: &State) -> Self {
        let [abef, cdgh] = cast([f, e, b, a, h, g, d, c]);
        Self { before: [abef, cdgh], abef, cdgh, schedule: cast([0u8; 64]) }
    }

    fn state(&self) -> State {
        let [f, e, b, a, h, g, d, c]: State = cast([self.abef, self.cdgh]);
        [a, b, c, d, e, f, g, h]
    }

    #[inline]
    #[target_feature(enable = "sha,ssse3")]
    fn begin(&mut self, block: &Block) {
        let big_endian = _mm_set_epi64x(0x0c0d_0e0f_0809_0a0b, 0x0405_0607_0001_0203);
        self.before = [self.abef, self.cdgh];
        self.schedule = cast(*block);
        for words in &mut self.schedule {
            *words = _mm_shuffle_epi8(*words, big_endian);
        }
    }

    #[inline]
    #[target_feature(enable = "sha,ssse3")]
    fn four_rounds<const STEP: usize>(&mut self) {
        let words = |later: usize| self.schedule[(STEP + later) % 4];
        let input = _mm_add_epi32(words(0), cast(ROUND_CONSTANTS[STEP]));
        self.cdgh = _mm_sha256rnds2_epu32(self.cdgh, self.abef, input);
        self.abef = _mm_sha256rnds2_epu32(self.abef, self.cdgh, _mm_shuffle_epi32::<0x0e>(input));
        if STEP < 12 {
            let partial = _mm_sha256msg1_epu32(words(0), words(1));
            let partial = _mm_add_epi32(partial, _mm_alignr_epi8::<4>(words(3), words(2)));
            self.schedule[STEP % 4] = _mm_sha256msg2_epu32(partial, words(3));
        }
    }

    #[inline]
    #[target_feature(enable = "sha,ssse3")]
    fn end(&mut self) {
        self.abef = _mm_add_epi32(self.abef, self.before[0]);
        self.cdgh = _mm_add_epi32(self.cdgh, self.before[1]);
    }
}
