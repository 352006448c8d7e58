//! What is known of each copy of a volume, beyond what its record says (`models/volume_evidence.pml`).
//!
//! Invariant (saved): a copy *counts* only if its disk has been [compared](Compared) since it last started, and no
//! [doubt](Doubt) stands against it. A comparison stores its doubts before it is recorded, so a worker that
//! stops anywhere leaves too few copies counted, and never too many. Both tables need format level six.

use std::collections::{BTreeMap, BTreeSet};

use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use tessera_metadata::{Key, Metadata, Partition, Record, Transaction, Versioned};
use tessera_runtime::{Reserve, Timestamp};

use crate::{DiskId, Result, VolumeId};

/// With more objects in doubt, the whole copy is.
const MOST_NAMES: usize = 16;

/// For each disk, the [start](crate::Description::start) at which its copies were last compared with the other
/// holders'. It is `None` once the disk has been silent, and a disk with no entry has never been compared.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Compared(pub BTreeMap<DiskId, Option<u64>>);

impl Record for Compared {
    const TABLE: &'static str = tessera_metadata::table!("disks-compared", Dropped);
    const REPEATABLE: bool = true;
}

#[tessera_runtime::boxed]
impl Compared {
    /// As it is stored.
    pub async fn read(metadata: &Metadata) -> Result<Self> {
        Ok(metadata.get(&Key::new(Partition(0))).await?.map(|it| it.value).unwrap_or_default())
    }

    /// Stores it.
    pub async fn write(&self, metadata: &Metadata) -> Result<()> {
        Ok(metadata.put(&Key::new(Partition(0)), self).await.map(drop)?)
    }

    /// Whether the disk has been compared since this start.
    pub fn covers(&self, disk: DiskId, start: u64) -> bool {
        self.0.get(&disk) == Some(&Some(start))
    }
}

/// How much of a copy is checked. Each includes those before it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Scope {
    /// Its names and lengths, against the other holders'.
    Listing,
    /// The bytes of these objects.
    Objects(BTreeSet<String>),
    /// All its bytes.
    Bytes,
}

impl Scope {
    /// That of one object.
    pub fn of(name: &str) -> Self {
        Self::Objects([name.to_owned()].into())
    }

    /// Whether this object is read.
    pub fn reads(&self, name: &str) -> bool {
        match self {
            Self::Listing => false,
            Self::Objects(names) => names.contains(name),
            Self::Bytes => true,
        }
    }

    /// One that includes both.
    #[must_use]
    pub fn and(self, other: Self) -> Self {
        match (self, other) {
            (Self::Listing, wider) | (wider, Self::Listing) => wider,
            (Self::Objects(some), Self::Objects(more))
                if some.union(&more).count() <= MOST_NAMES =>
            {
                Self::Objects(&some | &more)
            }
            _ => Self::Bytes,
        }
    }
}

/// Why one disk's copy of one volume does not count.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Doubt {
    /// The volume.
    pub volume: VolumeId,
    /// The disk.
    pub disk: DiskId,
    /// What must be checked to end it.
    pub scope: Scope,
    /// What has failed. Without one, the check only waits for a disk.
    pub cause: Option<String>,
    /// When the disk itself was first and last at fault, so that another could do better.
    pub failures: Option<(Timestamp, Timestamp)>,
}

impl Record for Doubt {
    const TABLE: &'static str = tessera_metadata::table!("doubted-copy", First);
    const REPEATABLE: bool = true;
}

#[tessera_runtime::boxed]
impl Doubt {
    /// A doubt for which nothing has failed.
    pub fn new(volume: VolumeId, disk: DiskId, scope: Scope) -> Self {
        Self { volume, disk, scope, cause: None, failures: None }
    }

    /// Where the doubt of this copy is.
    pub fn key(volume: VolumeId, disk: DiskId) -> Key<Self> {
        let bytes = [volume.epoch, volume.number, disk.0].map(u64::to_be_bytes);
        Key::new(Partition(0)).with(bytes.as_flattened())
    }

    /// Every doubt.
    pub async fn all(metadata: &Metadata) -> Result<Vec<Versioned<Self>>> {
        let records = metadata.scan_all(Key::<Self>::new(Partition(0)));
        Ok(records.map_ok(|(_, record)| record).try_collect().await?)
    }

    /// Adds this to whatever doubt the copy has. It always writes, so no check that began earlier can end it.
    pub async fn raise(&self, metadata: &Metadata) -> Result<()> {
        let key = Self::key(self.volume, self.disk);
        loop {
            let (version, known) =
                metadata.get(&key).await?.map(|it| (it.version, it.value)).unzip();
            let known = known.unwrap_or_else(|| self.clone());
            let both = Self {
                scope: known.scope.and(self.scope.clone()),
                cause: self.cause.clone().or(known.cause),
                failures: match (known.failures, self.failures) {
                    (Some((first, _)), Some((_, last))) => Some((first, last)),
                    (earlier, later) => earlier.or(later),
                },
                ..known
            };
            if Reserve::lend_to(metadata.put_if(&key, version, &both)).await?.is_committed() {
                return Ok(());
            }
        }
    }

    /// Ends a doubt, unless it has been raised again since it was `seen`.
    pub async fn end(metadata: &Metadata, seen: &Versioned<Self>) -> Result<()> {
        let key = Self::key(seen.value.volume, seen.value.disk);
        let mut transaction = Transaction::new(key.partition());
        transaction.require(&key, Some(seen.version));
        transaction.delete(&key);
        Ok(metadata.commit(transaction).await.map(drop)?)
    }
}
