//! How a disk proves its store, its id and its age (`models/disk_age.pml`).
//!
//! Invariant (saved): a new mark is synced to the label before it is swapped for the last in the disk's
//! record. So the record's mark is always on the true disk, and on no copy from before that mark.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use serde::{Deserialize, Serialize};
use tessera_metadata::{FormatLevel, Identity};
use tessera_runtime::{Timestamp, fault, random};
use tokio::time::{Duration, timeout};
use tokio_util::sync::CancellationToken;

use super::{Holder, Membership};
use crate::{DiskId, DiskRecord, DiskState, Error, Medium, Proof, Result};

const LABEL: &str = "label";
const MOST_PENDING_MARKS: usize = 256;
/// A label is a few kilobytes, and waits for no other write's turn. A disk that takes longer over it hangs.
const LONGEST_SAVE: Duration = Duration::from_secs(30);

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Label {
    pub(super) store: u128,
    pub(super) id: DiskId,
    /// The latest proof that was seen in the record.
    pub(super) last: Proof,
    /// The marks made since. A swap that timed out may still land, so there can be several.
    pending: Vec<u128>,
}

/// Checks of the label, one at a time: how many have begun, and the number of the last that has passed.
#[derive(Default)]
pub(super) struct SharedCheck {
    begun: AtomicU64,
    passed: tokio::sync::Mutex<u64>,
}

/// What a mark has shown.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    Current,
    /// The disk is old, is a clone that came second, or has been given up. It needs a new id.
    Superseded,
}

#[tessera_runtime::boxed]
impl Label {
    pub(super) async fn load(medium: &Medium) -> Result<Option<Self>> {
        medium.load(LABEL).await
    }

    /// Gives a medium a new id. Whatever volumes it has become spare copies.
    pub(crate) async fn write_new(medium: &Medium, identity: Identity) -> Result<()> {
        let _none_is_of_another_store = super::Volume::load_all(medium, identity.store).await?;
        let last = Proof { epoch: identity.epoch, ..Proof::default() };
        let label = Self { store: identity.store, id: DiskId(random()), last, pending: Vec::new() };
        medium.save(LABEL, &label).await
    }

    fn judge(&self, record: Option<&DiskRecord>, identity: Identity) -> Result<Verdict> {
        let behind = || {
            Error::misconfigured(
                "the metadata store is older than the disk; restore it, or name the right one",
            )
        };
        if self.store != identity.store {
            return Err(Error::misconfigured(
                "it belongs to another store; empty it to use it here",
            ));
        }
        if self.last.epoch > identity.epoch {
            return Err(behind());
        }
        let Some(DiskRecord { state, proof, .. }) = record else {
            let may_be_unknown = self.last.count == 0 || self.last.epoch < identity.epoch;
            return may_be_unknown.then_some(Verdict::Current).ok_or_else(behind);
        };
        let has_mark = proof.mark == self.last.mark || self.pending.contains(&proof.mark);
        match state {
            DiskState::GivenUp => Ok(Verdict::Superseded),
            _ if has_mark || fault::planted("BUG_AGE_UNCHECKED") => Ok(Verdict::Current),
            _ if proof.count > self.last.count => Ok(Verdict::Superseded),
            // The record comes from a backup, and the disk is no older than that.
            _ if proof.epoch < identity.epoch => Ok(Verdict::Current),
            _ => Err(behind()),
        }
    }
}

#[tessera_runtime::boxed]
impl Holder {
    /// Makes a new mark, and reports the disk's site and space with it.
    pub(crate) async fn mark(self: Arc<Self>, membership: Membership) -> Result<Verdict> {
        // A mark that waits for a store which is gone must not hold up those for its successor.
        let abandoned = CancellationToken::new();
        let _when_the_caller_leaves = abandoned.clone().drop_guard();
        self.change(move |holder| async move {
            let _turn = holder.marking.lock().await;
            let compare = || async {
                let comparison = holder.compare_with_others(&membership);
                abandoned.run_until_cancelled(comparison).await.ok_or_else(given_up)?
            };
            // The next mark would take the last one for the store's, and the original would then be behind.
            compare().await?;
            loop {
                if let Some(verdict) = holder.try_to_mark(&membership, &abandoned).await? {
                    if holder.membership().is_ok_and(|it| it.identity != membership.identity) {
                        holder.forget_proof();
                    }
                    if verdict == Verdict::Current && compare().await? {
                        holder.is_vouched_for.store(true, SeqCst);
                    }
                    *holder.proved.lock() = (verdict == Verdict::Current).then_some(membership);
                    return Ok(verdict);
                }
            }
        })
        .await
    }

    /// Gives `None` if someone else changed the record meanwhile.
    async fn try_to_mark(
        &self,
        membership: &Membership,
        abandoned: &CancellationToken,
    ) -> Result<Option<Verdict>> {
        let (Membership { metadata, identity, .. }, key) = (membership, DiskRecord::key(self.id));
        let read = futures::future::try_join(metadata.get(&key), metadata.stored_identity());
        let (seen, stored) = abandoned.run_until_cancelled(read).await.ok_or_else(given_up)??;
        if stored.is_some_and(|it| it.store == identity.store && it.epoch > identity.epoch) {
            return Err(Error::unavailable("its store has entered a later epoch"));
        }
        let (version, record) = seen.map(|it| (it.version, it.value)).unzip();
        self.check_label().await?;
        let mut label = self.label.lock().clone();
        let verdict = label.judge(record.as_ref(), *identity);
        if verdict != Ok(Verdict::Current) {
            self.forget_proof();
            return verdict.map(Some);
        }
        if let Some(record) = record.as_ref().filter(|it| label.pending.contains(&it.proof.mark)) {
            (label.last, label.pending) = (record.proof, Vec::new());
        }
        let proof = Proof { epoch: identity.epoch, mark: random(), count: label.last.count + 1 };
        label.pending.truncate(MOST_PENDING_MARKS);
        label.pending.insert(0, proof.mark);
        // A disk that takes no writes, as after its file system has turned read-only, must come to be replaced.
        let saved = {
            let mut save = pin!(self.medium.save(LABEL, &label));
            match timeout(LONGEST_SAVE, &mut save).await {
                Ok(saved) => saved,
                Err(_) => {
                    tracing::warn!(disk = %self.id, path = self.site.path, "a disk's writes hang");
                    self.forget_proof();
                    save.await
                }
            }
        };
        if saved.as_ref().is_err_and(|error| *error != Error::Full) {
            self.forget_proof();
        }
        saved?;
        *self.label.lock() = label;

        let record = record.unwrap_or_else(|| DiskRecord::new(self.id));
        let record = DiskRecord {
            // Writes can then resume with no worker. Later marks leave it, since they show no way in.
            silent_since: record.silent_since.filter(|_| self.membership().is_ok()),
            id: self.id,
            site: self.site.clone(),
            space: self.medium.space(),
            marked_at: Timestamp::now(),
            proof,
            start: Some(self.start),
            format_level: Some(FormatLevel::NEWEST),
            ..record
        };
        let swap = tessera_runtime::Reserve::open_to(metadata.put_if(&key, version, &record));
        let swapped = abandoned.run_until_cancelled(swap).await.ok_or_else(given_up)??;
        Ok(swapped.is_committed().then_some(Verdict::Current))
    }

    /// Like [`Self::check_label`], but any check that begins from now on will do. Every node asks the places.
    pub(super) async fn check_label_with_others(&self) -> Result<()> {
        let SharedCheck { begun, passed } = &self.shared_check;
        let too_early = begun.load(SeqCst);
        let mut passed = passed.lock().await;
        if *passed <= too_early {
            let number = begun.fetch_add(1, SeqCst) + 1;
            self.check_label().await?;
            *passed = number;
        }
        Ok(())
    }

    /// Makes sure that the medium has not been emptied, unmounted or put back while we ran.
    /// Whoever is about to acknowledge a write or to report an absence calls this last.
    pub(super) async fn check_label(&self) -> Result<()> {
        let known = self.label.lock().clone();
        let is_ours = |found: Label| {
            // A mark may have been made since we looked at what is known.
            found.id == known.id
                && (found.last.count > known.last.count
                    || found.last == known.last
                        && known.pending.first().is_none_or(|it| found.pending.contains(it)))
        };
        if Label::load(&self.medium).await?.is_some_and(is_ours) {
            return Ok(());
        }
        self.forget_proof();
        Err(Error::NoSuchDisk { disk: self.id })
    }
}

fn given_up() -> Error {
    Error::unavailable("nobody waits for this mark")
}
