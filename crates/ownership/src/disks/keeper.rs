//! Chooses the disks that are places, and keeps them in order. One worker does so at a time.
//!
//! All of it goes by timers, and nothing rests on them: a change of the list is safe at any moment, and
//! so are two at once.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tessera_disk::{Connector, DiskId, DiskRecord, DiskState};
use tessera_jobs::{Lease, has_passed};
use tessera_metadata::{Key, Metadata, Partition, Record};
use tessera_objects::Bucket;
use tessera_places::{COPIES, Directory, Member, PlaceList, PlacesBucket, choose};
use tessera_runtime::Timestamp;
use tokio::time::{Instant, sleep, timeout};

use super::directory::{Addresses, PlacesRecord, StoreDirectory, unavailable};
use super::{DISKS_AT_ONCE, describe, log, member_of};
use crate::{Error, Result};

/// The keeper reads the table of disks this often for each hundred of them, and asks the places.
const INTERVAL: Duration = Duration::from_secs(1);
const DISKS_PER_INTERVAL: usize = 100;
const PROBE_PATIENCE: Duration = Duration::from_secs(2);
/// A place that has been away for this long is dropped. A restart of its server takes less.
const ABSENCE: Duration = Duration::from_secs(30);
/// A disk with less room gives way to another, if there is one.
const LEAST_FREE_BYTES: u64 = 256 << 20;

const SWEEP_INTERVAL: Duration = Duration::from_secs(10);
const COMPARISON_INTERVAL: Duration = Duration::from_secs(300);
const SCRUB_INTERVAL: Duration = Duration::from_secs(24 * 3600);
const LEASE: Duration = Duration::from_secs(15);
/// A node that is choosing the places as it starts is given up for dead after this long.
const OPENING_LEASE: Duration = Duration::from_secs(4);
/// With more disks, a node that starts leaves their entries to the keeper. Otherwise each would write all.
const FEW_DISKS: usize = 16;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Keeping {
    at: Timestamp,
    scrubbed_at: Timestamp,
}

impl Record for Keeping {
    const TABLE: &'static str = tessera_metadata::table!("places-keeper", First);
}

/// Each change of the list cancels the one before. So nodes that start together take turns, or none would finish.
#[derive(Serialize, Deserialize)]
struct Opening(Timestamp);

impl Record for Opening {
    const TABLE: &'static str = tessera_metadata::table!("places-opener", Dropped);
    const REPEATABLE: bool = true;
}

/// The places of a store on its own disks. Clones share them.
#[derive(Clone)]
pub struct DiskPlaces {
    directory: Arc<StoreDirectory>,
    places: PlacesBucket,
}

/// Since when each place has failed to answer, to prove its age, or to read its shelf.
type Absences = BTreeMap<DiskId, Instant>;

#[tessera_runtime::boxed]
impl DiskPlaces {
    /// Those of the store in `metadata`, which is at `epoch`. It sends no request.
    pub fn new(metadata: Metadata, epoch: u64, connector: Arc<dyn Connector>) -> Self {
        let addresses = Addresses::new(connector, Some(metadata.clone()));
        let directory = Arc::new(StoreDirectory { metadata, epoch, addresses });
        Self { places: PlacesBucket::new(directory.clone()), directory }
    }

    /// Their bucket.
    pub fn bucket(&self) -> Arc<dyn Bucket> {
        Arc::new(self.places.clone())
    }

    /// Which disks they are, as the metadata has it.
    pub async fn disks(metadata: &Metadata) -> Result<Vec<DiskId>> {
        let members = PlacesRecord::list(metadata).await?.into_iter().flat_map(|it| it.members);
        Ok(members.map(|it| it.disk.parse()).collect::<Result<_, _>>()?)
    }

    /// Makes sure that the bucket can be used. It chooses the first list, and replaces one that a worker
    /// has left closed or that has too few disks left. An error of the kind `Retry` says what it waits for.
    pub async fn open(&self) -> Result<()> {
        if self.directory.published().await?.is_some()
            && timeout(PROBE_PATIENCE, self.places.list("owner/").try_collect::<Vec<_>>())
                .await
                .is_ok_and(|it| it.is_ok())
        {
            return Ok(());
        }
        self.check_not_rolled_back().await?;
        let taken = || {
            unavailable(
                "the logs need disks on three machines, and another node is looking for them",
            )
        };
        let key = Key::<Opening>::new(Partition(0));
        let seen = self.metadata().get(&key).await?;
        if seen.as_ref().is_some_and(|it| !has_passed(it.value.0, OPENING_LEASE)) {
            return Err(taken().into());
        }
        let mut lease = Lease::new(self.metadata(), key, seen.map(|it| it.version), OPENING_LEASE)
            .with_reserve();
        let review = async {
            let disks = DiskRecord::all(self.metadata()).await?;
            Ok::<_, Error>(self.review(&disks, &mut Absences::new(), Duration::ZERO).await)
        };
        let reviewed = lease.hold(|| Opening(Timestamp::now()), review).await?.ok_or_else(taken)?;
        let _it_lapses_otherwise = lease.write(&Opening(Timestamp(0))).await;
        reviewed
    }

    /// Disks refuse a store that lacks their marks, and no wait would change that.
    async fn check_not_rolled_back(&self) -> Result<()> {
        let members = self.directory.published().await?.map(|it| it.members).unwrap_or_default();
        let is_ahead = |member: Member| async move {
            let key = DiskRecord::key(member.disk.parse().ok()?);
            let record = self.metadata().get(&key).await.ok()??.value;
            let connector = &*self.directory.addresses.connector;
            let disk = describe(connector, &record, PROBE_PATIENCE).await.ok()?;
            // Only a read that begins now must show every mark that the disk has seen.
            let recorded = self.metadata().get(&key).await.ok()??.value.proof.count;
            (disk.epoch == self.directory.epoch && disk.marks > recorded).then_some(())
        };
        let ahead = join_all(Vec::from_iter(members.iter().cloned().map(is_ahead))).await;
        match 2 * ahead.iter().flatten().count() > members.len() {
            true => Err(Error::OlderThanDisks),
            false => Ok(()),
        }
    }

    /// Enters a small cluster's new disks in the log, after which they take volumes. The bucket must have been claimed.
    pub async fn log_disks(&self) -> Result<()> {
        let table = Key::<DiskRecord>::new(Partition(0));
        let first = self.metadata().scan(&table, None, FEW_DISKS + 1).await?;
        if first.len() > FEW_DISKS {
            return Ok(());
        }
        self.log(&Vec::from_iter(first.into_iter().map(|(_, it)| it.value))).await
    }

    /// Takes turns with the other workers at keeping the places. It never returns.
    pub async fn keep(self) {
        loop {
            if let Err(error) = self.take_a_turn().await {
                tracing::debug!(%error, "the logs' disks were not looked after");
            }
            sleep(LEASE / 3).await;
        }
    }

    fn metadata(&self) -> &Metadata {
        &self.directory.metadata
    }

    async fn take_a_turn(&self) -> Result<()> {
        let key = Key::<Keeping>::new(Partition(0));
        let (version, last) =
            self.metadata().glance().get(&key).await?.map(|it| (it.version, it.value)).unzip();
        if last.is_some_and(|last| !has_passed(last.at, LEASE)) {
            return Ok(());
        }
        let scrubbed_at = parking_lot::Mutex::new(last.unwrap_or_default().scrubbed_at);
        let record = || Keeping { at: Timestamp::now(), scrubbed_at: *scrubbed_at.lock() };
        let work = async {
            futures::join!(self.keep_reviewing(), self.keep_sweeping(&scrubbed_at));
            Ok::<_, Error>(())
        };
        Lease::new(self.metadata(), key, version, LEASE)
            .with_reserve()
            .hold(record, work)
            .await
            .map(drop)
    }

    async fn keep_reviewing(&self) {
        let (mut absences, mut last_problem) = (Absences::new(), None);
        loop {
            let mut intervals = 1;
            let round = async {
                let disks = DiskRecord::all(self.metadata()).await?;
                intervals += (disks.len() / DISKS_PER_INTERVAL) as u32;
                let reviewed = self.review(&disks, &mut absences, ABSENCE).await;
                self.log(&disks).await.and(reviewed)
            };
            let problem = round.await.err().map(|error| error.to_string());
            if let Some(problem) = problem.as_ref().filter(|_| last_problem.is_none()) {
                tracing::warn!(problem, "the logs' disks are not in order");
            }
            last_problem = problem;
            sleep(INTERVAL * intervals).await;
        }
    }

    async fn keep_sweeping(&self, scrubbed_at: &parking_lot::Mutex<Timestamp>) {
        let (mut compared_at, mut known_starts) = (None::<Instant>, Vec::new());
        loop {
            // A place that has restarted may have lost its latest entries.
            let starts = self.starts().await.unwrap_or_default();
            if starts.iter().any(|start| !known_starts.contains(start)) {
                compared_at = None;
            }
            known_starts = starts;
            let is_due = has_passed(*scrubbed_at.lock(), SCRUB_INTERVAL);
            let swept = if is_due {
                self.places.scrub().await.inspect(|_| *scrubbed_at.lock() = Timestamp::now())
            } else if compared_at.is_none_or(|at| at.elapsed() >= COMPARISON_INTERVAL) {
                self.places.sweep_all().await.inspect(|_| compared_at = Some(Instant::now()))
            } else {
                self.places.sweep_tombstones().await
            };
            tracing::debug!(?swept, "the logs' disks were swept");
            sleep(SWEEP_INTERVAL).await;
        }
    }

    /// The start of each place that has proved its age.
    async fn starts(&self) -> Result<Vec<u64>> {
        let places = Self::disks(self.metadata()).await?;
        let keys = Vec::from_iter(places.into_iter().map(DiskRecord::key));
        let records = self.metadata().get_many(&keys).await?;
        let connector = &*self.directory.addresses.connector;
        let asked =
            records.iter().flatten().map(|it| describe(connector, &it.value, PROBE_PATIENCE));
        let found = join_all(Vec::from_iter(asked)).await;
        Ok(found.into_iter().flatten().filter(|it| it.is_proved).map(|it| it.start).collect())
    }

    async fn log(&self, disks: &[DiskRecord]) -> Result<()> {
        let due = Vec::from_iter(disks.iter().filter(|it| log::is_due(it)));
        let writes =
            Vec::from_iter(due.iter().map(|it| log::write(&self.places, self.metadata(), it)));
        stream::iter(writes).buffer_unordered(DISKS_AT_ONCE).boxed().try_collect::<()>().await?;
        self.introduce(due).await;
        Ok(())
    }

    /// A disk that misses this still knows an earlier list, or none, and a restore can begin at another.
    async fn introduce(&self, disks: Vec<&DiskRecord>) {
        let present = disks
            .into_iter()
            .filter(|it| it.state != DiskState::GivenUp && it.silent_since.is_none());
        let introduce = |disk: Member| async move {
            timeout(PROBE_PATIENCE, self.places.introduce(&disk)).await.ok();
        };
        let calls = Vec::from_iter(present.map(member_of).map(introduce));
        stream::iter(calls).buffer_unordered(DISKS_AT_ONCE).boxed().count().await;
    }

    /// Whether a disk has proved its age, and its shelf works. A slow shelf may only be reading its index.
    async fn can_serve(&self, disk: &DiskRecord) -> bool {
        let (connector, member) = (&*self.directory.addresses.connector, member_of(disk));
        self.directory.addresses.note(disk);
        let (found, has_failed) = futures::join!(
            describe(connector, disk, PROBE_PATIENCE),
            timeout(PROBE_PATIENCE, self.places.has_failed(&member))
        );
        found.is_ok_and(|it| it.is_proved) && has_failed != Ok(true)
    }

    /// Says why there are no more than these `members`, by the example of one other disk.
    async fn too_few(&self, disks: &[DiskRecord], members: &[Member]) -> Error {
        let mut cause =
            format!("the logs need disks on three machines, and have {}", members.len());
        let is_unused = |disk: &&DiskRecord| {
            disk.state == DiskState::Active
                && members.iter().all(|it| it.machine != disk.site.machine)
        };
        if let Some(disk) = disks.iter().find(is_unused)
            && let Err(error) =
                describe(&*self.directory.addresses.connector, disk, PROBE_PATIENCE).await
        {
            cause += &format!("; at {}, {error}", disk.site.address);
        }
        unavailable(cause).into()
    }

    /// Changes the list if it should be another, or is not open. A place may be away for `patience`.
    async fn review(
        &self,
        disks: &[DiskRecord],
        absences: &mut Absences,
        patience: Duration,
    ) -> Result<()> {
        let published = self.directory.published().await?;
        let is_place =
            |disk: &&DiskRecord| published.as_ref().is_some_and(|it| it.has(&disk.id.to_string()));
        let places = Vec::from_iter(disks.iter().filter(is_place));
        let proofs = join_all(Vec::from_iter(places.iter().map(|it| self.can_serve(it)))).await;
        let (mut up, since) = (Vec::new(), std::mem::take(absences));
        for (disk, is_proved) in places.into_iter().zip(proofs) {
            match is_proved {
                true => up.push(member_of(disk)),
                false => {
                    _ = absences
                        .insert(disk.id, since.get(&disk.id).copied().unwrap_or_else(Instant::now))
                }
            }
        }

        self.places.known_list(published.clone());
        let is_open = self.places.ask_around(&up).await;
        let list = self.places.known_list(None);
        if let Some(list) = list.as_ref().filter(|_| list != published) {
            if list.number.epoch > self.directory.epoch {
                return Err(unavailable(
                    "a store that was restored from this one has the logs' disks",
                )
                .into());
            }
            PlacesRecord::adopt(self.metadata(), list).await?;
            return Err(unavailable("the logs' disks have just changed").into());
        }
        // With fewer than three, nothing is written until one is replaced.
        let patience = if up.len() < COPIES { Duration::ZERO } else { patience };
        let is_away =
            |disk: &DiskRecord| absences.get(&disk.id).is_some_and(|at| at.elapsed() >= patience);
        let members = self.best_list(disks.iter().filter(|it| !is_away(it)), list.as_ref()).await;
        let is_ours = |it: &PlaceList| it.number.epoch == self.directory.epoch;
        match list {
            Some(list) if is_open && is_ours(&list) && list.members == members => return Ok(()),
            Some(list) if members.len() < COPIES && up.len() >= COPIES => {
                // A place that is draining stays until another disk can take over.
                if !is_open || !is_ours(&list) {
                    self.places.change(list.members).await?;
                }
                return Ok(());
            }
            _ if members.len() < COPIES => return Err(self.too_few(disks, &members).await),
            _ => {}
        }
        let list = self.places.change(members).await?;
        tracing::info!(disks = ?Vec::from_iter(list.members.iter().map(|it| &it.disk)), "the logs have new disks");
        self.introduce(disks.iter().collect()).await;
        Ok(())
    }

    /// Each newcomer on it has just answered.
    async fn best_list(
        &self,
        disks: impl Iterator<Item = &DiskRecord>,
        list: Option<&PlaceList>,
    ) -> Vec<Member> {
        let present = list.map_or(&[][..], |it| &it.members);
        let is_place = |disk: &DiskRecord| list.is_some_and(|it| it.has(&disk.id.to_string()));
        let mut fit = Vec::from_iter(disks);
        fit.retain(|it| {
            it.state == DiskState::Active && (is_place(it) || it.silent_since.is_none())
        });
        fit.sort_by_key(|it| std::cmp::Reverse(it.space.free_bytes));
        loop {
            let among = |least_bytes| {
                let roomy = fit.iter().filter(|it| it.space.free_bytes >= least_bytes);
                choose(&Vec::from_iter(roomy.map(|it| member_of(it))), present)
            };
            let best = std::cmp::max_by_key(among(0), among(LEAST_FREE_BYTES), Vec::len);
            let is_chosen =
                |disk: &DiskRecord| best.iter().any(|it| it.disk == disk.id.to_string());
            let newcomers =
                Vec::from_iter(fit.iter().copied().filter(|it| is_chosen(it) && !is_place(it)));
            let proofs =
                join_all(Vec::from_iter(newcomers.iter().map(|it| self.can_serve(it)))).await;
            let away =
                Vec::from_iter(newcomers.iter().zip(proofs).filter(|it| !it.1).map(|it| it.0.id));
            if away.is_empty() {
                return best;
            }
            fit.retain(|it| !away.contains(&it.id));
        }
    }
}
