//! Copies between repositories. They share packs, so no bytes move.
//!
//! Invariant (reachable): every new root comes from `Store::copy`, which pins and checks the packs
//! as an upload would. The source may be deleted at any moment.

use futures::{StreamExt, TryStreamExt, stream};
use tessera_accounts::{Access, Caller};
use tessera_catalog::{Error as CatalogError, Head, RefName, Repository, RepositoryName};
use tessera_chunking::Sha256;
use tessera_store::Purged;

use crate::{Error, Hub, Result, hold};

const COPIES_AT_ONCE: usize = 16;
const ROOTS_AT_ONCE: usize = 500;

impl Hub {
    /// Gives `to` these objects of `from`, ready to be committed. Returns those that `from` lacks.
    pub async fn copy_objects(
        &self,
        caller: &Caller,
        from: &RepositoryName,
        to: &RepositoryName,
        files: &[Sha256],
    ) -> Result<Vec<Sha256>> {
        let to = self.open(caller, to, Access::Write).await?;
        let from = self.open_switched(caller, from, Access::Read).await?;
        let missing = self.copy_roots(&from, &to, files).await?;
        self.mirror(to.id, files).await?;
        match missing.len() == files.len() {
            true => self.believe(&from, Ok(missing)).await,
            false => Ok(missing),
        }
    }

    /// Makes `to` a copy of `from`, with its refs, history and objects. Unless `private` says
    /// otherwise it is as visible as its source. Until the copy is complete it is empty.
    pub async fn duplicate(
        &self,
        caller: &Caller,
        from: &RepositoryName,
        to: &RepositoryName,
        private: Option<bool>,
    ) -> Result<()> {
        let from = self.open_switched(caller, from, Access::Read).await?;
        // Refs are read first: whatever they reach is then among what is copied after.
        let refs = hold(|| self.catalog.refs(from.id)).await?;
        let to = self.create_repository(caller, to, private.unwrap_or(from.private)).await?;
        let filled = hold(|| self.fill(&from, &to, &refs)).await;
        if filled.is_err() {
            if hold(|| self.catalog.find(to.id)).await?.is_none() {
                return Ok(());
            }
            // Deleting would be tidier, but someone may have had an upload acknowledged there.
            tracing::warn!(repository = %to.name, "a duplicate was left incomplete");
        }
        filled
    }

    async fn fill(
        &self,
        from: &Repository,
        to: &Repository,
        refs: &[(RefName, Head)],
    ) -> Result<()> {
        let (mut after, mut hidden) = (None, Vec::new());
        loop {
            let page = self.store.list_roots(from.id, after.as_ref(), ROOTS_AT_ONCE).await?;
            let files: Vec<_> = page.into_iter().map(|(sha256, _)| sha256).collect();
            let Some(last) = files.last() else { break };
            after = Some(*last);
            hidden.extend(self.copy_roots(from, to, &files).await?);
        }
        self.catalog.copy_history(from.id, to.id).await?;

        let mut tombstones = self.store.metadata().scan_all(from.id.key::<Purged>());
        while let Some((key, _)) = tombstones.try_next().await.map_err(CatalogError::from)? {
            hidden.extend(key.suffix().last_chunk().copied().map(Sha256));
        }
        self.store.purge(to.id, &hidden).await?;

        // Had the source been deleted and cleared meanwhile, the scans would have found too little.
        if self.catalog.find(from.id).await?.is_none() {
            return Err(CatalogError::RepositoryNotFound(from.name.clone()).into());
        }
        Ok(self.catalog.seed_refs(to, refs).await?)
    }

    async fn copy_roots(
        &self,
        from: &Repository,
        to: &Repository,
        files: &[Sha256],
    ) -> Result<Vec<Sha256>> {
        let copies = files.iter().map(|sha256| async move {
            match hold(|| self.store.copy(from.id, to.id, sha256)).await {
                Err(Error::Store(tessera_store::Error::NoRoot { .. })) => Ok(Some(*sha256)),
                // Another file may have arrived before the deletion, so they all count as such.
                Err(Error::Store(tessera_store::Error::Retired)) => Ok(None),
                outcome => outcome.map(|_| None),
            }
        });
        let missing: Vec<_> =
            stream::iter(copies).buffered(COPIES_AT_ONCE).boxed().try_collect().await?;
        Ok(missing.into_iter().flatten().collect())
    }
}
