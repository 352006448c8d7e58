//! The allowance for an account's history: its commits, trees and refs, which lie in the metadata store.
//!
//! That store is far smaller than the cells, so these bytes have a limit of their own, which grows with the quota.
//! As for files, the estimate only grows, and the records are counted before anyone is refused. A write that begins
//! within the allowance is finished.

use std::sync::Arc;

use futures::future::BoxFuture;
use tessera_metadata::{Metadata, Partition};
use tessera_runtime::patiently;
use tokio::time::{Instant, timeout};

use super::ledger::Ledger;
use super::{LONGEST_WAIT, PATIENCE, Quota};
use crate::{Error, RepositoryId, Result, Store};

/// The allowance grows by one byte for so many of the quota.
const QUOTA_BYTES_PER_BYTE: u64 = 10_000;
/// Under a small quota it begins at this, and grows by one byte for so many until it has reached its setting.
const LEAST_BYTES: u64 = 32 << 20;
const SMALL_QUOTA_BYTES_PER_BYTE: u64 = 50;
/// A write that removes something is never refused, unless it brings more text than this.
const REMOVAL_TEXT_BYTES: usize = 4 << 10;
/// The record is written at most this many times while an account fills its allowance.
const REPORTS_PER_ALLOWANCE: u64 = 1000;

/// What a write does to a history.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Growth {
    /// It is refused once the allowance is used up.
    Addition,
    /// A rename, or a small push by git, which may be a removal. It is refused once a second allowance is used up.
    Tidying,
    /// A deletion of files on a branch that can be deleted itself. Each branch has room for as many of those
    /// as it has files, so they are refused once a third allowance is used up.
    Thinning,
    /// It is never refused. Additions bound how many there can be.
    Removal,
}

impl Growth {
    /// For a write that `only_removes` files, refs or commits, or else adds some, with a message of this length.
    pub fn of_removal(only_removes: bool, text_bytes: usize) -> Self {
        if only_removes && text_bytes <= REMOVAL_TEXT_BYTES {
            Self::Removal
        } else {
            Self::Addition
        }
    }
}

/// What an account's history takes in one partition.
#[derive(Clone, Copy, Debug, Default)]
pub struct HistorySize {
    /// That of its repositories.
    pub live_bytes: u64,
    /// That of the copies which renames have left, until the next collection.
    pub renamed_bytes: u64,
    /// That of its other incarnations which have no name, and have not been cleared.
    pub deleted_bytes: u64,
    /// How many records those are.
    pub records: u32,
}

/// Counts that.
pub type CountHistory =
    for<'a> fn(&'a Metadata, Partition, &'a str) -> BoxFuture<'a, Result<HistorySize>>;

#[tessera_runtime::boxed]
impl Store {
    /// Tells this handle how to count a history, whose tables only the catalog knows.
    pub fn learn_history(&self, count: CountHistory) {
        self.0.count_history.get_or_init(|| count);
    }

    pub(super) fn history_allowance(&self, quota: &Quota) -> u64 {
        let base = LEAST_BYTES + quota.limit_bytes / SMALL_QUOTA_BYTES_PER_BYTE;
        base.min(self.0.settings.history_bytes)
            .saturating_add(quota.limit_bytes / QUOTA_BYTES_PER_BYTE)
    }

    /// Refuses to rename a repository while its owner's history, with what earlier renames have left, takes three allowances.
    pub async fn require_room_to_rename(&self, repository: RepositoryId) -> Result<()> {
        let refuse = |quota: Quota, used: u64, limit| {
            let left = quota.renamed_bytes;
            let is_over = left > 0 && (used + left) / 3 >= limit;
            is_over.then(|| Error::RenamesOverQuota { account: quota.account.into(), left })
        };
        self.admit_history(repository, &refuse).await.map(drop)
    }

    /// Returns the ledger that pays for this repository's history, if any does, unless `refuse` objects to its
    /// use and its allowance.
    async fn admit_history(
        &self,
        repository: RepositoryId,
        refuse: &(dyn Fn(Quota, u64, u64) -> Option<Error> + Sync),
    ) -> Result<Option<Arc<Ledger>>> {
        let ledger = self.ledger(repository.account());
        if !self.has_quota(&ledger, repository).await {
            return Ok(None);
        }
        let refusal = || {
            let quota = ledger.quota()?;
            let (used, limit) =
                (quota.history_bytes + ledger.history.bytes(), self.history_allowance(&quota));
            refuse(quota, used, limit)
        };
        if refusal().is_some() {
            let asked = Instant::now();
            let look_after_a_count = || async {
                let count = timeout(LONGEST_WAIT, self.begin_recount(&ledger, asked)).await;
                refusal().map_or(Ok(()), |refusal| match count {
                    Ok(Ok(Ok(()))) => Err(refusal),
                    _ => Err(Error::Uncounted),
                })
            };
            let may_pass = |error: &Error| matches!(error, Error::Uncounted);
            Box::pin(patiently(self.0.settings.patience, may_pass, look_after_a_count)).await?;
        }
        Ok(Some(ledger))
    }

    async fn report_history_if_due(&self, ledger: &Ledger) {
        let least = ledger.quota().map(|it| self.history_allowance(&it) / REPORTS_PER_ALLOWANCE);
        if let Some(least) = least.filter(|least| ledger.history.bytes() > *least) {
            timeout(PATIENCE, ledger.report_history(least)).await.ok();
        }
    }
}

impl Store {
    /// Runs a user's `write`, which adds to a repository's history, unless the owner's allowance is used up.
    pub async fn with_room_for_history<T, E: From<Error>>(
        &self,
        repository: RepositoryId,
        growth: Growth,
        write: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let refuse = |quota: Quota, used: u64, limit| {
            let is_over = match growth {
                Growth::Addition => used >= limit,
                Growth::Tidying => used / 2 >= limit,
                Growth::Thinning => used / 3 >= limit,
                Growth::Removal => false,
            };
            is_over.then(|| Error::HistoryOverQuota { account: quota.account.into(), limit, used })
        };
        let Some(ledger) = self.admit_history(repository, &refuse).await? else {
            return write.await;
        };
        let outcome = ledger.history.watch(write).await;
        self.report_history_if_due(&ledger).await;
        outcome
    }
}
