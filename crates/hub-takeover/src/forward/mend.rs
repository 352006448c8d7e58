//! Fetches a file from the legacy hub again, when a read has found our copy damaged.
//!
//! Invariant (saved): the bytes are stored only if they have the file's hash, and never over a tombstone.
//! So a name, a commit and a path only say where to look.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use tessera_catalog::{CommitId, Repository};
use tessera_chunking::Sha256;
use tessera_runtime::phase::{Phase, timed};
use tessera_store::{FileId, RepositoryId};

use crate::import::{Cause, FileCopy};
use crate::{Migration, Result};

/// In how many commits an inline file is looked for.
const COMMITS_SEARCHED: usize = 16;

type Mending = Shared<BoxFuture<'static, bool>>;

/// The files that this node is fetching again.
#[derive(Default)]
pub(super) struct Mendings(Mutex<BTreeMap<(RepositoryId, Sha256), Mending>>);

#[tessera_runtime::boxed]
impl Mendings {
    /// Whether the file is sound again. Its readers share one fetch, which goes on if they leave.
    pub(super) async fn mend(
        self: &Arc<Self>,
        migration: &Migration,
        file: FileId,
        commit: Option<CommitId>,
    ) -> bool {
        let (all, migration, key) =
            (self.clone(), migration.clone(), (file.repository, file.sha256));
        let fetch = async move {
            let fetch = Box::pin(fetch_again(&migration, file, commit));
            let outcome = migration.availability.unless_silent(fetch).await;
            all.0.lock().remove(&key);
            if let Err(error) = &outcome {
                tracing::warn!(%error, file = %file.sha256, "a damaged file was not fetched again");
            }
            matches!(outcome, Ok(Some(true)))
        };
        let begin = || tokio::spawn(fetch).map(|it| it.unwrap_or(false)).boxed().shared();
        let mending = self.0.lock().entry(key).or_insert_with(begin).clone();
        timed(Phase::Legacy, mending).await
    }
}

async fn fetch_again(
    migration: &Migration,
    file: FileId,
    commit: Option<CommitId>,
) -> Result<bool> {
    let store = &migration.store;
    let ours = migration.catalog.find(file.repository).await?.map(|it| it.as_on_the_hub());
    let Some(ours) = ours.filter(|it| it.authority.legacy_id().is_some()) else { return Ok(false) };
    let Some(root) = store.root(file.repository, &file.sha256).await? else { return Ok(false) };
    if root.inline {
        return fetch_inline(migration, &ours, file.sha256, commit).await;
    }
    let copy =
        FileCopy { copier: &migration.copier, name: &ours.name, id: file, cause: Cause::Push };
    copy.run((store.resume(file, root.size).await?, root.size), Vec::new(), None).await?;
    Ok(true)
}

/// The hub serves such a file only by its path, and lacks the commits that were made since the switch.
async fn fetch_inline(
    migration: &Migration,
    ours: &Repository,
    sha256: Sha256,
    commit: Option<CommitId>,
) -> Result<bool> {
    let (catalog, importer) = (&migration.catalog, &migration.importer);
    let heads = importer.ref_records.imported_refs(ours.id).await?;
    let mut commits = Vec::from_iter(commit);
    commits.extend(heads.values().map(|head| head.commit).take(COMMITS_SEARCHED));
    for id in commits {
        let Some(stored) = catalog.commit_by_id(ours.id, id).await? else { continue };
        let files = catalog.tree(ours.id, stored.tree).files("", "", usize::MAX).await?;
        let found = files.into_iter().find(|(_, file)| file.sha256 == sha256 && !file.lfs);
        if let Some((path, file)) = found
            && migration.lookups.commit_there(&ours.name, &id.to_string()).await?.is_some()
        {
            return importer.copy_inline(ours, id, &path, file.blob).await.map(|_| true);
        }
    }
    Ok(false)
}
