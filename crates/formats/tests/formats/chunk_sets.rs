//! `ChunkSet` against a plain set.

use std::collections::BTreeSet;

use proptest::prelude::{Strategy, any, proptest};
use tessera_formats::{ChunkSet, MAX_PACK_CHUNKS};

fn any_set() -> impl Strategy<Value = (ChunkSet, BTreeSet<u32>)> {
    proptest::collection::vec((0..MAX_PACK_CHUNKS, 0..700u32), 0..12).prop_map(|ranges| {
        let (mut set, mut model) = (ChunkSet::new(), BTreeSet::new());
        for (start, length) in ranges {
            let range = start..(start + length).min(MAX_PACK_CHUNKS);
            set.insert_range(range.clone());
            model.extend(range);
        }
        (set, model)
    })
}

#[test]
fn a_whole_pack_takes_four_bytes() {
    assert_eq!(postcard::to_stdvec(&ChunkSet::all(MAX_PACK_CHUNKS)).unwrap().len(), 4);
}

proptest! {
    #[test]
    fn behaves_as_a_set((a, model_a) in any_set(), (b, model_b) in any_set()) {
        assert!(a.iter().eq(model_a.iter().copied()));
        assert_eq!((a.len(), a.is_empty()), (model_a.len(), model_a.is_empty()));
        assert!((0..9_000).all(|chunk| a.contains(chunk) == model_a.contains(&chunk)));
        assert!(a.ranges().zip(a.ranges().skip(1)).all(|(left, right)| left.end < right.start));
        assert_eq!(a.union(&b), (&model_a | &model_b).into_iter().collect());
        assert_eq!(a.intersection(&b), (&model_a & &model_b).into_iter().collect());
        assert_eq!(a.difference(&b), (&model_a - &model_b).into_iter().collect());
        assert_eq!(a.contains_all(&b), model_a.is_superset(&model_b));
        assert!(a.union(&b).contains_all(&a));
        assert_eq!(postcard::from_bytes::<ChunkSet>(&postcard::to_stdvec(&a).unwrap()).unwrap(), a);
    }

    #[test]
    fn no_bytes_make_an_impossible_set(pairs in any::<Vec<(u16, u8)>>()) {
        if let Ok(set) = postcard::from_bytes::<ChunkSet>(&postcard::to_stdvec(&pairs).unwrap()) {
            assert!(set.iter().all(|chunk| chunk < MAX_PACK_CHUNKS));
        }
    }
}
