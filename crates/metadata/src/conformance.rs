//! The one suite that every [`Engine`] passes whole.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use futures::{TryStreamExt, future};
use serde::{Deserialize, Serialize};

use crate::engine::Engine;
use crate::{
    Error, Key, MAX_BYTES, MAX_OPERATIONS, Metadata, Outcome, Partition, Record, Transaction,
    Version,
};

/// The number of partitions that the suite opens its store with.
pub const PARTITIONS: u16 = 16;

/// The table in which it keeps all but its largest records.
pub const TABLE: &str = "number";

/// Checks the contract, and panics where it is broken. `one` and `other` are two clients of the
/// same empty store, as two nodes would have.
pub async fn run(one: Arc<dyn Engine>, other: Arc<dyn Engine>) {
    let (one, other) = nodes_that_start_together_agree_on_the_store(one, other).await;
    conditions_decide_and_a_conflict_writes_nothing(&one, Partition(0)).await;
    a_version_never_returns(&one, Partition(1)).await;
    scans_are_ordered_and_keep_to_their_prefix(&one, Partition(2)).await;
    partitions_are_separate(&one).await;
    the_limits_are_reachable_and_enforced(&one, Partition(3)).await;
    one_of_many_rivals_wins([&one, &other], Partition(4)).await;
    crossed_conditions_never_both_pass([&one, &other], Partition(5)).await;
    reads_are_fresh_and_never_see_half_a_commit([&one, &other], Partition(6)).await;
    pages_are_of_one_instant(&one, Partition(7)).await;
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Number(u64);

impl Record for Number {
    const TABLE: &'static str = TABLE;
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Blob(Vec<u8>);

impl Record for Blob {
    const TABLE: &'static str = "numbers";
}

fn key(partition: Partition, name: impl AsRef<[u8]>) -> Key<Number> {
    Key::new(partition).with(name)
}

/// Puts `number` under `key` if `guard` has the version `required`.
async fn put_if(
    metadata: &Metadata,
    (guard, required): (&Key<Number>, Option<Version>),
    (key, number): (&Key<Number>, u64),
) -> Option<Version> {
    let mut transaction = Transaction::new(key.partition());
    transaction.require(guard, required);
    transaction.put(key, &Number(number));
    metadata.commit(transaction).await.unwrap().version()
}

async fn create(metadata: &Metadata, key: &Key<Number>, number: u64) -> Version {
    put_if(metadata, (key, None), (key, number)).await.expect("the key was absent")
}

async fn number(metadata: &Metadata, key: &Key<Number>) -> Option<u64> {
    metadata.get(key).await.unwrap().map(|found| found.value.0)
}

async fn nodes_that_start_together_agree_on_the_store(
    one: Arc<dyn Engine>,
    other: Arc<dyn Engine>,
) -> (Metadata, Metadata) {
    let opened =
        tokio::join!(Metadata::open(one.clone(), PARTITIONS), Metadata::open(other, PARTITIONS));
    let (first, second) = (opened.0.unwrap(), opened.1.unwrap());
    assert_eq!(first.1, second.1);
    let mismatch = Metadata::open(one, PARTITIONS + 1).await;
    assert!(matches!(mismatch, Err(Error::PartitionCount { stored: PARTITIONS, .. })));
    (first.0, second.0)
}

async fn conditions_decide_and_a_conflict_writes_nothing(
    metadata: &Metadata,
    partition: Partition,
) {
    let [a, b, absent] = ["a", "b", "absent"].map(|name| key(partition, name));
    let version = create(metadata, &a, 1).await;
    assert_eq!(metadata.get(&a).await.unwrap().unwrap().version, version);

    let near = |step: i128| {
        Some(Version(u128::from_be_bytes(version.0).wrapping_add_signed(step).to_be_bytes()))
    };
    for wrong in [(&a, None), (&a, near(1)), (&a, near(-1)), (&absent, Some(version))] {
        let mut transaction = Transaction::new(partition);
        transaction.require(&b, None);
        transaction.require(wrong.0, wrong.1);
        transaction.put(&b, &Number(2));
        transaction.delete(&a);
        assert_eq!(metadata.commit(transaction).await.unwrap(), Outcome::Conflict, "{wrong:?}");
    }
    assert_eq!((number(metadata, &a).await, number(metadata, &b).await), (Some(1), None));

    let mut transaction = Transaction::new(partition);
    transaction.require(&a, Some(version));
    transaction.put(&a, &Number(7));
    transaction.delete(&a);
    transaction.delete(&absent);
    transaction.put(&b, &Number(2));
    assert!(metadata.commit(transaction).await.unwrap().is_committed());
    assert_eq!((number(metadata, &a).await, number(metadata, &b).await), (None, Some(2)));

    let mut only_a_condition = Transaction::new(partition);
    assert!(metadata.commit(only_a_condition.clone()).await.unwrap().is_committed());
    only_a_condition.require(&b, None);
    assert_eq!(metadata.commit(only_a_condition).await.unwrap(), Outcome::Conflict);
}

async fn a_version_never_returns(metadata: &Metadata, partition: Partition) {
    let key = key(partition, "again");
    let first = create(metadata, &key, 1).await;
    let mut transaction = Transaction::new(partition);
    transaction.delete(&key);
    assert!(metadata.commit(transaction).await.unwrap().is_committed());
    create(metadata, &key, 1).await;
    assert_eq!(put_if(metadata, (&key, Some(first)), (&key, 2)).await, None);
}

async fn scans_are_ordered_and_keep_to_their_prefix(metadata: &Metadata, partition: Partition) {
    let names: [&[u8]; 8] = [b"", b"\0", b"a", b"a\0", b"a\xff", b"a\xff\xff", b"b", b"\xff"];
    let mut transaction = Transaction::new(partition);
    names.iter().for_each(|name| transaction.put(&key(partition, name), &Number(0)));
    transaction.put(&Key::new(partition).with("a"), &Blob(Vec::new()));
    assert!(metadata.commit(transaction).await.unwrap().is_committed());

    let scan = async |prefix: &[u8], after: Option<&[u8]>, limit| {
        let after = after.map(|after| key(partition, after));
        let found = metadata.scan(&key(partition, prefix), after.as_ref(), limit).await.unwrap();
        found.iter().map(|(key, _)| key.suffix().to_vec()).collect::<Vec<_>>()
    };
    assert_eq!(scan(b"", None, usize::MAX).await, names);
    assert_eq!(scan(b"", None, 3).await, names[..3]);
    assert_eq!(scan(b"a", None, 9).await, names[2..6]);
    assert_eq!(scan(b"a", Some(b"a"), 2).await, names[3..5]);
    assert_eq!(scan(b"a", Some(b""), 9).await, names[2..6]);
    assert_eq!(scan(b"a\xff", None, 9).await, names[4..6]);
    assert_eq!(scan(b"\xff", None, 9).await, names[7..]);
    assert!(scan(b"a", Some(b"b"), 9).await.is_empty());
    assert!(scan(b"", None, 0).await.is_empty());
}

/// Returns how many pages the engine gave for 1,500 records.
pub async fn pages_are_of_one_instant(metadata: &Metadata, partition: Partition) -> usize {
    let key = |number: u16| Key::<Number>::new(partition).with((number * 40).to_be_bytes());
    for batch in 0..6 {
        let mut transaction = Transaction::new(partition);
        (batch * 250..(batch + 1) * 250).for_each(|it| transaction.put(&key(it), &Number(0)));
        assert!(metadata.commit(transaction).await.unwrap().is_committed());
    }
    // Keys that lie close together, after and before wide gaps, mislead a guess of where a page ends.
    let mut transaction = Transaction::new(partition);
    for number in 0..200u8 {
        transaction.put(&key(0).with([0, number]), &Number(0));
    }
    assert!(metadata.commit(transaction).await.unwrap().is_committed());
    let range = Key::<Number>::new(partition).range(None);
    let before = metadata.engine().scan(partition, range.clone(), usize::MAX).await.unwrap();
    let (mut pages, mut read) = (metadata.engine().scan_pages(partition, range), Vec::new());
    while let Some(page) = pages.try_next().await.unwrap() {
        read.push(page);
        metadata.delete(&key(1400 + read.len() as u16)).await.unwrap();
        metadata.put(&key(1499), &Number(1)).await.unwrap();
        metadata.put(&key(1500), &Number(1)).await.unwrap();
    }
    assert!(before.len() >= 1500 && read.concat() == before);
    read.len()
}

async fn partitions_are_separate(metadata: &Metadata) {
    let partitions = metadata.partitions().skip(8);
    let keys: Vec<_> = partitions.map(|partition| key(partition, "same")).collect();
    for key in &keys {
        create(metadata, key, key.partition().0.into()).await;
    }
    let wanted: Vec<_> = keys.iter().rev().chain(&keys).cloned().collect();
    for (key, found) in wanted.iter().zip(metadata.get_many(&wanted).await.unwrap()) {
        assert_eq!(found.unwrap().value.0, u64::from(key.partition().0));
        let table = Key::<Number>::new(key.partition());
        assert_eq!(metadata.scan(&table, None, 9).await.unwrap().len(), 1);
    }
}

async fn the_limits_are_reachable_and_enforced(metadata: &Metadata, partition: Partition) {
    let long = |number: usize| key(partition, format!("{number:01000}"));
    let keys: Vec<_> = (0..=2 * MAX_OPERATIONS).map(long).collect();
    let write = async |keys: &[Key<Number>], required| {
        let mut transaction = Transaction::new(partition);
        for key in keys {
            transaction.require(key, required);
            transaction.put(key, &Number(0));
        }
        metadata.commit(transaction).await
    };
    assert!(matches!(write(&keys[..=MAX_OPERATIONS], None).await, Err(Error::TooLarge { .. })));
    for keys in keys.chunks(MAX_OPERATIONS) {
        let Ok(Outcome::Committed(version)) = write(keys, None).await else { panic!("refused") };
        assert!(write(keys, Some(version)).await.unwrap().is_committed());
    }
    assert!(metadata.get_many(&keys).await.unwrap().iter().all(Option::is_some));
    let scanned = metadata.scan_all(Key::<Number>::new(partition)).map_ok(|(key, _)| key);
    assert_eq!(scanned.try_collect::<Vec<_>>().await.unwrap(), keys);

    let blobs = Key::<Blob>::new(partition);
    let put = async |name: u8, bytes| {
        let mut transaction = Transaction::new(partition);
        transaction.put(&blobs.clone().with([name]), &Blob(vec![name; bytes]));
        metadata.commit(transaction).await
    };
    assert!(matches!(put(0, MAX_BYTES).await, Err(Error::TooLarge { .. })));
    future::try_join_all((0..6).map(|name| put(name, MAX_BYTES - 32))).await.unwrap();
    let found = metadata.scan(&blobs, None, 9).await.unwrap();
    assert_eq!(found.len(), 6);
    assert!(found.iter().all(|(key, blob)| blob.value.0 == key.suffix().repeat(MAX_BYTES - 32)));
}

async fn one_of_many_rivals_wins(nodes: [&Metadata; 2], partition: Partition) {
    let key = key(partition, "prize");
    let mut version = None;
    for _ in 0..5 {
        let rival = |rival| put_if(nodes[rival as usize % 2], (&key, version), (&key, rival));
        let outcomes = future::join_all((0..20).map(rival)).await;
        assert_eq!(outcomes.iter().flatten().count(), 1);
        let prize = nodes[0].get(&key).await.unwrap().unwrap();
        version = outcomes[prize.value.0 as usize];
        assert_eq!(version, Some(prize.version));
    }
}

/// An engine that batched without care would test both conditions before applying either write.
async fn crossed_conditions_never_both_pass(nodes: [&Metadata; 2], partition: Partition) {
    let race = async |pair: u8| {
        let (left, right) = (key(partition, [pair, 0]), key(partition, [pair, 1]));
        let (first, second) = tokio::join!(
            put_if(nodes[0], (&right, None), (&left, 0)),
            put_if(nodes[usize::from(pair % 2)], (&left, None), (&right, 0)),
        );
        assert_ne!(first.is_some(), second.is_some());
    };
    future::join_all((0..100).map(race)).await;
}

async fn reads_are_fresh_and_never_see_half_a_commit(nodes: [&Metadata; 2], partition: Partition) {
    const ROUNDS: u64 = 100;
    let (left, right) = (key(partition, "left"), key(partition, "right"));
    let acknowledged = AtomicU64::new(0);
    let write = async {
        for round in 1..=ROUNDS {
            let mut transaction = Transaction::new(partition);
            transaction.put(&left, &Number(round));
            transaction.put(&right, &Number(round));
            assert!(nodes[0].commit(transaction).await.unwrap().is_committed());
            acknowledged.store(round, SeqCst);
            tokio::task::yield_now().await;
        }
    };
    let read = async |reader: usize| {
        while let at_least @ ..ROUNDS = acknowledged.load(SeqCst) {
            let node = nodes[reader % 2];
            let (left, right) = if reader < 4 {
                node.get_together((&left, &right)).await.unwrap()
            } else {
                let mut both = node.scan(&Key::new(partition), None, 2).await.unwrap().into_iter();
                (both.next().map(|found| found.1), both.next().map(|found| found.1))
            };
            assert_eq!(left, right);
            assert!(left.map_or(0, |left| left.value.0) >= at_least, "a stale read");
            tokio::task::yield_now().await;
        }
    };
    tokio::join!(write, future::join_all((0..6).map(read)));
}
