//! Quotas: how many bytes an account may store.
//!
//! An account's use is the length of each distinct file in each of its repositories, and of each part
//! of an open upload. What it costs after deduplication would depend on other tenants' files, and so
//! would reveal them.
//!
//! An exact total would be one record that every upload of an account writes. So the total is an
//! estimate, which errs only upwards. Each node keeps a ledger of what it has stored and has yet to
//! report (`ledger.rs`), and of the files that are on their way (`reservation.rs`). Nothing is ever
//! subtracted. Instead the roots are counted again before anyone is refused, and once a day (`count.rs`).
//! Commits, trees and refs have an allowance of their own (`history.rs`), and so have unfinished uploads (`unfinished.rs`).

mod count;
mod history;
mod ledger;
mod reservation;
mod unfinished;

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tessera_chunking::Sha256;
use tessera_metadata::{Key, Record, Transaction};
use tessera_runtime::{Timestamp, patiently};
use tokio::time::{Instant, timeout};

pub use self::count::{ReadTenures, RepositoryOwner};
pub use self::history::{CountHistory, Growth, HistorySize};
use self::ledger::Ledger;
pub(crate) use self::ledger::Ledgers;
pub use self::reservation::Reservation;
use crate::{Error, RepositoryId, Result, Store};

/// An upload goes ahead with what was last known, if anything is, when a record takes longer than this to read or write.
const PATIENCE: Duration = Duration::from_secs(2);
/// How long an upload that seems not to fit waits for a count, before it looks again.
const LONGEST_WAIT: Duration = Duration::from_secs(10);
const PARTITIONS_AT_ONCE: usize = 32;

/// A file's size, and its SHA-256 if that is known yet.
type Wanted = (u64, Option<Sha256>);

/// An account's quota, and what it is estimated to use.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Quota {
    /// The account's name.
    pub account: String,
    /// How much it may store.
    pub limit_bytes: u64,
    /// What the last count found, and what nodes have reported since.
    pub used_bytes: u64,
    /// When that count began.
    pub counted_at: Timestamp,
    /// Earlier releases begin no count before this time. It is always written as zero.
    next_count: Timestamp,
    /// What the last count of its history found, if there has been one, and what nodes have reported since.
    pub history_bytes: u64,
    /// What unfinished uploads had left at the time below.
    unfinished_bytes: u64,
    unfinished_at: Timestamp,
    /// What the last count of its history found of the copies that renames have left.
    renamed_bytes: u64,
}

impl Record for Quota {
    const TABLE: &'static str = tessera_metadata::table!("quota", ByKey);
    const REPEATABLE: bool = true;
}

#[tessera_runtime::boxed]
impl Store {
    /// Takes room for all of these files, or for none. Every root that a user makes must have a
    /// reservation. Files that the repository has need no room, and nor does one that comes twice.
    /// If a file's SHA-256 is unknown, any file of the same size may be it.
    pub async fn reserve(
        &self,
        repository: RepositoryId,
        files: &[(u64, Option<Sha256>)],
    ) -> Result<Reservation> {
        let ledger = self.ledger(repository.account());
        if files.iter().all(|(size, _)| *size == 0) {
            return Ok(Reservation::default());
        }
        // An account whose record could not be read may well have a quota.
        if !ledger.is_known() {
            self.count_if_due(&ledger, self.patiently(|| ledger.clone().look()).await?);
        }
        if !self.has_quota(&ledger, repository).await {
            return Ok(Reservation::default());
        }
        let files: BTreeSet<_> = files.iter().copied().collect();
        let take = |files| Reservation::take(&ledger, repository, files);
        if let Ok(reservation) = take(files.clone()) {
            return Ok(reservation);
        }
        if let Ok(reservation) = take(self.lacking(repository, &files).await?) {
            return Ok(reservation);
        }
        let asked = Instant::now();
        let take_after_a_count = || async {
            let count = timeout(LONGEST_WAIT, self.begin_recount(&ledger, asked)).await;
            // The estimate errs upwards, so without that count it is no ground for a lasting refusal.
            take(self.lacking(repository, &files).await?).map_err(|refusal| match count {
                Ok(Ok(Ok(()))) => refusal,
                _ => Error::Uncounted,
            })
        };
        let may_pass = |error: &Error| matches!(error, Error::Uncounted);
        Box::pin(patiently(self.0.settings.patience, may_pass, take_after_a_count)).await
    }

    /// Spares a [`Self::reserve`] that follows soon its read of the quota.
    pub async fn learn_quota(&self, repository: RepositoryId) {
        self.ledger(repository.account()).refresh().await;
    }

    /// Whether a repository's files count against a quota, or may do so.
    pub async fn is_under_quota(&self, repository: RepositoryId) -> bool {
        let ledger = self.ledger(repository.account());
        self.count_if_due(&ledger, ledger.refresh().await);
        !ledger.is_known() || self.has_quota(&ledger, repository).await
    }

    /// Refuses files that will not fit, before they are sent.
    pub async fn require_room(
        &self,
        repository: RepositoryId,
        files: &[(u64, Option<Sha256>)],
    ) -> Result<()> {
        self.reserve(repository, files).await.map(drop)
    }

    fn count_if_due(&self, ledger: &Arc<Ledger>, just_read: Option<Quota>) {
        if just_read.is_some_and(|quota| quota.needs_daily_count()) {
            self.begin_recount(ledger, Instant::now());
        }
    }

    /// Whether the ledger has a quota, and that is the one of this repository's owner.
    async fn has_quota(&self, ledger: &Arc<Ledger>, repository: RepositoryId) -> bool {
        self.count_if_due(ledger, ledger.refresh().await);
        let Some(quota) = ledger.quota() else { return false };
        match timeout(PATIENCE, self.tenures(&[repository])).await {
            Ok(Ok(tenures)) => tenures[0].counts_for(&quota.account),
            _ => true,
        }
    }

    /// Those of `files` that the repository does not have at this moment.
    async fn lacking(
        &self,
        repository: RepositoryId,
        files: &BTreeSet<Wanted>,
    ) -> Result<BTreeSet<Wanted>> {
        let hashes: Vec<_> = files.iter().filter_map(|(_, sha256)| *sha256).collect();
        let roots = hashes.iter().zip(self.roots(repository, &hashes).await?);
        let held: HashSet<_> = roots.filter_map(|(sha256, root)| root.map(|_| sha256)).collect();
        let mut sizes = HashSet::new();
        if hashes.len() < files.len() {
            sizes = self.all_roots(repository).map_ok(|(_, root)| root.size).try_collect().await?;
        }
        let is_lacking = |(size, sha256): &Wanted| match sha256 {
            Some(sha256) => !held.contains(sha256),
            None => !sizes.contains(size),
        };
        Ok(files.iter().copied().filter(is_lacking).collect())
    }

    /// Sets an account's quota or, given none, removes it. What is stored already stays.
    pub async fn set_quota(&self, account: &str, limit_bytes: Option<u64>) -> Result<()> {
        let ledger = self.ledger(&RepositoryId::account_of(account));
        let (key, counted_at) = (ledger.key(), Timestamp::now());
        let mut quota = None;
        if let Some(limit_bytes) = limit_bytes {
            let (account, used_bytes) = (account.to_owned(), self.count(account).await?.bytes);
            let (next_count, history_bytes, unfinished_bytes, unfinished_at) = Default::default();
            quota = Some(Quota {
                account,
                limit_bytes,
                used_bytes,
                counted_at,
                next_count,
                history_bytes,
                unfinished_bytes,
                unfinished_at,
                renamed_bytes: 0,
            });
        }
        loop {
            let earlier = self.metadata().get(&key).await?;
            if let Some(other) = earlier.as_ref().filter(|it| it.value.account != account) {
                return Err(Error::QuotaOfAnother { other: other.value.account.as_str().into() });
            }
            let mut attempt = Transaction::new(key.partition());
            match &mut quota {
                Some(quota) => {
                    quota.history_bytes = earlier.as_ref().map_or(0, |it| it.value.history_bytes);
                    attempt.put(&key, quota);
                }
                None => attempt.delete(&key),
            }
            self.metadata().take_turn(&mut attempt).await?;
            attempt.require(&key, earlier.map(|earlier| earlier.version));
            if self.commit(attempt).await?.is_some() {
                ledger.note_written(quota, 0);
                return Ok(());
            }
        }
    }

    /// An account's quota if it has one, and its use, which is counted now.
    pub async fn usage(&self, account: &str) -> Result<(Option<u64>, u64)> {
        Ok((self.quota_bytes(account).await?, self.count(account).await?.bytes))
    }

    /// An account's quota, if it has one.
    pub async fn quota_bytes(&self, account: &str) -> Result<Option<u64>> {
        let quota = self.ledger(&RepositoryId::account_of(account)).read().await?;
        Ok(quota.filter(|it| it.account == account).map(|it| it.limit_bytes))
    }

    /// Every quota, by account. The uses are estimates.
    pub async fn quotas(&self) -> Result<Vec<Quota>> {
        let scan = |partition| self.metadata().scan_all(Key::<Quota>::new(partition));
        let scans: Vec<_> = self.metadata().partitions().map(scan).collect();
        let found = stream::iter(scans).flatten_unordered(PARTITIONS_AT_ONCE);
        let mut quotas: Vec<_> = found.map_ok(|(_, quota)| quota.value).try_collect().await?;
        quotas.sort_by(|left, right| left.account.cmp(&right.account));
        Ok(quotas)
    }
}
