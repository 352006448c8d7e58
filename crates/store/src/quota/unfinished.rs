//! The limit on what an account's unfinished uploads leave in the cells, where it stays for the grace.
//!
//! Each new pack of a user's upload adds to a sum, and each new root takes its file's size off again. What is left
//! fades with time. An upload that is sent again adds nothing for the packs that it has stored before.

use std::time::Duration;

use tessera_runtime::Timestamp;

use super::Quota;
use super::ledger::Balance;
use crate::{Error, RepositoryId, Result, Store};

/// The sum may come to so many quotas: one for uploads that will be finished, and one for others.
const MOST_QUOTAS: u64 = 2;
/// Or to this, since a few repeated parts must not lock out an account whose quota is small.
const LEAST_BYTES: u64 = 64 << 20;
/// In this time it fades by one quota.
const FADING: Duration = Duration::from_hours(24);

impl Quota {
    fn unfinished_now(&self) -> u64 {
        let faded = u128::from(self.limit_bytes) * self.unfinished_at.age().as_millis()
            / FADING.as_millis();
        self.unfinished_bytes.saturating_sub(faded.try_into().unwrap_or(u64::MAX))
    }

    /// After a node has added so much to the sum, or taken it off.
    pub(super) fn after_unfinished(self, bytes: i64) -> Self {
        let unfinished_bytes = self.unfinished_now().saturating_add_signed(bytes);
        Self { unfinished_bytes, unfinished_at: Timestamp::now(), ..self }
    }
}

#[tessera_runtime::boxed]
impl Store {
    /// Refuses a new pack of a user's upload if its owner has left too much unfinished.
    pub(crate) async fn admit_pack(&self, repository: RepositoryId, bytes: u64) -> Result<()> {
        let ledger = self.ledger(repository.account());
        let refusal = || {
            let balance = ledger.balance.lock();
            let quota = balance.quota.clone()?.after_unfinished(balance.unfinished_bytes);
            let (left, most) = (
                quota.unfinished_bytes,
                quota.limit_bytes.saturating_mul(MOST_QUOTAS).max(LEAST_BYTES),
            );
            // The first always passes, since a whole pack is a little longer than that.
            (left > 0 && left + bytes > most)
                .then(|| Error::UnfinishedOverQuota { account: quota.account.into(), left })
        };
        if refusal().is_none() {
            // No upload of an account without a quota waits for this.
            if ledger.is_stale() {
                tokio::spawn(async move { _ = ledger.refresh().await });
            }
            return Ok(());
        }
        // A report that is on its way may count twice.
        ledger.report(|_| true).await?;
        ledger.read().await?;
        match refusal() {
            Some(refusal) if self.is_under_quota(repository).await => Err(refusal),
            _ => Ok(()),
        }
    }

    /// Counts a pack that such an upload is about to store.
    pub(crate) fn note_unfinished(&self, repository: RepositoryId, bytes: u64) {
        self.add_to_unfinished(repository, bytes.cast_signed());
    }

    /// Counts a file that is about to get its first root, or a pack that was there after all.
    pub(crate) fn note_finished(&self, repository: RepositoryId, bytes: u64) {
        self.add_to_unfinished(repository, -bytes.cast_signed());
    }

    fn add_to_unfinished(&self, repository: RepositoryId, bytes: i64) {
        let ledger = self.ledger(repository.account());
        let mut balance = ledger.balance.lock();
        balance.unfinished_bytes += if balance.quota.is_some() { bytes } else { 0 };
        if balance.is_report_due() {
            drop(balance);
            tokio::spawn(async move { ledger.report(Balance::is_report_due).await });
        }
    }
}
