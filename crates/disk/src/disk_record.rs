//! The table of disks.
//!
//! A disk's server writes its record once for each mark, which is once a minute. Whether it answers is
//! found by asking it, and is written only when that changes.

use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use tessera_metadata::{FormatLevel, Key, Metadata, Partition, Record};
use tessera_runtime::Timestamp;

use crate::{DiskId, Error, Result};

/// One disk of the store. The record stays when the disk has gone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskRecord {
    /// Its name.
    pub id: DiskId,
    /// Where it was at its latest mark.
    pub site: Site,
    /// What the operator wants of it.
    pub state: DiskState,
    /// Since when it has not answered the worker that watches the disks.
    pub silent_since: Option<Timestamp>,
    /// As of its latest mark.
    pub space: Space,
    /// When that was.
    pub marked_at: Timestamp,
    /// What its label must show.
    pub proof: Proof,
    /// The address under which the log of disks has it. Until it is there, a restore could not miss it.
    pub logged_address: Option<String>,
    /// Its [start](crate::Description::start) at its latest mark. A release of level five drops this and what follows.
    pub start: Option<u64>,
    /// The highest level that its server knew then.
    pub format_level: Option<FormatLevel>,
    /// Drawn anew whenever its state changes, so that no count of its volumes outlives the order that it was made under.
    pub order: u64,
}

/// Where a disk is.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Site {
    /// Its server, as `tcp://HOST:PORT` or `tls://HOST:PORT`.
    pub address: String,
    /// No two copies of a volume lie on one machine.
    pub machine: String,
    /// Copies lie in different zones where they can. It may be empty.
    pub zone: String,
    /// Its folder on that machine.
    pub path: String,
}

/// What the operator wants of a disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DiskState {
    /// It takes new volumes.
    Active,
    /// Its volumes move to other disks, whether or not it answers.
    Draining,
    /// Nobody waits for it any longer. If it comes back, it does so under a new id.
    GivenUp,
}

/// The size of a disk's file system.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Space {
    /// All of it.
    pub total_bytes: u64,
    /// What objects may still take.
    pub free_bytes: u64,
}

/// The metadata store's half of a disk's proof of its age.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proof {
    /// The store's epoch when the mark was made.
    pub epoch: u64,
    /// A random number, which the disk's label has too.
    pub mark: u128,
    /// How many marks the disk has made. After a restore, this is all that can be compared.
    pub count: u64,
}

impl Record for DiskRecord {
    const TABLE: &'static str = tessera_metadata::table!("disk", First, copied_last = 16);
    const REPEATABLE: bool = true;
}

#[tessera_runtime::boxed]
impl DiskRecord {
    /// An active disk of which nothing else is known yet.
    pub fn new(id: DiskId) -> Self {
        let (site, silent_since, space, marked_at, proof, logged_address) = Default::default();
        Self {
            id,
            site,
            state: DiskState::Active,
            silent_since,
            space,
            marked_at,
            proof,
            logged_address,
            start: None,
            format_level: None,
            order: 0,
        }
    }

    /// Where the record of this disk is.
    pub fn key(id: DiskId) -> Key<Self> {
        Key::new(Partition(0)).with(id.0.to_be_bytes())
    }

    /// Every disk that the store has ever had, by id.
    pub async fn all(metadata: &Metadata) -> Result<Vec<Self>> {
        let records = metadata.scan_all(Key::<Self>::new(Partition(0)));
        Ok(records.map_ok(|(_, record)| record.value).try_collect().await?)
    }

    /// Changes a disk's record, reading it again if someone else was quicker.
    pub async fn change(
        metadata: &Metadata,
        id: DiskId,
        change: impl Fn(&mut Self) + Send + Sync,
    ) -> Result<Self> {
        let key = Self::key(id);
        loop {
            let seen = metadata.get(&key).await?;
            let seen = seen.ok_or_else(|| Error::invalid(format!("there is no disk {id}")))?;
            let mut record = seen.value.clone();
            change(&mut record);
            if record == seen.value
                || metadata.put_if(&key, Some(seen.version), &record).await?.is_committed()
            {
                return Ok(record);
            }
        }
    }

    /// For rendezvous hashing: whoever has the same `seed` and `draw` finds the same disk nearest. It is
    /// weighted by the disks' sizes, since those do not change.
    pub fn distance_from(&self, seed: u64, draw: u64) -> f64 {
        let hash = mix(mix(mix(seed) ^ draw) ^ self.id.0);
        let uniform = ((hash >> 11) + 1) as f64 / (1_u64 << 53) as f64;
        uniform.ln().abs() / self.space.total_bytes.max(1) as f64
    }

    /// Whether a new volume or a spare may be put there, if it has the room.
    pub fn takes_volumes(&self) -> bool {
        self.state == DiskState::Active
            && self.silent_since.is_none()
            && self.logged_address.is_some()
    }
}

/// The last step of SplitMix64. Every release must give the same, so no library's default will do.
fn mix(value: u64) -> u64 {
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}
