//! Quotas: how many bytes an account may store.
//!
//! An account's use is the length of each distinct file in each of its repositories. What it costs
//! after deduplication would depend on other tenants' files, and so would reveal them.
//!
//! An exact total would be one record that every upload of an account writes. So the total is an
//! estimate. Each node adds what it has stored only once that is a ten-thousandth of the quota, and
//! nothing is ever subtracted. Instead the roots are counted again before anyone is refused, and
//! once a day. No promise rests on any of this, so it may trust clocks.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use serde::{Deserialize, Serialize};
use tessera_chunking::Sha256;
use tessera_metadata::{Key, Metadata, Partition, Record, Transaction};
use tessera_runtime::Timestamp;
use tokio::time::{Instant, sleep, timeout};

use crate::{Error, RepositoryId, Result, Retired, Root, Store};

/// A node notices within this time that another has set a quota or added to the use.
const REMEMBERED_FOR: Duration = Duration::from_secs(5);
const REMEMBERED_ACCOUNTS: usize = 16 << 10;
/// An upload goes ahead with what was last known if the record takes longer than this to read or write.
const PATIENCE: Duration = Duration::from_secs(2);
/// The record is written at most this many times while an account fills its quota.
const REPORTS_PER_QUOTA: u64 = 10_000;
/// After a count, none is begun for this many times as long as it took.
const REST_FACTOR: u32 = 10;
/// How long an upload that seems not to fit waits for a count. git-lfs waits 30 s for a batch.
const LONGEST_WAIT: Duration = Duration::from_secs(10);
const COUNT_LIFETIME: Duration = Duration::from_secs(24 * 3600);
const PARTITIONS_AT_ONCE: usize = 32;

/// An account's quota, and what it is believed to use.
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
    /// When the next may begin.
    next_count: Timestamp,
}

impl Record for Quota {
    const TABLE: &'static str = "quota";
    const REPEATABLE: bool = true;
}

/// What this node knows of the accounts that have lately stored something.
pub(crate) struct Ledgers(Cache<Vec<u8>, Arc<Ledger>>);

impl Default for Ledgers {
    fn default() -> Self {
        Self(Cache::new(REMEMBERED_ACCOUNTS))
    }
}

/// One account's quota, as this node sees it.
struct Ledger {
    metadata: Metadata,
    /// See [`RepositoryId::account`].
    account: Vec<u8>,
    balance: Mutex<Balance>,
    counting: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct Balance {
    quota: Option<Quota>,
    read_at: Option<Instant>,
    /// Stored through this node, and not in the record yet.
    unreported_bytes: u64,
    /// Of files whose roots are being written.
    reserved_bytes: u64,
}

/// Room for one file. It is given back when this is dropped, unless the file was stored.
pub(crate) struct Reservation {
    ledger: Arc<Ledger>,
    bytes: u64,
}

impl Reservation {
    /// Adds the file to the account's use.
    pub(crate) async fn spend(mut self) {
        let to_report = {
            let (balance, bytes) =
                (&mut *self.ledger.balance.lock(), std::mem::take(&mut self.bytes));
            balance.reserved_bytes -= bytes;
            let Some(quota) = &mut balance.quota else { return };
            balance.unreported_bytes += bytes;
            if balance.unreported_bytes <= quota.limit_bytes / REPORTS_PER_QUOTA {
                return;
            }
            quota.used_bytes += balance.unreported_bytes;
            std::mem::take(&mut balance.unreported_bytes)
        };
        // If the report is lost, the next count finds the bytes.
        let report = self.ledger.update(|quota| quota.used_bytes += to_report);
        timeout(PATIENCE, report).await.ok();
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.ledger.balance.lock().reserved_bytes -= self.bytes;
    }
}

impl Ledger {
    fn key(&self) -> Key<Quota> {
        Key::new(self.metadata.partition_of(&self.account)).with(&self.account)
    }

    fn remember(&self, quota: Option<Quota>) {
        let balance = &mut *self.balance.lock();
        let counted_at = |quota: &Option<Quota>| quota.as_ref().map(|quota| quota.counted_at);
        if counted_at(&quota) != counted_at(&balance.quota) {
            balance.unreported_bytes = 0;
        }
        (balance.quota, balance.read_at) = (quota, Some(Instant::now()));
    }

    async fn read(&self) -> Result<Option<Quota>> {
        let quota = self.metadata.get(&self.key()).await?.map(|found| found.value);
        self.remember(quota.clone());
        Ok(quota)
    }

    /// Like [`Self::read`], but cheaper if there is no quota. A new one may then be noticed late.
    async fn glance(&self) -> Result<Option<Quota>> {
        let had_none = self.balance.lock().quota.is_none();
        if had_none && self.metadata.glance().get(&self.key()).await?.is_none() {
            self.remember(None);
            return Ok(None);
        }
        self.read().await
    }

    /// Changes the record, if there is one.
    async fn update(&self, change: impl Fn(&mut Quota)) -> Result<()> {
        let key = self.key();
        while let Some(mut found) = self.metadata.get(&key).await? {
            change(&mut found.value);
            let mut transaction = Transaction::new(key.partition());
            transaction.require(&key, Some(found.version));
            transaction.put(&key, &found.value);
            if self.metadata.commit(transaction).await?.is_committed() {
                self.remember(Some(found.value));
                break;
            }
        }
        Ok(())
    }

    /// Reserves room by the estimate, which may be too high.
    async fn try_reserve(self: &Arc<Self>, bytes: u64) -> Result<Reservation> {
        if self.balance.lock().read_at.is_none_or(|at| at.elapsed() >= REMEMBERED_FOR) {
            match timeout(PATIENCE, self.glance()).await {
                Ok(Ok(Some(quota))) if quota.counted_at.age() > COUNT_LIFETIME => {
                    tokio::spawn(self.clone().recount(Timestamp::now()));
                }
                Ok(Ok(_)) => {}
                _ => self.balance.lock().read_at = Some(Instant::now()),
            }
        }
        let balance = &mut *self.balance.lock();
        let Some(Quota { account, limit_bytes, used_bytes, .. }) = &balance.quota else {
            return Ok(Reservation { ledger: self.clone(), bytes: 0 });
        };
        let used = used_bytes + balance.unreported_bytes + balance.reserved_bytes;
        if bytes > limit_bytes.saturating_sub(used) {
            let (account, limit) = (account.as_str().into(), *limit_bytes);
            return Err(Error::OverQuota { account, limit, used, needed: bytes });
        }
        balance.reserved_bytes += bytes;
        Ok(Reservation { ledger: self.clone(), bytes })
    }

    async fn reserve(self: &Arc<Self>, bytes: u64) -> Result<Reservation> {
        if let Ok(reservation) = self.try_reserve(bytes).await {
            return Ok(reservation);
        }
        // On a task of its own, so that a long count ends even if everyone stops waiting for it.
        timeout(LONGEST_WAIT, tokio::spawn(self.clone().recount(Timestamp::now()))).await.ok();
        self.try_reserve(bytes).await
    }

    /// Counts the account's roots, unless a count has begun since `asked` or none is allowed soon.
    async fn recount(self: Arc<Self>, asked: Timestamp) -> Result<()> {
        let Ok(_turn) = timeout(LONGEST_WAIT, self.counting.lock()).await else { return Ok(()) };
        let Some(quota) = self.read().await? else { return Ok(()) };
        let rest = Duration::from_millis(quota.next_count.0.saturating_sub(Timestamp::now().0));
        if quota.counted_at > asked || rest > LONGEST_WAIT / 2 {
            return Ok(());
        }
        sleep(rest).await;
        // Another node may have counted meanwhile.
        let Some(before) = self.read().await?.filter(|now| now.counted_at == quota.counted_at)
        else {
            return Ok(());
        };
        let counted_at = Timestamp::now();
        let counted = self.count().await?;
        let next_count = Timestamp::now() + counted_at.age() * REST_FACTOR;
        self.update(|quota| {
            if quota.counted_at == before.counted_at {
                quota.used_bytes = counted + quota.used_bytes.saturating_sub(before.used_bytes);
                (quota.counted_at, quota.next_count) = (counted_at, next_count);
            }
        })
        .await
    }

    async fn count(&self) -> Result<u64> {
        let counts: Vec<_> = self.metadata.partitions().map(|each| self.count_in(each)).collect();
        let counts = stream::iter(counts).buffer_unordered(PARTITIONS_AT_ONCE);
        counts.try_fold(0, |sum, bytes| std::future::ready(Ok(sum + bytes))).await
    }

    /// In each partition, an account's roots lie together, because of how its ids begin.
    async fn count_in(&self, partition: Partition) -> Result<u64> {
        let prefix =
            Key::<Root>::new(partition).with(partition.0.to_be_bytes()).with(&self.account);
        let (mut roots, mut sizes) = (self.metadata.scan_all(prefix), BTreeMap::<_, u64>::new());
        while let Some((key, root)) = roots.try_next().await? {
            *sizes.entry(Root::identify(&key).0).or_default() += root.value.size;
        }
        // The roots of a deleted repository linger until the collector clears them.
        let keys: Vec<_> = sizes.keys().map(RepositoryId::key::<Retired>).collect();
        let retired = self.metadata.get_many(&keys).await?;
        Ok(sizes.values().zip(retired).filter(|(_, it)| it.is_none()).map(|(size, _)| size).sum())
    }
}

impl Store {
    fn ledger(&self, account: &[u8]) -> Arc<Ledger> {
        let new = || {
            let (metadata, account) = (self.metadata().clone(), account.to_vec());
            let (balance, counting) = Default::default();
            Ok::<_, std::convert::Infallible>(Arc::new(Ledger {
                metadata,
                account,
                balance,
                counting,
            }))
        };
        let Ok(ledger) = self.0.ledgers.0.get_or_insert_with(account, new);
        ledger
    }

    /// Takes room for a new root. Every root that a user makes must have a reservation.
    pub(crate) async fn reserve(
        &self,
        repository: RepositoryId,
        bytes: u64,
    ) -> Result<Reservation> {
        self.ledger(repository.account()).reserve(bytes).await
    }

    /// Refuses files that will not fit, before they are sent. Those that the repository has need no
    /// room. If a file's SHA-256 is unknown, any file of the same size may be it.
    pub async fn require_room(
        &self,
        repository: RepositoryId,
        files: &[(u64, Option<Sha256>)],
    ) -> Result<()> {
        let ledger = self.ledger(repository.account());
        let total = files.iter().fold(0, |sum, (size, _)| size.saturating_add(sum));
        if total == 0 || ledger.try_reserve(total).await.is_ok() {
            return Ok(());
        }
        let hashes: Vec<_> = files.iter().filter_map(|(_, sha256)| *sha256).collect();
        let roots = hashes.iter().zip(self.roots(repository, &hashes).await?);
        let mut held: HashSet<_> =
            roots.filter_map(|(sha256, root)| root.map(|_| *sha256)).collect();
        let mut sizes = HashSet::new();
        if hashes.len() < files.len() {
            sizes = self.all_roots(repository).map_ok(|(_, root)| root.size).try_collect().await?;
        }
        let new = files.iter().filter(|(size, sha256)| match sha256 {
            Some(sha256) => held.insert(*sha256),
            None => !sizes.contains(size),
        });
        match new.fold(0, |sum, (size, _)| size.saturating_add(sum)) {
            0 => Ok(()),
            bytes => ledger.reserve(bytes).await.map(drop),
        }
    }

    /// Sets an account's quota or, given none, removes it. What is stored already stays.
    pub async fn set_quota(&self, account: &str, limit_bytes: Option<u64>) -> Result<()> {
        let ledger = self.ledger(&RepositoryId::account_of(account));
        let (key, counted_at) = (ledger.key(), Timestamp::now());
        let (mut transaction, mut quota) = (Transaction::new(key.partition()), None);
        if let Some(limit_bytes) = limit_bytes {
            let (account, used_bytes) = (account.to_owned(), ledger.count().await?);
            let new =
                Quota { account, limit_bytes, used_bytes, counted_at, next_count: counted_at };
            transaction.put(&key, quota.insert(new));
        } else {
            transaction.delete(&key);
        }
        loop {
            // Conditional, so that an attempt that timed out cannot undo a later setting.
            let mut attempt = transaction.clone();
            attempt.require(&key, self.metadata().get(&key).await?.map(|found| found.version));
            if self.commit(attempt).await?.is_some() {
                ledger.remember(quota);
                return Ok(());
            }
        }
    }

    /// An account's quota if it has one, and its use, which is counted now.
    pub async fn usage(&self, account: &str) -> Result<(Option<u64>, u64)> {
        let ledger = self.ledger(&RepositoryId::account_of(account));
        Ok((ledger.read().await?.map(|quota| quota.limit_bytes), ledger.count().await?))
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
