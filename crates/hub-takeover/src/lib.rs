//! Takes repositories over from the legacy hub while everyone keeps working.
//!
//! Authority over a repository goes legacy -> sealed -> switched. Until it is switched, gateways
//! forward to the legacy hub, and workers copy its content by SHA-256 and its history by commit id.
//!
//! | To follow | Start at |
//! |---|---|
//! | who has authority, and how a seal is made and broken | `migration/src/seal.rs` |
//! | when a forwarded request may be answered | `authority/forwarding_rule.rs`, `authority/missed_commits.rs` |
//! | the switch | `switch/mod.rs` |
//! | which legacy repository a name stands for | `names/adopt.rs`, `names/identity.rs` |
//! | what happens when the legacy hub denies a repository | `recover/set_aside.rs`, `names/free_name.rs`, `names/seen.rs`, `recover/deleted_or_lost.rs`, `recover/salvage.rs`, `recover/shadowed.rs` |
//! | why a false list of refs does no harm | `refs/listing_check.rs`, `authority/write_log.rs`, `refs/branch_head.rs`, `refs/early_tags.rs`, `refs/after_restore.rs` |
//! | what blocks a switch, and how it is waived | `switch/obstacle.rs` |
//! | a rename on the legacy hub | `names/rename.rs`, `names/aliases.rs`, `purge/index.rs`, `names/old_copies.rs` |
//! | what a legacy token may do, and when that ends | `rights/tokens.rs`, `rights/trials.rs`, `rights/late_trials.rs`, `rights/permits.rs`, `rights/confirmations.rs`, `rights/first_uses.rs`, `rights/revocations.rs`, `rights/name_conflicts.rs` |
//! | how reads go on while the metadata is full | `authority/unrecorded.rs` |
//! | purges, and files that the hub has lost | `work/hasten.rs`, `purge/tombstones.rs`, `switch/missing_files.rs` |
//! | which legacy hub a node must have | `attachment/mod.rs`, `attachment/leftovers.rs` |
//! | copying files and history | `import/mod.rs` |
//! | jobs, fairness, demand and the rate limit | `work/mod.rs` |
//! | plan, status and verify | `report/mod.rs` |
//!
//! The first three keep the promises, and are modelled in `models/takeover.pml`, `switch.pml` and `import.pml`.

mod attachment;
mod authority;
mod backfill;
mod error;
mod forward;
mod import;
mod names;
mod purge;
mod recover;
mod refs;
mod report;
mod rights;
mod start;
mod switch;
mod upstream;
mod verify;
mod work;

use std::ops::Deref;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use quick_cache::sync::Cache;
use tessera_accounts::{Accounts, TokenId};
use tessera_catalog::{Catalog, CommitId, Repository, RepositoryName};
use tessera_chunking::Sha256;
use tessera_legacy::{LegacyHub, Probe, Window};
use tessera_metadata::{Key, Metadata, Partition, Record};
use tessera_migration::{MAX_ATTEMPTS, Orders, Seals, Waivers};
use tessera_reading::Readings;
use tessera_runtime::Budget;
use tessera_store::{RepositoryId, Store};
use tokio::sync::Notify;
use tokio::time::Instant;

pub use attachment::Attachment;
pub use attachment::health::LegacyHealth;
pub use attachment::leftovers::Leftovers;
pub use authority::forwarding_rule::{Attempt, Condition, Forwarded};
pub use backfill::Backfill;
pub use error::{Error, Result};
pub use forward::answer_call;
pub use import::{Call, OtherNodes};
pub use names::old_copies::OldCopies;
pub use recover::after_loss::{mend_after_loss, withdraw_release};
pub use recover::salvage::Salvaged;
pub use recover::set_aside::{Cause, SetAside};
pub use report::Plan;
pub use switch::Left;
pub use switch::obstacle::{Obstacle, Reason};
pub use tessera_migration::{
    AccountStatus, Blocked, Goal, Phase, Remaining, RepositoryStatus, Selection, Stage, Status,
    Tally,
};
pub use upstream::{StoredRecords, take_over};
pub use verify::{Basis, Finding, ReadEarlier, Reread, Verification};

/// The size of each cache of small things.
const CACHED_ITEMS: usize = 50_000;

/// How many files one node stores at once because they are pulled. One account gets half of that.
const PULL_IMPORTS: u64 = 64;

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
    accounts: Accounts,
    legacy: Arc<dyn LegacyHub>,
    aliases: names::aliases::Aliases,
    neighbours: recover::deleted_or_lost::Neighbours,
    recent_lists: names::recent_lists::RecentLists,
    refusals: rights::refusals::Refusals,
    sightings: names::seen::Sightings,
    readings: Readings,
    pull_imports: Budget,
    owed: work::Owed,
    other_nodes: OnceLock<Box<dyn OtherNodes>>,
    settings: Settings,
    metrics: report::metrics::Metrics,
    orders: Arc<Orders>,
    seals: Arc<Seals>,
    waivers: Arc<Waivers>,
    /// When this node last found that the legacy hub's denials can be believed.
    found_credible: Mutex<Option<Instant>>,
    /// When this node last waited in vain for any answer from the legacy hub.
    found_silent: Mutex<Option<Instant>>,
    /// Whether the legacy hub has made a write that was meant to be refused (`refs/branch_head.rs`).
    makes_any_write: AtomicBool,
    /// Whether this node has seen that no repository is left to switch.
    all_switched: tokio::sync::Mutex<bool>,
    /// Never a reason to answer: see [`Migration::likely_legacy`].
    lately_forwarded: Cache<RepositoryName, Repository>,
    /// The commits that this node has noted as read by their ids.
    pins_noted: Cache<(RepositoryId, CommitId), ()>,
    unrecorded: authority::unrecorded::Unrecorded,
    questions: rights::revocations::Questions,
    /// What this node found when it tried a token on an owner's repositories, and when that was.
    tokens_probed: Cache<(TokenId, String), (Probe, Instant)>,
    strangers: rights::new_tokens::Strangers,
    confirmations: rights::confirmations::Confirmations,
    first_uses: rights::first_uses::FirstUses,
    permits: rights::permits::Permits,
    exceptions: rights::exceptions::Exceptions,
    kept_tokens: rights::kept_tokens::KeptTokens,
    rounds: rights::late_trials::Rounds,
    /// When this node last said that a repository is in demand.
    demanded: Cache<RepositoryName, Instant>,
    workers: AtomicU32,
    /// Whether this node's worker has room for a job, and can find none.
    wants_work: AtomicBool,
    reach: work::Reach,
    overload_limit: work::OverloadLimit,
    /// One for each [`work::Haste`], so that an urgent copy never queues behind another's wait.
    credit: [tokio::sync::Mutex<work::Credit>; 2],
    /// The requests to the legacy hub that this node has booked and not yet made.
    request_credit: tokio::sync::Mutex<work::Credit>,
    /// For requests to the legacy hub that no user is waiting for.
    window: Arc<Window>,
    round_trips: work::RoundTrips,
    standstill: verify::Standstill,
    census: Mutex<Option<report::Census>>,
    census_turn: Arc<tokio::sync::Mutex<()>>,
    /// Tells this node's worker that there may be a new job.
    news: Arc<Notify>,
}

impl Deref for Migration {
    type Target = Shared;

    fn deref(&self) -> &Shared {
        &self.0
    }
}

impl Migration {
    /// The tables in which a token is noted under its owners, before its own record is written.
    pub const TOKEN_NOTES: [&str; 2] =
        [rights::kept_tokens::Entry::TABLE, rights::exceptions::Exception::TABLE];

    /// Makes no request. Nothing is copied until someone runs [`Self::work`].
    pub fn new(
        store: Store,
        catalog: Catalog,
        accounts: Accounts,
        legacy: Arc<dyn LegacyHub>,
        settings: Settings,
    ) -> Self {
        let sightings = names::seen::Sightings::new(store.metadata().clone(), catalog.clone());
        let (metadata, news) = (store.metadata(), Arc::new(Notify::new()));
        let orders = Orders::new(metadata.clone(), news.clone());
        orders.refresh_every(work::SHORTEST_POLL);
        Self(Arc::new(Shared {
            orders: orders.into(),
            seals: Seals::new(metadata.clone(), catalog.clone(), settings.seal_patience).into(),
            waivers: Waivers::new(metadata.clone(), catalog.clone()).into(),
            metadata: store.metadata().clone(),
            exceptions: rights::exceptions::Exceptions::new(
                store.metadata().clone(),
                accounts.clone(),
            ),
            strangers: rights::new_tokens::Strangers::default(),
            first_uses: rights::first_uses::FirstUses::default(),
            confirmations: rights::confirmations::Confirmations::new(
                legacy.clone(),
                settings.token_lifetime,
            ),
            kept_tokens: rights::kept_tokens::KeptTokens::new(
                store.metadata().clone(),
                accounts.clone(),
            ),
            permits: rights::permits::Permits::default(),
            aliases: names::aliases::Aliases::new(
                catalog.clone(),
                legacy.clone(),
                sightings.clone(),
            ),
            rounds: rights::late_trials::Rounds::default(),
            neighbours: recover::deleted_or_lost::Neighbours::new(
                store.metadata().clone(),
                legacy.clone(),
            ),
            recent_lists: names::recent_lists::RecentLists::new(
                legacy.clone(),
                sightings.clone(),
                settings.token_lifetime,
            ),
            refusals: rights::refusals::Refusals::new(store.metadata().clone(), legacy.clone()),
            sightings,
            store,
            catalog,
            accounts,
            legacy,
            metrics: report::metrics::Metrics::default(),
            readings: Readings::default(),
            pull_imports: Budget::new(PULL_IMPORTS),
            owed: work::Owed::default(),
            other_nodes: OnceLock::new(),
            found_credible: Mutex::new(None),
            found_silent: Mutex::new(None),
            makes_any_write: AtomicBool::new(false),
            all_switched: tokio::sync::Mutex::default(),
            lately_forwarded: Cache::new(CACHED_ITEMS),
            pins_noted: Cache::new(CACHED_ITEMS),
            unrecorded: Mutex::default(),
            questions: rights::revocations::Questions::default(),
            tokens_probed: Cache::new(CACHED_ITEMS),
            demanded: Cache::new(CACHED_ITEMS),
            workers: AtomicU32::new(1),
            wants_work: AtomicBool::new(false),
            reach: work::Reach::default(),
            overload_limit: Default::default(),
            credit: Default::default(),
            request_credit: Default::default(),
            window: Arc::default(),
            round_trips: work::RoundTrips::default(),
            standstill: verify::Standstill::default(),
            census: Mutex::new(None),
            census_turn: Arc::default(),
            news,
            settings,
        }))
    }

    /// What the operator has asked for.
    pub fn orders(&self) -> &Orders {
        &self.orders
    }

    /// Lets this node share readings with the others. Only the first call counts.
    pub fn share_with(&self, others: impl OtherNodes + 'static) {
        self.other_nodes.set(Box::new(others)).ok();
    }

    /// The settings.
    pub fn settings(&self) -> &Settings {
        &self.settings
    }

    /// The legacy hub. What it says of anything mutable counts only inside [`Self::read`].
    pub fn legacy(&self) -> &Arc<dyn LegacyHub> {
        &self.legacy
    }

    /// How long the legacy hub's word on a token is relied on.
    pub fn token_lifetime(&self) -> Duration {
        self.settings.token_lifetime
    }

    fn partition_of(&self, name: &RepositoryName) -> Partition {
        self.catalog.name_key(name).partition()
    }

    fn by_name<R: Record>(&self, name: &RepositoryName) -> Key<R> {
        by_name(&self.catalog, name)
    }
}

/// What the keys of a name's records start with. The hash keeps one name from beginning another.
fn by_name<R: Record>(catalog: &Catalog, name: &RepositoryName) -> Key<R> {
    let hash = Sha256::of(name.to_string().as_bytes());
    Key::new(catalog.name_key(name).partition()).with(hash.as_bytes())
}
