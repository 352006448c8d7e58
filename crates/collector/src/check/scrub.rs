//! The scrub: a check of all data that workers share, and that resumes after a restart.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessera_chunking::Hash;
use tessera_metadata::{Key, Partition, Record, Version, Versioned};
use tessera_runtime::{Throttle, Timestamp, random};
use tessera_store::PackRecord;

use super::{Check, Depth};
use crate::schedule::has_passed;
use crate::steps::{pack_of, patiently};
use crate::{Collector, Result};

/// How many packs are read between two records of progress.
const PACKS_PER_STEP: usize = 64;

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

impl Collector {
    /// Scrubs one partition that has not been scrubbed within `interval`, and says whether there
    /// was one. A new store waits one interval.
    pub(crate) async fn scrub_if_due(
        &self,
        interval: Duration,
        throttle: &Throttle,
    ) -> Result<bool> {
        let check = Check::new(self, throttle);
        let keys: Vec<Key<Progress>> = check.metadata().partitions().map(Key::new).collect();
        let mut due = Vec::new();
        for (key, progress) in keys.iter().zip(check.metadata().get_many(&keys).await?) {
            let partition = key.partition();
            let Some(Versioned { value: progress, version }) = progress else {
                check.record(partition, None, Progress::Finished(Timestamp::now())).await?;
                continue;
            };
            match progress {
                Progress::Finished(at) if has_passed(at, interval) => {
                    due.push((partition, version, None, false));
                }
                Progress::Reading { after, found_damage, at }
                    if has_passed(at, STALLED_AFTER.min(interval)) =>
                {
                    due.push((partition, version, after, found_damage));
                }
                _ => {}
            }
        }
        if due.is_empty() {
            return Ok(false);
        }
        let (partition, version, after, found_damage) = due[random::<u32>() as usize % due.len()];
        check.scrub(partition, version, after, found_damage).await?;
        Ok(true)
    }
}

impl Check<'_> {
    async fn scrub(
        &self,
        partition: Partition,
        mut version: Version,
        mut after: Option<Hash>,
        mut found_damage: bool,
    ) -> Result<()> {
        let settings = &self.collector.settings;
        loop {
            let progress = Progress::Reading { after, found_damage, at: Timestamp::now() };
            // After a conflict the partition is another worker's.
            let Some(recorded) = self.record(partition, Some(version), progress).await? else {
                return Ok(());
            };
            version = recorded;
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
        self.record(partition, Some(version), Progress::Finished(Timestamp::now())).await.map(drop)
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
