//! Copies between repositories. They share packs, which are read back, and not stored again.
//!
//! Invariant (reachable): every new root comes from `Store::copy`, which pins and checks the packs
//! as an upload would. The source may be deleted at any moment.

use std::future::ready;

use futures::{StreamExt, TryStreamExt, stream};
use tessera_accounts::{Access, Caller};
use tessera_catalog::{Error as CatalogError, RepositoryName};
use tessera_chunking::Sha256;
use tessera_store::{RepositoryId, Reservation, Root};

use crate::{Error, Hub, Result, hold};

const COPIES_AT_ONCE: usize = 16;
const ROOTS_AT_ONCE: usize = 500;

#[tessera_runtime::boxed]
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
        let withheld = self.withheld_among(caller, &from, files).await?;
        let files = &Vec::from_iter(files.iter().copied().filter(|it| !withheld.contains(it)));
        hold(|| self.inspect_objects(from.id, to.id, files)).await?;
        if from.id == to.id {
            hold(|| self.await_commit_of(to.id, files)).await?;
        }
        let room = hold(|| self.reserve_copies(from.id, to.id, files)).await?;
        let mut missing = self.copy_roots(from.id, to.id, files, false).await?;
        drop(room);
        self.mirror(to.id, files).await?;
        let has_none = missing.len() == files.len();
        missing.extend(withheld);
        match has_none {
            true => self.fail_if_deleted(&from, Ok(missing)).await,
            false => Ok(missing),
        }
    }

    /// Keeps prunes off these files, as a new root would.
    async fn await_commit_of(&self, repository: RepositoryId, files: &[Sha256]) -> Result<()> {
        for batch in files.chunks(ROOTS_AT_ONCE) {
            let keys = Vec::from_iter(batch.iter().map(|it| Root::key(repository, it)));
            let roots = self.store.metadata().get_many(&keys).await.map_err(CatalogError::from)?;
            let found = batch.iter().zip(roots).filter_map(|(sha256, root)| {
                root.map(|root| (*sha256, root.value.size, root.version))
            });
            if !self.store.note_skipped_uploads(repository, &Vec::from_iter(found)).await? {
                return Err(CatalogError::Contended.into());
            }
        }
        Ok(())
    }

    async fn inspect_objects(
        &self,
        from: RepositoryId,
        to: RepositoryId,
        files: &[Sha256],
    ) -> Result<()> {
        let roots = stream::iter(files.iter().copied())
            .then(|sha256| async move {
                Ok(self.store.root(from, &sha256).await?.map(|root| (sha256, root)))
            })
            .try_filter_map(|found| ready(Ok(found)))
            .boxed();
        Ok(self.store.inspect_before_copying(from, to, roots).await?)
    }

    /// Takes room for all files at once, so that none is copied if a later one would not fit.
    async fn reserve_copies(
        &self,
        from: RepositoryId,
        to: RepositoryId,
        files: &[Sha256],
    ) -> Result<Reservation> {
        let mut sizes = Vec::new();
        for batch in files.chunks(ROOTS_AT_ONCE) {
            let roots = batch.iter().zip(self.store.roots(from, batch).await?);
            sizes.extend(roots.filter_map(|(sha256, root)| Some((root?.size, Some(*sha256)))));
        }
        Ok(self.store.reserve(to, &sizes).await?)
    }

    /// Returns the files that `from` lacks.
    pub(crate) async fn copy_roots(
        &self,
        from: RepositoryId,
        to: RepositoryId,
        files: &[Sha256],
        keeps_damage: bool,
    ) -> Result<Vec<Sha256>> {
        let copies = files.iter().map(|sha256| async move {
            let copy = || async move {
                match keeps_damage {
                    true => self.store.carry_over(from, to, sha256).await,
                    false => self.store.copy(from, to, sha256).await,
                }
            };
            match hold(copy).await {
                Err(Error::Store(tessera_store::Error::NoRoot { .. })) => Ok(Some(*sha256)),
                // Another file may have arrived before the deletion, so they all count as such.
                Err(Error::Store(tessera_store::Error::Retired)) => {
                    Ok(self.store.require_deleted(to).await.map(|()| None)?)
                }
                outcome => outcome.map(|_| None),
            }
        });
        let missing: Vec<_> =
            stream::iter(copies).buffered(COPIES_AT_ONCE).boxed().try_collect().await?;
        Ok(missing.into_iter().flatten().collect())
    }
}
