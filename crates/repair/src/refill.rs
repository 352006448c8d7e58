//! Brings one volume onto the disks of its plan, in the order of `models/volume.pml`.
//!
//! Invariant (saved): a volume is sealed in its record and then at each holder, before that holder is listed.
//! A disk becomes complete only after it has read back all that two complete holders listed, unless one
//! holder never took the volume. A holder is dropped only in the same write, which is on condition of the record that was sealed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use tessera_disk::{
    COPIES, Disk, DiskId, Error, Holding, Mended, Result, Tenure, VolumeId, VolumeRecord,
};
use tessera_metadata::Versioned;
use tessera_runtime::{Throttle, fault, patiently};

use crate::fleet::Fleet;
use crate::plan::Plan;
use crate::{Need, Repair, within};

/// How many listings it takes to be sure of what a volume has.
const WITNESSES: usize = 2;
const OBJECTS_AT_ONCE: usize = 2;
pub(crate) const CALL_TIME: Duration = Duration::from_secs(60);
/// After a failure a spare reads all that it has again, so a passing one is waited out.
const MEND_PATIENCE: Duration = Duration::from_secs(1);
const MEND_TIME: Duration = Duration::from_secs(300);

/// How an attempt has ended, if no call has failed.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Outcome {
    Done,
    /// The record has changed meanwhile, and must be planned for again.
    Overtaken,
    /// All that can be copied has been. For this reason the copies cannot be called complete.
    Unfinished(String),
}

/// What one disk has of a volume.
pub(crate) struct Listing {
    pub(crate) disk: Arc<dyn Disk>,
    pub(crate) objects: BTreeMap<String, u64>,
}

pub(crate) type Listings = BTreeMap<DiskId, Listing>;

/// Every name that any disk has listed, with its greatest length, since a damaged copy may be shorter.
pub(crate) fn union(listings: &Listings) -> BTreeMap<String, u64> {
    let mut union = BTreeMap::new();
    for (name, &bytes) in listings.values().flat_map(|it| &it.objects) {
        union.entry(name.clone()).and_modify(|it: &mut u64| *it = bytes.max(*it)).or_insert(bytes);
    }
    union
}

#[tessera_runtime::boxed]
impl Repair {
    /// `planned_for` is the record for which the plan was made.
    pub(crate) async fn refill(
        &self,
        fleet: &Fleet,
        planned_for: &VolumeRecord,
        plan: &Plan,
    ) -> Result<Outcome> {
        let Some(sealed) = self.seal(planned_for, plan).await? else {
            return Ok(Outcome::Overtaken);
        };
        let record = &sealed.value;
        let (listings, _) =
            self.list(fleet, record, !fault::planted("BUG_SEAL_ONLY_IN_RECORD")).await;
        fault::gate("repair-listed").await;
        if let Some(disk) = plan.targets(record).find(|disk| !listings.contains_key(disk)) {
            return Err(Error::unavailable(format!("the spare {disk} does not answer")));
        }
        let fills =
            plan.keepers.iter().map(|disk| self.fill(fleet, (record, plan), &listings, *disk));
        // A keeper that fails must not keep the others from getting their copies.
        let fills = join_all(fills).await.into_iter().collect::<Result<Vec<_>>>()?;
        let unsent = fills.into_iter().flatten().next();
        fault::gate("repair-copied").await;

        let doubt = match unsent {
            Some(name) => Some(format!("no disk can send {name}; run `tessera check`")),
            None if fleet.was_never_taken(record, self.epoch) => None,
            None => doubt(fleet, record, &listings),
        };
        let next = conclude(record.next(self.epoch), plan, &listings, doubt.is_none());
        if (&next.holders, &next.spares) != (&record.holders, &record.spares) {
            let Some(stored) = self.swap(&sealed, next).await? else {
                return Ok(Outcome::Overtaken);
            };
            let is_ours = |it: &&Tenure| !record.erasures.contains(it);
            let ordered = Vec::from_iter(stored.value.erasures.iter().filter(is_ours).copied());
            self.announce(fleet, &stored, &ordered).await?;
        }
        // Otherwise the same plan would be tried again at once.
        let unheard =
            plan.keepers.iter().find(|it| fleet.answers(**it) && !listings.contains_key(it));
        let doubt = doubt.or(unheard.map(|disk| format!("disk {disk} has not listed it")));
        Ok(doubt.map_or(Outcome::Done, Outcome::Unfinished))
    }

    /// Seals the record and names the spares in it, so that no copy is ever made that it does not know of.
    async fn seal(
        &self,
        planned_for: &VolumeRecord,
        plan: &Plan,
    ) -> Result<Option<Versioned<VolumeRecord>>> {
        let seen = VolumeRecord::read(&self.metadata, planned_for.id).await?;
        let Some(seen) = seen.filter(|it| it.value == *planned_for) else { return Ok(None) };
        let new =
            Vec::from_iter(plan.keepers.iter().filter(|it| seen.value.held_since(**it).is_none()));
        if seen.value.is_sealed && new.is_empty() {
            return Ok(Some(seen));
        }
        let mut record = seen.value.next(self.epoch);
        let since = record.generation;
        record.spares.extend(new.into_iter().map(|&disk| Tenure { disk, since }));
        self.swap(&seen, record).await
    }

    async fn swap(
        &self,
        seen: &Versioned<VolumeRecord>,
        value: VolumeRecord,
    ) -> Result<Option<Versioned<VolumeRecord>>> {
        let key = VolumeRecord::key(&self.metadata, value.id);
        let outcome = self.metadata.put_if(&key, Some(seen.version), &value).await?;
        Ok(outcome.version().map(|version| Versioned { value, version }))
    }

    /// The listings of the holders and spares that answer, each of which may first be made to follow the record.
    /// With them come the errors of those that have failed.
    pub(crate) async fn list(
        &self,
        fleet: &Fleet,
        record: &VolumeRecord,
        seals: bool,
    ) -> (Listings, BTreeMap<DiskId, Error>) {
        let asked =
            record.disks().filter(|it| record.held_since(*it).is_some() && fleet.answers(*it));
        let list = async |disk: Arc<dyn Disk>| {
            if seals
                && within(CALL_TIME, disk.follow(record.id)).await?.generation < record.generation
            {
                return Err(Error::NotHeld { volume: record.id });
            }
            let objects = within(CALL_TIME, disk.list(record.id, "")).await?;
            Ok(Listing { disk, objects: objects.into_iter().collect() })
        };
        let asked = Vec::from_iter(asked.filter_map(|id| fleet.get(id)));
        let answers = Vec::from_iter(asked.iter().map(|it| list(self.connector.connect(it))));
        let (mut listings, mut failures) = (Listings::new(), BTreeMap::new());
        for (found, answer) in asked.into_iter().zip(join_all(answers).await) {
            match answer {
                Ok(listing) => drop(listings.insert(found.id, listing)),
                Err(error) => drop(failures.insert(found.id, error)),
            }
        }
        (listings, failures)
    }

    /// Gives one keeper what it lacks. Returns the needed objects that no disk could send.
    async fn fill(
        &self,
        fleet: &Fleet,
        (record, plan): (&VolumeRecord, &Plan),
        listings: &Listings,
        keeper: DiskId,
    ) -> Result<Vec<String>> {
        let Some(own) = listings.get(&keeper) else { return Ok(Vec::new()) };
        let throttle = &Throttle::new(Some(self.settings.repair_bytes_per_second));
        let is_complete = record.is_complete_on(keeper);
        let due = union(listings)
            .into_iter()
            .filter(|(name, bytes)| !is_complete || own.objects.get(name) != Some(bytes));
        let copies = stream::iter(due).map(|(name, bytes)| async move {
            let (having, lacking): (Vec<DiskId>, _) =
                listings.keys().partition(|disk| listings[disk].objects.contains_key(&name));
            let denials = lacking.into_iter().filter(|disk| record.is_complete_on(*disk)).count();
            // A file may yet be mended from the trash, so that is not erased with the disks that leave.
            let would_be_erased = having.iter().any(|disk| !plan.keepers.contains(disk));
            if (is_complete || denials >= WITNESSES)
                && !self.is_owed(fleet, keeper, &name, bytes).await?
                && !(would_be_erased && self.needs.need_of(&name).await? == Need::Trashed)
            {
                return Ok(None);
            }
            throttle.admit(bytes).await;
            match self.mend(&*own.disk, record.id, &name, bytes).await {
                Ok(()) => Ok(None),
                Err(error) if !is_beyond_mending(listings, record.id, &name).await => Err(error),
                // A damaged object goes to the trash when its files have been uploaded again or purged.
                Err(_) => Ok(match self.needs.need_of(&name).await? {
                    Need::Live | Need::Pending => Some(name),
                    Need::Trashed | Need::None => None,
                }),
            }
        });
        copies
            .buffer_unordered(OBJECTS_AT_ONCE)
            .try_filter_map(async |it| Ok(it))
            .try_collect()
            .await
    }

    /// Has one disk make sure of its copy, and counts what that took.
    pub(crate) async fn mend(
        &self,
        disk: &dyn Disk,
        volume: VolumeId,
        name: &str,
        bytes: u64,
    ) -> Result<()> {
        let may_pass = |error: &Error| matches!(error, Error::Unavailable { .. });
        let mend = || within(MEND_TIME, disk.mend(volume, name));
        let mended = patiently(MEND_PATIENCE, may_pass, mend).await?;
        let mut done = self.done.lock();
        done.copied_bytes += if mended == Mended::WasSound { 0 } else { bytes };
        done.damaged_copies += u64::from(mended == Mended::WasDamaged);
        Ok(())
    }

    /// Tells the holders of a new record, and only then those that must erase. So at every moment the
    /// disks alone can say where the volume is. Orders that have been obeyed, or cannot be, leave the record.
    ///
    /// Only the erasures that the caller has just `ordered` are passed on. Anyone may have written the others, so
    /// those disks offer their copies, which are then compared like any.
    pub(crate) async fn announce(
        &self,
        fleet: &Fleet,
        stored: &Versioned<VolumeRecord>,
        ordered: &[Tenure],
    ) -> Result<()> {
        let record = &stored.value;
        let tell = |id: DiskId| async move {
            let Some(found) = fleet.get(id).filter(|_| fleet.answers(id)) else { return Ok(()) };
            let disk = self.connector.connect(found);
            match ordered.iter().find(|it| it.disk == id) {
                Some(order) => within(CALL_TIME, disk.erase(record.id, order.since)).await,
                None => within(CALL_TIME, disk.follow(record.id)).await,
            }
            .map(drop)
        };
        try_join_all(record.holders.iter().map(|it| tell(it.disk))).await?;
        if record.erasures.is_empty() {
            return Ok(());
        }
        if !ordered.is_empty() {
            self.needs.confirm_may_erase().await?;
        }
        // A disk that misses its order offers its copy when it returns, and is given another.
        try_join_all(record.erasures.iter().map(|it| tell(it.disk))).await?;
        self.swap(stored, VolumeRecord { erasures: Vec::new(), ..record.next(self.epoch) }).await?;
        let others = record.erasures.iter().filter(|it| !ordered.contains(it));
        try_join_all(others.map(|it| tell(it.disk))).await.map(drop)
    }
}

/// Whether every disk that was listed now says that its copy is gone or damaged.
pub(crate) async fn is_beyond_mending(listings: &Listings, volume: VolumeId, name: &str) -> bool {
    let checks = listings.values().map(|it| within(CALL_TIME, it.disk.verify(volume, name)));
    join_all(checks).await.iter().all(|found| {
        matches!(found, Err(Error::NotFound { .. } | Error::Damaged { .. } | Error::NotHeld { .. }))
    })
}

/// Why these listings may lack an acknowledged object, if they may.
fn doubt(fleet: &Fleet, record: &VolumeRecord, listings: &Listings) -> Option<String> {
    let complete =
        BTreeSet::from_iter(record.holders.iter().filter(|it| it.is_complete).map(|it| it.disk));
    let (heard, unheard): (Vec<DiskId>, _) =
        complete.iter().partition(|it| listings.contains_key(it));
    let witnesses = if fault::planted("BUG_ONE_LISTING") { 1 } else { WITNESSES };
    match unheard.iter().find(|disk| !fleet.is_given_up(**disk)) {
        _ if heard.len() >= witnesses => None,
        Some(disk) => Some(format!(
            "it waits for disk {disk}; bring that back, or see `tessera disks give-up`"
        )),
        None if complete.is_empty() => {
            Some("it waits for the disks that a restore did not find".into())
        }
        None => None,
    }
}

/// The record after a copy. Only if the listings were `sure` does anyone become complete, or leave.
fn conclude(
    mut record: VolumeRecord,
    plan: &Plan,
    listings: &Listings,
    is_sure: bool,
) -> VolumeRecord {
    for Tenure { disk, since } in std::mem::take(&mut record.spares) {
        record.holders.push(Holding { disk, since, is_complete: false });
    }
    if !is_sure {
        return record;
    }
    let is_filled = |disk: &DiskId| plan.keepers.contains(disk) && listings.contains_key(disk);
    record.holders.iter_mut().for_each(|it| it.is_complete |= is_filled(&it.disk));
    if plan.keepers.iter().filter(|it| is_filled(it)).count() == COPIES {
        for Holding { disk, since, .. } in record.holders.clone() {
            if !plan.keepers.contains(&disk) {
                record.forget(disk);
                // Nothing is erased that has not been compared.
                record
                    .erasures
                    .extend(listings.contains_key(&disk).then_some(Tenure { disk, since }));
            }
        }
    }
    record
}
