//! Finds the names in a selection that stand for no repository.
//!
//! Invariant (kept): neither `wait` nor `verify` passes for such a name. It is probably misspelt, and
//! whoever is told that all is well may delete the repositories that were meant.

use std::future::ready;

use futures::{StreamExt, TryStreamExt, stream};
use tessera_catalog::{Kind, RepositoryRecord};
use tessera_metadata::Key;

use crate::{Error, Migration, Result, Selection};

impl Migration {
    /// An error for each account and repository of the selection that the catalog knows nothing of.
    /// Those for which `is_listed` holds are left out.
    pub(crate) async fn unmatched(
        &self,
        selection: &Selection,
        is_listed: impl Fn(&Selection) -> bool,
    ) -> Result<Vec<Error>> {
        let mut unmatched = Vec::new();
        for account in &selection.accounts {
            let alone = Selection { accounts: vec![account.clone()], ..Selection::default() };
            if !is_listed(&alone) && !self.knows_repository_of(account).await? {
                unmatched.push(Error::SelectsNothing(account.clone()));
            }
        }
        for name in &selection.repositories {
            let alone = Selection { repositories: vec![name.clone()], ..Selection::default() };
            if !is_listed(&alone)
                && !self.catalog.lookup(name).await?.is_some_and(|it| existed(&it))
            {
                unmatched.push(Error::SelectsNothing(name.to_string()));
            }
        }
        Ok(unmatched)
    }

    async fn knows_repository_of(&self, account: &str) -> Result<bool> {
        let mut prefixes = Vec::new();
        for partition in self.metadata.partitions() {
            let of_kind = |kind: Kind| format!("{}/{account}/", kind.plural());
            prefixes.extend(Kind::ALL.map(|kind| Key::new(partition).with(of_kind(kind))));
        }
        let looks = stream::iter(prefixes).map(|prefix: Key<RepositoryRecord>| {
            self.metadata.scan_all(prefix).try_any(|(_, record)| ready(existed(&record.value)))
        });
        Ok(looks.buffered(self.partitions_at_once()).boxed().try_any(ready).await?)
    }
}

/// A creation that was forwarded, and refused, leaves a tombstone with no id.
fn existed(record: &RepositoryRecord) -> bool {
    !record.deleted || record.authority.legacy_id() != Some("")
}
