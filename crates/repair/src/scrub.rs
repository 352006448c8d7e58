//! Finds what a disk has lost unseen: rot, by reading every copy, and missing objects, by comparing listings.
//!
//! Each volume has its own moment in the interval, which its id gives. So the work is spread evenly, and one
//! time says how far it has come.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use tessera_disk::{COPIES, DiskId, Error, Result, VolumeRecord};
use tessera_metadata::{Key, Partition, Record};
use tessera_runtime::{Throttle, Timestamp};
use tokio::sync::watch;
use tokio::time::sleep;

use crate::fleet::Fleet;
use crate::refill::{CALL_TIME, Listing, is_beyond_mending, union};
use crate::{Need, Repair, within};

/// Progress is recorded after at most so many volumes for each one that is read at once.
const BATCH: usize = 4;
const COMPARED_AT_ONCE: usize = 8;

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
    pub(crate) volumes: Arc<Vec<VolumeRecord>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Depth {
    Listings,
    Bytes,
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
        Tables { fleet, volumes }: &Tables,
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
        let due = Vec::from_iter(volumes.iter().filter(|it| moment(it) <= until));
        self.check_all(fleet, due, Depth::Bytes, at_once).await;
        self.metadata.put(&key, &ScrubbedUntil(Timestamp(until))).await?;
        Ok(until < now)
    }

    /// Compares the listings of the volumes that `is_due`.
    pub(crate) async fn compare(
        &self,
        tables: &Tables,
        is_due: impl Fn(&VolumeRecord) -> bool + Send,
    ) {
        let due = Vec::from_iter(tables.volumes.iter().filter(|it| is_due(it)));
        self.check_all(&tables.fleet, due, Depth::Listings, COMPARED_AT_ONCE).await;
    }

    /// Has a disk that was away catch up with its volumes' records, and offer those that were taken from it.
    pub(crate) async fn welcome(&self, tables: &Tables, id: DiskId) -> Result<()> {
        let Some(record) = tables.fleet.get(id) else { return Ok(()) };
        let disk = self.connector.connect(record);
        for held in within(CALL_TIME, disk.volumes()).await? {
            if held.erasure(id).is_none() {
                within(CALL_TIME, disk.follow(held.id)).await?;
            }
        }
        self.compare(tables, |it| it.is_complete_on(id)).await;
        Ok(())
    }

    async fn check_all(
        &self,
        fleet: &Fleet,
        volumes: Vec<&VolumeRecord>,
        depth: Depth,
        at_once: usize,
    ) {
        let checks = Vec::from_iter(volumes.into_iter().map(|volume| async move {
            if let Err(error) = self.check(fleet, volume, depth).await {
                tracing::warn!(volume = %volume.id, %error, "a volume could not be scrubbed");
            }
        }));
        stream::iter(checks).buffer_unordered(at_once).count().await;
    }

    async fn check(&self, fleet: &Fleet, volume: &VolumeRecord, depth: Depth) -> Result<()> {
        let listings = &self.list(fleet, volume, false).await;
        let holders = listings.iter().filter(|(disk, _)| volume.holding(**disk).is_some());
        let checks = holders.map(|(_, own)| async move {
            let (throttle, mut outcome) =
                (Throttle::new(Some(self.settings.scrub_bytes_per_second)), Ok(()));
            for (name, bytes) in union(listings) {
                let is_due = match own.objects.contains_key(&name) {
                    true => depth == Depth::Bytes,
                    // What was deleted while a holder was away must not spread from there.
                    false => self.needs.need_of(&name).await? == Need::Live,
                };
                if !is_due {
                    continue;
                }
                throttle.admit(bytes).await;
                if !own.objects.contains_key(&name) || !is_sound_or_gone(own, volume, &name).await?
                {
                    match self.mend(&*own.disk, volume.id, &name, bytes).await {
                        Ok(()) => {}
                        Err(error) if !is_beyond_mending(listings, volume.id, &name).await => {
                            outcome = Err(error)
                        }
                        Err(_) if self.needs.need_of(&name).await? == Need::Live => {
                            tracing::error!(
                                name,
                                "no disk has a sound copy of an object; run `tessera check`"
                            );
                            self.done.lock().unmendable_copies += 1;
                        }
                        Err(_) => {}
                    }
                }
            }
            Ok::<_, Error>(outcome)
        });
        try_join_all(checks).await?.into_iter().collect()
    }
}

/// One that is gone has been deleted since the listing, and must not be fetched again.
async fn is_sound_or_gone(own: &Listing, volume: &VolumeRecord, name: &str) -> Result<bool> {
    match within(CALL_TIME, own.disk.verify(volume.id, name)).await {
        Ok(_) | Err(Error::NotFound { .. } | Error::NotHeld { .. }) => Ok(true),
        Err(Error::Damaged { .. }) => Ok(false),
        Err(error) => Err(error),
    }
}
