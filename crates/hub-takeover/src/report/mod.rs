//! What an operator is told: before (`plan.rs`), during (`status.rs`) and after (`verify/mod.rs`).

pub(crate) mod backlog;
mod census;
pub(crate) mod metrics;
mod plan;
mod status;
mod unmatched;

use std::sync::Arc;

use parking_lot::Mutex;
use tessera_catalog::Catalog;
use tessera_legacy::LegacyHub;
use tessera_metadata::Metadata;
use tessera_migration::Orders;

use crate::import::RepositoryImporter;
use crate::names::NameRecords;
use crate::names::lookups::Lookups;
use crate::passed::Uses;
use crate::report::backlog::Backlog;
use crate::switch::progress::ProgressRecords;
use crate::work::pace::Pacer;
use crate::work::queue::Queue;

pub(crate) use census::Census;

/// Makes plans, and tells how far the migration has come.
#[derive(Clone)]
pub(crate) struct Reporter {
    pub(crate) uses: Arc<Uses>,
    pub(crate) metadata: Metadata,
    pub(crate) catalog: Catalog,
    pub(crate) legacy: Arc<dyn LegacyHub>,
    pub(crate) orders: Arc<Orders>,
    pub(crate) census: Arc<Mutex<Option<Census>>>,
    pub(crate) census_turn: Arc<tokio::sync::Mutex<()>>,
    pub(crate) queue: Arc<Queue>,
    pub(crate) pacer: Arc<Pacer>,
    pub(crate) backlog: Arc<Backlog>,
    pub(crate) progress: Arc<ProgressRecords>,
    pub(crate) lookups: Arc<Lookups>,
    pub(crate) importer: Arc<RepositoryImporter>,
    pub(crate) names: Arc<NameRecords>,
}
