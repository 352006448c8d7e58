//! Chunks like those of real repositories, and ways to damage bytes.

use proptest::prelude::{Strategy, any};
use proptest::sample::{Index, select};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tessera_chunking::MAX_CHUNK_BYTES;

#[derive(Clone, Copy, Debug)]
pub(crate) enum Kind {
    Bf16,
    Fp16,
    Fp32,
    /// fp32 that was widened from bf16, so half of its bytes are zero.
    Widened,
    Int8,
    Text,
    Zeros,
    Noise,
}

pub(crate) fn sample(kind: Kind, seed: u64, bytes: usize) -> Vec<u8> {
    let mut random = StdRng::seed_from_u64(seed);
    let mut output = Vec::new();
    while output.len() < bytes {
        let (radius, angle): (f32, f32) = (1.0 - random.random::<f32>(), random.random());
        let weight = 0.02 * (-2.0 * radius.ln()).sqrt() * (std::f32::consts::TAU * angle).cos();
        let bits = weight.to_bits();
        match kind {
            Kind::Bf16 => output.extend(&bits.to_le_bytes()[2..]),
            Kind::Fp16 => {
                let magnitude = ((bits & 0x7fff_ffff) >> 13).saturating_sub(112 << 10);
                output.extend(((bits >> 16 & 0x8000 | magnitude) as u16).to_le_bytes());
            }
            Kind::Fp32 => output.extend(bits.to_le_bytes()),
            Kind::Widened => output.extend((bits & 0xffff_0000).to_le_bytes()),
            Kind::Int8 => output.push((weight * 800.0) as i8 as u8),
            Kind::Text => output.extend(format!("{{\"loss\": {weight:.3}}}\n").bytes()),
            Kind::Zeros => output.push(0),
            Kind::Noise => output.push(random.random()),
        }
    }
    output.truncate(bytes);
    output
}

/// A chunk of any length, made of up to three kinds of data.
pub(crate) fn any_chunk() -> impl Strategy<Value = Vec<u8>> {
    use Kind::{Bf16, Fp16, Fp32, Int8, Noise, Text, Widened, Zeros};
    let kind = select(&[Bf16, Fp16, Fp32, Widened, Int8, Text, Zeros, Noise][..]);
    let part = (kind, any::<u64>(), 1..=MAX_CHUNK_BYTES, select(&[0, 0, 1, 3, 6, 12][..]));
    proptest::collection::vec(part, 1..4).prop_map(|parts| {
        let part = |(kind, seed, bytes, shift)| sample(kind, seed, usize::max(bytes >> shift, 1));
        parts.into_iter().flat_map(part).take(MAX_CHUNK_BYTES).collect()
    })
}

/// Changed bytes, often near the front where lengths are, and perhaps a cut.
#[derive(Clone, Debug)]
pub(crate) struct Damage {
    flips: Vec<(Index, u32, u8)>,
    cut: Option<Index>,
}

pub(crate) fn any_damage() -> impl Strategy<Value = Damage> {
    let flip = (any::<Index>(), select(&[0, 0, 4, 8, 12][..]), 1..=u8::MAX);
    (proptest::collection::vec(flip, 1..4), proptest::option::weighted(0.2, any::<Index>()))
        .prop_map(|(flips, cut)| Damage { flips, cut })
}

impl Damage {
    pub(crate) fn apply(&self, bytes: &[u8]) -> Vec<u8> {
        let mut damaged = bytes.to_vec();
        for (position, shift, bits) in &self.flips {
            damaged[position.index(bytes.len()) >> shift] ^= bits;
        }
        damaged.truncate(self.cut.map_or(bytes.len(), |cut| cut.index(bytes.len())));
        damaged
    }
}
