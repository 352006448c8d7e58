//! What comes back from the object store: packs, the chunks in them, and manifests.

use bytes::Bytes;
use tessera_chunking::{Hash, MAX_CHUNK_BYTES};
use tessera_formats::{
    Built, Codec, Encoded, Entry, Frame, FrameParser, Index, MAX_PACK_CHUNKS, ManifestBuilder,
    Pack, PackBuilder, Page, Table, checksum, encode,
};

use crate::{Target, samples};

pub(crate) const PACK: Target = Target { name: "pack", seeds: packs, run: read_pack };
pub(crate) const CODEC: Target = Target { name: "codec", seeds: chunks, run: read_chunk };
pub(crate) const FRAMES: Target = Target { name: "frames", seeds: bodies, run: read_frames };
pub(crate) const MANIFEST: Target = Target { name: "manifest", seeds: pages, run: read_page };

const CODECS: [Codec; 3] = [Codec::Raw, Codec::Zstd, Codec::Planes];

fn packs() -> Vec<Vec<u8>> {
    let mut builder = PackBuilder::new();
    builder.push_absent(Hash::of_chunk(b"swept"), 5);
    for plain in samples() {
        builder.push(Hash::of_chunk(&plain), &plain);
    }
    vec![builder.finish().object().to_vec()]
}

fn read_pack(input: &[u8]) -> bool {
    let _ = Table::parse(input);
    let Some(object) = with_good_checksum(input) else { return false };
    let Ok(table) = Table::parse(&object) else { return false };
    let stored = |entry: &Entry| object.get(entry.span()).map(|span| object.slice_ref(span));
    let plain = |entry: &Entry| entry.decode(stored(entry)?).ok();

    let readable = (0..).zip(table.entries()).filter(|(_, entry)| plain(entry).is_some());
    let survivors = readable.map(|(number, _)| number).collect();
    let compacted = Pack::compact(&table, &survivors, |entry| stored(entry).unwrap()).unwrap();
    assert_eq!(compacted.hash, table.pack_hash());
    assert_eq!(Table::parse(&compacted.object()).unwrap().present(), survivors);
    survivors == table.present()
}

/// No search would find a table's checksum, and so none would get past it.
fn with_good_checksum(input: &[u8]) -> Option<Bytes> {
    let count = u32::from_le_bytes(*input.get(5..)?.first_chunk()?).min(MAX_PACK_CHUNKS);
    let mut object = input.to_vec();
    let (table, trailer) =
        object.get_mut(..Table::bytes_for(count) as usize)?.split_last_chunk_mut()?;
    *trailer = checksum(table).to_le_bytes();
    Some(object.into())
}

/// Each is a codec, a plain length, a checksum, and the stored bytes.
fn chunks() -> Vec<Vec<u8>> {
    let encoded: Vec<_> = samples().iter().map(|plain| encode(plain)).collect();
    assert!(CODECS.iter().all(|codec| encoded.iter().any(|chunk| chunk.codec == *codec)));
    let spell = |Encoded { codec, bytes, plain_bytes, checksum }| {
        let head = postcard::to_stdvec(&(codec as u8, plain_bytes, checksum)).unwrap();
        [&head, &bytes[..]].concat()
    };
    encoded.into_iter().map(spell).collect()
}

fn read_chunk(input: &[u8]) -> bool {
    // Users choose what is encoded, too.
    if (1..=MAX_CHUNK_BYTES).contains(&input.len()) {
        assert!(decode(encode(input)).is_some_and(|plain| plain == input));
    }
    let Ok(((codec, plain_bytes, checksum), stored)) =
        postcard::take_from_bytes::<(u8, u32, u32)>(input)
    else {
        return false;
    };
    let (codec, bytes) =
        (CODECS[usize::from(codec) % CODECS.len()], Bytes::copy_from_slice(stored));
    (1..=MAX_CHUNK_BYTES as u32).contains(&plain_bytes)
        && decode(Encoded { codec, bytes, plain_bytes, checksum }).is_some()
}

fn decode(Encoded { codec, bytes, plain_bytes, checksum }: Encoded) -> Option<Bytes> {
    let stored = 0..bytes.len() as u64;
    Entry { hash: Hash([0; 32]), plain_bytes, stored, codec, checksum }.decode(bytes).ok()
}

/// What `tessera pull` is sent.
fn bodies() -> Vec<Vec<u8>> {
    let send = |plain: &Vec<u8>| {
        let Encoded { codec, bytes, .. } = encode(plain);
        Frame { codec, plain_bytes: plain.len(), bytes }.on_wire().concat()
    };
    vec![samples().iter().flat_map(send).collect()]
}

fn read_frames(input: &[u8]) -> bool {
    let mut parser = FrameParser::default();
    parser.push(input);
    std::iter::from_fn(|| parser.next_frame().transpose()).all(|frame| {
        let Ok(frame) = frame else { return false };
        let plain_bytes = frame.plain_bytes;
        frame.decode().inspect(|plain| assert_eq!(plain.len(), plain_bytes)).is_ok()
    })
}

fn pages() -> Vec<Vec<u8>> {
    let chunks_of = |runs: u32| {
        let mut builder = ManifestBuilder::new();
        (0..runs).for_each(|run| builder.push(Hash([run as u8 % 3; 32]), run, 60_000 + run));
        match builder.finish().unwrap() {
            Built::Inline(page) => vec![page.encode()],
            Built::Paged(pack) => {
                let (table, object) = (&pack.table, pack.object());
                let plain = |entry: &Entry| entry.decode(object.slice(entry.span())).unwrap();
                table.entries().iter().map(|entry| plain(entry).to_vec()).collect()
            }
        }
    };
    [chunks_of(5), chunks_of(600)].concat()
}

/// Reads the input as a page, and as an index.
fn read_page(input: &[u8]) -> bool {
    let page = Page::parse(input).inspect(|page| {
        assert!(page.runs().iter().all(|run| run.chunks().end <= MAX_PACK_CHUNKS));
        assert_eq!(page.runs().iter().map(|run| run.total_bytes()).sum::<u64>(), page.bytes());
        assert_eq!(&Page::parse(&page.encode()).unwrap(), page);
    });
    let index = Index::parse(input).inspect(|index| {
        for (number, covered) in index.pages() {
            assert_eq!(index.page_at(covered.start), Some((number, covered.start)));
            assert_eq!(index.page_at(covered.end - 1), Some((number, covered.start)));
        }
        assert_eq!(index.page_at(index.bytes()), None);
    });
    page.is_ok() || index.is_ok()
}
