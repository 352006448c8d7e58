//! The operator's side of a node: API, health, metrics, audit log and dashboard.
//!
//! It is served on an address of its own, and any node answers for the whole store. No promise
//! rests on anything here, so this crate may trust clocks and serve figures that are a little old.
//!
//! Each file of [`routes`] holds a few routes with their request and answer types, which the
//! command line shares.

mod block_log;
mod census;
mod dashboard;
mod disk_gauges;
mod error;
mod estate_gauges;
mod health;
mod heartbeat;
mod heartbeat_store;
mod history;
mod job_gauges;
mod legacy_gauges;
mod membership;
mod membership_watch;
mod phases;
mod regrouping;
mod revocation_log;
mod traffic;
mod upgrade;

pub mod routes;

use std::ops::Deref;
use std::sync::{Arc, OnceLock};

use prometheus_client::registry::Registry;
use tessera_accounts::{Accounts, AuditLog};
use tessera_catalog::Catalog;
use tessera_collector::{Collector, Options};
use tessera_store::Store;

pub use block_log::BlockLog;
pub use census::{Census, CensusTaker, Repositories};
pub use error::{Error, Result};
pub use heartbeat::{Node, NodeState, Role};
pub use membership::{Member, Members};
pub use membership_watch::MemberUpdates;
pub use phases::SlowRequest;
pub use regrouping::keep_regrouping;
pub use revocation_log::RevocationLog;
pub use tessera_accounts::AuditEntry;
pub use traffic::Sample;
pub use upgrade::Upgrade;

/// The parts of a node that operators act on.
pub struct Services {
    /// What clients ask of it.
    pub hub: tessera_hub::Hub,
    /// Files, and through it both engines.
    pub store: Store,
    /// Users and tokens.
    pub accounts: Accounts,
    /// Who changed or deleted what.
    pub audit_log: AuditLog,
    /// Repositories.
    pub catalog: Catalog,
    /// Collection, check and scrub.
    pub collector: Collector,
    /// Pruning, and its standing rules.
    pub pruner: tessera_pruning::Pruner,
    /// Second copies, and the life of cells.
    pub copies: tessera_copies::Copies,
    /// What a collection may do, unless its request says otherwise.
    pub collection: Options,
    /// The migration, if the node was given a legacy hub.
    pub migration: Option<tessera_hub_takeover::Migration>,
    /// Or the takeover of its legacy buckets.
    pub bucket_takeover: Option<tessera_bucket_takeover::BucketTakeover>,
    /// Whether the node's legacy hub, or its lack of one, agrees with the store's.
    pub attachment: Arc<tessera_hub_takeover::Attachment>,
    /// Whether the store still owns its cells.
    pub watch: tessera_ownership::Watch,
}

/// The state of every route. It dereferences to the node's [`Services`].
#[derive(Clone)]
pub struct Admin(Arc<Shared>);

struct Shared {
    services: Services,
    presence: heartbeat::Presence,
    following: membership_watch::MembershipWatch,
    traffic: Arc<traffic::Traffic>,
    history: history::History,
    census: Arc<CensusTaker>,
    estate_gauges: estate_gauges::EstateGauges,
    job_gauges: job_gauges::JobGauges,
    legacy_gauges: legacy_gauges::LegacyGauges,
    ask_node: OnceLock<routes::slow::AskNode>,
    registry: Registry,
    metrics_token: Option<tessera_chunking::Sha256>,
}

impl Admin {
    /// `registry` holds the metrics of the services. `metrics_token` may read them, and no more.
    pub fn new(
        services: Services,
        node: Node,
        mut registry: Registry,
        metrics_token: Option<&str>,
    ) -> Self {
        Self(Arc::new(Shared {
            traffic: Arc::new(traffic::Traffic::new(&mut registry)),
            census: CensusTaker::new(services.store.metadata().clone()),
            estate_gauges: estate_gauges::EstateGauges::new(&mut registry),
            job_gauges: job_gauges::JobGauges::new(&mut registry),
            legacy_gauges: legacy_gauges::LegacyGauges::new(&mut registry),
            presence: heartbeat::Presence::new(node, &mut registry),
            following: membership_watch::MembershipWatch::new(&mut registry),
            history: history::History::default(),
            metrics_token: metrics_token.map(|token| tessera_chunking::Sha256::of(token.as_ref())),
            ask_node: OnceLock::new(),
            services,
            registry,
        }))
    }
}

impl Deref for Admin {
    type Target = Services;

    fn deref(&self) -> &Services {
        &self.0.services
    }
}
