//! One account's quota as one node sees it, and how the node adds to its record.
//!
//! Invariant: bytes that were stored through this node leave its ledger only once the record has them.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use quick_cache::sync::Cache;
use tessera_metadata::{Key, Metadata, Meter, Transaction};
use tokio::time::{Instant, timeout};

use super::reservation::Reserved;
use super::{PATIENCE, Quota};
use crate::{Result, Store};

/// A node notices within this time that another has set a quota or added to the use.
const REMEMBERED_FOR: Duration = Duration::from_secs(5);
const REMEMBERED_ACCOUNTS: usize = 16 << 10;
/// The record is written at most this many times while an account fills its quota.
const REPORTS_PER_QUOTA: u64 = 10_000;

/// What this node knows of the accounts that have lately stored something.
pub(crate) struct Ledgers(Cache<Vec<u8>, Arc<Ledger>>);

impl Default for Ledgers {
    fn default() -> Self {
        Self(Cache::new(REMEMBERED_ACCOUNTS))
    }
}

pub(super) struct Ledger {
    metadata: Metadata,
    /// See [`RepositoryId::account`](crate::RepositoryId::account).
    account: Vec<u8>,
    pub(super) balance: Mutex<Balance>,
    /// The history that was written through this node, and is not in the record yet.
    pub(super) history: Meter,
    /// One report is made at a time, for all who wait, so that a node's own do not conflict.
    reporting: tokio::sync::Mutex<()>,
    /// Held while this node counts. It says when the last count began, and when the next may.
    pub(super) counting: tokio::sync::Mutex<Option<(Instant, Instant)>>,
}

#[derive(Default)]
pub(super) struct Balance {
    pub(super) quota: Option<Quota>,
    /// Whether a read has ever been answered. Until then, `quota` says nothing.
    is_known: bool,
    /// When the last read ended, or was no longer waited for.
    read_at: Option<Instant>,
    /// How often this node has written the record. A read that one of those overtook is out of date.
    writes: u64,
    /// Stored through this node, and not in the record yet.
    pub(super) unreported_bytes: u64,
    /// The same for what unfinished uploads have left, less the files that have been finished.
    pub(super) unfinished_bytes: i64,
    pub(super) reserved: Reserved,
}

impl Balance {
    /// Whether enough has been stored to be worth a write of the record.
    pub(super) fn is_report_due(&self) -> bool {
        let quota = self.quota.as_ref();
        let bytes = self.unreported_bytes.max(self.unfinished_bytes.unsigned_abs());
        quota.is_some_and(|quota| bytes > quota.limit_bytes / REPORTS_PER_QUOTA)
    }

    fn remember(&mut self, quota: Option<Quota>) {
        if quota.is_none() {
            (self.unreported_bytes, self.unfinished_bytes) = (0, 0);
        }
        (self.quota, self.is_known, self.read_at) = (quota, true, Some(Instant::now()));
    }
}

impl Store {
    pub(super) fn ledger(&self, account: &[u8]) -> Arc<Ledger> {
        let new = || {
            let (metadata, account) = (self.metadata().clone(), account.to_vec());
            let (balance, history, reporting, counting) = Default::default();
            Ok::<_, Infallible>(Arc::new(Ledger {
                metadata,
                account,
                balance,
                history,
                reporting,
                counting,
            }))
        };
        let Ok(ledger) = self.0.ledgers.0.get_or_insert_with(account, new);
        ledger
    }
}

#[tessera_runtime::boxed]
impl Ledger {
    pub(super) fn key(&self) -> Key<Quota> {
        Key::new(self.metadata.partition_of(&self.account)).with(&self.account)
    }

    /// The record as it was last seen.
    pub(super) fn quota(&self) -> Option<Quota> {
        self.balance.lock().quota.clone()
    }

    pub(super) async fn read(&self) -> Result<Option<Quota>> {
        let writes = self.balance.lock().writes;
        let quota = self.metadata.get(&self.key()).await?.map(|found| found.value);
        let balance = &mut *self.balance.lock();
        if balance.writes == writes {
            balance.remember(quota.clone());
        }
        Ok(quota)
    }

    /// Whether the record was last read long ago.
    pub(super) fn is_stale(&self) -> bool {
        self.balance.lock().read_at.is_none_or(|at| at.elapsed() >= REMEMBERED_FOR)
    }

    pub(super) fn is_known(&self) -> bool {
        self.balance.lock().is_known
    }

    /// Like [`Self::read`]. Most accounts have no quota, and for them a glance will do. A new one may be noticed late.
    pub(super) async fn look(self: Arc<Self>) -> Result<Option<Quota>> {
        if self.quota().is_some() || self.metadata.glance().get(&self.key()).await?.is_some() {
            return self.read().await;
        }
        let balance = &mut *self.balance.lock();
        (balance.is_known, balance.read_at) = (true, Some(Instant::now()));
        Ok(None)
    }

    /// Reads the record if it was last read long ago, and returns it if it did. A slow read goes on behind.
    pub(super) async fn refresh(self: &Arc<Self>) -> Option<Quota> {
        if !self.is_stale() {
            return None;
        }
        let mut look = Box::pin(self.clone().look());
        let read = timeout(PATIENCE, &mut look).await;
        self.balance.lock().read_at = Some(Instant::now());
        if read.is_err() {
            tokio::spawn(look);
        }
        read.ok()?.ok()?
    }

    /// Adds to the record all that this node has stored, if that is `wanted` still when its turn comes.
    pub(super) async fn report(&self, wanted: fn(&Balance) -> bool) -> Result<()> {
        let _turn = self.reporting.lock().await;
        let (unfinished, bytes) = {
            let it = self.balance.lock();
            if wanted(&it) { (it.unfinished_bytes, it.unreported_bytes) } else { (0, 0) }
        };
        if (unfinished, bytes) != (0, 0) {
            let add = |quota: Quota| {
                let used_bytes = quota.used_bytes + bytes;
                Some(Quota { used_bytes, ..quota }.after_unfinished(unfinished))
            };
            if self.update(add, bytes).await? {
                self.balance.lock().unfinished_bytes -= unfinished;
            }
        }
        Ok(())
    }

    /// The same for its history, if that is over `least_bytes`.
    pub(super) async fn report_history(&self, least_bytes: u64) -> Result<()> {
        let _turn = self.reporting.lock().await;
        let bytes = self.history.bytes();
        if bytes > least_bytes {
            let add =
                |quota: Quota| Some(Quota { history_bytes: quota.history_bytes + bytes, ..quota });
            self.update(add, 0).await?;
            self.history.subtract(bytes);
        }
        Ok(())
    }

    /// Changes the record, unless there is none or `change` declines. Returns whether it did.
    pub(super) async fn update(
        &self,
        change: impl Fn(Quota) -> Option<Quota>,
        reported_bytes: u64,
    ) -> Result<bool> {
        let key = self.key();
        while let Some(found) = self.metadata.get(&key).await? {
            let Some(quota) = change(found.value) else { break };
            let mut transaction = Transaction::new(key.partition());
            transaction.require(&key, Some(found.version));
            transaction.put(&key, &quota);
            if self.metadata.commit(transaction).await?.is_committed() {
                self.note_written(Some(quota), reported_bytes);
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Notes a write of the record, which added `reported_bytes` of this ledger's to it.
    pub(super) fn note_written(&self, quota: Option<Quota>, reported_bytes: u64) {
        let balance = &mut *self.balance.lock();
        balance.unreported_bytes = balance.unreported_bytes.saturating_sub(reported_bytes);
        balance.writes += 1;
        balance.remember(quota);
    }
}
