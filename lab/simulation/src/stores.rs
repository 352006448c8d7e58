//! The metadata store and the object store, as a node sees them through its [`Link`].

use std::ops::Range;

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryFutureExt, TryStreamExt};
use tessera_metadata::engine::{Change, Engine, Entry, Verdict};
use tessera_metadata::{self as metadata, Partition};
use tessera_objects::{self as objects, Bucket};

use crate::link::{Failure, Kind, Link};

#[async_trait]
impl Engine for Link {
    async fn get_many(
        &self,
        partition: Partition,
        keys: Vec<Bytes>,
    ) -> metadata::Result<Vec<Option<Entry>>> {
        let (engine, asked) = (self.world.engine.clone(), keys.clone());
        let describe = || format!("get {}", show_all(keys.iter().map(|key| show(key))));
        let effect = async move { engine.get_many(partition, asked).await };
        let kind = Kind::Read("get", keys.first().map_or(&[], |key| table(key)));
        self.call(kind, describe, effect).await.map_err(no_metadata)?
    }

    async fn scan(
        &self,
        partition: Partition,
        range: Range<Bytes>,
        limit: usize,
    ) -> metadata::Result<Vec<(Bytes, Entry)>> {
        let (engine, start) = (self.world.engine.clone(), range.start.clone());
        let describe = || format!("scan {} in {}", show(&start), partition.0);
        let effect = async move { engine.scan(partition, range, limit).await };
        self.call(Kind::Read("scan", table(&start)), describe, effect).await.map_err(no_metadata)?
    }

    async fn commit(&self, partition: Partition, change: Change) -> metadata::Result<Verdict> {
        let (engine, writes) = (self.world.engine.clone(), change.writes.clone());
        let describe = || {
            let sign = |value: &Option<Bytes>| if value.is_some() { '+' } else { '-' };
            let writes = writes.iter().map(|(key, value)| format!("{}{}", sign(value), show(key)));
            format!("commit {}", show_all(writes))
        };
        let effect = async move { engine.commit(partition, change).await };
        let kind = Kind::Write("commit", writes.last().map_or(&[], |(key, _)| table(key)));
        match self.call(kind, describe, effect).await {
            Ok(verdict) => verdict,
            Err(Failure::Unknown) => Ok(Verdict::Unknown),
            Err(refused) => Err(no_metadata(refused)),
        }
    }
}

#[async_trait]
impl Bucket for Link {
    async fn put(&self, name: &str, payload: objects::Payload) -> objects::Result<()> {
        let (bucket, owned) = (self.world.bucket.clone(), name.to_owned());
        let effect = async move { bucket.put(&owned, payload).await };
        self.call(Kind::Write("put", b""), || format!("PUT {name}"), effect)
            .await
            .map_err(no_objects)?
    }

    async fn get(&self, name: &str, range: Range<u64>) -> objects::Result<Bytes> {
        let (bucket, owned) = (self.world.bucket.clone(), name.to_owned());
        let effect = async move { bucket.get(&owned, range).await };
        self.call(Kind::Read("get", b""), || format!("GET {name}"), effect)
            .await
            .map_err(no_objects)?
    }

    async fn delete(&self, name: &str) -> objects::Result<()> {
        let (bucket, owned) = (self.world.bucket.clone(), name.to_owned());
        let effect = async move { bucket.delete(&owned).await };
        self.call(Kind::Write("delete", b""), || format!("DELETE {name}"), effect)
            .await
            .map_err(no_objects)?
    }

    fn list(&self, prefix: &str) -> BoxStream<'static, objects::Result<(String, u64)>> {
        let (link, prefix) = (self.clone(), prefix.to_owned());
        let listing = async move {
            let (bucket, asked) = (link.world.bucket.clone(), prefix.clone());
            let effect = async move { bucket.list(&asked).try_collect::<Vec<_>>().await };
            let listed = link
                .call(
                    Kind::Read("list", prefix.get(..1).unwrap_or("").as_bytes()),
                    || format!("LIST {prefix}"),
                    effect,
                )
                .await;
            Ok(stream::iter(listed.map_err(no_objects)??).map(Ok))
        };
        listing.try_flatten_stream().boxed()
    }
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
