//! Swept files whose removal a restore does not repeat.
//!
//! Invariant (saved): a removal explains a file that cannot be read only if it is repeated. Any other such
//! file is lost, so the operator is asked about it, and it gets no tombstone that would hide it.

use std::collections::{BTreeMap, BTreeSet};

use tessera_chunking::Sha256;
use tessera_store::{Counted, FileId, RepositoryId};

use crate::{Collector, Result, Unreadable};

const PROBLEM: &str = "it was removed after the backup, and has been collected";

#[tessera_runtime::boxed]
impl Collector {
    /// Counts as lost the swept files of the repositories that are `brought_back`, and those that a prune
    /// took which is not repeated.
    pub async fn lose_unrepeated(
        &self,
        found: &mut Unreadable,
        brought_back: &BTreeSet<RepositoryId>,
    ) -> Result<()> {
        let repeated = found.forgotten.iter().filter_map(|it| Some((it.ours.as_ref()?.id, it)));
        let repeated = BTreeMap::from_iter(repeated);
        for (&repository, files) in &mut found.removed {
            // A bucket's keys are named as absent instead.
            if self.store.metadata().get(&repository.key::<Counted>()).await?.is_some() {
                continue;
            }
            let is_repeated = |file: &Sha256| {
                repeated.get(&repository).is_some_and(|it| {
                    it.is_deleted
                        || it.pruned.binary_search(file).is_ok()
                        || it.purged.contains(file)
                })
            };
            let is_lost = |&mut sha256: &mut Sha256| {
                brought_back.contains(&repository)
                    || found.pruned.contains(&FileId { repository, sha256 })
                        && !is_repeated(&sha256)
            };
            let lost =
                BTreeMap::from_iter(files.extract_if(.., is_lost).map(|it| (it, PROBLEM.into())));
            if !lost.is_empty() {
                found.lost.extend(self.name_files(repository, lost).await?);
            }
        }
        Ok(())
    }
}
