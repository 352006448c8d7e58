//! Takes repositories over from the legacy hub while everyone keeps working.
//!
//! Authority over a repository goes legacy -> sealed -> switched. Until it is switched, gateways
//! forward to the legacy hub, and workers copy its content by SHA-256 and its history by commit id.
//!
//! | To change | Go to | Its types |
//! |---|---|---|
//! | how a client's request is put to the legacy hub | `forward/` | `Forwarding`, which is the hub's upstream |
//! | when that answer counts, and what is recorded of a write | `authority/` | `ForwardingRule`, `WriteLog`, `PendingWrites`, `MissedCommits` |
//! | the same for git, and all else that is passed on unread | `passed/` | `ProxyRules`, `Uses` |
//! | which legacy repository a name stands for, and renames | `names/` | `NameRecords`, `Lookups` |
//! | why a false list of refs does no harm | `refs/` | `RefChecks` |
//! | what a legacy token may do, and when that ends | `rights/` | `TokenRights` |
//! | how files and history are copied | `import/` | `RepositoryImporter`, `FileCopier`, `RefRecords` |
//! | the switch, and what blocks it | `switch/` | `Switcher`, `ProgressRecords`, `RequestedCommits` |
//! | how purged files stay hidden | `purge/` | `Tombstones` |
//! | what happens when the legacy hub denies a repository | `recover/` | `PreviousIncarnations`, `Recoverer` |
//! | which legacy hub a node must have, and whether it is on | `attachment/` | `Attachment`, `Availability` |
//! | `plan` and `status` | `report/` | `Reporter`, `Backlog` |
//! | `verify` | `verify/` | `Verifier`, `OperatorToken` |
//! | jobs, fairness, demand and rate limits | `work/` | `Queue`, `Pacer`, `DemandNotes` |
//! | records that earlier releases did not write | `backfill/` | `Backfill` |
//!
//! `wiring.rs` makes these in order, and each holds only earlier ones. [`Migration`] comes last: it runs
//! the worker and takes the operator's commands. Orders, seals and waivers are in `tessera_migration`.
//!
//! `authority/` and `switch/mod.rs` keep the promises, and are modelled in `models/takeover.pml`,
//! `switch.pml` and `import.pml`.

mod attachment;
mod authority;
mod backfill;
mod commands;
mod error;
mod forward;
mod import;
mod keys;
mod names;
mod passed;
mod purge;
mod recover;
mod refs;
mod report;
mod rights;
mod start;
mod switch;
mod upstream;
mod verify;
mod wiring;
mod work;

use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use tessera_catalog::Catalog;
use tessera_legacy::{LegacyHub, Window};
use tessera_metadata::Metadata;
use tessera_migration::{MAX_ATTEMPTS, Orders, Seals, Waivers};
use tessera_store::Store;
use tokio::sync::Notify;

use crate::attachment::turned_off::Availability;
use crate::authority::forwarding_rule::ForwardingRule;
use crate::authority::missed_commits::MissedCommits;
use crate::import::{FileCopier, RepositoryImporter};
use crate::names::NameRecords;
use crate::names::lookups::Lookups;
use crate::purge::Tombstones;
use crate::recover::Recoverer;
use crate::refs::RefChecks;
use crate::report::Reporter;
use crate::report::backlog::Backlog;
use crate::rights::TokenRights;
use crate::switch::Switcher;
use crate::switch::progress::ProgressRecords;
use crate::switch::requested_commits::RequestedCommits;
use crate::verify::Verifier;
use crate::verify::operator_token::OperatorToken;
use crate::work::demand::DemandNotes;
use crate::work::pace::Pacer;
use crate::work::queue::Queue;

pub use attachment::Attachment;
pub use attachment::health::LegacyHealth;
pub use attachment::orphaned_copies::OrphanedCopies;
pub use authority::forwarding_rule::{Attempt, Condition, Forwarded};
pub use authority::sealed_reads::Shown;
pub use backfill::Backfill;
pub use error::{Error, Result};
pub use forward::answer_call;
pub use import::{Call, OtherNodes};
pub use names::old_copies::OldCopies;
pub use passed::{Content, PassedWrite, ProxyRules, RefMove, Renaming};
pub use purge::after_restore::RestoredCopies;
pub use recover::after_loss::{mend_after_loss, withdraw_release};
pub use recover::salvage::Salvaged;
pub use recover::set_aside::{Cause, SetAside};
pub use rights::roles::Agreement;
pub use rights::tokens::is_made_here;
pub use switch::SwitchOutcome;
pub use switch::obstacle::{Obstacle, Reason};
pub use tessera_migration::{
    AccountStatus, Blocked, CompletenessEvidence, Finding, Goal, LegacyOnlyUsage, MigrationPhase,
    Plan, PreviouslyVerified, Remaining, RepositoryStatus, Selection, Stage, Status, Tally, Use,
    Verification,
};
pub use upstream::{StoredRecords, take_over};
pub use verify::Reread;

/// The size of each cache of small things.
const CACHED_ITEMS: usize = 50_000;

/// What can be tuned. No promise depends on any of it.
#[derive(Clone, Debug)]
pub struct Settings {
    /// How many jobs this node's worker runs at once.
    pub jobs: usize,
    /// How long after a worker was last heard from its job goes to another.
    pub lease: Duration,
    /// How long anyone waits for a repository's first seal before breaking it.
    pub seal_patience: Duration,
    /// The longest time for a user's read of the legacy hub that workers may come to take as usual.
    pub tolerated_latency: Duration,
    /// How long a write is held while the legacy hub cannot be reached.
    pub hold: Duration,
    /// How long the legacy hub's word on a token is relied on before it is asked again.
    pub token_lifetime: Duration,
    /// How long legacy tokens go on working while the legacy hub does not answer.
    pub token_grace: Duration,
    /// Whether files that are pulled before `migrate start` are stored.
    pub stores_pulls_early: bool,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            jobs: 16,
            lease: Duration::from_secs(10),
            seal_patience: Duration::from_secs(1),
            tolerated_latency: Duration::from_millis(250),
            hold: Duration::from_secs(25),
            token_lifetime: Duration::from_secs(30),
            token_grace: Duration::from_secs(300),
            stores_pulls_early: false,
        }
    }
}

/// One node's part in the migration. It holds only caches, and clones share them.
#[derive(Clone)]
pub struct Migration(Arc<Shared>);

#[doc(hidden)]
pub struct Shared {
    metadata: Metadata,
    store: Store,
    catalog: Catalog,
    legacy: Arc<dyn LegacyHub>,
    sightings: names::seen::SeenRepositories,
    settings: Settings,
    metrics: Arc<report::metrics::Metrics>,
    orders: Arc<Orders>,
    seals: Arc<Seals>,
    waivers: Arc<Waivers>,
    /// Whether this node's worker has room for a job, and can find none.
    wants_work: AtomicBool,
    reach: work::Reach,
    /// For requests to the legacy hub that no user is waiting for.
    window: Arc<Window>,
    round_trips: work::RoundTrips,
    /// Tells this node's worker that there may be a new job.
    news: Arc<Notify>,
    queue: Arc<Queue>,
    pacer: Arc<Pacer>,
    demand: Arc<DemandNotes>,
    backlog: Arc<Backlog>,
    progress: Arc<ProgressRecords>,
    missed_commits: Arc<MissedCommits>,
    lookups: Arc<Lookups>,
    availability: Arc<Availability>,
    operator_token: Arc<OperatorToken>,
    copier: Arc<FileCopier>,
    importer: Arc<RepositoryImporter>,
    ref_checks: Arc<RefChecks>,
    pinned_commits: Arc<RequestedCommits>,
    tombstones: Arc<Tombstones>,
    names: Arc<NameRecords>,
    rule: Arc<ForwardingRule>,
    rights: Arc<TokenRights>,
    rescue: Arc<Recoverer>,
    passing: Arc<ProxyRules>,
    switcher: Arc<Switcher>,
    reporter: Arc<Reporter>,
    verifier: Arc<Verifier>,
}

impl Deref for Migration {
    type Target = Shared;

    fn deref(&self) -> &Shared {
        &self.0
    }
}

impl Migration {
    /// What the operator has asked for.
    pub fn orders(&self) -> &Orders {
        &self.orders
    }

    /// Lets this node share readings with the others. Only the first call counts.
    pub fn share_with(&self, others: impl OtherNodes + 'static) {
        self.copier.other_nodes.set(Box::new(others)).ok();
    }

    /// What holds this node to the operator's limits.
    pub fn rates(&self) -> &tessera_migration::Rates {
        &self.pacer.rates
    }

    /// The rules for requests that are passed on unread.
    pub fn passing(&self) -> &Arc<ProxyRules> {
        &self.passing
    }

    /// The settings.
    pub fn settings(&self) -> &Settings {
        &self.settings
    }

    /// The legacy hub. What it says of anything mutable counts only inside `ForwardingRule::read`.
    pub fn legacy(&self) -> &Arc<dyn LegacyHub> {
        &self.legacy
    }

    /// How long the legacy hub's word on a token is relied on.
    pub fn token_lifetime(&self) -> Duration {
        self.settings.token_lifetime
    }
}
