//! Duplicates a repository, with its refs, history and objects. No bytes are stored again.
//!
//! The copy is filled as a pending incarnation, which nobody else can reach, and is named last. So
//! filling it cannot undo a user's write, and a failure leaves no repository behind.
//!
//! Invariant (saved): every commit in the copy has the files that it had in the source. Refs are
//! read first, then the list of commits, then the roots: each names only what existed before it.
//! If a file was purged meanwhile, the roots are copied again.

use std::collections::BTreeSet;
use std::future::ready;

use futures::TryStreamExt;
use tessera_accounts::{Access, Caller};
use tessera_catalog::{Error as CatalogError, Pending, RefName, Repository, RepositoryName};
use tessera_chunking::Sha256;
use tessera_legacy::Credential;
use tessera_runtime::{ErrorKind, fault};
use tessera_store::{Purged, Purges, RepositoryId};

use crate::access::{admit_writer, origin_of};
use crate::forwarded::credential_of;
use crate::{Error, Hub, Result, hold};

const ROOTS_AT_ONCE: usize = 500;

impl Hub {
    /// Makes `to` a copy of `from`. Unless `private` says otherwise it is as visible as its source.
    pub async fn duplicate(
        &self,
        caller: &Caller,
        from: &RepositoryName,
        to: &RepositoryName,
        private: Option<bool>,
    ) -> Result<()> {
        let source = self.open_switched(caller, from, Access::Read).await?;
        if source.private && private == Some(false) {
            // This publishes the source as surely as a change of its settings would.
            self.confirm_token(caller, &source).await?;
            self.admit(caller, from, Some(source.clone()), Access::Read).await?;
        }
        admit_writer(&self.as_of_now(caller).await?, to)?;
        let copy = Duplicate {
            hub: self,
            is_for_a_writer: caller.may(Access::Write, &from.to_string(), origin_of(&source)),
            source,
            creator: credential_of(caller),
            name: to,
            id: self.catalog.new_id(to),
        };
        copy.require_free_name().await?;
        let made = copy.make(private.unwrap_or(copy.source.private)).await;
        if made.is_err() {
            // If this fails too, the collector abandons it later.
            copy.abandon().await.ok();
        }
        made
    }
}

struct Duplicate<'a> {
    hub: &'a Hub,
    source: Repository,
    /// Anyone else is given only what the source's refs reach, since the rest is not theirs to list.
    is_for_a_writer: bool,
    creator: Credential,
    name: &'a RepositoryName,
    id: RepositoryId,
}

impl Duplicate<'_> {
    async fn make(&self, private: bool) -> Result<()> {
        let catalog = &self.hub.catalog;
        let filled = async {
            let mut refs = hold(|| catalog.refs(self.source.id)).await?;
            refs.retain(|(name, _)| !matches!(name, RefName::Other(_)));
            let (commits, only) = if self.is_for_a_writer {
                (hold(|| catalog.list_commits(self.source.id)).await?, None)
            } else {
                let (commits, files) = hold(|| catalog.reached(self.source.id, &refs)).await?;
                (commits, Some(files))
            };
            hold(|| self.inspect_files(only.as_ref())).await?;
            repeat(|| self.copy_files(only.as_ref())).await?;
            repeat(|| async {
                catalog.copy_history(self.source.id, self.id, &commits).await?;
                Ok(catalog.seed_refs(self.id, &refs).await?)
            })
            .await
        };
        // Had the source been deleted and cleared meanwhile, the scans would have found too little.
        match self.hub.believe(&self.source, filled.await).await {
            // The collector took the copy for abandoned.
            Err(Error::Catalog(CatalogError::Store(tessera_store::Error::Retired))) => {
                return Err(CatalogError::Contended.into());
            }
            filled => filled?,
        }
        fault::gate("duplicate-before-naming").await;
        self.require_free_name().await?;
        hold(|| catalog.name_pending(self.name, self.id, private)).await.map(drop)
    }

    /// A root that this misses is newer, and was read back as it was made.
    async fn inspect_files(&self, only: Option<&BTreeSet<Sha256>>) -> Result<()> {
        let (store, from) = (&self.hub.store, self.source.id);
        let roots = (store.all_roots(from))
            .try_filter(|(sha256, _)| ready(only.is_none_or(|files| files.contains(sha256))));
        Ok(store.inspect_before_copying(from, self.id, roots).await?)
    }

    /// Copies the roots and the tombstones. It fails, to be repeated, if a purge came in between.
    async fn copy_files(&self, only: Option<&BTreeSet<Sha256>>) -> Result<()> {
        let Hub { store, catalog, .. } = self.hub;
        let purges = || async {
            let record = store.metadata().get(&self.source.id.key::<Purges>()).await;
            Ok::<_, Error>(record.map_err(CatalogError::from)?.map(|record| record.version))
        };
        let (purges_before, mut after) = (purges().await?, None);
        loop {
            catalog.keep_pending(self.name, self.id).await?;
            let mut page = store.list_roots(self.source.id, after.as_ref(), ROOTS_AT_ONCE).await?;
            let Some((last, _)) = page.last() else { break };
            after = Some(*last);
            page.retain(|(sha256, _)| only.is_none_or(|files| files.contains(sha256)));
            let files: Vec<_> = page.iter().map(|(sha256, _)| *sha256).collect();
            self.hub.copy_roots(self.source.id, self.id, &files).await?;
            page.retain(|(_, root)| !root.inline);
            let dates = catalog.push_dates(self.source.id, &page).await?;
            let dates: Vec<_> = page.iter().map(|(sha256, _)| *sha256).zip(dates).collect();
            catalog.keep_push_dates(self.id, &dates).await?;
        }
        fault::gate("duplicate-after-roots").await;
        let tombstones = store.metadata().scan_all(self.source.id.key::<Purged>());
        let purged = tombstones.map_ok(|(key, _)| key.suffix().last_chunk().copied().map(Sha256));
        let purged: Vec<_> = purged.try_collect().await.map_err(CatalogError::from)?;
        store.purge(self.id, &purged.into_iter().flatten().collect::<Vec<_>>()).await?;
        match purges().await? == purges_before {
            true => Ok(()),
            false => Err(CatalogError::Contended.into()),
        }
    }

    /// The legacy hub cannot duplicate, so the name must be one that it has no say over.
    async fn require_free_name(&self) -> Result<()> {
        let is_the_legacy_hubs = match self.hub.migration() {
            Some(migration) => {
                hold(|| migration.prepare_to_create(&self.creator, self.name)).await?.is_some()
            }
            None => false,
        };
        self.hub.require_unused(self.name).await?;
        match is_the_legacy_hubs {
            true => Err(Error::NotYetSwitched(self.name.clone())),
            false => Ok(()),
        }
    }

    async fn abandon(&self) -> Result<(), CatalogError> {
        if let Some(pending) = self.hub.store.metadata().get(&self.id.key::<Pending>()).await? {
            self.hub.catalog.abandon_pending(self.id, pending.version).await?;
        }
        Ok(())
    }
}

/// Like [`hold`], but also repeats a step whose outcome is unknown. That is harmless only because
/// nobody else writes to the copy.
async fn repeat<F: Future<Output = Result<()>>>(step: impl Fn() -> F) -> Result<()> {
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
