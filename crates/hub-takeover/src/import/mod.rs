//! Copies a repository's files and history from the legacy hub.
//!
//! Files are copied by SHA-256 and commits by id, so no copy can be stale, and what has been
//! stored is the only checkpoint that is needed.
//!
//! Invariant (kept): a commit is stored only after its ancestors, and only once each of its files has
//! a root, or a tombstone, or a place in a stored strand. A strand is removed only when each of its
//! files has one of the first two, or a place in a shorter strand, or has been given up (`switch/missing_files.rs`).

mod ancestry;
mod claims;
mod copy;
mod correction;
pub(crate) mod duplicates;
pub(crate) mod failed_hash;
mod file_copy;
mod git;
mod git_seen;
mod history;
mod linearized_merges;
mod merge_repair;
pub(crate) mod outage;
mod oversized;
mod ref_defaults;
pub(crate) mod refs;
mod short_ids;
mod strand;
mod tags;
mod trees;
pub(crate) mod true_objects;

use crate::import::refs::RefRecords;
use crate::names::lookups::Lookups;
use crate::report::metrics::Metrics;
use crate::work::pace::Pacer;
use crate::work::queue::Queue;
use std::collections::BTreeSet;
use std::sync::Arc;
use tessera_catalog::Catalog;
use tessera_jobs::queue::Notice;
use tessera_legacy::LegacyHub;
use tessera_metadata::Metadata;
use tessera_migration::Waivers;
use tessera_store::Store;

use futures::{StreamExt, TryStreamExt, stream};
use tessera_catalog::{Repository, RepositoryName};
use tessera_chunking::Sha256;
use tessera_legacy::{StoredObject, all_pages};
use tessera_metadata::Transaction;
use tessera_runtime::Timestamp;
use tessera_store::{Purged, RepositoryId, Root};

pub(crate) use claims::{CLAIMING, Claims, Owner};
pub use claims::{Call, OtherNodes};
pub(crate) use copy::IfRooted;
pub(crate) use correction::correct_refs;
pub(crate) use file_copy::{Cause, FileCopier, FileCopy, LegacyFile, PULL_IMPORTS, stores_pulls};
pub(crate) use git::GitImport;
pub(crate) use history::Imported;
pub(crate) use merge_repair::correct_order;
pub(crate) use oversized::{is_too_long, long_path};
pub(crate) use ref_defaults::{keep_conventions, keep_missing_conventions};
pub(crate) use strand::{Course, Strand, StrandId, Wanted};

use crate::work::Task;
use crate::{Error, Result};

/// How many requests for small things one import keeps in flight.
const REQUESTS_AT_ONCE: usize = 8;
/// Up to this much is copied on the spot, since a job would cost more than it could save.
const ON_THE_SPOT_BYTES: u64 = 16 << 20;
/// With fewer commits, git's trees would spare too few listings.
pub(crate) const LONG_HISTORY: usize = 16;
const DATES_WITH_REFS: usize = 64;

/// Why something is being imported, which decides what may be done about its files.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Occasion {
    /// The first pass.
    Backlog,
    /// A later pass. Its inline files are not rate-limited, or a busy repository would never switch.
    CatchUp,
    /// Clients are waiting, so no large file is copied.
    Sealed,
    /// `verify` has found something that arrived after the switch. All is copied on the spot.
    Late,
    /// `verify` has found that a stored commit has the wrong files. All is copied on the spot.
    Correction,
}

/// One pass over one repository.
pub(crate) struct Import<'a> {
    importer: &'a RepositoryImporter,
    repository: &'a Repository,
    pub(crate) occasion: Occasion,
    /// Large files that the commits in hand add, in history order.
    wanted: Vec<Wanted>,
    /// Every large file that the legacy hub listed, in order of upload. They go after those.
    objects: Vec<StoredObject>,
    /// Files that this pass has already dealt with.
    secured: BTreeSet<Sha256>,
}

#[tessera_runtime::boxed]
impl<'a> Import<'a> {
    pub(crate) fn new(
        importer: &'a RepositoryImporter,
        repository: &'a Repository,
        occasion: Occasion,
    ) -> Self {
        let (wanted, objects, secured) = Default::default();
        Self { importer, repository, occasion, wanted, objects, secured }
    }

    /// Extends the pass to objects that no commit names. Returns the size of all objects.
    pub(crate) async fn want_all_objects(&mut self) -> Result<u64> {
        self.objects = self.importer.legacy_objects(&self.repository.name).await?;
        if self.objects.is_empty() {
            // Nothing else tells of an object that no commit names, and asking again costs little.
            self.objects = self.importer.legacy_objects(&self.repository.name).await?;
        }
        Ok(self.objects.iter().map(|stored| stored.object.size).sum())
    }

    /// When the first few of those were pushed: so many as can be written with the refs.
    pub(crate) fn first_push_dates(&self) -> Vec<(Sha256, Timestamp)> {
        self.objects.iter().take(DATES_WITH_REFS).map(|it| (it.object.sha256, it.pushed)).collect()
    }

    /// Extends the pass to these files.
    pub(crate) fn want(&mut self, files: Vec<Wanted>) {
        self.wanted.extend(files);
    }

    /// Sees to it that every wanted file has a root, a tombstone or a place in a stored strand.
    async fn secure_wanted(&mut self) -> Result<()> {
        let (importer, repository) = (self.importer, self.repository);
        let mut wanted = std::mem::take(&mut self.wanted);
        wanted.retain(|file| self.secured.insert(file.object.sha256));
        let strands = Strand::spin(importer.lacking(repository.id, wanted).await?);
        let on_the_spot = match self.occasion {
            Occasion::Sealed => false,
            Occasion::Late | Occasion::Correction => true,
            Occasion::Backlog | Occasion::CatchUp => {
                strands.iter().map(Strand::bytes).sum::<u64>() <= ON_THE_SPOT_BYTES
            }
        };
        let late = matches!(self.occasion, Occasion::Late | Occasion::Correction);
        let secure = |strand: Strand| async move {
            if on_the_spot {
                match importer
                    .copy_files(
                        &repository.name,
                        repository.id,
                        strand.files.clone(),
                        IfRooted::Skip,
                    )
                    .await
                {
                    // As a job of its own it is retried, and reported, without holding up the rest.
                    Err(Error::BadFiles(_)) if !late => {}
                    copied => return copied,
                }
            }
            importer.store_strand(&repository.name, repository.id, &strand, strand.bytes()).await
        };
        let at_once = if on_the_spot { 1 } else { REQUESTS_AT_ONCE };
        stream::iter(strands).map(secure).buffered(at_once).try_collect().await
    }
}

/// Copies files and history into the store and the catalog.
#[derive(Clone)]
pub(crate) struct RepositoryImporter {
    pub(crate) copier: Arc<FileCopier>,
    pub(crate) metadata: Metadata,
    pub(crate) store: Store,
    pub(crate) catalog: Catalog,
    pub(crate) legacy: Arc<dyn LegacyHub>,
    pub(crate) metrics: Arc<Metrics>,
    pub(crate) waivers: Arc<Waivers>,
    pub(crate) queue: Arc<Queue>,
    pub(crate) pacer: Arc<Pacer>,
    pub(crate) ref_records: Arc<RefRecords>,
    pub(crate) lookups: Arc<Lookups>,
    pub(crate) sources: duplicates::Sources,
    pub(crate) git_seen: git_seen::GitSeen,
    pub(crate) git_turns: true_objects::Turns,
}

#[tessera_runtime::boxed]
impl RepositoryImporter {
    /// A repository's large files on the legacy hub, in order of upload.
    pub(crate) async fn legacy_objects(&self, name: &RepositoryName) -> Result<Vec<StoredObject>> {
        let pages = all_pages(|cursor| self.legacy.objects(name, cursor));
        let mut objects: Vec<StoredObject> = pages.try_collect().await?;
        objects.sort_by_key(|stored| stored.pushed);
        Ok(objects)
    }

    /// Gives the files that have been copied the dates at which they were pushed to the legacy hub.
    pub(crate) async fn keep_push_dates(
        &self,
        repository: RepositoryId,
        objects: &[StoredObject],
    ) -> Result<()> {
        let dates: Vec<_> = objects.iter().map(|it| (it.object.sha256, it.pushed)).collect();
        Ok(self.catalog.keep_push_dates(repository, &dates).await?)
    }

    /// Those of these large files that have no tombstone, and no root as a large file.
    pub(crate) async fn lacking(
        &self,
        repository: RepositoryId,
        files: Vec<Wanted>,
    ) -> Result<Vec<Wanted>> {
        let mut lacking = Vec::new();
        for batch in files.chunks(tessera_metadata::MAX_OPERATIONS / 2) {
            let hashes = batch.iter().map(|file| &file.object.sha256);
            let keys = hashes.map(|it| (Root::key(repository, it), Purged::key(repository, it)));
            let found = self.metadata.get_together(keys.collect::<Vec<_>>()).await?;
            for (file, (root, purged)) in batch.iter().zip(found) {
                if root.is_none_or(|root| root.value.inline) && purged.is_none() {
                    lacking.push(file.clone());
                }
            }
        }
        Ok(lacking)
    }

    pub(crate) async fn has_strands(&self, repository: RepositoryId) -> Result<bool> {
        Ok(!self.metadata.scan(&repository.key::<Strand>(), None, 1).await?.is_empty())
    }

    pub(crate) async fn store_strand(
        &self,
        name: &RepositoryName,
        repository: RepositoryId,
        files: &Strand,
        bytes_left: u64,
    ) -> Result<()> {
        let mut transaction = Transaction::new(repository.partition());
        self.store.require_alive(&mut transaction, repository);
        self.add_strand(&mut transaction, name, repository, files, bytes_left);
        if !self.metadata.commit(transaction).await?.is_committed() {
            return Err(Error::Overtaken);
        }
        Ok(self.queue.post(&[Notice::of_long_job(repository.partition(), bytes_left)]).await?)
    }

    /// Makes `transaction` store a strand and queue its task, which must be announced afterwards.
    pub(crate) fn add_strand(
        &self,
        transaction: &mut Transaction,
        name: &RepositoryName,
        repository: RepositoryId,
        files: &Strand,
        bytes_left: u64,
    ) -> Task {
        assert!(
            !files.files.is_empty(),
            "a stored strand blocks the switch, so it must hold a file"
        );
        let (name, strand) = (name.clone(), files.id());
        let task = Task::Strand { name, repository, strand, bytes_left };
        transaction.put(&Strand::key(repository, strand), files);
        self.queue.enqueue(transaction, task.clone());
        task
    }
}
