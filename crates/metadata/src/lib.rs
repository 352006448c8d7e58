//! Typed records over three linearizable calls: get, scan and commit, each within one partition.
//!
//! Everyone uses the handle [`Metadata`]. Beneath it an [`Engine`](engine::Engine) moves bytes and
//! knows nothing of what they mean.
//!
//! ```
//! # use tessera_metadata::{Key, Metadata, Outcome, Record, Transaction};
//! #[derive(serde::Serialize, serde::Deserialize)]
//! struct Visits(u64);
//!
//! impl Record for Visits {
//!     const TABLE: &'static str = tessera_metadata::table!("visits", ByKey);
//! }
//!
//! # #[tokio::main] async fn main() -> Result<(), tessera_metadata::Error> {
//! let metadata = Metadata::in_memory(4);
//! let key = Key::<Visits>::new(metadata.partition_of(b"ada")).with("ada");
//!
//! let seen = metadata.get(&key).await?;
//! let mut transaction = Transaction::new(key.partition());
//! transaction.require(&key, seen.as_ref().map(|seen| seen.version));
//! transaction.put(&key, &Visits(seen.map_or(0, |seen| seen.value.0) + 1));
//! assert!(matches!(metadata.commit(transaction).await?, Outcome::Committed(_)));
//! # Ok(()) }
//! ```

mod bucketed;
mod calls;
mod commit;
mod effects;
mod error;
mod etcd;
mod fates;
mod format;
mod groups;
mod handle;
mod identity;
mod integrity;
mod key;
mod keys;
mod loss;
mod memory;
mod meter;
mod partitioning;
mod position;
mod record;
mod single;
mod sqlite;
mod stale_read;
mod table;
mod takeover;
mod transaction;
mod turns;
mod unmoved_names;
mod witness;

pub mod backup;
pub mod conformance;
pub mod engine;
pub mod tables;

/// Direct calls to one member of an etcd group, for its guard.
pub mod etcd_member {
    pub use crate::etcd::batches::MAX_TXN_OPERATIONS;
    pub use crate::etcd::checksums::{Pace, count_failures, count_failures_at, is_damaged};
    pub use crate::etcd::member::{Failure, Member};
    pub use crate::etcd::quota::{OVERDRAFT_BYTES, mark_full};
    pub use crate::etcd::roster::renew_roster;
    pub use crate::etcd::syncer::Syncer;
    pub use crate::etcd::wire;
}

pub use bucketed::BucketedEngine;
pub use commit::Outcome;
pub use effects::{Effect, Effects};
pub use engine::{MAX_BYTES, MAX_OPERATIONS, Partition, Version};
pub use error::{Error, Result};
pub use etcd::{
    AddressBook, EtcdEngine, EtcdGroups, EtcdSettings, EtcdTls, GroupState, GroupStatus, Regrouping,
};
pub use fates::{Fate, Stretch};
pub use format::FormatLevel;
pub use handle::Metadata;
pub use identity::Identity;
pub use key::Key;
pub use keys::{IfSound, Keys};
pub use memory::MemoryEngine;
pub use meter::Meter;
pub use position::Position;
pub use record::{Record, Versioned};
pub use sqlite::SqliteEngine;
pub use stale_read::StaleView;
pub use table::Records;
pub use takeover::{Candidate, TakingOver};
pub use transaction::Transaction;
pub use witness::ProgressWitness;
