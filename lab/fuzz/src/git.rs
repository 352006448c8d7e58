//! What another git sends: the reply to a fetch, the pack in it, and the objects in that. And what git's
//! clients send: the request of a fetch, and a push.

use sha1::{Digest, Sha1};
use tessera_catalog::{Catalog, GitId, GitKind, RefName};
use tessera_git::wire::{FLUSH, NO_ID, PackReply, lines_in, put_line};
use tessera_git::{Command, Commands, Objects, Pack, Push, Refs};
use tessera_metadata::Metadata;
use tessera_store::Store;

use crate::Target;

pub(crate) const PACK: Target = Target { name: "git-pack", seeds: replies, run: read_reply };
pub(crate) const OBJECT: Target = Target { name: "git-object", seeds: objects, run: read_object };
pub(crate) const PUSH: Target = Target { name: "git-push", seeds: pushes, run: push };
pub(crate) const COMMIT: Target = Target { name: "git-commit", seeds: commits, run: push_commit };
pub(crate) const FETCH: Target = Target { name: "git-fetch", seeds: fetches, run: fetch };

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

/// Gives a pack the checksum that it should have, or nearly every input would be refused for that alone.
fn sealed(mut pack: Vec<u8>) -> Vec<u8> {
    if let Some((all, checksum)) = pack.split_last_chunk_mut() {
        *checksum = Sha1::digest(all).into();
    }
    pack
}

fn replies() -> Vec<Vec<u8>> {
    let samples = samples();
    let mut entries =
        Vec::from_iter(samples.iter().zip(1..).map(|(it, kind)| entry(kind, &[], it)));
    // Each copies four bytes of the blob, and adds one.
    let delta = |last: u8| [10, 5, 0x90, 4, 1, last];
    entries.push(entry(6, &[(entries[2].len() + entries[3].len()) as u8], &delta(b'!')));
    entries.push(entry(7, &GitId::of(GitKind::Blob, &samples[2]).0, &delta(b'?')));
    let pack = sealed([&b"PACK\0\0\0\x02\0\0\0\x06"[..], &entries.concat(), &[0; 20]].concat());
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
    let read = |bytes: Vec<u8>| Pack::read(sealed(bytes).into(), MOST_OBJECT_BYTES, |_, _| {}).ok();
    let Some(mut pack) = bytes.and_then(read) else { return false };
    for kind in KINDS {
        for id in pack.ids(kind) {
            assert_eq!(GitId::of(kind, &pack.get(id, kind).unwrap()), id);
        }
    }
    true
}

const WHO: &str = "Ada <a@b.c> 1500000000 +0000";
/// It parts a tree from the end of its commit.
const MARK: u8 = 0xfe;

fn sample_push() -> (Vec<u8>, GitId) {
    push_of(&commits()[0]).expect("the seed has its mark")
}

fn commits() -> Vec<Vec<u8>> {
    let [_, tree, blob, _] = samples();
    let (tree, blob) = (GitId::of(GitKind::Tree, &tree).0, GitId::of(GitKind::Blob, &blob).0);
    let root = [&b"120000 a\0"[..], &blob, b"40000 bin\0", &tree, b"160000 c\0", &[7; 20]].concat();
    vec![
        [&root[..], &[MARK], format!("author {WHO}\ncommitter {WHO}\n\nTitle\n").as_bytes()]
            .concat(),
    ]
}

/// Nearly any change to a pack breaks a checksum or an id. So here the pack is made around what has changed.
fn push_commit(input: &[u8]) -> bool {
    input.len() < 1500 && push_of(input).is_some_and(|(body, _)| push(&body))
}

/// A push of a branch and a tag, and the id of its commit.
fn push_of(input: &[u8]) -> Option<(Vec<u8>, GitId)> {
    let [_, tree, blob, _] = samples();
    let mark = input.iter().rposition(|it| *it == MARK)?;
    let (root, rest) = (&input[..mark], &input[mark + 1..]);
    let commit = [format!("tree {}\n", GitId::of(GitKind::Tree, root)).as_bytes(), rest].concat();
    let id = GitId::of(GitKind::Commit, &commit[..]);
    let tag = format!("object {id}\ntype commit\ntag v1\ntagger {WHO}\n\nOne\n");
    let mut body = Vec::new();
    put_line(&mut body, &format!("{NO_ID} {id} refs/heads/side\0 report-status side-band-64k"));
    put_line(
        &mut body,
        &format!("{NO_ID} {} refs/tags/v1", GitId::of(GitKind::Tag, tag.as_bytes())),
    );
    let objects = [(1, &commit[..]), (2, root), (2, &tree), (3, &blob), (4, tag.as_bytes())];
    let entries = objects.map(|(kind, bytes)| entry(kind, &[], bytes)).concat();
    Some(([&body, FLUSH, b"PACK\0\0\0\x02\0\0\0\x05", &entries, &[0; 20]].concat(), id))
}

fn pushes() -> Vec<Vec<u8>> {
    vec![sample_push().0]
}

fn fetches() -> Vec<Vec<u8>> {
    let id = sample_push().1;
    let requests = [
        format!("want {id} side-band-64k ofs-delta include-tag|deepen 1|filter blob:limit=5|done"),
        format!("command=fetch|thin-pack|want {id}|shallow {id}|deepen-not main|have {id}|done"),
        "command=ls-refs|peel|symrefs|unborn|ref-prefix refs/".into(),
    ];
    let framed = |request: String| {
        let mut body = Vec::new();
        request.split('|').for_each(|line| put_line(&mut body, line));
        body
    };
    requests.map(framed).into()
}

/// Whatever a push is allowed to store must pass `tessera check`, and be fetched again.
fn push(input: &[u8]) -> bool {
    push_and_fetch(input, None).is_some()
}

fn fetch(input: &[u8]) -> bool {
    push_and_fetch(&sample_push().0, Some(input)).is_some()
}

fn push_and_fetch(body: &[u8], request: Option<&[u8]>) -> Option<()> {
    let mut commands = Commands::default();
    let pack = sealed(body[commands.read(body).ok()??..].to_vec());
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    runtime.block_on(async {
        let metadata = Metadata::in_memory(1);
        metadata.raise_format_level().await.unwrap();
        let store =
            &Store::new(metadata, tessera_objects::Objects::in_memory(), Default::default());
        let (catalog, name) = (&Catalog::new(store.clone()), "ada/model".parse().unwrap());
        let repository = catalog.create(&name, catalog.new_id(&name), false, "ada").await.unwrap();
        let objects = Objects { catalog, store, repository: repository.id };
        let refs =
            async || Refs::new(catalog.git_refs(repository.id).await.unwrap().0, RefName::main());
        let before = refs().await;
        let allowed = before.judge(&commands.updates).into_iter().flatten().flatten().collect();
        let mut push = Push::check(objects, allowed, pack.into()).await.ok()?;
        push.store().await.unwrap();
        catalog.move_git_refs(&repository, &push.moves(&before).await.unwrap()).await.ok()?;
        assert!(catalog.check(repository.id.partition()).await.unwrap().is_empty());

        let mut everything = Vec::new();
        for it in catalog.git_refs(repository.id).await.unwrap().0 {
            put_line(&mut everything, &format!("want {}", it.id()));
        }
        put_line(&mut everything, "done");
        let command = Command::parse(request.unwrap_or(&everything)).ok()?;
        let reply = objects.answer(&command, &refs().await, true).await;
        assert!(reply.is_ok() || request.is_some(), "what was pushed cannot be fetched");
        if let Some(mut pack) = reply.ok()?.pack {
            while pack.next().await.unwrap().is_some() {}
        }
        Some(())
    })
}
