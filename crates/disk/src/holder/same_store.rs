//! How a disk tells its metadata store from a clone, which has the same id, epoch and records (`models/disk_clone.pml`).
//!
//! Only a new mark tells them apart. One does no harm, since the label keeps the mark before it, and the original
//! has that. So a disk makes one, and asks other machines' disks whether their store has it too.
//!
//! Invariant (saved): if two of them say no and none says yes, it makes no second mark and obeys no record.
//! One alone may itself be on the clone. While none can answer, as when all start together, it asks at each mark.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tessera_metadata::{Key, Partition};
use tokio::time::timeout;

use super::{Holder, Membership};
use crate::{DiskId, DiskRecord, DiskState, Error, Recalled, Result};

/// Among the first so many disks of the table, those of so many machines are asked.
const DISKS_READ: usize = 100;
const MACHINES_ASKED: usize = 5;
const PATIENCE: Duration = Duration::from_secs(1);

#[tessera_runtime::boxed]
impl Membership {
    pub(super) async fn recall(&self, disk: DiskId) -> Result<Recalled> {
        let mark = self.metadata.get(&DiskRecord::key(disk)).await?.map(|it| it.value.proof.mark);
        Ok(Recalled { store: self.identity.store, epoch: self.identity.epoch, mark })
    }
}

#[tessera_runtime::boxed]
impl Holder {
    /// Whether another machine's store has this disk's latest mark. It fails if this store must be a clone.
    pub(super) async fn compare_with_others(&self, membership: &Membership) -> Result<bool> {
        if self.is_vouched_for.load(SeqCst) {
            return Ok(false);
        }
        let table = Key::<DiskRecord>::new(Partition(0));
        let records = membership.metadata.scan(&table, None, DISKS_READ).await?;
        let is_asked = |it: &&DiskRecord| {
            it.state != DiskState::GivenUp
                && it.silent_since.is_none()
                && it.site.machine != self.site.machine
                && it.site.address != self.site.address
                && it.id != self.id
        };
        let others = records.iter().map(|(_, it)| &it.value).filter(is_asked);
        let others = BTreeMap::from_iter(others.map(|it| (&it.site.machine, it)));
        let ours = membership.recall(self.id).await?;
        let ask = |other: &DiskRecord| {
            let (disk, id) = (membership.connector.connect(other), self.id);
            async move { timeout(PATIENCE, disk.recall(id)).await }
        };
        let mut answers =
            FuturesUnordered::from_iter(others.into_values().take(MACHINES_ASKED).map(ask));
        let mut denials = 0;
        while let Some(answer) = answers.next().await {
            match answer {
                Ok(Ok(theirs)) if theirs == ours => return Ok(true),
                // After a restore, some have yet to hear of the new epoch.
                Ok(Ok(theirs)) if (theirs.store, theirs.epoch) == (ours.store, ours.epoch) => {
                    denials += 1
                }
                _ => {}
            }
        }
        // A mark that had timed out may have landed between the reads.
        if denials < 2 || membership.recall(self.id).await? != ours {
            return Ok(false);
        }
        self.forget_proof();
        Err(Error::misconfigured(
            "its metadata store is a copy of the one that the other disks use; name theirs",
        ))
    }
}
