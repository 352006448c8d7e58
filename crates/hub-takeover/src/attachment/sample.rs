//! A few repositories that came from the legacy hub, by which that hub can be recognised.

use futures::{StreamExt, TryStreamExt};
use tessera_catalog::{Acknowledged, Catalog, CommitId, RefChange, Repository, RepositoryRecord};
use tessera_legacy::{Absent, Credential, LegacyHub};
use tessera_metadata::{Metadata, Versioned};
use tessera_store::RepositoryId;

use crate::Result;
use crate::refs::listing_check::label;

pub(crate) const SAMPLE_SIZE: usize = 4;
const COMMITS_SAMPLED: usize = 8;
/// A store whose repositories were nearly all made here is not searched to its end.
const MOST_SEARCHED: usize = 12_288;

/// The first few in the catalog's own order, which is by hash. It may be empty.
pub(crate) async fn sample(metadata: &Metadata) -> Result<Vec<Repository>> {
    let mut records = metadata.scan_table::<RepositoryRecord>().take(MOST_SEARCHED);
    let mut found = Vec::new();
    while found.len() < SAMPLE_SIZE
        && let Some((key, Versioned { value: record, version })) = records.try_next().await?
    {
        if !record.deleted && record.authority.legacy_id().is_some() {
            let name = String::from_utf8_lossy(key.suffix()).parse()?;
            found.push(Repository { name, record, version });
        }
    }
    Ok(found)
}

/// Whether a hub has the very incarnation that this repository came from.
pub(crate) async fn holds(hub: &dyn LegacyHub, ours: &Repository) -> Result<bool> {
    match hub.repository(&ours.name).await {
        Err(error) if error.absent() == Some(Absent::Repository) => Ok(false),
        theirs => Ok(ours.authority.legacy_id() == Some(&theirs?.id)),
    }
}

/// Some of the commits that gateways have acknowledged, and that only the legacy hub has so far. It may have
/// collected those of a ref that was deleted or forced.
pub(crate) async fn unimported_commits(
    metadata: &Metadata,
    catalog: &Catalog,
) -> Result<Vec<(Repository, CommitId)>> {
    let records = metadata.scan_table::<Acknowledged>().take(MOST_SEARCHED);
    let mut records: Vec<_> = records.try_collect().await?;
    records.retain(|(_, it)| it.value.name != label(it.value.commit));
    let mut found = Vec::new();
    for (key, acknowledged) in records.iter().step_by(1 + records.len() / COMMITS_SAMPLED) {
        let Some(id) = RepositoryId::leading(key.suffix()) else { continue };
        let changes = metadata.scan_all(RefChange::prefix(id, &acknowledged.value.name));
        if changes.try_any(|(_, change)| std::future::ready(!change.value.creates)).await? {
            continue;
        }
        found.extend(catalog.find(id).await?.map(|ours| (ours, acknowledged.value.commit)));
    }
    Ok(found)
}

/// Whether a hub has this incarnation without this commit, as a copy from before that commit would.
pub(crate) async fn is_behind(
    hub: &dyn LegacyHub,
    ours: &Repository,
    commit: CommitId,
) -> Result<bool> {
    match hub.commits_from(&Credential::Operator, &ours.name, &commit.to_string(), 0, 1).await {
        Err(error) if error.absent() == Some(Absent::Revision) => holds(hub, ours).await,
        Err(error) if error.absent().is_none() => Err(error.into()),
        _ => Ok(false),
    }
}
