//! The handle through which everyone reads records.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::sync::atomic::AtomicU8;

use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt, future};
use prometheus_client::registry::Registry;
use tessera_runtime::phase::{Phase, timed};

use crate::calls::Calls;
use crate::engine::Engine;
use crate::partitioning::Partitioning;
use crate::record::decode;
use crate::unmoved_names::UnmovedNames;
use crate::{
    Error, Key, Keys, MAX_OPERATIONS, MemoryEngine, Partition, Record, Result, StaleView, Versioned,
};

/// How many calls one `get_many` keeps in flight.
const READS_AT_ONCE: usize = 256;

/// How many records `scan_all` reads at a time.
pub(crate) const PAGE_RECORDS: usize = 500;

/// The metadata store. Every read is linearizable. Clones are cheap, and share one engine.
#[derive(Clone)]
pub struct Metadata {
    engine: Arc<dyn Engine>,
    glancing: Arc<dyn Engine>,
    partitioning: Partitioning,
    pub(crate) calls: Arc<Calls>,
    /// The highest format level that the engine has reported.
    pub(crate) seen_level: Arc<AtomicU8>,
}

#[tessera_runtime::boxed]
impl Metadata {
    /// Takes an engine on trust, as a simulation does. A node calls [`Self::open`] instead.
    pub fn new(engine: Arc<dyn Engine>, partitions: u16) -> Self {
        assert!(partitions > 0, "a store has at least one partition");
        Self {
            glancing: engine.glancing().unwrap_or_else(|| engine.clone()),
            engine,
            partitioning: Partitioning { count: partitions, unmoved: None },
            calls: Arc::default(),
            seen_level: Arc::default(),
        }
    }

    /// An empty store that forgets everything when dropped.
    pub fn in_memory(partitions: u16) -> Self {
        Self::new(Arc::new(MemoryEngine::default()), partitions)
    }

    /// Every partition, in order.
    pub fn partitions(&self) -> impl ExactSizeIterator<Item = Partition> + Clone + use<> {
        (0..self.partition_count()).map(Partition)
    }

    /// The partition for a name or a hash. This mapping is part of the stored format.
    pub fn partition_of(&self, bytes: &[u8]) -> Partition {
        self.partitioning.of(bytes)
    }

    /// In a store that has been [split](crate::backup::split), the partition of a `key`. It is for tables
    /// that are otherwise placed by something which their keys lack, and which a split cannot know.
    pub fn partition_after_split(&self, key: &[u8]) -> Option<Partition> {
        self.partitioning.unmoved.is_some().then(|| self.partition_of(key))
    }

    /// Whether the store has this partition. One that has gone back to before a split may find others
    /// named in the cells' logs, and in URLs that it signed. They read as empty.
    fn has(&self, partition: Partition) -> bool {
        partition.0 < self.partition_count()
    }

    /// Learns which names a split has left in their partitions.
    pub(crate) async fn with_unmoved_names(mut self) -> Result<Self> {
        self.partitioning.unmoved = UnmovedNames::read(&self).await?.map(Arc::new);
        Ok(self)
    }

    /// One record.
    pub async fn get<R: Record>(&self, key: &Key<R>) -> Result<Option<Versioned<R>>> {
        self.get_together(key).await
    }

    /// Records of different types from one partition, all as of one instant. It fails for over
    /// [`MAX_OPERATIONS`] keys, so a list of any length is for [`Self::get_each`].
    pub async fn get_together<K: Keys>(&self, keys: K) -> Result<K::Records> {
        let mut encoded = Vec::new();
        keys.encode(&mut encoded);
        let Some(&(partition, _)) = encoded.first() else { return keys.decode(&mut [].iter()) };
        if encoded.iter().any(|(other, _)| *other != partition) {
            return Err(Error::SpansPartitions);
        }
        if encoded.len() > MAX_OPERATIONS {
            return Err(Error::TooLarge { operations: encoded.len(), bytes: 0 });
        }
        if !self.has(partition) {
            return keys.decode(&mut vec![None; encoded.len()].iter());
        }
        self.calls.count("get", &encoded[0].1);
        let encoded = encoded.into_iter().map(|(_, key)| key).collect();
        let read = self.engine.get_many(partition, encoded);
        keys.decode(&mut timed(Phase::Metadata, read).await?.iter())
    }

    /// Any number of `groups` of records from one partition, in as few calls as their keys fit in. Each group is
    /// read as of one instant.
    pub async fn get_each<K: Keys + Sync>(&self, groups: &[K]) -> Result<Vec<K::Records>>
    where
        K::Records: Send,
    {
        let (mut found, mut left) = (Vec::with_capacity(groups.len()), groups);
        while !left.is_empty() {
            let mut encoded = Vec::new();
            let fits = |group: &&K| {
                group.encode(&mut encoded);
                encoded.len() <= MAX_OPERATIONS
            };
            let (some, rest) = left.split_at(left.iter().take_while(fits).count().max(1));
            found.extend(self.get_together(Vec::from_iter(some)).await?);
            left = rest;
        }
        Ok(found)
    }

    /// Any number of records from any partitions, in the order of `keys`. Up to
    /// [`MAX_OPERATIONS`] in one partition are read as of one instant.
    pub async fn get_many<R: Record>(&self, keys: &[Key<R>]) -> Result<Vec<Option<Versioned<R>>>> {
        let mut places_by_partition = BTreeMap::<_, Vec<_>>::new();
        for (place, key) in keys.iter().enumerate().filter(|(_, key)| self.has(key.partition())) {
            places_by_partition.entry(key.partition()).or_default().push(place);
        }
        let mut calls = Vec::new();
        for (&partition, places) in &places_by_partition {
            for places in places.chunks(MAX_OPERATIONS) {
                let encoded = places.iter().map(|&place| keys[place].to_bytes()).collect();
                self.calls.count("get", keys[places[0]].as_bytes());
                calls.push(self.engine.get_many(partition, encoded));
            }
        }
        let mut found = Vec::with_capacity(keys.len());
        for calls in calls.chunks_mut(READS_AT_ONCE) {
            found.extend(
                timed(Phase::Metadata, future::try_join_all(calls)).await?.into_iter().flatten(),
            );
        }
        let mut records: Vec<_> = keys.iter().map(|_| None).collect();
        for (&place, entry) in places_by_partition.values().flatten().zip(found) {
            records[place] = entry.map(|entry| decode(&keys[place], &entry)).transpose()?;
        }
        Ok(records)
    }

    /// The first `limit` records whose keys start with `prefix` and sort after `after`, all as of
    /// one instant. On etcd this costs the whole range whatever the limit, so keep ranges to
    /// thousands of keys.
    pub async fn scan<R: Record>(
        &self,
        prefix: &Key<R>,
        after: Option<&Key<R>>,
        limit: usize,
    ) -> Result<Vec<(Key<R>, Versioned<R>)>> {
        let (partition, range) = (prefix.partition(), prefix.range(after));
        if limit == 0 || range.is_empty() || !self.has(partition) {
            return Ok(Vec::new());
        }
        self.calls.count("scan", prefix.as_bytes());
        let entries =
            timed(Phase::Metadata, self.engine.scan(partition, range, limit)).await?.into_iter();
        entries
            .map(|(key, entry)| {
                let key = Key::from_bytes(partition, key.to_vec());
                decode(&key, &entry).map(|record| (key, record))
            })
            .collect()
    }

    /// Every record under `prefix`, in order, a page at a time. It is no snapshot, but it never
    /// misses a record that stands from its first poll to its last.
    pub fn scan_all<R: Record + Send + 'static>(
        &self,
        prefix: Key<R>,
    ) -> BoxStream<'static, Result<(Key<R>, Versioned<R>)>> {
        self.scan_all_after(prefix, None)
    }

    /// The same, but only the records whose keys sort after `after`.
    pub fn scan_all_after<R: Record + Send + 'static>(
        &self,
        prefix: Key<R>,
        after: Option<Key<R>>,
    ) -> BoxStream<'static, Result<(Key<R>, Versioned<R>)>> {
        let pages = stream::try_unfold(Some((self.clone(), prefix, after)), |cursor| async move {
            let Some((metadata, prefix, after)) = cursor else { return Result::Ok(None) };
            let page = metadata.scan(&prefix, after.as_ref(), PAGE_RECORDS).await?;
            let last = page.get(PAGE_RECORDS - 1).map(|(key, _)| key.clone());
            let cursor = last.map(|last| (metadata, prefix, Some(last)));
            Ok(Some((stream::iter(page).map(Ok), cursor)))
        });
        pages.try_flatten().boxed()
    }

    /// The keys under `prefix`, in order and a page at a time. All are as of one instant, which lies
    /// between the stream's first poll and its first page. That page may be empty.
    pub fn keys_at_one_instant<R: Record + Send + 'static>(
        &self,
        prefix: &Key<R>,
    ) -> BoxStream<'_, Result<Vec<Key<R>>>> {
        let partition = prefix.partition();
        if !self.has(partition) {
            return stream::empty().boxed();
        }
        self.calls.count("scan", prefix.as_bytes());
        let pages = self.engine.scan_pages(partition, prefix.range(None)).map_ok(move |page| {
            page.iter().map(|(key, _)| Key::from_bytes(partition, key.to_vec())).collect()
        });
        pages.boxed()
    }

    /// The same with their records.
    pub fn records_at_one_instant<R: Record + Send + 'static>(
        &self,
        prefix: &Key<R>,
    ) -> BoxStream<'_, Result<(Key<R>, Versioned<R>)>> {
        let partition = prefix.partition();
        if !self.has(partition) {
            return stream::empty().boxed();
        }
        self.calls.count("scan", prefix.as_bytes());
        let pages = self.engine.scan_pages(partition, prefix.range(None)).map_ok(move |page| {
            stream::iter(page).map(move |(key, entry)| {
                let key = Key::from_bytes(partition, key.to_vec());
                decode(&key, &entry).map(|record| (key, record))
            })
        });
        pages.try_flatten().boxed()
    }

    /// Cheaper reads, which are not linearizable.
    pub fn glance(&self) -> StaleView {
        StaleView {
            quick: Self { engine: self.glancing.clone(), ..self.clone() },
            sure: self.clone(),
        }
    }

    /// The engine beneath, with all that it has learned of the store's progress.
    pub fn into_engine(self) -> Arc<dyn Engine> {
        self.engine
    }

    /// Adds the calls by table, and whatever the engine counts, under `metadata_`.
    pub fn register_metrics(&self, registry: &mut Registry) {
        let registry = registry.sub_registry_with_prefix("metadata");
        self.calls.register(registry);
        self.engine.register_metrics(registry);
    }

    pub(crate) fn engine(&self) -> &dyn Engine {
        &*self.engine
    }

    pub(crate) fn partition_count(&self) -> u16 {
        self.partitioning.count
    }

    pub(crate) fn checked(&self, partition: Partition) -> Partition {
        assert!(self.has(partition), "{partition:?} is outside the store");
        partition
    }
}

impl fmt::Debug for Metadata {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Metadata({} partitions)", self.partition_count())
    }
}
