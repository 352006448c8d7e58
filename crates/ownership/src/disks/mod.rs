//! What a store on its own disks keeps outside etcd, and how it gets back from there.
//!
//! | To follow | Start at |
//! |---|---|
//! | where a node learns which disks are the places | `directory.rs` |
//! | how the first are chosen, and one is replaced | `keeper.rs` |
//! | why a restore knows of every disk | `log.rs` |
//! | how it finds the disks and their volumes | `survey.rs` |
//! | how it reads packs before any disk has joined it | `found_bucket.rs` |

mod directory;
mod found_bucket;
mod keeper;
mod log;
mod survey;

use std::time::Duration;

use tessera_disk::{Connector, Description, DiskRecord, Site};
use tessera_places::Member;
use tokio::time::timeout;

pub use self::keeper::DiskPlaces;
pub use self::survey::FoundDisks;

/// So many disks are called at a time where all of them must be.
const DISKS_AT_ONCE: usize = 64;

fn member_of(disk: &DiskRecord) -> Member {
    let Site { address, machine, zone, .. } = disk.site.clone();
    Member { disk: disk.id.to_string(), machine, zone, url: address }
}

/// As much of a disk's record as it takes to reach it.
fn record_of(member: &Member) -> tessera_disk::Result<DiskRecord> {
    let Member { disk, machine, zone, url } = member.clone();
    let site = Site { address: url, machine, zone, path: String::new() };
    Ok(DiskRecord { site, ..DiskRecord::new(disk.parse()?) })
}

async fn describe(
    connector: &dyn Connector,
    disk: &DiskRecord,
    patience: Duration,
) -> tessera_disk::Result<Description> {
    let answer = timeout(patience, connector.connect(disk).describe()).await;
    answer.map_err(|_| tessera_disk::Error::unavailable("it does not answer"))?
}
