//! Checks the operator's own list of the legacy hub's repositories against the catalog.
//!
//! It is the only evidence that does not come through the hub's API and our token. A name passes
//! here if Tessera has ever had it from the legacy hub, because `roll.rs` accounts for all of those.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use tessera_catalog::RepositoryName;

use super::roll::unservable;
use super::verdict::Finding;
use crate::work::QUEUED_AT_ONCE;
use crate::{Error, Migration, Obstacle, Reason, Result, Selection};

/// The findings go into one record, so only this many are kept.
const MAX_FINDINGS: usize = 100;
const MAX_NAME_BYTES: usize = 512;

impl Migration {
    /// How many distinct names are selected, and the first of them that nothing accounts for.
    pub(super) async fn check_inventory(
        &self,
        inventory: &[String],
        selection: &Selection,
    ) -> Result<(u64, Vec<Finding>)> {
        let in_full = |text: &String| match text.parse::<RepositoryName>() {
            Ok(name) => name.to_string(),
            Err(_) => text[..text.floor_char_boundary(MAX_NAME_BYTES)].to_owned(),
        };
        let names = inventory.iter().map(in_full).filter(|name| selection.covers_text(name));
        let names: BTreeSet<_> = names.collect();
        let count = names.len() as u64;
        let checks = stream::iter(names).map(|name| async move {
            let obstacles = Vec::from_iter(self.unaccounted(&name).await?);
            let standing = self.apply_waivers(&name, obstacles).await?.standing;
            Ok::<_, Error>(standing.first().map(|obstacle| Finding::new(&name, obstacle)))
        });
        let findings =
            checks.buffered(QUEUED_AT_ONCE).try_filter_map(|it| std::future::ready(Ok(it)));
        Ok((count, findings.take(MAX_FINDINGS).boxed().try_collect().await?))
    }

    async fn unaccounted(&self, name: &str) -> Result<Option<Obstacle>> {
        let Ok(name) = name.parse::<RepositoryName>() else { return Ok(Some(unservable(name))) };
        let record = self.catalog.lookup(&name).await?;
        let legacy_id = record.as_ref().and_then(|record| record.authority.legacy_id());
        // One that switched, was deleted and was made again here has only its progress to show.
        let was_found =
            legacy_id.is_some_and(|id| !id.is_empty()) || self.progress(&name).await?.is_some();
        let detail = "it is in the inventory, but Tessera has not found it on the legacy hub";
        Ok((!was_found).then(|| Obstacle::new(Reason::NotFound, detail)))
    }
}
