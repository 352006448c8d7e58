//! What Xet clients send and are sent: xorbs, shards, and answers to dedup queries.

use bytes::Bytes;
use tessera_chunking::{Hash, Sha256, TreeHasher, verification_hash};
use tessera_xet::xorb::{self, Parser, Scheme};
use tessera_xet::{DedupAnswer, ListedChunk, ListedFile, ListedPack, Shard, Term};

use crate::{Target, samples};

pub(crate) const XORB: Target = Target { name: "xorb", seeds: xorbs, run: read_xorb };
pub(crate) const SHARD: Target = Target { name: "shard", seeds: shards, run: read_shard };

fn xorbs() -> Vec<Vec<u8>> {
    [Scheme::Raw, Scheme::Lz4, Scheme::GroupedLz4]
        .map(|scheme| xorb::encode(samples(), scheme))
        .into()
}

/// How the body is cut up on its way must make no difference.
fn read_xorb(input: &[u8]) -> bool {
    let in_pieces = || {
        let (mut parser, mut chunks) = (Parser::new(), Vec::new());
        for piece in input.chunks(1 + input.len() % 97) {
            parser.push(Bytes::copy_from_slice(piece), &mut chunks)?;
        }
        parser.finish()?;
        let decode = |chunk: &xorb::WireChunk| {
            chunk.decode().inspect(|plain| assert_eq!(plain.len(), chunk.plain_bytes()))
        };
        chunks.iter().map(decode).collect()
    };
    let whole = xorb::decode(Bytes::copy_from_slice(input));
    assert!(whole == in_pieces());
    whole.is_ok()
}

/// The shard of one pack of these chunks, and of the file that they make.
pub(crate) fn shard_of(chunks: &[Vec<u8>]) -> Shard {
    let listed = |plain: &Vec<u8>| ListedChunk {
        hash: Hash::of_chunk(plain),
        plain_bytes: plain.len() as u32,
    };
    let (bytes, chunks) = (chunks.concat(), chunks.iter().map(listed).collect::<Vec<_>>());
    let tree = || chunks.iter().map(|it| (it.hash, it.plain_bytes.into())).collect::<TreeHasher>();
    let (pack, hash) = (tree().pack_hash(), tree().file_hash());
    let term = Term {
        pack,
        chunks: 0..chunks.len() as u32,
        plain_bytes: bytes.len() as u32,
        verification: Some(verification_hash(chunks.iter().map(|chunk| &chunk.hash))),
    };
    Shard {
        files: vec![ListedFile { hash, terms: vec![term], sha256: Some(Sha256::of(&bytes)) }],
        packs: vec![ListedPack { hash: pack, chunks }],
    }
}

fn shards() -> Vec<Vec<u8>> {
    let shard = shard_of(&samples());
    let answer = DedupAnswer { packs: shard.packs.clone(), ..DedupAnswer::new([9; 32], 1, 2) };
    vec![shard.encode(), answer.encode()]
}

fn read_shard(input: &[u8]) -> bool {
    let _ = DedupAnswer::parse(input);
    let Ok(shard) = Shard::parse(input) else { return false };
    for term in shard.files.iter().flat_map(|file| &file.terms) {
        assert!(!term.chunks.is_empty() && term.chunks.end as usize <= xorb::MAX_CHUNKS);
    }
    assert_eq!(Shard::parse(&shard.encode()), Ok(shard));
    true
}
