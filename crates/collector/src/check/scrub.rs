//! The scrub: a check of all data that workers share, and that resumes after a restart.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessera_chunking::Hash;
use tessera_metadata::{Key, Partition, Record, Version};
use tessera_runtime::{Throttle, Timestamp, random};
use tessera_store::PackRecord;

use super::{Check, Depth};
use crate::schedule::has_passed;
use crate::steps::{pack_of, patiently};
use crate::{Collector, Result};

/// How many packs are read between two records of progress.
const PACKS_PER_STEP: usize = 64;
const PARTITIONS_PER_LOOK: usize = 16;

/// A partition whose scrub has made no progress for this long is taken over.
const STALLED_AFTER: Duration = Duration::from_secs(3600);

/// How far the scrub of one partition has come.
#[derive(Clone, Serialize, Deserialize)]
enum Progress {
    Reading { after: Option<Hash>, found_damage: bool, at: Timestamp },
    Finished(Timestamp),
}

impl Record for Progress {
    const TABLE: &'static str = "scrub";
}

/// When a worker first looked for something to scrub. It stands for every partition that has no
/// record, so that a new store need not write one in each.
#[derive(Serialize, Deserialize)]
struct FirstLook(Timestamp);

impl Record for FirstLook {
    const TABLE: &'static str = "scrub-first-look";
}

impl Collector {
    /// Scrubs one partition that has not been scrubbed within `interval`, and says whether there
    /// was one. A new store waits one interval.
    pub async fn scrub_if_due(&self, interval: Duration, throttle: &Throttle) -> Result<bool> {
        let check = Check::new(self, throttle);
        let never = Progress::Finished(self.first_look().await?);
        let mut keys: Vec<Key<Progress>> = check.metadata().partitions().map(Key::new).collect();
        // Each worker begins somewhere else, and stops at the first that is due.
        let start = random::<u32>() as usize % keys.len();
        keys.rotate_left(start);
        for keys in keys.chunks(PARTITIONS_PER_LOOK) {
            for (key, found) in keys.iter().zip(check.metadata().get_many(keys).await?) {
                let (progress, version) = found.map(|it| (it.value, it.version)).unzip();
                let (after, found_damage) = match progress.unwrap_or_else(|| never.clone()) {
                    Progress::Finished(at) if has_passed(at, interval) => (None, false),
                    Progress::Reading { after, found_damage, at }
                        if has_passed(at, STALLED_AFTER.min(interval)) =>
                    {
                        (after, found_damage)
                    }
                    _ => continue,
                };
                check.scrub(key.partition(), version, after, found_damage).await?;
                return Ok(true);
            }
        }
        Ok(false)
    }

    async fn first_look(&self) -> Result<Timestamp> {
        let (metadata, key) = (self.store.metadata(), Key::<FirstLook>::new(Partition(0)));
        if let Some(found) = metadata.get(&key).await? {
            return Ok(found.value.0);
        }
        let now = Timestamp::now();
        // Whoever won wrote much the same.
        Ok(metadata.put_if(&key, None, &FirstLook(now)).await.map(|_| now)?)
    }
}

impl Check<'_> {
    async fn scrub(
        &self,
        partition: Partition,
        mut version: Option<Version>,
        mut after: Option<Hash>,
        mut found_damage: bool,
    ) -> Result<()> {
        let settings = &self.collector.settings;
        loop {
            let progress = Progress::Reading { after, found_damage, at: Timestamp::now() };
            // After a conflict the partition is another worker's.
            let Some(recorded) = self.record(partition, version, progress).await? else {
                return Ok(());
            };
            version = Some(recorded);
            let Some((last, damaged)) = patiently(settings, || self.step(partition, after)).await?
            else {
                break;
            };
            (after, found_damage) = (Some(last), found_damage || damaged);
        }
        if found_damage {
            // The files that need a pack may be in any partition.
            self.all_roots().await?;
        } else {
            patiently(settings, || self.roots_in(partition)).await?;
        }
        self.record(partition, version, Progress::Finished(Timestamp::now())).await.map(drop)
    }

    /// Reads the next packs, if there are any. Returns the last, and whether any was damaged.
    async fn step(
        &self,
        partition: Partition,
        after: Option<Hash>,
    ) -> Result<Option<(Hash, bool)>> {
        let after = after.map(|pack| PackRecord::key(self.metadata(), &pack));
        let page =
            self.metadata().scan(&Key::new(partition), after.as_ref(), PACKS_PER_STEP).await?;
        let (last, mut found_damage) = (page.last().map(|(key, _)| pack_of(key)), false);
        for (key, record) in page {
            found_damage |= self.pack(pack_of(&key), record, Depth::Data).await?;
        }
        Ok(last.map(|last| (last, found_damage)))
    }

    async fn record(
        &self,
        partition: Partition,
        seen: Option<Version>,
        progress: Progress,
    ) -> Result<Option<Version>> {
        Ok(self.metadata().put_if(&Key::new(partition), seen, &progress).await?.version())
    }
}
