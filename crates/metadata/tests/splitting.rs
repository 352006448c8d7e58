//! What a split does with single records. The scenarios split whole stores.

use std::collections::BTreeSet;
use std::io::Cursor;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tessera_metadata::{Key, MemoryEngine, Metadata, Partition, Record, Result, backup};

#[derive(Serialize, Deserialize)]
struct Account;

impl Record for Account {
    const TABLE: &'static str = tessera_metadata::table!("account", ByKey);
}

#[derive(Serialize, Deserialize)]
struct Repository;

impl Record for Repository {
    const TABLE: &'static str = tessera_metadata::table!("repository", WithName);
}

fn key<R: Record>(metadata: &Metadata, number: u32) -> Key<R> {
    let name = format!("{}-{number}", R::TABLE);
    Key::new(metadata.partition_of(name.as_bytes())).with(name)
}

async fn small_store() -> Result<Metadata> {
    Ok(Metadata::open(Arc::new(MemoryEngine::default()), 4).await?.0)
}

async fn split(old: &Metadata, engine: Arc<MemoryEngine>, partitions: u16) -> Result<Metadata> {
    let mut file = Vec::new();
    let contents = backup::create(old.clone().into_engine(), &mut file).await?;
    let candidate = backup::split(engine.clone(), Cursor::new(file), &contents, partitions).await?;
    candidate.enter_epoch(contents.label.identity.epoch + 1).await?.finish().await?;
    Ok(Metadata::open(engine, partitions).await?.0)
}

#[tokio::test]
async fn repositories_stay_and_all_else_spreads_in_each_split() -> Result<()> {
    let (mut store, mut placed) = (small_store().await?, Vec::new());
    for partitions in [50, 256] {
        for number in (placed.len() as u32..).take(1000) {
            store.put(&key(&store, number), &Account).await?;
            store.put(&key(&store, number), &Repository).await?;
            placed.push(key::<Repository>(&store, number));
        }
        store = split(&store, Arc::default(), partitions).await?;
        let mut used = BTreeSet::new();
        for (number, repository) in (0..).zip(&placed) {
            assert_eq!(key(&store, number), *repository);
            let account = key::<Account>(&store, number);
            assert!(store.get(repository).await?.is_some() && store.get(&account).await?.is_some());
            used.insert(account.partition());
        }
        assert!(used.len() > usize::from(partitions) * 9 / 10);
    }
    Ok(())
}

#[tokio::test]
async fn a_record_that_breaks_its_rule_stops_a_split_before_any_write() -> Result<()> {
    let (store, engine) = (small_store().await?, Arc::<MemoryEngine>::default());
    let right = key::<Account>(&store, 0);
    store.put(&Key::new(Partition(right.partition().0 ^ 1)).with(right.suffix()), &Account).await?;
    let refusal = split(&store, engine.clone(), 256).await.unwrap_err();
    assert!(refusal.to_string().contains("account/account-0 does not belong"), "{refusal}");
    assert!(!Metadata::new(engine, 256).has_store().await?);
    Ok(())
}
