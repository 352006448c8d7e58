//! The chunk store: files kept as deduplicated chunks in packs.
//!
//! A file is a [`Root`], found by repository and SHA-256. Its [`Manifest`] lists runs of chunks in
//! packs, and each pack's [`PackRecord`] names the one or two objects that hold it. The store knows nothing of
//! paths, users or HTTP.
//!
//! | To follow | Start at |
//! |---|---|
//! | a read | `read/mod.rs` |
//! | a write of a whole file | `write/mod.rs` |
//! | a write of chunks | `chunked/mod.rs` |
//! | a write in parts | `parts/mod.rs` |
//! | why the collector cannot take what a write relies on | `upload/mod.rs` |
//! | why a late PUT or DELETE is harmless | `publish.rs` |
//! | the only way in which an object is deleted | `trash.rs` |
//! | how a pack gets a second copy, or leaves a cell | `copies/mod.rs` |
//! | how damage is repaired | `heal.rs` and `repair.rs` |

mod additions;
mod advertise;
mod blocklist;
mod chunked;
mod commit_priority;
mod copies;
mod counted;
mod error;
mod file_log;
mod found;
mod heal;
mod hint;
mod hint_holders;
mod inline_roots;
mod late_packs;
mod lineage;
mod manifest;
mod metrics;
mod owners;
mod pack;
mod parts;
mod pin;
mod provenance;
mod publish;
mod purge;
mod quota;
mod read;
mod recent;
mod remains;
mod repair;
mod repository;
mod retry;
mod root;
mod rooting;
mod settings;
mod trash;
mod unresponsive_cells;
mod unrooted;
mod upload;
mod write;

use std::sync::{Arc, OnceLock};

use tessera_cache::BlockCache;
use tessera_metadata::Metadata;
use tessera_objects::{NoDeleting, Objects};

pub use additions::{FileAdded, UploadedAgain};
pub use blocklist::{Blocked, Blocklist, BlocklistChanged};
pub use chunked::{
    Expectation, Expected, FileHashAlias, Grantee, Offer, OfferedPack, PackGrant, Reach, SentChunk,
    SentPack, StatedFile, Term, Upload, VerifiedPrefix,
};
pub use commit_priority::{Claimed, CommitPriority, Queue};
pub use copies::{Backlog, ClosedCell, Mended, StoredLayout, Wanted};
pub use counted::{Count, Counted, CountedRoots, Dropped, PinnedFile, Recount};
pub use error::{Error, Result};
pub use file_log::{FileEvent, LoggedEvents, Moment, Removal, Removed, Squash};
pub use hint::{FileId, Hint};
pub use hint_holders::{Holder, IsPublic};
pub use inline_roots::PinnedInlineFiles;
pub use manifest::Manifest;
pub use pack::PackRecord;
pub use parts::{Chosen, Hashed, Part, PartId, Parts, StoredPart};
pub use pin::{Pin, Pinned, UploadId};
pub use publish::{Intent, Published, Staged};
pub use purge::{ObservedRoots, Prunes, PurgeKind, Purged, Purges, Returned};
pub use quota::{
    CountHistory, Growth, HistorySize, Quota, ReadTenures, RepositoryOwner, Reservation,
};
pub use read::{ColdReader, Form, Locations, PackReader, UnreadablePack};
pub use recent::Recent;
pub use remains::{CanBeUndeleted, Remains};
pub use repository::{RepositoryId, Retired, Retirement, UndeletedAs};
pub use root::Root;
pub use rooting::Rooting;
pub use settings::Settings;
pub use tessera_formats::Frame;
pub use trash::{Garbage, Reason, Trashed};
pub use unrooted::Unrooted;
pub use upload::Origin;
pub use write::{DeclaredFile, Importing, PartialImport, Resumable, StagedFiles, WriteOptions};

/// Enough for a few streams to read ahead.
const COLD_CACHE_BYTES: u64 = 64 << 20;

/// A handle to the chunk store. It holds only caches, so any number may share the same engines.
#[derive(Clone)]
pub struct Store(Arc<Shared>);

struct Shared {
    metadata: Metadata,
    objects: Objects<NoDeleting>,
    deleter: trash::Deleter,
    blocks: BlockCache,
    twins: Arc<copies::Twins>,
    backlog: Backlog,
    settings: Settings,
    reading: read::Reading,
    memory: write::Memory,
    verifying: chunked::FairShare,
    partial_digests: chunked::PartialDigests,
    checked_uploads: chunked::CheckedUploads,
    likely_recent: quick_cache::sync::Cache<RepositoryId, Recent>,
    hashing_parts: tessera_runtime::KeyedMutex<UploadId>,
    leads: write::Leads,
    ledgers: quota::Ledgers,
    owners: owners::Owners,
    silences: unresponsive_cells::UnresponsiveCells,
    late_packs: late_packs::LatePacks,
    is_public: OnceLock<IsPublic>,
    read_tenures: OnceLock<ReadTenures>,
    count_history: OnceLock<CountHistory>,
    /// Each whole file that is being cut holds a clone.
    bodies: Arc<()>,
    metrics: metrics::Metrics,
}

impl Store {
    /// Opens the store that lives in these engines.
    pub fn new(metadata: Metadata, objects: Objects, settings: Settings) -> Self {
        Self::with(metadata, objects.without_deleting(), trash::Deleter::new(objects), settings)
    }

    fn with(
        metadata: Metadata,
        objects: Objects<NoDeleting>,
        deleter: trash::Deleter,
        settings: Settings,
    ) -> Self {
        let twins = Arc::new(copies::Twins::new(metadata.clone(), objects.clone()));
        Self(Arc::new(Shared {
            reading: read::Reading::new(&settings),
            memory: write::Memory::new(settings.upload_memory_bytes, settings.upload_disk_bytes),
            blocks: BlockCache::new(
                objects.clone(),
                settings.block_cache_bytes,
                settings.disk_cache.clone(),
            )
            .reading_through(twins.clone()),
            twins,
            backlog: Backlog::default(),
            partial_digests: chunked::PartialDigests::new(1024),
            verifying: chunked::FairShare::new(settings.upload_memory_bytes / 2),
            checked_uploads: chunked::CheckedUploads::default(),
            likely_recent: quick_cache::sync::Cache::new(1024),
            hashing_parts: Default::default(),
            leads: write::Leads::default(),
            ledgers: quota::Ledgers::default(),
            owners: owners::Owners::default(),
            silences: unresponsive_cells::UnresponsiveCells::default(),
            late_packs: Default::default(),
            is_public: OnceLock::new(),
            read_tenures: OnceLock::new(),
            count_history: OnceLock::new(),
            bodies: Arc::default(),
            metrics: metrics::Metrics::default(),
            metadata,
            objects,
            deleter,
            settings,
        }))
    }

    /// Another handle, with small and empty caches and no peers, so that what it reads is really
    /// in the object store.
    #[must_use]
    pub fn cold(&self) -> Self {
        let (cache_bytes, patience) = (COLD_CACHE_BYTES, self.0.settings.patience);
        self.reopen(Settings { cache_bytes, patience, ..Settings::default() })
    }

    /// Another handle to the same engines, with its own settings and empty caches.
    #[must_use]
    pub fn reopen(&self, settings: Settings) -> Self {
        Self::with(
            self.metadata().clone(),
            self.objects().clone(),
            self.0.deleter.clone(),
            settings,
        )
    }

    /// Where the records are.
    pub fn metadata(&self) -> &Metadata {
        &self.0.metadata
    }

    /// The cache of stored bytes, which gateways share.
    pub fn blocks(&self) -> &BlockCache {
        &self.0.blocks
    }

    /// Where the packs are.
    pub fn objects(&self) -> &Objects<NoDeleting> {
        &self.0.objects
    }
}
