//! What an account stores, repository by repository, counted as its quota is.

use std::cmp::Reverse;
use std::future::ready;

use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tessera_accounts::{Access, Caller};
use tessera_catalog::{Kind, Repository, RepositoryName};
use tessera_runtime::charge;

use crate::access::may;
use crate::{Error, Hub, Result};

const NAMES_AT_ONCE: usize = 500;
const COUNTS_AT_ONCE: usize = 8;
const ENTRY_BYTES: usize = 512;

/// The use of those of an account's repositories in which the caller has a right of their own.
#[derive(Debug, Serialize, Deserialize)]
pub struct Usage {
    /// A user or an organisation.
    pub account: String,
    /// Its quota, if it has one and the caller belongs to it.
    pub limit_bytes: Option<u64>,
    /// The sum of these repositories.
    pub used_bytes: u64,
    /// Largest first.
    pub repositories: Vec<RepositoryUsage>,
}

/// The distinct files of one repository, old versions and uncommitted objects included.
#[derive(Debug, Serialize, Deserialize)]
pub struct RepositoryUsage {
    /// `models/OWNER/NAME` or `datasets/OWNER/NAME`.
    pub name: String,
    /// How many there are.
    pub files: u64,
    /// Their lengths.
    pub used_bytes: u64,
}

#[tessera_runtime::boxed]
impl Hub {
    /// Counts it now.
    pub async fn usage(&self, caller: &Caller, account: &str) -> Result<Usage> {
        if caller.is_anonymous() {
            return Err(Error::TokenNeeded);
        }
        RepositoryName::new(Kind::Model, account, "any")?;
        let mut repositories = Vec::new();
        for kind in Kind::ALL {
            let mut after = None;
            loop {
                let page =
                    self.catalog.list(kind, Some(account), after.as_ref(), NAMES_AT_ONCE).await?;
                after = page.get(NAMES_AT_ONCE - 1).map(|last| last.name.clone());
                let mut shown = Vec::new();
                for it in page.into_iter().filter(|it| !it.deleted && may(caller, Access::Read, it))
                {
                    if self.passes_trial(caller, &it, Access::Read).await? {
                        shown.push(it);
                    }
                }
                charge(shown.len() * ENTRY_BYTES).await;
                let counts = stream::iter(shown).map(|it| self.count(it)).buffered(COUNTS_AT_ONCE);
                repositories.extend(counts.boxed().try_collect::<Vec<_>>().await?);
                if after.is_none() {
                    break;
                }
            }
        }
        repositories.sort_by_key(|it| Reverse(it.used_bytes));
        // A legacy token's user or organisation may only have the name of a local account.
        let has_the_name = caller.name() == account || caller.roles().contains_key(account);
        let belongs = caller.acts_for_local(account) || has_the_name && !repositories.is_empty();
        let limit_bytes =
            self.store.quota_bytes(account).await?.filter(|_| belongs || caller.is_operator());
        let used_bytes = repositories.iter().map(|it| it.used_bytes).sum();
        Ok(Usage { account: account.to_owned(), limit_bytes, used_bytes, repositories })
    }

    async fn count(&self, repository: Repository) -> Result<RepositoryUsage> {
        let roots = self.store.all_roots(repository.id);
        let sum = roots.try_fold((0, 0), |(files, bytes), (_, root)| {
            ready(Ok((files + 1, bytes + root.size)))
        });
        let (files, used_bytes) = sum.await?;
        Ok(RepositoryUsage { name: repository.name.to_string(), files, used_bytes })
    }
}
