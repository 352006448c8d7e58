//! Endless streams of weights drawn from N(0, 0.02), readable at any offset.
//!
//! Sampling each weight would cost more than serving it. Instead every 4 KiB page is a window on
//! a table of real samples, with its signs and low mantissa bits flipped by a window on a table of
//! noise. Those bits are uniform anyway, so the distribution stands, and a compressor finds no
//! repeats. The two windows have 2^32 positions or more, and the smallest chunk spans two pages,
//! so chunks do not repeat by accident. Both tables fit a core's own cache.

use std::f64::consts::TAU;
use std::sync::LazyLock;

use serde::{Deserialize, Serialize};

use crate::Dice;

pub(crate) const PAGE_BYTES: usize = 4 << 10;
const TABLE_BYTES: usize = 256 << 10;
const STANDARD_DEVIATION: f64 = 0.02;
/// The sign of an fp32 number, and all its mantissa but the top three bits.
const UNIFORM_BITS: u32 = 0x800f_ffff;

/// The number format of a checkpoint's weights.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
pub enum Precision {
    /// The top half of an fp32 number.
    Bf16,
    /// IEEE 754 single precision.
    Fp32,
}

struct Tables {
    samples: Vec<u8>,
    noise: Vec<u8>,
}

impl Tables {
    fn new(width: usize) -> Self {
        let mut dice = Dice::new(0, width as u64);
        let mut tables = Self { samples: Vec::new(), noise: Vec::new() };
        while tables.samples.len() < TABLE_BYTES + PAGE_BYTES {
            // The Box-Muller transform.
            let normal = (2.0 * dice.exponential()).sqrt() * (TAU * dice.fraction()).cos();
            let sample = (normal * STANDARD_DEVIATION) as f32;
            tables.samples.extend(&sample.to_le_bytes()[4 - width..]);
            tables.noise.extend(&(dice.roll() as u32 & UNIFORM_BITS).to_le_bytes()[4 - width..]);
        }
        tables
    }
}

impl Precision {
    pub(crate) fn width(self) -> usize {
        match self {
            Self::Bf16 => 2,
            Self::Fp32 => 4,
        }
    }

    /// Two slices whose exclusive or is the bytes of `stream` from `offset` to the end of its page.
    pub(crate) fn page(self, stream: u64, offset: u64) -> [&'static [u8]; 2] {
        static BF16: LazyLock<Tables> = LazyLock::new(|| Tables::new(2));
        static FP32: LazyLock<Tables> = LazyLock::new(|| Tables::new(4));
        let tables: &Tables = if self == Self::Bf16 { &BF16 } else { &FP32 };
        let bits = Dice::new(stream, offset / PAGE_BYTES as u64).roll();
        [(&tables.samples, bits >> 32), (&tables.noise, bits & 0xffff_ffff)].map(|(table, bits)| {
            let start = (bits as usize * self.width()) % TABLE_BYTES;
            &table[start + offset as usize % PAGE_BYTES..start + PAGE_BYTES]
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn weights_are_normally_distributed() {
        for precision in [Precision::Bf16, Precision::Fp32] {
            let pages = (0..4 << 20).step_by(PAGE_BYTES).map(|offset| precision.page(1, offset));
            let bytes = pages.flat_map(|[a, b]| a.iter().zip(b).map(|(a, b)| a ^ b));
            let bytes: Vec<_> = bytes.collect();
            let weights = bytes.chunks(precision.width()).map(|weight| {
                let mut widened = [0; 4];
                widened[4 - weight.len()..].copy_from_slice(weight);
                f64::from(f32::from_le_bytes(widened)) / STANDARD_DEVIATION
            });
            for (power, expected) in [(1, 0.0), (2, 1.0), (4, 3.0)] {
                let sum: f64 = weights.clone().map(|weight| weight.powi(power)).sum();
                let moment = sum / weights.len() as f64;
                assert!((moment - expected).abs() < 0.01 + 0.04 * expected, "{power}: {moment}");
            }
        }
    }
}
