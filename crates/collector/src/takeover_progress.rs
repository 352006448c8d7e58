//! Saves how far a restore or a takeover has compared its records with the cells, for `--resume`.
//!
//! Invariant (saved): progress is taken up only from the attempt just before this one, which did not
//! open the store, and only if no other store has claimed a cell since. So nobody has deleted an
//! object in between, except one that was in the deletion log already.

use std::collections::BTreeSet;

use parking_lot::{Mutex, MutexGuard};
use serde::{Deserialize, Serialize};
use tessera_metadata::{Key, Metadata, Partition, Record, Version};
use tessera_store::Store;

use crate::checkpoint_policy::ReadCount;
use crate::{Relinked, Result};

/// How many records are read, at least, between two saves.
const UNSAVED_RECORDS: u64 = 500;

/// With more doubtful packs than this the progress would not fit in a record, and is not saved.
const MOST_DOUBTFUL_PACKS: usize = 20_000;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Done {
    /// Of the attempt that saved this.
    epoch: u64,
    /// How many partitions, from the first, have had their damaged pack records removed.
    pub(crate) mended_partitions: usize,
    /// The start of the cells' listing, whose objects have been compared with their records.
    pub(crate) listed: ListingPrefix,
    pub(crate) is_all_listed: bool,
    /// How many partitions, from the first, have had each of their pack records accounted for.
    pub(crate) accounted_partitions: usize,
    pub(crate) relinked: Relinked,
    /// The partitions in which every root is whole.
    pub(crate) whole_partitions: BTreeSet<Partition>,
    pub(crate) recovered_files: u64,
}

impl Record for Done {
    const TABLE: &'static str = tessera_metadata::table!("saved-takeover", First);
    const REPEATABLE: bool = true;
}

/// Identifies the first objects of a listing. No order is promised, so a count would not do.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ListingPrefix {
    pub(crate) objects: usize,
    /// The sum of a hash of each one's key and length.
    digest: u64,
}

impl ListingPrefix {
    pub(crate) fn add(&mut self, hash: u64) {
        self.objects += 1;
        self.digest = self.digest.wrapping_add(hash);
    }
}

/// The progress of [`relink`](crate::relink) and [`find_unreadable`](crate::Collector::find_unreadable).
pub struct TakeoverProgress {
    done: Mutex<Done>,
    pub(crate) effort: ReadCount,
    /// Where it is saved, if it is, and the version that was last written there.
    saving: tokio::sync::Mutex<Option<(Metadata, Option<Version>)>>,
}

fn key() -> Key<Done> {
    Key::new(Partition(0))
}

#[tessera_runtime::boxed]
impl TakeoverProgress {
    /// Progress that starts from nothing and is never saved.
    pub fn unsaved() -> Self {
        Self {
            done: Mutex::default(),
            effort: ReadCount::new(UNSAVED_RECORDS),
            saving: None.into(),
        }
    }

    /// Takes up what the attempt at `interrupted_epoch` saved. Anything else is discarded.
    pub async fn begin(store: &Store, interrupted_epoch: Option<u64>) -> Result<Self> {
        let (metadata, mut new) = (store.metadata(), Self::unsaved());
        let mut saved = metadata.get(&key()).await?;
        if saved.take_if(|saved| Some(saved.value.epoch) != interrupted_epoch).is_some() {
            metadata.delete(&key()).await?;
        }
        let (done, version) = saved.map(|saved| (saved.value, saved.version)).unzip();
        let epoch = store.objects().owner().epoch;
        *new.done.get_mut() = Done { epoch, ..done.unwrap_or_default() };
        *new.saving.get_mut() = Some((metadata.clone(), version));
        if version.is_some() {
            new.save().await?;
        }
        Ok(new)
    }

    /// Removes the saved progress. Whoever mends what this attempt has found must start afresh.
    pub async fn discard(self) -> Result<()> {
        if let Some((metadata, Some(_))) = self.saving.lock().await.take() {
            metadata.delete(&key()).await?;
        }
        Ok(())
    }

    pub(crate) fn done(&self) -> MutexGuard<'_, Done> {
        self.done.lock()
    }

    /// Saves the progress if enough has been read since the last time.
    pub(crate) async fn save_if_due(&self) -> Result<()> {
        if self.effort.take_due() { Box::pin(self.save()).await } else { Ok(()) }
    }

    async fn save(&self) -> Result<()> {
        let mut saving = self.saving.lock().await;
        let Some((metadata, version)) = &mut *saving else { return Ok(()) };
        if self.done().relinked.doubtful.len() <= MOST_DOUBTFUL_PACKS {
            let done = self.done().clone();
            match metadata.put_if(&key(), *version, &done).await?.version() {
                // Another attempt has begun, and this one will not be able to open the store.
                None => *saving = None,
                written => *version = written,
            }
        }
        Ok(())
    }
}
