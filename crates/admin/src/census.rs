//! Counts what is stored by reading every record.
//!
//! Nothing on the write path keeps totals: they would be the one hot key of the store, and could
//! drift. A small store is counted whenever someone asks. A large one is counted in the background,
//! for at most a twentieth of the time, and only by a node that is being asked. That count is
//! saved, so a node that has just started need not wait for its own.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use futures::{FutureExt, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tessera_catalog::{Authority, RepositoryRecord};
use tessera_metadata::{Key, Metadata, Partition, Record, Records};
use tessera_objects::Layout;
use tessera_runtime::Timestamp;
use tessera_store::{Manifest, PackRecord, RepositoryId, Root, StoredLayout, Wanted};
use tokio::time::Instant;

use crate::Result;

const SMALL_STORE_RECORDS: u64 = 1_000_000;
const SMALL_STORE_PACKS: u64 = 250_000;
/// An estimate from so many has a standard error of about 3%.
const SAMPLED_PACKS: usize = 1000;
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
    /// Whether the figures that come from packs were scaled up from a sample, because no node has
    /// finished counting this large store yet.
    #[serde(default)]
    pub estimated: bool,
    /// The distinct files of each repository, added up.
    pub files: u64,
    /// Their lengths: what a whole-file store would hold.
    pub logical_bytes: u64,
    /// What is left after deduplication, before compression. Garbage counts until it is swept.
    pub distinct_bytes: u64,
    /// Every copy of all packs, and the tiny files that lie in the metadata store.
    pub stored_bytes: u64,
    /// The share of those that collection has condemned, estimated by the number of chunks.
    pub condemned_bytes: u64,
    /// With two copies, the packs that have only one outside lost cells, or none, or a copy that has failed.
    #[serde(default)]
    pub one_copy_bytes: u64,
    /// The objects that records name in each cell, by its number.
    #[serde(default)]
    pub cell_bytes: Vec<u64>,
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
    pub(crate) logical_bytes: u64,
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

/// The last count of a large store, for nodes that have made none yet. It is JSON, so that a
/// release can add a total without hiding the record from others.
#[derive(Serialize, Deserialize)]
struct SavedCensus(String);

impl Record for SavedCensus {
    const TABLE: &'static str = tessera_metadata::table!("census", First);
    const REPEATABLE: bool = true;
}

/// Keeps a node's last count, and lets one run at a time.
pub struct CensusTaker {
    metadata: Metadata,
    last: Mutex<Option<Count>>,
    turn: Arc<tokio::sync::Mutex<()>>,
}

#[tessera_runtime::boxed]
impl CensusTaker {
    /// One that has counted nothing yet.
    pub fn new(metadata: Metadata) -> Arc<Self> {
        Arc::new(Self { metadata, last: Mutex::default(), turn: Arc::default() })
    }

    /// A count that began after this call, unless the store is large and `recount` is false.
    pub async fn census(self: &Arc<Self>, recount: bool) -> Result<Census> {
        let asked = Instant::now();
        if !recount && let Some(census) = self.census_if_large().await? {
            self.count_if_due();
            return Ok(census);
        }
        let _turn = self.turn.lock().await;
        let last = self.last.lock().clone();
        match last.filter(|last| last.began >= asked || !recount && last.estate.census.is_large()) {
            Some(last) => Ok(last.estate.census.clone()),
            None => self.count().await,
        }
    }

    /// All of what [`Self::census`] finds. Other nodes save only totals, so this may wait for a first count.
    pub(crate) async fn estate(self: &Arc<Self>) -> Result<Arc<Estate>> {
        let has_counted = self.last.lock().is_some();
        self.census(!has_counted).await?;
        Ok(self.last.lock().as_ref().expect("it has counted by now").estate.clone())
    }

    /// The last count, at once. Another is started if one is due.
    pub(crate) fn recent_estate(self: &Arc<Self>) -> Option<Arc<Estate>> {
        self.count_if_due();
        self.last.lock().as_ref().map(|last| last.estate.clone())
    }

    /// This node's last count, or else any node's, or else an estimate. `None` for a small store.
    async fn census_if_large(&self) -> Result<Option<Census>> {
        if let Some(last) = &*self.last.lock() {
            return Ok(Some(last.estate.census.clone()).filter(Census::is_large));
        }
        let saved = self.metadata.get(&Key::<SavedCensus>::new(Partition(0))).await?;
        if let Some(census) = saved.and_then(|saved| serde_json::from_str(&saved.value.0).ok()) {
            return Ok(Some(census));
        }
        let packs = self.estimate_packs().await?;
        if !packs.is_large() {
            return Ok(None);
        }
        let estate = Mutex::new(Estate { census: packs, ..Estate::default() });
        self.count_all_files(&estate).await?;
        Ok(Some(estate.into_inner().census))
    }

    /// Packs are spread by hash and sorted by it, so the first of one partition are a fair sample,
    /// and the hash of the last one says what share of the partition they are.
    async fn estimate_packs(&self) -> Result<Census> {
        let first_partition = Key::<PackRecord>::new(Partition(0));
        let sample = self.metadata.scan(&first_partition, None, SAMPLED_PACKS).await?;
        let last = sample.get(SAMPLED_PACKS - 1).and_then(|(key, _)| key.suffix().first_chunk());
        let reached = last.map_or(u32::MAX, |hash| u32::from_be_bytes(*hash).max(1));
        let weight = self.metadata.partitions().len() as f64 * f64::from(u32::MAX);
        let scaled = |total: u64| (total as f64 * weight / f64::from(reached)) as u64;

        let (mut totals, (layout, _)) =
            (Census::default(), StoredLayout::read(&self.metadata).await?);
        sample.iter().for_each(|(_, pack)| totals.add_pack(&pack.value, &layout, false));
        Ok(Census {
            counted_at: Timestamp::now(),
            estimated: true,
            distinct_bytes: scaled(totals.distinct_bytes),
            stored_bytes: scaled(totals.stored_bytes),
            condemned_bytes: scaled(totals.condemned_bytes),
            one_copy_bytes: scaled(totals.one_copy_bytes),
            cell_bytes: totals.cell_bytes.into_iter().map(scaled).collect(),
            packs: scaled(totals.packs),
            damaged_packs: scaled(totals.damaged_packs),
            ..Census::default()
        })
    }

    fn count_if_due(self: &Arc<Self>) {
        let is_due = self.last.lock().as_ref().is_none_or(|last| last.next_due <= Instant::now());
        if is_due && let Ok(turn) = self.turn.clone().try_lock_owned() {
            let taker = self.clone();
            tokio::spawn(async move {
                if let Err(error) = taker.count().await {
                    tracing::warn!(%error, "the store could not be counted");
                }
                drop(turn);
            });
        }
    }

    async fn count(&self) -> Result<Census> {
        let (began, estate) = (Instant::now(), Mutex::new(Estate::default()));
        estate.lock().census.counted_at = Timestamp::now();
        let (layout, _) = StoredLayout::read(&self.metadata).await?;
        let suspects = self.suspects(&layout).await?;
        let packs = self.metadata.scan_partitions([]).err_into();
        let packs = packs.try_for_each_concurrent(PARTITIONS_AT_ONCE, |it| {
            count_packs(it, &layout, &suspects, &estate)
        });
        tokio::try_join!(self.count_all_files(&estate), packs.boxed())?;
        let estate = Arc::new(tessera_runtime::compute(|| estate.into_inner().ranked()).await);
        let next_due = began + SHORTEST_REST.max(began.elapsed() * REST_FACTOR);
        let census = estate.census.clone();
        *self.last.lock() = Some(Count { estate, began, next_due });
        if let Err(error) = self.save(&census).await {
            tracing::warn!(%error, "the count was not saved for other nodes");
        }
        Ok(census)
    }

    /// The packs with a copy that has failed. It stays on their records until its replacement is stored.
    async fn suspects(&self, layout: &Layout) -> Result<HashSet<Vec<u8>>> {
        let mut suspects = HashSet::new();
        if layout.copies > 1 {
            let mut all = self.metadata.scan_table::<Wanted>();
            while let Some((key, wanted)) = all.try_next().await? {
                suspects.extend(wanted.value.is_suspect.then(|| key.suffix().to_vec()));
            }
        }
        Ok(suspects)
    }

    async fn save(&self, census: &Census) -> Result<()> {
        let key = Key::<SavedCensus>::new(Partition(0));
        if census.is_large() {
            let json = serde_json::to_string(census).expect("a census can be serialised");
            self.metadata.put(&key, &SavedCensus(json)).await?;
        } else if self.metadata.get(&key).await?.is_some() {
            self.metadata.delete(&key).await?;
        }
        Ok(())
    }

    async fn count_all_files(&self, estate: &Mutex<Estate>) -> Result<()> {
        let partitions = self.metadata.scan_partitions([]).zip(self.metadata.scan_partitions([]));
        let counts = partitions.map(|(records, roots)| Ok((records?, roots?)));
        let count = |(records, roots)| count_files(records, roots, estate);
        counts.try_for_each_concurrent(PARTITIONS_AT_ONCE, count).boxed().await
    }
}

/// Counts the repositories of one partition, and their roots.
async fn count_files(
    mut records: Records<RepositoryRecord>,
    mut roots: Records<Root>,
    estate: &Mutex<Estate>,
) -> Result<()> {
    let mut repositories = HashMap::new();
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
    Ok(())
}

async fn count_packs(
    mut packs: Records<PackRecord>,
    layout: &Layout,
    suspects: &HashSet<Vec<u8>>,
    estate: &Mutex<Estate>,
) -> Result<()> {
    while let Some((key, pack)) = packs.try_next().await? {
        estate.lock().census.add_pack(&pack.value, layout, suspects.contains(key.suffix()));
    }
    Ok(())
}

impl Census {
    fn add_pack(&mut self, pack: &PackRecord, layout: &Layout, is_suspect: bool) {
        self.packs += 1;
        self.damaged_packs += u64::from(pack.damaged);
        self.distinct_bytes += pack.plain_bytes;
        self.one_copy_bytes += pack.object_bytes
            * u64::from(layout.copies > 1 && (is_suspect || pack.lacks_a_copy(layout)));
        for cell in pack.copies().map(|copy| usize::from(copy.cell.0)) {
            self.cell_bytes.resize(self.cell_bytes.len().max(cell + 1), 0);
            self.cell_bytes[cell] += pack.object_bytes;
            self.stored_bytes += pack.object_bytes;
            self.condemned_bytes +=
                pack.object_bytes * pack.condemned.len() as u64 / pack.present.len().max(1) as u64;
        }
    }

    fn is_large(&self) -> bool {
        let Repositories { legacy, converting, switched } = self.repositories;
        let records = self.files + self.packs + legacy + converting + switched;
        self.packs > SMALL_STORE_PACKS || records > SMALL_STORE_RECORDS
    }
}

impl Estate {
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
