//! Keeps and recovers our copy of a repository that the legacy hub has lost, or denies.

pub(crate) mod after_loss;
pub(crate) mod deleted_or_lost;
pub(crate) mod previous_incarnations;
pub(crate) mod salvage;
pub(crate) mod salvage_log;
pub(crate) mod set_aside;
pub(crate) mod shadowed;

use std::sync::Arc;

use tessera_catalog::Catalog;
use tessera_metadata::Metadata;
use tessera_store::Store;

use crate::attachment::turned_off::Availability;
use crate::authority::write_log::WriteLog;
use crate::import::RepositoryImporter;
use crate::import::refs::RefRecords;
use crate::names::NameRecords;
use crate::names::aliases::Aliases;
use crate::names::lookups::Lookups;
use crate::names::seen::SeenRepositories;
use crate::recover::previous_incarnations::PreviousIncarnations;
use crate::rights::TokenRights;
use crate::switch::progress::ProgressRecords;
use crate::work::queue::Queue;

/// Makes live repositories of copies that were set aside, or hidden by a new repository.
pub(crate) struct Recoverer {
    pub(crate) metadata: Metadata,
    pub(crate) store: Store,
    pub(crate) catalog: Catalog,
    pub(crate) aliases: Arc<Aliases>,
    pub(crate) sightings: SeenRepositories,
    pub(crate) queue: Arc<Queue>,
    pub(crate) progress: Arc<ProgressRecords>,
    pub(crate) ref_records: Arc<RefRecords>,
    pub(crate) lookups: Arc<Lookups>,
    pub(crate) formers: Arc<PreviousIncarnations>,
    pub(crate) availability: Arc<Availability>,
    pub(crate) importer: Arc<RepositoryImporter>,
    pub(crate) write_log: Arc<WriteLog>,
    pub(crate) names: Arc<NameRecords>,
    pub(crate) rights: Arc<TokenRights>,
}
