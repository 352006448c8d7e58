//! What another git sends: the reply to a fetch, the pack in it, and the objects in that.

use tessera_catalog::{GitId, GitKind};
use tessera_git::Pack;
use tessera_git::wire::{PackReply, lines_in};

use crate::Target;

pub(crate) const PACK: Target = Target { name: "git-pack", seeds: replies, run: read_reply };
pub(crate) const OBJECT: Target = Target { name: "git-object", seeds: objects, run: read_object };

const KINDS: [GitKind; 4] = [GitKind::Commit, GitKind::Tree, GitKind::Blob, GitKind::Tag];
const MOST_OBJECT_BYTES: usize = 64 << 10;

/// One of each kind, in the order of their numbers in a pack.
fn samples() -> [Vec<u8>; 4] {
    let blob = b"some text\n".to_vec();
    let tree = [&b"100755 run.sh\0"[..], &GitId::of(GitKind::Blob, &blob).0].concat();
    let commit =
        format!("tree {}\nparent {}\n\nTitle", GitId::of(GitKind::Tree, &tree), GitId([7; 20]));
    let tag = format!("object {}\ntype commit\n", GitId::of(GitKind::Commit, commit.as_bytes()));
    [commit.into(), tree, blob, tag.into()]
}

/// The first byte says which kind it is.
fn objects() -> Vec<Vec<u8>> {
    samples().iter().zip(0..).map(|(bytes, kind)| [&[kind], &bytes[..]].concat()).collect()
}

fn read_object(input: &[u8]) -> bool {
    input
        .split_first()
        .is_some_and(|(kind, bytes)| KINDS[usize::from(kind % 4)].links(bytes).is_some())
}

/// An entry of under 2 KiB, whose bytes zlib has stored as they are.
fn entry(kind: u8, base: &[u8], bytes: &[u8]) -> Vec<u8> {
    let length = bytes.len() as u16;
    let header = [0x80 | kind << 4 | (length & 15) as u8, (length >> 4) as u8];
    let sums = |(a, b): (u32, u32), byte: &u8| (a + u32::from(*byte), b + a + u32::from(*byte));
    let (a, b) = bytes.iter().fold((1, 0), sums);
    let checksum = (((b % 65521) << 16) | (a % 65521)).to_be_bytes();
    let block = [&[0x78, 1, 1][..], &length.to_le_bytes(), &(!length).to_le_bytes()].concat();
    [&header[..], base, &block, bytes, &checksum].concat()
}

fn replies() -> Vec<Vec<u8>> {
    let samples = samples();
    let mut entries =
        Vec::from_iter(samples.iter().zip(1..).map(|(it, kind)| entry(kind, &[], it)));
    // Each copies four bytes of the blob, and adds one.
    let delta = |last: u8| [10, 5, 0x90, 4, 1, last];
    entries.push(entry(6, &[(entries[2].len() + entries[3].len()) as u8], &delta(b'!')));
    entries.push(entry(7, &GitId::of(GitKind::Blob, &samples[2]).0, &delta(b'?')));
    let pack = [&b"PACK\0\0\0\x02\0\0\0\x06"[..], &entries.concat(), &[0; 20]].concat();
    let band = [format!("{:04x}\x01", pack.len() + 5).as_bytes(), &pack, b"0000"].concat();
    [&b"000dpackfile\n"[..], b"0008NAK\n0007\x02.."].map(|start| [start, &band].concat()).into()
}

/// How the reply is cut up must make no difference, and each object must have the id that it is found by.
fn read_reply(input: &[u8]) -> bool {
    lines_in(input, 2);
    let in_pieces_of = |length: usize| {
        let mut reply = PackReply::default();
        let pieces = input.chunks(length).map(|piece| reply.read(piece).ok());
        let pack = pieces.collect::<Option<Vec<_>>>()?.concat();
        reply.has_ended().then_some(pack)
    };
    let bytes = in_pieces_of(usize::MAX);
    assert_eq!(bytes, in_pieces_of(1 + input.len() % 13));
    let read = |bytes: Vec<u8>| Pack::read(bytes.into(), MOST_OBJECT_BYTES, |_, _| {}).ok();
    let Some(mut pack) = bytes.and_then(read) else { return false };
    for kind in KINDS {
        for id in pack.ids(kind) {
            assert_eq!(GitId::of(kind, &pack.get(id, kind).unwrap()), id);
        }
    }
    true
}
