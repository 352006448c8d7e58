//! One of the cluster's own disks, and the tables that say which disks hold which volumes.
//!
//! Everyone calls a disk through the trait [`Disk`], which a [`Connector`] gives for its
//! [record](DiskRecord). At the far end is a [`Bay`], whose holder keeps the rules of `models/volume.pml` and
//! `models/disk_age.pml` on any [`Medium`]. The metadata store decides everything: a holder is never
//! told what a [volume's record](VolumeRecord) says, but only to read it.

mod bay;
mod calls;
mod contract;
mod disk_record;
mod error;
mod evidence;
mod frames;
mod holder;
mod ids;
mod medium;
mod memory;
mod volume_record;
mod wire;

pub use bay::{Bay, MARK_INTERVAL};
pub use calls::{Line, Reply, Request};
pub use contract::{
    Connector, Description, Disk, Fill, Load, MAX_OBJECT_BYTES, Mended, Object, Recalled, Summary,
};
pub use disk_record::{DiskRecord, DiskState, Proof, Site, Space};
pub use error::{Error, Result};
pub use evidence::{Compared, Doubt, Scope};
pub use holder::Membership;
pub use ids::{DiskId, Generation, VolumeId};
pub use medium::Medium;
pub use memory::{MemoryDisks, MemoryLine};
pub use volume_record::{COPIES, Coding, Holding, Tenure, VolumeRecord};
pub use wire::{
    Acceptor, ClientSettings, Key, Server, ServerSettings, WireConnector, authority_of,
};
