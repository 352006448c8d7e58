//! Every operation that a client can ask for, authorised and free of HTTP.
//!
//! Each takes a [`Caller`] and a repository's name, and gives plain values that a gateway has only to
//! serialise. Each begins in `access.rs`, the one place that decides who may do what. `concurrent_delete.rs`
//! has the one rule for what it answers if its repository is deleted meanwhile.
//!
//! While another hub is being taken over, operations on what has not switched go to the [`upstream`].
//!
//! Old clients retry almost nothing, so a failing engine is waited for. A read may be repeated whole, and its
//! caller does so with [`hold`]. A write knows which of its steps may be repeated, and retries those itself.

mod access;
mod aliases;
mod appeal;
mod browse;
mod chunks;
mod commit;
mod concurrent_delete;
mod content;
mod copy;
mod damage_memo;
mod directory;
mod download;
mod download_cache;
mod download_urls;
mod dropped;
mod duplicate;
mod duplicate_catch_up;
mod error;
mod export;
mod fences;
mod git;
mod handover;
mod idempotency;
mod ignored;
mod key_commit;
mod key_repeats;
mod legacy_rights_log;
mod list_by_date;
mod objects;
mod overwritten;
mod owners;
mod pending_copy;
mod prefetch;
mod prepared;
mod promised_room;
mod prune;
mod purge_guard;
mod refs;
mod removal_log;
mod rename;
mod repositories;
mod responses;
mod retry;
mod revision_lookup;
mod revocation_log;
mod ticket_rights;
mod undelete;
mod unimported;
mod upload;
mod upload_parts;
mod upload_urls;
pub mod upstream;
mod usage;
mod user_errors;
mod visibility_cache;

use std::sync::Arc;
use std::time::Duration;

use tessera_accounts::{Accounts, Signer};
use tessera_catalog::Catalog;
use tessera_store::Store;
use upstream::{TakeoverRecords, Upstream};

pub use self::content::Frames;
pub use access::RequestedAccess;
pub use chunks::{IssuedPass, Pass};
pub use commit::{CommitHeader, Draft, Operation};
pub use concurrent_delete::leaves_doubt;
pub use download::{ContentTicket, Resolved};
pub use error::{Error, Result};
pub use export::Exportable;
pub use git::{access as git_access, words as git_words};
pub use responses::{FileInfo, Info, Item, LfsFile, LogEntry, Object, Page, Summary, TreeEntry};
pub use tessera_git::MAX_INLINE_BYTES;

pub use handover::Handover;
pub use idempotency::Effect;
pub use legacy_rights_log::LegacyRightsLog;
pub use list_by_date::{Order, SortBy};
pub use objects::Purge;
pub use prepared::Prepared;
pub use prune::{Prune, PruneRequester};
pub use repositories::{Filter, hide_for_good};
pub use retry::hold;
pub use revision_lookup::EarlyLookup;
pub use revocation_log::{Replayed, Revocation, RevokedRightsLog};
pub use tessera_accounts::{Access, Caller, TokenId};
pub use tessera_catalog::{DEFAULT_BRANCH, Kind, Repository, RepositoryName};
pub use undelete::LeftOut;
pub use upload::{Announced, Offers, Placement, UploadTicket};
pub use upload_urls::UploadBatch;
pub use usage::{RepositoryUsage, Usage};
pub use visibility_cache::Visibilities;

/// What can be tuned.
#[derive(Clone, Debug)]
pub struct Settings {
    /// How long a signed URL works. Most clients never renew one, so it must outlast a download.
    pub url_lifetime: Duration,
    /// For how long a cache may serve a public file without asking again.
    pub public_cache_time: Duration,
    /// The length of the parts in which a long file is uploaded. With 0, every file is sent whole.
    pub upload_part_bytes: u64,
    /// How much one account may have copied to the legacy hub each day, besides what it earns by sending.
    pub daily_copy_bytes: u64,
    /// An uncopied file of up to this size is checked against its hash before any range of it ends.
    pub always_checked_bytes: u64,
    /// A download of less than this is [prefetched](Hub::prefetch). Only a gateway that is sure to serve
    /// such downloads itself gains by that.
    pub prefetched_bytes: u64,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            url_lifetime: Duration::from_secs(24 * 3600),
            public_cache_time: Duration::ZERO,
            upload_part_bytes: 64 << 20,
            daily_copy_bytes: 4 << 40,
            always_checked_bytes: u64::MAX,
            prefetched_bytes: 0,
        }
    }
}

/// The hub. It holds only caches, and clones share them.
#[derive(Clone)]
pub struct Hub {
    accounts: Accounts,
    catalog: Catalog,
    store: Store,
    signer: Signer,
    settings: Settings,
    served: Arc<download_cache::DownloadCache>,
    prefetches: Arc<tokio::sync::Semaphore>,
    overwrites: Arc<overwritten::Overwrites>,
    directories: Arc<directory::Directories>,
    visibilities: Arc<Visibilities>,
    upstream: Option<Arc<dyn Upstream>>,
    /// The length of the parts that it asks for.
    upstream_parts: Arc<std::sync::OnceLock<u64>>,
    takeover_records: Option<Arc<dyn TakeoverRecords>>,
    mend: Arc<std::sync::OnceLock<content::Mend>>,
}

impl Hub {
    /// A hub for the files in this store.
    pub fn new(store: Store, accounts: Accounts, signer: Signer, settings: Settings) -> Self {
        Self {
            accounts,
            catalog: Catalog::new(store.clone()),
            store,
            signer,
            settings,
            served: Arc::new(download_cache::DownloadCache::new(|| false)),
            prefetches: tokio::sync::Semaphore::new(prefetch::PREFETCHES_AT_ONCE).into(),
            overwrites: Arc::new(overwritten::Overwrites::new()),
            directories: Arc::default(),
            visibilities: Arc::new(Visibilities::new()),
            upstream: None,
            upstream_parts: Arc::default(),
            takeover_records: None,
            mend: Arc::default(),
        }
    }

    /// Lets deletions skip their wait for other gateways, whenever `is_alone` says that none runs.
    #[must_use]
    pub fn alone_when(self, is_alone: impl Fn() -> bool + Send + Sync + 'static) -> Self {
        Self { served: Arc::new(download_cache::DownloadCache::new(is_alone)), ..self }
    }

    /// Puts this hub in front of another, which answers for repositories that have not switched.
    #[must_use]
    pub fn with_upstream(self, upstream: Arc<dyn Upstream>) -> Self {
        Self { upstream: Some(upstream), ..self }
    }

    /// Needed by every store that may have had an upstream, even if this node has none.
    #[must_use]
    pub fn with_takeover_records(self, records: Arc<dyn TakeoverRecords>) -> Self {
        Self { takeover_records: Some(records), ..self }
    }

    /// The files. It checks nobody's rights.
    pub fn store(&self) -> &Store {
        &self.store
    }

    /// Users and tokens.
    pub fn accounts(&self) -> &Accounts {
        &self.accounts
    }

    /// Names, refs and trees. It checks nobody's rights.
    pub fn catalog(&self) -> &Catalog {
        &self.catalog
    }

    /// Signs what any node can verify.
    pub fn signer(&self) -> &Signer {
        &self.signer
    }

    /// The settings.
    pub fn settings(&self) -> &Settings {
        &self.settings
    }
}
