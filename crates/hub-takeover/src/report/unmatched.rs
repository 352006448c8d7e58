//! Finds the names in a selection that stand for no repository.
//!
//! Invariant (kept): neither `wait` nor `verify` passes for such a name. It is probably misspelt, and
//! whoever is told that all is well may delete the repositories that were meant.

use std::future::ready;

use futures::TryStreamExt;
use futures::future::try_join_all;
use tessera_catalog::{Kind, RepositoryRecord};

use crate::report::backlog::Backlog;
use crate::{Error, Result, Selection};

impl Backlog {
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
        let names = Vec::from_iter(selection.repositories.iter().filter(|name| {
            !is_listed(&Selection { repositories: vec![(*name).clone()], ..Selection::default() })
        }));
        for names in names.chunks(self.queue.partitions_at_once()) {
            let found = try_join_all(names.iter().map(|name| self.catalog.lookup(name))).await?;
            for (name, record) in names.iter().zip(found) {
                if !record.is_some_and(|it| existed(&it)) {
                    unmatched.push(Error::SelectsNothing(name.to_string()));
                }
            }
        }
        Ok(unmatched)
    }

    async fn knows_repository_of(&self, account: &str) -> Result<bool> {
        for kind in Kind::ALL {
            let part = format!("{}/{account}/", kind.plural());
            let records = self.metadata.scan_partitions::<RepositoryRecord>(part).try_flatten();
            if records.try_any(|(_, record)| ready(existed(&record.value))).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// A creation that was forwarded, and refused, leaves a tombstone with no id.
fn existed(record: &RepositoryRecord) -> bool {
    !record.deleted || record.authority.legacy_id() != Some("")
}
