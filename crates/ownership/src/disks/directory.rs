//! The record of which disks are the places, and the way to them.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tessera_disk::{Connector, DiskId, DiskRecord};
use tessera_metadata::{Key, Metadata, Partition, Record};
use tessera_objects::{Error, Result};
use tessera_places::{Directory, ListNumber, Member, PlaceLink, PlaceList};
use tessera_runtime::Reserve;
use tokio::time::{Instant, sleep};

use super::record_of;

/// A place that has not answered for this long may have moved, so its record is read, but no more often.
const RECORD_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct PlacesRecord {
    list: Option<PlaceList>,
    /// Only the list with this number may be published.
    proposed: ListNumber,
}

impl Record for PlacesRecord {
    const TABLE: &'static str = tessera_metadata::table!("places", First);
    const REPEATABLE: bool = true;
}

impl PlacesRecord {
    fn key() -> Key<Self> {
        Key::new(Partition(0))
    }

    pub(super) async fn list(metadata: &Metadata) -> Result<Option<PlaceList>> {
        Ok(metadata.get(&Self::key()).await.map_err(unavailable)?.and_then(|it| it.value.list))
    }

    /// Changes it, even in a store that is full, and returns it.
    async fn change(metadata: &Metadata, change: impl Fn(&mut Self)) -> Result<Self> {
        let key = Self::key();
        loop {
            let seen = metadata.get(&key).await.map_err(unavailable)?;
            let (version, old) = seen.map(|it| (it.version, it.value)).unzip();
            let mut new = old.clone().unwrap_or_default();
            change(&mut new);
            let put = || Reserve::open_to(metadata.put_if(&key, version, &new));
            if old.as_ref() == Some(&new) || put().await.map_err(unavailable)?.is_committed() {
                return Ok(new);
            }
        }
    }

    /// Records a list that another store has published, unless this one has a later.
    pub(super) async fn adopt(metadata: &Metadata, list: &PlaceList) -> Result<()> {
        let adopt = |record: &mut Self| {
            if record.list.as_ref().is_none_or(|own| own.number < list.number) {
                record.list = Some(list.clone());
            }
        };
        Self::change(metadata, adopt).await.map(drop)
    }
}

pub(super) fn unavailable(cause: impl ToString) -> Error {
    Error::Unavailable { cause: cause.to_string() }
}

/// The disks' addresses, where they may be later than those on a list.
#[derive(Clone)]
pub(super) struct Addresses {
    pub(super) connector: Arc<dyn Connector>,
    metadata: Option<Metadata>,
    known: Arc<Mutex<BTreeMap<DiskId, Address>>>,
}

struct Address {
    url: String,
    /// When the disk's record was last asked for.
    asked_at: Instant,
    /// When this took the place of another address.
    moved_at: Option<Instant>,
}

impl Addresses {
    pub(super) fn new(connector: Arc<dyn Connector>, metadata: Option<Metadata>) -> Self {
        Self { connector, metadata, known: Arc::default() }
    }

    pub(super) fn note(&self, disk: &DiskRecord) {
        let (url, now, mut known) = (disk.site.address.clone(), Instant::now(), self.known.lock());
        let moved_at =
            known.get(&disk.id).and_then(|it| if it.url == url { it.moved_at } else { Some(now) });
        known.insert(disk.id, Address { url, asked_at: now, moved_at });
    }

    pub(super) fn link(&self, member: &Member) -> Arc<dyn PlaceLink> {
        Arc::new(Link { addresses: self.clone(), member: member.clone() })
    }

    /// Reads a disk's record in the background, unless that has just been done.
    fn doubt(&self, disk: &DiskRecord) {
        let Some(metadata) = self.metadata.clone() else { return };
        let now = Instant::now();
        match self.known.lock().entry(disk.id) {
            Entry::Occupied(known) if now - known.get().asked_at < RECORD_INTERVAL => return,
            Entry::Occupied(known) => known.into_mut().asked_at = now,
            Entry::Vacant(unknown) => {
                let url = disk.site.address.clone();
                unknown.insert(Address { url, asked_at: now, moved_at: None });
            }
        }
        let (addresses, key) = (self.clone(), DiskRecord::key(disk.id));
        tokio::spawn(async move {
            if let Ok(Some(record)) = metadata.get(&key).await {
                addresses.note(&record.value);
            }
        });
    }
}

struct Link {
    addresses: Addresses,
    member: Member,
}

#[tessera_runtime::boxed]
impl PlaceLink for Link {
    async fn ask(&self, request: Bytes) -> Result<Bytes> {
        let mut record = record_of(&self.member).map_err(unavailable)?;
        if let Some(known) = self.addresses.known.lock().get(&record.id) {
            record.site.address.clone_from(&known.url);
        }
        let disk = self.addresses.connector.connect(&record);
        let mut call = disk.ask_place(request);
        let answer = tokio::select! {
            biased;
            answer = &mut call => answer,
            () = sleep(RECORD_INTERVAL) => {
                self.addresses.doubt(&record);
                call.await
            }
        };
        answer.map_err(|error| {
            self.addresses.doubt(&record);
            unavailable(error)
        })
    }
}

/// The [`Directory`] of a running store.
pub(super) struct StoreDirectory {
    pub(super) metadata: Metadata,
    pub(super) epoch: u64,
    pub(super) addresses: Addresses,
}

#[tessera_runtime::boxed]
impl Directory for StoreDirectory {
    async fn published(&self) -> Result<Option<PlaceList>> {
        PlacesRecord::list(&self.metadata).await
    }

    async fn propose(&self, after: ListNumber) -> Result<ListNumber> {
        if after.epoch > self.epoch {
            return Err(unavailable("a store that was restored from this one has the logs' disks"));
        }
        let propose = |record: &mut PlacesRecord| {
            let published = record.list.as_ref().map(|it| it.number).unwrap_or_default();
            record.proposed = after.max(published).max(record.proposed).next(self.epoch);
        };
        Ok(PlacesRecord::change(&self.metadata, propose).await?.proposed)
    }

    async fn publish(&self, list: &PlaceList) -> Result<bool> {
        let publish = |record: &mut PlacesRecord| {
            let is_later = record.list.as_ref().is_none_or(|it| it.number < list.number);
            if record.proposed == list.number && is_later {
                record.list = Some(list.clone());
            }
        };
        Ok(PlacesRecord::change(&self.metadata, publish).await?.list.as_ref() == Some(list))
    }

    fn link(&self, member: &Member) -> Arc<dyn PlaceLink> {
        self.addresses.link(member)
    }

    async fn have_moved(&self, members: &[Member], began: Instant) -> bool {
        let ids = Vec::from_iter(members.iter().filter_map(|it| it.disk.parse().ok()));
        let keys = Vec::from_iter(ids.iter().copied().map(DiskRecord::key));
        let records = self.metadata.get_many(&keys).await.unwrap_or_default();
        records.iter().flatten().for_each(|it| self.addresses.note(&it.value));
        let known = self.addresses.known.lock();
        ids.iter().filter_map(|id| known.get(id)).any(|it| it.moved_at >= Some(began))
    }
}
