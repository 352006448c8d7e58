//! What the typed handle makes of lost answers, damaged records and incomplete stores.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tessera_metadata::engine::{Change, Engine, Entry, Verdict};
use tessera_metadata::{
    Error, Key, MemoryEngine, Metadata, Outcome, Partition, Record, Result, Transaction, Version,
};

const FIRST: Partition = Partition(0);

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Note(u32);

impl Record for Note {
    const TABLE: &'static str = "note";
}

/// What happens to an attempt whose caller hears nothing.
enum Mishap {
    RequestLost,
    AnswerLost,
    AnswerLostAndOverwritten,
    LandsJustBeforeTheNext,
}

#[derive(Default)]
struct Unreliable {
    engine: MemoryEngine,
    mishaps: Mutex<VecDeque<Mishap>>,
    delayed: Mutex<Option<Change>>,
}

#[tessera_runtime::boxed]
impl Engine for Unreliable {
    async fn get_many(&self, partition: Partition, keys: Vec<Bytes>) -> Result<Vec<Option<Entry>>> {
        self.engine.get_many(partition, keys).await
    }

    async fn scan(&self, _: Partition, _: Range<Bytes>, _: usize) -> Result<Vec<(Bytes, Entry)>> {
        unreachable!("a commit does not scan")
    }

    async fn commit(&self, partition: Partition, change: Change) -> Result<Verdict> {
        let (delayed, mishap) = (self.delayed.lock().take(), self.mishaps.lock().pop_front());
        let rival = Change { version: Version::random(), conditions: vec![], ..change.clone() };
        let mut applied = Vec::from_iter(delayed);
        match mishap {
            None | Some(Mishap::RequestLost) => {}
            Some(Mishap::AnswerLost) => applied.push(change.clone()),
            Some(Mishap::AnswerLostAndOverwritten) => applied.extend([change.clone(), rival]),
            Some(Mishap::LandsJustBeforeTheNext) => *self.delayed.lock() = Some(change.clone()),
        }
        for change in applied {
            self.engine.commit(partition, change).await?;
        }
        match mishap {
            None => self.engine.commit(partition, change).await,
            Some(_) => Ok(Verdict::Unknown),
        }
    }
}

async fn create_note(metadata: &Metadata, name: &str) -> Result<Outcome> {
    let (key, mut transaction) = (Key::new(FIRST).with(name), Transaction::new(FIRST));
    transaction.require(&key, None);
    transaction.put(&key, &Note(1));
    metadata.commit(transaction).await
}

fn suffering(mishaps: impl IntoIterator<Item = Mishap>) -> Metadata {
    let mishaps = Mutex::new(mishaps.into_iter().collect());
    Metadata::new(Arc::new(Unreliable { mishaps, ..Unreliable::default() }), 1)
}

async fn write_raw(engine: &MemoryEngine, partition: u16, key: &'static str, value: Option<Bytes>) {
    let writes = vec![(key.into(), value)];
    let change = Change { version: Version::random(), conditions: vec![], writes };
    engine.commit(Partition(partition), change).await.unwrap();
}

#[tokio::test]
async fn an_unknown_outcome_is_settled_with_the_version_that_was_stored() {
    for mishap in [Mishap::RequestLost, Mishap::AnswerLost, Mishap::LandsJustBeforeTheNext] {
        let metadata = suffering([mishap]);
        let outcome = create_note(&metadata, "a").await.unwrap();
        let stored = metadata.get(&Key::<Note>::new(FIRST).with("a")).await.unwrap().unwrap();
        assert_eq!(outcome, Outcome::Committed(stored.version));
    }
}

#[tokio::test]
async fn a_commit_that_was_applied_is_never_called_a_conflict() {
    let metadata = suffering([Mishap::AnswerLostAndOverwritten]);
    assert!(matches!(create_note(&metadata, "a").await, Err(Error::Unsettled)));
}

#[tokio::test]
async fn a_commit_whose_first_attempt_lands_late_leaves_no_second_one_on_its_way() {
    let mishaps = [Mishap::LandsJustBeforeTheNext, Mishap::LandsJustBeforeTheNext];
    let slow = Arc::new(Unreliable { mishaps: Mutex::new(mishaps.into()), ..Default::default() });
    let metadata = Metadata::new(slow.clone(), 1);
    assert!(create_note(&metadata, "a").await.unwrap().is_committed());
    write_raw(&slow.engine, 0, "note/a", None).await;
    assert!(create_note(&metadata, "b").await.unwrap().is_committed());
    assert!(metadata.get(&Key::<Note>::new(FIRST).with("a")).await.unwrap().is_none());
}

#[tokio::test]
async fn a_commit_gives_up_on_an_engine_that_never_answers() {
    let metadata = suffering((0..100).map(|_| Mishap::RequestLost));
    assert!(matches!(create_note(&metadata, "a").await, Err(Error::Unsettled)));
}

#[tokio::test]
async fn a_flipped_bit_or_a_misfiled_value_is_reported() {
    let engine = Arc::new(MemoryEngine::default());
    let metadata = Metadata::new(engine.clone(), 1);
    assert!(create_note(&metadata, "a").await.unwrap().is_committed());
    let stored = engine.get_many(FIRST, vec!["note/a".into()]).await.unwrap().remove(0).unwrap();
    let is_damaged = async |name| {
        let found = metadata.get(&Key::<Note>::new(FIRST).with(name)).await;
        matches!(found, Err(Error::DamagedRecord { .. }))
    };

    write_raw(&engine, 0, "note/b", Some(stored.value.clone())).await;
    assert!(is_damaged("b").await);
    for bit in 0..stored.value.len() * 8 {
        let mut flipped = stored.value.to_vec();
        flipped[bit / 8] ^= 1 << (bit % 8);
        write_raw(&engine, 0, "note/a", Some(flipped.into())).await;
        assert!(is_damaged("a").await);
    }
}

#[tokio::test]
async fn an_earlier_format_is_upgraded_and_a_later_one_refused() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct SignedNote(u32, String);

    impl Record for SignedNote {
        const TABLE: &'static str = "note";
        const FORMAT: u8 = 2;

        fn upgrade(_: u8, fields: &[u8]) -> Option<Self> {
            postcard::from_bytes(fields).ok().map(|Note(number)| Self(number, "anonymous".into()))
        }
    }

    let metadata = Metadata::in_memory(1);
    assert!(create_note(&metadata, "a").await.unwrap().is_committed());
    let key = Key::<SignedNote>::new(FIRST).with("a");
    let upgraded = metadata.get(&key).await.unwrap().unwrap().value;
    assert_eq!(upgraded, SignedNote(1, "anonymous".into()));

    let mut transaction = Transaction::new(FIRST);
    transaction.put(&key, &upgraded);
    assert!(metadata.commit(transaction).await.unwrap().is_committed());
    let found = metadata.get(&Key::<Note>::new(FIRST).with("a")).await;
    assert!(matches!(found, Err(Error::UnknownFormat { found: 2, known: 1, .. })));
}

#[tokio::test]
async fn releases_that_differ_by_fields_at_the_end_read_each_others_records() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct LongerNote(u32, bool, Option<String>);

    impl Record for LongerNote {
        const TABLE: &'static str = "note";
    }

    let (metadata, key) = (Metadata::in_memory(1), Key::<LongerNote>::new(FIRST).with("a"));
    assert!(create_note(&metadata, "a").await.unwrap().is_committed());
    assert_eq!(metadata.get(&key).await.unwrap().unwrap().value, LongerNote(1, false, None));
    metadata.put(&key, &LongerNote(2, true, Some("new".into()))).await.unwrap();
    let found = metadata.get(&Key::<Note>::new(FIRST).with("a")).await.unwrap();
    assert!(matches!(found.unwrap().value, Note(2)));
}

#[tokio::test]
async fn a_store_that_has_lost_a_partition_does_not_open() {
    for (lost, keys) in [(2, &["stamp/"][..]), (0, &["stamp/", "origin/"])] {
        let engine = Arc::new(MemoryEngine::default());
        Metadata::open(engine.clone(), 4).await.unwrap();
        for key in keys {
            write_raw(&engine, lost, key, None).await;
        }
        assert!(matches!(Metadata::open(engine, 4).await, Err(Error::ForeignPartition { .. })));
    }
}

#[test]
fn the_partition_of_a_name_is_fixed_and_similar_names_spread() {
    let metadata = Metadata::in_memory(64);
    assert_eq!(Metadata::in_memory(4096).partition_of(b"models/ada/engine"), Partition(1807));
    let mut counts = [0; 64];
    for number in 0..64_000 {
        counts[usize::from(metadata.partition_of(format!("run-{number}").as_bytes()).0)] += 1;
    }
    assert!(counts.iter().all(|count| (850..1150).contains(count)), "{counts:?}");
}

/// Takes long over each stamp of a partition other than the first, and counts those.
#[derive(Default)]
struct SlowToStamp {
    engine: MemoryEngine,
    stamps: Mutex<usize>,
}

#[tessera_runtime::boxed]
impl Engine for SlowToStamp {
    async fn get_many(&self, partition: Partition, keys: Vec<Bytes>) -> Result<Vec<Option<Entry>>> {
        self.engine.get_many(partition, keys).await
    }

    async fn scan(
        &self,
        partition: Partition,
        range: Range<Bytes>,
        limit: usize,
    ) -> Result<Vec<(Bytes, Entry)>> {
        self.engine.scan(partition, range, limit).await
    }

    async fn commit(&self, partition: Partition, change: Change) -> Result<Verdict> {
        if partition != FIRST {
            *self.stamps.lock() += 1;
            tokio::time::sleep(Duration::from_secs(10)).await;
        }
        self.engine.commit(partition, change).await
    }
}

/// A node leaves these 512 partitions to another for one to two seconds.
#[tokio::test(start_paused = true)]
async fn few_of_the_nodes_that_start_together_help_a_slow_creator() {
    let engine = Arc::new(SlowToStamp::default());
    let nodes = (0..100).map(|_| Metadata::open(engine.clone(), 512));
    let opened = futures::future::try_join_all(nodes).await.unwrap();
    assert!(opened.iter().all(|(_, identity)| *identity == opened[0].1));
    let stampers = *engine.stamps.lock() / 511;
    assert!((2..=20).contains(&stampers), "{stampers} nodes stamped every partition");
}

#[tokio::test(start_paused = true)]
async fn a_store_whose_creator_has_stopped_is_finished_by_another_node() {
    let engine = Arc::new(SlowToStamp::default());
    let creator = tokio::time::timeout(Duration::from_secs(1), Metadata::open(engine.clone(), 8));
    assert!(creator.await.is_err());
    Metadata::open(engine, 8).await.unwrap();
}

#[tokio::test]
async fn a_read_of_any_shape_gets_an_answer_and_a_long_one_is_cut_by_its_keys() {
    let metadata = Metadata::in_memory(2);
    let key = |number: u32| Key::<Note>::new(FIRST).with(number.to_be_bytes());
    assert!(metadata.put_if(&key(599), None, &Note(7)).await.unwrap().is_committed());
    let groups = Vec::from_iter((0..200).map(|n| (key(3 * n), key(3 * n + 1), key(3 * n + 2))));
    assert!(matches!(metadata.get_together(&groups).await, Err(Error::TooLarge { .. })));
    let apart = (key(0), Key::<Note>::new(Partition(1)));
    assert!(matches!(metadata.get_together(apart).await, Err(Error::SpansPartitions)));
    assert!(metadata.get_together(Vec::<Key<Note>>::new()).await.unwrap().is_empty());
    let mut found = metadata.get_each(&groups).await.unwrap();
    assert_eq!((found.len(), found.pop().unwrap().2.unwrap().value), (200, Note(7)));
}
