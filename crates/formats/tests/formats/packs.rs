//! Building, reading and compacting packs.

use bytes::Bytes;
use proptest::prelude::{any, proptest};
use proptest::test_runner::Config;
use tessera_chunking::{Hash, TreeHasher};
use tessera_formats::{ChunkSet, Error, MAX_PACK_CHUNKS, Pack, PackBuilder, Table, checksum};

use crate::samples::{any_chunk, any_damage};

fn pack_of(chunks: &[impl AsRef<[u8]>]) -> Pack {
    let mut builder = PackBuilder::new();
    for (number, chunk) in (0..).zip(chunks) {
        assert_eq!(builder.push(Hash::of_chunk(chunk.as_ref()), chunk.as_ref()), number);
    }
    builder.finish()
}

#[test]
fn every_flipped_bit_of_a_table_is_noticed() {
    let pack = pack_of(&["one", "two", "three"]);
    for bit in 0..pack.table_bytes as usize * 8 {
        let mut object = pack.object().to_vec();
        object[bit / 8] ^= 1 << (bit % 8);
        assert!(matches!(Table::parse(&object), Err(Error::Damaged(_))), "bit {bit}");
    }
}

#[test]
fn a_pack_fills_by_count_or_by_bytes() {
    for (chunk, capacity) in [(&[0; 1][..], MAX_PACK_CHUNKS as usize), (&[0; 128 << 10], 512)] {
        let mut builder = PackBuilder::new();
        while builder.fits(chunk.len()) {
            builder.push(Hash::default(), chunk);
        }
        assert_eq!(Table::parse(&builder.finish().object()).unwrap().entries().len(), capacity);
    }
}

#[test]
fn compaction_refuses_damaged_and_missing_survivors() {
    let pack = pack_of(&["one", "two"]);
    assert!(Pack::compact(&pack.table, &ChunkSet::all(1), |_| Bytes::from("eno")).is_err());
    let half = Pack::compact(&pack.table, &ChunkSet::all(1), |_| Bytes::from("one")).unwrap();
    assert!(
        Pack::compact(&half.table, &ChunkSet::all(2), |e| half.object().slice(e.span())).is_err()
    );
}

proptest! {
    #![proptest_config(Config::with_cases(64))]

    #[test]
    fn compaction_keeps_the_name_and_the_survivors(
        chunks in proptest::collection::vec(any_chunk(), 1..10),
        survives in any::<[bool; 10]>(),
    ) {
        let pack = pack_of(&chunks);
        let tree: TreeHasher = chunks.iter().map(|c| (Hash::of_chunk(c), c.len() as u64)).collect();
        assert_eq!(pack.hash, tree.pack_hash());
        assert_eq!(Table::parse(&pack.object()[..pack.table_bytes as usize]).unwrap(), pack.table);

        let survivors = (0..chunks.len() as u32).filter(|&n| survives[n as usize]).collect();
        let small = Pack::compact(&pack.table, &survivors, |e| pack.object().slice(e.span())).unwrap();
        let table = Table::parse(&small.object()).unwrap();
        assert_eq!((table.pack_hash(), table.present()), (pack.hash, survivors));
        for ((entry, chunk), survives) in table.entries().iter().zip(chunks).zip(survives) {
            let decoded = entry.decode(small.object().slice(entry.span()));
            assert!(decoded.ok() == survives.then_some(chunk.into()));
        }
    }

    #[test]
    fn a_hostile_table_with_a_good_checksum_never_panics(
        damages in proptest::collection::vec(any_damage(), 64),
    ) {
        let pack = pack_of(&[&b"one"[..], &[0; 5_000], b"three"]);
        for damage in damages {
            let mut object = damage.apply(&pack.object()[..pack.table_bytes as usize - 4]);
            object.extend(checksum(&object).to_le_bytes());
            for entry in Table::parse(&object).iter().flat_map(Table::entries) {
                let _ = entry.decode(pack.object().slice(pack.table_bytes as usize..));
            }
        }
    }
}
