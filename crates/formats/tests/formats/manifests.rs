//! Manifests say exactly what was pushed, in little space.

use bytes::Bytes;
use proptest::prelude::proptest;
use tessera_chunking::Hash;
use tessera_formats::{Built, Error, Index, ManifestBuilder, Pack, Page, Run};

use crate::samples::any_damage;

type Chunk = (Hash, u32);

fn pack(number: u32) -> Hash {
    Hash::of_chunk(&number.to_le_bytes())
}

fn length_of(chunk: u32) -> u32 {
    60_000 + chunk
}

fn build(chunks: impl IntoIterator<Item = Chunk>) -> Result<Built, Error> {
    let mut builder = ManifestBuilder::new();
    chunks.into_iter().for_each(|(pack, chunk)| builder.push(pack, chunk, length_of(chunk)));
    builder.finish()
}

fn plain_chunk(pack: &Pack, number: u32) -> Bytes {
    let entry = &pack.table.entries()[number as usize];
    entry.decode(pack.parts[1 + number as usize].clone()).unwrap()
}

/// Reads every page, checking the index on the way.
fn runs_of(built: &Built) -> Vec<Run> {
    let pack = match built {
        Built::Inline(page) => return Page::parse(&page.encode()).unwrap().runs().to_vec(),
        Built::Paged(pack) => pack,
    };
    let index = Index::parse(&plain_chunk(pack, Index::CHUNK)).unwrap();
    assert_eq!(index.page_at(index.bytes()), None);
    let mut runs = Vec::new();
    for (number, covered) in index.pages() {
        let encoded = plain_chunk(pack, number);
        assert!(encoded.len() < 17 << 10);
        let page = Page::parse(&encoded).unwrap();
        assert_eq!(page.bytes(), covered.end - covered.start);
        assert_eq!(index.page_at(covered.start), Some((number, covered.start)));
        assert_eq!(index.page_at(covered.end - 1), Some((number, covered.start)));
        runs.extend(page.runs());
    }
    runs
}

fn scattered(count: u32) -> impl Iterator<Item = Chunk> {
    (0..count).map(|chunk| (pack(chunk), 0))
}

#[test]
fn half_a_terabyte_of_zeros_is_three_runs() {
    let zeros = std::iter::repeat_n((pack(1), 0), 4_000_000);
    let built = build([(pack(0), 0)].into_iter().chain(zeros).chain([(pack(1), 1)])).unwrap();
    assert!(matches!(&built, Built::Inline(page) if page.runs().len() == 3), "{built:?}");
}

#[test]
fn an_empty_file_has_no_runs() {
    assert_eq!(runs_of(&build([]).unwrap()), []);
}

#[test]
fn a_manifest_is_inline_then_paged_then_refused() {
    assert!(matches!(build(scattered(50)), Ok(Built::Inline(_))));
    assert!(matches!(build(scattered(60)), Ok(Built::Paged(_))));
    assert_eq!(runs_of(&build(scattered(1_500_000)).unwrap()).len(), 1_500_000);
    assert_eq!(build(scattered(2_000_000)).unwrap_err(), Error::ManifestTooLarge);
}

proptest! {
    #[test]
    fn runs_expand_to_the_chunks_that_were_pushed(
        stretches in proptest::collection::vec((0..3u32, 0..6u32, 1..4u32, 1..4usize), 0..6_000),
    ) {
        let stretch = |(number, first, count, repeat)| {
            std::iter::repeat_n(first..first + count, repeat).flatten().map(move |c| (pack(number), c))
        };
        let chunks: Vec<Chunk> = stretches.into_iter().flat_map(stretch).collect();
        let mut expanded = Vec::new();
        for run in runs_of(&build(chunks.iter().copied()).unwrap()) {
            assert_eq!(run.bytes, run.chunks().map(length_of).sum());
            expanded.extend((0..run.repeat).flat_map(|_| run.chunks()).map(|c| (run.pack, c)));
        }
        assert!(expanded == chunks);
    }

    #[test]
    fn damaged_pages_and_indexes_never_panic(damage in any_damage()) {
        let Ok(Built::Paged(pack)) = build(scattered(2_000)) else { panic!("it is long") };
        if let Ok(index) = Index::parse(&damage.apply(&plain_chunk(&pack, 0))) {
            assert!(index.pages().all(|(n, bytes)| index.page_at(bytes.start) == Some((n, bytes.start))));
        }
        if let Ok(page) = Page::parse(&damage.apply(&plain_chunk(&pack, 1))) {
            assert!(page.runs().iter().all(|run| !run.chunks().is_empty() && run.total_bytes() > 0));
        }
    }
}
