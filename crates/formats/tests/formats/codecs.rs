//! The choice of codec, and decoding under damage.

use proptest::prelude::proptest;
use tessera_chunking::Hash;
use tessera_formats::{Codec, Encoded, Entry, encode};

use crate::samples::{Kind, any_chunk, any_damage, sample};

fn entry_for(chunk: &Encoded) -> Entry {
    let &Encoded { codec, plain_bytes, checksum, .. } = chunk;
    Entry { hash: Hash::default(), plain_bytes, stored: 0..1, codec, checksum }
}

#[test]
fn each_kind_of_data_finds_its_codec_at_any_alignment() {
    for (kind, codec, worst_ratio) in [
        (Kind::Bf16, Codec::Planes, 0.69),
        (Kind::Fp16, Codec::Planes, 0.86),
        (Kind::Fp32, Codec::Planes, 0.85),
        (Kind::Widened, Codec::Planes, 0.35),
        (Kind::Int8, Codec::Planes, 0.80),
        (Kind::Text, Codec::Zstd, 0.20),
        (Kind::Zeros, Codec::Zstd, 0.001),
        (Kind::Noise, Codec::Raw, 1.0),
    ] {
        for seed in 0..32 {
            let plain = &sample(kind, seed, 64_000)[seed as usize % 4..];
            let chunk = encode(plain);
            let ratio = chunk.bytes.len() as f64 / plain.len() as f64;
            assert!(
                chunk.codec == codec && ratio <= worst_ratio,
                "{kind:?}: {:?} {ratio}",
                chunk.codec
            );
            assert!(entry_for(&chunk).decode(chunk.bytes).unwrap() == plain, "{kind:?}");
        }
    }
}

#[test]
fn a_frame_that_expands_past_its_stated_length_is_refused() {
    let (short, long) = (encode(&[0; 2_000]), encode(&[0; 100_000]));
    assert!(entry_for(&short).decode(long.bytes).is_err());
}

proptest! {
    #[test]
    fn any_chunk_comes_back_and_never_grows(plain in any_chunk()) {
        let chunk = encode(&plain);
        assert!(chunk.bytes.len() <= plain.len());
        assert!(entry_for(&chunk).decode(chunk.bytes).unwrap() == plain);
    }

    #[test]
    fn damage_never_yields_wrong_bytes(
        plain in any_chunk(),
        damages in proptest::collection::vec(any_damage(), 32),
    ) {
        let chunk = encode(&plain);
        for damage in damages {
            if let Ok(decoded) = entry_for(&chunk).decode(damage.apply(&chunk.bytes).into()) {
                assert!(decoded == plain);
            }
        }
    }
}
