//! All the purged files of a repository, as of an instant at which its refs are known.
//!
//! A long read that looks for purges at its end must begin anew if one has overtaken it, and so steady
//! purges would starve it. With these it can take as long as it needs.
//!
//! Invariant (fresh): the tombstones are those of one instant. From the reading of the refs until then,
//! either the tombstones or the refs stood still. So the repository once had both.

use futures::TryStreamExt;
use tessera_chunking::Sha256;
use tessera_metadata::Version;
use tessera_runtime::charge;
use tessera_store::RepositoryId;

use crate::{Catalog, CopiedRefs, Error, Result, Snapshot};

/// The files that had tombstones at one instant.
pub struct PurgedFiles(Vec<Sha256>);

impl PurgedFiles {
    /// Whether this is one of them.
    pub fn contains(&self, file: &Sha256) -> bool {
        self.0.binary_search(file).is_ok()
    }

    /// All of them, in order.
    pub fn all(&self) -> &[Sha256] {
        &self.0
    }
}

#[tessera_runtime::boxed]
impl Catalog {
    /// The files to hide in a snapshot that has just been taken. If it is out of date, this fails at once.
    pub async fn purged_files(&self, snapshot: &Snapshot) -> Result<PurgedFiles> {
        self.read_purged(snapshot.repository, snapshot.purges, self.has_stayed(snapshot)).await
    }

    /// [`Self::refs_to_copy`], with the files to hide in them.
    pub async fn refs_and_purged_files(
        &self,
        repository: RepositoryId,
    ) -> Result<(CopiedRefs, PurgedFiles)> {
        let purges = self.store.purges_version(repository).await?;
        let refs = self.refs_to_copy(repository).await?;
        let have_stayed = async { Ok(self.copied_heads(repository).await? == refs.versioned) };
        let purged = self.read_purged(repository, purges, have_stayed).await?;
        Ok((refs, purged))
    }

    async fn read_purged(
        &self,
        repository: RepositoryId,
        purges: Option<Version>,
        refs_have_stayed: impl Future<Output = Result<bool>>,
    ) -> Result<PurgedFiles> {
        let mut pages = self.store.all_purged(repository);
        let mut files = pages.try_next().await?.unwrap_or_default();
        if self.store.purges_version(repository).await? != purges && !refs_have_stayed.await? {
            return Err(Error::Contended);
        }
        while let Some(page) = pages.try_next().await? {
            charge(size_of_val(&page[..])).await;
            files.extend(page);
        }
        Ok(PurgedFiles(files))
    }
}
