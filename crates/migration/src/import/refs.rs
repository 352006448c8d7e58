//! Writes imported refs, and remembers them as they stood at the switch.
//!
//! Invariant (kept): refs are written only on condition of the version that the repository's record
//! had before they were listed. Sealing changes that version, so no stalled worker can put older
//! refs in the place of those that the switch listed, and after the switch none can write at all.

use std::collections::BTreeMap;

use futures::TryStreamExt;
use tessera_catalog::{AppliedAnew, CommitId, Head, ImportedRef, RefName, Repository};
use tessera_metadata::{MAX_OPERATIONS, Transaction};
use tessera_runtime::fault;
use tessera_store::RepositoryId;

use crate::{Error, Migration, Result};

impl Migration {
    /// Makes these the repository's only refs. `seen` must have been read before they were listed.
    pub(crate) async fn write_refs(
        &self,
        seen: &Repository,
        heads: Vec<(RefName, Head)>,
    ) -> Result<()> {
        assert!(!seen.authority.is_switched(), "a switched repository's refs are its users'");
        let mut old = self.imported_refs(seen.id).await?;
        let moved = heads.into_iter().filter(|(name, head)| old.remove(name) != Some(*head));
        let mut changes: Vec<_> = moved.map(|(name, head)| (name, Some(head))).collect();
        changes.extend(old.into_keys().map(|name| (name, None)));

        let mut version = seen.version;
        if fault::planted("BUG_REFS_UNFENCED") {
            let now = self.catalog.lookup(&seen.name).await?;
            version =
                now.filter(|now| !now.authority.is_switched()).map_or(version, |now| now.version);
        }
        for batch in changes.chunks(MAX_OPERATIONS / 2) {
            let mut transaction = Transaction::new(seen.id.partition());
            transaction.require(&self.catalog.name_key(&seen.name), Some(version));
            for (name, head) in batch {
                name.put(&mut transaction, seen.id, *head);
                match head {
                    Some(head) => transaction
                        .put(&ImportedRef::key(seen.id, name), &ImportedRef(name.clone(), *head)),
                    None => transaction.delete(&ImportedRef::key(seen.id, name)),
                }
            }
            if !self.metadata.commit(transaction).await?.is_committed() {
                return Err(Error::Overtaken);
            }
        }
        Ok(())
    }

    pub(crate) async fn imported_ref(
        &self,
        repository: RepositoryId,
        name: &RefName,
    ) -> Result<Option<Head>> {
        Ok(self.metadata.get(&ImportedRef::key(repository, name)).await?.map(|found| found.value.1))
    }

    pub(crate) async fn imported_refs(
        &self,
        repository: RepositoryId,
    ) -> Result<BTreeMap<RefName, Head>> {
        let records = self.metadata.scan_all(repository.key::<ImportedRef>());
        Ok(records.map_ok(|(_, found)| (found.value.0, found.value.1)).try_collect().await?)
    }

    /// Whether `commit` is `head` or one of its ancestors.
    pub(crate) async fn reaches(
        &self,
        repository: RepositoryId,
        head: Head,
        commit: CommitId,
    ) -> Result<bool> {
        Ok(self.catalog.reaches(repository, head.commit, commit).await?)
    }

    /// Tells `verify` that this legacy commit needs no branch of its own.
    pub async fn note_applied_anew(
        &self,
        repository: RepositoryId,
        commit: CommitId,
    ) -> Result<()> {
        Ok(self.metadata.put(&AppliedAnew::key(repository, commit), &AppliedAnew).await?)
    }

    pub(crate) async fn was_applied_anew(
        &self,
        repository: RepositoryId,
        commit: CommitId,
    ) -> Result<bool> {
        Ok(self.metadata.get(&AppliedAnew::key(repository, commit)).await?.is_some())
    }
}
