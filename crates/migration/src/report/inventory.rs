//! Checks the operator's own list of the legacy hub's repositories against the catalog.
//!
//! It is the only evidence that does not come through the hub's API and our token. A name passes
//! here if Tessera has ever had it from the legacy hub, because `roll.rs` accounts for all of those.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use tessera_catalog::RepositoryName;

use super::roll::unservable;
use super::verdict::Finding;
use crate::authority::is_switched;
use crate::work::QUEUED_AT_ONCE;
use crate::{Migration, Obstacle, Reason, Result, Selection};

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
        let checks = stream::iter(names)
            .map(|name| async move { self.look_for(&name, "it is in the inventory").await });
        let findings =
            checks.buffered(QUEUED_AT_ONCE).try_filter_map(|it| std::future::ready(Ok(it)));
        Ok((count, findings.take(MAX_FINDINGS).boxed().try_collect().await?))
    }

    /// A finding, unless Tessera has had this repository from the hub or the operator has waived it.
    /// `source` says how we know that the hub had it.
    pub(super) async fn look_for(&self, name: &str, source: &str) -> Result<Option<Finding>> {
        let obstacles = Vec::from_iter(self.unaccounted(name, source).await?);
        let standing = self.apply_waivers(name, obstacles).await?.standing;
        Ok(standing.first().map(|obstacle| Finding::new(name, obstacle)))
    }

    async fn unaccounted(&self, name: &str, source: &str) -> Result<Option<Obstacle>> {
        let Ok(name) = name.parse::<RepositoryName>() else { return Ok(Some(unservable(name))) };
        let record = self.catalog.lookup(&name).await?;
        let legacy_id = record.as_ref().and_then(|record| record.authority.legacy_id());
        // If it was deleted and made again here, the name's record no longer shows where it came from.
        let was_found = legacy_id.is_some_and(|id| !id.is_empty())
            || self.progress(&name).await?.is_some()
            || !self.formers(&name).await?.is_empty();
        // The round itself reports a repository that the hub shows, and whose name is in use here.
        if was_found || is_switched(&record) && self.has_namesake_there(&name).await? {
            return Ok(None);
        }
        let detail = format!("{source}, but Tessera has not found it on the legacy hub");
        Ok(Some(Obstacle::new(Reason::NotFound, detail)))
    }
}
