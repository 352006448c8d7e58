//! Checks the operator's own list of the legacy hub's repositories against the catalog.
//!
//! It is the only evidence that does not come through the hub's API and our token. A name passes
//! here if Tessera has had it from the legacy hub since the start, because `scope.rs` accounts for all of those.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use tessera_catalog::{Repository, RepositoryName};
use tessera_migration::is_switched;

use super::scope::unservable;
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
            match name.parse() {
                Ok(parsed) if self.vanished_before_the_start(&parsed).await? => {
                    let detail = "it is in the inventory, but the legacy hub has not shown it since the start";
                    self.unless_waived(&name, Some(Obstacle::new(Reason::NotFound, detail))).await
                }
                _ => self.look_for(&name, "it is in the inventory").await,
            }
        });
        let findings =
            checks.buffered(QUEUED_AT_ONCE).try_filter_map(|it| std::future::ready(Ok(it)));
        Ok((count, findings.take(MAX_FINDINGS).boxed().try_collect().await?))
    }

    /// A finding, unless Tessera has had this repository from the hub or the operator has waived it.
    /// `source` says how we know that the hub had it.
    pub(super) async fn look_for(&self, name: &str, source: &str) -> Result<Option<Finding>> {
        self.unless_waived(name, self.unaccounted(name, source).await?).await
    }

    async fn unless_waived(
        &self,
        name: &str,
        obstacle: Option<Obstacle>,
    ) -> Result<Option<Finding>> {
        let standing = self.waivers.apply(name, Vec::from_iter(obstacle)).await?.standing;
        Ok(standing.first().map(|obstacle| Finding::new(name, obstacle)))
    }

    /// Whether all that we have of a name is from before the start. The round would take it to be gone.
    /// A deletion or a rename from that time explains nothing, since the name may have been used again.
    async fn vanished_before_the_start(&self, name: &RepositoryName) -> Result<bool> {
        let is_unseen = |it: &Repository| !it.authority.is_switched() && !it.seen_since_start;
        if !self.catalog.lookup(name).await?.is_some_and(|it| is_unseen(&it)) {
            return Ok(false);
        }
        match self.reconcile(name).await {
            Err(Error::OtherIncarnation(_)) => Ok(false),
            now => Ok(now?.is_some_and(|it| it.deleted && is_unseen(&it))),
        }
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
