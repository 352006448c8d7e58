//! Tells every node that its orders have changed, so that an idle one need not poll for them.
//!
//! Orders lie in the first partition. Whoever changes one rewrites the signal in the same
//! transaction, and then its copies in a few other groups. A node reads one copy a second, each in
//! turn, and reads its orders again when it finds a new one. So it hears of a change within a
//! second, or within four if the writer stopped before it had made the copies.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tessera_metadata::{
    Key, Metadata, Outcome, Partition, Record, Result, Transaction, Version, Versioned,
};
use tessera_runtime::random;
use tokio::sync::watch;
use tokio::time::timeout;

/// So many groups share the reads and the heartbeats of all nodes.
const CONTROL_GROUPS: usize = 4;

/// Orders are read again after about this long, even without a signal.
const LONGEST_WAIT: Duration = Duration::from_secs(60);

const COPY_PATIENCE: Duration = Duration::from_secs(1);

/// One partition in each of the first few groups.
pub fn control_partitions(metadata: &Metadata) -> Vec<Partition> {
    metadata.partitions().take(metadata.groups().min(CONTROL_GROUPS)).collect()
}

/// The control partitions that answer this node, or all of them if none does.
pub fn answering_partitions(metadata: &Metadata) -> Vec<Partition> {
    let (mut partitions, silent) = (control_partitions(metadata), metadata.silent_groups());
    if partitions.iter().any(|partition| !silent.contains(partition)) {
        partitions.retain(|partition| !silent.contains(partition));
    }
    partitions
}

/// A change of orders is known by the version of its transaction, which a copy states.
#[derive(Serialize, Deserialize)]
struct Raised {
    copy_of: Option<Version>,
}

impl Record for Raised {
    const TABLE: &'static str = tessera_metadata::table!("signal", Anywhere);
    const REPEATABLE: bool = true;
}

/// One task's view of the signal. The default one hears nothing, and so polls.
#[derive(Clone, Default)]
pub struct Signal(Option<watch::Receiver<bool>>);

#[tessera_runtime::boxed]
impl Signal {
    /// Commits a transaction of the first partition, and has every node read its orders again.
    pub async fn commit(metadata: &Metadata, mut transaction: Transaction) -> Result<Outcome> {
        transaction.put(&Key::new(Partition(0)), &Raised { copy_of: None });
        let outcome = metadata.commit(transaction).await?;
        if let Outcome::Committed(version) = outcome {
            let copy = async |partition| {
                metadata.put(&Key::new(partition), &Raised { copy_of: Some(version) }).await
            };
            let copies = control_partitions(metadata).into_iter().skip(1).map(copy);
            let _readers_also_visit_the_original = timeout(COPY_PATIENCE, join_all(copies)).await;
        }
        Ok(outcome)
    }

    /// Returns when orders may have changed since it last returned. Where the signal cannot be
    /// relied on, that is after `poll`.
    pub async fn wait(&mut self, poll: Duration) {
        let is_followed = self.0.as_ref().is_some_and(|heard| *heard.borrow());
        let longest = || LONGEST_WAIT.mul_f64(0.5 + random::<f64>() / 2.0);
        let patience = if is_followed { poll.max(longest()) } else { poll };
        let _poll_is_due = timeout(patience, self.raised()).await;
    }

    /// Returns once the signal has been raised since it last returned, which may be never.
    pub async fn raised(&mut self) {
        if let Some(heard) = &mut self.0
            && heard.changed().await.is_ok()
        {
            return;
        }
        std::future::pending().await
    }
}

/// Reads the signal for all the tasks of one node.
pub struct SignalReader {
    metadata: Metadata,
    /// It says whether the signal is being read, and is sent again for each change of orders.
    heard: watch::Sender<bool>,
    last_seen: BTreeMap<Partition, Version>,
    turn: usize,
}

impl SignalReader {
    /// Makes no request.
    pub fn new(metadata: Metadata) -> Self {
        let (heard, turn) = (watch::Sender::new(false), random::<u8>().into());
        Self { metadata, heard, last_seen: BTreeMap::new(), turn }
    }

    /// A view for one task.
    pub fn signal(&self) -> Signal {
        Signal(Some(self.heard.subscribe()))
    }

    /// Glances at the next copy, and in the same call at the `R` that lies beside it. Call it each second.
    pub async fn read_with<R: Record>(&mut self) -> Result<(Partition, Option<Versioned<R>>)> {
        if !*self.heard.borrow() {
            self.heard.send_replace(true);
        }
        let partitions = answering_partitions(&self.metadata);
        self.turn += 1;
        let partition = partitions[self.turn % partitions.len()];
        let keys = (&Key::<Raised>::new(partition), &Key::<R>::new(partition));
        let (raised, beside) = self.metadata.glance().get_together(keys).await?;
        let change_in = |it: Versioned<Raised>| it.value.copy_of.unwrap_or(it.version);
        let is_new = |change| !self.last_seen.values().any(|seen| *seen == change);
        let mut change = raised.map(change_in);
        if change.is_some_and(is_new) {
            // A glance can be ahead of the reads that follow it, which would then miss the orders.
            change = self.metadata.get(keys.0).await?.map(change_in);
        }
        if let Some(change) = change {
            if is_new(change) {
                self.heard.send_modify(|_| {});
            }
            self.last_seen.insert(partition, change);
        }
        Ok((partition, beside))
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;
    use std::sync::Arc;
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

    use bytes::Bytes;
    use tessera_metadata::MemoryEngine;
    use tessera_metadata::engine::{Change, Engine, Entry, Page, Verdict};
    use tokio::time::Instant;

    use super::*;
    use crate::Pace;

    const POLL: Duration = Duration::from_secs(1);

    async fn waited(signal: &mut Signal) -> Duration {
        let began = Instant::now();
        signal.wait(POLL).await;
        began.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn a_task_polls_until_the_signal_is_read_and_then_wakes_once_for_each_change() {
        let metadata = Metadata::in_memory(4);
        let mut reader = SignalReader::new(metadata.clone());
        let mut signal = reader.signal();
        assert_eq!(waited(&mut signal).await, POLL);
        for _ in 0..2 {
            let outcome = Signal::commit(&metadata, Transaction::new(Partition(0))).await.unwrap();
            assert!(outcome.is_committed());
            reader.read_with::<Pace>().await.unwrap();
            assert_eq!(waited(&mut signal).await, Duration::ZERO);
            reader.read_with::<Pace>().await.unwrap();
            assert!(waited(&mut signal).await >= LONGEST_WAIT / 2);
        }
    }

    /// Only its glances show its commits, until those are confirmed.
    #[derive(Default)]
    struct Unconfirmed {
        leader: Arc<MemoryEngine>,
        is_confirmed: AtomicBool,
    }

    #[tessera_runtime::boxed]
    impl Engine for Unconfirmed {
        async fn get_many(&self, of: Partition, keys: Vec<Bytes>) -> Result<Vec<Option<Entry>>> {
            let found = self.leader.get_many(of, keys).await?.into_iter();
            Ok(found.map(|it| it.filter(|_| self.is_confirmed.load(Relaxed))).collect())
        }

        async fn scan(&self, _: Partition, _: Range<Bytes>, _: usize) -> Result<Page> {
            unreachable!("the signal is never scanned")
        }

        async fn commit(&self, partition: Partition, change: Change) -> Result<Verdict> {
            self.leader.commit(partition, change).await
        }

        fn glancing(&self) -> Option<Arc<dyn Engine>> {
            Some(self.leader.clone())
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_task_is_woken_only_once_it_can_read_the_orders() {
        let engine = Arc::<Unconfirmed>::default();
        let metadata = Metadata::new(engine.clone(), 4);
        let mut reader = SignalReader::new(metadata.clone());
        reader.read_with::<Pace>().await.unwrap();
        let mut signal = reader.signal();
        let outcome = Signal::commit(&metadata, Transaction::new(Partition(0))).await.unwrap();
        assert!(outcome.is_committed());
        reader.read_with::<Pace>().await.unwrap();
        assert!(waited(&mut signal).await >= LONGEST_WAIT / 2);
        engine.is_confirmed.store(true, Relaxed);
        reader.read_with::<Pace>().await.unwrap();
        assert_eq!(waited(&mut signal).await, Duration::ZERO);
    }
}
