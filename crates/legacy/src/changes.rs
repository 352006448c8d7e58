//! Lists only what a commit changes. Git says where, and the API says what it shows there.

use tessera_catalog::{CommitId, RepositoryName};
use tessera_git::Change;

use crate::{Credential, File, LegacyHub, Result};

const PATHS_AT_ONCE: usize = 500;

/// What the API has at each changed path. `None` if that is not what git has, and then the commit must be
/// listed. `is_listed` says whether the commit that it was compared with has a path.
#[tessera_runtime::boxed]
pub async fn confirm_changes(
    hub: &dyn LegacyHub,
    (repository, commit): (&RepositoryName, CommitId),
    changes: Vec<Change>,
    is_listed: &(dyn Fn(&str) -> bool + Sync),
) -> Result<Option<Vec<(String, Option<File>)>>> {
    let (put, deleted): (Vec<_>, Vec<_>) = changes.into_iter().partition(|it| it.blob.is_some());
    let mut files = Vec::from_iter(deleted.into_iter().map(|it| (it.path, None)));
    for some in put.chunks(PATHS_AT_ONCE) {
        let paths = Vec::from_iter(some.iter().map(|it| it.path.clone()));
        let found =
            match hub.paths(&Credential::Operator, repository, &commit.to_string(), &paths).await {
                Err(error) if error.status().is_some_and(|it| (400..500).contains(&it)) => {
                    return Ok(None);
                }
                found => found?,
            };
        let found =
            std::collections::BTreeMap::from_iter(found.into_iter().map(|it| (it.path, it.file)));
        for Change { path, blob, stays_a_link } in some {
            match found.get(path).copied().flatten() {
                Some(file) if Some(file.blob.0) == blob.map(|it| it.0) => {
                    files.push((path.clone(), Some(file)))
                }
                None if *stays_a_link && !is_listed(path) => {}
                _ => return Ok(None),
            }
        }
    }
    Ok(Some(files))
}
