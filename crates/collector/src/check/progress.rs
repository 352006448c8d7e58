//! Saves how far a check has come, so that `tessera check --resume` can go on from there.
//!
//! Only partitions in which nothing was wrong count as done. A resumed check looks at the others
//! again, so no finding has to be saved. Failing to save only costs work.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::Relaxed;

use serde::{Deserialize, Serialize};
use tessera_chunking::Hash;
use tessera_metadata::{Key, Partition, Record, Version};
use tessera_runtime::Timestamp;

use super::{Check, Depth};
use crate::Result;
use crate::steps::patiently;

/// How many records a check reads, at least, between two saves.
pub(super) const UNSAVED_RECORDS: u64 = 500;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Progress {
    /// Progress from before a restore or a takeover is of no use after it.
    epoch: u64,
    began: Timestamp,
    recovered_packs: u64,
    pub(super) sound_metadata: BTreeSet<Partition>,
    pub(super) packs: BTreeMap<Partition, PacksChecked>,
    /// With the number of their roots.
    pub(super) sound_roots: BTreeMap<Partition, u64>,
}

impl Record for Progress {
    const TABLE: &'static str = tessera_metadata::table!("saved-check", First);
    const REPEATABLE: bool = true;
}

/// How many of one partition's packs have been checked so far. The verdict on each is in its own record.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct PacksChecked {
    pub(super) count: u64,
    pub(super) damaged: u64,
    /// The last of them, unless they are none or all.
    pub(super) last: Option<Hash>,
    pub(super) is_all: bool,
}

/// Where a check saves its progress, and the version that it last wrote there.
pub(super) struct Saving {
    key: Key<Progress>,
    version: Option<Version>,
}

#[tessera_runtime::boxed]
impl Check<'_> {
    /// Makes this check save its progress. With `resume` it takes up that of the last check of this
    /// depth, and returns when that began. Otherwise it discards it.
    pub(super) async fn begin(&mut self, depth: Depth, resume: bool) -> Result<Option<Timestamp>> {
        let (metadata, key) =
            (self.metadata(), Key::<Progress>::new(Partition(0)).with([depth as u8]));
        let epoch = self.collector.store.objects().owner().epoch;
        let read = || async { Ok(metadata.get(&key).await?) };
        let mut saved = patiently(&self.collector.settings, read).await?;
        if let Some(unwanted) = saved.take_if(|saved| !resume || saved.value.epoch != epoch) {
            // A store that cannot be written to can still be checked.
            metadata.delete_if(&key, unwanted.version).await.ok();
        }
        let (saved, version) = saved.map(|saved| (saved.value, saved.version)).unzip();
        let began = saved.as_ref().map(|saved| saved.began);
        let new = Progress { epoch, began: Timestamp::now(), ..Progress::default() };
        *self.progress.get_mut() = saved.unwrap_or(new);
        *self.recovered.get_mut() = self.progress.get_mut().recovered_packs;
        *self.saving.get_mut() = Some(Saving { key, version });
        Ok(began)
    }

    /// Saves the progress if enough has been read since the last time.
    pub(super) async fn save_if_due(&self) {
        if let Ok(mut saving) = self.saving.try_lock()
            && saving.is_some()
            && self.effort.take_due()
            && let Err(error) = Box::pin(self.save(&mut saving)).await
        {
            tracing::warn!(%error, "a check goes on without having saved its progress");
        }
    }

    async fn save(&self, saving: &mut Option<Saving>) -> Result<()> {
        let Some(Saving { key, version }) = saving else { return Ok(()) };
        let recovered_packs = self.recovered.load(Relaxed);
        let progress = Progress { recovered_packs, ..self.progress.lock().clone() };
        // Only this process knows whether replicas differed in what it has read.
        self.metadata().confirm_current().await?;
        match self.metadata().put_if(key, *version, &progress).await?.version() {
            // Another check has begun since, and is the one to resume.
            None => *saving = None,
            written => *version = written,
        }
        Ok(())
    }

    pub(super) async fn discard_progress(&self) {
        if let Some(Saving { key, version: Some(version) }) = self.saving.lock().await.take() {
            self.metadata().delete_if(&key, version).await.ok();
        }
    }
}
