//! Refuses a forwarded commit that would make one path both a file and a folder, as the catalog does.
//!
//! Git would not refuse it. It would delete whichever of the two was there before, without a word.
//! So one answer is not trusted to say that nothing is in the way.

use std::collections::{BTreeMap, BTreeSet};

use tessera_catalog::{Change, CommitId, Error as CatalogError, RepositoryName};
use tessera_hub::{Error, FileInfo, Result};
use tessera_legacy::{self as legacy, Absent, Credential, Entry, Folder, Page};

use super::Forwarding;
use super::reads::describe;

const PATHS_AT_ONCE: usize = 500;

/// The files at the paths that a commit puts.
type Replaced = BTreeMap<String, FileInfo>;
/// A branch head with which a commit's paths do not conflict, and what the commit would replace there.
pub(super) type Fit = (CommitId, Replaced);

#[tessera_runtime::boxed]
impl Forwarding {
    /// `head` is the commit that these changes are to follow, which the hub has just shown.
    pub(super) async fn refuse_file_and_folder(
        &self,
        name: &RepositoryName,
        head: Option<CommitId>,
        changes: &[Change],
    ) -> Result<Option<Fit>> {
        let Some(head) = head else { return require_tree(BTreeSet::new(), changes).map(|()| None) };
        match self.files_by_two_looks(name, head, changes).await {
            Err(Error::Legacy(error)) if error.absent() == Some(Absent::Revision) => {
                let reason = "it denied a commit that it had just shown".into();
                Err(legacy::Error::NotSent { reason }.into())
            }
            Err(error) => Err(error),
            Ok((files, replaced)) => require_tree(files, changes).map(|()| Some((head, replaced))),
        }
    }

    /// The same by another route, which lists every file of `theirs.commit`.
    pub(super) async fn refuse_by_whole_tree(
        &self,
        theirs: &legacy::Repository,
        changes: &[Change],
    ) -> Result<()> {
        require_tree(self.files_in(theirs, Folder::EVERYTHING).await?, changes)
    }

    async fn files_in(
        &self,
        theirs: &legacy::Repository,
        folder: Folder<'_>,
    ) -> Result<BTreeSet<String>> {
        let hub = self.migration.legacy();
        let listing = self.trees.list(hub, &Credential::Operator, theirs, folder).await?;
        Ok(listing.iter().filter_map(|(path, file)| file.map(|_| path.clone())).collect())
    }

    /// The files that either of two looks shows to be in the way, and maybe others. The second is by
    /// another route, if the whole tree fits in one of its pages. Otherwise it must find a path of that page too.
    async fn files_by_two_looks(
        &self,
        name: &RepositoryName,
        head: CommitId,
        changes: &[Change],
    ) -> Result<(BTreeSet<String>, Replaced)> {
        if paths_put(changes).next().is_none() {
            return Ok(Default::default());
        }
        let hub = self.migration.legacy();
        let (files, page) = tokio::join!(biased;
            self.files_in_the_way(name, head, changes, None),
            hub.tree(&Credential::Operator, name, head, Folder::EVERYTHING, None),
        );
        let (mut files, replaced) = files?;
        match page {
            Ok(Page { items, next: None }) => {
                files.extend(items.into_iter().filter_map(|it| it.file.map(|_| it.path)));
            }
            page => {
                let listed = page.iter().flat_map(|page| &page.items);
                let known = listed
                    .filter(|it| it.file.is_some())
                    .map(|it| &*it.path)
                    .find(|path| is_plain(path));
                files.extend(self.files_in_the_way(name, head, changes, known).await?.0);
            }
        }
        Ok((files, replaced))
    }

    /// The files that lie above or beneath a path which these changes put.
    async fn files_in_the_way(
        &self,
        name: &RepositoryName,
        head: CommitId,
        changes: &[Change],
        known: Option<&str>,
    ) -> Result<(BTreeSet<String>, Replaced)> {
        let (hub, operator) = (&**self.migration.legacy(), &Credential::Operator);
        let (id, mut files) = (head.to_string(), BTreeSet::new());
        let (in_the_way, replaced) = self.entries_in_the_way(name, &id, changes, known).await?;
        for Entry { path, file, .. } in in_the_way {
            if file.is_some() {
                files.insert(path);
            } else {
                // Only the incarnation is taken from this answer, which may be of an older commit.
                let theirs = hub.revision(operator, name, &id).await?;
                let theirs = legacy::Repository { commit: Some(head), ..theirs };
                let inside =
                    self.files_in(&theirs, Folder { path: &path, recursive: true }).await?;
                if inside.is_empty() {
                    // A folder has a file. This stands for it, and goes only with the whole folder.
                    files.insert(format!("{path}/"));
                }
                files.extend(inside);
            }
        }
        Ok((files, replaced))
    }

    /// The files where these changes need a folder, and the folders where they put a file. An answer that
    /// lacks the `known` path is false.
    async fn entries_in_the_way(
        &self,
        name: &RepositoryName,
        revision: &str,
        changes: &[Change],
        known: Option<&str>,
    ) -> Result<(Vec<Entry>, Replaced)> {
        let put: BTreeSet<_> = paths_put(changes).collect();
        let above: BTreeSet<_> = put.iter().flat_map(|path| folders_of(path)).collect();
        let asked: Vec<_> = put.union(&above).collect();
        let (hub, mut found) = (self.migration.legacy(), Vec::new());
        for paths in asked.chunks(PATHS_AT_ONCE) {
            let paths = BTreeSet::from_iter(paths.iter().map(|path| **path).chain(known));
            let paths = Vec::from_iter(paths.into_iter().map(str::to_owned));
            let entries = hub.paths(&Credential::Operator, name, revision, &paths).await?;
            if known.is_some_and(|known| entries.iter().all(|it| it.path != known)) {
                let reason = "it denied a path that it had just listed".into();
                return Err(legacy::Error::NotSent { reason }.into());
            }
            found.extend(entries);
        }
        let replaced = found.iter().filter(|it| put.contains(&*it.path));
        let replaced = replaced.filter_map(|it| Some((it.path.clone(), describe(it.file?, None))));
        let replaced = replaced.collect();
        found.retain(|it| if it.file.is_some() { &above } else { &put }.contains(&*it.path));
        Ok((found, replaced))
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

/// Whether any hub can be asked about this path.
fn is_plain(path: &str) -> bool {
    !path.contains("..")
        && path.bytes().all(|it| it.is_ascii_alphanumeric() || b"./_-".contains(&it))
}

fn paths_put(changes: &[Change]) -> impl Iterator<Item = &str> {
    changes.iter().filter(|change| matches!(change, Change::Put(..))).map(Change::path)
}

fn folders_of(path: &str) -> impl Iterator<Item = &str> {
    path.match_indices('/').map(|(end, _)| &path[..end])
}
