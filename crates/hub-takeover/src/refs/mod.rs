//! Finds out where the legacy hub's refs stand, although any reply may come from a stale replica.

pub(crate) mod after_restore;
pub(crate) mod branch_head;
pub(crate) mod early_tags;
pub(crate) mod listing_check;
pub(crate) mod marker;
mod unlisted;

use std::sync::Arc;

use tessera_catalog::Catalog;
use tessera_legacy::LegacyHub;
use tessera_metadata::Metadata;
use tessera_migration::Waivers;
use tessera_store::Store;

use crate::attachment::fitness::Fitness;
use crate::authority::pending_writes::PendingWrites;
use crate::authority::write_log::WriteLog;
use crate::import::RepositoryImporter;
use crate::import::refs::RefRecords;
use crate::names::lookups::Lookups;

/// Checks the legacy hub's refs against what is known of them.
pub(crate) struct RefChecks {
    pub(crate) pending_writes: Arc<PendingWrites>,
    pub(crate) metadata: Metadata,
    pub(crate) store: Store,
    pub(crate) catalog: Catalog,
    pub(crate) legacy: Arc<dyn LegacyHub>,
    pub(crate) waivers: Arc<Waivers>,
    pub(crate) fitness: Fitness,
    pub(crate) ref_records: Arc<RefRecords>,
    pub(crate) lookups: Arc<Lookups>,
    pub(crate) importer: Arc<RepositoryImporter>,
    pub(crate) write_log: Arc<WriteLog>,
}
