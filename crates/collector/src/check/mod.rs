//! Finds every root that is not whole.
//!
//! A check has two passes, so that a chunk in 50,000 files is read once. The first compares each
//! pack with its object, and keeps the verdict in the pack's record (`packs.rs`). The second
//! compares each root with the records of its packs (`roots.rs`). The scrub makes the same two
//! passes slowly, a partition at a time (`scrub.rs`).
//!
//! Both passes trust the metadata, and neither would notice a root that is missing. So a check
//! begins with the metadata itself, and follows every ref to its files (`metadata.rs`).
//!
//! Invariant: a check that races with uploads and collection reports no false damage. A record is
//! blamed only if it was read again after the failure, and had not changed.

mod lost_writes;
mod metadata;
mod packs;
mod progress;
pub(crate) mod rate;
mod roots;
mod scrub;
mod suspects;

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use serde::{Deserialize, Serialize};
use tessera_chunking::{Hash, Sha256};
use tessera_formats::ChunkSet;
use tessera_metadata::{Key, Metadata, Partition, Record, Version};
use tessera_objects::LogCheck;
use tessera_runtime::{Throttle, Timestamp};
use tessera_store::PackRecord;
use tokio::sync::Semaphore;

pub use self::lost_writes::LostWrites;
use self::progress::{Progress, Saving, UNSAVED_RECORDS};
use crate::checkpoint_policy::ReadCount;
use crate::partitions::RECORDS_AT_ONCE;
use crate::steps::{pack_of, patiently};
use crate::{Collector, Result};

const PARTITIONS_AT_ONCE: usize = 4;

/// How many whole packs are in memory at once.
const PACKS_AT_ONCE: usize = 8;

const LOG_PATIENCE: Duration = Duration::from_secs(10);

const REMEMBERED_PACKS: usize = 10_000;

/// The most damaged files that a check names. Each takes some 300 bytes of memory.
const NAMED_FILES: usize = 1_000_000;

/// The same for the scrub's status, which is asked for often.
const RECALLED_FILES: usize = 10_000;

/// How thoroughly packs are checked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Depth {
    /// Each object is there, has its full length, and starts with the right table.
    Structure,
    /// Also, each chunk decodes to bytes that have its hash.
    Data,
}

/// What a check found.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CheckReport {
    /// How many packs were checked.
    pub packs: u64,
    /// How many of them are damaged. One that no file needs is only garbage.
    pub damaged_packs: u64,
    /// How many packs were repaired with chunks from the trash, or from objects that no record named.
    #[serde(default)]
    pub recovered_packs: u64,
    /// How many copies of sound packs were found damaged, or could not be read. They get replaced.
    #[serde(default)]
    pub failed_copies: u64,
    /// How many roots were checked.
    pub files: u64,
    /// Those that are not whole.
    pub damage: Damage,
    /// The first of the refs that lead to a commit or a tree that is missing.
    #[serde(default)]
    pub broken_refs: Vec<String>,
    /// When the check began that this one resumed. Damage done since then may have been missed.
    #[serde(default)]
    pub resumed_from: Option<Timestamp>,
    /// Whether the store has taken the cells over and has not been released. It may then have lost
    /// whole commits, whose files no check can name.
    #[serde(default)]
    pub may_lack_writes: bool,
    /// Set if it is known to have lost some.
    #[serde(default)]
    pub lost_writes: Option<LostWrites>,
    /// What was wrong with the logs that a restore reads.
    #[serde(default)]
    pub logs: LogCheck,
}

/// Roots that are not whole.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Damage {
    /// How many there are.
    pub count: u64,
    /// The first of them.
    pub files: Vec<DamagedFile>,
}

/// A root that is not whole.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DamagedFile {
    /// The name of its repository.
    pub repository: String,
    /// Its content.
    pub sha256: Sha256,
    /// A branch or tag whose history has the file, unless it was never committed.
    pub reference: Option<String>,
    /// A path that it has there.
    pub path: Option<String>,
    /// What is wrong.
    pub problem: String,
}

/// Each partition keeps what the last check or scrub found among its roots.
impl Record for Damage {
    const TABLE: &'static str = tessera_metadata::table!("damage", Anywhere);
}

impl Damage {
    fn add(&mut self, other: Self) {
        self.count += other.count;
        self.files.extend(other.files.into_iter().take(NAMED_FILES - self.files.len()));
    }
}

/// One check, or one stretch of the scrub.
struct Check<'a> {
    collector: &'a Collector,
    throttle: &'a Throttle,
    memory: Semaphore,
    /// Which chunks of a damaged pack are lost, as of a version of its record.
    lost: Cache<(Hash, Version), ChunkSet>,
    recovered: AtomicU64,
    failed_copies: AtomicU64,
    progress: Mutex<Progress>,
    /// `None` if the progress is not saved.
    saving: tokio::sync::Mutex<Option<Saving>>,
    effort: ReadCount,
}

#[tessera_runtime::boxed]
impl Collector {
    /// Checks every pack and every root. Damage is recorded, so that a new upload can heal it.
    pub async fn check(&self, depth: Depth, throttle: &Throttle) -> Result<CheckReport> {
        self.check_from(false, depth, throttle).await
    }

    /// Goes on with the last check of this depth if that was interrupted, and otherwise begins one.
    pub async fn resume_check(&self, depth: Depth, throttle: &Throttle) -> Result<CheckReport> {
        self.check_from(true, depth, throttle).await
    }

    async fn check_from(
        &self,
        resume: bool,
        depth: Depth,
        throttle: &Throttle,
    ) -> Result<CheckReport> {
        let mut check = Check::new(self, throttle);
        let (resumed_from, check) = (check.begin(depth, resume).await?, &check);
        let mut report = CheckReport { resumed_from, ..check.all_metadata().await? };
        let in_partition =
            |partition| patiently(&self.settings, move || check.packs_in(partition, depth));
        let all: Vec<_> = self.store.metadata().partitions().map(in_partition).collect();
        let mut counts = stream::iter(all).buffer_unordered(PARTITIONS_AT_ONCE);
        while let Some((packs, damaged)) = counts.try_next().await? {
            report.packs += packs;
            report.damaged_packs += damaged;
        }
        let (files, damage) = check.all_roots().await?;
        report.files = files;
        let hold = patiently(&self.settings, || async { Ok(check.metadata().hold().await?) });
        report.may_lack_writes = hold.await?.is_some();
        if report.may_lack_writes {
            report.lost_writes =
                patiently(&self.settings, || LostWrites::find(&self.store)).await?;
        }
        report.logs = patiently(&self.settings, || check.logs()).await?;
        report.damage.add(damage);
        report.recovered_packs = check.recovered.load(Relaxed);
        report.failed_copies = check.failed_copies.load(Relaxed);
        check.discard_progress().await;
        Ok(report)
    }

    /// The damage that the latest check or scrub of each partition found.
    pub async fn known_damage(&self) -> Result<Damage> {
        let keys: Vec<Key<Damage>> = self.store.metadata().partitions().map(Key::new).collect();
        let mut all = Damage::default();
        for found in self.store.metadata().get_many(&keys).await?.into_iter().flatten() {
            all.add(found.value);
            all.files.truncate(RECALLED_FILES);
        }
        Ok(all)
    }
}

impl<'a> Check<'a> {
    fn new(collector: &'a Collector, throttle: &'a Throttle) -> Self {
        Self {
            collector,
            throttle,
            memory: Semaphore::new(PACKS_AT_ONCE),
            lost: Cache::new(REMEMBERED_PACKS),
            recovered: AtomicU64::new(0),
            failed_copies: AtomicU64::new(0),
            progress: Mutex::default(),
            saving: None.into(),
            effort: ReadCount::new(UNSAVED_RECORDS),
        }
    }

    fn metadata(&self) -> &'a Metadata {
        self.collector.store.metadata()
    }

    /// A cell that cannot be listed is passed over, since each entry should have a copy in another.
    async fn logs(&self) -> Result<LogCheck> {
        Ok(self.collector.store.objects().list_logs(LOG_PATIENCE).await.check().await?)
    }

    /// How many packs a partition has, and how many of them are damaged.
    async fn packs_in(&self, partition: Partition, depth: Depth) -> Result<(u64, u64)> {
        let mut done = self.progress.lock().packs.get(&partition).copied().unwrap_or_default();
        if !done.is_all {
            let after = done.last.map(|pack| PackRecord::key(self.metadata(), &pack));
            let records = self.metadata().scan_all_after(Key::new(partition), after);
            let verdicts = records.err_into::<crate::Error>().map_ok(|(key, record)| async move {
                self.save_if_due().await;
                let pack = pack_of(&key);
                let is_damaged = self.pack(pack, record, depth).await?;
                if is_damaged {
                    self.show_loss(pack).await?;
                }
                Result::Ok((pack, is_damaged))
            });
            let mut verdicts = verdicts.try_buffered(RECORDS_AT_ONCE).boxed();
            while let Some((pack, is_damaged)) = verdicts.try_next().await? {
                done.count += 1;
                done.damaged += u64::from(is_damaged);
                done.last = Some(pack);
                self.progress.lock().packs.insert(partition, done);
            }
            (done.last, done.is_all) = (None, true);
            self.progress.lock().packs.insert(partition, done);
        }
        Ok((done.count, done.damaged))
    }

    /// Like [`Self::roots_in`], unless they were found to be sound before the check was resumed.
    async fn roots_unless_done(&self, partition: Partition) -> Result<(u64, Damage)> {
        if let Some(&files) = self.progress.lock().sound_roots.get(&partition) {
            return Ok((files, Damage::default()));
        }
        let (files, damage) = self.roots_in(partition).await?;
        if damage.count == 0 {
            self.progress.lock().sound_roots.insert(partition, files);
            self.save_if_due().await;
        }
        Ok((files, damage))
    }

    async fn all_roots(&self) -> Result<(u64, Damage)> {
        let settings = &self.collector.settings;
        let in_partition =
            |partition| patiently(settings, move || self.roots_unless_done(partition));
        let all: Vec<_> = self.metadata().partitions().map(in_partition).collect();
        let mut findings = stream::iter(all).buffered(PARTITIONS_AT_ONCE);
        let (mut files, mut damage) = (0, Damage::default());
        while let Some((checked, found)) = findings.try_next().await? {
            files += checked;
            damage.add(found);
        }
        Ok((files, damage))
    }
}
