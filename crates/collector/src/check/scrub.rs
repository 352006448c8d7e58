//! The scrub: a check of all data that workers share, and that resumes after a restart.
//!
//! A worker takes one partition, reads its packs, and then checks its roots. The files that need a
//! damaged pack may be in any partition, so damage calls for one more pass over all the roots. That
//! pass waits for the end of the round, or for a day, and is made at most once in an interval. So a
//! lost disk, which damages every partition, costs one pass. The logs are read with the first partition.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessera_chunking::Hash;
use tessera_jobs::{Lease, has_passed};
use tessera_metadata::{Key, Partition, Record, Transaction, Version, Versioned};
use tessera_runtime::{Throttle, Timestamp, random};
use tessera_store::PackRecord;

use super::{Check, Depth};
use crate::steps::{estimate_size, pack_of, patiently};
use crate::{Collector, Result};

/// How many packs are read between two records of progress.
const PACKS_PER_STEP: usize = 64;

/// How long the pass over the roots waits for the end of a round that has found damage.
const LONGEST_DELAY: Duration = Duration::from_secs(24 * 3600);

/// Work whose record has not been written for this long is taken over.
const STALLED_AFTER: Duration = Duration::from_secs(3600);

/// How far the scrub of one partition has come.
#[derive(Clone, Serialize, Deserialize)]
enum Progress {
    Reading { after: Option<Hash>, found_damage: bool, at: Timestamp },
    Finished(Timestamp),
}

impl Record for Progress {
    const TABLE: &'static str = tessera_metadata::table!("scrub", Dropped);
}

/// When the scrub first found damage that no pass over the roots has begun after.
#[derive(Serialize, Deserialize)]
struct DamageFound(Timestamp);

impl Record for DamageFound {
    const TABLE: &'static str = tessera_metadata::table!("scrub-damage", First);
}

/// The latest pass over all the roots.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct RootPass {
    began: Timestamp,
    /// The first partition that it has not finished.
    next: u16,
    /// When its worker last wrote this.
    at: Timestamp,
}

impl Record for RootPass {
    const TABLE: &'static str = tessera_metadata::table!("scrub-roots", First);
}

/// When a worker first looked for something to scrub. It stands for every partition that has no
/// record, so that a new store need not write one in each.
#[derive(Serialize, Deserialize)]
struct FirstLook(Timestamp);

impl Record for FirstLook {
    const TABLE: &'static str = tessera_metadata::table!("scrub-first-look", First);
}

#[tessera_runtime::boxed]
impl Collector {
    /// Scrubs one partition that has not been scrubbed within `interval`, or makes the pass over
    /// the roots that damage calls for. Says whether there was work. A new store waits one interval.
    pub async fn scrub_if_due(&self, interval: Duration, throttle: &Throttle) -> Result<bool> {
        let (check, stalled_after) = (Check::new(self, throttle), STALLED_AFTER.min(interval));
        let scrub = Scrub { check, interval, stalled_after };
        if scrub.pass_over_roots_if_due(LONGEST_DELAY).await? {
            return Ok(true);
        }
        let (metadata, mut is_round_over) = (self.store.metadata(), true);
        let never = Progress::Finished(self.first_look().await?);
        // A record that is out of date loses the race for its lease.
        let records = metadata.glance().table::<Progress>().await?.into_iter();
        let mut records = BTreeMap::from_iter(records.map(|(key, it)| (key.partition(), it)));
        let mut partitions = Vec::from_iter(metadata.partitions());
        // Each worker begins somewhere else, and stops at the first that is due.
        let start = random::<u32>() as usize % partitions.len();
        partitions.rotate_left(start);
        for partition in partitions {
            let (progress, version) =
                records.remove(&partition).map(|it| (it.value, it.version)).unzip();
            let (after, found_damage) = match progress.unwrap_or_else(|| never.clone()) {
                Progress::Finished(at) if has_passed(at, interval) => (None, false),
                Progress::Finished(_) => continue,
                Progress::Reading { after, found_damage, at } if has_passed(at, stalled_after) => {
                    (after, found_damage)
                }
                Progress::Reading { .. } => {
                    is_round_over = false;
                    continue;
                }
            };
            let stored_bytes = estimate_size(metadata, partition).await?;
            self.scrub_load.stored_bytes.store(stored_bytes, Relaxed);
            scrub.partition(partition, version, after, found_damage).await?;
            return Ok(true);
        }
        Ok(is_round_over && scrub.pass_over_roots_if_due(Duration::ZERO).await?)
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

struct Scrub<'a> {
    check: Check<'a>,
    interval: Duration,
    stalled_after: Duration,
}

impl Scrub<'_> {
    async fn partition(
        &self,
        partition: Partition,
        seen: Option<Version>,
        mut after: Option<Hash>,
        mut found_damage: bool,
    ) -> Result<()> {
        let (settings, metadata) = (&self.check.collector.settings, self.check.metadata());
        let mut lease = Lease::new(metadata, Key::new(partition), seen, self.stalled_after);
        loop {
            let progress = move || Progress::Reading { after, found_damage, at: Timestamp::now() };
            let step = patiently(settings, move || self.step(partition, after));
            match lease.hold(progress, step).await? {
                None => return Ok(()),
                Some(Some((last, damaged))) => {
                    (after, found_damage) = (Some(last), found_damage || damaged)
                }
                Some(None) => break,
            }
        }
        if found_damage {
            let found = DamageFound(Timestamp::now());
            metadata.put_if(&Key::new(Partition(0)), None, &found).await.map(drop)?;
        }
        let progress = || Progress::Reading { after, found_damage, at: Timestamp::now() };
        if partition == Partition(0)
            && let Some(logs) =
                lease.hold(progress, patiently(settings, || self.check.logs())).await?
        {
            for entry in logs.damaged {
                tracing::error!(
                    entry,
                    "an entry of a log is damaged in every cell; run `tessera check`"
                );
            }
        }
        let roots = patiently(settings, || self.check.roots_in(partition));
        if lease.hold(progress, roots).await?.is_some() {
            lease.write(&Progress::Finished(Timestamp::now())).await?;
        }
        Ok(())
    }

    /// Begins a pass if damage has waited for `delay`, or goes on with one whose worker has stopped.
    /// Says whether it did either.
    async fn pass_over_roots_if_due(&self, delay: Duration) -> Result<bool> {
        let (settings, metadata) = (&self.check.collector.settings, self.check.metadata());
        let (key, damage_key) = (Key::<RootPass>::new(Partition(0)), Key::new(Partition(0)));
        let (last, damage) = metadata.get_together((&key, &damage_key)).await?;
        let (last, mut seen) = last.map(|last| (last.value, last.version)).unzip();
        let end = metadata.partitions().len() as u16;
        let pass = match (last, damage) {
            (Some(last), _) if last.next < end && has_passed(last.at, self.stalled_after) => last,
            (Some(last), _) if last.next < end || !has_passed(last.began, self.interval) => {
                return Ok(false);
            }
            (_, Some(Versioned { value: DamageFound(at), .. })) if has_passed(at, delay) => {
                let pass = RootPass { began: Timestamp::now(), next: 0, at: Timestamp::now() };
                let mut transaction = Transaction::new(Partition(0));
                transaction.require(&key, seen);
                transaction.put(&key, &pass);
                transaction.delete(&damage_key);
                seen = metadata.commit(transaction).await?.version();
                pass
            }
            _ => return Ok(false),
        };
        // If another worker began the pass just now, `seen` is `None` and the first write fails.
        let mut lease = Lease::new(metadata, key, seen, self.stalled_after);
        for next in pass.next..end {
            let progress = || RootPass { next, at: Timestamp::now(), ..pass };
            let roots = patiently(settings, || self.check.roots_in(Partition(next)));
            if lease.hold(progress, roots).await?.is_none() {
                return Ok(true);
            }
        }
        Ok(lease.write(&RootPass { next: end, ..pass }).await.map(|_| true)?)
    }

    /// Reads the next packs, if there are any. Returns the last, and whether any was damaged.
    async fn step(
        &self,
        partition: Partition,
        after: Option<Hash>,
    ) -> Result<Option<(Hash, bool)>> {
        let after = after.map(|pack| PackRecord::key(self.check.metadata(), &pack));
        let page = self
            .check
            .metadata()
            .scan(&Key::new(partition), after.as_ref(), PACKS_PER_STEP)
            .await?;
        let (last, mut found_damage) = (page.last().map(|(key, _)| pack_of(key)), false);
        for (key, record) in page {
            found_damage |= self.check.pack(pack_of(&key), record, Depth::Data).await?;
        }
        Ok(last.map(|last| (last, found_damage)))
    }
}
