//! How a holder obeys a volume's record (`models/volume.pml`, `disk_restore.pml` and `disk_return.pml`).
//!
//! Invariant (saved): a holder takes a write only if it has read the record since it started, and the
//! record's seal waits for the writes under way. It erases only on an order that names its own stay, and that
//! a caller with the second key repeats: any node can write a record, and the store may be a clone. Where
//! the record knows less than the disk, as after a restore, the disk tells it and erases nothing.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tessera_runtime::{Reserve, fault};
use tokio::sync::{Mutex as Turn, RwLock};

use super::mending::Sources;
use super::objects::folder_of;
use super::{Holder, Membership};
use crate::{
    DiskRecord, DiskState, Error, Fill, Generation, Holding, Medium, Result, VolumeId, VolumeRecord,
};

const RECORDS: &str = "records/";
const AT_ONCE: usize = 8;

/// What a holder knows of one volume.
#[derive(Default)]
pub(super) struct Volume {
    /// The latest record that named this disk, as it is on the medium. After an erasure it stays, so
    /// that no older record can make the disk a holder again. It orders this disk to erase only if a caller has too.
    pub(super) record: Mutex<Option<VolumeRecord>>,
    /// Whether the record has been read since the server started.
    pub(super) is_followed: AtomicBool,
    /// Whoever relies on the record holds this for reading, and whoever changes it for writing.
    pub(super) steady: RwLock<()>,
    /// Records are obeyed in the order in which they were read.
    following: Turn<()>,
    pub(super) fill: Mutex<Fill>,
    pub(super) sources: Mutex<Option<Sources>>,
}

#[tessera_runtime::boxed]
impl Volume {
    pub(super) async fn load_all(
        medium: &Medium,
        store: u128,
    ) -> Result<BTreeMap<VolumeId, Arc<Self>>> {
        let mut volumes = BTreeMap::new();
        for (name, _) in medium.bucket.list(RECORDS).try_collect::<Vec<_>>().await? {
            let Some((owner, record)) = medium.load::<(u128, VolumeRecord)>(&name).await? else {
                continue;
            };
            if owner != store {
                return Err(Error::misconfigured("it has volumes of another store"));
            }
            let (id, record) = (record.id, Mutex::new(Some(record)));
            volumes.insert(id, Arc::new(Self { record, ..Self::default() }));
        }
        Ok(volumes)
    }

    pub(super) fn says(&self, test: impl FnOnce(&VolumeRecord) -> bool) -> bool {
        self.record.lock().as_ref().is_some_and(test)
    }
}

#[tessera_runtime::boxed]
impl Holder {
    pub(super) fn volume(&self, id: VolumeId) -> Arc<Volume> {
        self.volumes.lock().entry(id).or_default().clone()
    }

    pub(super) fn records(&self) -> Vec<VolumeRecord> {
        self.volumes.lock().values().filter_map(|it| it.record.lock().clone()).collect()
    }

    /// Follows each record that differs from the disk's copy, in case nobody said that it had changed.
    pub(crate) async fn follow_all(self: Arc<Self>) -> Result<()> {
        let (metadata, mut held) = (self.membership()?.metadata, self.records());
        held.retain(|it| {
            it.erasure(self.id).is_none() || !self.volume(it.id).is_followed.load(SeqCst)
        });
        let keys = Vec::from_iter(held.iter().map(|it| VolumeRecord::key(&metadata, it.id)));
        let stored = metadata.get_many(&keys).await?;
        let due = held.into_iter().zip(stored).filter(|(held, stored)| {
            // A disk with a new id is in no record, and may have a copy to offer.
            stored.as_ref().is_none_or(|it| it.value != *held) || held.held_since(self.id).is_none()
        });
        let due = Vec::from_iter(due.map(|(held, _)| self.follow(held.id)));
        let outcomes: Vec<_> = stream::iter(due).buffer_unordered(AT_ONCE).collect().await;
        outcomes.into_iter().try_for_each(|outcome| outcome.map(drop))
    }

    pub(super) async fn follow(self: &Arc<Self>, id: VolumeId) -> Result<VolumeRecord> {
        self.change(move |holder| async move { holder.obey(id, None).await }).await
    }

    /// Like [`Self::follow`], within a change. The caller may want the copy of the stay that it `erases` gone.
    pub(super) async fn obey(
        &self,
        id: VolumeId,
        erases: Option<Generation>,
    ) -> Result<VolumeRecord> {
        let volume = self.volume(id);
        let _turn = volume.following.lock().await;
        // Those who have waited must not each wait again for a metadata store that has been replaced.
        let membership = self.membership()?;
        let held = volume.record.lock().clone();
        let record = self.agree(&membership, id, held.as_ref()).await?;
        let is_new = held.as_ref().is_none_or(|it| it.held_since(self.id).is_none());
        if is_new && (!record.is_sealed || record.spares.iter().any(|it| it.disk == self.id)) {
            self.refuse_if_draining(&membership).await?;
        }
        let is_named = record.disks().any(|disk| disk == self.id);
        // Having nothing and being unnamed, it only has to stop calling itself a holder.
        let is_stale = held.as_ref().is_some_and(|it| it.erasure(self.id).is_none());
        let repeated = [erases, held.as_ref().and_then(|it| it.erasure(self.id))];
        let mut kept = record.clone();
        kept.erasures.retain(|it| it.disk != self.id || repeated.contains(&Some(it.since)));
        if held.as_ref() != Some(&kept) && (is_named || is_stale) {
            let _alone = volume.steady.write().await;
            self.check_label().await?;
            let name = format!("{RECORDS}{id}");
            self.medium.save(&name, &(membership.identity.store, &kept)).await?;
            *volume.record.lock() = Some(kept);
        }
        if volume.says(|it| it.erasure(self.id).is_some()) {
            self.erase(id).await?;
        } else if !record.is_sealed && !volume.is_followed.load(SeqCst) {
            let sizes = self.files(id, "").await?.into_iter().map(|(_, bytes)| bytes);
            *volume.fill.lock() = Fill { objects: sizes.len() as u64, bytes: sizes.sum() };
        }
        volume.is_followed.store(true, SeqCst);
        Ok(record)
    }

    /// A node or a repair may name this disk in a volume long after it chose it. The disk looks for a drain after
    /// that write, and the drain for volumes after its own, so one sees the other (`models/disk_drain.pml`).
    async fn refuse_if_draining(&self, Membership { metadata, .. }: &Membership) -> Result<()> {
        match metadata.get(&DiskRecord::key(self.id)).await?.map(|it| it.value.state) {
            Some(DiskState::Draining) => Err(Error::unavailable("it is being drained")),
            _ => Ok(()),
        }
    }

    /// Reads the record, and first corrects it if the disk knows better.
    async fn agree(
        &self,
        Membership { metadata, identity, .. }: &Membership,
        id: VolumeId,
        held: Option<&VolumeRecord>,
    ) -> Result<VolumeRecord> {
        loop {
            let seen = VolumeRecord::read(metadata, id).await?;
            let (version, stored) = seen.map(|it| (it.version, it.value)).unzip();
            let corrected = match (stored, held) {
                (None, None) => return Err(Error::NotHeld { volume: id }),
                (stored, Some(held))
                    if stored.as_ref().is_none_or(|it| it.generation < held.generation) =>
                {
                    if held.generation.epoch >= identity.epoch {
                        return Err(Error::misconfigured(
                            "the metadata store is older than the disk",
                        ));
                    }
                    held.restored(identity.epoch)
                }
                (stored, _) => {
                    let stored = stored.expect("the arms above take every absence");
                    if !self.is_misjudged(&stored, held).await? {
                        return Ok(stored);
                    }
                    let mut record = stored.next(identity.epoch);
                    record.forget(self.id);
                    let since = record.generation;
                    record.holders.push(Holding { disk: self.id, since, is_complete: false });
                    record
                }
            };
            let key = VolumeRecord::key(metadata, id);
            let _read_again = Reserve::open_to(metadata.put_if(&key, version, &corrected)).await?;
        }
    }

    /// Whether the record counts on a stay that has ended, or overlooks one that is here.
    async fn is_misjudged(
        &self,
        stored: &VolumeRecord,
        held: Option<&VolumeRecord>,
    ) -> Result<bool> {
        let erased = held.and_then(|it| it.erasure(self.id));
        let stay = held.and_then(|it| it.held_since(self.id));
        Ok(match (stored.held_since(self.id), stored.erasure(self.id)) {
            (Some(since), _) => {
                held.is_some_and(|it| it.generation >= since) && stay != Some(since)
            }
            (None, Some(order)) => {
                Some(order) < stay && !fault::planted("BUG_ORDER_NAMES_NO_GENERATION")
            }
            (None, None) => erased.is_none() && !self.files(stored.id, "").await?.is_empty(),
        })
    }

    /// What the file system can neither read nor remove is as good as erased.
    async fn erase(&self, id: VolumeId) -> Result<()> {
        let bucket = &self.medium.bucket;
        let delete = |(name, _): (String, u64)| async move {
            let Err(error) = bucket.delete(&name).await else { return Ok(()) };
            match bucket.get(&name, 0..1).await {
                Err(tessera_objects::Error::Unreadable { .. }) => Ok(()),
                _ => Err(error),
            }
        };
        Ok(bucket.list(&folder_of(id)).try_for_each_concurrent(AT_ONCE, delete).await?)
    }
}
