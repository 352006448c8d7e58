//! Checks a [`Rebase`] against the legacy hub's commits, as the catalog does against its own.
//!
//! Only commits are read, by their ids, and the hub then accepts the commit only on top of the one that was
//! checked.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use tessera_catalog::{BlobId, CommitId, Error as CatalogError, Rebase, RepositoryName};
use tessera_legacy::{Credential, LegacyHub, all_commits};

use tessera_hub::{Draft, Result};

const PATHS_AT_ONCE: usize = 500;
const PAGE_COMMITS: usize = 100;
const REQUESTS_AT_ONCE: usize = 8;

/// Fails if the commit has such a condition, and may not follow `head`.
pub(super) async fn check_rebase(
    hub: &dyn LegacyHub,
    Draft { repository, proposal, .. }: &Draft,
    head: Option<CommitId>,
) -> Result<()> {
    let Some(rebase) = proposal.rebase.as_ref().filter(|it| Some(it.base) != head) else {
        return Ok(());
    };
    let head = head.ok_or_else(|| CatalogError::RevisionNotFound(rebase.base.to_string()))?;
    let (name, stale) = (&repository.name, || Err(CatalogError::StaleParent(head).into()));
    let paths = Vec::from_iter(rebase.paths(&proposal.changes).into_iter().map(str::to_owned));
    let mut log = all_commits(hub, &Credential::Operator, name, head, 1, PAGE_COMMITS);
    let mut between = Vec::new();
    loop {
        match log.try_next().await? {
            Some(commit) if commit.id == rebase.base => break,
            Some(commit) if between.len() < Rebase::MAX_COMMITS => between.push(commit.id),
            _ => return stale(),
        }
    }
    let looks =
        [rebase.base, head].into_iter().chain(between).map(|at| blobs(hub, name, at, &paths));
    let mut looks = stream::iter(Vec::from_iter(looks)).buffered(REQUESTS_AT_ONCE).boxed();
    let then = looks.try_next().await?;
    while let later @ Some(_) = looks.try_next().await? {
        if later != then {
            return stale();
        }
    }
    Ok(())
}

/// The files that a commit has at these paths.
async fn blobs(
    hub: &dyn LegacyHub,
    name: &RepositoryName,
    commit: CommitId,
    paths: &[String],
) -> Result<BTreeMap<String, BlobId>> {
    let mut found = BTreeMap::new();
    for paths in paths.chunks(PATHS_AT_ONCE) {
        let entries = hub.paths(&Credential::Operator, name, &commit.to_string(), paths).await?;
        found.extend(entries.into_iter().filter_map(|it| Some((it.path, it.file?.blob))));
    }
    Ok(found)
}
