//! The bucket for tests and simulations, and the shortest statement of what a bucket does.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hasher};
use std::ops::Range;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use parking_lot::Mutex;

use crate::bucket::check_name;
use crate::{Bucket, Error, Payload, Result};

/// A map behind a lock. Its calls never wait.
#[derive(Debug, Default)]
pub struct MemoryBucket {
    objects: Mutex<BTreeMap<String, Bytes>>,
}

#[tessera_runtime::boxed]
impl Bucket for MemoryBucket {
    async fn put(&self, name: &str, payload: Payload) -> Result<()> {
        check_name(name)?;
        self.objects.lock().insert(name.into(), payload.into());
        Ok(())
    }

    async fn get(&self, name: &str, range: Range<u64>) -> Result<Bytes> {
        let objects = self.objects.lock();
        let object = objects.get(name).ok_or_else(|| Error::NotFound { name: name.into() })?;
        let within = |offset: u64| offset.min(object.len() as u64) as usize;
        Ok(object.slice(within(range.start)..within(range.end)))
    }

    async fn stamp(&self, name: &str) -> Result<String> {
        let mut hasher = DefaultHasher::new();
        hasher.write(&self.get(name, 0..u64::MAX).await?);
        Ok(hasher.finish().to_string())
    }

    async fn delete(&self, name: &str) -> Result<()> {
        self.objects.lock().remove(name);
        Ok(())
    }

    fn list(&self, prefix: &str) -> BoxStream<'static, Result<(String, u64)>> {
        let objects = self.objects.lock();
        let found = objects.range(prefix.to_owned()..);
        let found = found.take_while(|(name, _)| name.starts_with(prefix));
        let found = found.map(|(name, bytes)| Ok((name.clone(), bytes.len() as u64)));
        stream::iter(found.collect::<Vec<_>>()).boxed()
    }
}
