//! What we write, Xet's own crates read, and the other way round.

use std::io::Cursor;

use bytes::Bytes;
use proptest::collection::vec;
use proptest::prelude::{Strategy, any, proptest};
use proptest::test_runner::Config;
use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};
use tessera_chunking::{Chunker, Hash, Sha256, TreeHasher, verification_hash};
use tessera_xet::reconstruction::{self, FetchV1, V1, V2};
use tessera_xet::xorb::{self, Scheme};
use tessera_xet::{DedupAnswer, ListedChunk, ListedFile, ListedPack, Shard, Term};
use xet_client::cas_types::{QueryReconstructionResponse, QueryReconstructionResponseV2};
use xet_core_structures::merklehash::{self, MerkleHash};
use xet_core_structures::metadata_shard::MDBShardInfo;
use xet_core_structures::metadata_shard::chunk_verification::range_hash_from_chunks;
use xet_core_structures::metadata_shard::streaming_shard::MDBMinimalShard;
use xet_core_structures::xorb_object::{CompressionScheme, deserialize_chunks, serialize_chunk};

fn theirs(hash: Hash) -> MerkleHash {
    MerkleHash::from_hex(&hash.to_string()).unwrap()
}

fn name(text: &str) -> Hash {
    Hash::of_chunk(text.as_bytes())
}

/// Stretches of noise, of zeros, and of few distinct values.
fn any_bytes(most: usize) -> impl Strategy<Value = Vec<u8>> {
    let stretch = (any::<u64>(), 1..most / 4, proptest::sample::select(&[0, 1, 0x83, 0xff][..]));
    vec(stretch, 1..5).prop_map(|stretches| {
        let fill = |(seed, length, mask): (u64, usize, u8)| {
            let mut bytes = vec![0; length];
            StdRng::seed_from_u64(seed).fill_bytes(&mut bytes);
            bytes.into_iter().map(move |byte| byte & mask)
        };
        stretches.into_iter().flat_map(fill).collect()
    })
}

proptest! {
    #![proptest_config(Config::with_cases(128))]

    #[test]
    fn chunks_and_their_hashes_agree(file in any_bytes(8 << 20), piece in 1_000..400_000usize) {
        let (mut chunker, mut ours) = (Chunker::new(), Vec::new());
        file.chunks(piece).for_each(|piece| chunker.push(Bytes::copy_from_slice(piece), &mut ours));
        ours.extend(chunker.finish());
        let expected = xet_data::deduplication::Chunker::default().next_block(&file, true);
        assert_eq!(
            ours.iter().map(|chunk| (theirs(Hash::of_chunk(chunk)), chunk.len())).collect::<Vec<_>>(),
            expected.iter().map(|chunk| (chunk.hash, chunk.data.len())).collect::<Vec<_>>(),
        );
    }

    #[test]
    fn trees_agree_after_every_chunk(chunks in vec((any::<[u8; 32]>(), 1..131_072u64), 0..300)) {
        let (mut tree, mut list) = (TreeHasher::new(), Vec::new());
        for &(hash, bytes) in &chunks {
            assert_eq!(theirs(tree.pack_hash()), merklehash::xorb_hash(&list));
            assert_eq!(theirs(tree.file_hash()), merklehash::file_hash(&list));
            tree.push(Hash(hash), bytes);
            list.push((theirs(Hash(hash)), bytes));
        }
        let hashes: Vec<_> = chunks.iter().map(|chunk| Hash(chunk.0)).collect();
        let expected = range_hash_from_chunks(&list.iter().map(|chunk| chunk.0).collect::<Vec<_>>());
        assert_eq!(theirs(verification_hash(&hashes)), expected);
    }

    #[test]
    fn xorbs_are_read_both_ways(chunks in vec(any_bytes(128 << 10), 1..4)) {
        for (our_scheme, their_scheme) in [
            (Scheme::Raw, CompressionScheme::None),
            (Scheme::Lz4, CompressionScheme::LZ4),
            (Scheme::GroupedLz4, CompressionScheme::ByteGrouping4LZ4),
        ] {
            let ours = xorb::encode(&chunks, our_scheme);
            assert!(deserialize_chunks(&mut Cursor::new(ours)).unwrap().0 == chunks.concat());
            let mut body = Vec::new();
            for chunk in &chunks {
                serialize_chunk(chunk, &mut body, their_scheme).unwrap();
            }
            assert!(xorb::decode(body.into()).unwrap() == chunks);
        }
    }
}

fn listed_pack() -> ListedPack {
    let chunk = |text, plain_bytes| ListedChunk { hash: name(text), plain_bytes };
    ListedPack { hash: name("pack"), chunks: vec![chunk("a", 10), chunk("b", 20), chunk("c", 30)] }
}

#[test]
fn a_shard_survives_their_parser_and_their_writer() {
    let sha256 = Sha256::of(b"file");
    let verification = Some(name("proof"));
    let terms = vec![Term { pack: name("pack"), chunks: 1..3, plain_bytes: 50, verification }];
    let file = ListedFile { hash: name("file"), terms, sha256: Some(sha256) };
    let shard = Shard { files: vec![file], packs: vec![listed_pack()] };

    let read = MDBMinimalShard::from_reader(&mut &shard.encode()[..], true, true).unwrap();
    let mut rewritten = Vec::new();
    read.serialize(&mut rewritten, true, None).unwrap();
    assert_eq!(Shard::parse(&rewritten).unwrap(), shard);

    let mut reader = Cursor::new(rewritten);
    let info = MDBShardInfo::load_from_reader(&mut reader).unwrap();
    let file = &info.read_all_file_info_sections(&mut reader).unwrap()[0];
    assert_eq!(file.metadata_ext.as_ref().unwrap().sha256.hex(), sha256.to_string());
    let term = &file.segments[0];
    assert_eq!(
        (term.chunk_index_start, term.chunk_index_end, term.unpacked_segment_bytes),
        (1, 3, 50)
    );
}

#[test]
fn their_client_finds_its_chunks_in_a_keyed_answer() {
    let mut answer = DedupAnswer::new([7; 32], 1_000, 2_000);
    answer.offer(listed_pack());
    let mut reader = Cursor::new(answer.encode());
    let info = MDBShardInfo::load_from_reader(&mut reader).unwrap();
    assert_eq!(info.metadata.shard_key_expiry, 2_000);

    let query = [name("b"), name("c"), name("d")].map(theirs);
    let (count, term) =
        info.chunk_hash_dedup_query_direct(&mut reader, &query, 0, 1).unwrap().unwrap();
    assert_eq!((count, term.xorb_hash, term.unpacked_segment_bytes), (2, theirs(name("pack")), 50));
}

#[test]
fn reconstructions_survive_their_types() {
    let term = reconstruction::Term { pack: name("pack"), plain_bytes: 50, chunks: 1..3 };
    let fetch = FetchV1 { chunks: 0..3, url: "http://gateway/x".to_owned(), bytes: 0..=83 };
    let fetches = [(name("pack"), vec![fetch])].into();
    let v1 = V1 { offset_into_first_range: 4, terms: vec![term], fetches };

    let read: QueryReconstructionResponse = serde_json::from_value(serde_json::json!(v1)).unwrap();
    assert_eq!(serde_json::from_value::<V1>(serde_json::json!(read)).unwrap(), v1);
    let v2 = V2::from(v1);
    let read: QueryReconstructionResponseV2 =
        serde_json::from_value(serde_json::json!(v2)).unwrap();
    assert_eq!(serde_json::from_value::<V2>(serde_json::json!(read)).unwrap(), v2);
}
