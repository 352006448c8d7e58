//! A memory engine that counts what passes through it, and misbehaves on request.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tessera_metadata::engine::{Change, Engine, Entry, Verdict};
use tessera_metadata::{Error, MemoryEngine, Partition, Result};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Cost {
    pub(crate) reads: usize,
    pub(crate) commits: usize,
    pub(crate) written_bytes: usize,
}

/// What happens to the next commit.
pub(crate) enum Mishap {
    /// It is applied, its reply is lost, and the next read fails too.
    ReplyLost,
    /// It times out, and is applied only by [`Watched::deliver_late`].
    Delayed,
    /// This runs just before it.
    Overtaken(BoxFuture<'static, ()>),
}

#[derive(Default)]
pub(crate) struct Watched {
    inner: MemoryEngine,
    cost: Mutex<Cost>,
    mishap: Mutex<Option<Mishap>>,
    next_read_fails: Mutex<bool>,
    large_commits_are_slow: Mutex<bool>,
    delayed: Mutex<Option<(Partition, Change)>>,
}

impl Watched {
    /// What was spent since the last call.
    pub(crate) fn take_cost(&self) -> Cost {
        std::mem::take(&mut self.cost.lock())
    }

    pub(crate) fn plan(&self, mishap: Mishap) {
        *self.mishap.lock() = Some(mishap);
    }

    /// From now on, a commit of over 8 kB takes a second.
    pub(crate) fn slow_down_large_commits(&self) {
        *self.large_commits_are_slow.lock() = true;
    }

    pub(crate) async fn deliver_late(&self) {
        let (partition, change) = self.delayed.lock().take().expect("a commit was delayed");
        self.inner.commit(partition, change).await.unwrap();
    }

    async fn read(&self) -> Result<()> {
        self.cost.lock().reads += 1;
        // Other tasks get their turn, as they would while a real engine answers.
        tokio::task::yield_now().await;
        match std::mem::take(&mut *self.next_read_fails.lock()) {
            true => Err(Error::Overloaded),
            false => Ok(()),
        }
    }
}

#[tessera_runtime::boxed]
impl Engine for Watched {
    async fn get_many(&self, partition: Partition, keys: Vec<Bytes>) -> Result<Vec<Option<Entry>>> {
        self.read().await?;
        self.inner.get_many(partition, keys).await
    }

    async fn scan(
        &self,
        partition: Partition,
        range: Range<Bytes>,
        limit: usize,
    ) -> Result<Vec<(Bytes, Entry)>> {
        self.read().await?;
        self.inner.scan(partition, range, limit).await
    }

    async fn commit(&self, partition: Partition, change: Change) -> Result<Verdict> {
        let sizes = change
            .writes
            .iter()
            .map(|(key, value)| key.len() + value.as_ref().map_or(0, Bytes::len));
        let bytes = sizes.sum::<usize>();
        self.cost.lock().written_bytes += bytes;
        self.cost.lock().commits += 1;
        if bytes > 8000 && *self.large_commits_are_slow.lock() {
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        let mishap = self.mishap.lock().take();
        match mishap {
            None => self.inner.commit(partition, change).await,
            Some(Mishap::Overtaken(other)) => {
                other.await;
                self.inner.commit(partition, change).await
            }
            Some(Mishap::ReplyLost) => {
                self.inner.commit(partition, change).await?;
                *self.next_read_fails.lock() = true;
                Ok(Verdict::Unknown)
            }
            Some(Mishap::Delayed) => {
                *self.delayed.lock() = Some((partition, change));
                Ok(Verdict::Unknown)
            }
        }
    }
}
