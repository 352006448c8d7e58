//! A few repositories that came from the legacy hub, by which that hub can be recognised.

use tessera_catalog::{Catalog, Kind, Repository};
use tessera_legacy::{Absent, LegacyHub};

use crate::Result;

pub(crate) const SAMPLE_SIZE: usize = 4;
const PAGE_RECORDS: usize = 64;
/// A store whose repositories were nearly all made here is not searched to its end.
const MAX_PAGES: usize = 64;

/// The first few in the catalog's own order, which is by hash. It may be empty.
pub(crate) async fn sample(catalog: &Catalog) -> Result<Vec<Repository>> {
    let mut found = Vec::new();
    for kind in Kind::ALL {
        let mut after = None;
        for _ in 0..MAX_PAGES {
            let page = catalog.list(kind, None, after.as_ref(), PAGE_RECORDS).await?;
            after = page.get(PAGE_RECORDS - 1).map(|last| last.name.clone());
            found.extend(
                page.into_iter().filter(|it| !it.deleted && it.authority.legacy_id().is_some()),
            );
            if found.len() >= SAMPLE_SIZE {
                found.truncate(SAMPLE_SIZE);
                return Ok(found);
            }
            if after.is_none() {
                break;
            }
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
