//! Keeps other workers from taking over work that is slow, but whose worker is alive.
//!
//! A lease only spares work. Two workers that scrub one partition are wasteful, and never wrong.

use std::time::Duration;

use futures::future::{self, Either};
use tessera_metadata::{Key, Metadata, Record, Version};
use tokio::sync::Notify;
use tokio::time::timeout;

use crate::Result;

const SHORTEST_PERIOD: Duration = Duration::from_secs(1);

/// A record that says how far some work has come, and when. Whoever wrote it last has the work.
pub(crate) struct Lease<'a, R> {
    metadata: &'a Metadata,
    key: Key<R>,
    version: Option<Version>,
    period: Duration,
}

impl<'a, R: Record> Lease<'a, R> {
    /// The record was `seen` at this version. Others take it once it is `stalled_after` old.
    pub(crate) fn new(
        metadata: &'a Metadata,
        key: Key<R>,
        seen: Option<Version>,
        stalled_after: Duration,
    ) -> Self {
        Self { metadata, key, version: seen, period: SHORTEST_PERIOD.max(stalled_after / 4) }
    }

    /// Returns whether the lease is ours.
    pub(crate) async fn write(&mut self, record: &R) -> Result<bool> {
        let written = self.metadata.put_if(&self.key, self.version, record).await?.version();
        self.version = written.or(self.version);
        Ok(written.is_some())
    }

    /// Writes `record`, and does `work`, writing it again from time to time. `None` means that
    /// another worker has the lease, and that the work was dropped.
    pub(crate) async fn hold<T>(
        &mut self,
        record: impl Fn() -> R,
        work: impl Future<Output = Result<T>>,
    ) -> Result<Option<T>> {
        if !self.write(&record()).await? {
            return Ok(None);
        }
        // A write is never dropped half way, since its version would then be unknown.
        let done = Notify::new();
        let renew = async {
            while timeout(self.period, done.notified()).await.is_err() {
                if !self.write(&record()).await? {
                    return Ok(false);
                }
            }
            Result::Ok(true)
        };
        match future::select(Box::pin(work), Box::pin(renew)).await {
            Either::Left((outcome, renew)) => {
                done.notify_one();
                Ok(renew.await?.then_some(outcome?))
            }
            Either::Right((lost, _)) => lost.map(|_| None),
        }
    }
}
