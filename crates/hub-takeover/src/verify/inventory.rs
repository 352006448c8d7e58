//! Checks the operator's own list of the legacy hub's repositories against the catalog.
//!
//! It is the only evidence that does not come through the hub's API and our token. A name passes
//! here if Tessera has had it from the legacy hub since the start, because `scope.rs` accounts for all of those.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use tessera_catalog::{Repository, RepositoryName};

use super::Verifier;
use crate::Finding;
use crate::work::QUEUED_AT_ONCE;
use crate::{Error, Obstacle, Reason, Result, Selection};

/// The findings go into one record, so only this many are kept.
const MAX_FINDINGS: usize = 100;
const MAX_NAME_BYTES: usize = 512;

#[tessera_runtime::boxed]
impl Verifier {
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
                    self.operator_token.unless_waived(&name, Some(Obstacle::new(Reason::NotFound, detail))).await
                }
                _ => self.operator_token.look_for(&name, "it is in the inventory").await,
            }
        });
        let findings =
            checks.buffered(QUEUED_AT_ONCE).try_filter_map(|it| std::future::ready(Ok(it)));
        Ok((count, findings.take(MAX_FINDINGS).boxed().try_collect().await?))
    }

    /// Whether all that we have of a name is from before the start. The round would take it to be gone.
    /// A deletion or a rename from that time explains nothing, since the name may have been used again.
    async fn vanished_before_the_start(&self, name: &RepositoryName) -> Result<bool> {
        let is_unseen = |it: &Repository| !it.authority.is_switched() && !it.seen_since_start;
        if !self.catalog.lookup(name).await?.is_some_and(|it| is_unseen(&it)) {
            return Ok(false);
        }
        match self.names.reconcile(name).await {
            Err(Error::OtherIncarnation(_)) => Ok(false),
            now => Ok(now?.is_some_and(|it| it.deleted && is_unseen(&it))),
        }
    }
}
