//! Keeps purged files hidden while the legacy hub still serves them.

pub(crate) mod after_restore;
pub(crate) mod index;
pub(crate) mod purged_hashes;
pub(crate) mod same_repository;
pub(crate) mod tombstones;

use std::sync::Arc;

use tessera_catalog::Catalog;
use tessera_metadata::Metadata;
use tessera_migration::Orders;
use tessera_store::Store;

use crate::import::refs::RefRecords;
use crate::names::lookups::Lookups;

/// Keeps purges in force through renames and later pushes.
pub(crate) struct Tombstones {
    pub(crate) metadata: Metadata,
    pub(crate) store: Store,
    pub(crate) catalog: Catalog,
    pub(crate) orders: Arc<Orders>,
    pub(crate) ref_records: Arc<RefRecords>,
    pub(crate) lookups: Arc<Lookups>,
}
