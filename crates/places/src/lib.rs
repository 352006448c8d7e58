//! One [`Bucket`](tessera_objects::Bucket) on up to five disks, for what a restore must read without etcd:
//! claims, logs and backups (`models/disk_logs.pml`).
//!
//! Each of those disks is a *place*, and no two are on one machine. A write needs three places, and a
//! read all but two, so the two always meet, and any two machines can be lost.
//!
//! | To follow | Start at |
//! |---|---|
//! | which disks are the places, and who knows that | `list.rs` |
//! | a read, a write or a deletion | `bucket.rs` |
//! | whose answers count, and how many are enough | `quorum.rs` |
//! | how a place is replaced | `change.rs` |
//! | how tombstones go, and a place catches up | `sweep.rs` |
//! | what a disk does | `shelf/` |

mod bucket;
mod change;
mod copies;
mod list;
mod local_directory;
mod protocol;
mod quorum;
mod shelf;
mod sweep;

pub use list::{COPIES, Directory, ListNumber, MOST_PLACES, Member, PlaceLink, PlaceList, choose};
pub use local_directory::LocalDirectory;
pub use quorum::PlacesBucket;
pub use shelf::{Sender, Shelf};
pub use sweep::Swept;
