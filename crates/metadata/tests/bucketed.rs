//! Bucketing is invisible: whatever is asked, it answers as a plain engine does.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::future;
use proptest::collection::{btree_map, vec};
use proptest::prelude::{Strategy, any};
use proptest::sample::select;
use tessera_metadata::engine::{Change, Engine, Verdict};
use tessera_metadata::{
    BucketedEngine, MemoryEngine, Partition, SqliteEngine, Version, conformance,
};

const FIRST: Partition = Partition(0);

/// Few enough that they collide, on both sides of a bucket's edge and of the table's.
fn key() -> impl Strategy<Value = Bytes> {
    let suffix = vec(select(&[0, 0x1f, 0x20, 0xff][..]), 0..4);
    (select(&["a/", "b/", "b/", "c/"][..]), suffix)
        .prop_map(|(table, suffix)| [table.as_bytes(), &suffix].concat().into())
}

type Step = (Vec<(Bytes, bool)>, BTreeMap<Bytes, Option<u8>>, (Bytes, Bytes, usize));

async fn compare(steps: Vec<Step>) {
    let (plain, bucketed) =
        (MemoryEngine::default(), BucketedEngine::new(Arc::new(MemoryEngine::default()), &["b"]));
    for (conditions, writes, (one_end, other_end, limit)) in steps {
        let keys: Vec<_> = conditions.iter().map(|(key, _)| key.clone()).collect();
        let found = plain.get_many(FIRST, keys.clone()).await.unwrap();
        assert_eq!(bucketed.get_many(FIRST, keys).await.unwrap(), found);

        let conditions = conditions.into_iter().zip(found);
        let conditions = conditions.map(|((key, as_read), entry)| {
            (key, entry.filter(|_| as_read).map(|entry| entry.version))
        });
        let writes =
            writes.into_iter().map(|(key, byte)| (key, byte.map(|byte| vec![byte].into())));
        let change = Change {
            version: Version::random(),
            conditions: conditions.collect(),
            writes: writes.collect(),
        };
        assert_eq!(
            bucketed.commit(FIRST, change.clone()).await.unwrap(),
            plain.commit(FIRST, change).await.unwrap()
        );

        let range = one_end.clone().min(other_end.clone())..one_end.max(other_end);
        assert_eq!(
            bucketed.scan(FIRST, range.clone(), limit).await.unwrap(),
            plain.scan(FIRST, range, limit).await.unwrap()
        );
    }
}

proptest::proptest! {
    #[test]
    fn any_calls_get_the_answers_of_a_plain_engine(steps in vec(
        (vec((key(), any::<bool>()), 0..3), btree_map(key(), any::<Option<u8>>(), 0..8), (key(), key(), 1..30_usize)),
        1..60,
    )) {
        futures::executor::block_on(compare(steps));
    }
}

#[tokio::test]
async fn it_conforms() {
    let folder = tempfile::tempdir().unwrap();
    let open = || {
        let engine = SqliteEngine::open(folder.path().join("metadata.db")).unwrap();
        Arc::new(BucketedEngine::new(Arc::new(engine), &[conformance::TABLE]))
    };
    conformance::run(open(), open()).await;
}

#[tokio::test]
async fn neighbours_neither_conflict_nor_overwrite_each_other() {
    let folder = tempfile::tempdir().unwrap();
    let engine = SqliteEngine::open(folder.path().join("metadata.db")).unwrap();
    let engine = BucketedEngine::new(Arc::new(engine), &["b"]);
    let keys: Vec<Bytes> = (0..20).map(|neighbour| format!("b/same{neighbour}").into()).collect();
    let create = |key: &Bytes| {
        let (conditions, writes) =
            (vec![(key.clone(), None)], vec![(key.clone(), Some(key.clone()))]);
        engine.commit(FIRST, Change { version: Version::random(), conditions, writes })
    };
    let verdicts = future::try_join_all(keys.iter().map(create)).await.unwrap();
    assert_eq!(verdicts, [Verdict::Committed; 20]);
    assert!(engine.get_many(FIRST, keys).await.unwrap().iter().all(Option::is_some));
}
