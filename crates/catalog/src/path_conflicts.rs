//! What is in the way of a commit's files: a file where one needs a folder, or a folder in its place.
//!
//! A purged file stays in the tree, since it comes back with its bytes. But no listing shows it, so
//! its owner cannot be asked to delete it. A pruned file is listed, and so is in the way like any other.

use tessera_store::{PurgeKind, RepositoryId};

use crate::{Catalog, Edit, Error, File, Result, Tree};

const FILES_AT_ONCE: usize = 1000;

#[tessera_runtime::boxed]
impl Catalog {
    /// The purged files that are in the way of what `edit` has put in `tree`. Any other is an error.
    pub(crate) async fn purged_in_the_way(
        &self,
        repository: RepositoryId,
        tree: &Tree<'_>,
        edit: &Edit,
    ) -> Result<Vec<String>> {
        let added: Vec<&str> = edit.puts("").map(|(path, _)| path).collect();
        let (mut purged, mut previous) = (Vec::new(), "");
        for path in added {
            for (end, _) in path.match_indices('/') {
                if !previous.starts_with(&path[..=end])
                    && let Some(file) = tree.get(&path[..end]).await?
                {
                    let files = vec![(path[..end].to_owned(), file)];
                    purged
                        .extend(self.require_purged(repository, edit, &path[..end], files).await?);
                }
            }
            let (folder, mut from) = (format!("{path}/"), String::new());
            let mut goes_on = tree.is_folder(path).await?;
            while goes_on {
                let files = tree.files(&folder, &from, FILES_AT_ONCE).await?;
                let Some((last, _)) = files.last() else { break };
                goes_on = files.len() == FILES_AT_ONCE;
                from = format!("{last}\0");
                purged.extend(self.require_purged(repository, edit, path, files).await?);
            }
            previous = path;
        }
        Ok(purged)
    }

    /// The paths of `files`, which make `both` a file and a folder, if all are old and purged.
    async fn require_purged(
        &self,
        repository: RepositoryId,
        edit: &Edit,
        both: &str,
        files: Vec<(String, File)>,
    ) -> Result<Vec<String>> {
        let (paths, hashes): (Vec<_>, Vec<_>) =
            files.into_iter().map(|(path, file)| (path, file.sha256)).unzip();
        if paths.iter().any(|path| edit.mentions(path))
            || (self.store.purge_kinds(repository, &hashes).await?.iter())
                .any(|kind| kind.is_none_or(|it| it == PurgeKind::Prune))
        {
            return Err(Error::FileAndFolder(both.to_owned()));
        }
        Ok(paths)
    }
}
