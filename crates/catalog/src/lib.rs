//! Which path names which content: repositories, refs, commits and trees.
//!
//! ```text
//! name -> RepositoryRecord -> RepositoryId -> Ref -> Commit -> tree -> File -> the store's root
//!         mutable                             mutable  immutable, and so cached
//! ```
//!
//! All of one repository's records share a partition, so [`Catalog::locate`] reads everything
//! mutable in one call. The catalog knows nothing of who is asking, and never reads an object.

mod alias;
mod arrival;
mod check;
mod commit;
mod commit_priority;
mod copied_refs;
mod corrupt_partials;
mod downloaded;
mod dropped;
mod error;
mod exported;
mod first_release;
mod git;
mod guide;
mod history;
mod history_size;
mod id;
mod imported;
mod incarnation;
mod kept_private;
mod keys;
mod list_changes;
mod listed_paths;
mod listed_refs;
mod listing;
mod locate;
mod memos;
mod name;
mod named_content;
mod outdated;
mod path_conflicts;
mod paths;
mod pending;
mod pointer;
mod pruned;
mod purged_files;
mod pushed;
mod reach;
mod rebase;
mod recent_commits;
mod refs;
mod rename;
mod repository;
mod retention;
mod revision;
mod squash;
mod tag_message;
mod tree;
mod undelete;
mod upgrade;

use std::collections::HashSet;
use std::sync::{Arc, OnceLock};

use quick_cache::sync::Cache;
use tessera_chunking::Sha256;
use tessera_metadata::{Metadata, Transaction, Version};
use tessera_runtime::{KeyedMutex, Loader};
use tessera_store::{RepositoryId, Store};

pub use alias::{Alias, AliasState, Case, StoredAliases};
pub use arrival::Arrival;
pub use check::Flaw;
pub use commit::{Change, Proposal};
pub use copied_refs::CopiedRefs;
pub use corrupt_partials::CorruptPartial;
pub use downloaded::Download;
pub use error::{Error, Result};
pub use git::{
    Amended, GitKind, GitObject, GitReader, GitRef, GitRefMove, GitWriter, PushedCommit,
    check_git_path,
};
pub use history::{Commit, HistoryCursor, Merge, Run};
pub use id::{BlobId, CommitId, GitId, lfs_pointer};
pub use imported::{
    Acknowledged, AppliedAnew, BranchQueue, CarriedChange, DroppedCommit, EarlyPurge,
    ExpectedReturn, ForwardedCommit, ImportedRef, LateCommit, MissingFile, PinnedCommit, Place,
    PlannedMarker, ReadBack, ReadProgress, RefChange, RefsWritten, RevivedRef,
};
pub use list_changes::ListVersions;
pub use listed_paths::Digest;
pub use listed_refs::{SeenRefs, SinceListing};
pub use locate::{Located, Snapshot, XetFile};
pub use memos::{Board, Subject, Topic};
pub use name::{Kind, MAX_PATH_BYTES, RefName, RepositoryName, check_path};
pub use named_content::Naming;
pub use outdated::{DeletedHead, Outdated, OutdatedFile, Sought};
pub use paths::{IndexedFromStart, Twin};
pub use pending::Pending;
pub use pointer::PointerLength;
pub use purged_files::PurgedFiles;
pub use reach::Reached;
pub use rebase::Rebase;
pub use recent_commits::RecentCommit;
pub use refs::{Head, Ref};
pub use repository::{Authority, ProbablyDeleted, Repository, RepositoryRecord};
pub use retention::{Retention, StandingRule};
pub use revision::{Conventions, DEFAULT_BRANCH, FewestDigits, TagObject};
pub use tag_message::TagMessage;
pub use tessera_store::FileAdded;
pub use tree::{Edit, Entry, File, Tree, TreeId};
pub use undelete::Deleted;

/// How often a read-then-write is tried while others keep getting in between.
const MAX_ATTEMPTS: u32 = 32;

const NODE_CACHE_BYTES: u64 = 64 << 20;
const REACHED_CACHE_BYTES: u64 = 96 << 20;

/// The size of each cache of small things.
const CACHED_ITEMS: usize = 100_000;

/// A handle to the catalog. It holds only caches, and clones share them.
#[derive(Clone)]
pub struct Catalog {
    metadata: Metadata,
    store: Store,
    memory: Arc<Memory>,
    kept_private: Arc<OnceLock<HashSet<String>>>,
}

/// What one node remembers. Losing any of it costs only time.
struct Memory {
    nodes: tree::NodeCache,
    git: git::recent::RecentCache,
    heads: Cache<(RepositoryId, Option<Version>, CommitId), Head>,
    /// What the refs of squashed repositories reach.
    reached: Loader<dropped::Moment, Arc<Reached>, dropped::ByBytes>,
    recent_commits: Cache<(RepositoryId, CommitId), Arc<RecentCommit>>,
    names: Cache<RepositoryId, RepositoryName>,
    conventions: Loader<(RepositoryId, Option<Version>), Conventions>,
    /// The id that a name had when last read. Only ever a guess, checked by the read that uses it.
    likely_ids: Cache<RepositoryName, RepositoryId>,
    /// The tree that was last located in a repository. It too is only a guess.
    likely_trees: Cache<RepositoryId, TreeId>,
    /// Roots seen while their repository's record of purges had that version.
    file_hashes: Cache<(RepositoryId, Option<Version>, Sha256), XetFile>,
    /// When the tombstones of each purge were first read.
    tombstones_seen: Cache<Version, tokio::time::Instant>,
    /// What has been handed out for a path, as last read or written.
    downloaded: Cache<Sha256, downloaded::Downloaded>,
    /// Memos that the metadata has not taken.
    unshared_memos: Cache<Subject, memos::Memo>,
    memo_writes: memos::Writes,
    upgraded_at: OnceLock<tessera_runtime::Timestamp>,
    turns: KeyedMutex<(RepositoryId, RefName)>,
}

impl Catalog {
    /// The catalog of the files in this store.
    pub fn new(store: Store) -> Self {
        store.learn_visibility(|metadata, id| Box::pin(incarnation::is_public(metadata, id)));
        store.learn_tenures(|metadata, ids| Box::pin(incarnation::tenures(metadata, ids)));
        store.learn_history(|metadata, partition, account| {
            Box::pin(history_size::count(metadata, partition, account))
        });
        let memory = Memory {
            nodes: Cache::with_weighter(CACHED_ITEMS / 4, NODE_CACHE_BYTES, tree::ByWeight),
            git: Default::default(),
            heads: Cache::new(CACHED_ITEMS),
            // With so few expected items it has one shard, and the longest history fits.
            reached: Cache::with_weighter(32, REACHED_CACHE_BYTES, dropped::ByBytes).into(),
            recent_commits: Cache::new(CACHED_ITEMS),
            names: Cache::new(CACHED_ITEMS),
            conventions: Cache::new(CACHED_ITEMS).into(),
            likely_ids: Cache::new(CACHED_ITEMS),
            likely_trees: Cache::new(CACHED_ITEMS),
            file_hashes: Cache::new(CACHED_ITEMS),
            tombstones_seen: Cache::new(CACHED_ITEMS),
            downloaded: Cache::new(CACHED_ITEMS),
            unshared_memos: Cache::new(CACHED_ITEMS),
            memo_writes: memos::Writes::default(),
            upgraded_at: OnceLock::new(),
            turns: KeyedMutex::default(),
        };
        Self {
            metadata: store.metadata().clone(),
            store,
            memory: Arc::new(memory),
            kept_private: Arc::default(),
        }
    }

    /// Writes and empties a `batch` of such records as the next method takes, if that `is_due`.
    async fn flush_if(
        &self,
        is_due: bool,
        repository: RepositoryId,
        batch: &mut Transaction,
    ) -> Result<()> {
        if !is_due {
            return Ok(());
        }
        let full = std::mem::replace(batch, Transaction::new(repository.partition()));
        self.commit_while_alive(repository, full).await
    }

    /// Writes immutable records, but not behind the collector, which clears deleted repositories.
    async fn commit_while_alive(
        &self,
        repository: RepositoryId,
        mut writes: Transaction,
    ) -> Result<()> {
        self.store.require_alive(&mut writes, repository);
        match self.metadata.commit(writes).await?.is_committed() {
            true => Ok(()),
            false => Err(tessera_store::Error::Retired.into()),
        }
    }
}
