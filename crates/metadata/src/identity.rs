//! Tells one store from another, and a whole store from one that has lost a part.
//!
//! Invariant (reachable): a node starts only if every partition bears the stamp of one store. To
//! the collector, a partition that is empty by mistake would look like one with nothing to keep.
//! A store that is new altogether is stopped by its buckets instead, which name their owner.

use std::sync::Arc;
use std::time::Duration;

use futures::future;
use serde::{Deserialize, Serialize};
use tessera_runtime::{Timestamp, random};
use tokio::time::{Instant, sleep_until};

use crate::engine::Engine;
use crate::loss::Loss;
use crate::{Error, Key, Metadata, Partition, Record, Result, Version, Versioned};

/// Creation has three steps, and each may be seen half done once.
const MAX_STEPS: usize = 8;

/// For how long, at least, a node leaves a new store to the node that began it, for each partition.
/// One other then joins in, and the rest wait as long again. If all that start together stamped every
/// partition, they would overload the engine.
const CREATION_TIME_PER_PARTITION: Duration = Duration::from_millis(2);
/// It grows to a quarter of the time that a node has waited.
const CREATION_POLL: Duration = Duration::from_millis(200);

/// Which store this is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    /// Drawn at random when the store was created, and kept by a restore.
    pub store: u128,
    /// Zero at creation. Each takeover of the cells, such as a restore, chooses one that is
    /// greater than any that the cells record.
    pub epoch: u64,
    /// Only a [split](crate::backup::split) changes it.
    pub partitions: u16,
}

/// The identity, as every partition holds it.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stamp {
    pub(crate) identity: Identity,
    /// Zero, except during a restore, which draws it at random. It tells the partitions that are
    /// being filled from those of the store that was backed up, whose identity is the same.
    pub(crate) restore: u64,
}

impl From<Identity> for Stamp {
    fn from(identity: Identity) -> Self {
        Self { identity, restore: 0 }
    }
}

impl Record for Stamp {
    const TABLE: &'static str = crate::table!("stamp", Dropped);
    const REPEATABLE: bool = true;
}

/// The one record, in the first partition, that says how far the store has come.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Origin {
    pub(crate) identity: Identity,
    pub(crate) phase: Phase,
    /// During a restore or a takeover, the stamp of each partition that the takeover has not yet
    /// reached. Earlier releases did not record it.
    pub(crate) earlier_stamp: Option<Stamp>,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Phase {
    /// Some partitions may lack their stamp. Any node finishes the job.
    Creating,
    /// In use.
    Open,
    /// The restore of a backup of this date has not ended. No node may use the store.
    Restoring(Timestamp),
    /// In use, but restored from a backup of this date, so nothing may be collected.
    Held(Timestamp),
    /// The records are all there, as of this date, but the takeover of the cells has not ended.
    /// No node may use the store, and some partitions may bear the stamp of an earlier epoch.
    TakingOver(Timestamp),
}

impl Record for Origin {
    const TABLE: &'static str = crate::table!("origin", Dropped);
    const REPEATABLE: bool = true;
}

impl Origin {
    pub(crate) fn key() -> Key<Self> {
        Key::new(Partition(0))
    }

    /// The stamp that a restore gives the partitions before it fills them.
    pub(crate) fn stamp_of_restore(&self) -> Stamp {
        self.earlier_stamp.unwrap_or(self.identity.into())
    }

    /// Whether a partition with this stamp is one of this store's own.
    fn owns(&self, stamp: Stamp) -> bool {
        match (self.phase, self.earlier_stamp) {
            (Phase::TakingOver(_), None) => stamp.identity.store == self.identity.store,
            (Phase::TakingOver(_), Some(earlier)) if stamp == earlier => true,
            _ => stamp == self.identity.into(),
        }
    }
}

#[tessera_runtime::boxed]
impl Metadata {
    /// Opens the store in `engine`, creating it if the engine is empty. Many nodes may do so at
    /// once. It refuses a store with another number of partitions, or with any of them missing.
    pub async fn open(engine: Arc<dyn Engine>, partitions: u16) -> Result<(Self, Identity)> {
        let metadata = Self::new(engine, partitions);
        let mut may_finish = false;
        for _ in 0..MAX_STEPS {
            match metadata.get(&Origin::key()).await? {
                None => may_finish = metadata.begin_creation().await?,
                Some(origin) => {
                    let Origin { identity, phase, .. } = origin.value;
                    if identity.partitions != partitions {
                        let stored = identity.partitions;
                        return Err(Error::PartitionCount { stored, configured: partitions });
                    }
                    match phase {
                        Phase::Creating if may_finish => metadata.finish_creation(identity).await?,
                        Phase::Creating => may_finish = metadata.wait_for_creators(origin).await?,
                        Phase::Restoring(_) => {
                            let cause = "a restore into it has not finished".into();
                            return Err(Error::Misconfigured { cause });
                        }
                        Phase::TakingOver(_) => {
                            let cause = "a restore or a takeover has not finished; run that \
                                         command again";
                            return Err(Error::Misconfigured { cause: cause.into() });
                        }
                        Phase::Open | Phase::Held(_) => {
                            metadata.check_stamps(Some(origin.value)).await?;
                            return Ok((metadata.with_unmoved_names().await?, identity));
                        }
                    }
                }
            }
        }
        Err(Error::Unsettled.repeatable())
    }

    /// The identity of the store in the engine, even of one that is still being made or restored.
    pub async fn stored_identity(&self) -> Result<Option<Identity>> {
        Ok(self.get(&Origin::key()).await?.map(|origin| origin.value.identity))
    }

    /// Whether a store has been created in the engine.
    pub async fn has_store(&self) -> Result<bool> {
        Ok(self.get(&Origin::key()).await?.is_some())
    }

    /// The date of the backup that this store was restored from, until an operator
    /// [releases the hold](Self::release_hold). While there is one, the collector must delete
    /// nothing: objects written or reused after that date look like garbage, and are not.
    pub async fn hold(&self) -> Result<Option<Timestamp>> {
        Ok(match self.get(&Origin::key()).await?.map(|origin| origin.value.phase) {
            Some(Phase::Held(backup_date)) => Some(backup_date),
            _ => None,
        })
    }

    /// Gives up whatever the backup did not know of, so that collection can resume.
    pub async fn release_hold(&self) -> Result<()> {
        match self.get(&Origin::key()).await? {
            Some(origin) if matches!(origin.value.phase, Phase::Held(_)) => {
                self.delete(&Loss::key()).await?;
                self.advance(origin, Phase::Open).await
            }
            _ => Ok(()),
        }
    }

    /// Returns whether this node was the one to begin it.
    async fn begin_creation(&self) -> Result<bool> {
        if let Err(error) = self.check_stamps(None).await {
            // The stamps are innocent if another node has just begun.
            return self.get(&Origin::key()).await?.map(|_| false).ok_or(error);
        }
        let (store, partitions) = (random(), self.partition_count());
        let identity = Identity { store, epoch: 0, partitions };
        let origin = Origin { identity, phase: Phase::Creating, earlier_stamp: None };
        Ok(self.put_if(&Origin::key(), None, &origin).await?.is_committed())
    }

    /// Returns false once the store has been created, or true if it is this node's turn to help.
    async fn wait_for_creators(&self, mut seen: Versioned<Origin>) -> Result<bool> {
        let (began, key) = (Instant::now(), Origin::key());
        loop {
            if !self.changes_in_time(seen.version, began).await?
                && self.put_if(&key, Some(seen.version), &seen.value).await?.is_committed()
            {
                return Ok(true);
            }
            match self.get(&key).await? {
                Some(now) if now.value.phase == Phase::Creating => seen = now,
                _ => return Ok(false),
            }
        }
    }

    /// Whether the origin ceases to be as `seen`, before its last writer seems to have stopped.
    async fn changes_in_time(&self, seen: Version, waiting_since: Instant) -> Result<bool> {
        let least = CREATION_TIME_PER_PARTITION * self.partition_count().into();
        let end = Instant::now() + least.mul_f64(1.0 + random::<f64>());
        while Instant::now() < end {
            let pause = CREATION_POLL.max(waiting_since.elapsed() / 4);
            sleep_until(end.min(Instant::now() + pause)).await;
            if self.glance().get(&Origin::key()).await?.is_some_and(|now| now.version != seen) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    async fn finish_creation(&self, identity: Identity) -> Result<()> {
        self.stamp_partitions(identity.into()).await?;
        // Another node may have written it meanwhile, to take its turn.
        match self.get(&Origin::key()).await? {
            Some(now) if (now.value.identity, now.value.phase) == (identity, Phase::Creating) => {
                self.advance(now, Phase::Open).await
            }
            _ => Ok(()),
        }
    }

    pub(crate) async fn stamp_partitions(&self, stamp: Stamp) -> Result<()> {
        let stamp = |partition| self.put_if_absent(Key::new(partition), stamp);
        future::try_join_all(self.partitions().map(stamp)).await.map(drop)
    }

    /// Fails unless every partition belongs with `origin`, or, if there is none, has no stamp.
    pub(crate) async fn check_stamps(&self, origin: Option<Origin>) -> Result<()> {
        let keys: Vec<Key<Stamp>> = self.partitions().map(Key::new).collect();
        for (key, stamp) in keys.iter().zip(self.get_many(&keys).await?) {
            let belongs = match (origin, stamp) {
                (Some(origin), Some(stamp)) => origin.owns(stamp.value),
                (origin, stamp) => origin.is_none() && stamp.is_none(),
            };
            if !belongs {
                return Err(Error::ForeignPartition { partition: key.partition().0 });
            }
        }
        Ok(())
    }

    /// A conflict means that someone else has taken the same step.
    pub(crate) async fn advance(&self, origin: Versioned<Origin>, phase: Phase) -> Result<()> {
        let advanced = Origin { phase, ..origin.value };
        self.put_if(&Origin::key(), Some(origin.version), &advanced).await.map(drop)
    }

    pub(crate) async fn put_if_absent<R: Record>(&self, key: Key<R>, record: R) -> Result<()> {
        self.put_if(&key, None, &record).await.map(drop)
    }
}
