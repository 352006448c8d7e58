//! Copies a file from the legacy hub for a client that has announced it, and may not hold its bytes.
//!
//! git-lfs announces every file that a pushed commit names, although the clone may never have fetched
//! it, and fails if it is then asked for the bytes.
//!
//! Invariant (saved): the hub's word that it has a file acknowledges nothing. The copy is checked
//! against its hash and gets a root, as an upload would. If it fails, the client is asked for the bytes.

use std::time::Duration;

use crate::import::{Cause, FileCopy};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared, join_all};
use quick_cache::sync::Cache;
use tessera_accounts::{Access, Caller};
use tessera_catalog::{Repository, RepositoryName};
use tessera_hub::upstream::FailedHash;
use tessera_hub::{Error, Hub, Object, Result, hold};
use tessera_runtime::{Budget, Holder, fault};
use tessera_store::{Error as StoreError, FileId, Purged, Root, Store};
use tokio::time::{Instant, timeout_at};

use super::{CACHED_FILES, Forwarding, credential_of};
use crate::Migration;

/// One account gets half of them.
const FETCHES_AT_ONCE: u64 = 16;
/// git-lfs waits 30 s for a batch, whose files must also be inspected.
const LONGEST_WAIT: Duration = Duration::from_secs(10);

type Fetch = Shared<BoxFuture<'static, ()>>;

/// The copies of announced files that this gateway has begun. Each outlasts its request, and is kept until a
/// request has seen it end.
pub(super) struct Fetches {
    begun: Cache<FileId, Fetch>,
    budget: Budget,
}

impl Fetches {
    pub(super) fn new() -> Self {
        Self { begun: Cache::new(CACHED_FILES), budget: Budget::new(FETCHES_AT_ONCE) }
    }

    fn join(&self, migration: &Migration, store: &Store, of: &Repository, object: Object) -> Fetch {
        let file = FileId { repository: of.id, sha256: object.sha256 };
        if let Some(fetch) = self.begun.get(&file) {
            return fetch;
        }
        let (migration, store, name) = (migration.clone(), store.clone(), of.name.clone());
        let mut turn = self.budget.open(Holder::account(name.owner()));
        let task = tokio::spawn(async move {
            turn.grow(1).await;
            fault::gate("upload-before-fetch").await;
            let copy =
                FileCopy { copier: &migration.copier, name: &name, id: file, cause: Cause::Push };
            // Another import of it may be waiting for the rate limit, so this one does not wait for that.
            let copied = async {
                let resumable = store.resume(file, object.size).await?;
                copy.run(
                    (resumable, object.size),
                    Vec::new(),
                    migration.copier.readings.reserve(file).ok(),
                )
                .await
            };
            if let Err(error) = copied.await {
                tracing::warn!(%error, %name, "a file that a push names could not be copied");
                if matches!(error, StoreError::WrongSha256 { .. }) {
                    migration.copier.note_hash(file, false).await.ok();
                }
            }
        });
        let fetch = task.map(drop).boxed().shared();
        self.begun.insert(file, fetch.clone());
        fetch
    }
}

#[tessera_runtime::boxed]
impl Forwarding {
    /// Tries to give roots to those of these objects that only the legacy hub has, so that
    /// [`Hub::offer_uploads`] need not ask for them. Fails with [`Error::StillCopying`] if that takes long.
    pub(super) async fn fetch_from_legacy(
        &self,
        hub: &Hub,
        caller: &Caller,
        name: &RepositoryName,
        objects: &[Object],
    ) -> Result<()> {
        let (migration, fetches) = (&self.migration, &self.fetches);
        let deadline = Instant::now() + LONGEST_WAIT;
        let repository = hub.open(caller, name, Access::Write).await?;
        if repository.authority.is_switched() {
            return Ok(());
        }
        let id = repository.id;
        let mut lacking = Vec::new();
        for batch in objects.chunks(tessera_metadata::MAX_OPERATIONS / 3) {
            let keys = Vec::from_iter(batch.iter().map(|Object { sha256, .. }| {
                (Root::key(id, sha256), Purged::key(id, sha256), FailedHash::key(id, *sha256))
            }));
            let read = || self.store.metadata().get_together(keys.clone());
            let found = hold(|| async { read().await.map_err(StoreError::from) }).await?;
            lacking.extend(batch.iter().zip(found).filter_map(|(object, found)| match found {
                (root, None, None) => root.is_none_or(|it| it.value.inline).then_some(*object),
                _ => None,
            }));
        }
        if lacking.is_empty() {
            return Ok(());
        }
        // A hub that does not answer must not stop a client that has the bytes.
        let credential = credential_of(caller);
        let asking = migration.legacy().offer_downloads(&credential, name, &lacking);
        let Ok(Ok(sizes)) = timeout_at(deadline, asking).await else { return Ok(()) };
        let held = lacking.into_iter().zip(sizes).filter(|(it, size)| *size == Some(it.size));
        let held = Vec::from_iter(held.map(|(object, _)| object));

        let join = |object: &Object| fetches.join(migration, &self.store, &repository, *object);
        let running = Vec::from_iter(held.iter().map(join));
        if timeout_at(deadline, join_all(running)).await.is_err() {
            return Err(Error::StillCopying(
                held.iter().fold(0, |sum, it| it.size.saturating_add(sum)),
            ));
        }
        for Object { sha256, .. } in held {
            fetches.begun.remove(&FileId { repository: id, sha256 });
        }
        Ok(())
    }
}
