//! Checks the copies of one volume against each other, and mends them (`models/volume_evidence.pml`).
//!
//! Invariant (saved): whatever cannot be checked or mended is stored as a doubt of that copy, or the check fails.
//! One bad object or holder stops the check of no other.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use tessera_disk::{DiskId, Doubt, Error, Result, Scope, VolumeRecord};
use tessera_metadata::Metadata;
use tessera_runtime::{Throttle, Timestamp, fault};
use tokio::time::Instant;

use crate::fleet::Fleet;
use crate::refill::{CALL_TIME, Listing, Listings, is_beyond_mending, union};
use crate::{Need, Repair, within};

/// Once a disk has failed so many objects of a copy, or taken this long over them, the rest is left in doubt.
const MOST_FAILURES: usize = 64;
const LONGEST_FAILING: Duration = Duration::from_secs(180);

/// What went wrong with one object of one copy.
enum Flaw {
    /// The disk could not read it, or could not take a sound copy.
    OfDisk(Error),
    /// No disk has a sound copy.
    Lost,
    /// The metadata store could not say whether it is needed.
    Unknown(Error),
}

/// One volume's check.
struct Check<'a> {
    repair: &'a Repair,
    ledger: Metadata,
    fleet: &'a Fleet,
    volume: &'a VolumeRecord,
    listings: Listings,
    unlisted: BTreeMap<DiskId, Error>,
}

#[tessera_runtime::boxed]
impl Repair {
    /// Checks these disks' copies, and ends each doubt that they pass. It fails only if a doubt cannot be stored.
    pub(crate) async fn check(
        &self,
        fleet: &Fleet,
        volume: &VolumeRecord,
        copies: Vec<(DiskId, Scope)>,
    ) -> Result<()> {
        let ledger = self.ledger().await?;
        let keys = Vec::from_iter(copies.iter().map(|(disk, _)| Doubt::key(volume.id, *disk)));
        let doubts = ledger.get_many(&keys).await?;
        let (listings, unlisted) = self.list(fleet, volume, false).await;
        let check = &Check { repair: self, ledger, fleet, volume, listings, unlisted };
        let checks = copies.into_iter().zip(doubts).map(|((disk, scope), doubt)| async move {
            let doubt = doubt.filter(|it| scope.clone().and(it.value.scope.clone()) == scope);
            match (check.passes(disk, scope).await?, doubt) {
                (true, Some(doubt)) => Doubt::end(&check.ledger, &doubt).await,
                _ => Ok(()),
            }
        });
        join_all(checks).await.into_iter().collect()
    }

    /// Whether a complete holder that lacks an object must get it. What was deleted while a holder was away must
    /// not spread from there, nor may the uploads that a full disk has refused take its reserve.
    pub(crate) async fn is_owed(
        &self,
        fleet: &Fleet,
        disk: DiskId,
        name: &str,
        bytes: u64,
    ) -> Result<bool> {
        Ok(match self.needs.need_of(name).await? {
            Need::Live => true,
            Need::Pending => fleet.get(disk).is_some_and(|it| it.space.free_bytes >= bytes),
            Need::Trashed | Need::None => false,
        })
    }
}

#[tessera_runtime::boxed]
impl Check<'_> {
    async fn passes(&self, disk: DiskId, scope: Scope) -> Result<bool> {
        let waiting = |scope| Doubt::new(self.volume.id, disk, scope);
        let Some(own) = self.listings.get(&disk) else {
            let doubt = match self.unlisted.get(&disk) {
                // The record has changed, and the worker will soon know.
                None | Some(Error::NotHeld { .. }) => waiting(scope),
                Some(error) => failing(waiting(scope), format!("it cannot be listed: {error}")),
            };
            return doubt.raise(&self.ledger).await.map(|()| false);
        };
        let (mut flaws, mut failures, mut failing_for) = (0, 0, Duration::ZERO);
        let throttle = Throttle::new(Some(self.repair.settings.scrub_bytes_per_second));
        for (name, bytes) in union(&self.listings) {
            if own.objects.get(&name) == Some(&bytes) && !scope.reads(&name) {
                continue;
            }
            throttle.admit(bytes).await;
            let began = Instant::now();
            let Err(flaw) = self.make_sound((disk, own), &name, bytes).await else { continue };
            flaws += 1;
            if !matches!(flaw, Flaw::Lost) {
                (failures, failing_for) = (failures + 1, failing_for + began.elapsed());
            }
            let doubt = waiting(Scope::of(&name));
            let doubt = match flaw {
                Flaw::OfDisk(error) => failing(doubt, format!("{name}: {error}")),
                Flaw::Unknown(error) => Doubt { cause: Some(format!("{name}: {error}")), ..doubt },
                Flaw::Lost => {
                    self.repair.done.lock().unmendable_copies += u64::from(scope == Scope::Bytes);
                    let cause = format!("no disk has a sound copy of {name}; run `tessera check`");
                    Doubt { cause: Some(cause), ..doubt }
                }
            };
            let (volume, cause) = (self.volume.id, &doubt.cause);
            tracing::warn!(%volume, %disk, cause, "a copy could not be checked or mended");
            // By then the doubt is of the whole copy.
            if flaws <= MOST_FAILURES && !fault::planted("BUG_FAILED_CHECK_COUNTS") {
                doubt.raise(&self.ledger).await?;
            }
            if failures >= MOST_FAILURES || failing_for > LONGEST_FAILING {
                return waiting(scope).raise(&self.ledger).await.map(|()| false);
            }
        }
        if !self.has_witness().await {
            return waiting(Scope::Listing).raise(&self.ledger).await.map(|()| false);
        }
        Ok(flaws == 0)
    }

    async fn make_sound(
        &self,
        (disk, own): (DiskId, &Listing),
        name: &str,
        bytes: u64,
    ) -> Result<(), Flaw> {
        let (repair, id) = (self.repair, self.volume.id);
        if own.objects.contains_key(name) {
            match within(CALL_TIME, own.disk.verify(id, name)).await {
                // One that is gone has been deleted since the listing, and must not be fetched again.
                Ok(_) | Err(Error::NotFound { .. } | Error::NotHeld { .. }) => return Ok(()),
                Err(Error::Damaged { .. }) => {}
                Err(error) => return Err(Flaw::OfDisk(error)),
            }
        } else if !repair.is_owed(self.fleet, disk, name, bytes).await.map_err(Flaw::Unknown)? {
            return Ok(());
        }
        let Err(error) = repair.mend(&*own.disk, id, name, bytes).await else { return Ok(()) };
        let is_lost = is_beyond_mending(&self.listings, id, name).await;
        match repair.needs.need_of(name).await.map_err(Flaw::Unknown)? {
            Need::None => Ok(()),
            // Its upload may have been refused, or its pack been healed.
            Need::Pending | Need::Trashed if is_lost => Ok(()),
            Need::Live if is_lost => Err(Flaw::Lost),
            _ => Err(Flaw::OfDisk(error)),
        }
    }

    /// Whether the listings have every acknowledged object. That takes all complete holders, or one that counts.
    async fn has_witness(&self) -> bool {
        let (heard, unheard): (Vec<_>, Vec<_>) =
            self.fleet.awaited(self.volume).partition(|it| self.listings.contains_key(it));
        if unheard.is_empty() || fault::planted("BUG_ANY_WITNESS") {
            return true;
        }
        for witness in heard {
            // The evidence was read before the listing, so this shows whether the witness restarted in between.
            let found = within(CALL_TIME, self.listings[&witness].disk.describe()).await;
            if found.is_ok_and(|it| self.fleet.compared.covers(witness, it.start))
                && self.fleet.doubt(self.volume.id, witness).is_none()
            {
                return true;
            }
        }
        false
    }
}

fn failing(doubt: Doubt, cause: String) -> Doubt {
    let now = Timestamp::now();
    Doubt { cause: Some(cause), failures: Some((now, now)), ..doubt }
}
