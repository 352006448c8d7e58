//! The packs that wait to be mended: on record for any worker, and in memory for the node that asked.
//!
//! Both only spare a scan of all packs. A pack's record alone says which copies it has.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tessera_chunking::Hash;
use tessera_metadata::{Key, Metadata, Record, Transaction};
use tessera_runtime::{Throttle, Timestamp};
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::{PackRecord, Result, Store};

/// Any more wait on record only.
const MOST_PACKS: usize = 10_000;
/// Second copies are behind once a pack has waited this long.
const TOLERATED_WAIT: Duration = Duration::from_secs(20);
/// What work that gives way may still write. It keeps connections alive, and copies from starting again.
const BYTES_PER_SECOND_WHILE_BEHIND: u64 = 4_000_000;

/// A record that a pack lacks a copy, or has one that it should not keep.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Wanted {
    /// The pack.
    pub pack: Hash,
    /// The length of one copy.
    pub bytes: u64,
    /// When that was found.
    pub since: Timestamp,
    /// Whether a copy has failed a reader, so that each must be read.
    pub is_suspect: bool,
}

impl Record for Wanted {
    const TABLE: &'static str = tessera_metadata::table!("wanted", ByFirstBytes(32));
    const REPEATABLE: bool = true;
}

impl Wanted {
    /// Its key, which lies in its pack's partition.
    pub fn key(metadata: &Metadata, pack: &Hash) -> Key<Self> {
        Key::new(metadata.partition_of(pack.as_bytes())).with(pack.as_bytes())
    }
}

/// The packs that this node is to mend.
#[derive(Default)]
pub struct Backlog {
    state: Mutex<State>,
    added: Notify,
    deference: Throttle,
}

#[derive(Default)]
struct State {
    waiting: VecDeque<Hash>,
    /// When each that is waiting or being mended was added.
    unfinished: BTreeMap<Hash, Instant>,
    /// The longest wait on any node, as last heard.
    elsewhere: Duration,
}

#[tessera_runtime::boxed]
impl Backlog {
    /// Adds a pack, unless it is there or there is no room.
    pub fn add(&self, pack: Hash) {
        let mut state = self.state.lock();
        if state.unfinished.len() < MOST_PACKS && !state.unfinished.contains_key(&pack) {
            state.unfinished.insert(pack, Instant::now());
            state.waiting.push_back(pack);
            self.added.notify_one();
        }
    }

    /// Waits for a pack. Call [`Self::finish`] afterwards.
    pub async fn next(&self) -> Hash {
        loop {
            let added = self.added.notified();
            if let Some(pack) = self.state.lock().waiting.pop_front() {
                return pack;
            }
            added.await;
        }
    }

    /// Forgets a pack, whether or not it was mended.
    pub fn finish(&self, pack: &Hash) {
        self.state.lock().unfinished.remove(pack);
    }

    /// Says how long the oldest [`Wanted`] of the whole store has waited.
    pub fn note_longest_wait(&self, wait: Duration) {
        self.state.lock().elsewhere = wait;
    }

    /// Slows work that can wait, and is about to store `bytes`, while second copies are behind.
    pub async fn give_way(&self, bytes: u64) {
        let is_behind = self.longest_wait() > TOLERATED_WAIT;
        self.deference.set(is_behind.then_some(BYTES_PER_SECOND_WHILE_BEHIND));
        if is_behind {
            self.deference.admit(bytes).await;
        }
    }

    fn longest_wait(&self) -> Duration {
        let state = self.state.lock();
        let here = state.waiting.front().and_then(|pack| state.unfinished.get(pack));
        state.elsewhere.max(here.map_or(Duration::ZERO, Instant::elapsed))
    }
}

#[tessera_runtime::boxed]
impl Store {
    /// The packs that this node is to mend.
    pub fn backlog(&self) -> &Backlog {
        &self.0.backlog
    }

    pub(crate) fn want_in(
        &self,
        transaction: &mut Transaction,
        pack: &Hash,
        record: &PackRecord,
        is_suspect: bool,
    ) {
        let (bytes, since) = (record.object_bytes, Timestamp::now());
        let wanted = Wanted { pack: *pack, bytes, since, is_suspect };
        transaction.put(&Wanted::key(self.metadata(), pack), &wanted);
    }

    /// Queues a pack that is misplaced. An earlier record of that keeps its date.
    pub async fn want(&self, pack: &Hash, record: &PackRecord) -> Result<()> {
        let key = Wanted::key(self.metadata(), pack);
        let mut transaction = Transaction::new(key.partition());
        transaction.require(&key, None);
        self.want_in(&mut transaction, pack, record, false);
        if self.commit(transaction).await?.is_some() {
            self.backlog().add(*pack);
        }
        Ok(())
    }

    /// Queues a pack, so that each copy is read and a damaged one replaced. If this fails, the next reader or the
    /// scrub finds the damage again.
    pub(crate) async fn suspect(&self, pack: &Hash, record: &PackRecord) {
        let key = Wanted::key(self.metadata(), pack);
        let known = self.metadata().glance().get(&key).await.ok().flatten();
        if known.is_none_or(|known| !known.value.is_suspect) {
            let mut transaction = Transaction::new(key.partition());
            self.want_in(&mut transaction, pack, record, true);
            self.commit(transaction).await.ok();
        }
        self.backlog().add(*pack);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn seconds_to_admit(backlog: &Backlog) -> u64 {
        let began = Instant::now();
        backlog.give_way(10 * BYTES_PER_SECOND_WHILE_BEHIND).await;
        began.elapsed().as_secs_f64().round() as u64
    }

    #[tokio::test(start_paused = true)]
    async fn work_gives_way_only_while_this_node_or_another_is_behind() {
        let backlog = Backlog::default();
        backlog.add(Hash::of_chunk(b"pack"));
        assert_eq!(seconds_to_admit(&backlog).await, 0);
        tokio::time::sleep(2 * TOLERATED_WAIT).await;
        assert_eq!(seconds_to_admit(&backlog).await, 10);
        backlog.finish(&backlog.next().await);
        assert_eq!(seconds_to_admit(&backlog).await, 0);
        backlog.note_longest_wait(2 * TOLERATED_WAIT);
        assert_eq!(seconds_to_admit(&backlog).await, 10);
    }
}
