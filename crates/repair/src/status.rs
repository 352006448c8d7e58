//! What operators see of the disks. The leading worker counts the volumes, so that a reader need not.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessera_disk::{COPIES, DiskId, DiskRecord, DiskState, Error, Result, VolumeRecord};
use tessera_metadata::{FormatLevel, Key, Metadata, Partition, Record};
use tessera_ownership::DiskPlaces;
use tessera_places::{Member, choose};
use tessera_runtime::Timestamp;

use crate::Repair;
use crate::fleet::{Drained, Fleet};
use crate::scrub::{ScrubbedUntil, Tables};

/// A report that has not changed is written again after this long, to show that someone is watching.
const REPORT_INTERVAL: Duration = Duration::from_secs(60);
/// A disk that has made no mark for this long is not running, even if no worker has found it silent.
const LONGEST_MARK_GAP: Duration = Duration::from_secs(3600);

/// The disks, and how the volumes on them are.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    /// All that have not been given up, by machine.
    pub disks: Vec<DiskStatus>,
    /// How many of the disks that keep the logs answer.
    pub places: usize,
    /// How many there should be, with the machines that take volumes or are waited for.
    pub wanted_places: usize,
    /// The volumes.
    #[serde(flatten)]
    pub survey: Survey,
    /// What repair and scrubbing have done since the store was made or restored.
    #[serde(flatten)]
    pub totals: Totals,
    /// When the volumes were last counted. If that is minutes ago, no worker is watching the disks.
    pub surveyed_at: Option<Timestamp>,
    /// The scrub has done all that was due by this time.
    pub scrubbed_until: Option<Timestamp>,
}

/// One disk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DiskStatus {
    /// Its id.
    pub id: String,
    /// Its machine.
    pub machine: String,
    /// Its zone, which may be empty.
    pub zone: String,
    /// Its server.
    pub address: String,
    /// Its folder.
    pub path: String,
    /// How it is.
    pub state: Condition,
    /// Since when it has not answered.
    pub silent_since: Option<Timestamp>,
    /// The size of its file system.
    pub total_bytes: u64,
    /// What objects may still take.
    pub free_bytes: u64,
    /// How many volumes name it.
    pub volumes: u64,
    /// Whether it keeps the logs.
    pub is_place: bool,
}

/// How a disk is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Condition {
    /// It answers, and takes new volumes.
    Up,
    /// It does not answer.
    Silent,
    /// It does not answer, and another disk does in its folder.
    Replaced,
    /// Its volumes are being moved.
    Draining,
    /// Nothing needs it any longer.
    Drained,
}

/// A count of the volumes. A copy counts if its holder is complete, answers, has been compared with the others
/// since it started, and has failed no check.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Survey {
    /// All of them.
    pub volumes: u64,
    /// Those with fewer than three copies that count.
    pub short_of_copies: u64,
    /// Of those, the ones of which only one complete holder answers.
    pub one_copy: u64,
    /// And the ones of which none does.
    pub no_copy: u64,
    /// Those that are being copied now.
    pub moving: u64,
    /// Why one of them is held up.
    pub problem: Option<String>,
}

/// Counters.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    /// What disks have copied from each other.
    pub copied_bytes: u64,
    /// Copies that were found damaged, and replaced.
    pub damaged_copies: u64,
    /// How often the scrub has met a copy of a needed object of which no disk has a sound one.
    pub unmendable_copies: u64,
}

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Report {
    at: Timestamp,
    survey: Survey,
    totals: Totals,
    /// For each disk, how many volumes name it, and the order that it had when they were counted.
    disks: BTreeMap<DiskId, (u64, DiskState)>,
    /// How each was then. A worker of level five leaves this empty.
    standings: BTreeMap<DiskId, Standing>,
    drained: Drained,
}

/// A count of a disk's volumes holds only while this stays the same.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Standing {
    state: DiskState,
    order: u64,
    is_silent: bool,
    start: Option<u64>,
}

pub(crate) fn standings(fleet: &Fleet) -> BTreeMap<DiskId, Standing> {
    let of = |&DiskRecord { id, state, order, silent_since, .. }| {
        let (is_silent, start) = (silent_since.is_some(), fleet.starts.get(&id).copied());
        (id, Standing { state, order, is_silent, start })
    };
    fleet.members().map(of).collect()
}

/// The machines whose disk servers are running a release that a higher format level would shut out.
#[tessera_runtime::boxed]
pub async fn older_disk_servers(metadata: &Metadata) -> Result<BTreeSet<String>> {
    let fleet = Fleet::read(metadata).await?;
    let running =
        fleet.members().filter(|it| fleet.answers(it.id) && it.marked_at.age() < LONGEST_MARK_GAP);
    let older = running.filter(|it| it.format_level < Some(FormatLevel::NEWEST));
    Ok(older.map(|it| it.site.machine.clone()).collect())
}

impl Record for Report {
    const TABLE: &'static str = tessera_metadata::table!("disk-report", Dropped);
    const REPEATABLE: bool = true;
}

impl Survey {
    pub(crate) fn of(
        Tables { fleet, volumes, damaged }: &Tables,
        moving: usize,
        problem: Option<String>,
    ) -> Self {
        let mut with = [0; COPIES + 1];
        volumes.iter().for_each(|it| with[fleet.copies(it).min(COPIES)] += 1);
        Self {
            volumes: (volumes.len() + damaged.len()) as u64,
            short_of_copies: volumes.iter().filter(|it| fleet.proved_copies(it) < COPIES).count()
                as u64
                + damaged.len() as u64,
            one_copy: with[1],
            no_copy: with[0],
            moving: moving as u64,
            problem,
        }
    }
}

#[tessera_runtime::boxed]
impl Repair {
    pub(crate) async fn publish(&self, survey: Survey, tables: &Tables) -> Result<Drained> {
        // A record that cannot be read may name any disk.
        let unknown = tables.damaged.len() as u64;
        let mut disks =
            BTreeMap::from_iter(tables.fleet.members().map(|it| (it.id, (unknown, it.state))));
        for disk in tables.volumes.iter().flat_map(VolumeRecord::disks) {
            disks.entry(disk).and_modify(|(count, _)| *count += 1);
        }
        let key = Key::<Report>::new(Partition(0));
        let last = self.metadata.get(&key).await?.map(|it| it.value).unwrap_or_default();
        let done = std::mem::take(&mut *self.done.lock());
        let totals = Totals {
            copied_bytes: last.totals.copied_bytes + done.copied_bytes,
            damaged_copies: last.totals.damaged_copies + done.damaged_copies,
            unmendable_copies: last.totals.unmendable_copies + done.unmendable_copies,
        };
        // A release of level five changes a disk's state without a new order.
        let has_orders = self.metadata.has_format(FormatLevel::SIX).await?;
        let is_drained = |it: &&DiskRecord| {
            has_orders
                && it.state == DiskState::Draining
                && (disks[&it.id].0 == 0 || last.drained.get(&it.id) == Some(&it.order))
        };
        let drained = tables.fleet.members().filter(is_drained).map(|it| (it.id, it.order));
        let (drained, standings) = (drained.collect(), standings(&tables.fleet));
        let report = Report { at: last.at, survey, totals, disks, standings, drained };
        if report != last || tessera_jobs::has_passed(last.at, REPORT_INTERVAL) {
            self.metadata.put(&key, &Report { at: Timestamp::now(), ..report.clone() }).await?;
        }
        Ok(report.drained)
    }
}

#[tessera_runtime::boxed]
impl Status {
    /// The disks that are like this.
    pub fn in_state(&self, state: Condition) -> impl Iterator<Item = &DiskStatus> {
        self.disks.iter().filter(move |it| it.state == state)
    }

    /// The size of the disks that are up.
    pub fn total_bytes(&self) -> u64 {
        self.in_state(Condition::Up).map(|it| it.total_bytes).sum()
    }

    /// What is free on them.
    pub fn free_bytes(&self) -> u64 {
        self.in_state(Condition::Up).map(|it| it.free_bytes).sum()
    }

    /// Reads the table of disks and three records. A store without own disks has none of them.
    pub async fn read(metadata: &Metadata) -> Result<Self> {
        let keys = (Key::<Report>::new(Partition(0)), Key::<ScrubbedUntil>::new(Partition(0)));
        let (report, scrubbed) = metadata.get_together((&keys.0, &keys.1)).await?;
        let (fleet, surveyed_at) =
            (Fleet::read(metadata).await?, report.as_ref().map(|it| it.value.at));
        let mut report = report.map(|it| it.value).unwrap_or_default();
        let now = standings(&fleet);
        for (id, then) in &report.standings {
            // The worker has yet to hear of this start, or has stopped.
            if now.get(id).is_some_and(|it| it.start.is_some() && it.start != then.start) {
                let volumes = report.disks.get(id).map_or(0, |(count, _)| *count);
                report.survey.short_of_copies = report.survey.short_of_copies.max(volumes);
            }
        }
        let is_of_level_five =
            report.standings.is_empty() && !metadata.has_format(FormatLevel::SIX).await?;
        let is_current = |id: DiskId| {
            let ordered = |it: &Standing| (it.order, it.is_silent);
            is_of_level_five || report.standings.get(&id).map(ordered) == now.get(&id).map(ordered)
        };
        let places = DiskPlaces::disks(metadata).await.map_err(Error::unavailable)?;
        let describe = |record: &DiskRecord| {
            let DiskRecord { id, site, state, silent_since, space, .. } = record.clone();
            let counted = report.disks.get(&id).copied();
            let is_empty = counted == Some((0, state)) && is_current(id) && !places.contains(&id);
            let state = match (state, silent_since) {
                (DiskState::Draining, _) if is_empty => Condition::Drained,
                (DiskState::Draining, _) => Condition::Draining,
                (_, None) => Condition::Up,
                _ if fleet.is_replaced(id) && is_empty => Condition::Drained,
                _ if fleet.is_replaced(id) => Condition::Replaced,
                _ => Condition::Silent,
            };
            DiskStatus {
                id: id.to_string(),
                machine: site.machine,
                zone: site.zone,
                address: site.address,
                path: site.path,
                state,
                silent_since,
                total_bytes: space.total_bytes,
                free_bytes: space.free_bytes,
                volumes: counted.map_or(0, |(count, _)| count),
                is_place: places.contains(&id),
            }
        };
        let mut disks = Vec::from_iter(fleet.members().map(describe));
        disks.sort_by(|a, b| (&a.machine, &a.path).cmp(&(&b.machine, &b.path)));
        let (Report { survey, totals, .. }, scrubbed_until) =
            (report, scrubbed.map(|it| it.value.0));
        let places = places.into_iter().filter(|it| fleet.answers(*it)).count();
        let staying =
            disks.iter().filter(|it| [Condition::Up, Condition::Silent].contains(&it.state));
        let staying =
            staying.filter(|it| it.state == Condition::Up || it.volumes > 0 || it.is_place);
        let member = |it: &DiskStatus| {
            let DiskStatus { id, machine, zone, address, .. } = it.clone();
            Member { disk: id, machine, zone, url: address }
        };
        let wanted_places = choose(&Vec::from_iter(staying.map(member)), &[]).len();
        Ok(Self { disks, places, wanted_places, survey, totals, surveyed_at, scrubbed_until })
    }
}
