//! A few repositories that came from the legacy hub, by which that hub can be recognised.

use futures::{StreamExt, TryStreamExt};
use tessera_catalog::{Repository, RepositoryRecord};
use tessera_legacy::{Absent, LegacyHub};
use tessera_metadata::{Metadata, Versioned};

use crate::Result;

pub(crate) const SAMPLE_SIZE: usize = 4;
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
