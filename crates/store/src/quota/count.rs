//! Counts an account's roots, which puts its estimate right.
//!
//! Each node spaces its own counts by its own timer, so no wrong clock can put off another's.

use std::collections::BTreeMap;
use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::{StreamExt, TryStreamExt, stream};
use tessera_metadata::{Key, Metadata, Partition};
use tessera_runtime::Timestamp;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout};

use super::{LONGEST_WAIT, Ledger, PARTITIONS_AT_ONCE, Quota};
use crate::{RepositoryId, Result, Retired, Root, Store};

/// After a count, a node begins none for this many times as long as it took.
const REST_FACTOR: u32 = 10;
const COUNT_LIFETIME: Duration = Duration::from_secs(24 * 3600);

/// Whose a repository is, which only the catalog knows.
#[derive(Clone, Debug, Default)]
pub struct Tenure {
    /// Its owner's name, if it has one. An id holds only 48 bits of its hash, which another can match.
    pub owner: Option<String>,
    /// Whether it is a duplicate that has no name, and that nobody is filling any longer.
    pub is_broken_off: bool,
}

/// Reads the [`Tenure`] of each repository.
pub type ReadTenures =
    for<'a> fn(&'a Metadata, &'a [RepositoryId]) -> BoxFuture<'a, Result<Vec<Tenure>>>;

impl Tenure {
    pub(super) fn is_owned_by(&self, account: &str) -> bool {
        self.owner.as_ref().is_none_or(|owner| owner == account)
    }
}

impl Quota {
    /// A count that seems to lie far in the future may be of any age.
    pub(super) fn needs_daily_count(&self) -> bool {
        Duration::from_millis(self.counted_at.0.abs_diff(Timestamp::now().0)) > COUNT_LIFETIME
    }
}

impl Store {
    /// Tells this handle how to find out whose repositories are. Until then their ids alone say so.
    pub fn learn_tenures(&self, read: ReadTenures) {
        self.0.read_tenures.get_or_init(|| read);
    }

    pub(super) async fn tenures(&self, repositories: &[RepositoryId]) -> Result<Vec<Tenure>> {
        match self.0.read_tenures.get() {
            Some(read) => read(self.metadata(), repositories).await,
            None => Ok(vec![Tenure::default(); repositories.len()]),
        }
    }

    /// It has a task of its own, so that a long count ends even if everyone stops waiting for it.
    pub(super) fn begin_recount(&self, ledger: &Arc<Ledger>) -> JoinHandle<Result<()>> {
        let (store, ledger, asked) = (self.clone(), ledger.clone(), Instant::now());
        tokio::spawn(async move { store.recount(&ledger, asked).await })
    }

    /// Counts, unless this node has begun a count since `asked`, or must rest for long.
    async fn recount(&self, ledger: &Ledger, asked: Instant) -> Result<()> {
        let Ok(mut last) = timeout(LONGEST_WAIT, ledger.counting.lock()).await else {
            return Ok(());
        };
        if let Some((began, ended)) = *last {
            let rest = ((ended - began) * REST_FACTOR).saturating_sub(ended.elapsed());
            if began > asked || rest > LONGEST_WAIT / 2 {
                return ledger.read().await.map(drop);
            }
            sleep(rest).await;
        }
        // Otherwise they would be counted, and then reported as well.
        ledger.report(|_| true).await?;
        let began = Instant::now();
        // Another node's count that overtakes ours may have begun too early, but the next cannot have.
        if !self.count_into(ledger).await? && !self.count_into(ledger).await? {
            ledger.read().await?;
        }
        *last = Some((began, Instant::now()));
        Ok(())
    }

    /// Replaces the estimate by a count, and what was reported meanwhile. Returns whether it did.
    async fn count_into(&self, ledger: &Ledger) -> Result<bool> {
        let Some(before) = ledger.read().await? else { return Ok(false) };
        // The time is also what tells one count from the next.
        let now = Timestamp::now();
        let counted_at = Timestamp(now.0 + u64::from(now == before.counted_at));
        let counted = self.count(&before.account).await?;
        let replace = |quota: Quota| {
            let used_bytes = counted + quota.used_bytes.saturating_sub(before.used_bytes);
            (quota.counted_at == before.counted_at).then_some(Quota {
                used_bytes,
                counted_at,
                next_count: Timestamp(0),
                ..quota
            })
        };
        ledger.update(replace, 0).await
    }

    pub(super) async fn count(&self, account: &str) -> Result<u64> {
        let partitions = self.metadata().partitions();
        let counts: Vec<_> = partitions.map(|each| self.count_in(each, account)).collect();
        let counts = stream::iter(counts).buffer_unordered(PARTITIONS_AT_ONCE);
        counts.try_fold(0, |sum, bytes| ready(Ok(sum + bytes))).await
    }

    /// In each partition, an account's roots lie together, because of how its ids begin.
    async fn count_in(&self, partition: Partition, account: &str) -> Result<u64> {
        let prefix = Key::<Root>::new(partition).with(partition.0.to_be_bytes());
        let mut roots = self.metadata().scan_all(prefix.with(RepositoryId::account_of(account)));
        let mut sizes = BTreeMap::<_, u64>::new();
        while let Some((key, root)) = roots.try_next().await? {
            *sizes.entry(Root::identify(&key).0).or_default() += root.value.size;
        }
        let repositories: Vec<_> = sizes.keys().copied().collect();
        let tenures = self.tenures(&repositories).await?;
        // The roots of a deleted repository linger until the collector clears them.
        let keys: Vec<_> = repositories.iter().map(RepositoryId::key::<Retired>).collect();
        let retired = self.metadata().get_many(&keys).await?;
        let counts = tenures.iter().zip(retired).map(|(tenure, retired)| {
            retired.is_none() && tenure.is_owned_by(account) && !tenure.is_broken_off
        });
        Ok(sizes.values().zip(counts).filter(|(_, counts)| *counts).map(|(size, _)| size).sum())
    }
}
