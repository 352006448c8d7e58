//! Keeps imports that run at the same time from storing the same chunks twice.
//!
//! A file gets its hints when it is finished, which is too late for a fork that another worker is
//! copying right now. So an import *claims* each sampled chunk that it could not find, by writing its
//! hint early. One that meets a claim waits for that import to end, and then looks again.
//!
//! Nobody waits for a younger import that is itself waiting, so the oldest of any circle goes on.
//! Users cannot wait so long (`concurrent_uploads.rs`). As with hints, a failure here costs only space.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tessera_chunking::Hash;
use tessera_metadata::{Key, Record, Transaction, Versioned};
use tessera_runtime::Timestamp;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

use crate::hint::SeenHint;
use crate::hint_holders::Holders;
use crate::{FileId, Hint, Result, Store};

const HEARTBEAT: Duration = Duration::from_secs(3);
/// An import whose record has not changed for this long has died.
const SILENCE: Duration = Duration::from_secs(10);
const SHORTEST_POLL: Duration = Duration::from_millis(10);
const LONGEST_POLL: Duration = Duration::from_secs(1);

/// An import that is in progress, and may have made claims.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Importing {
    since: Timestamp,
    is_waiting: bool,
}

impl Record for Importing {
    const TABLE: &'static str = tessera_metadata::table!("importing", WithRepository(Left));
    const REPEATABLE: bool = true;
}

impl Importing {
    fn now() -> Self {
        Self { since: Timestamp::now(), is_waiting: false }
    }

    fn key(file: FileId) -> Key<Self> {
        file.repository.key().with(file.sha256.as_bytes())
    }
}

/// One import's state for coordinating with the imports that run at the same time.
pub(super) struct ConcurrentImports<'a> {
    store: &'a Store,
    file: FileId,
    /// Our record, from the first pin or claim on. The lock keeps its writes in order.
    record: Mutex<Option<Importing>>,
}

/// The imports that have been seen to be over.
pub(super) type Ended = BTreeSet<FileId>;

#[tessera_runtime::boxed]
impl<'a> ConcurrentImports<'a> {
    pub(super) fn new(store: &'a Store, file: FileId) -> Self {
        Self { store, file, record: Mutex::new(None) }
    }

    /// Runs the import, and shows the others meanwhile that it is alive.
    pub(super) async fn during<T>(&self, import: impl Future<Output = T>) -> T {
        let beat = async {
            loop {
                sleep(HEARTBEAT).await;
                self.publish(|record| record).await.ok();
            }
        };
        let outcome = tokio::select! {
            biased;
            outcome = import => outcome,
            outcome = beat => outcome,
        };
        if self.record.lock().await.is_some() {
            self.strike_off(self.file).await.ok();
        }
        outcome
    }

    /// The write of our record, unless there is one. It goes with the first pin, and spares the first
    /// claim a commit. If it fails, the next heartbeat writes the record.
    pub(super) async fn begin(&self) -> Option<Transaction> {
        let mut record = self.record.lock().await;
        record.is_none().then(|| self.writing(record.insert(Importing::now())))
    }

    fn writing(&self, record: &Importing) -> Transaction {
        let mut transaction = Transaction::new(self.file.repository.partition());
        transaction.put(&Importing::key(self.file), record);
        transaction
    }

    /// Adds the removal of our record to the transaction that makes the root.
    pub(super) async fn end_in(&self, transaction: &mut Transaction) {
        if self.record.lock().await.take().is_some() {
            transaction.delete(&Importing::key(self.file));
        }
    }

    /// Waits for an import that has claimed any of these chunks, whose hints have just been `seen`. Returns
    /// whether there was one, in which case the caller should look again.
    pub(super) async fn has_waited(
        &self,
        chunks: &[(Hash, u64)],
        seen: &BTreeMap<Hash, SeenHint>,
        ended: &mut Ended,
    ) -> Result<bool> {
        let hints = chunks.iter().filter_map(|(chunk, _)| seen.get(chunk)?.as_ref());
        let others: Vec<_> = hints.flat_map(|hint| &hint.value.places).map(|it| it.0).collect();
        for other in others {
            if other != self.file && !ended.contains(&other) && self.wait_for(other).await? {
                ended.insert(other);
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Claims these chunks, each given with its offset, whose hints have just been `seen`. `false`
    /// means that another import may have stored some by now, so the caller should look again.
    pub(super) async fn claim(
        &self,
        chunks: &[(Hash, u64)],
        seen: &mut BTreeMap<Hash, SeenHint>,
    ) -> Result<bool> {
        let holders = Holders::new(self.store);
        let mut writes = BTreeMap::<_, (Transaction, Vec<_>)>::new();
        for (chunk, offset) in chunks {
            let (key, seen) =
                (Hint::key(self.store.metadata(), chunk), seen.get(chunk).cloned().flatten());
            let (version, mut hint) =
                seen.map_or((None, Hint::default()), |it| (Some(it.version), it.value));
            if hint.places.iter().all(|(other, _)| *other != self.file) {
                holders.add(&mut hint, (self.file, *offset)).await;
                let new = || (Transaction::new(key.partition()), Vec::new());
                let (write, claimed) = writes.entry(key.partition()).or_insert_with(new);
                write.require(&key, version);
                write.put(&key, &hint);
                claimed.push((*chunk, hint));
            }
        }
        if !writes.is_empty() && self.record.lock().await.is_none() {
            self.publish(|_| Some(Importing::now())).await?;
        }
        let (writes, claims): (Vec<_>, Vec<_>) = writes.into_values().unzip();
        let outcomes = join_all(writes.into_iter().map(|write| self.store.commit(write))).await;
        let mut has_all = true;
        for (outcome, claimed) in outcomes.into_iter().zip(claims) {
            match outcome? {
                Some(version) => seen.extend(
                    claimed
                        .into_iter()
                        .map(|(chunk, value)| (chunk, Some(Versioned { value, version }))),
                ),
                None => has_all = false,
            }
        }
        Ok(has_all)
    }

    /// Whether the other import is over. If not, it is waiting too, and we are to go first.
    async fn wait_for(&self, other: FileId) -> Result<bool> {
        let key = Importing::key(other);
        let Some(mut seen) = self.store.metadata().get(&key).await? else { return Ok(true) };
        let ours = *self.record.lock().await;
        let yields = |theirs: &Versioned<Importing>| {
            theirs.value.is_waiting
                && ours.is_some_and(|ours| (ours.since, self.file) < (theirs.value.since, other))
        };
        if yields(&seen) {
            return Ok(false);
        }
        let set_waiting =
            |is_waiting| self.publish(move |record| Some(Importing { is_waiting, ..record? }));
        set_waiting(true).await?;
        let (began, mut heard) = (Instant::now(), Instant::now());
        let is_over = loop {
            sleep((began.elapsed() / 16).clamp(SHORTEST_POLL, LONGEST_POLL)).await;
            match self.store.metadata().get(&key).await {
                Ok(None) => break true,
                Ok(Some(now)) if yields(&now) => break false,
                Ok(Some(now)) if now.version != seen.version => {
                    (seen, heard) = (now, Instant::now())
                }
                Ok(Some(_)) | Err(_) if heard.elapsed() < SILENCE => {}
                Ok(Some(_)) | Err(_) => {
                    self.strike_off(other).await.ok();
                    break true;
                }
            }
        };
        set_waiting(false).await.map(|()| is_over)
    }

    async fn publish(
        &self,
        change: impl FnOnce(Option<Importing>) -> Option<Importing>,
    ) -> Result<()> {
        let mut record = self.record.lock().await;
        *record = change(*record);
        let Some(record) = &*record else { return Ok(()) };
        self.store.commit(self.writing(record)).await.map(drop)
    }

    async fn strike_off(&self, file: FileId) -> Result<()> {
        let mut transaction = Transaction::new(file.repository.partition());
        transaction.delete(&Importing::key(file));
        self.store.commit(transaction).await.map(drop)
    }
}
