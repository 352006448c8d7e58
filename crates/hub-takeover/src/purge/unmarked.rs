//! Finds the purges that have left no [mark](super::purged_hashes), and so would not end the hub's own URLs.
//!
//! An earlier release has made them, or a restore has repeated them. A restore restarts every node, and
//! the format level shuts earlier releases out. So a node looks once at each level, when it first needs to.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::TryStreamExt;
use tessera_chunking::Sha256;
use tessera_metadata::FormatLevel;
use tessera_store::{Purged, Purges, RepositoryId};
use tokio::sync::Mutex;

use crate::Result;
use crate::names::NameRecords;

const FILES_AT_ONCE: usize = 1000;

#[derive(Clone, Default)]
pub(crate) struct UnmarkedPurges(Arc<Mutex<Option<Found>>>);

struct Found {
    at_level: FormatLevel,
    files: BTreeSet<Sha256>,
}

#[tessera_runtime::boxed]
impl UnmarkedPurges {
    pub(crate) async fn include(&self, names: &Arc<NameRecords>, file: Sha256) -> Result<bool> {
        let at_level = names.metadata.format_level().await?;
        let (found, names) = (self.0.clone(), names.clone());
        let look = async move {
            let mut found = found.lock().await;
            if found.as_ref().is_none_or(|it| it.at_level < at_level) {
                *found = Some(Found { at_level, files: find(&names).await? });
            }
            Ok(found.as_ref().is_some_and(|it| it.files.contains(&file)))
        };
        // The search may take longer than any one client waits.
        tokio::spawn(look).await.expect("the search does not panic")
    }
}

async fn find(names: &NameRecords) -> Result<BTreeSet<Sha256>> {
    let (mut purgers, mut unmarked) = (names.metadata.scan_table::<Purges>(), BTreeSet::new());
    while let Some((key, _)) = purgers.try_next().await? {
        let Some(id) = RepositoryId::leading(key.suffix()) else { continue };
        if names.catalog.find(id).await?.is_some_and(|it| !it.is_from_the_hub() && !it.is_rescued) {
            continue;
        }
        let tombstones = names.metadata.scan_all(id.key::<Purged>());
        let files: Vec<_> =
            tombstones.map_ok(|(key, _)| Purged::file_in(&key)).try_collect().await?;
        for some in files.chunks(FILES_AT_ONCE) {
            unmarked.extend(names.unmarked_among(some).await?);
        }
    }
    Ok(unmarked)
}
