//! Values recorded from stock clients, and the properties that streaming must keep.

use bytes::Bytes;
use proptest::prelude::{any, proptest};
use proptest::test_runner::Config;
use tessera_chunking::{Chunker, Hash, Sha256, TreeHasher, verification_hash};

fn noise(seed: &[u8], bytes: usize) -> Bytes {
    let mut output = vec![0; bytes];
    blake3::Hasher::new().update(seed).finalize_xof().fill(&mut output);
    output.into()
}

fn cut(mut file: Bytes, input_sizes: &[usize]) -> Vec<Bytes> {
    let (mut chunker, mut chunks) = (Chunker::new(), Vec::new());
    for &size in input_sizes.iter().cycle() {
        chunker.push(file.split_to(size.min(file.len())), &mut chunks);
        if file.is_empty() {
            break;
        }
    }
    chunks.extend(chunker.finish());
    chunks
}

#[test]
fn agrees_with_stock_clients() {
    let file = noise(b"", 1_000_000);
    assert_eq!(
        Sha256::of(&file).to_string(),
        "a6aec3c4f71799c7fd641d0e16402a853cbf67ea15c880ea74e51fdff617f954"
    );
    let chunks = cut(file, &[usize::MAX]);
    assert_eq!(
        chunks.iter().map(Bytes::len).collect::<Vec<_>>(),
        [
            40631, 86332, 131072, 87912, 69262, 131072, 48993, 18271, 131072, 37583, 23793, 42645,
            131072, 20290
        ]
    );
    let hashes: Vec<_> = chunks.iter().map(|chunk| Hash::of_chunk(chunk)).collect();
    let tree: TreeHasher = hashes.iter().zip(&chunks).map(|(h, c)| (*h, c.len() as u64)).collect();
    let names = [hashes[0], tree.pack_hash(), tree.file_hash(), verification_hash(&hashes)];
    assert_eq!(
        names.map(|hash| hash.to_string()),
        [
            "69c2a53a2943aafba2466523d2d711221d9996ceccad295feccfaf16a689ce68",
            "46f44b6ef88a39f497ffb44f4168f4694e1233a7ef65e41a23ae4bc874d822fb",
            "a1edd2ecef1df0a266be100f29eb2f8cf8280c0adf84de874832dec49f5ac616",
            "9ff17f1d8eaa62ab58e06cc9cff23448b8de8a50963a4ddde6d72de64007e0f9",
        ]
    );
}

#[test]
fn a_chunk_within_one_input_is_not_copied() {
    let file = noise(b"", 1_000_000);
    assert_eq!(cut(file.clone(), &[usize::MAX])[1].as_ptr(), file[40631..].as_ptr());
}

#[test]
fn hashes_are_text_in_json_and_raw_in_binary() {
    let hash = Hash::of_chunk(b"tessera");
    assert_eq!(postcard::to_stdvec(&hash).unwrap(), hash.as_bytes());
    assert_eq!(postcard::from_bytes::<Hash>(hash.as_bytes()).unwrap(), hash);
    assert_eq!(serde_json::from_value::<Hash>(hash.to_string().into()).unwrap(), hash);
    assert_eq!(Sha256::from(hash).to_string(), hash.to_string());
    assert!("abc".parse::<Hash>().is_err());
}

proptest! {
    #![proptest_config(Config::with_cases(64))]

    #[test]
    fn boundaries_ignore_how_the_input_is_split(
        seed in any::<[u8; 8]>(),
        sizes in proptest::collection::vec((1..200_000usize, 0..16u32), 1..8),
    ) {
        let sizes: Vec<_> = sizes.iter().map(|(size, shift)| (size >> shift).max(1)).collect();
        let file = noise(&seed, 2_000_000);
        assert!(cut(file.clone(), &sizes) == cut(file, &[usize::MAX]));
    }
}
