//! Parsers under bodies that are split, cut, changed or built to hurt.
//!
//! `lab/oracle` compares well-formed bodies with Xet's own crates.

use std::io::Write;

use bytes::Bytes;
use lz4_flex::frame::{BlockMode, BlockSize, FrameEncoder, FrameInfo};
use proptest::collection::vec;
use proptest::prelude::{Strategy, any, proptest};
use proptest::sample::Index;
use proptest::test_runner::Config;
use tessera_chunking::{Hash, MAX_CHUNK_BYTES, Sha256};
use tessera_xet::xorb::{self, Parser, Scheme};
use tessera_xet::{DedupAnswer, Error, ListedChunk, ListedFile, ListedPack, Shard, Term};

fn chunks() -> Vec<Vec<u8>> {
    [1, 1_001, 302, 4_003]
        .map(|length| (0..length).map(|n| (n % 7 * n / 90) as u8).collect())
        .into()
}

fn body() -> Vec<u8> {
    [Scheme::Raw, Scheme::Lz4, Scheme::GroupedLz4].map(|s| xorb::encode(chunks(), s)).concat()
}

fn shard() -> Shard {
    let term =
        |verification| Term { pack: Hash([1; 32]), chunks: 2..5, plain_bytes: 9, verification };
    let file = |terms, sha256| ListedFile { hash: Hash([2; 32]), terms, sha256 };
    let chunks = vec![ListedChunk { hash: Hash([3; 32]), plain_bytes: 3 }; 5];
    Shard {
        files: vec![
            file(vec![term(Some(Hash([4; 32]))); 2], Some(Sha256::of(b""))),
            file(vec![term(None)], None),
            file(vec![], Some(Sha256::of(b""))),
        ],
        packs: vec![ListedPack { hash: Hash([1; 32]), chunks }],
    }
}

fn answer() -> DedupAnswer {
    DedupAnswer { packs: shard().packs, ..DedupAnswer::new([9; 32], 1, 2) }
}

fn mutated(original: Vec<u8>) -> impl Strategy<Value = Vec<u8>> {
    vec((any::<Index>(), any::<u8>()), 1..6).prop_map(move |changes| {
        let mut bytes = original.clone();
        changes.iter().for_each(|(position, byte)| *position.get_mut(&mut bytes) = *byte);
        bytes
    })
}

#[test]
fn a_bomb_is_refused() {
    let mut body = xorb::encode([vec![0; MAX_CHUNK_BYTES]], Scheme::Lz4);
    body[5..8].copy_from_slice(&[100, 0, 0]);
    assert!(xorb::decode(body.clone().into()).is_err());
    body[5..8].copy_from_slice(&[0xff; 3]);
    assert!(xorb::split(body.into()).is_err());
}

/// A chunk that LZ4 has compressed into a frame of this kind.
fn framed(plain: &[u8], kind: FrameInfo) -> Bytes {
    let mut frame = FrameEncoder::with_frame_info(kind, Vec::new());
    frame.write_all(plain).unwrap();
    let frame = frame.finish().unwrap();
    let header = [(frame.len() as u32) << 8, (plain.len() as u32) << 8 | Scheme::Lz4 as u32];
    [header.map(u32::to_le_bytes).concat(), frame].concat().into()
}

#[test]
fn a_frame_is_read_whatever_options_its_writer_chose() {
    let repetitive = chunks().concat().repeat(20);
    let scattered = (0..3000u32).flat_map(|n| Hash::of_chunk(&n.to_le_bytes()).0).collect();
    for plain in [repetitive, scattered] {
        let small_blocks = || FrameInfo::new().block_size(BlockSize::Max64KB);
        for kind in [
            small_blocks(),
            small_blocks().block_mode(BlockMode::Linked),
            small_blocks().block_checksums(true).content_checksum(true),
            small_blocks().content_size(Some(plain.len() as u64)),
            FrameInfo::new().block_size(BlockSize::Max4MB),
        ] {
            assert!(xorb::decode(framed(&plain, kind)).unwrap() == [&plain]);
        }
    }
}

#[test]
fn a_frame_costs_no_more_than_its_bytes_whatever_blocks_it_declares() {
    let touched_pages = || -> u64 {
        let status = std::fs::read_to_string("/proc/thread-self/stat").unwrap();
        status.rsplit_once(") ").unwrap().1.split(' ').nth(7).unwrap().parse().unwrap()
    };
    // One byte, in a frame whose blocks may have 4 MiB.
    let chunk = b"\0\x11\0\0\x01\x01\0\0\x04\x22\x4d\x18\x60\x70\x73\x02\0\0\0\x10x\0\0\0\0";
    let before = touched_pages();
    assert_eq!(xorb::decode(Bytes::from_static(chunk)).unwrap(), ["x"]);
    assert!(touched_pages() - before < 256);
}

#[test]
fn limits_hold_before_anything_is_decompressed() {
    for (chunk_bytes, most) in [(MAX_CHUNK_BYTES, 512), (1, xorb::MAX_CHUNKS)] {
        let chunk = xorb::encode([vec![0; chunk_bytes]], Scheme::Lz4);
        assert_eq!(xorb::split(chunk.repeat(most).into()).unwrap().len(), most);
        assert!(xorb::split(chunk.repeat(most + 1).into()).is_err());
    }
}

#[test]
fn a_xorb_cut_inside_a_chunk_is_refused() {
    let body = Bytes::from(xorb::encode(&chunks()[3..], Scheme::GroupedLz4));
    for cut in 1..body.len() {
        assert_eq!(xorb::decode(body.slice(..cut)), Err(Error::Truncated("xorb")));
    }
}

#[test]
fn a_shard_is_read_whole_or_not_at_all() {
    let body = shard().encode();
    assert_eq!(Shard::parse(&[&body[..], b"tables and a footer"].concat()), Ok(shard()));
    assert!((0..body.len()).all(|cut| Shard::parse(&body[..cut]).is_err()));
    assert_eq!(DedupAnswer::parse(&answer().encode()), Ok(answer()));
}

proptest! {
    #![proptest_config(Config::with_cases(4_000))]

    #[test]
    fn a_xorb_may_arrive_in_any_pieces_with_a_footer(piece in 1..600usize) {
        let (mut parser, mut parsed) = (Parser::new(), Vec::new());
        for piece in [body(), b"XETBLOB\x01 and the rest".to_vec()].concat().chunks(piece) {
            parser.push(Bytes::copy_from_slice(piece), &mut parsed).unwrap();
        }
        parser.finish().unwrap();
        let decoded: Vec<_> = parsed.iter().map(|chunk| chunk.decode().unwrap()).collect();
        assert!(decoded == [chunks(), chunks(), chunks()].concat());
    }

    #[test]
    fn a_changed_xorb_keeps_to_its_stated_lengths(body in mutated(xorb::encode(chunks(), Scheme::GroupedLz4))) {
        for chunk in xorb::split(body.into()).into_iter().flatten() {
            assert!(chunk.decode().ok().is_none_or(|plain| plain.len() == chunk.plain_bytes()));
        }
    }

    #[test]
    fn a_changed_shard_names_only_possible_chunks(body in mutated(shard().encode())) {
        if let Ok(shard) = Shard::parse(&body) {
            let mut terms = shard.files.iter().flat_map(|file| &file.terms);
            assert!(terms.all(|term| !term.chunks.is_empty() && term.chunks.end <= 8192));
            assert_eq!(Shard::parse(&shard.encode()), Ok(shard));
        }
    }

    #[test]
    fn a_changed_answer_never_panics(body in mutated(answer().encode())) {
        let _ = DedupAnswer::parse(&body);
    }
}
