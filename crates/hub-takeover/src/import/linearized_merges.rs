//! Finds the histories that version 0.1 imported wrongly.
//!
//! That version stored a ref's list of commits as one chain. Where there was a merge, the ref's own
//! history is right, but a commit from before the merge lists commits that are not its ancestors.
//!
//! They are not corrected. The only sign is that the hub leaves commits out of a list, as a false
//! answer does too, and a history that has been shortened cannot grow back.

use std::collections::BTreeMap;

use futures::TryStreamExt;
use tessera_catalog::{Commit, CommitId, Head, Repository};

use super::RepositoryImporter;
use super::ancestry::{Ancestry, Lineage};
use crate::Result;

#[tessera_runtime::boxed]
impl RepositoryImporter {
    /// Whether the hub lists another history than ours for a commit that the imported refs reach.
    pub(crate) async fn is_flattened(&self, ours: &Repository) -> Result<bool> {
        let lineages = self.true_lineages(ours).await?;
        let records = self.metadata.scan_all(ours.id.key::<Commit>());
        let records =
            records.map_ok(|(key, it)| (Commit::id_in(&key), (it.value.parent, it.value.height)));
        let stored: BTreeMap<_, _> = records.try_collect().await?;
        Ok(lineages.iter().any(|(id, it)| stored.get(id) != Some(&(it.parent, it.height))))
    }

    /// What an import would find if nothing were stored, each commit after its ancestors.
    async fn true_lineages(&self, ours: &Repository) -> Result<Vec<(CommitId, Lineage)>> {
        let mut ancestry = Ancestry::new(&*self.legacy, &self.metadata, ours).afresh();
        for Head { commit: tip, .. } in self.ref_records.imported_refs(ours.id).await?.into_values()
        {
            // The hub may have dropped a ref since the switch, and its commits with it.
            if !ancestry.unknown(&[tip]).await?.is_empty()
                && self.lookups.commit_there(&ours.name, &tip.to_string()).await? == Some(tip)
            {
                ancestry.add(tip).await?;
            }
        }
        Ok(ancestry.finish().0.into_iter().map(|(commit, lineage)| (commit.id, lineage)).collect())
    }
}
