//! What is left of purged files and deleted repositories during the grace, and the way back (`models/undelete.pml`).
//! A file that has lost its last key leaves remains too, from which its downloads finish.
//!
//! Invariant (reachable): remains keep no chunk alive, and do not prove that any still exists. A file comes
//! back from them as any root is made: its chunks are pinned, then checked (`upload/mod.rs`).

use std::collections::BTreeMap;

use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use tessera_chunking::Sha256;
use tessera_metadata::{Key, MAX_OPERATIONS, Record, Transaction, Version, Versioned};
use tessera_runtime::{ErrorKind, Timestamp, fault};

use crate::manifest::Draft;
use crate::unresponsive_cells::Waiting;
use crate::upload::{Ending, Secured};
use crate::{Error, FileHashAlias, Origin, PurgeKind, Purged, RepositoryId, Result, Root, Store};

/// A full disk still takes a write of this size and one root.
const BATCH_BYTES: usize = 48 << 10;

/// A root that has gone. The collector does not mark from it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Remains {
    /// The file.
    pub sha256: Sha256,
    /// Where its chunks were.
    pub root: Root,
    /// When it was purged, or lost its last key. If instead it went with its repository, this lasts until that is cleared.
    pub purged_at: Option<Timestamp>,
}

impl Record for Remains {
    const TABLE: &'static str = tessera_metadata::table!("remains", WithRepository(Rebuilt));
    const REPEATABLE: bool = true;
}

impl Remains {
    /// The key of a file's remains.
    pub fn key(repository: RepositoryId, sha256: &Sha256) -> Key<Self> {
        repository.key().with(sha256.as_bytes())
    }

    pub(crate) fn put(&self, transaction: &mut Transaction, repository: RepositoryId) {
        transaction.put(&Self::key(repository, &self.sha256), self);
    }
}

/// Marks a deleted incarnation that still has all its records. Whoever clears or undeletes it removes this.
#[derive(Serialize, Deserialize)]
pub struct CanBeUndeleted {
    /// Whether every node goes on trying new legacy tokens on it. Earlier releases did not say.
    pub is_tried: bool,
}

impl Record for CanBeUndeleted {
    const TABLE: &'static str = tessera_metadata::table!("recallable", WithRepository(Unmanaged));
    const REPEATABLE: bool = true;
}

fn is_full(batch: &Transaction) -> bool {
    batch.bytes() >= BATCH_BYTES || batch.operations() >= MAX_OPERATIONS / 2
}

#[tessera_runtime::boxed]
impl Store {
    /// Keeps the roots of files that are about to be purged, unless the metadata store is full.
    pub async fn keep_remains(&self, repository: RepositoryId, files: &[Sha256]) -> Result<()> {
        for files in files.chunks(MAX_OPERATIONS) {
            let roots = files.iter().zip(self.patiently(|| self.roots(repository, files)).await?);
            let (store, purged_at) = (self.clone(), Some(Timestamp::now()));
            let remains =
                Vec::from_iter(roots.filter_map(|(&sha256, root)| {
                    Some(Remains { sha256, root: root?, purged_at })
                }));
            // A task of its own may not use the disk's reserve, which the purge itself needs.
            let write = tokio::spawn(async move { store.put_remains(repository, &remains).await });
            match write.await.unwrap_or(Err(tessera_metadata::Error::Unsettled.into())) {
                Err(error) if error.kind() == ErrorKind::Full => {
                    tracing::warn!(%repository, "there is no room for what would undo this purge");
                    break;
                }
                written => written?,
            }
        }
        Ok(())
    }

    /// Gives a repository these remains, unless it has been deleted.
    pub async fn put_remains(&self, repository: RepositoryId, remains: &[Remains]) -> Result<()> {
        let mut remains = remains.iter().peekable();
        while remains.peek().is_some() {
            let mut batch = Transaction::new(repository.partition());
            self.require_alive(&mut batch, repository);
            while let Some(one) = remains.next_if(|_| !is_full(&batch)) {
                one.put(&mut batch, repository);
            }
            if self.patiently(|| self.commit(batch.clone())).await?.is_none() {
                return self.patiently(|| self.require_deleted(repository)).await;
            }
        }
        Ok(())
    }

    /// Deletes remains that are unchanged, and their file's alias unless a root needs it.
    pub async fn drop_remains(
        &self,
        repository: RepositoryId,
        Versioned { value: Remains { sha256, root: old, .. }, version }: Versioned<Remains>,
    ) -> Result<()> {
        let (key, root_key) = (Remains::key(repository, &sha256), Root::key(repository, &sha256));
        let root = self.metadata().get(&root_key).await?;
        let mut transaction = Transaction::new(repository.partition());
        transaction.require(&key, Some(version));
        transaction.require(&root_key, root.as_ref().map(|it| it.version));
        transaction.delete(&key);
        if root.is_none_or(|it| it.value.file_hash != old.file_hash) {
            transaction.delete(&FileHashAlias::key(repository, &old.file_hash));
        }
        self.commit_repeatable(transaction).await
    }

    /// Turns a deleted repository's roots into remains, for as long as its [`CanBeUndeleted`] has this version.
    pub async fn turn_into_remains(&self, deleted: RepositoryId, mark: Version) -> Result<()> {
        let mut condition = Transaction::new(deleted.partition());
        condition.require(&deleted.key::<CanBeUndeleted>(), Some(mark));
        let (mut roots, mut batch) = (Box::pin(self.all_roots(deleted)), condition.clone());
        while let Some((sha256, root)) = roots.try_next().await? {
            batch.delete(&Root::key(deleted, &sha256));
            Remains { sha256, root, purged_at: None }.put(&mut batch, deleted);
            if is_full(&batch) {
                self.commit_repeatable(std::mem::replace(&mut batch, condition.clone())).await?;
            }
        }
        if batch.bytes() > condition.bytes() { self.commit_repeatable(batch).await } else { Ok(()) }
    }

    /// Purges files of a deleted repository, which an undelete then leaves out. Only a restore may call it,
    /// since nothing orders it with an undelete.
    pub async fn purge_from_deleted(&self, deleted: RepositoryId, files: &[Sha256]) -> Result<()> {
        let tombstone = Purged { at: Timestamp::now(), kind: PurgeKind::ByHash };
        for files in files.chunks(Purged::AT_ONCE) {
            let mut batch = Transaction::new(deleted.partition());
            files.iter().for_each(|file| batch.put(&Purged::key(deleted, file), &tombstone));
            self.commit_repeatable(batch).await?;
        }
        Ok(())
    }

    async fn commit_repeatable(&self, batch: Transaction) -> Result<()> {
        let outcome = self.metadata().commit(batch).await;
        Ok(outcome.map(drop).map_err(tessera_metadata::Error::repeatable)?)
    }

    /// A repository's remains. A file among them may have stayed, or have been uploaded again.
    pub async fn remains(&self, repository: RepositoryId) -> Result<Vec<Remains>> {
        let records = self.metadata().scan_all(repository.key::<Remains>());
        Ok(records.map_ok(|(_, found)| found.value).try_collect().await?)
    }

    /// The files that a repository had when it was deleted, provided that it is still [`CanBeUndeleted`] afterwards.
    pub async fn last_roots(&self, deleted: RepositoryId) -> Result<BTreeMap<Sha256, Root>> {
        let is_planted = fault::planted("BUG_REMAINS_BEFORE_ROOTS");
        let early = if is_planted { Some(self.remains(deleted).await?) } else { None };
        // In this order, a root that the collector moves meanwhile is met as one or the other.
        let mut roots: BTreeMap<_, _> = self.all_roots(deleted).try_collect().await?;
        let remains = early.unwrap_or(self.remains(deleted).await?).into_iter();
        roots.extend(remains.filter(|it| it.purged_at.is_none()).map(|it| (it.sha256, it.root)));
        Ok(roots)
    }

    /// Unlike an upload, an undelete has no other source of the bytes. So a silent cell is an error.
    async fn reads_back_whole(&self, root: &Root) -> Result<bool> {
        for (pack, chunks) in self.needed_chunks(&root.manifest).await? {
            let waiting = Waiting::ForWritableCells;
            if !self.inspect_pack(&pack, &chunks, waiting, None).await? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Gives a file a root again, if all the chunks of its `old` one are still there and read back.
    pub async fn revive(
        &self,
        repository: RepositoryId,
        sha256: &Sha256,
        old: &Root,
    ) -> Result<()> {
        // A restore takes a root that is newer than a logged purge for a sign that it was undone.
        let root = Root { created: Timestamp::now(), ..old.clone() };
        let draft = Draft { is_a_copy: true, ..Draft::of(root) };
        let secure = async {
            if fault::planted("BUG_UNDELETE_UNPINNED") {
                return Ok(Secured::unpinned(self.new_upload(repository), &draft));
            }
            let secured = self.new_upload(repository).secure(draft).await?;
            match self.reads_back_whole(old).await {
                Ok(true) => Ok(secured),
                failed => {
                    secured.abandon().await;
                    failed.and(Err(Error::Unrecoverable { sha256: *sha256 }))
                }
            }
        };
        match secure.await {
            Err(Error::Gone { .. } | Error::Damaged { .. }) => {
                Err(Error::Unrecoverable { sha256: *sha256 })
            }
            secured => {
                secured?.make_root((sha256, Origin::User), Ending::default()).await.map(drop)
            }
        }
    }
}
