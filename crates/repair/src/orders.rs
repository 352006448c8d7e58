//! What an operator can order of the disks. Each order only changes their records.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tessera_disk::{COPIES, DiskId, DiskRecord, DiskState, Error, Result, VolumeRecord};
use tessera_metadata::Metadata;
use tessera_ownership::DiskPlaces;
use tessera_runtime::{Reserve, random};

use crate::fleet::Fleet;

/// An order for some disks. Each name is a disk's id, or a machine's name for all of its disks.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(tag = "order", rename_all = "snake_case", deny_unknown_fields)]
#[allow(missing_docs, reason = "the variants say what their fields mean")]
pub enum Order {
    /// Move their volumes to other disks now, whether or not they answer.
    Drain { disks: Vec<String> },
    /// Stop that, and let them take volumes again.
    Activate { disks: Vec<String> },
    /// Wait for them no longer. It takes `lose_data` if a volume has no other complete holder, or the logs too few disks.
    GiveUp {
        disks: Vec<String>,
        #[serde(default)]
        lose_data: bool,
    },
}

/// Returns the disks that the order names. If it is refused, nothing has changed.
#[tessera_runtime::boxed]
pub async fn obey(metadata: &Metadata, order: &Order) -> Result<Vec<DiskId>> {
    let fleet = Fleet::read(metadata).await?;
    let (Order::Drain { disks } | Order::Activate { disks } | Order::GiveUp { disks, .. }) = order;
    let disks = find(&fleet, disks, !matches!(order, Order::Activate { .. }))?;
    let state = match order {
        Order::Activate { .. } => DiskState::Active,
        Order::Drain { .. } => check_drain(&fleet, &disks).map(|()| DiskState::Draining)?,
        Order::GiveUp { lose_data, .. } => {
            check_giving_up(metadata, &fleet, &disks, *lose_data).await?;
            DiskState::GivenUp
        }
    };
    let change = |record: &mut DiskRecord| {
        if ![DiskState::GivenUp, state].contains(&record.state) {
            (record.state, record.order) = (state, random());
        }
    };
    for disk in &disks {
        Reserve::open_to(DiskRecord::change(metadata, *disk, change)).await?;
    }
    Ok(disks.into_iter().collect())
}

/// An order that ends in giving up may be repeated, so it can name disks that have been already.
fn find(fleet: &Fleet, names: &[String], may_be_gone: bool) -> Result<BTreeSet<DiskId>> {
    let mut found = BTreeSet::new();
    for name in names.iter().map(|it| it.trim()) {
        let is_named = |it: &&DiskRecord| {
            name.parse() == Ok(it.id) || !name.is_empty() && it.site.machine == name
        };
        let named = Vec::from_iter(fleet.members().filter(is_named).map(|it| it.id));
        if named.is_empty() && !(may_be_gone && fleet.all().any(|it| is_named(&it))) {
            return Err(Error::invalid(format!(
                "no disk or machine is called {name:?}; see `tessera disks list`"
            )));
        }
        found.extend(named);
    }
    Ok(found)
}

/// A draining disk takes no writes, so this could stop them all.
fn check_drain(fleet: &Fleet, disks: &BTreeSet<DiskId>) -> Result<()> {
    let is_up = |it: &&DiskRecord| it.state == DiskState::Active && fleet.answers(it.id);
    let staying = fleet.members().filter(is_up).filter(|it| !disks.contains(&it.id));
    match BTreeSet::from_iter(staying.map(|it| &it.site.machine)).len() {
        left if left < COPIES && disks.iter().any(|it| fleet.answers(*it)) => {
            Err(Error::invalid(format!(
                "that would leave disks on {left} machine(s), and a volume needs {COPIES}; add the new disk or machine first"
            )))
        }
        _ => Ok(()),
    }
}

async fn check_giving_up(
    metadata: &Metadata,
    fleet: &Fleet,
    disks: &BTreeSet<DiskId>,
    may_lose_data: bool,
) -> Result<()> {
    if let Some(disk) = disks.iter().find(|it| fleet.answers(**it)) {
        return Err(Error::invalid(format!(
            "disk {disk} still answers; drain it, and stop its server first"
        )));
    }
    // A place that comes back under a new id has no logs.
    let places = DiskPlaces::disks(metadata).await.map_err(Error::unavailable)?;
    let silent = places.iter().filter(|it| !fleet.answers(**it)).count();
    if silent >= COPIES && places.iter().any(|it| disks.contains(it)) && !may_lose_data {
        return Err(Error::invalid(format!(
            "{silent} of the logs' disks are silent, and the logs cannot do without over two; bring one back, or add --lose-data"
        )));
    }
    let is_lost = |volume: &VolumeRecord| {
        let complete = || volume.holders.iter().filter(|it| it.is_complete).map(|it| it.disk);
        complete().any(|it| disks.contains(&it))
            && complete().all(|it| disks.contains(&it) || fleet.is_given_up(it))
    };
    match VolumeRecord::all(metadata).await?.iter().filter(|it| is_lost(&it.value)).count() {
        lost if lost > 0 && !may_lose_data => Err(Error::invalid(format!(
            "{lost} volume(s) have no other complete holder; bring a disk back, or add --lose-data to go on with what copies there are"
        ))),
        _ => Ok(()),
    }
}
