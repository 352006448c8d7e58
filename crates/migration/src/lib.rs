//! Takes repositories over from the legacy hub while everyone keeps working.
//!
//! Authority over a repository goes legacy -> sealed -> switched. Until it is switched, gateways
//! forward to the legacy hub, and workers copy its content by SHA-256 and its history by commit id.
//!
//! | To follow | Start at |
//! |---|---|
//! | who has authority, and how a seal is made and broken | `authority.rs` |
//! | when a forwarded request may be answered | `forward.rs`, `missed.rs` |
//! | the switch | `switch.rs` |
//! | which legacy repository a name stands for | `adopt.rs`, `identity.rs` |
//! | what happens when the legacy hub denies a repository | `set_aside.rs`, `vacancy.rs`, `sightings.rs`, `neighbours.rs`, `salvage.rs`, `shadowed.rs` |
//! | why a false list of refs does no harm | `backwards.rs`, `write_log.rs`, `true_head.rs`, `early_tags.rs`, `restored.rs` |
//! | what blocks a switch, and how it is waived | `obstacle.rs` |
//! | a rename on the legacy hub | `rename.rs`, `aliases.rs`, `purge_index.rs`, `old_copies.rs` |
//! | what a legacy token may do, and when that ends | `tokens.rs`, `trials.rs`, `late_trials.rs`, `permits.rs`, `readers.rs`, `revocations.rs`, `namesakes.rs` |
//! | how reads go on while the metadata is full | `unrecorded.rs` |
//! | purges, and files that the hub has lost | `work/hasten.rs`, `purges.rs`, `missing_files.rs` |
//! | which legacy hub a node must have | `attachment.rs`, `leftovers.rs` |
//! | copying files and history | `import/mod.rs` |
//! | jobs, fairness, demand and the rate limit | `work/mod.rs` |
//! | plan, status and verify | `report/mod.rs` |
//!
//! The first three keep the promises, and are modelled in `models/takeover.pml`, `switch.pml` and `import.pml`.

mod absence;
mod adopt;
mod after_loss;
mod aliases;
mod attachment;
mod authority;
mod backfill;
mod backwards;
mod bounds;
mod control;
mod early_tags;
mod error;
mod exceptions;
mod failed_hash;
mod first_pages;
mod forward;
mod health;
mod identity;
mod import;
mod kept_tokens;
mod late_trials;
mod leftovers;
mod listing;
mod many_refs;
mod metrics;
mod missed;
mod missing_files;
mod namesakes;
mod neighbours;
mod obstacle;
mod old_copies;
mod patrol;
mod permits;
mod pinned;
mod preflight;
mod progress;
mod purge_index;
mod purged_hashes;
mod purges;
mod readers;
mod recent_lists;
mod refusals;
mod rename;
mod report;
mod restored;
mod revocations;
mod salvage;
mod salvages_begun;
mod sample;
mod set_aside;
mod shadowed;
mod sightings;
mod strangers;
mod switch;
mod tokens;
mod trials;
mod true_head;
mod under_way;
mod unindexed_purges;
mod unkept_names;
mod unrecorded;
mod unsupported;
mod vacancy;
mod waiver;
mod work;
mod write_log;

use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::time::Duration;

use parking_lot::Mutex;
use quick_cache::sync::Cache;
use tessera_accounts::{Accounts, TokenId};
use tessera_catalog::{Catalog, CommitId, Repository, RepositoryName};
use tessera_chunking::Sha256;
use tessera_legacy::{LegacyHub, Probe, Window};
use tessera_metadata::{Key, Metadata, Partition, Record};
use tessera_store::{RepositoryId, Store};
use tokio::sync::Notify;
use tokio::time::Instant;

pub use after_loss::{mend_after_loss, withdraw_release};
pub use attachment::Attachment;
pub use backfill::Backfill;
pub use control::{Goal, Selection};
pub use error::{Error, Result};
pub use failed_hash::FailedHash;
pub use forward::{Attempt, Condition, Forwarded};
pub use health::LegacyHealth;
pub use leftovers::Leftovers;
pub use obstacle::{Obstacle, Reason};
pub use old_copies::OldCopies;
pub use permits::Permit;
pub use report::{
    AccountStatus, Basis, Blocked, Finding, Phase, Plan, ReadEarlier, Remaining, RepositoryStatus,
    Reread, Stage, Status, Tally, Verification,
};
pub use salvage::{Salvaged, legacy_id_of};
pub use set_aside::{Cause, SetAside};
pub use switch::Left;

/// How often a read-then-write is tried while others keep getting in between.
const MAX_ATTEMPTS: usize = 32;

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
    aliases: aliases::Aliases,
    neighbours: neighbours::Neighbours,
    recent_lists: recent_lists::RecentLists,
    refusals: refusals::Refusals,
    sightings: sightings::Sightings,
    settings: Settings,
    metrics: metrics::Metrics,
    /// The operator's orders, and when the reading of them began.
    control: Mutex<Option<(Arc<control::Control>, Instant)>>,
    /// When this node last found that the legacy hub's denials can be believed.
    found_credible: Mutex<Option<Instant>>,
    /// When this node last waited in vain for any answer from the legacy hub.
    found_silent: Mutex<Option<Instant>>,
    /// Whether the legacy hub has made a write that was meant to be refused (`true_head.rs`).
    makes_any_write: AtomicBool,
    /// Whether this node has seen that no repository is left to switch.
    all_switched: tokio::sync::Mutex<bool>,
    /// Never a reason to answer: see [`Migration::likely_legacy`].
    lately_forwarded: Cache<RepositoryName, Repository>,
    /// The commits that this node has noted as read by their ids.
    pins_noted: Cache<(RepositoryId, CommitId), ()>,
    unrecorded: unrecorded::Unrecorded,
    questions: revocations::Questions,
    /// What this node found when it tried a token on an owner's repositories, and when that was.
    tokens_probed: Cache<(TokenId, String), (Probe, Instant)>,
    strangers: strangers::Strangers,
    readers: readers::Readers,
    permits: permits::Permits,
    exceptions: exceptions::Exceptions,
    kept_tokens: kept_tokens::KeptTokens,
    rounds: late_trials::Rounds,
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
    standstill: report::Standstill,
    census: Mutex<Option<report::Census>>,
    census_turn: Arc<tokio::sync::Mutex<()>>,
    /// Tells this node's worker that there may be a new job.
    news: Notify,
}

impl Deref for Migration {
    type Target = Shared;

    fn deref(&self) -> &Shared {
        &self.0
    }
}

impl Migration {
    /// The tables in which a token is noted under its owners, before its own record is written.
    pub const TOKEN_NOTES: [&str; 2] = [kept_tokens::Entry::TABLE, exceptions::Exception::TABLE];

    /// Makes no request. Nothing is copied until someone runs [`Self::work`].
    pub fn new(
        store: Store,
        catalog: Catalog,
        accounts: Accounts,
        legacy: Arc<dyn LegacyHub>,
        settings: Settings,
    ) -> Self {
        let sightings = sightings::Sightings::new(store.metadata().clone(), catalog.clone());
        Self(Arc::new(Shared {
            metadata: store.metadata().clone(),
            exceptions: exceptions::Exceptions::new(store.metadata().clone(), accounts.clone()),
            strangers: strangers::Strangers::default(),
            readers: readers::Readers::new(legacy.clone(), settings.token_lifetime),
            kept_tokens: kept_tokens::KeptTokens::new(store.metadata().clone(), accounts.clone()),
            permits: permits::Permits::default(),
            aliases: aliases::Aliases::new(catalog.clone(), legacy.clone(), sightings.clone()),
            rounds: late_trials::Rounds::default(),
            neighbours: neighbours::Neighbours::new(store.metadata().clone(), legacy.clone()),
            recent_lists: recent_lists::RecentLists::new(
                legacy.clone(),
                sightings.clone(),
                settings.token_lifetime,
            ),
            refusals: refusals::Refusals::new(store.metadata().clone(), legacy.clone()),
            sightings,
            store,
            catalog,
            accounts,
            legacy,
            metrics: metrics::Metrics::default(),
            control: Mutex::new(None),
            found_credible: Mutex::new(None),
            found_silent: Mutex::new(None),
            makes_any_write: AtomicBool::new(false),
            all_switched: tokio::sync::Mutex::default(),
            lately_forwarded: Cache::new(CACHED_ITEMS),
            pins_noted: Cache::new(CACHED_ITEMS),
            unrecorded: Mutex::default(),
            questions: revocations::Questions::default(),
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
            standstill: report::Standstill::default(),
            census: Mutex::new(None),
            census_turn: Arc::default(),
            news: Notify::new(),
            settings,
        }))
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
