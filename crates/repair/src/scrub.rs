//! Finds rot, and whatever else a running disk has lost unseen, by reading every copy.
//!
//! Each volume has its own moment in the interval, which its id gives. So the work is spread evenly, and one
//! time says how far it has come. That time passes a volume only when each copy is sound or stored as in doubt.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use tessera_disk::{COPIES, Result, Scope, VolumeId, VolumeRecord};
use tessera_metadata::{Key, Partition, Record};
use tessera_runtime::Timestamp;
use tokio::sync::watch;
use tokio::time::sleep;

use crate::Repair;
use crate::fleet::Fleet;

/// Progress is recorded after at most so many volumes for each one that is read at once.
const BATCH: usize = 4;

/// Every volume whose moment came up to this time has been scrubbed.
#[derive(Serialize, Deserialize)]
pub(crate) struct ScrubbedUntil(pub(crate) Timestamp);

impl Record for ScrubbedUntil {
    const TABLE: &'static str = tessera_metadata::table!("disk-scrub", First);
    const REPEATABLE: bool = true;
}

/// Both tables, as the leading worker last read them.
#[derive(Clone, Default)]
pub(crate) struct Tables {
    pub(crate) fleet: Arc<Fleet>,
    /// In the order of their ids.
    pub(crate) volumes: Arc<Vec<VolumeRecord>>,
    /// Why some volumes are not among them.
    pub(crate) damaged: Arc<Vec<String>>,
}

impl Tables {
    pub(crate) fn volume(&self, id: VolumeId) -> Option<&VolumeRecord> {
        self.volumes.binary_search_by_key(&id, |it| it.id).ok().map(|at| &self.volumes[at])
    }
}

#[tessera_runtime::boxed]
impl Repair {
    /// Never returns.
    pub(crate) async fn keep_scrubbing(self, mut tables: watch::Receiver<Tables>) {
        let interval = self.settings.scrub_interval;
        if interval.is_zero() || tables.changed().await.is_err() {
            return std::future::pending().await;
        }
        loop {
            let latest = tables.borrow().clone();
            match self.scrub_due(&latest, interval.as_millis().max(1) as u64).await {
                Ok(true) => continue,
                Ok(false) => {}
                Err(error) => tracing::warn!(%error, "the disks' scrub will go on later"),
            }
            sleep((interval / 1000).max(Duration::from_secs(1))).await;
        }
    }

    /// Returns whether more is due.
    async fn scrub_due(
        &self,
        Tables { fleet, volumes, .. }: &Tables,
        interval_ms: u64,
    ) -> Result<bool> {
        let (key, now) = (Key::<ScrubbedUntil>::new(Partition(0)), Timestamp::now().0);
        let since = self.metadata.get(&key).await?.map_or(now, |it| it.value.0.0.min(now));
        // Rounds that were missed are not made up for.
        let since = since + (now - since).saturating_sub(interval_ms) / interval_ms * interval_ms;
        let moment = |volume: &VolumeRecord| {
            since
                + 1
                + (volume.id.number % interval_ms + interval_ms - (since + 1) % interval_ms)
                    % interval_ms
        };
        let mut moments = Vec::from_iter(volumes.iter().map(moment).filter(|it| *it <= now));
        moments.sort_unstable();
        let at_once = (fleet.members().count() / COPIES).max(1);
        let until = moments.get(BATCH * at_once).copied().unwrap_or(now);
        let due = volumes.iter().filter(|it| moment(it) <= until);
        let checks = Vec::from_iter(due.map(|volume| {
            let copies = fleet.awaited(volume).map(|disk| (disk, Scope::Bytes)).collect();
            self.check(fleet, volume, copies)
        }));
        let outcomes: Vec<_> = stream::iter(checks).buffer_unordered(at_once).collect().await;
        outcomes.into_iter().collect::<Result<()>>()?;
        self.metadata.put(&key, &ScrubbedUntil(Timestamp(until))).await?;
        Ok(until < now)
    }
}
