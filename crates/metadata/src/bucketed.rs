//! Stores neighbouring records under one key, for tables too large for an engine that pays by the
//! key. `journal/metadata-size.md` has the measurements.
//!
//! The keys of a bucketed table start with a hash, and those whose hashes share their first eleven
//! bits share a bucket. So buckets sort as their records do, and a scan is still one range.
//!
//! Invariant (fresh): each record keeps a version of its own, and `Conflict` is reported only on
//! seeing one of the caller's own conditions fail. A race between neighbours is retried here.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{StreamExt, future};
use prometheus_client::registry::Registry;

use crate::engine::{Change, Engine, Entry, Page, Verdict};
use crate::{
    Error, EtcdEngine, FormatLevel, MAX_OPERATIONS, Partition, Position, ProgressWitness, Result,
    Version, record,
};

/// Of a hash's second byte. With 4,096 partitions, 100 million records then lie twelve to a bucket.
const SECOND_BYTE_MASK: u8 = 0b1110_0000;

/// A scan first guesses that buckets hold this many records.
const USUAL_RECORDS_PER_BUCKET: usize = 8;

/// Each attempt that fails was beaten by a neighbour's that succeeded.
const MAX_ATTEMPTS: usize = 32;

/// The records under one stored key: a bucket's, or the one record of any other key.
type Records = BTreeMap<Bytes, Entry>;

/// An [`Engine`] over another. A commit to a bucketed table costs one more read, and each bucket
/// that it writes counts as a condition.
pub struct BucketedEngine {
    inner: Arc<dyn Engine>,
    prefixes: Vec<String>,
}

impl BucketedEngine {
    /// The list of `tables` is part of the stored format: it must be the same every time.
    pub fn new(inner: Arc<dyn Engine>, tables: &[impl AsRef<str>]) -> Self {
        Self {
            inner,
            prefixes: tables.iter().map(|table| format!("{}/", table.as_ref())).collect(),
        }
    }

    /// Where the key's hash starts, if its table is bucketed.
    fn hash_offset(&self, key: &[u8]) -> Option<usize> {
        self.prefixes.iter().find(|prefix| key.starts_with(prefix.as_bytes())).map(String::len)
    }

    fn stored_key(&self, key: &Bytes) -> Bytes {
        match self.hash_offset(key).and_then(|offset| key.get(..offset + 2)) {
            Some([front @ .., second]) => [front, &[second & SECOND_BYTE_MASK]].concat().into(),
            _ => key.clone(),
        }
    }

    fn open(&self, stored_key: Bytes, stored: Option<Entry>) -> Result<Records> {
        match stored {
            Some(bucket) if self.hash_offset(&stored_key).is_some() => decode(&bucket.value),
            stored => Ok(stored.map(|entry| (stored_key, entry)).into_iter().collect()),
        }
    }

    /// What is stored for `keys`, as of one instant, by stored key.
    async fn read(
        &self,
        partition: Partition,
        keys: impl Iterator<Item = &Bytes>,
    ) -> Result<BTreeMap<Bytes, (Option<Version>, Records)>> {
        let mut stored_keys: Vec<_> = keys.map(|key| self.stored_key(key)).collect();
        stored_keys.sort();
        stored_keys.dedup();
        if stored_keys.len() > MAX_OPERATIONS {
            return Err(Error::TooLarge { operations: stored_keys.len(), bytes: 0 });
        }
        let entries = self.inner.get_many(partition, stored_keys.clone()).await?;
        let open = |(key, entry): (Bytes, Option<Entry>)| {
            Ok((key.clone(), (entry.as_ref().map(|entry| entry.version), self.open(key, entry)?)))
        };
        stored_keys.into_iter().zip(entries).map(open).collect()
    }

    /// The same change in terms of stored keys, or `None` if one of its conditions fails.
    async fn translate(&self, partition: Partition, change: &Change) -> Result<Option<Change>> {
        let (bucketed, mut writes): (Vec<_>, Vec<_>) =
            change.writes.iter().cloned().partition(|(key, _)| self.hash_offset(key).is_some());
        let keys =
            change.conditions.iter().map(|(key, _)| key).chain(bucketed.iter().map(|(key, _)| key));
        let stored = self.read(partition, keys).await?;
        for (key, required) in &change.conditions {
            if stored[&self.stored_key(key)].1.get(key).map(|entry| entry.version) != *required {
                return Ok(None);
            }
        }

        let (version, mut changed) = (change.version, BTreeMap::new());
        for (key, value) in bucketed {
            let records = changed
                .entry(self.stored_key(&key))
                .or_insert_with_key(|bucket| stored[bucket].1.clone());
            match value {
                Some(value) => records.insert(key, Entry { version, value }),
                None => records.remove(&key),
            };
        }
        writes.extend(changed.into_iter().map(|(bucket, records)| (bucket, encode(records))));
        let conditions = stored.into_iter().map(|(key, (version, _))| (key, version)).collect();
        Ok(Some(Change { version, conditions, writes }))
    }
}

#[tessera_runtime::boxed]
impl Engine for BucketedEngine {
    async fn get_many(&self, partition: Partition, keys: Vec<Bytes>) -> Result<Vec<Option<Entry>>> {
        if keys.iter().all(|key| self.hash_offset(key).is_none()) {
            return self.inner.get_many(partition, keys).await;
        }
        let stored = self.read(partition, keys.iter()).await?;
        Ok(keys.iter().map(|key| stored[&self.stored_key(key)].1.get(key).cloned()).collect())
    }

    async fn scan(
        &self,
        partition: Partition,
        range: Range<Bytes>,
        limit: usize,
    ) -> Result<Vec<(Bytes, Entry)>> {
        // No bucket is empty, and only the first can lie wholly before the range.
        let enough = limit.saturating_add(1);
        let guess = (limit / USUAL_RECORDS_PER_BUCKET + 2).min(enough);
        let mut wanted = if self.hash_offset(&range.start).is_some() { guess } else { enough };
        loop {
            let stored = self
                .inner
                .scan(partition, self.stored_key(&range.start)..range.end.clone(), wanted)
                .await?;
            let (is_all, mut found) = (stored.len() < wanted || wanted == enough, Vec::new());
            for (key, entry) in stored {
                found.extend(
                    self.open(key, Some(entry))?.into_iter().filter(|(key, _)| range.contains(key)),
                );
            }
            if is_all || found.len() >= limit {
                found.truncate(limit);
                return Ok(found);
            }
            wanted = enough;
        }
    }

    fn scan_pages(&self, partition: Partition, range: Range<Bytes>) -> BoxStream<'_, Result<Page>> {
        let stored =
            self.inner.scan_pages(partition, self.stored_key(&range.start)..range.end.clone());
        let open = move |stored: Result<Page>| {
            let mut page = Vec::new();
            for (key, entry) in stored? {
                page.extend(
                    self.open(key, Some(entry))?.into_iter().filter(|(key, _)| range.contains(key)),
                );
            }
            Ok(page)
        };
        stored.map(open).boxed()
    }

    async fn scan_each(
        &self,
        partitions: &[Partition],
        range: Range<Bytes>,
        limit: usize,
    ) -> Result<Vec<Page>> {
        let overlaps = |prefix: &String| {
            range.start.starts_with(prefix.as_bytes())
                || range.contains(&Bytes::from(prefix.clone()))
        };
        if !self.prefixes.iter().any(overlaps) {
            return self.inner.scan_each(partitions, range, limit).await;
        }
        // Most partitions of a small store are empty, and one call shows which.
        let stored = self.stored_key(&range.start)..range.end.clone();
        let firsts = self.inner.scan_each(partitions, stored, 1).await?;
        let scan = async |(partition, first): (&Partition, Page)| match first.is_empty() {
            true => Ok(first),
            false => self.scan(*partition, range.clone(), limit).await,
        };
        future::try_join_all(partitions.iter().zip(firsts).map(scan)).await
    }

    fn group_silences(&self) -> Vec<Duration> {
        self.inner.group_silences()
    }

    fn group_of(&self, partition: Partition) -> usize {
        self.inner.group_of(partition)
    }

    fn as_etcd(&self) -> Option<&EtcdEngine> {
        self.inner.as_etcd()
    }

    async fn commit(&self, partition: Partition, change: Change) -> Result<Verdict> {
        let mut keys = change
            .conditions
            .iter()
            .map(|(key, _)| key)
            .chain(change.writes.iter().map(|(key, _)| key));
        if keys.all(|key| self.hash_offset(key).is_none()) {
            return self.inner.commit(partition, change).await;
        }
        for _ in 0..MAX_ATTEMPTS {
            let Some(translated) = self.translate(partition, &change).await? else {
                return Ok(Verdict::Conflict);
            };
            match self.inner.commit(partition, translated).await? {
                Verdict::Conflict => {}
                verdict => return Ok(verdict),
            }
        }
        Err(Error::Overloaded)
    }

    fn glancing(&self) -> Option<Arc<dyn Engine>> {
        Some(Arc::new(Self { inner: self.inner.glancing()?, prefixes: self.prefixes.clone() }))
    }

    async fn format_level(&self) -> Result<FormatLevel> {
        self.inner.format_level().await
    }

    async fn raise_format_level(&self) -> Result<()> {
        self.inner.raise_format_level().await
    }

    async fn use_witness(&self, witness: Arc<dyn ProgressWitness>) -> Result<()> {
        self.inner.use_witness(witness).await
    }

    async fn confirm_current(&self) -> Result<()> {
        self.inner.confirm_current().await
    }

    fn position(&self, partition: Partition) -> Option<Position> {
        self.inner.position(partition)
    }

    async fn has_reached(&self, position: Position) -> Result<bool> {
        self.inner.has_reached(position).await
    }

    async fn exclude_clones(&self) -> Result<()> {
        self.inner.exclude_clones().await
    }

    async fn check_replicas(&self) -> Result<()> {
        self.inner.check_replicas().await
    }

    async fn check_structure(&self) -> Result<()> {
        self.inner.check_structure().await
    }

    async fn problems(&self) -> Vec<String> {
        self.inner.problems().await
    }

    fn register_metrics(&self, registry: &mut Registry) {
        self.inner.register_metrics(registry);
    }
}

/// Whether `value` is a bucket whose records are sound, and belong under this stored key.
pub(crate) fn is_sound(partition: Partition, stored_key: &[u8], value: &[u8]) -> bool {
    let Some((last, front)) = stored_key.split_last() else { return false };
    let belongs = |key: &[u8]| {
        let second = key.strip_prefix(front).and_then(<[u8]>::first);
        key == stored_key || second.is_some_and(|second| second & SECOND_BYTE_MASK == *last)
    };
    decode(value).is_ok_and(|records| {
        let mut records = records.iter();
        records.all(|(key, it)| belongs(key) && record::verified(partition, key, &it.value).is_ok())
    })
}

/// `None` deletes a bucket that has become empty.
fn encode(records: Records) -> Option<Bytes> {
    let records: Vec<_> =
        records.into_iter().map(|(key, entry)| (key, entry.version, entry.value)).collect();
    let mut bytes = postcard::to_stdvec(&records).expect("buckets serialize");
    bytes.extend(crc32c::crc32c(&bytes).to_le_bytes());
    (!records.is_empty()).then(|| bytes.into())
}

fn decode(bytes: &[u8]) -> Result<Records> {
    let body = bytes
        .split_last_chunk()
        .filter(|(body, checksum)| crc32c::crc32c(body).to_le_bytes() == **checksum);
    let records: Vec<(Bytes, Version, Bytes)> =
        body.and_then(|(body, _)| postcard::from_bytes(body).ok()).ok_or_else(|| {
            Error::DamagedStore { cause: "a bucket of records fails its checksum".into() }
        })?;
    Ok(records.into_iter().map(|(key, version, value)| (key, Entry { version, value })).collect())
}
