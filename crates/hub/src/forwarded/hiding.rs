//! Keeps an old answer of the legacy hub from being joined to a new tombstone, or to a new return.
//!
//! An owner may replace a file, and purge the old version, while that answer is on its way. Her
//! branch then had the path at every moment, so it must not be called missing. Likewise a commit
//! may replace a purged file and bring its bytes back elsewhere. The path then never had them again.

use tessera_catalog::{BlobId, CommitId, Error as CatalogError};
use tessera_chunking::Sha256;
use tessera_legacy as legacy;
use tessera_metadata::Version;
use tessera_store::{FileId, Purged};
use tokio::time::Instant;

use super::There;
use crate::Result;

impl There<'_> {
    /// Fails, to be asked again, unless the files of `commit` that have just been found purged
    /// (`hidden`), or present (`shown`), were so while `revision` stood there.
    pub(super) async fn confirm_files(
        &self,
        (revision, commit): (&str, CommitId),
        hidden: &[Sha256],
        shown: &[Sha256],
    ) -> Result<()> {
        if revision.parse::<CommitId>().is_ok() {
            return Ok(());
        }
        let (repository, store) = (self.repository.id, &self.hub.store);
        let keys = Vec::from_iter(hidden.iter().map(|sha256| Purged::key(repository, sha256)));
        let found = store.metadata().get_many(&keys).await.map_err(CatalogError::from)?;
        let mut are_older = true;
        for (&sha256, tombstone) in hidden.iter().zip(found) {
            are_older &= self.is_older(sha256, tombstone.map(|it| it.version));
        }
        let is_new = |version| !self.is_older(Sha256::default(), Some(version));
        if !shown.is_empty() && store.purges_version(repository).await?.is_some_and(is_new) {
            for version in store.versions_of_returned(repository, shown).await? {
                are_older &= !is_new(version);
            }
        }
        // The first rule keeps a busy branch from starving its readers, and the second a run of purges.
        let holds =
            are_older || self.revision(revision).await.is_ok_and(|now| now.commit == Some(commit));
        holds.then_some(()).ok_or(CatalogError::Contended.into())
    }

    /// Whether this node had seen that version of a record before it asked. The file tells absent
    /// records apart.
    fn is_older(&self, sha256: Sha256, version: Option<Version>) -> bool {
        let key = (FileId { repository: self.repository.id, sha256 }, version);
        let seen = &self.forwarding.tombstones_seen;
        let first_seen = seen.get(&key).unwrap_or_else(Instant::now);
        seen.insert(key, first_seen);
        first_seen < self.asked_at
    }

    /// The hash of a file whose tombstone has just been looked for. An inline file is read for that,
    /// unless its repository has had no purge.
    pub(super) fn hash_of_shown(&self, file: &legacy::File) -> Option<Sha256> {
        file.sha256.or_else(|| self.forwarding.inline_hashes.get(&file.blob))
    }

    /// The hash of a file that has just been found purged.
    pub(super) fn hash_of_hidden(&self, file: &legacy::File) -> Sha256 {
        file.sha256.unwrap_or_else(|| self.hash_of_hidden_inline(file.blob))
    }

    /// It was read in order to find its tombstone.
    pub(super) fn hash_of_hidden_inline(&self, blob: BlobId) -> Sha256 {
        self.forwarding.inline_hashes.get(&blob).unwrap_or_default()
    }
}
