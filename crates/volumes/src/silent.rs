//! Tells every node which disks are silent, so that a thousand nodes need not each find that out by waiting.
//!
//! It is only advice. A disk that it names is still used if there is no other.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessera_disk::DiskId;
use tessera_jobs::Signal;
use tessera_metadata::{Key, Metadata, Partition, Record, Result, Transaction};

use crate::Volumes;

/// How often it is read where there is no signal.
const POLL: Duration = Duration::from_secs(30);

/// The disks that do not answer the worker which watches them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SilentDisks(pub BTreeSet<DiskId>);

impl Record for SilentDisks {
    const TABLE: &'static str = tessera_metadata::table!("silent-disks", Dropped);
    const REPEATABLE: bool = true;
}

#[tessera_runtime::boxed]
impl SilentDisks {
    async fn read(metadata: &Metadata) -> Result<Self> {
        Ok(metadata.get(&Key::new(Partition(0))).await?.map(|it| it.value).unwrap_or_default())
    }

    /// Has every node read this, unless it is what they were told last.
    pub async fn announce(&self, metadata: &Metadata) -> Result<()> {
        if Self::read(metadata).await? == *self {
            return Ok(());
        }
        let mut transaction = Transaction::new(Partition(0));
        transaction.put(&Key::new(Partition(0)), self);
        Signal::commit(metadata, transaction).await.map(drop)
    }
}

#[tessera_runtime::boxed]
impl Volumes {
    /// Passes over the disks that are announced as silent. It never returns.
    pub async fn keep_avoiding_silent_disks(self, mut signal: Signal) {
        loop {
            if let Ok(silent) = SilentDisks::read(&self.records.metadata).await {
                *self.records.silent.write() = silent.0;
            }
            signal.wait(POLL).await;
        }
    }
}
