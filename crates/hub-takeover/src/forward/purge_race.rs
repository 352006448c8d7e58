//! Keeps an old answer of the legacy hub from being joined to a new tombstone, or to a new upload.
//!
//! While that answer is on its way, an owner may replace a purged file and upload its bytes again.
//! The path then never had them. Or the repository may switch, and she may replace a file and purge
//! the old version. The path then was never missing.

use tessera_catalog::{CommitId, Error as CatalogError};
use tessera_chunking::Sha256;
use tessera_hub::Result;
use tessera_legacy as legacy;
use tessera_metadata::Version;
use tessera_runtime::fault;
use tokio::time::Instant;

use super::There;

#[tessera_runtime::boxed]
impl There<'_> {
    /// Fails, to be asked again, unless the files of `commit` that have just been found purged, or
    /// present (`shown`), were so while `revision` stood there.
    pub(super) async fn confirm_files(
        &self,
        (revision, commit): (&str, CommitId),
        shown: &[Sha256],
    ) -> Result<()> {
        if revision.parse::<CommitId>().is_ok()
            || !self.forwarding.has_purges(self.repository.id).await?
        {
            return Ok(());
        }
        let mut are_older = true;
        for version in self.forwarding.store.versions_of_returned(self.repository.id, shown).await?
        {
            are_older &= self.is_older(version);
        }
        // The first rule keeps a busy branch from starving its readers.
        let holds =
            are_older || self.revision(revision).await.is_ok_and(|now| now.commit == Some(commit));
        let holds = holds
            && (fault::planted("BUG_CACHED_AUTHORITY")
                || !self.forwarding.migration.names.has_switched(&self.repository).await?);
        holds.then_some(()).ok_or(CatalogError::Contended.into())
    }

    /// Whether this node had seen that version of a root before it asked.
    fn is_older(&self, version: Version) -> bool {
        let (key, seen) = ((self.repository.id, version), &self.forwarding.returns_seen);
        let first_seen = seen.get(&key).unwrap_or_else(Instant::now);
        seen.insert(key, first_seen);
        first_seen < self.asked_at
    }

    /// The hash of a file whose tombstone has just been looked for. An inline file is read for that,
    /// unless its repository has had no purge.
    pub(super) fn hash_of_shown(&self, file: &legacy::File) -> Option<Sha256> {
        file.sha256.or_else(|| self.forwarding.inline_hashes.get(&file.blob))
    }
}
