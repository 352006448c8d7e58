//! Finds a store's disks and volumes without its metadata (`models/disk_restore.pml`).
//!
//! Invariant (saved): each disk that the log or the records name is either asked, or named as missing.
//! A volume's record is the latest that any of them, or the backup, has. No disk is told to erase anything.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tessera_disk::{
    Connector, Description, DiskId, DiskRecord, DiskState, Error as DiskError, Holding, VolumeId,
    VolumeRecord,
};
use tessera_metadata::Metadata;
use tessera_objects::Bucket;
use tessera_places::{COPIES, LocalDirectory, Member, PlaceList, PlacesBucket, choose};
use tessera_runtime::{Timestamp, fault};
use tokio::time::{Instant, sleep, timeout};

use super::directory::{Addresses, PlacesRecord};
use super::found_bucket::{FoundBucket, FoundVolumes};
use super::{DISKS_AT_ONCE, describe, log, member_of, record_of};
use crate::rehearsal::DraftBucket;
use crate::{Error, Result};

const PATIENCE: Duration = Duration::from_secs(5);
/// For all the records of one disk's volumes.
const RECORDS_PATIENCE: Duration = Duration::from_secs(60);
/// A worker that is still running ends its change of the list in this time.
const CHANGE_PATIENCE: Duration = Duration::from_secs(3);
const RECORDS_AT_ONCE: usize = 32;

/// What the disks say of themselves and of their store.
pub struct FoundDisks {
    addresses: Addresses,
    places: PlacesBucket,
    store: Option<u128>,
    disks: BTreeMap<DiskId, DiskRecord>,
    answering: BTreeSet<DiskId>,
    volumes: BTreeMap<VolumeId, VolumeRecord>,
    holders: Arc<FoundVolumes>,
    /// Whether too many places are gone, and nothing has yet been done about it.
    awaits_salvage: AtomicBool,
}

#[tessera_runtime::boxed]
impl FoundDisks {
    /// Finds the places, which is enough to read claims, logs and backups. It begins at the disks
    /// that some servers have `described`, and at those in the records of a store, if there is one.
    /// Only if it `accepts_loss` does it go on when over two places are gone, with what the others have.
    pub async fn reach(
        connector: Arc<dyn Connector>,
        described: Vec<Description>,
        records: Option<&Metadata>,
        accepts_loss: bool,
    ) -> Result<Self> {
        let addresses = Addresses::new(connector, None);
        let links = addresses.clone();
        let places =
            PlacesBucket::for_restore(Arc::new(LocalDirectory::new(move |it| links.link(it))));
        let (store, disks, answering, volumes, holders, awaits_salvage) = Default::default();
        let mut found =
            Self { addresses, places, store, disks, answering, volumes, holders, awaits_salvage };
        if let Some(metadata) = records {
            found.disks.extend(DiskRecord::all(metadata).await?.into_iter().map(|it| (it.id, it)));
            found.places.known_list(PlacesRecord::list(metadata).await?);
        }
        described.into_iter().try_for_each(|it| found.note(it))?;
        found.ask(Vec::from_iter(found.disks.values().cloned())).await?;
        for some in found.members().chunks(DISKS_AT_ONCE) {
            found.places.ask_around(some).await;
        }
        let list = found.list().await?;
        found.ask(list.members.iter().map(record_of).collect::<Result<_, _>>()?).await?;
        let is_away = |it: &&Member| found.answering.iter().all(|id| id.to_string() != it.disk);
        let away = Vec::from_iter(list.members.iter().filter(is_away));
        if list.members.len() - away.len() < list.to_meet_every_write() {
            let name =
                |it: &Member| format!("\n  disk {} of {} at {}", it.disk, it.machine, it.url);
            if !accepts_loss {
                return Err(Error::PlacesLost { disks: away.into_iter().map(name).collect() });
            }
            found.places.preview_salvage();
            *found.awaits_salvage.get_mut() = true;
            // Places that an interrupted change has closed cannot be read until it has been ended.
            if !found.is_open(&list).await {
                found.replace_lost_places().await?;
            }
        } else if !found.is_open(&list).await {
            sleep(CHANGE_PATIENCE).await;
            if !found.is_open(&found.list().await?).await {
                found.renew_list().await?;
            }
        }
        Ok(found)
    }

    /// Asks every disk for its volumes, and makes sure that the places take writes. `records` are the
    /// store's own, from its backup.
    pub async fn survey(mut self, records: &Metadata) -> Result<Self> {
        let mut logged = log::read(&self.places).await?;
        if fault::planted("BUG_DISK_UNLOGGED") {
            logged.clear();
        }
        self.ask(logged.clone()).await?;
        for entry in logged {
            let disk = self.disks.get_mut(&entry.id).expect("it has been asked");
            disk.state = if entry.state == DiskState::GivenUp { entry.state } else { disk.state };
            disk.logged_address = entry.logged_address;
            if !self.answering.contains(&entry.id) && !entry.site.address.is_empty() {
                disk.site = entry.site;
            }
        }
        let list = self.list().await?;
        let places = Vec::from_iter(self.members().into_iter().filter(|it| list.has(&it.disk)));
        // A claim is written with the first key, and only then is the earlier one removed.
        self.places.prove_right_to_remove(&places).await?;
        if places.len() < COPIES && !*self.awaits_salvage.get_mut() {
            self.renew_list().await?;
        }
        self.volumes.extend(
            VolumeRecord::all(records).await?.into_iter().map(|it| (it.value.id, it.value)),
        );
        self.read_volumes().await;
        Ok(self)
    }

    /// Gives up the places that are gone, if that loss was accepted. Until then, what is written to
    /// [`Self::bucket`] stays in memory, so ask for the bucket again.
    pub async fn replace_lost_places(&self) -> Result<()> {
        if self.awaits_salvage.swap(false, SeqCst) {
            self.places.salvage(choose(&self.members(), &self.list().await?.members)).await?;
        }
        Ok(())
    }

    /// The cell, as far as it has been found. It cannot store or delete a pack until [`Self::enter`].
    pub fn bucket(&self) -> Arc<dyn Bucket> {
        Arc::new(FoundBucket { places: self.places(), volumes: self.holders.clone() })
    }

    /// The places' part of it.
    pub fn places(&self) -> Arc<dyn Bucket> {
        let places = Arc::new(self.places.clone());
        match self.awaits_salvage.load(SeqCst) {
            true => Arc::new(DraftBucket::new(places, Default::default())),
            false => places,
        }
    }

    /// The disks that do not answer, and have not been given up.
    pub fn missing(&self) -> Vec<&DiskRecord> {
        let is_missing =
            |it: &&DiskRecord| !self.answering.contains(&it.id) && it.state != DiskState::GivenUp;
        self.disks.values().filter(is_missing).collect()
    }

    /// Writes what was found to the tables of a store that has just claimed the cell at `epoch`.
    /// The bucket stores new packs through `writer` from then on.
    pub async fn enter(
        &self,
        metadata: &Metadata,
        epoch: u64,
        writer: Arc<dyn Bucket>,
    ) -> Result<()> {
        PlacesRecord::adopt(metadata, &self.list().await?).await?;
        let disks = Vec::from_iter(self.disks.values().map(|it| self.enter_disk(metadata, it)));
        stream::iter(disks).buffer_unordered(RECORDS_AT_ONCE).boxed().try_collect::<()>().await?;
        let volumes = self.volumes.values().map(|it| enter_volume(metadata, it, epoch));
        let volumes = stream::iter(Vec::from_iter(volumes)).buffer_unordered(RECORDS_AT_ONCE);
        volumes.boxed().try_collect::<()>().await?;
        self.holders.write_through(epoch, writer);
        let hasten = |id: &DiskId| {
            let disk = self.addresses.connector.connect(&self.disks[id]);
            async move { timeout(PATIENCE, disk.hasten_mark()).await.ok() }
        };
        let calls = stream::iter(Vec::from_iter(self.answering.iter().map(hasten)));
        calls.buffer_unordered(DISKS_AT_ONCE).boxed().count().await;
        Ok(())
    }

    /// The addresses of the servers that answer, but do not join the store at `epoch` within a few seconds.
    pub async fn servers_left_behind(&self, epoch: u64) -> BTreeSet<String> {
        let (connector, deadline) = (&*self.addresses.connector, Instant::now() + PATIENCE);
        let look = |id: &DiskId| {
            let disk = &self.disks[id];
            async move {
                while describe(connector, disk, PATIENCE).await.is_ok_and(|it| it.epoch < epoch) {
                    if Instant::now() >= deadline {
                        return Some(disk.site.address.clone());
                    }
                    sleep(PATIENCE / 20).await;
                }
                None
            }
        };
        let looks = stream::iter(Vec::from_iter(self.answering.iter().map(look)));
        let late: Vec<_> = looks.buffer_unordered(DISKS_AT_ONCE).boxed().collect().await;
        late.into_iter().flatten().collect()
    }

    /// A disk's own server may have written its record already, and then knows better where it is.
    async fn enter_disk(&self, metadata: &Metadata, found: &DiskRecord) -> Result<()> {
        let _another_will_do = metadata.put_if(&DiskRecord::key(found.id), None, found).await?;
        let is_answering = self.answering.contains(&found.id);
        let change = |record: &mut DiskRecord| {
            if record.proof == found.proof {
                (record.site, record.space) = (found.site.clone(), found.space);
            }
            if found.state == DiskState::GivenUp {
                record.state = found.state;
            }
            record.logged_address.clone_from(&found.logged_address);
            record.silent_since = (!is_answering).then(Timestamp::now);
        };
        Ok(DiskRecord::change(metadata, found.id, change).await.map(drop)?)
    }

    fn note(&mut self, Description { id, store, site, space, .. }: Description) -> Result<()> {
        if *self.store.get_or_insert(store) != store {
            return Err(Error::MixedDisks);
        }
        let disk = self.disks.entry(id).or_insert_with(|| DiskRecord::new(id));
        (disk.site, disk.space) = (site, space);
        self.addresses.note(disk);
        self.answering.insert(id);
        Ok(())
    }

    /// Looks for these disks at these addresses, unless they have answered at another.
    async fn ask(&mut self, mut disks: Vec<DiskRecord>) -> Result<()> {
        disks.iter().for_each(|it| _ = self.disks.entry(it.id).or_insert_with(|| it.clone()));
        disks.retain(|it| !self.answering.contains(&it.id));
        let connector = self.addresses.connector.clone();
        let calls = Vec::from_iter(disks.iter().map(|it| describe(&*connector, it, PATIENCE)));
        let answers: Vec<_> =
            stream::iter(calls).buffer_unordered(DISKS_AT_ONCE).boxed().collect().await;
        let is_denial = |it: &&DiskError| matches!(it, DiskError::Denied { .. });
        let denial = answers.iter().filter_map(|it| it.as_ref().err()).find(is_denial).cloned();
        answers.into_iter().flatten().try_for_each(|it| self.note(it))?;
        // A wrong key must not pass for the loss of every disk.
        denial.filter(|_| self.answering.is_empty()).map_or(Ok(()), |it| Err(it.into()))
    }

    /// The disks that answer, and could be places.
    fn members(&self) -> Vec<Member> {
        let disks = self.answering.iter().map(|id| &self.disks[id]);
        disks.filter(|it| it.state != DiskState::GivenUp).map(member_of).collect()
    }

    async fn list(&self) -> Result<PlaceList> {
        self.places.list_of_places().await?.ok_or(Error::NoPlaces)
    }

    async fn is_open(&self, list: &PlaceList) -> bool {
        let up = Vec::from_iter(self.members().into_iter().filter(|it| list.has(&it.disk)));
        self.places.ask_around(&up).await
    }

    /// Ends a change that was under way when etcd was lost, or replaces places that were lost with it.
    async fn renew_list(&self) -> Result<()> {
        let members = choose(&self.members(), &self.list().await?.members);
        Ok(self.places.change(members).await.map(drop)?)
    }

    async fn read_volumes(&mut self) {
        let ask = |id: &DiskId| {
            let (id, disk) = (*id, self.addresses.connector.connect(&self.disks[id]));
            async move { (id, timeout(RECORDS_PATIENCE, disk.volumes()).await, disk) }
        };
        let calls = Vec::from_iter(self.answering.iter().map(ask));
        let mut answers = stream::iter(calls).buffered(DISKS_AT_ONCE).boxed();
        while let Some((id, answer, disk)) = answers.next().await {
            let Ok(Ok(records)) = answer else {
                self.answering.remove(&id);
                continue;
            };
            for record in records {
                let known = self.volumes.entry(record.id).or_insert_with(|| record.clone());
                // A disk that has had another id still has its copies.
                if record.erasure(id).is_none() {
                    self.holders.add(record.id, disk.clone());
                }
                if known.generation < record.generation && !fault::planted("BUG_BACKUP_IS_BELIEVED")
                {
                    *known = record;
                }
            }
        }
    }
}

/// A disk may have written its own copy back already, which need not be the latest.
async fn enter_volume(metadata: &Metadata, found: &VolumeRecord, epoch: u64) -> Result<()> {
    loop {
        let seen = VolumeRecord::read(metadata, found.id).await?;
        let (version, stored) = seen.map(|it| (it.version, it.value)).unzip();
        let mut record = found.restored(epoch);
        if let Some(stored) = stored.filter(|it| it.generation.epoch == epoch) {
            record.generation = record.generation.max(stored.next(epoch).generation);
            for holding in stored.holders {
                if record.holding(holding.disk).is_none() {
                    record.holders.push(Holding { is_complete: false, ..holding });
                }
            }
        }
        if metadata
            .put_if(&VolumeRecord::key(metadata, found.id), version, &record)
            .await?
            .is_committed()
        {
            return Ok(());
        }
    }
}
