//! Stores the doubts that reads raise against one disk's copies, so that a worker checks them.
//!
//! No read waits for that, and no doubt is dropped while the node runs. Those of one copy are merged while they
//! wait, so a popular object costs the metadata store one write in each pause.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tessera_disk::{Doubt, Result, VolumeId};
use tessera_metadata::{FormatLevel, Metadata};
use tokio::time::sleep;

const PAUSE: Duration = Duration::from_secs(5);

pub(crate) struct Doubts {
    metadata: Metadata,
    /// It is `None` while no task stores them.
    waiting: Mutex<Option<BTreeMap<VolumeId, Doubt>>>,
}

#[tessera_runtime::boxed]
impl Doubts {
    pub(crate) fn new(metadata: Metadata) -> Arc<Self> {
        Arc::new(Self { metadata, waiting: Mutex::default() })
    }

    pub(crate) fn raise(self: &Arc<Self>, mut doubt: Doubt) {
        let mut waiting = self.waiting.lock();
        if waiting.is_none() {
            tokio::spawn(Self::keep_storing(Arc::downgrade(self)));
        }
        let waiting = waiting.get_or_insert_default();
        if let Some(known) = waiting.remove(&doubt.volume) {
            (doubt.scope, doubt.cause) =
                (known.scope.and(doubt.scope), doubt.cause.or(known.cause));
        }
        waiting.insert(doubt.volume, doubt);
    }

    async fn keep_storing(doubts: Weak<Self>) {
        while let Some(doubts) = doubts.upgrade() {
            let Some(mut batch) = doubts.take() else { return };
            if let Err(error) = doubts.store(&mut batch).await {
                tracing::warn!(%error, "a read met a bad copy, which will be reported later");
            }
            batch.into_iter().for_each(|doubt| doubts.raise(doubt));
            sleep(PAUSE).await;
        }
    }

    /// Those that wait. If there are none, the task must end.
    fn take(&self) -> Option<Vec<Doubt>> {
        let mut waiting = self.waiting.lock();
        let batch = waiting.take().filter(|it| !it.is_empty())?;
        *waiting = Some(BTreeMap::new());
        Some(batch.into_values().collect())
    }

    /// Leaves in `batch` what cannot be stored yet.
    async fn store(&self, batch: &mut Vec<Doubt>) -> Result<()> {
        if self.metadata.has_format(FormatLevel::SIX).await? {
            while let Some(doubt) = batch.last() {
                doubt.raise(&self.metadata).await?;
                let Doubt { volume, disk, .. } = doubt;
                tracing::warn!(%volume, %disk, "a read has put a copy in doubt");
                batch.pop();
            }
        }
        Ok(())
    }
}
