//! Asks every disk whether it is there, and records each change.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use tessera_disk::{COPIES, DiskId, DiskRecord, Error, Result};
use tessera_metadata::FormatLevel;
use tessera_runtime::Timestamp;
use tessera_volumes::SilentDisks;
use tokio::time::Instant;

use crate::fleet::Fleet;
use crate::{Repair, within};

const PROBE_TIME: Duration = Duration::from_secs(3);
/// A disk that has made a mark within this time was alive.
const MARK_LIFE: Duration = Duration::from_secs(180);
/// An operator who tries settings restarts a server less often than this.
const STARTS_OF_A_CRASHING_SERVER: u32 = 5;

/// Starts of one disk, each of which came within `repair_after` of the one before.
struct Streak {
    began: Instant,
    latest: (u64, Instant),
    count: u32,
}

/// What the leading worker remembers from one round of questions to the next.
#[derive(Default)]
pub(crate) struct Watch {
    /// Those that did not answer last time. It takes two rounds to be called silent.
    missed: BTreeSet<DiskId>,
    /// What the nodes were last told.
    announced: Option<SilentDisks>,
    streaks: BTreeMap<DiskId, Streak>,
}

impl Watch {
    /// The disks whose servers have kept starting for `time`. Each start ends a silence, so none would last that long.
    fn crashing(&mut self, starts: &BTreeMap<DiskId, u64>, time: Duration) -> BTreeSet<DiskId> {
        let (now, mut crashing) = (Instant::now(), BTreeSet::new());
        for (&disk, &start) in starts {
            let new = || Streak { began: now, latest: (start, now), count: 0 };
            let streak = self.streaks.entry(disk).or_insert_with(new);
            if now - streak.latest.1 > time {
                *streak = new();
            } else if streak.latest.0 != start {
                streak.began = if streak.count == 0 { now } else { streak.began };
                (streak.latest, streak.count) = ((start, now), streak.count + 1);
            }
            if streak.count >= STARTS_OF_A_CRASHING_SERVER && streak.latest.1 - streak.began >= time
            {
                crashing.insert(disk);
            }
        }
        crashing
    }
}

pub(crate) struct Round {
    pub(crate) fleet: Fleet,
    /// Whether too few answer for a write, so that the fault may lie with this worker.
    pub(crate) is_doubtful: bool,
}

#[tessera_runtime::boxed]
impl Repair {
    pub(crate) async fn ask_disks(&self, watch: &mut Watch) -> Result<Round> {
        let fleet = Fleet::read(&self.metadata).await?;
        let is_upgraded = self.metadata.has_format(FormatLevel::SIX).await?;
        let probes = fleet.members().map(|record| async move {
            // It would still answer, but it can read no record, and so obey no seal.
            if is_upgraded && record.format_level < Some(FormatLevel::SIX) {
                let cause =
                    "the format level has shut its server out; restart that on this release";
                return (record, Err(Error::unavailable(cause)));
            }
            let found = within(PROBE_TIME, self.connector.connect(record).describe()).await;
            let unproved = || Error::unavailable("it makes no marks; see its server's log");
            (record, found.and_then(|it| it.is_proved.then_some(it.start).ok_or_else(unproved)))
        });
        let answers = join_all(probes).await;
        let answering = answers.iter().filter(|(_, start)| start.is_ok());
        let machines = BTreeSet::from_iter(answering.map(|(record, _)| &record.site.machine)).len();
        let mut changes = Vec::new();
        for (record, start) in &answers {
            let (id, was_silent) = (record.id, record.silent_since.is_some());
            let is_silent = match *start {
                Ok(_) => {
                    watch.missed.remove(&id);
                    false
                }
                Err(_) if machines == 0 && record.marked_at.age() < MARK_LIFE => was_silent,
                Err(_) => !watch.missed.insert(id) || was_silent,
            };
            if is_silent != was_silent {
                let cause = start.as_ref().err().map(Error::to_string);
                tracing::warn!(disk = %id, machine = record.site.machine, is_silent, cause, "a disk's state has changed");
                let note = move |it: &mut DiskRecord| {
                    it.silent_since =
                        is_silent.then(|| it.silent_since.unwrap_or_else(Timestamp::now));
                };
                changes.push(DiskRecord::change(&self.metadata, id, note));
            }
        }
        let has_changed = !try_join_all(changes).await?.is_empty();
        let is_doubtful = machines < COPIES && answers.iter().any(|(_, start)| start.is_err());
        // The record of a server of level five has no start.
        let starts = answers.iter().filter_map(|(it, start)| Some((it.id, *start.as_ref().ok()?)));
        let starts = Vec::from_iter(starts);
        let mut fleet = if has_changed { Fleet::read(&self.metadata).await? } else { fleet };
        fleet.starts.extend(starts);
        fleet.crashing = watch.crashing(&fleet.starts, self.settings.repair_after);
        let silent = fleet.members().filter(|it| it.silent_since.is_some());
        let silent = SilentDisks(silent.map(|it| it.id).collect());
        if watch.announced.as_ref() != Some(&silent) {
            watch.announced = silent.announce(&self.metadata).await.is_ok().then_some(silent);
        }
        Ok(Round { fleet, is_doubtful })
    }

    /// A restored volume can name a disk that the backup did not know. With a record it can be listed and given up.
    pub(crate) async fn enter_unknown(&self, id: DiskId) -> Result<()> {
        let record = DiskRecord { silent_since: Some(Timestamp::now()), ..DiskRecord::new(id) };
        let _it_may_have_come_itself =
            self.metadata.put_if(&DiskRecord::key(id), None, &record).await?;
        Ok(())
    }
}
