//! Counts an account's roots and open uploads' parts, and at need its history, which corrects the estimate of its use.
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

use super::{HistorySize, LONGEST_WAIT, Ledger, PARTITIONS_AT_ONCE, Quota};
use crate::{Error, Part, RepositoryId, Result, Retired, Root, Store};

/// After a count, a node begins none for this many times as long as it took.
const REST_FACTOR: u32 = 10;
/// But no rest is longer than a second and this much for each record. A count that takes longer than
/// its records explain was held up by a fault, and its result must not stand for long because of that.
const REST_PER_RECORD: Duration = Duration::from_millis(1);
const COUNT_LIFETIME: Duration = Duration::from_secs(24 * 3600);

/// What a count found, and how much it had to read.
#[derive(Clone, Copy, Default)]
pub(super) struct Count {
    pub(super) bytes: u64,
    live_history_bytes: u64,
    renamed_history_bytes: u64,
    deleted_history_bytes: u64,
    records: u32,
}

impl Count {
    fn plus(self, other: Self) -> Self {
        Self {
            bytes: self.bytes + other.bytes,
            live_history_bytes: self.live_history_bytes + other.live_history_bytes,
            renamed_history_bytes: self.renamed_history_bytes + other.renamed_history_bytes,
            deleted_history_bytes: self.deleted_history_bytes + other.deleted_history_bytes,
            records: self.records.saturating_add(other.records),
        }
    }

    fn rest_after(self, took: Duration) -> Duration {
        (took * REST_FACTOR).min(Duration::from_secs(1) + REST_PER_RECORD * self.records)
    }
}

/// A repository's owner, and whether it counts against that owner's quota. Only the catalog knows these.
#[derive(Clone, Debug, Default)]
pub struct RepositoryOwner {
    /// Its owner's name, if it has one. An id holds only 48 bits of its hash, which another can match.
    pub owner: Option<String>,
    /// Whether it is a duplicate that has no name, and that nobody is filling any longer.
    pub is_broken_off: bool,
    /// Whether it has no name, and is to replace another of its owner's. So it needs no room.
    pub is_exempt: bool,
}

/// Reads the [`RepositoryOwner`] of each repository.
pub type ReadTenures =
    for<'a> fn(&'a Metadata, &'a [RepositoryId]) -> BoxFuture<'a, Result<Vec<RepositoryOwner>>>;

impl RepositoryOwner {
    pub(super) fn counts_for(&self, account: &str) -> bool {
        !self.is_exempt && self.owner.as_ref().is_none_or(|owner| owner == account)
    }
}

impl Quota {
    /// A count that seems to lie far in the future may be of any age.
    pub(super) fn needs_daily_count(&self) -> bool {
        Duration::from_millis(self.counted_at.0.abs_diff(Timestamp::now().0)) > COUNT_LIFETIME
    }
}

#[tessera_runtime::boxed]
impl Store {
    /// Tells this handle how to find out whose repositories are. Until then their ids alone say so.
    pub fn learn_tenures(&self, read: ReadTenures) {
        self.0.read_tenures.get_or_init(|| read);
    }

    pub(super) async fn tenures(
        &self,
        repositories: &[RepositoryId],
    ) -> Result<Vec<RepositoryOwner>> {
        match self.0.read_tenures.get() {
            Some(read) => read(self.metadata(), repositories).await,
            None => Ok(vec![RepositoryOwner::default(); repositories.len()]),
        }
    }

    /// It has a task of its own, so that a long count ends even if everyone stops waiting for it.
    pub(super) fn begin_recount(
        &self,
        ledger: &Arc<Ledger>,
        asked: Instant,
    ) -> JoinHandle<Result<()>> {
        let (store, ledger) = (self.clone(), ledger.clone());
        tokio::spawn(async move { store.recount(&ledger, asked).await })
    }

    /// Counts, unless this node has begun a count since `asked`, or must rest for long.
    async fn recount(&self, ledger: &Ledger, asked: Instant) -> Result<()> {
        let turn = timeout(LONGEST_WAIT, ledger.counting.lock()).await;
        let mut last = turn.map_err(|_| Error::Uncounted)?;
        if let Some((began, next)) = *last {
            let rest = next.saturating_duration_since(Instant::now());
            if began > asked || rest > LONGEST_WAIT / 2 {
                return ledger.read().await.map(drop);
            }
            sleep(rest).await;
        }
        // Otherwise they would be counted, and then reported as well.
        ledger.report(|_| true).await?;
        ledger.report_history(0).await?;
        let began = Instant::now();
        let (count, is_recorded) = self.count_into(ledger).await?;
        // Another node's count that overtakes ours may have begun too early, but the next cannot have.
        if !is_recorded && !self.count_into(ledger).await?.1 {
            ledger.read().await?;
        }
        *last = Some((began, Instant::now() + count.rest_after(began.elapsed())));
        Ok(())
    }

    /// Replaces the estimate by a count, and what was reported meanwhile. Says also whether it did.
    async fn count_into(&self, ledger: &Ledger) -> Result<(Count, bool)> {
        let Some(before) = ledger.read().await? else { return Ok((Count::default(), false)) };
        // The time is also what tells one count from the next.
        let now = Timestamp::now();
        let counted_at = Timestamp(now.0 + u64::from(now == before.counted_at));
        // A history has many more records than roots, so it is read only when it seems too large.
        let allowance = self.history_allowance(&before);
        let has_history = before.history_bytes + before.renamed_bytes >= allowance;
        let count = self.count_with(&before.account, has_history).await?;
        // Deleted repositories keep their records for the grace, and have as large an allowance of their own.
        let counted =
            count.live_history_bytes + count.deleted_history_bytes.saturating_sub(allowance);
        let replace = |quota: Quota| {
            let used_bytes = count.bytes + quota.used_bytes.saturating_sub(before.used_bytes);
            let since = quota.history_bytes.saturating_sub(before.history_bytes);
            let (history_bytes, renamed_bytes) = match has_history {
                true => (counted + since, count.renamed_history_bytes),
                false => (quota.history_bytes, quota.renamed_bytes),
            };
            (quota.counted_at == before.counted_at).then_some(Quota {
                used_bytes,
                history_bytes,
                renamed_bytes,
                counted_at,
                next_count: Timestamp(0),
                ..quota
            })
        };
        Ok((count, ledger.update(replace, 0).await?))
    }

    pub(super) async fn count(&self, account: &str) -> Result<Count> {
        self.count_with(account, false).await
    }

    async fn count_with(&self, account: &str, has_history: bool) -> Result<Count> {
        let count = |partition| async move {
            let size = match self.0.count_history.get().filter(|_| has_history) {
                Some(count) => count(self.metadata(), partition, account).await?,
                None => HistorySize::default(),
            };
            let history = Count {
                bytes: 0,
                live_history_bytes: size.live_bytes,
                renamed_history_bytes: size.renamed_bytes,
                deleted_history_bytes: size.deleted_bytes,
                records: size.records,
            };
            Ok(self.count_in(partition, account).await?.plus(history))
        };
        let counts = Vec::from_iter(self.metadata().partitions().map(count));
        let counts = stream::iter(counts).buffer_unordered(PARTITIONS_AT_ONCE);
        counts.try_fold(Count::default(), |sum, count| ready(Ok(sum.plus(count)))).await
    }

    /// In each partition, an account's roots lie together, because of how its ids begin.
    async fn count_in(&self, partition: Partition, account: &str) -> Result<Count> {
        let start = RepositoryId::start_of_all(partition, account);
        let (mut sizes, mut scanned) = (BTreeMap::<_, u64>::new(), 0_u32);
        // Parts come first, so that an upload which is completed meanwhile is not missed.
        let uploads = Part::open_sizes(self.metadata(), Key::new(partition).with(&start)).await?;
        for (repository, size) in uploads {
            *sizes.entry(repository).or_default() += size;
        }
        let mut roots = self.metadata().scan_all(Key::<Root>::new(partition).with(&start));
        while let Some((key, root)) = roots.try_next().await? {
            *sizes.entry(Root::identify(&key).0).or_default() += root.value.size;
            scanned = scanned.saturating_add(1);
        }
        let repositories: Vec<_> = sizes.keys().copied().collect();
        let tenures = self.tenures(&repositories).await?;
        // The roots of a deleted repository linger until the collector clears them.
        let keys: Vec<_> = repositories.iter().map(RepositoryId::key::<Retired>).collect();
        let retired = self.metadata().get_many(&keys).await?;
        let counts = tenures.iter().zip(retired).map(|(tenure, retired)| {
            retired.is_none_or(|it| it.value.is_fence)
                && tenure.counts_for(account)
                && !tenure.is_broken_off
        });
        let counted = sizes.values().zip(counts).filter(|(_, counts)| *counts);
        Ok(Count {
            bytes: counted.map(|(size, _)| size).sum(),
            records: scanned,
            ..Count::default()
        })
    }
}
