//! What a backup holds, and what a restore refuses. The rehearsal on real nodes is a scenario.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use bytes::Bytes;
use futures::TryStreamExt;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};
use tessera_metadata::engine::{Change, Engine, Entry, Page, Verdict};
use tessera_metadata::{
    Candidate, Error, FormatLevel, Key, MemoryEngine, Metadata, Partition, Record, Result,
    Transaction, backup,
};

const PARTITIONS: u16 = 4;

#[derive(Serialize, Deserialize)]
struct Target;

impl Record for Target {
    const TABLE: &'static str = tessera_metadata::table!("target", Anywhere, copied_last = 1);
}

#[derive(Serialize, Deserialize)]
struct Reference;

impl Record for Reference {
    const TABLE: &'static str = "reference";
}

async fn put<R: Record>(metadata: &Metadata, partition: u16, number: u32, record: R) {
    let mut transaction = Transaction::new(Partition(partition));
    transaction.put(&Key::new(Partition(partition)).with(number.to_be_bytes()), &record);
    assert!(metadata.commit(transaction).await.unwrap().is_committed());
}

async fn count<R: Record + Send + 'static>(metadata: &Metadata, partition: u16) -> usize {
    metadata
        .scan_all(Key::<R>::new(Partition(partition)))
        .try_collect::<Vec<_>>()
        .await
        .unwrap()
        .len()
}

/// Before each scan, someone writes a target into the first partition and refers to it in the last.
#[derive(Default)]
struct Busy(Arc<MemoryEngine>, AtomicU32);

#[tessera_runtime::boxed]
impl Engine for Busy {
    async fn get_many(&self, partition: Partition, keys: Vec<Bytes>) -> Result<Vec<Option<Entry>>> {
        self.0.get_many(partition, keys).await
    }

    async fn scan(
        &self,
        partition: Partition,
        range: Range<Bytes>,
        limit: usize,
    ) -> Result<Vec<(Bytes, Entry)>> {
        let (writer, number) =
            (Metadata::new(self.0.clone(), PARTITIONS), self.1.fetch_add(1, Relaxed));
        put(&writer, 0, number, Target).await;
        put(&writer, PARTITIONS - 1, number, Reference).await;
        self.0.scan(partition, range, limit).await
    }

    async fn commit(&self, partition: Partition, change: Change) -> Result<Verdict> {
        self.0.commit(partition, change).await
    }
}

async fn backup_of(records: u32) -> Vec<u8> {
    let (engine, mut file) = (Arc::new(Busy::default()), Vec::new());
    let (metadata, _) = Metadata::open(engine.clone(), PARTITIONS).await.unwrap();
    for number in 0..records {
        put(&metadata, 1, number, Reference).await;
    }
    backup::create(engine, &mut file).await.unwrap();
    file
}

async fn restore(engine: Arc<dyn Engine>, file: &[u8]) {
    let candidate = backup::restore(engine, file, backup::contents(file).await.unwrap().superseded)
        .await
        .unwrap();
    candidate.enter_epoch(1).await.unwrap().finish().await.unwrap();
}

#[tokio::test]
async fn a_backup_under_writes_has_the_target_of_every_reference() {
    let (file, engine) = (backup_of(1200).await, Arc::new(MemoryEngine::default()));
    restore(engine.clone(), &file).await;

    let (restored, identity) = Metadata::open(engine, PARTITIONS).await.unwrap();
    assert_eq!(count::<Reference>(&restored, 1).await, 1200);
    let references = count::<Reference>(&restored, PARTITIONS - 1).await;
    assert!(references > 0 && count::<Target>(&restored, 0).await >= references);

    let label = backup::verify(&file[..]).await.unwrap().label;
    assert!(identity.store == label.identity.store && identity.epoch > 0);
    assert_eq!(restored.hold().await.unwrap(), Some(label.date));
    restored.release_hold().await.unwrap();
    assert_eq!(restored.hold().await.unwrap(), None);
}

#[tokio::test]
async fn an_interrupted_restore_keeps_nodes_out_until_it_is_done_again() {
    let (file, engine) = (backup_of(1200).await, Arc::new(MemoryEngine::default()));
    assert!(
        backup::restore(engine.clone(), &file[..file.len() / 2], Default::default()).await.is_err()
    );
    assert!(Metadata::open(engine.clone(), PARTITIONS).await.is_err());
    assert!(
        backup::restore(engine.clone(), &backup_of(1).await[..], Default::default()).await.is_err()
    );

    restore(engine.clone(), &file).await;
    let (restored, _) = Metadata::open(engine.clone(), PARTITIONS).await.unwrap();
    assert_eq!(count::<Reference>(&restored, 1).await, 1200);
    assert!(
        backup::restore(engine, &file[..], Default::default()).await.is_err(),
        "it overwrote a store in use"
    );
}

#[tokio::test]
async fn a_backup_that_is_cut_short_or_changed_is_refused() {
    let file = backup_of(3).await;
    for place in 0..file.len() {
        let mut changed = file.clone();
        changed[place] ^= 1 << (place % 8);
        for damaged in [&changed[..], &file[..place]] {
            assert!(matches!(backup::verify(damaged).await, Err(Error::UnusableBackup { .. })));
        }
    }
}

#[tokio::test]
async fn an_empty_engine_is_not_mistaken_for_a_store_to_back_up() {
    assert!(backup::create(Arc::new(MemoryEngine::default()), Vec::new()).await.is_err());
}

/// Remembers every change, so that a test can apply them again as attempts that land late.
#[derive(Default)]
struct Recording(MemoryEngine, std::sync::Mutex<Vec<(Partition, Change)>>);

#[tessera_runtime::boxed]
impl Engine for Recording {
    async fn get_many(&self, partition: Partition, keys: Vec<Bytes>) -> Result<Vec<Option<Entry>>> {
        self.0.get_many(partition, keys).await
    }

    async fn scan(
        &self,
        partition: Partition,
        range: Range<Bytes>,
        limit: usize,
    ) -> Result<Vec<(Bytes, Entry)>> {
        self.0.scan(partition, range, limit).await
    }

    async fn commit(&self, partition: Partition, change: Change) -> Result<Verdict> {
        self.1.lock().unwrap().push((partition, change.clone()));
        self.0.commit(partition, change).await
    }
}

#[tokio::test]
async fn no_write_of_a_restore_can_land_once_the_store_is_open() {
    let engine = Arc::new(Recording::default());
    restore(engine.clone(), &backup_of(3).await).await;
    let attempts = std::mem::take(&mut *engine.1.lock().unwrap());
    let (restored, _) = Metadata::open(engine.clone(), PARTITIONS).await.unwrap();
    restored.delete_all(Key::<Reference>::new(Partition(1))).await.unwrap();
    for (partition, change) in attempts {
        assert_eq!(engine.0.commit(partition, change).await.unwrap(), Verdict::Conflict);
    }
}

/// Two engines that share the partitions, as two etcd groups do.
struct Groups([Arc<MemoryEngine>; 2]);

fn groups(first: &Arc<MemoryEngine>, second: &Arc<MemoryEngine>) -> Arc<dyn Engine> {
    Arc::new(Groups([first.clone(), second.clone()]))
}

#[tessera_runtime::boxed]
impl Engine for Groups {
    async fn get_many(&self, at: Partition, keys: Vec<Bytes>) -> Result<Vec<Option<Entry>>> {
        self.0[usize::from(at.0 % 2)].get_many(at, keys).await
    }

    async fn scan(&self, at: Partition, range: Range<Bytes>, limit: usize) -> Result<Page> {
        self.0[usize::from(at.0 % 2)].scan(at, range, limit).await
    }

    async fn commit(&self, at: Partition, change: Change) -> Result<Verdict> {
        self.0[usize::from(at.0 % 2)].commit(at, change).await
    }
}

/// The two groups of a store, a backup of it, and two empty groups.
async fn old_and_new_groups() -> ([Arc<MemoryEngine>; 2], Vec<u8>, [Arc<MemoryEngine>; 2]) {
    let (old, mut file): ([Arc<MemoryEngine>; 2], _) = Default::default();
    Metadata::open(groups(&old[0], &old[1]), PARTITIONS).await.unwrap();
    backup::create(groups(&old[0], &old[1]), &mut file).await.unwrap();
    (old, file, Default::default())
}

#[tokio::test]
async fn a_takeover_that_is_run_again_refuses_a_group_of_the_restored_store() {
    let (old, file, new) = old_and_new_groups().await;
    restore(groups(&new[0], &new[1]), &file).await;
    for epoch in [2, 3] {
        let candidate = Candidate::existing(groups(&old[0], &old[1])).await.unwrap();
        let _interrupted = candidate.enter_epoch(epoch).await.unwrap();
        let mixed = Candidate::existing(groups(&old[0], &new[1])).await;
        assert!(matches!(mixed, Err(Error::ForeignPartition { .. })));
    }
}

#[tokio::test]
async fn a_restore_that_is_run_again_refuses_a_group_of_the_old_store() {
    let (old, file, new) = old_and_new_groups().await;
    for epoch in [1, 2] {
        let candidate =
            backup::restore(groups(&new[0], &new[1]), &file[..], Default::default()).await.unwrap();
        assert!(
            backup::restore(groups(&new[0], &old[1]), &file[..], Default::default()).await.is_err()
        );
        assert!(Candidate::existing(groups(&old[0], &new[1])).await.is_err());
        let _interrupted = candidate.enter_epoch(epoch).await.unwrap();
    }
}

/// A record's partition, and the one that it is going to if it is in both.
type Place = (u16, Option<u16>);

/// Before scans, records are renamed from one partition to another, a step at a time.
struct Renaming {
    store: Arc<MemoryEngine>,
    places: tokio::sync::Mutex<(StdRng, [Place; 3])>,
    steps_left: AtomicU32,
}

/// Says whether it is fenced.
#[derive(Serialize, Deserialize)]
struct Renamed(bool);

impl Record for Renamed {
    const TABLE: &'static str = "renamed";
    const REPEATABLE: bool = true;
}

impl Renaming {
    const PARTITIONS: u16 = 12;

    async fn step(&self) -> Result<()> {
        let metadata = Metadata::new(self.store.clone(), Self::PARTITIONS);
        let (rng, places) = &mut *self.places.lock().await;
        let record = rng.random_range(0..places.len());
        let key = |partition| Key::<Renamed>::new(Partition(partition)).with([record as u8]);
        let (from, heir) = places[record];
        let to = heir.unwrap_or((from + rng.random_range(1..Self::PARTITIONS)) % Self::PARTITIONS);
        metadata.put(&key(from), &Renamed(true)).await?;
        backup::note_rename(&metadata, Partition(from), Partition(to)).await?;
        places[record] = if heir.is_some() { (to, None) } else { (from, Some(to)) };
        match heir {
            None => metadata.put(&key(to), &Renamed(false)).await,
            Some(_) => {
                let mut transaction = Transaction::new(Partition(from));
                transaction.delete(&key(from));
                metadata.commit(transaction).await.map(drop)
            }
        }
    }
}

#[tessera_runtime::boxed]
impl Engine for Renaming {
    async fn get_many(&self, partition: Partition, keys: Vec<Bytes>) -> Result<Vec<Option<Entry>>> {
        self.store.get_many(partition, keys).await
    }

    async fn scan(&self, partition: Partition, range: Range<Bytes>, limit: usize) -> Result<Page> {
        if self.steps_left.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1)).is_ok() {
            self.step().await?;
        }
        self.store.scan(partition, range, limit).await
    }

    async fn commit(&self, partition: Partition, change: Change) -> Result<Verdict> {
        self.store.commit(partition, change).await
    }
}

#[tokio::test]
async fn a_backup_under_renames_has_each_record_under_one_name() -> Result<()> {
    for seed in 0..300 {
        let places = (StdRng::seed_from_u64(seed), [(1, None); 3]).into();
        let engine = Arc::new(Renaming { store: Arc::default(), places, steps_left: 0.into() });
        let (metadata, _) = Metadata::open(engine.clone(), Renaming::PARTITIONS).await?;
        for record in 0..3 {
            metadata.put(&Key::new(Partition(1)).with([record]), &Renamed(false)).await?;
        }
        engine.steps_left.store(seed as u32 % 40, Relaxed);
        let (mut file, new) = (Vec::new(), Arc::new(MemoryEngine::default()));
        let contents = backup::create(engine, &mut file).await?;
        assert_eq!(backup::verify(&file[..]).await?, contents);
        restore(new.clone(), &file).await;
        let restored = Metadata::new(new, Renaming::PARTITIONS);
        for record in 0..3 {
            let keys = restored.partitions().map(|it| Key::<Renamed>::new(it).with([record]));
            let found = restored.get_many(&Vec::from_iter(keys)).await?;
            let fenced = Vec::from_iter(found.into_iter().flatten().map(|it| it.value.0));
            let is_single = matches!(fenced[..], [_] | [true, false] | [false, true]);
            assert!(is_single, "seed {seed}: {fenced:?}");
        }
    }
    Ok(())
}

/// A store at some format level, in which a rename follows each copy of partition 1.
struct Overtaken {
    store: Arc<MemoryEngine>,
    level: FormatLevel,
    renames_left: AtomicU32,
}

#[tessera_runtime::boxed]
impl Engine for Overtaken {
    async fn get_many(&self, partition: Partition, keys: Vec<Bytes>) -> Result<Vec<Option<Entry>>> {
        self.store.get_many(partition, keys).await
    }

    async fn scan(&self, partition: Partition, range: Range<Bytes>, limit: usize) -> Result<Page> {
        let page = self.store.scan(partition, range, limit).await?;
        if page.iter().any(|(key, _)| key.starts_with(Renamed::TABLE.as_bytes()))
            && self.renames_left.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1)).is_ok()
        {
            let calm =
                Self { store: self.store.clone(), level: self.level, renames_left: 0.into() };
            let metadata = Metadata::new(Arc::new(calm), PARTITIONS);
            backup::note_rename(&metadata, partition, Partition(2)).await?;
        }
        Ok(page)
    }

    async fn commit(&self, partition: Partition, change: Change) -> Result<Verdict> {
        self.store.commit(partition, change).await
    }

    async fn format_level(&self) -> Result<FormatLevel> {
        Ok(self.level)
    }
}

/// Why a backup that so many renames overtake fails, if it does. The next must succeed.
async fn refusal_of_backup(level: FormatLevel, renames: u32) -> Result<Option<String>> {
    let engine = Arc::new(Overtaken { store: Arc::default(), level, renames_left: renames.into() });
    let (metadata, _) = Metadata::open(engine.clone(), PARTITIONS).await?;
    metadata.put(&Key::new(Partition(1)), &Renamed(false)).await?;
    let mut file = Vec::new();
    let refusal = backup::create(engine.clone(), &mut file).await.err();
    assert_eq!(engine.renames_left.load(Relaxed), 0);
    assert_eq!(backup::verify(&file[..]).await.is_err(), refusal.is_some());
    backup::create(engine, &mut Vec::new()).await?;
    Ok(refusal.map(|error| error.to_string()))
}

#[tokio::test]
async fn a_backup_that_a_rename_overtakes_fails_below_level_three() -> Result<()> {
    assert!(refusal_of_backup(FormatLevel::TWO, 1).await?.is_some_and(|it| it.contains("renamed")));
    assert_eq!(refusal_of_backup(FormatLevel::THREE, 1).await?, None);
    Ok(())
}

#[tokio::test]
async fn a_backup_is_refused_once_renames_have_overtaken_sixteen_rounds() -> Result<()> {
    assert_eq!(refusal_of_backup(FormatLevel::THREE, 15).await?, None);
    assert!(
        refusal_of_backup(FormatLevel::THREE, 16).await?.is_some_and(|it| it.contains("renam"))
    );
    Ok(())
}
