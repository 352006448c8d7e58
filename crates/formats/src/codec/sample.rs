//! Guesses what a chunk holds from about a kilobyte of it. A wrong guess costs only space.

use super::planes::Layout;

const WINDOWS: usize = 16;
const WINDOW_BYTES: usize = 64;
const SAMPLE_BYTES: usize = WINDOWS * WINDOW_BYTES;

/// A plane whose bytes carry more bits than this is not worth coding.
const NOISE_BITS: f32 = 7.0;

/// What a chunk looks like.
#[derive(Debug, PartialEq)]
pub(super) enum Shape {
    /// Compressed or encrypted already.
    Noise,
    /// Text, padding, or too short to tell.
    Repetitive,
    /// An array of numbers, of which some bytes are predictable.
    Numbers(Layout),
}

impl Shape {
    pub(super) fn of(chunk: &[u8]) -> Self {
        if chunk.len() < SAMPLE_BYTES {
            return Self::Repetitive;
        }
        // Windows start at multiples of four, so a byte's lane says which byte of a number it is.
        let stride = (chunk.len() - WINDOW_BYTES) / (WINDOWS - 1) / 4 * 4;
        let mut lanes = [[0u16; 256]; 4];
        let (mut flat_windows, mut high_bits) = (0, 0);
        for start in (0..WINDOWS).map(|window| window * stride) {
            let window = &chunk[start..start + WINDOW_BYTES];
            flat_windows += usize::from(window[8..] == window[..WINDOW_BYTES - 8]);
            for (position, &byte) in window.iter().enumerate() {
                lanes[position % 4][usize::from(byte)] += 1;
                high_bits += usize::from(byte >> 7);
            }
        }

        let fourths = lanes.map(|lane| bits_per_byte(&[lane]));
        let halves = [0, 1].map(|lane| bits_per_byte(&[lanes[lane], lanes[lane + 2]]));
        let whole = bits_per_byte(&lanes);
        let (by_four, by_two) = (pooled(&fourths), pooled(&halves));
        let (width, planes) = if by_four < by_two - 0.4 {
            (4, &fourths[..])
        } else if by_two < whole - 0.25 {
            (2, &halves[..])
        } else {
            (1, &[whole][..])
        };

        // Signed bytes are negative half of the time, which text seldom is.
        let is_text = width == 1 && high_bits.abs_diff(SAMPLE_BYTES / 2) > SAMPLE_BYTES / 8;
        let coded = [0, 1, 2, 3].map(|plane| planes.get(plane).is_some_and(|b| *b < NOISE_BITS));
        if flat_windows >= WINDOWS / 8 || is_text || width == 1 && whole < 4.0 {
            Self::Repetitive
        } else if coded.contains(&true) {
            Self::Numbers(Layout { width, coded })
        } else {
            Self::Noise
        }
    }
}

/// The collision entropy of the lanes together. Unlike Shannon's, a small sample does not bias it,
/// and it takes one logarithm.
fn bits_per_byte(lanes: &[[u16; 256]]) -> f32 {
    let total = lanes.len() * SAMPLE_BYTES / 4;
    let equal_pairs: u32 = (0..256)
        .map(|byte| lanes.iter().map(|lane| u32::from(lane[byte])).sum::<u32>())
        .map(|count| count * count.saturating_sub(1))
        .sum();
    ((total * (total - 1)) as f32 / equal_pairs as f32).log2().min(8.0)
}

/// The collision entropy of a byte whose plane is known.
fn pooled(planes: &[f32]) -> f32 {
    -(planes.iter().map(|bits| (-bits).exp2()).sum::<f32>() / planes.len() as f32).log2()
}
