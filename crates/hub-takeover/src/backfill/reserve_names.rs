//! Reserves the names under which the operator made repositories with version 0.1, which did not reserve
//! them.
//!
//! Such a name is ours unless the legacy hub has an older repository under it. But whoever registers the
//! name can move one there, date and all. So they are all settled at the upgrade.

use std::collections::BTreeSet;

use futures::TryStreamExt;
use tessera_catalog::{RepositoryName, RepositoryRecord};
use tessera_metadata::Key;
use tessera_runtime::Timestamp;
use tokio::time::timeout;

use crate::Result;
use crate::attachment::turned_off::CLAIM_TIMEOUT;
use crate::rights::TokenRights;

#[tessera_runtime::boxed]
impl TokenRights {
    /// Keeps every name that was ours first. Returns whether that is done for all.
    pub(crate) async fn keep_earlier_names(&self) -> Result<bool> {
        let mut is_done = true;
        for name in self.unsettled_names().await? {
            if let Err(error) = self.keep_if_ours_first(&name).await {
                tracing::warn!(%error, name, "cannot tell yet whose name this is");
                is_done = false;
            }
        }
        Ok(is_done)
    }

    /// Keeps one name if it was ours first. A token may come with it before the rest are done.
    pub(crate) async fn keep_if_ours_first(&self, name: &str) -> Result<()> {
        if let Some(since) = self.ours_since(name).await?
            && !self.lists_older(name, since).await?
        {
            self.accounts.keep_name(name).await?;
        }
        Ok(())
    }

    /// Whether this name has yet to be kept. Accounts must be made while the hub is down too, and our
    /// catalog then decides.
    pub(crate) async fn is_ours_first(&self, name: &str) -> Result<bool> {
        let Some(since) = self.ours_since(name).await? else { return Ok(false) };
        Ok(!matches!(timeout(CLAIM_TIMEOUT, self.lists_older(name, since)).await, Ok(Ok(true))))
    }

    /// The date of the oldest repository under a name, if it was made here and the name is nobody's yet.
    async fn ours_since(&self, name: &str) -> Result<Option<Timestamp>> {
        if self.is_settled(name).await? {
            return Ok(None);
        }
        let mut records = self.catalog.select(name, usize::MAX, |_| true).await?;
        records.retain(|it| it.is_from_the_hub() || !it.deleted);
        let oldest = records.iter().min_by_key(|it| it.created_at);
        let Some(ours) = oldest.filter(|it| !it.is_from_the_hub()) else { return Ok(None) };
        Ok((!self.accounts.has_adopted_token(name).await?).then_some(ours.created_at))
    }

    async fn is_settled(&self, name: &str) -> Result<bool> {
        Ok(self.accounts.is_shared_name(name).await? || self.accounts.is_our_name(name).await?)
    }

    /// The names that are nobody's yet, although a repository has been made here under each.
    async fn unsettled_names(&self) -> Result<BTreeSet<String>> {
        let (mut owners, mut names) = (BTreeSet::new(), BTreeSet::new());
        for partition in self.metadata.partitions() {
            let mut records = self.metadata.scan_all(Key::<RepositoryRecord>::new(partition));
            while let Some((key, record)) = records.try_next().await? {
                if !record.value.deleted && !record.value.is_from_the_hub() {
                    let name: RepositoryName = String::from_utf8_lossy(key.suffix()).parse()?;
                    owners.insert(name.owner().to_owned());
                }
            }
        }
        for owner in owners {
            if !self.is_settled(&owner).await? {
                names.insert(owner);
            }
        }
        Ok(self.accounts.without_adopted_tokens(names).await?)
    }
}
