//! A disk's files as its server sees them. A write takes time, and none lands once the server is dead.

use std::future::pending;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::stream::BoxStream;
use tessera_objects::{Bucket, Error, MemoryBucket, Payload, Result};
use tokio::time::sleep;

use super::Disks;
use crate::dice::chance;
use crate::fault_profile::racing_stall;
use crate::link::Link;

pub(super) struct SlowMedium {
    pub(super) files: Arc<MemoryBucket>,
    pub(super) link: Link,
    pub(super) number: usize,
}

impl SlowMedium {
    fn disks(&self) -> &Disks {
        self.link.world.disks.get().expect("the story has disks")
    }

    async fn before_a_change(&self) -> Result<()> {
        let is_stormy = !self.link.world.is_calm();
        if is_stormy && chance(0.02) {
            sleep(racing_stall()).await;
        }
        if self.link.life.is_cancelled() {
            return pending().await;
        }
        match is_stormy && chance(0.002) {
            true => Err(Error::Unavailable { cause: "input/output error".into() }),
            false => Ok(()),
        }
    }
}

#[tessera_runtime::boxed]
impl Bucket for SlowMedium {
    async fn put(&self, name: &str, payload: Payload) -> Result<()> {
        self.before_a_change().await?;
        self.disks().note_write(self.number, name);
        self.files.put(name, payload).await
    }

    async fn get(&self, name: &str, range: Range<u64>) -> Result<Bytes> {
        self.files.get(name, range).await
    }

    async fn stamp(&self, name: &str) -> Result<String> {
        self.files.stamp(name).await
    }

    async fn delete(&self, name: &str) -> Result<()> {
        self.before_a_change().await?;
        self.disks().note_deletion(name);
        self.files.delete(name).await
    }

    fn list(&self, prefix: &str) -> BoxStream<'static, Result<(String, u64)>> {
        self.files.list(prefix)
    }
}
