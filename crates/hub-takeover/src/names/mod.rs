//! Which legacy repository a name stands for, through renames, deletions and listings.

pub(crate) mod adopt;
pub(crate) mod aliases;
mod closed_accounts;
pub(crate) mod first_pages;
pub(crate) mod free_name;
pub(crate) mod identity;
pub(crate) mod listing;
pub(crate) mod lookups;
pub(crate) mod old_copies;
mod orders;
pub(crate) mod recent_lists;
pub(crate) mod rename;
mod search;
pub(crate) mod seen;
pub(crate) mod visibility;

use std::sync::Arc;

use parking_lot::Mutex;
use quick_cache::sync::Cache;
use tessera_catalog::Catalog;
use tessera_legacy::LegacyHub;
use tessera_metadata::{Metadata, Version};
use tessera_migration::{Orders, Waivers};
use tessera_store::{RepositoryId, Store};
use tokio::time::Instant;

use crate::Settings;
use crate::attachment::turned_off::Availability;
use crate::authority::pending_writes::PendingWrites;
use crate::authority::write_log::WriteLog;
use crate::import::RepositoryImporter;
use crate::names::aliases::Aliases;
use crate::names::lookups::Lookups;
use crate::names::recent_lists::RecentLists;
use crate::names::seen::SeenRepositories;
use crate::names::visibility::Given;
use crate::purge::Tombstones;
use crate::recover::deleted_or_lost::Neighbours;
use crate::recover::previous_incarnations::PreviousIncarnations;
use crate::report::metrics::Metrics;
use crate::switch::progress::ProgressRecords;
use crate::switch::requested_commits::RequestedCommits;
use crate::verify::operator_token::OperatorToken;
use crate::work::queue::Queue;

/// Keeps each name's record in step with the legacy hub.
pub(crate) struct NameRecords {
    pub(crate) metadata: Metadata,
    pub(crate) store: Store,
    pub(crate) catalog: Catalog,
    pub(crate) legacy: Arc<dyn LegacyHub>,
    pub(crate) aliases: Arc<Aliases>,
    pub(crate) neighbours: Arc<Neighbours>,
    pub(crate) recent_lists: RecentLists,
    pub(crate) sightings: SeenRepositories,
    pub(crate) settings: Settings,
    pub(crate) metrics: Arc<Metrics>,
    pub(crate) orders: Arc<Orders>,
    pub(crate) waivers: Arc<Waivers>,
    /// When this node last found that the legacy hub's denials can be trusted.
    pub(crate) found_credible: Mutex<Option<Instant>>,
    /// When this node last searched in vain for the repository of a copy, by the version of its record.
    pub(crate) vain_searches: Cache<Version, Instant>,
    /// The copies whose names the hub has confirmed to this node, in a store that has been restored.
    pub(crate) rechecked: Cache<RepositoryId, ()>,
    /// What the hub has given by a name, and this node has found to be that record's, and public.
    pub(crate) known_public: Cache<(RepositoryId, Given), ()>,
    /// When it last compared such a record with the hub's.
    pub(crate) last_compared: Cache<RepositoryId, Instant>,
    pub(crate) queue: Arc<Queue>,
    pub(crate) progress: Arc<ProgressRecords>,
    pub(crate) pending_writes: Arc<PendingWrites>,
    pub(crate) lookups: Arc<Lookups>,
    pub(crate) formers: Arc<PreviousIncarnations>,
    pub(crate) availability: Arc<Availability>,
    pub(crate) operator_token: Arc<OperatorToken>,
    pub(crate) importer: Arc<RepositoryImporter>,
    pub(crate) write_log: Arc<WriteLog>,
    pub(crate) pinned_commits: Arc<RequestedCommits>,
    pub(crate) tombstones: Arc<Tombstones>,
}
