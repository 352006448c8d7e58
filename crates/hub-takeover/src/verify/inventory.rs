//! Checks the operator's own list of the legacy hub's repositories, old names and tokens.
//!
//! It is the only evidence that does not come through the hub's API and our token. A name passes
//! here if Tessera has had it from the legacy hub since the start, because `scope.rs` accounts for all of
//! those, or if the hub redirects it, which is then stored. A token passes if it has a record.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use tessera_accounts::TokenId;
use tessera_catalog::{AliasState, Repository, RepositoryName};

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
        let names =
            names.filter(|name| !name.parse().is_ok_and(|it| tessera_legacy::is_scratch(&it)));
        let names: BTreeSet<_> = names.collect();
        let count = names.len() as u64;
        let checks = stream::iter(names).map(|name| async move {
            let obstacle = self.lack_of(&name).await?;
            self.operator_token.unless_waived(&name, obstacle).await
        });
        let findings =
            checks.buffered(QUEUED_AT_ONCE).try_filter_map(|it| std::future::ready(Ok(it)));
        Ok((count, findings.take(MAX_FINDINGS).boxed().try_collect().await?))
    }

    /// What Tessera lacks of one entry.
    async fn lack_of(&self, entry: &str) -> Result<Option<Obstacle>> {
        let not_found = |detail| Some(Obstacle::new(Reason::NotFound, detail));
        if let Some(hash) = entry.strip_prefix("sha256:").and_then(|it| it.parse().ok()) {
            let detail = "this token is in the inventory, but no gateway has examined it. \
                `tessera migrate import-tokens` keeps it working";
            let is_known = self.accounts.token(TokenId::of(hash)).await?.is_some();
            return Ok(not_found(detail).filter(|_| !is_known));
        }
        if entry.parse().is_ok_and(|name| tessera_legacy::is_scratch(&name)) {
            return Ok(None);
        }
        let lack = self.operator_token.unaccounted(entry, "it is in the inventory").await?;
        let Ok(name) = entry.parse() else { return Ok(lack) };
        let lack =
            match self.vanished_before_the_start(&name).await? || self.has_lapsed(&name).await? {
                true => not_found(
                    "it is in the inventory, but the legacy hub neither shows nor redirects it",
                ),
                false => lack,
            };
        if lack.is_some() && self.names.aliases.learn_noting_start(&name, true).await?.is_some() {
            return Ok(None);
        }
        Ok(lack)
    }

    /// Whether it is an old name that the hub has stopped redirecting, and that no repository has taken.
    async fn has_lapsed(&self, name: &RepositoryName) -> Result<bool> {
        let aliases = self.catalog.aliases(name).await?;
        let is_free = |it: Repository| it.deleted && !it.authority.is_switched();
        Ok(aliases.latest().is_some_and(|it| it.state == AliasState::Lapsed)
            && self.catalog.lookup(name).await?.is_none_or(is_free))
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
