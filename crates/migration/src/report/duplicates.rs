//! Reads a legacy repository's files back where its owner has kept them after deleting or purging them.
//!
//! After its switch, a repository is renamed by a duplicate and a deletion. Nothing records that, but
//! the duplicate has the legacy hub's commits. Only those of the same owner are looked for.

use std::collections::BTreeSet;

use tessera_catalog::{Authority, Repository};
use tessera_legacy as legacy;

use super::read_back::Contents;
use super::verdict::Verdict;
use crate::{Migration, Result};

impl Migration {
    pub(super) async fn read_duplicates_back(
        &self,
        theirs: &legacy::Repository,
        verdict: &mut Verdict,
    ) -> Result<()> {
        let Some(head) = theirs.commit else { return Ok(()) };
        let is_made_here = |it: &Repository| {
            !it.deleted && matches!(it.authority, Authority::Switched { legacy_id: None })
        };
        for made in self.catalog.select(theirs.name.owner(), usize::MAX, is_made_here).await? {
            if self.catalog.commit_by_id(made.id, head).await?.is_none() {
                continue;
            }
            // The hub is asked for its files by the old name.
            let duplicate = Repository { name: theirs.name.clone(), ..made };
            let (mut named, mut held) = (Contents::new(), Contents::new());
            self.add_stored_files(&duplicate, &BTreeSet::new(), |_| true, &mut named).await?;
            // A file that it was never given, as after a purge, must not be copied into it now.
            for (sha256, content) in named {
                if self.store.root(duplicate.id, &sha256).await?.is_some() {
                    held.insert(sha256, content);
                }
            }
            self.read_all_back(&duplicate, held, verdict).await?;
        }
        Ok(())
    }
}
