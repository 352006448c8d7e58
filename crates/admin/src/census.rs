//! Counts what is stored by reading every record.
//!
//! Nothing on the write path keeps totals: they would be the one hot key of the store, and could
//! drift. A small store is counted whenever someone asks. A large one is counted in the background,
//! for at most a twentieth of the time, and only by a node that is being asked.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use serde::{Deserialize, Serialize};
use tessera_catalog::{Authority, RepositoryRecord};
use tessera_metadata::{Key, Metadata, Partition};
use tessera_runtime::Timestamp;
use tessera_store::{Manifest, PackRecord, RepositoryId, Root};
use tokio::time::Instant;

use crate::{Admin, Result};

const SMALL_STORE_RECORDS: u64 = 1_000_000;
const PARTITIONS_AT_ONCE: usize = 8;
const SHORTEST_REST: Duration = Duration::from_secs(5);
const REST_FACTOR: u32 = 20;

/// Repositories, by who has authority over them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Repositories {
    /// The legacy hub has authority, and no worker is on them.
    pub legacy: u64,
    /// A worker is copying or switching them.
    pub converting: u64,
    /// Tessera has authority.
    pub switched: u64,
}

/// The totals of the whole store. They are not a snapshot.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Census {
    /// When the count began.
    pub counted_at: Timestamp,
    /// The distinct files of each repository, added up.
    pub files: u64,
    /// Their lengths: what a whole-file store would hold.
    pub logical_bytes: u64,
    /// What is left after deduplication, before compression. Garbage counts until it is swept.
    pub distinct_bytes: u64,
    /// The objects of all packs, and the tiny files that lie in the metadata store.
    pub stored_bytes: u64,
    /// The share of those that collection has condemned, estimated by the number of chunks.
    pub condemned_bytes: u64,
    /// How many packs there are.
    pub packs: u64,
    /// How many of them were found missing or corrupt.
    pub damaged_packs: u64,
    /// The repositories that have a record.
    pub repositories: Repositories,
}

/// One repository's share of the census.
#[derive(Clone, Debug, Serialize)]
pub(crate) struct RepositoryCensus {
    pub(crate) name: String,
    authority: &'static str,
    files: u64,
    logical_bytes: u64,
}

/// One account's share of the census.
#[derive(Clone, Debug, Default, Serialize)]
pub(crate) struct AccountCensus {
    pub(crate) name: String,
    repositories: u64,
    switched: u64,
    logical_bytes: u64,
}

/// All that a count finds. Both lists have the largest first.
#[derive(Debug, Default)]
pub(crate) struct Estate {
    pub(crate) census: Census,
    pub(crate) accounts: Vec<AccountCensus>,
    pub(crate) repositories: Vec<RepositoryCensus>,
}

#[derive(Clone)]
struct Count {
    estate: Arc<Estate>,
    began: Instant,
    next_due: Instant,
}

/// Keeps the last count, and lets one run at a time.
pub(crate) struct Taker {
    last: Mutex<Option<Count>>,
    turn: Arc<tokio::sync::Mutex<()>>,
    gauges: [Family<[(&'static str, &'static str); 1], Gauge>; 3],
}

impl Taker {
    pub(crate) fn new(registry: &mut Registry) -> Self {
        let new = Self { last: Mutex::default(), turn: Arc::default(), gauges: Default::default() };
        let [bytes, packs, repositories] = new.gauges.clone();
        let estate = registry.sub_registry_with_prefix("estate");
        estate.register("bytes", "The whole store's size, from one node only", bytes);
        estate.register("packs", "The whole store's packs, from one node only", packs);
        estate.register("repositories", "Known repositories, from one node only", repositories);
        new
    }
}

impl Admin {
    /// A count that began after this call, unless the store is large and `recount` is false.
    pub(crate) async fn estate(&self, recount: bool) -> Result<Arc<Estate>> {
        let (asked, taker) = (Instant::now(), &self.0.census);
        let is_large = |estate: &Arc<Estate>| estate.records() > SMALL_STORE_RECORDS;
        if !recount && taker.last.lock().as_ref().is_some_and(|last| is_large(&last.estate)) {
            return Ok(self.recent_estate().expect("there is a count"));
        }
        let _turn = taker.turn.lock().await;
        let last = taker.last.lock().clone();
        match last.filter(|last| last.began >= asked || !recount && is_large(&last.estate)) {
            Some(last) => Ok(last.estate),
            None => self.count().await,
        }
    }

    /// The last count, at once. Another is started if one is due.
    pub(crate) fn recent_estate(&self) -> Option<Arc<Estate>> {
        let last = self.0.census.last.lock().clone();
        if last.as_ref().is_none_or(|last| last.next_due <= Instant::now())
            && let Ok(turn) = self.0.census.turn.clone().try_lock_owned()
        {
            let admin = self.clone();
            tokio::spawn(async move {
                if let Err(error) = admin.count().await {
                    tracing::warn!(%error, "the store could not be counted");
                }
                drop(turn);
            });
        }
        last.map(|last| last.estate)
    }

    /// Every node is scraped, but one count is enough, so only the spokesman has these gauges.
    pub(crate) fn update_estate_metrics(&self) {
        let [bytes, packs, repositories] = &self.0.census.gauges;
        let Some(estate) = self.is_spokesman().then(|| self.recent_estate()).flatten() else {
            return self.0.census.gauges.iter().for_each(Family::clear);
        };
        let census = &estate.census;
        let Repositories { legacy, converting, switched } = census.repositories;
        for (family, label, value) in [
            (bytes, ("kind", "logical"), census.logical_bytes),
            (bytes, ("kind", "distinct"), census.distinct_bytes),
            (bytes, ("kind", "stored"), census.stored_bytes),
            (bytes, ("kind", "condemned"), census.condemned_bytes),
            (packs, ("state", "sound"), census.packs - census.damaged_packs),
            (packs, ("state", "damaged"), census.damaged_packs),
            (repositories, ("authority", "legacy"), legacy + converting),
            (repositories, ("authority", "tessera"), switched),
        ] {
            family.get_or_create(&[label]).set(value as i64);
        }
    }

    async fn count(&self) -> Result<Arc<Estate>> {
        let (began, metadata) = (Instant::now(), self.store.metadata());
        let estate = Mutex::new(Estate::default());
        estate.lock().census.counted_at = Timestamp::now();
        stream::iter(metadata.partitions())
            .map(Ok)
            .try_for_each_concurrent(PARTITIONS_AT_ONCE, |each| count_in(metadata, each, &estate))
            .await?;
        let estate = Arc::new(tessera_runtime::compute(|| estate.into_inner().ranked()).await);
        let next_due = began + SHORTEST_REST.max(began.elapsed() * REST_FACTOR);
        *self.0.census.last.lock() = Some(Count { estate: estate.clone(), began, next_due });
        Ok(estate)
    }
}

async fn count_in(metadata: &Metadata, partition: Partition, estate: &Mutex<Estate>) -> Result<()> {
    let mut repositories = HashMap::new();
    let mut records = metadata.scan_all(Key::<RepositoryRecord>::new(partition));
    while let Some((key, record)) = records.try_next().await? {
        let RepositoryRecord { id, authority, deleted: false, .. } = record.value else { continue };
        let name = String::from_utf8_lossy(key.suffix()).into_owned();
        let counts = &mut estate.lock().census.repositories;
        let (authority, count) = match authority {
            Authority::Legacy { .. } => ("legacy", &mut counts.legacy),
            Authority::Sealed { .. } => ("sealed", &mut counts.converting),
            Authority::Switched { .. } => ("switched", &mut counts.switched),
        };
        *count += 1;
        repositories.insert(id, RepositoryCensus { name, authority, files: 0, logical_bytes: 0 });
    }

    let mut roots = metadata.scan_all(Key::<Root>::new(partition));
    while let Some((key, root)) = roots.try_next().await? {
        // The roots of a deleted repository linger until the collector clears them.
        let owner = RepositoryId::leading(key.suffix()).and_then(|id| repositories.get_mut(&id));
        let (Some(repository), Root { size, manifest, .. }) = (owner, root.value) else { continue };
        repository.files += 1;
        repository.logical_bytes += size;
        let census = &mut estate.lock().census;
        census.files += 1;
        census.logical_bytes += size;
        if let Manifest::Embedded(_) = manifest {
            census.distinct_bytes += size;
            census.stored_bytes += size;
        }
    }
    estate.lock().repositories.extend(repositories.into_values());

    let mut packs = metadata.scan_all(Key::<PackRecord>::new(partition));
    while let Some((_, pack)) = packs.try_next().await? {
        let (pack, census) = (pack.value, &mut estate.lock().census);
        census.packs += 1;
        census.damaged_packs += u64::from(pack.damaged);
        census.distinct_bytes += pack.plain_bytes;
        census.stored_bytes += pack.object_bytes;
        census.condemned_bytes +=
            pack.object_bytes * pack.condemned.len() as u64 / pack.present.len().max(1) as u64;
    }
    Ok(())
}

impl Estate {
    fn records(&self) -> u64 {
        self.census.files + self.census.packs + self.repositories.len() as u64
    }

    fn ranked(mut self) -> Self {
        let mut accounts = BTreeMap::<&str, AccountCensus>::new();
        for repository in &self.repositories {
            let name = repository.name.split('/').nth(1).unwrap_or_default();
            let new = || AccountCensus { name: name.to_owned(), ..AccountCensus::default() };
            let account = accounts.entry(name).or_insert_with(new);
            account.repositories += 1;
            account.switched += u64::from(repository.authority == "switched");
            account.logical_bytes += repository.logical_bytes;
        }
        self.accounts = accounts.into_values().collect();
        self.accounts.sort_by_key(|account| std::cmp::Reverse(account.logical_bytes));
        self.repositories.sort_unstable_by(|left, right| {
            right.logical_bytes.cmp(&left.logical_bytes).then_with(|| left.name.cmp(&right.name))
        });
        self
    }
}
