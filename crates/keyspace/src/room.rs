//! Room in a quota for the files of forwarded writes (`journal/bugs/overlapping_writes_escape_the_quota.md`).
//!
//! A quota counts our copies, and a key has only one. But nobody knows which of two overlapping writes the
//! legacy bucket has kept, or whether it took one that it never answered. So each write first keeps its
//! file as a copy under a name of its own, a *room*. It becomes the key's copy if nothing came between.
//! Otherwise both count, until a later write of the key or the switch settles it.

use std::time::Duration;

use futures::TryStreamExt;
use tessera_chunking::Sha256;
use tessera_metadata::{Transaction, Version};
use tessera_runtime::{Timestamp, random};

use crate::change::Author;
use crate::{Change, Condition, Content, KeyRecord, Keyspace, Object, Provenance, Result};

const ROOMS: &str = "\0room/";
/// No request is held for so long, so a write that begins later replaces whatever an older one made.
const LONGEST_WRITE: Duration = Duration::from_secs(120);

/// Whether a copy under this name is a room, and stands for no key.
pub fn is_room(name: &str) -> bool {
    name.starts_with(ROOMS)
}

/// A key as it was before a write of it was forwarded.
pub struct Room<'a> {
    keys: &'a Keyspace,
    key: &'a str,
    name: String,
    version: Option<Version>,
    /// The rooms of earlier writes that have ended.
    outdated: Vec<String>,
}

#[tessera_runtime::boxed]
impl Keyspace {
    /// Call it before a write of `key` is forwarded. It changes nothing.
    pub async fn room_for<'a>(&'a self, key: &'a str) -> Result<Room<'a>> {
        let (prefix, place) = (rooms_of(key), KeyRecord::key(self.repository, key));
        let version = self.metadata().get(&place).await?.map(|it| it.version);
        let rooms = self.rooms(&prefix).await?.into_iter();
        let outdated = rooms.filter(|(_, taken)| taken.age() > LONGEST_WRITE);
        let outdated = outdated.map(|(name, _)| name).take(Change::AT_ONCE - 2).collect();
        let name = format!("{prefix}{:016x}", random::<u64>());
        Ok(Room { keys: self, key, name, version, outdated })
    }

    /// Whether a file may count under this key: as its copy, or in a room.
    pub async fn may_count(&self, key: &str) -> Result<bool> {
        // A room becomes a copy, and never the other way round.
        if !self.rooms(&rooms_of(key)).await?.is_empty() {
            return Ok(true);
        }
        Ok(self.look(&[key]).await?.1[0] != crate::Held::Unknown(None))
    }

    /// Call it once the repository has switched, when each file counts under its real keys.
    pub async fn release_rooms(&self) -> Result<()> {
        for rooms in self.rooms(ROOMS).await?.chunks(Change::AT_ONCE) {
            self.keep_copies(&Vec::from_iter(rooms.iter().map(|it| release(&it.0)))).await?;
        }
        Ok(())
    }

    async fn rooms(&self, prefix: &str) -> Result<Vec<(String, Timestamp)>> {
        let records = self.metadata().scan_all(KeyRecord::key(self.repository, prefix));
        let rooms = records.try_filter_map(async |(place, record)| match record.value {
            KeyRecord(Some(it), Provenance::Copied) => {
                Ok(Some((KeyRecord::name_in(&place), it.modified)))
            }
            _ => Ok(None),
        });
        Ok(rooms.try_collect().await?)
    }
}

#[tessera_runtime::boxed]
impl Room<'_> {
    /// The name under which the write's file is to be kept, with the present time, before it is forwarded.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// The write has changed nothing.
    pub async fn give_up(&self) -> Result<()> {
        self.keys.keep_copies(&[release(&self.name)]).await
    }

    /// The legacy bucket has taken the write, which gives the key this `copy`, or none.
    pub async fn settle(&self, copy: Option<&Object>) -> Result<()> {
        let place = KeyRecord::key(self.keys.repository, self.key);
        let record = self.keys.metadata().get(&place).await?;
        if record
            .as_ref()
            .is_some_and(|it| Some(it.version) != self.version && it.value.0.is_some())
        {
            return Ok(());
        }
        let mut unchanged = Transaction::new(place.partition());
        unchanged.require(&place, record.map(|it| it.version));
        let own = Change { put: copy.map(|it| (it, Content::Shared)), ..release(self.key) };
        let rooms = self.outdated.iter().chain([&self.name]).map(|name| release(name));
        let changes = Vec::from_iter(rooms.chain([own]));
        self.keys.write(&changes, Some(unchanged), Author::Copy).await.map(drop)
    }
}

fn rooms_of(key: &str) -> String {
    format!("{ROOMS}{}/", Sha256::of(key.as_bytes()))
}

fn release(name: &str) -> Change<'_> {
    Change { key: name, condition: &Condition::None, put: None }
}
