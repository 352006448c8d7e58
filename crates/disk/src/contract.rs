//! What one disk promises, wherever it is.
//!
//! Invariant (saved): once `put` has returned, the object is synced, has been read back if it was to be, and is
//! in every later listing. Once `follow` has returned a sealed record, no `put` adds to the volume.
//!
//! Invariant (exact): no holder sends bytes other than those that were put. What happens to them on
//! the way is for their reader to find, as with any bucket.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tessera_objects::Payload;

use crate::{DiskId, DiskRecord, Generation, Result, Site, Space, VolumeId, VolumeRecord, frames};

/// The largest object. A full pack that does not compress is a little over 64 MiB.
pub const MAX_OBJECT_BYTES: usize = 80 << 20;

/// One disk, which answers only under its own id.
///
/// Names are those of a [`Bucket`](tessera_objects::Bucket), of up to 200 bytes. A call that failed or was
/// dropped may still take effect later.
#[tessera_runtime::boxed]
pub trait Disk: Send + Sync + 'static {
    /// Stores an object in an open volume whose record names this disk. If the caller may use
    /// [the reserve](tessera_runtime::Reserve::open_to), so may the disk.
    async fn put(&self, volume: VolumeId, name: &str, object: Object) -> Result<Fill>;

    /// What a `put` would meet now, in a `volume` if the writer knows of one. It is only advice, and reads nothing.
    async fn load(&self, volume: Option<VolumeId>) -> Result<Load>;

    /// As much of a range as lies within the object, checked against the checksums beside it.
    async fn get(&self, volume: VolumeId, name: &str, range: Range<u64>) -> Result<Bytes>;

    /// The same, except that a disk which is behind with its reads and `may_decline` fails at once, as `Busy`.
    /// One that is often behind also declines bytes that it was just asked for, as `Popular`.
    async fn offer_get(
        &self,
        volume: VolumeId,
        name: &str,
        range: Range<u64>,
        may_decline: bool,
    ) -> Result<Bytes>;

    /// What the object was when it was put, which is the same at every holder. It reads one block.
    async fn stamp(&self, volume: VolumeId, name: &str) -> Result<Summary>;

    /// The same, after reading and checking all of the object on the holder.
    async fn verify(&self, volume: VolumeId, name: &str) -> Result<Summary>;

    /// Has the holder read and check some chunks of a pack, which then need not cross the network. The
    /// `inspection` is [`tessera_formats::Inspection`]'s bytes. If a chunk fails, the error is `Damaged`.
    /// If it `may_decline`, a disk that is behind with its reads fails at once, as `Busy`.
    async fn inspect(
        &self,
        volume: VolumeId,
        name: &str,
        inspection: Bytes,
        may_decline: bool,
    ) -> Result<()>;

    /// Removes an object, if there is one. It takes the second key.
    async fn delete(&self, volume: VolumeId, name: &str) -> Result<()>;

    /// The name and size of each object whose name starts with `prefix`, in order. Any holder or
    /// spare answers, so the caller must know from the record which of them are complete.
    async fn list(&self, volume: VolumeId, prefix: &str) -> Result<Vec<(String, u64)>>;

    /// Has the disk read the volume's record and obey it: seal, become a spare, or stop being a holder.
    /// Returns the record that it has obeyed.
    async fn follow(&self, volume: VolumeId) -> Result<VolumeRecord>;

    /// The same, and has it erase its copy if the record orders that for this `stay`. It takes the second key.
    async fn erase(&self, volume: VolumeId, stay: Generation) -> Result<VolumeRecord>;

    /// Has the disk check its copy of an object, and fetch one from the other holders unless it is sound.
    /// If all of them answer and none can send it, the error is `Damaged` or `NotFound`.
    async fn mend(&self, volume: VolumeId, name: &str) -> Result<Mended>;

    /// What the disk says of itself. It needs no metadata store.
    async fn describe(&self) -> Result<Description>;

    /// The disk's own copy of the record of each volume that it holds or has erased. It needs no metadata store.
    async fn volumes(&self) -> Result<Vec<VolumeRecord>>;

    /// Like [`Self::list`], for a restore. It needs no metadata store, and so proves no absence.
    async fn inventory(&self, volume: VolumeId, prefix: &str) -> Result<Vec<(String, u64)>>;

    /// Delivers a request to the disk's [shelf](tessera_places::Shelf). It needs no metadata store.
    async fn ask_place(&self, request: Bytes) -> Result<Bytes>;

    /// Has the disk make its next mark now, and so notice that its store has been restored.
    async fn hasten_mark(&self) -> Result<()>;

    /// What this disk's metadata store has now of another disk. It fails until this one has proved its age.
    async fn recall(&self, disk: DiskId) -> Result<Recalled>;
}

/// What one metadata store has of a disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recalled {
    /// The store's id.
    pub store: u128,
    /// Its epoch.
    pub epoch: u64,
    /// The disk's latest mark there, if it has a record.
    pub mark: Option<u128>,
}

/// The way to each disk.
pub trait Connector: Send + Sync + 'static {
    /// The disk of this record. The call is cheap, and waits for nothing.
    fn connect(&self, record: &DiskRecord) -> Arc<dyn Disk>;

    /// How much longer a call to that disk would take now, for want of an idle connection.
    fn time_to_connect(&self, _record: &DiskRecord) -> Duration {
        Duration::ZERO
    }
}

/// An object's bytes, with a checksum that goes with them from the writer to each disk.
#[derive(Clone, Debug)]
pub struct Object {
    pub(crate) payload: Payload,
    pub(crate) summary: Summary,
    pub(crate) is_read_back: bool,
}

impl Object {
    /// Computes the checksum, at some ten gigabytes a second. Clones share it.
    pub fn new(payload: Payload) -> Self {
        Self { summary: frames::summarize(&payload), payload, is_read_back: true }
    }

    /// The same for a holder that need not read it back, since another will.
    #[must_use]
    pub fn without_read_back(self) -> Self {
        Self { is_read_back: false, ..self }
    }

    /// Its length and checksum.
    pub fn summary(&self) -> Summary {
        self.summary
    }
}

/// Tells one object's bytes from another's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    /// The length.
    pub bytes: u64,
    /// It covers all the bytes.
    pub checksum: u64,
}

/// How much has been put into a volume. Its writers seal it when that is enough.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fill {
    /// The objects' lengths together.
    pub bytes: u64,
    /// Their number.
    pub objects: u64,
}

impl Fill {
    /// A holder takes no more than this into one volume, so that its listing fits in one reply.
    pub const MAX_OBJECTS: u64 = 250_000;
}

/// What a write would meet at a disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Load {
    /// The length of the objects that it is receiving or writing.
    pub write_bytes: u64,
    /// Whether it would decline a read.
    pub is_behind_with_reads: bool,
    /// Whether it knows that the volume has been sealed.
    pub is_sealed: bool,
}

/// What [`Disk::mend`] had to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mended {
    /// Nothing.
    WasSound,
    /// The disk lacked the object, and has it now.
    WasMissing,
    /// Its copy was damaged, and has been replaced.
    WasDamaged,
}

/// What a disk says of itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Description {
    /// From its label.
    pub id: DiskId,
    /// The store that it belongs to.
    pub store: u128,
    /// That store's epoch when the disk last proved its age.
    pub epoch: u64,
    /// It has seen that store count at least so many of its marks, in that epoch.
    pub marks: u64,
    /// Where it is now.
    pub site: Site,
    /// Its size, and what is free.
    pub space: Space,
    /// Whether it has proved its age since its server started.
    pub is_proved: bool,
    /// Drawn anew whenever the disk is opened, since it may have lost its last writes before that.
    pub start: u64,
}
