//! The metadata store and the object store, as a node sees them through its [`Link`].
//!
//! A write that is damaged on its way needs no fault of its own here. An S3 bucket refuses it for its
//! checksum, below the interface that is simulated, so a node sees it as a refused call.

use std::ops::Range;

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryFutureExt, TryStreamExt};
use tessera_metadata::engine::{Change, Engine, Entry, Verdict};
use tessera_metadata::{self as metadata, Partition};
use tessera_objects::{self as objects, Bucket};

use crate::dice::{below, chance};
use crate::link::{Failure, Kind, Link};
use crate::wrong_answers::Falsehood;

#[tessera_runtime::boxed]
impl Engine for Link {
    async fn get_many(
        &self,
        partition: Partition,
        keys: Vec<Bytes>,
    ) -> metadata::Result<Vec<Option<Entry>>> {
        let (engine, asked) = (self.site.engine.clone(), keys.clone());
        let describe = || format!("get {}", show_all(keys.iter().map(|key| show(key))));
        let effect = async move { engine.get_many(partition, asked).await };
        let kind = Kind::Read("get", keys.first().map_or(&[], |key| table(key)));
        let is_damaged = self.falsehood(kind, Falsehood::OF_METADATA).is_some();
        let mut entries = self.call(kind, describe, effect).await.map_err(no_metadata)??;
        if is_damaged {
            damage_one_of(entries.iter_mut().flatten().collect());
        }
        Ok(entries)
    }

    async fn scan(
        &self,
        partition: Partition,
        range: Range<Bytes>,
        limit: usize,
    ) -> metadata::Result<Vec<(Bytes, Entry)>> {
        let (engine, start) = (self.site.engine.clone(), range.start.clone());
        let describe = || format!("scan {} in {}", show(&start), partition.0);
        let effect = async move { engine.scan(partition, range, limit).await };
        let kind = Kind::Read("scan", table(&start));
        let is_damaged = self.falsehood(kind, Falsehood::OF_METADATA).is_some();
        let mut entries = self.call(kind, describe, effect).await.map_err(no_metadata)??;
        if is_damaged {
            damage_one_of(entries.iter_mut().map(|(_, entry)| entry).collect());
        }
        Ok(entries)
    }

    async fn commit(&self, partition: Partition, change: Change) -> metadata::Result<Verdict> {
        let (engine, writes) = (self.site.engine.clone(), change.writes.clone());
        let describe = || {
            let sign = |value: &Option<Bytes>| if value.is_some() { '+' } else { '-' };
            let writes = writes.iter().map(|(key, value)| format!("{}{}", sign(value), show(key)));
            format!("commit {}", show_all(writes))
        };
        let effect = async move { engine.commit(partition, change).await };
        let kind = Kind::Write("commit", writes.last().map_or(&[], |(key, _)| table(key)));
        match self.call(kind, describe, effect).await {
            Ok(verdict) => {
                if let (Ok(Verdict::Conflict), Some(log)) = (&verdict, &self.world.call_log) {
                    log.note_conflict(describe());
                }
                verdict
            }
            Err(Failure::Unknown) => Ok(Verdict::Unknown),
            Err(refused) => Err(no_metadata(refused)),
        }
    }
}

#[tessera_runtime::boxed]
impl Bucket for Link {
    async fn put(&self, name: &str, payload: objects::Payload) -> objects::Result<()> {
        let (bucket, owned) = (self.site.bucket.clone(), name.to_owned());
        let effect = async move { bucket.put(&owned, payload).await };
        self.call(Kind::Write("put", b""), || format!("PUT {name}"), effect)
            .await
            .map_err(no_objects)?
    }

    async fn get(&self, name: &str, range: Range<u64>) -> objects::Result<Bytes> {
        let (bucket, owned) = (self.site.bucket.clone(), name.to_owned());
        let (kind, asked) = (Kind::Read("get", b""), range.clone());
        let falsehood = self.falsehood(kind, Falsehood::OF_BUCKETS);
        let effect = async move { bucket.get(&owned, asked).await };
        let answer = self.call(kind, || format!("GET {name} {range:?}"), effect).await;
        let bytes = answer.map_err(no_objects)??;
        match falsehood {
            Some(Falsehood::ObjectAbsent) => Err(objects::Error::NotFound { name: name.into() }),
            Some(Falsehood::ObjectShort) => Ok(bytes.slice(..shorter_than(bytes.len()))),
            Some(Falsehood::ObjectDamaged) => Ok(with_a_flipped_bit(&bytes)),
            _ => Ok(bytes),
        }
    }

    async fn stamp(&self, name: &str) -> objects::Result<String> {
        let (bucket, owned) = (self.site.bucket.clone(), name.to_owned());
        let effect = async move { bucket.stamp(&owned).await };
        let answer = self.call(Kind::Read("get", b""), || format!("STAMP {name}"), effect).await;
        answer.map_err(no_objects)?
    }

    async fn delete(&self, name: &str) -> objects::Result<()> {
        let (bucket, owned) = (self.site.bucket.clone(), name.to_owned());
        let effect = async move { bucket.delete(&owned).await };
        self.call(Kind::Write("delete", b""), || format!("DELETE {name}"), effect)
            .await
            .map_err(no_objects)?
    }

    fn list(&self, prefix: &str) -> BoxStream<'static, objects::Result<(String, u64)>> {
        let (link, prefix) = (self.clone(), prefix.to_owned());
        let listing = async move {
            let (bucket, asked) = (link.site.bucket.clone(), prefix.clone());
            let effect = async move { bucket.list(&asked).try_collect::<Vec<_>>().await };
            let kind = Kind::Read("list", prefix.get(..1).unwrap_or("").as_bytes());
            let falsehood =
                link.falsehood(kind, &[Falsehood::ObjectAbsent, Falsehood::ObjectShort]);
            let listed = link.call(kind, || format!("LIST {prefix}"), effect).await;
            let mut listed = listed.map_err(no_objects)??;
            match falsehood {
                Some(Falsehood::ObjectAbsent) => listed.clear(),
                Some(_) => listed.truncate(shorter_than(listed.len())),
                None => {}
            }
            Ok(stream::iter(listed).map(Ok))
        };
        listing.try_flatten_stream().boxed()
    }
}

fn shorter_than(length: usize) -> usize {
    if chance(0.3) { 0 } else { below(length.max(1)) }
}

fn damage_one_of(mut entries: Vec<&mut Entry>) {
    let chosen = below(entries.len().max(1));
    if let Some(entry) = entries.get_mut(chosen) {
        entry.value = with_a_flipped_bit(&entry.value);
    }
}

fn with_a_flipped_bit(bytes: &[u8]) -> Bytes {
    let mut damaged = bytes.to_vec();
    if let Some(byte) = damaged.get_mut(below(bytes.len().max(1))) {
        *byte ^= 1 << below(8);
    }
    damaged.into()
}

fn no_metadata(failure: Failure) -> metadata::Error {
    metadata::Error::Unavailable { cause: format!("{failure:?}") }
}

fn no_objects(failure: Failure) -> objects::Error {
    objects::Error::Unavailable { cause: format!("{failure:?}") }
}

fn table(key: &[u8]) -> &[u8] {
    key.split_inclusive(|&byte| byte == b'/').next().unwrap_or_default()
}

/// A key's table, and enough of its end to tell it from the others.
fn show(key: &[u8]) -> String {
    let (table, parts) = key.split_at(table(key).len());
    format!("{}{}", table.escape_ascii(), hex::encode(&parts[parts.len().saturating_sub(3)..]))
}

fn show_all(keys: impl Iterator<Item = String>) -> String {
    keys.collect::<Vec<_>>().join(" ")
}
