//! Refuses a forwarded commit that would make one path both a file and a folder, as the catalog does.
//!
//! Git would not refuse it. It would delete whichever of the two was there before, without a word.

use std::collections::BTreeSet;

use tessera_catalog::{Change, Error as CatalogError};
use tessera_legacy::{self as legacy, Absent, Credential, Folder};

use super::{Forwarding, There, conceal};
use crate::{Draft, Error, Hub, Result, hold};

const PATHS_AT_ONCE: usize = 500;

impl Hub {
    pub(super) async fn refuse_file_and_folder(
        &self,
        forwarding: &Forwarding,
        Draft { caller, repository, proposal, .. }: &Draft,
    ) -> Result<()> {
        let (repository, credential) = (repository.clone(), Credential::Operator);
        let there = There { hub: self, forwarding, repository, credential };
        let look = || async {
            let in_the_way = |revision| there.files_in_the_way(revision, &proposal.changes);
            let full_name = format!("refs/heads/{}", proposal.branch);
            let found =
                match forwarding.full_names.ask((&proposal.branch, &full_name), in_the_way).await {
                    Err(Error::Legacy(error)) if error.absent() == Some(Absent::Revision) => {
                        let (name, branch) = (&there.repository.name, &proposal.branch);
                        self.require_no_commit(caller, name, branch).await.map(|()| BTreeSet::new())
                    }
                    found => found,
                };
            match found.and_then(|files| require_tree(files, &proposal.changes)) {
                // The hub's tree no longer counts, and the catalog will judge the commit.
                Err(_) if forwarding.migration.has_switched(&there.repository).await? => Ok(()),
                judged => judged,
            }
        };
        hold(look).await.map_err(|error| conceal(caller, &there.repository.name, error))
    }
}

impl There<'_> {
    /// The files that lie above or beneath a path which these changes put.
    async fn files_in_the_way(
        &self,
        revision: &str,
        changes: &[Change],
    ) -> Result<BTreeSet<String>> {
        let put: BTreeSet<_> = paths_put(changes).collect();
        let above: BTreeSet<_> = put.iter().flat_map(|path| folders_of(path)).collect();
        let asked: Vec<_> = put.union(&above).collect();
        let mut files = BTreeSet::new();
        for paths in asked.chunks(PATHS_AT_ONCE) {
            let paths: Vec<_> = paths.iter().map(|path| (**path).to_owned()).collect();
            for legacy::Entry { path, file, .. } in self.paths(revision, &paths).await? {
                if file.is_some() && above.contains(&*path) {
                    files.insert(path);
                } else if file.is_none() && put.contains(&*path) {
                    let (theirs, all) =
                        (self.revision(revision).await?, Folder { path: &path, recursive: true });
                    let beneath = self.listing(&theirs, all).await?;
                    files.extend(
                        beneath.iter().filter_map(|(path, file)| file.map(|_| path.clone())),
                    );
                }
            }
        }
        Ok(files)
    }
}

/// Applies the changes to these files, and refuses if one that was put clashes with another.
fn require_tree(before: BTreeSet<String>, changes: &[Change]) -> Result<()> {
    let mut files = before.clone();
    let beneath = |folder: &str| format!("{folder}/")..format!("{folder}0");
    for change in changes {
        match change {
            Change::Put(path, _) => _ = files.insert(path.clone()),
            Change::DeleteFile(path) => _ = files.remove(path),
            Change::DeleteFolder(path) => files.extract_if(beneath(path), |_| true).for_each(drop),
        }
    }
    let kept = &before & &files;
    for path in paths_put(changes) {
        // A file that is put and then deleted has still pushed aside what was in its way.
        let files = if files.contains(path) { &files } else { &kept };
        let as_folder = files.range(beneath(path)).next().map(|_| path);
        if let Some(both) = as_folder.or_else(|| folders_of(path).find(|it| files.contains(*it))) {
            return Err(CatalogError::FileAndFolder(both.to_owned()).into());
        }
    }
    Ok(())
}

fn paths_put(changes: &[Change]) -> impl Iterator<Item = &str> {
    changes.iter().filter(|change| matches!(change, Change::Put(..))).map(Change::path)
}

fn folders_of(path: &str) -> impl Iterator<Item = &str> {
    path.match_indices('/').map(|(end, _)| &path[..end])
}
