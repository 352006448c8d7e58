//! Corrects the histories that version 0.1 imported.
//!
//! That version stored a ref's list of commits as one chain. Where there was a merge, the ref's own
//! history is right, but a commit from before the merge lists commits that are not its ancestors.
//!
//! Invariant (kept): no commit's height grows. So whatever was built on the old height, be it a ref
//! or a later commit, still stands above its ancestors, which is all that a search needs.

use std::collections::BTreeMap;

use futures::TryStreamExt;
use tessera_catalog::{Commit, CommitId, Head, Repository};
use tessera_metadata::{MAX_BYTES, MAX_OPERATIONS, Transaction, Versioned};
use tessera_store::RepositoryId;

use super::ancestry::{Ancestry, Lineage};
use crate::{Error, Migration, Result};

impl Migration {
    /// Gives each commit that the imported refs reach the history that the hub lists for it, and
    /// returns how many lacked it. `None` if they lack ancestors, and then nothing is changed.
    pub(crate) async fn correct_flattened(&self, ours: &Repository) -> Result<Option<usize>> {
        let lineages = self.true_lineages(ours).await?;
        let records = self.metadata.scan_all(ours.id.key::<Commit>());
        let records = records.map_ok(|(key, seen)| (Commit::id_in(&key), seen));
        let mut stored: BTreeMap<_, _> = records.try_collect().await?;
        let mut corrections = Vec::new();
        for (id, Lineage { parent, height, merge }) in lineages {
            let Some(mut seen) = stored.remove(&id).filter(|seen| seen.value.height >= height)
            else {
                return Ok(None);
            };
            let old = &seen.value;
            // A merge that only changes the order may be known here, and not to the import (`order.rs`).
            if (old.parent, old.height) != (parent, height) || merge.is_some() && old.merge != merge
            {
                seen.value = Commit { parent, height, merge, ..seen.value };
                corrections.push((id, seen));
            }
        }
        self.store_corrections(ours.id, &corrections).await?;
        Ok(Some(corrections.len()))
    }

    /// What an import would find if nothing were stored, each commit after its ancestors.
    async fn true_lineages(&self, ours: &Repository) -> Result<Vec<(CommitId, Lineage)>> {
        let mut ancestry = Ancestry::new(&*self.legacy, &self.metadata, ours).afresh();
        for Head { commit: tip, .. } in self.imported_refs(ours.id).await?.into_values() {
            // The hub may have dropped a ref since the switch, and its commits with it.
            if !ancestry.unknown(&[tip]).await?.is_empty()
                && self.commit_there(&ours.name, &tip.to_string()).await? == Some(tip)
            {
                ancestry.add(tip).await?;
            }
        }
        Ok(ancestry.finish().0.into_iter().map(|(commit, lineage)| (commit.id, lineage)).collect())
    }

    /// Ancestors go first, so that no history ever has a cycle.
    async fn store_corrections(
        &self,
        repository: RepositoryId,
        corrections: &[(CommitId, Versioned<Commit>)],
    ) -> Result<()> {
        let writes = corrections.iter().map(|(id, Versioned { value, version })| {
            let mut write = Transaction::new(repository.partition());
            write.require(&Commit::key(repository, *id), Some(*version));
            value.put(&mut write, repository, *id);
            write
        });
        let mut writes = Vec::from_iter(writes).into_iter().peekable();
        while let Some(mut batch) = writes.next() {
            while let Some(next) = writes.next_if(|next| {
                batch.operations() < MAX_OPERATIONS / 2
                    && batch.bytes() + next.bytes() < MAX_BYTES / 2
            }) {
                batch.include(&next);
            }
            self.store.require_alive(&mut batch, repository);
            if !self.metadata.commit(batch).await?.is_committed() {
                return Err(Error::Contended);
            }
        }
        Ok(())
    }
}
