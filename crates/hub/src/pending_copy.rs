//! A copy of a repository that has no name yet. A duplicate and a rename each fill one.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::TryStreamExt;
use tessera_accounts::Caller;
use tessera_catalog::{
    Catalog, Commit, CopiedRefs, Error as CatalogError, Pending, Reached, RepositoryName,
};
use tessera_chunking::Sha256;
use tessera_git::Objects;
use tessera_metadata::{Key, Metadata};
use tessera_runtime::{ErrorKind, fault};
use tessera_store::RepositoryId;
use tokio::sync::oneshot;
use tokio::time::sleep;

use crate::{Error, Hub, Result, hold};

const ROOTS_AT_ONCE: usize = 500;

pub(crate) struct PendingCopy<'a> {
    pub(crate) hub: &'a Hub,
    pub(crate) source: RepositoryId,
    pub(crate) name: &'a RepositoryName,
    pub(crate) id: RepositoryId,
    /// See [`Pending::is_exempt`].
    pub(crate) is_exempt: bool,
    /// Whether it takes its source's place, and so also the files that are damaged.
    pub(crate) keeps_damage: bool,
}

#[tessera_runtime::boxed]
impl<'a> PendingCopy<'a> {
    pub(crate) fn new(hub: &'a Hub, source: RepositoryId, name: &'a RepositoryName) -> Self {
        let id = hub.catalog.new_id(name);
        Self { hub, source, name, id, is_exempt: false, keeps_damage: false }
    }

    /// The commits to copy with `refs`, and unless it `takes_all`, the only files.
    pub(crate) async fn commits_and_files(
        &self,
        refs: &CopiedRefs,
        takes_all: bool,
    ) -> Result<(Vec<Key<Commit>>, Option<BTreeSet<Sha256>>)> {
        let (catalog, source) = (&self.hub.catalog, self.source);
        if takes_all {
            return Ok((hold(|| catalog.list_commits(source)).await?, None));
        }
        let reach = || catalog.reach_through_pointers(source, &refs.heads, Reached::default());
        let (reached, _) = hold(reach).await?;
        let objects = Objects { catalog, store: &self.hub.store, repository: source };
        repeat(|| async { Ok(objects.mend_for_copy(&reached.files).await?) }).await?;
        Ok((reached.commits(source), Some(reached.files)))
    }

    /// Copies the roots and the tombstones. They agree only if there is no purge meanwhile.
    pub(crate) async fn copy_files(&self, only: Option<&BTreeSet<Sha256>>) -> Result<()> {
        self.copy_roots(only).await?;
        self.purge(&self.purged_in_source().await?).await
    }

    /// Copies the roots that the copy lacks, with their dates.
    pub(crate) async fn copy_roots(&self, only: Option<&BTreeSet<Sha256>>) -> Result<()> {
        let Hub { store, catalog, .. } = self.hub;
        let mut after = None;
        loop {
            self.renew().await?;
            let mut page = store.list_roots(self.source, after.as_ref(), ROOTS_AT_ONCE).await?;
            let Some((last, _)) = page.last() else { break };
            after = Some(*last);
            page.retain(|(sha256, _)| only.is_none_or(|files| files.contains(sha256)));
            let files: Vec<_> = page.iter().map(|(sha256, _)| *sha256).collect();
            let lacking =
                page.iter().zip(store.roots(self.id, &files).await?).filter(|((_, root), copy)| {
                    // An upload may have healed a file since it was carried over.
                    copy.as_ref().is_none_or(|it| {
                        (it.file_hash, it.inline) != (root.file_hash, root.inline)
                            || self.keeps_damage && it.manifest != root.manifest
                    })
                });
            let lacking = Vec::from_iter(lacking.map(|((sha256, _), _)| *sha256));
            self.hub.copy_roots(self.source, self.id, &lacking, self.keeps_damage).await?;
            page.retain(|(_, root)| !root.inline);
            let dates = catalog.push_dates(self.source, &page).await?;
            let dates: Vec<_> = page.iter().map(|(sha256, _)| *sha256).zip(dates).collect();
            catalog.keep_push_dates(self.id, &dates).await?;
        }
        fault::gate("duplicate-after-roots").await;
        Ok(())
    }

    pub(crate) async fn purged_in_source(&self) -> Result<Vec<Sha256>> {
        Ok(self.hub.store.all_purged(self.source).try_concat().await?)
    }

    pub(crate) async fn purge(&self, files: &[Sha256]) -> Result<()> {
        Ok(self.hub.store.purge_like(self.source, self.id, files).await?)
    }

    pub(crate) async fn not_yet_purged(&self, files: &[Sha256]) -> Result<Vec<Sha256>> {
        let purged = files.iter().zip(self.hub.store.purged(self.id, files).await?);
        Ok(purged.filter_map(|(sha256, is_purged)| (!is_purged).then_some(*sha256)).collect())
    }

    /// The legacy hub never hears of the copy, so its name must be one that the hub has no say over.
    pub(crate) async fn require_free_name(&self, caller: &Caller) -> Result<()> {
        let is_the_legacy_hubs = match self.hub.upstream() {
            Some(upstream) => upstream.would_create(caller, self.name).await?,
            None => false,
        };
        self.hub.require_unused(self.name).await?;
        match is_the_legacy_hubs {
            true => Err(Error::NotYetSwitched(self.name.clone())),
            false => Ok(()),
        }
    }

    async fn renew(&self) -> Result<(), CatalogError> {
        self.hub.catalog.keep_pending_as(self.name, self.id, self.is_exempt).await
    }

    /// Runs `filling`, and shows at this `interval` that the copy has not been given up.
    pub(crate) async fn renewing<T>(
        &self,
        interval: Duration,
        filling: impl Future<Output = T>,
    ) -> T {
        let renewals = async {
            loop {
                sleep(interval).await;
                self.renew().await.ok();
            }
        };
        tokio::select! {
            biased;
            filled = filling => filled,
            never = renewals => never,
        }
    }

    /// Abandons the copy unless `making` says that it has named it, also if a client hangs up meanwhile.
    pub(crate) async fn or_abandon(
        &self,
        making: impl Future<Output = Result<bool>>,
    ) -> Result<bool> {
        let (catalog, store, id) = (self.hub.catalog.clone(), self.hub.store.clone(), self.id);
        let (ended, has_ended) = oneshot::channel();
        tokio::spawn(async move {
            if has_ended.await.is_err() {
                hold(|| abandon(&catalog, store.metadata(), id)).await.ok();
            }
        });
        let made = making.await;
        if !matches!(made, Ok(true)) {
            // If this fails too, the collector abandons it later.
            abandon(&self.hub.catalog, self.hub.store.metadata(), id).await.ok();
        }
        ended.send(()).ok();
        made
    }
}

/// Gives up a copy, unless it has been named. A renewal that was on its way may get in between.
async fn abandon(
    catalog: &Catalog,
    metadata: &Metadata,
    id: RepositoryId,
) -> Result<(), CatalogError> {
    while let Some(pending) = metadata.get(&id.key::<Pending>()).await?
        && !catalog.abandon_pending(id, pending.version).await?
    {}
    Ok(())
}

/// Like [`hold`], but also repeats a step whose outcome is unknown. That is harmless only because
/// nobody else writes to the copy.
pub(crate) async fn repeat<T, F: Future<Output = Result<T>>>(step: impl Fn() -> F) -> Result<T> {
    hold(|| async {
        match step().await {
            Err(error) if error.kind() == ErrorKind::OutcomeUnknown => {
                Err(CatalogError::Contended.into())
            }
            outcome => outcome,
        }
    })
    .await
}
